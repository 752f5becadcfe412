// The vDSO: the small shared library in which libc and Go look for their clock functions. Each of ours
// makes the call of the same name.
#pragma once

#include "runtime/memory/address_space.hpp"

namespace slowlight::runtime {

// At layout::vdso().
void map_vdso(AddressSpace& space);

}  // namespace slowlight::runtime
