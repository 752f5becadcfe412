// Under a counted CPU the start-up of a program that plays flows is free, since real ones start long before
// their traffic does. That of others is only if host.free_until says so.
// Free instructions take no time, and free calls a nanosecond.
//
// It *lasts* until one of the program's processes reads a clock, sets a timer, uses the network, starts a
// thread, or waits for anything but a child. host.free_until may say that a clock is not to end it.
//
// Under any CPU, that of a program that plays flows is also *timeless*: its calls take no time at all, so
// that it is ready for a flow that starts when it does. That ends as soon as it polls, or the clock moves.
#pragma once

#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

void begin_start_up(Process& process, bool plays_flows);

// ---- While it lasts.

void end_programs_start_up(uint32_t program);
void end_timeless_calls(Thread& thread);
void note_call_in_start_up(Thread& thread, bool polls);
void note_wait_in_start_up(Thread& thread);
void note_rdtsc_in_start_up(Thread& thread);
void note_look_at_clock(Thread& thread);

// ---- At any time.

// The dynamic loader times itself, and shows the program none of that.
bool is_in_loader(const Thread& thread);

inline bool is_timeless(const Thread& thread) {
  return __builtin_expect(this_host().may_be_timeless, 0) != 0 && thread.process->start_up.is_timeless;
}

inline void end_start_up(Thread& thread) {
  if (thread.process->start_up.lasts) [[unlikely]]
    end_programs_start_up(thread.process->program);
}

// For a file or a result that shows the running thread a time.
inline void note_time_shown() {
  if (this_process().start_up.lasts) note_look_at_clock(this_thread());
}

}  // namespace slowlight::runtime
