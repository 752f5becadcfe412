#include "rdma/slabs.hpp"

#include <mutex>

#include "base/huge_heap.hpp"
#include "base/prefetch.hpp"

namespace slowlight::rdma {
namespace {

class SlabStock {
 public:
  char* take() {
    const std::lock_guard lock(mutex_);
    if (free_.empty()) {
      free_.reserve((chunks_.size() + 1) * kChunkSlabs);
      char* chunk =
          chunks_.emplace_back(static_cast<char*>(allocate_huge(kHugeBytes, kCacheLineBytes)), std::free)
              .get();
      for (size_t i = kChunkSlabs; i-- > 0;) free_.push_back(chunk + i * kFullSlabBytes);
    }
    char* slab = free_.back();
    free_.pop_back();
    return slab;
  }

  void give_back(char* slab) {
    const std::lock_guard lock(mutex_);
    free_.push_back(slab);
    if (chunks_.size() <= kIdleChunksMax || free_.size() < chunks_.size() * kChunkSlabs) return;
    free_.clear();
    chunks_.clear();
  }

 private:
  static constexpr size_t kChunkSlabs = kHugeBytes / kFullSlabBytes;
  static constexpr size_t kIdleChunksMax = 32;  // a worker outlives its runs

  std::mutex mutex_;
  std::vector<std::unique_ptr<char, void (*)(void*)>> chunks_;
  std::vector<char*> free_;
};

}  // namespace

std::shared_ptr<char[]> take_slab(size_t bytes) {
  static SlabStock& stock = *new SlabStock;  // threads may outlive main()
  if (bytes == kFullSlabBytes) return {stock.take(), [](char* slab) { stock.give_back(slab); }};
  auto slab = std::make_shared_for_overwrite<char[]>(bytes + kCacheLineBytes);
  char* start = slab.get() + -reinterpret_cast<uintptr_t>(slab.get()) % kCacheLineBytes;
  return {std::move(slab), start};
}

}  // namespace slowlight::rdma
