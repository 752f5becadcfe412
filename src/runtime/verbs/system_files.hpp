// What programs find of the RDMA devices in /dev and /sys.
#pragma once

#include "runtime/fs/builtin.hpp"

namespace slowlight::runtime::verbs {

std::span<const Builtin> system_files();

}  // namespace slowlight::runtime::verbs
