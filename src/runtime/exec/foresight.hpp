// Spares counted threads most of their waits before accesses to memory (sched/memory_order.hpp). This is
// exact.
//
// A *look* ahead gives each thread a *trial*: it runs alone from where it waits, in code
// that notes its accesses, and is then undone. Until two of them use one word and one changes it, each trial
// is what its thread will really do. So up to that time, or the first call or event, their order cannot
// matter, and all accesses are free. The threads then run as ever, and nothing else is kept of the trials but
// this: a thread that came back to a state that it had before *spins*, and may leave out whole rounds until
// then.
//
// A trial runs in its thread's own real process, so the look *visits* those in turn.
//
// A look never pauses, so nothing can see it. Since no wait leaves a trace, it may end early for any reason.
//
// journal/one-order-of-memory.md has what it gains.
#pragma once

#include "contract/translation.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime::foresight {

// The acting thread is about to wait before an access. Unless this returns, it goes on by Executor::go_on.
void consider(Thread& thread);

bool is_looking();

// While it is. The registers of a trial are in those of the acting thread.
void take_note(Thread& thread, const translation::Note& note);  // returns if the trial goes on
[[noreturn]] void handle_stop(Thread& thread);
[[noreturn]] void handle_fault(Thread& thread);

}  // namespace slowlight::runtime::foresight
