// Tells this program from any other build of it.
#pragma once

#include <cstdint>

namespace slowlight {

// A hash of the code and data in this program's file. Stripping the file does not change it. Throws Error.
uint64_t build_hash();

}  // namespace slowlight
