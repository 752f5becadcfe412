#include "sync/bodies/buffer_pool.hpp"

#include <sanitizer/asan_interface.h>

#include <array>
#include <mutex>
#include <span>
#include <utility>
#include <vector>

#include "base/huge_heap.hpp"

namespace slowlight::bodies {
namespace {

constexpr SizeClass kClasses = class_for(kBufferBytesMax) + 1;

using Buffers = std::vector<void*>;

// What threads take from and give to each other at a time.
constexpr size_t kBatchBytes = 32 << 10;
constexpr size_t batch_of(SizeClass size) { return kBatchBytes / bytes_of_class(size) + 1; }

class SharedBuffers {
 public:
  // Never destroyed, since threads may outlive main().
  static SharedBuffers& get() {
    static auto* const shared = new SharedBuffers;
    return *shared;
  }

  void take(SizeClass size, Buffers& to) {
    const std::lock_guard lock(mutex_);
    Buffers& from = free_[size];
    while (from.size() < batch_of(size)) from.push_back(carve(bytes_of_class(size)));
    to.assign(from.end() - batch_of(size), from.end());
    from.resize(from.size() - to.size());
  }

  // The oldest `count`.
  void give(SizeClass size, Buffers& from, size_t count) {
    const std::lock_guard lock(mutex_);
    free_[size].insert(free_[size].end(), from.begin(), from.begin() + count);
    from.erase(from.begin(), from.begin() + count);
  }

 private:
  void* carve(size_t bytes) {
    constexpr size_t kSmallSlabs = 8;  // all that a small partition needs
    if (unused_.size() < bytes) {
      const size_t slab_bytes = slabs_.size() < kSmallSlabs ? 2 * kBufferBytesMax : kHugeBytes;
      slabs_.push_back(allocate_huge(slab_bytes, kCacheLineBytes));
      unused_ = {static_cast<char*>(slabs_.back()), slab_bytes};
    }
    return std::exchange(unused_, unused_.subspan(bytes)).data();
  }

  std::mutex mutex_;
  std::array<Buffers, kClasses> free_;
  Buffers slabs_;
  std::span<char> unused_;  // of the last
};

struct OwnBuffers : std::array<Buffers, kClasses> {
  ~OwnBuffers() {
    for (SizeClass size = 0; size < kClasses; ++size)
      SharedBuffers::get().give(size, at(size), at(size).size());
  }
};

thread_local OwnBuffers own_buffers;

}  // namespace

void* take_buffer(SizeClass size) {
  Buffers& buffers = own_buffers.at(size);
  if (buffers.empty()) SharedBuffers::get().take(size, buffers);
  void* buffer = buffers.back();
  buffers.pop_back();
  if (constexpr size_t kAhead = 8; buffers.size() >= kAhead)
    prefetch_bytes_to_write(buffers[buffers.size() - kAhead], 2 * kCacheLineBytes);
  ASAN_UNPOISON_MEMORY_REGION(buffer, bytes_of_class(size));
  return buffer;
}

void give_buffer(void* buffer, SizeClass size) {
  constexpr size_t kKeptBytesMax = 1 << 20;
  ASAN_POISON_MEMORY_REGION(buffer, bytes_of_class(size));
  Buffers& buffers = own_buffers[size];
  buffers.push_back(buffer);
  if (buffers.size() * bytes_of_class(size) > kKeptBytesMax)
    SharedBuffers::get().give(size, buffers, batch_of(size));
}

}  // namespace slowlight::bodies
