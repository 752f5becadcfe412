// Tells this program from any other build of it.
#pragma once

#include <cstdint>

namespace slowlight {

// A hash of the code and data in this program's file. Stripping the file does not change it. Throws Error.
uint64_t build_hash();

// Before that is called: what it gave in the process that started this one from its own file.
void inherit_build_hash(uint64_t hash);

}  // namespace slowlight
