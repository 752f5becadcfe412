// The SIGTERM that ends the run, and the grace that follows it (contract::Port::kGrace).
//
// Nothing tells a program that is slow to finish from one that never will, so every one gets the whole grace,
// and all that it writes counts. Two rules keep that cheap. Both count what a program and its descendants do,
// and so are the same on every machine:
// - Its fruitless calls come to last ever longer, so that one that mostly waits reaches the grace's end.
// - Its work has a bound. There it is killed, which fails the run unless its `expect` allows that.
//
// Under a counted CPU each quantum of computation is work too. A loop that is skipped is none, so skipping
// starts afresh at the signal, even where it was off.
#pragma once

#include "base/time.hpp"

namespace slowlight::runtime {

void terminate_programs();

// For each call of the running thread after that. Either may kill it, and the second may sleep.
void note_work_after_end();
void note_poll_after_end();

// At a horizon after that. If not, it names the processes that are left.
bool needs_more_time(VirtualTime next_work);

}  // namespace slowlight::runtime
