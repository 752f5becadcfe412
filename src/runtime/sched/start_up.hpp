// Under a counted CPU a program's start-up is free, since real ones start long before their traffic does.
// Free instructions take no time, and free calls a nanosecond.
//
// It *lasts* until one of the program's processes reads a clock, sets a timer, uses the network, starts a
// thread, or waits for anything but a child. So no interval that a program can time has free work in it,
// unless host.free_until says that a clock is not to end it.
#pragma once

#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

// ---- While it lasts.

void end_programs_start_up(uint32_t program);
void note_call_in_start_up(Thread& thread);
void note_wait_in_start_up(Thread& thread);
void note_rdtsc_in_start_up(Thread& thread);

// ---- At any time.

inline void end_start_up(Thread& thread) {
  if (thread.process->start_up.lasts) [[unlikely]]
    end_programs_start_up(thread.process->program);
}

}  // namespace slowlight::runtime
