// Resource limits. They start the same on every machine. Those on descriptors and on the stack are enforced;
// the rest are only remembered, and listed as unsupported when a guest lowers one.
#pragma once

#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

// On one host. Their runtime stacks take a third of its block.
inline constexpr uint32_t kThreadsMax = 16384;

void set_initial_limits(Process& process);

// What its limit allows of the main stack.
uint64_t stack_bytes(const Process& process);

}  // namespace slowlight::runtime
