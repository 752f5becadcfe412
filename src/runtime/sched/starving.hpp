// A turn ends at a call. So if the holder of a spin lock makes all its calls under the lock, a waiter would
// never find it free.
//
// Once a thread has often yielded or slept in vain, another is therefore now and then given a budget after
// its call, and its turn ends after a drawn number of branches. A lock is free just before it is taken, so
// each atomic instruction on the way may end the turn too.
//
// The rival may then be half way through something for which others would spin with no call, as the readers
// of a sequence lock do. So it only lends its turn, to one waiter, which has a budget too and gives the
// turn back after a few calls, or after a few branches without one.
//
// Threads that run side by side (cores.hpp) have the same trouble, since the others act only while the holder
// pays. There a thread now and then takes single steps after a call. If it comes to an atomic instruction, it
// pays a part of its next call just before that, which costs it nothing.
#pragma once

#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

inline constexpr uint32_t kVainYieldsMin = 16;

// For sched_yield, and a pause that spins.
void yield_while_waiting();

// At the timeout of a thread that has done nothing but sleep, and so may be trying a lock in between.
void note_waking_waiter(const Thread& waiter);

// On the way back to the guest, from any stop: the first before signals are delivered, the second
// after.
void end_turn_if_due(Thread& thread);
void limit_lent_turn(Thread& thread);

// On a host with Cores: the first after each call, the second after each step that it has asked for. That
// returns whether events and other threads may have run.
void draw_steps_to_atomic(Thread& thread);
bool linger_before_atomic(Thread& thread);

inline bool is_turn_lent() { return this_core().turns() == this_host().lent.turn; }

// No turn may end there, since we never restart one.
bool is_in_restartable_sequence(const Thread& thread);

}  // namespace slowlight::runtime
