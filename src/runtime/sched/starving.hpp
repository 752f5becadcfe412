// A turn ends at a call. So if the holder of a spin lock makes all its calls under the lock, a waiter would
// never find it free.
//
// Once a thread has often yielded or slept in vain, another is therefore now and then made to take single
// steps after its call, and its turn ends after a drawn number of branches. A lock is free just before it is
// taken, so each atomic instruction on the way may end the turn too. The patcher moves none of those and a
// stub's own jumps do not count, so the turn ends at the same place on any machine, whether or not the code
// is patched.
//
// The rival may then be half way through something for which others would spin with no call, as the readers
// of a sequence lock do. So it only lends its turn, to one waiter, which takes single steps too and gives the
// turn back after a few calls, or after a few branches without one.
#pragma once

#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

// For sched_yield, and a pause that spins.
void yield_while_waiting();

// At the timeout of a thread that has done nothing but sleep, and so may be trying a lock in between.
void note_waking_waiter(const Thread& waiter);

// On the way back to the guest, from a step or a call: the first before signals are delivered, the second
// after.
void end_turn_if_due(Thread& thread);
void step_if_turn_is_lent(Thread& thread);

// False if the next instruction would show the trap flag, or take too long under it.
bool prepare_step(Thread& thread);

}  // namespace slowlight::runtime
