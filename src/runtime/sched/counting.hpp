// host.cpu: counted. A thread's instructions run ahead of the clock, and it *owes* their cost. It pays at its
// next call, or at the first place where translated code can stop once it has reached its *deadline*:
//
//   - If it runs alone, that is the host's next event. So it meets each event at the first such place after
//     the event's time, and a further stop, as for a horizon, changes nothing.
//   - Beside other threads, where it meets a signal depends on where it stops, and on one core so does the
//     order of their accesses. So the deadlines are then fixed instants, one drawn in each *quantum* of time.
//
// On several cores it may also have to pay before an access to memory: see memory_order.hpp.
//
// Between two calls now() therefore depends on horizons, and only time_reached() may decide anything.
//
// journal/counted-cpu.md has the reasons and the measurements.
#pragma once

#include "contract/translation.hpp"
#include "runtime/sched/cores.hpp"

namespace slowlight::runtime {

// Around each stretch of translated code. No other thread or host may run between it and either of them.
void grant_instructions(Thread& thread);
void collect_instructions(Thread& thread);

// Of a copy or fill that is about to be stepped. It can stop wherever rcx is a multiple of kCopyPart, so
// neither those places nor its cost depend on its earlier stops.
uint64_t repetitions_beyond_grant(const Thread& thread, const Effect& effect);

void owe_instructions(Thread& thread, int64_t instructions);

// For a pause, beyond the one instruction that it is. It also shows that the thread waits.
void owe_for_idling(Thread& thread);

// Those of a kernel are owed by the acting thread. During an event there is none, and they are an interrupt.
void owe_for_kernel(int64_t instructions);

// Where translated code has used up its grant. Events and other threads may run.
void pay_if_due(Thread& thread);

// Likewise, whether it is due or not.
void pay_in_code(Thread& thread);

VirtualTime deadline_of(Thread& thread);

// Two deadlines beside other threads are less than twice this apart.
Duration quantum_of(const Thread& thread);

// ---- Calls, on any host.

Price price_of_call(uint64_t number);
Duration cost_of(Price price);

// When such a call of the acting thread takes effect, unless its core's load changes first.
VirtualTime end_of_call(const Thread& thread, Price price);

// A counted read of a clock ends at a multiple of this. A loop's rounds then take whole nanoseconds and whole
// ticks of rdtsc, and at most 50 of them take whole microseconds, so that what they read has a slope.
inline Duration grain_of(Price price) {
  if (!this_host().is_counted || price < Price::kCounter) return Duration{1};
  return price == Price::kTimeOfDay ? 20ns : 2ns;
}

}  // namespace slowlight::runtime
