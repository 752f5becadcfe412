// The bodies of the packets that have left a worker's RDMA NICs. Any thread may use it.
//
// A thread reuses the frame that it freed last, which is still in its cache. A packet whose payload is zeros
// touches one cache line of its frame. Frames are an odd number of lines apart, so that those lines use all
// of a cache's sets.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "base/prefetch.hpp"
#include "rdma/cable.hpp"
#include "rdma/content.hpp"

namespace slowlight::rdma {

inline constexpr uint32_t kHeadBytes = Body::kHeadBytes;

class Frames {
 public:
  using Handle = uint32_t;

  // Bits of a handle. A packet with the first has zeros() for its tail, and nothing else in its payload.
  static constexpr Handle kZeroTail = 1 << 29, kOwnTail = 1 << 30;

  Frames();
  Frames(const Frames&) = delete;
  Frames& operator=(const Frames&) = delete;
  ~Frames();

  // A packet is made in three steps: take a frame, write its headers, and finish it, which gives its handle.
  Handle take();
  char* head(Handle handle) const { return frame(handle).head; }
  Handle finish(Handle handle, uint32_t header_bytes, SharedBytes rest, uint32_t packet_bytes);

  Handle copy(ByteView packet) { return finish(take(), 0, copy_of(packet), packet.size()); }

  Body parts(Handle handle) const {
    return {head(handle), handle & kZeroTail ? zeros() : handle & kOwnTail ? tail(handle).bytes : nullptr};
  }
  void release(Handle handle);

  // What follows a packet's headers, if the packet lies here and that has a hash. Otherwise null.
  const SharedBytes* payload_of(Body parts) const {
    const Frame* frames = frames_.load(std::memory_order_relaxed);
    const uintptr_t index =
        (reinterpret_cast<uintptr_t>(parts.head) - reinterpret_cast<uintptr_t>(frames)) / sizeof(Frame);
    if (!parts.tail || parts.tail == zeros() || !frames || index >= kFramesMax) return nullptr;
    return tail(index).owner.hash != 0 ? &tail(index).owner : nullptr;
  }

 private:
  static constexpr uint32_t kFramesMax = 1 << 26, kChunkFrames = 32768, kBatch = 256, kSpareMax = 32 * kBatch;

  static constexpr size_t kAhead = 4;  // spare frames that are prefetched

  // More bits of a handle: these lines of its head were written. A free frame has only zeros there.
  static constexpr Handle kSecondLine = 1 << 28, kThirdLine = 1 << 27;

  struct alignas(64) Frame {
    char head[kHeadBytes];
  };
  struct Tail {
    const char* bytes = nullptr;
    SharedBytes owner;
  };
  static constexpr size_t kReservedBytes = kFramesMax * (sizeof(Frame) + sizeof(Tail));

  // One thread's.
  struct alignas(64) Shard {
    std::vector<Handle> spare;
  };

  Frame& frame(Handle handle) const { return frames_.load(std::memory_order_relaxed)[handle % kFramesMax]; }
  Tail& tail(Handle handle) const {
    return reinterpret_cast<Tail*>(frames_.load(std::memory_order_relaxed) + kFramesMax)[handle % kFramesMax];
  }
  Shard& own_shard();
  [[gnu::noinline]] Shard& find_shard();
  [[gnu::noinline]] void refill(std::vector<Handle>& spare);
  [[gnu::noinline]] void restock(std::vector<Handle>& spare);

  std::atomic<Frame*> frames_ = nullptr;  // addresses for all and their Tails, from the first use
  uint64_t name_;                         // that no other in this process has had
  alignas(64) std::mutex mutex_;          // guards the rest
  std::map<std::thread::id, Shard> shards_;
  std::vector<Handle> stock_;
  uint32_t made_ = 0;
};

}  // namespace slowlight::rdma
