// What the worker must know about the runtime executable. Usable without libc.
#pragma once

#include <cstdint>

#include "contract/port.hpp"

namespace slowlight::contract::abi {

// The executable lies here in every process, above all guests. Its data comes first. Its code and constants
// have a huge page to themselves, so that a process that wakes with an empty TLB misses them once. runtime.ld
// has the same addresses.
inline constexpr uint64_t kRuntimeAddress = kGuestAddresses.end();
inline constexpr uint64_t kRuntimeBytes = 16 << 20;
inline constexpr uint64_t kCodeAddress = 0x7000'3820'0000;
inline constexpr Region kCodeCopy{1 << 30, 2 << 20};  // that page, in the executable's sparse file

constexpr bool is_in_runtime(uint64_t address) { return address - kRuntimeAddress < kRuntimeBytes; }

}  // namespace slowlight::contract::abi
