// Translated code can tell the runtime of each access, for far less than a step costs (translation::Note).
// The code of an ordered address space does so for foresight.hpp. Any other has a second translation of its
// files, which a thread runs while sched/starving.hpp follows it. These are for that one.
#pragma once

#include "runtime/sched/host.hpp"

namespace slowlight::runtime::noting {

// Just before the thread enters translated code. False if it must make a step instead. May pause.
bool begin(Thread& thread);

bool is_on();

// It has left that code, perhaps amid an instruction that has faulted.
void end(Thread& thread, bool is_amid);

}  // namespace slowlight::runtime::noting
