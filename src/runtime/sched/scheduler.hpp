// A host has one clock, and by default one CPU. This scheduler gives that to the threads of all its
// processes, and runs its events (arrivals, the NIC's steps, timers) at their own times, the network's first
// in a tie.
//
// Computation takes no time. A call first advances the clock by host.call_cost and then takes effect. If that
// would reach the horizon, the host suspends right there; no thread or event can tell, so nothing depends on
// where horizons fall.
//
// Threads take turns in first-come order, and a turn ends when the thread blocks. With one phase for ever,
// the same thread would always have the lock or the connection, so wherever threads compete a seeded coin
// decides:
//
//   - After kTurn of CPU time, or less if it is nicer than a rival, each call may be the turn's last.
//   - Threads that are woken at the same instant line up in a drawn order.
//   - A thread that was woken in vain, and is woken again, may run as soon as the waker's call is over.
//     Otherwise a loop that unlocks and locks again without a call between would never let go.
//
// polling.hpp has the rules for calls that achieve nothing, starving.hpp for threads that spin, and
// computing.hpp for those that make no call. With several cores or a counted CPU there are no turns: see
// cores.hpp.
#pragma once

#include "runtime/sched/events.hpp"
#include "runtime/sched/host.hpp"
#include "runtime/sched/polling.hpp"

namespace slowlight::runtime {

inline constexpr Duration kTurn = 2us;

// The new thread belongs to `process`, and runs `start` once it has been made runnable.
Thread& create_thread(Process& process, int tid, void (*start)());
void make_runnable(Thread& thread);

// Does nothing unless the thread is blocked.
void wake(Thread& thread, Wake reason);

// Lets every other runnable thread go first. Also how a thread stops.
void yield_thread();

// Lets that runnable thread go first, and no other.
void yield_to(Thread& next);

// As charge_call, for another cost.
void charge(Duration cost);

// On a host with Cores: the acting thread has paid all that it owes by then. Events and other threads run
// meanwhile.
void pay_until(VirtualTime due);

// As charge_call, for a verb that a real host carries out without its kernel. It lasts `least` at least.
void charge_verb(Duration least = {});

// Continues the calling thread in the real process of its new address space.
void move_to_own_process();

// Does something in the real process of `space`, where that guest's memory is. It must not block, nor
// refer to the caller's stack, which may be private.
void send_errand(AddressSpace& space, void (*run)(const void*), const void* action);
template <class Action>
void run_in(AddressSpace& space, const Action& action) {
  if (&space == current.space) return action();
  auto* copy = arena().create<Action>(action);
  send_errand(
      space, [](const void* sent) { (*static_cast<const Action*>(sent))(); }, copy);
  arena().destroy(copy);
}

// Likewise, but neither this nor `run` returns. That goes on for the acting thread, whose stack it may use.
[[noreturn]] void hand_over(AddressSpace& space, void (*run)(const void*));

// Frees the calling thread, which has left its process's list.
[[noreturn]] void retire_thread();

// What a real process does whenever none of its threads is running, on a stack of its own: a thread's may be
// freed meanwhile, or be resumed by another real process.
[[noreturn]] void dispatch_threads();

// Blocks the calling thread, with `timer` armed for `deadline` meanwhile.
Wake sleep_with(Timer& timer, VirtualTime deadline);

Duration cpu_time_of(const Thread& thread);
LongDuration cpu_time_of(const Process& process);

// Those are in true time, and a guest is shown them by its host's oscillator.
LongDuration by_own_clock(LongDuration length);

// Up to date, for the running thread to read.
const LoadAverage& load_average();

}  // namespace slowlight::runtime
