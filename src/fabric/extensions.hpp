// The extensions of the packets in one partition. Any thread may use it.
//
// A descriptor has no room for a pointer, so while an extension is attached `Packet::body` names its slot,
// and the slot keeps the body's handle. Only whoever holds the descriptor touches the slot.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "fabric/packet.hpp"

namespace slowlight {

class Extensions {
 public:
  // Sets kExtended. The extension still holds what an earlier packet left in it.
  Extension& attach(Packet& packet);

  // Undoes attach(), but for the flag.
  void detach(Packet& packet);

  Extension& of(const Packet& packet) { return slot(packet.body).extension; }

  // Where any packet's true body handle is.
  uint32_t& handle(Packet& packet) {
    return packet.has(Packet::kExtended) ? slot(packet.body).body : packet.body;
  }

  // Any packet as it is seen outside the fabric: with its true body handle.
  Packet bare(Packet packet) {
    packet.body = handle(packet);
    return packet;
  }

  // An extension was last touched by another core. Its bytes can be prefetched only once its slot has come.
  void prefetch_slots(std::span<const Packet> packets);
  void prefetch_heads(std::span<const Packet> packets);

 private:
  static constexpr uint32_t kShards = 64;
  static constexpr uint32_t kPageSlots = 4096;
  static constexpr uint32_t kPagesMax = 1 << 20;  // as many as an index can name
  static constexpr uint32_t kBatchSlots = 1024;

  struct alignas(64) Slot {
    Extension extension;
    uint32_t body = 0;
  };

  // Free slots. A thread keeps to one shard, so it seldom waits, and reuses what is in its cache.
  struct alignas(64) Shard {
    std::mutex mutex;
    std::vector<uint32_t> free;
  };

  Slot& slot(uint32_t index) { return pages_[index / kPageSlots][index % kPageSlots]; }
  Shard& own_shard();
  void refill(Shard& shard);

  std::vector<std::unique_ptr<Slot[]>> pages_;  // reserved once, so that reading needs no lock
  std::atomic<bool> has_pages_ = false;
  std::array<Shard, kShards> shards_;
  Shard surplus_;  // of the others, which is locked after them and also guards pages_
};

}  // namespace slowlight
