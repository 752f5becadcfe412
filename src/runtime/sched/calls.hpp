// The slow way back to guest code, for when more than a call's result has changed.
#pragma once

#include "runtime/sched/host.hpp"
#include "runtime/sched/polling.hpp"

namespace slowlight::runtime {

inline constexpr long kNoCall = -1;

// Stops, exits or enters signal handlers as need be, and continues the guest with the thread's registers.
// Abandons the runtime stack: nothing on it may need a destructor. `interrupted_call` is the number of a call
// that returned kRestartable or -EINTR.
[[noreturn]] void return_to_guest(long interrupted_call = kNoCall);

// Carries out the call in the thread's registers. Returns if nothing but rax has changed, and otherwise
// leaves by return_to_guest.
extern "C" void slowlight_handle_syscall(Thread& thread);

// The same, for a call that no translated code has made.
void carry_out_call(Thread& thread);

// Unless the CPU is counted, a pause takes no time, unless so many have come since the last call that the
// thread must be spinning. Each is then a sched_yield.
void pause_in_loop(Thread& thread);

// Reads the time-stamp counter into the thread's registers, at the cost of a call.
void read_tsc(Thread& thread);

// Carries out cpuid on the thread's registers. It takes no time.
void identify_cpu(Thread& thread);

// Whether nothing but an event could come between its calls, or change their cost.
bool runs_plainly(const Thread& thread);

// For what has no handler, and so cannot block.
void charge_fruitless_call(Intent intent);

}  // namespace slowlight::runtime
