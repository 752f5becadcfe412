#include "base/huge_heap.hpp"

#include <malloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <ctime>
#include <fstream>
#include <memory>
#include <sstream>

namespace slowlight {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPages = kHugeBytes / 4096;
constexpr size_t kUsedPagesMin = kPages / 8;

// A worker that uses under half a core would gain nothing for the memory, as while another is paused.
constexpr auto kProbe = 50ms;
constexpr std::clock_t kBusyTicks = CLOCKS_PER_SEC * kProbe / 2s;

// A larger one is a sanitizer's shadow.
constexpr uintptr_t kMappingBytesMax = 1ULL << 30;

void offer_if_used(void* part) {
  std::array<unsigned char, kPages> used{};
  if (mincore(part, kHugeBytes, used.data()) != 0) return;
  const size_t count = std::ranges::count_if(used, [](unsigned char page) { return page & 1; });
  if (count >= kUsedPagesMin) madvise(part, kHugeBytes, MADV_HUGEPAGE);
}

void offer_heap(const std::stop_token& stop) {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    uintptr_t begin = 0, end = 0;
    char dash = 0;
    std::string permissions, offset, device, inode;
    std::istringstream(line) >> std::hex >> begin >> dash >> end >> permissions >> offset >> device >> inode;
    if (permissions != "rw-p" || inode != "0" || end - begin > kMappingBytesMax) continue;
    for (begin += -begin % kHugeBytes; begin + kHugeBytes <= end && !stop.stop_requested();
         begin += kHugeBytes)
      offer_if_used(reinterpret_cast<void*>(begin));
  }
}

}  // namespace

void ask_for_huge_pages(void* memory, size_t bytes) {
  if (std::align(kHugeBytes, kHugeBytes, memory, bytes))
    madvise(memory, bytes - bytes % kHugeBytes, MADV_HUGEPAGE);
}

void* allocate_huge(size_t bytes, size_t alignment) {
  void* memory = memalign(bytes < kHugeBytes ? alignment : kHugeBytes, bytes);
  if (memory == nullptr) throw std::bad_alloc();
  ask_for_huge_pages(memory, bytes);
  return memory;
}

std::jthread keep_heap_in_huge_pages() {
  mallopt(M_TOP_PAD, kHugeBytes);  // or a small arena would not map a whole page
  return std::jthread([](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    const auto rest = [&](auto time) {
      return !stopped.wait_for(lock, stop, time, [&] { return stop.stop_requested(); });
    };
    for (auto period = 2s; rest(period);) {
      const std::clock_t before = std::clock();
      if (!rest(kProbe) || std::clock() - before < kBusyTicks) continue;
      offer_heap(stop);
      period = std::min(2 * period, 64s);
    }
  });
}

}  // namespace slowlight
