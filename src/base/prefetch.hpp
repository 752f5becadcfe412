// Starts a cache miss early. Usable without libc.
//
// GCC takes a function or a loop that only calls __builtin_prefetch for one without effect, and deletes it.
// It must keep these.
#pragma once

#include <cstddef>

namespace slowlight {

inline constexpr size_t kCacheLineBytes = 64;

inline void prefetch_line(const void* address) { asm volatile("prefetcht0 %a0" : : "p"(address)); }

// Also takes the line from any other core that has read it.
inline void prefetch_line_to_write(const void* address) { asm volatile("prefetchw %a0" : : "p"(address)); }

inline void prefetch_bytes(const void* start, size_t bytes) {
  for (size_t at = 0; at < bytes; at += kCacheLineBytes) prefetch_line(static_cast<const char*>(start) + at);
}

inline void prefetch_bytes_to_write(const void* start, size_t bytes) {
  for (size_t at = 0; at < bytes; at += kCacheLineBytes)
    prefetch_line_to_write(static_cast<const char*>(start) + at);
}

void prefetch_all(const auto& range) { prefetch_bytes(range.data(), range.size() * sizeof *range.data()); }

}  // namespace slowlight
