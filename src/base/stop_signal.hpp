// For long work that no event loop can interrupt.
#pragma once

#include <atomic>

namespace slowlight {

// The first signal that has asked this process for an orderly end, or 0. Only StopSignals sets it.
inline std::atomic<int> stop_signal = 0;

}  // namespace slowlight
