#pragma once

#include "base/file.hpp"

namespace slowlight {

// With its modes and links, however long its paths. It may wait for room (room_wait.hpp).
void copy_tree(const Path& from, const Path& to);

}  // namespace slowlight
