#include "rdma/frames.hpp"

#include <sys/mman.h>

#include <cstring>

namespace slowlight::rdma {

Frames::Frames() {
  static std::atomic<uint64_t> names = 0;
  name_ = ++names;
}

Frames::~Frames() {
  std::destroy_n(frames_.load(), made_);
  if (frames_) munmap(frames_, kFramesMax * sizeof(Frame));
}

Frames::Shard& Frames::own_shard() {
  constinit thread_local std::pair<uint64_t, Shard*> last{};
  if (last.first != name_) [[unlikely]] {
    const std::lock_guard lock(mutex_);
    last = {name_, &shards_[std::this_thread::get_id()]};
  }
  return *last.second;
}

void Frames::refill(std::vector<Handle>& spare) {
  const std::lock_guard lock(mutex_);
  if (stock_.empty()) {
    void* all =
        frames_ ? frames_.load()
                : mmap(nullptr, kFramesMax * sizeof(Frame), PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (all == MAP_FAILED || made_ == kFramesMax) throw std::bad_alloc();
    frames_ = static_cast<Frame*>(all);
    if (mprotect(frames_ + made_, kChunkFrames * sizeof(Frame), PROT_READ | PROT_WRITE) != 0)
      throw std::bad_alloc();
    madvise(frames_ + made_, kChunkFrames * sizeof(Frame), MADV_HUGEPAGE);
    std::uninitialized_value_construct_n(frames_ + made_, kChunkFrames);
    made_ += kChunkFrames;
    for (uint32_t i = 1; i <= kChunkFrames; ++i) stock_.push_back(made_ - i);
  }
  spare.assign(stock_.end() - kBatch, stock_.end());
  stock_.resize(stock_.size() - kBatch);
}

Frames::Handle Frames::take() {
  Shard& shard = own_shard();
  if (shard.spare.empty()) [[unlikely]]
    refill(shard.spare);
  const Handle handle = shard.spare.back();
  shard.spare.pop_back();
  if (constexpr size_t kAhead = 4; shard.spare.size() >= kAhead)
    prefetch_line_to_write(&frame(shard.spare[shard.spare.size() - kAhead]));
  return handle;
}

Frames::Handle Frames::finish(Handle handle, uint32_t header_bytes, SharedBytes rest,
                              uint32_t packet_bytes) const {
  Frame& made = frame(handle);
  if (!rest) {
    if (made.written > header_bytes) std::memset(made.head + header_bytes, 0, made.written - header_bytes);
    made.written = header_bytes;
    return packet_bytes > kHeadBytes ? handle | kZeroTail : handle;
  }
  const uint32_t head_bytes = std::min(packet_bytes, kHeadBytes);
  std::memcpy(made.head + header_bytes, rest.get(), head_bytes - header_bytes);
  made.written = std::max<uint64_t>(made.written, head_bytes);
  if (packet_bytes <= kHeadBytes) return handle;
  made.tail = rest.get() + (kHeadBytes - header_bytes);
  made.rest = std::move(rest);
  return handle | kOwnTail;
}

void Frames::release(Handle handle) {
  if (handle & kOwnTail) frame(handle).rest = {};
  Shard& shard = own_shard();
  shard.spare.push_back(handle % kZeroTail);
  if (shard.spare.size() < 8 * kBatch) return;
  const std::lock_guard lock(mutex_);
  stock_.insert(stock_.end(), shard.spare.begin(), shard.spare.begin() + kBatch);
  shard.spare.erase(shard.spare.begin(), shard.spare.begin() + kBatch);
}

}  // namespace slowlight::rdma
