// The SIGTERM that ends the run, and the grace that follows it (contract::Port::kGrace).
//
// Nothing tells a program that is slow to finish from one that never will, so every one gets the whole grace,
// and all that it writes counts. These rules count what is done, and so are the same on every machine:
// - A thread that polls far more than its program works sleeps ever longer, and so reaches the grace's end.
//   Its polls take nothing from any other thread. A loop that counts its polls may end by itself, so it first
//   has as many as a real host makes in a minute, or before the time at which the loop ends.
// - The work of a program and its descendants has a bound, and so have a thread's counted instructions. There
//   it is cut off, which fails the run unless its `expect` allows that. So it is if it works as the grace
//   ends.
//
// A loop that is skipped is no work, so skipping starts afresh at the signal, even where it was off.
#pragma once

#include "base/time.hpp"

namespace slowlight::runtime {

void terminate_programs();

// For each call of the running thread after that. The first may kill it, and the second may sleep.
void note_work_after_end();
void note_poll_after_end();

// At each of its deadlines under a counted CPU.
void bound_instructions_after_end();

// At a horizon after that. If not, it names the processes that are left.
bool needs_more_time(VirtualTime next_work);

}  // namespace slowlight::runtime
