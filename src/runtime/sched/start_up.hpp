// Under a counted CPU a program's start-up is free, since real ones start long before their traffic does.
// Free instructions take no time, and free calls a nanosecond.
//
// Start-up *lasts* until the process uses the network, sets a timer, starts a thread, or waits for anything
// but a child. A child inherits it. All of it is free until the program looks at a clock, and so may be
// timing itself. But Python and many libraries look as they load. So from then on it is free only while it is
// loading: each file that it opens gives it a *credit* of instructions. If that runs out, it pays for all
// since its last look.
#pragma once

#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

inline void end_start_up(Thread& thread) {
  thread.process->start_up.lasts = thread.process->start_up.is_free = false;
}

// ---- While it lasts.

// The dynamic loader's entry is 0 if there is none.
void note_exec_in_start_up(Thread& thread, uint64_t loader_entry);
void note_call_in_start_up(Thread& thread);
void note_wait_in_start_up(Thread& thread);
void note_rdtsc_in_start_up(Thread& thread);

// ---- While it is free.

void check_credit(Thread& thread);

}  // namespace slowlight::runtime
