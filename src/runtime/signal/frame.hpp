// The frame that a signal handler finds on its stack, laid out as Linux does on the fixed CPU.
#pragma once

#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

// Makes the calling thread enter the handler. `mask_after` is restored when the handler returns.
// False if its stack has no room.
bool push_signal_frame(Thread& thread, const SignalAction& action, const siginfo_t& info,
                       SignalSet mask_after);

// Clears Thread::ending.frame if the stack or the mask shows that the handler has returned or jumped out.
void forget_left_handler(Thread& thread);

// Likewise for the running thread, if it has put something else in the frame's place.
void forget_overwritten_handler();

// What AT_MINSIGSTKSZ tells programs that a frame takes.
inline constexpr uint64_t kSignalFrameBytesMax = 2048;

}  // namespace slowlight::runtime
