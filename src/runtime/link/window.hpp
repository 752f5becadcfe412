// The addresses that a host's translated code can touch: see contract/translation.hpp.
//
// Its window starts *narrow*, as the guests' part of its plot. When a check first fails, the host takes a
// process of its own and tries again with a *wide* window, which lacks only what is never a guest's: its
// block, its kernel, the runtime, and the worker's staging areas. So what a stray pointer does never depends
// on who shared the process.
#pragma once

#include "contract/kernel_config.hpp"
#include "contract/translation.hpp"

namespace slowlight::runtime::link::window {

// What one page of probes stands for. No guest's memory may lie within two of these above a plot, or below
// the runtime.
inline constexpr uint64_t kStepBytes = contract::kPageBytes * contract::translation::kGranuleBytes;

// Of the narrow window, between the guests and the runtime's stack.
constexpr uint64_t end_of(HostId host) { return contract::plot::near_table(host) - (384 << 10); }

// In the zygote.
long map_probes();

// Whenever the running host has changed.
void open(HostId host, bool has_kernel);

// From the end of the running host's narrow window to that of its block.
extern constinit contract::Region own_state;

// False if it is wide already. May pause.
bool widen();

}  // namespace slowlight::runtime::link::window
