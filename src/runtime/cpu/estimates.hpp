// What the fixed CPU gives for each estimate: the true value, rounded. That is within what either maker
// promises, and is made of arithmetic that all CPUs do alike.
//
// Both functions change the real CPU's vector state, so the caller loads the guest's afterwards.
#pragma once

#include "contract/emulated.hpp"
#include "contract/registers.hpp"

namespace slowlight::runtime {

// In place, for a guest with this MXCSR.
void estimate_lanes(const contract::Emulated& instruction, char* lanes, uint32_t mxcsr);

// On the top of the x87's stack in `state`.
void estimate_on_stack(contract::Emulated::Kind function, contract::VectorState& state);

}  // namespace slowlight::runtime
