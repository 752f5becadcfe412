// Comparing and copying payloads a cache line at a time, on a CPU that has AVX-512. Usable without libc.
//
// The runtime leaves the vector registers to the guest. These borrow registers that a guest's CPU does not
// have, and put them back even so. Unlike the lower sixteen, they cannot slow a guest's SSE code.
#pragma once

#include <cstddef>
#include <cstdint>

namespace slowlight::wide {

// Of the machine, so it must never be kept in a host's state.
extern bool is_available;

// AMD's CPUs without AVX-512 go by half lines, since their `rep movsb` is slow. What goes by half or quarter
// lines borrows some of the guest's own registers. Halves would clear their upper 256 bits on a CPU with
// those.
extern bool prefers_halves;

// Each needs at least this many, at any alignment.
inline constexpr size_t kBytesMin = 64;

bool are_equal(const void* first, const void* second, size_t bytes);
bool are_equal_by_halves(const void* first, const void* second, size_t bytes);
bool are_equal_by_quarters(const void* first, const void* second, size_t bytes);
void* copy(void* to, const void* from, size_t bytes);  // these three return `to`
void* copy_by_halves(void* to, const void* from, size_t bytes);
void* copy_by_quarters(void* to, const void* from, size_t bytes);

// The masks, and zmm16 to zmm31, by their bits in XCR0. The CPU counts them as in use once borrowed.
inline constexpr uint32_t kBorrowedFeatures = 0xa0;

// Whether all of those registers hold zeros. They are left as they were.
bool hold_zeros();

}  // namespace slowlight::wide
