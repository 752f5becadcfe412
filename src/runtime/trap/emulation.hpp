// What each Emulated instruction does on the fixed CPU.
#pragma once

#include "contract/emulated.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

// The instruction is at the running thread's rip. May raise a signal.
void emulate(const contract::Emulated& instruction, Thread& thread);

}  // namespace slowlight::runtime
