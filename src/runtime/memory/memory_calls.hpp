// What mmap shares with shmat.
#pragma once

#include "runtime/memory/address_space.hpp"

namespace slowlight::runtime {

// Shared memory lies in the host's block, which it must not exhaust.
inline constexpr uint64_t kSharedBytesMax = uint64_t{1} << 30;

// Rounds up to the pages that mmap's `flags` name.
uint64_t whole_pages(uint64_t bytes, int flags);

// Of whole pages, where mmap's `flags` say. Returns the address, or a negated errno.
long place_and_map(Mapping mapping, uint64_t hint, uint64_t bytes, int flags);

}  // namespace slowlight::runtime
