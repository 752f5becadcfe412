// Moves this process's heap into huge pages as a run goes on. A switch or a host is visited once in some
// milliseconds, so each visit misses the TLB, and in a virtual machine that costs several trips to memory.
//
// Asking for huge pages from the start would cost a short run more than it gains, and 2 MB for each of
// malloc's arenas. So this waits, and then offers only what is well used to the kernel's khugepaged.
// MADV_COLLAPSE would be quicker, but it stops every thread that maps memory or meets a new page until all
// the machine's cores have answered, which on a busy one takes longer than a worker may be silent.
#pragma once

#include <cstdlib>
#include <thread>
#include <vector>

namespace slowlight {

// Works until the thread is stopped.
std::jthread keep_heap_in_huge_pages();

inline constexpr size_t kHugeBytes = 2 << 20;

// What is not yet touched of this memory will come in huge pages, as far as it covers whole ones.
void ask_for_huge_pages(void* memory, size_t bytes);

// For free(). From kHugeBytes on, it is all asked for so.
void* allocate_huge(size_t bytes, size_t alignment);

// For a table that is used all over from the start.
template <class T>
struct HugeAllocator {
  using value_type = T;
  T* allocate(size_t count) { return static_cast<T*>(allocate_huge(count * sizeof(T), alignof(T))); }
  void deallocate(T* items, size_t /*count*/) { std::free(items); }
  bool operator==(const HugeAllocator&) const = default;
};
template <class T>
using HugeVector = std::vector<T, HugeAllocator<T>>;

}  // namespace slowlight
