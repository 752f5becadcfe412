// Protection keys, which keep apart the hosts of a pack whose kernels nothing checks.
//
// All of such a host's memory has its key, and while it runs the CPU refuses every other host's. So a wild
// pointer faults just as it does where the host is alone. In any other process these do nothing.
#pragma once

#include <cstdint>

#include "base/ids.hpp"

namespace slowlight::runtime::link::keys {

// In the zygote.
long allocate();

// Before the process maps any host.
void turn_on();

// Chooses whose key new memory gets.
void select(HostId host);

// Gives that key to memory that has just been mapped.
long claim(uint64_t address, uint64_t bytes, int protection);

// Round the selected host's turn.
void enter_host();
void leave_host();

// Linux starts a signal's handler with none of the keys.
void regain();

}  // namespace slowlight::runtime::link::keys
