#pragma once

#include "runtime/fd/file.hpp"

namespace slowlight::runtime {

// Adds one to an eventfd, as a device's interrupt does. Never waits.
void count_event(File& events);

}  // namespace slowlight::runtime
