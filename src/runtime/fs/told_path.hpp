// A run's identity leaves out where Slowlight is installed, so a bundled guest must not learn that.
#pragma once

#include <string_view>

#include "runtime/text.hpp"

namespace slowlight::runtime {

// `path`, unless it is that of the bundled guest which the running process belongs to. `room` holds the
// other.
std::string_view told_program_path(std::string_view path, Text& room);

}  // namespace slowlight::runtime
