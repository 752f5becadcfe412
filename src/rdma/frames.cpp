#include "rdma/frames.hpp"

#include <sys/mman.h>

#include <cstring>

namespace slowlight::rdma {

Frames::Frames() {
  static std::atomic<uint64_t> names = 0;
  name_ = ++names;
}

Frames::~Frames() {
  if (!frames_) return;
  std::destroy_n(&tail(0), made_);
  munmap(frames_, kReservedBytes);
}

Frames::Shard& Frames::find_shard() {
  const std::lock_guard lock(mutex_);
  return shards_[std::this_thread::get_id()];
}

Frames::Shard& Frames::own_shard() {
  constinit thread_local std::pair<uint64_t, Shard*> last{};
  if (last.first != name_) [[unlikely]]
    last = {name_, &find_shard()};
  return *last.second;
}

void Frames::refill(std::vector<Handle>& spare) {
  const std::lock_guard lock(mutex_);
  if (stock_.empty()) {
    void* all = frames_ ? frames_.load()
                        : mmap(nullptr, kReservedBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (all == MAP_FAILED || made_ == kFramesMax) throw std::bad_alloc();
    frames_ = static_cast<Frame*>(all);
    if (mprotect(&frame(made_), kChunkFrames * sizeof(Frame), PROT_READ | PROT_WRITE) != 0 ||
        mprotect(&tail(made_), kChunkFrames * sizeof(Tail), PROT_READ | PROT_WRITE) != 0) {
      throw std::bad_alloc();
    }
    madvise(&frame(made_), kChunkFrames * sizeof(Frame), MADV_HUGEPAGE);
    std::uninitialized_value_construct_n(&tail(made_), kChunkFrames);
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
  if (shard.spare.size() >= kAhead) prefetch_line_to_write(&frame(shard.spare[shard.spare.size() - kAhead]));
  std::memset(head(handle), 0, kCacheLineBytes);
  return handle;
}

Frames::Handle Frames::finish(Handle handle, uint32_t header_bytes, SharedBytes rest, uint32_t packet_bytes) {
  const uint32_t written = rest ? std::min(packet_bytes, kHeadBytes) : header_bytes;
  if (written > kCacheLineBytes) handle |= kSecondLine;
  if (written > 2 * kCacheLineBytes) handle |= kThirdLine;
  if (!rest) return packet_bytes > kHeadBytes ? handle | kZeroTail : handle;
  std::copy_n(rest.get(), written - header_bytes, head(handle) + header_bytes);
  if (packet_bytes <= kHeadBytes) return handle;
  if (const std::vector<Handle>& spare = own_shard().spare; spare.size() >= kAhead) {
    prefetch_line_to_write(&tail(spare[spare.size() - kAhead]));
    prefetch_bytes_to_write(head(spare[spare.size() - kAhead]), kHeadBytes);
  }
  tail(handle) = {rest.get() + (kHeadBytes - header_bytes), std::move(rest)};
  return handle | kOwnTail;
}

void Frames::release(Handle handle) {
  if (handle & kOwnTail) tail(handle).owner = {};
  if (handle & kSecondLine) std::memset(head(handle) + kCacheLineBytes, 0, kCacheLineBytes);
  if (handle & kThirdLine)
    std::memset(head(handle) + 2 * kCacheLineBytes, 0, kHeadBytes - 2 * kCacheLineBytes);
  Shard& shard = own_shard();
  shard.spare.push_back(handle % kFramesMax);
  if (shard.spare.size() >= kSpareMax) restock(shard.spare);
}

void Frames::restock(std::vector<Handle>& spare) {
  const std::lock_guard lock(mutex_);
  stock_.insert(stock_.end(), spare.begin(), spare.begin() + kSpareMax / 4);
  spare.erase(spare.begin(), spare.begin() + kSpareMax / 4);
}

}  // namespace slowlight::rdma
