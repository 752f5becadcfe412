// The extensions of the packets in one partition. Any thread may use it.
//
// A descriptor has no room for a pointer, so while an extension is attached `Packet::body` names its slot,
// and the slot keeps the body's handle. Only whoever holds the descriptor touches the slot.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "base/huge_heap.hpp"
#include "base/prefetch.hpp"
#include "fabric/packet.hpp"

namespace slowlight {

// An attached Extension. Each hop finds it in another core's cache, so the usual one lies here whole: the
// telemetry of five hops takes the first two lines, whose address the descriptor alone gives.
class alignas(kCacheLineBytes) ExtensionSlot {
 public:
  ByteView head() const { return {bytes_ <= kNearBytes ? near_.data() : far_.data(), bytes_}; }
  char* tag() { return data() + bytes_; }  // with kTagged
  char* data() { return const_cast<char*>(head().data()); }
  uint16_t telemetry() const { return telemetry_; }

 private:
  friend class Extensions;

  static constexpr size_t kNearBytes = 3 * kCacheLineBytes - 8 - sizeof(Bytes) - kTagBytes;

  uint32_t body_ = 0;
  uint16_t bytes_ = 0;
  uint16_t telemetry_ = 0;
  std::array<char, kNearBytes + kTagBytes> near_{};
  Bytes far_;  // for a longer head
};

class Extensions {
 public:
  // The free slots that one thread keeps, so that it takes no lock and reuses what is in its cache.
  using Spares = std::vector<uint32_t>;

  // Sets kExtended. The next two arguments are the fields of an Extension.
  void attach(Packet& packet, ByteView head, uint16_t telemetry, Spares& spares);

  // What attach() was given.
  Extension copy_of(const Packet& packet) {
    ExtensionSlot& slot = of(packet);
    return {Bytes(slot.data(), slot.bytes_ + packet.has(Packet::kTagged) * kTagBytes), slot.telemetry_};
  }

  // Undoes attach(), but for the flag.
  void detach(Packet& packet, Spares& spares);

  ExtensionSlot& of(const Packet& packet) {
    return pages_[packet.body >> kPageBits][packet.body & kPageMask];
  }

  // Where any packet's true body handle is.
  uint32_t& handle(Packet& packet) { return packet.has(Packet::kExtended) ? of(packet).body_ : packet.body; }

  // Any packet as it is seen outside the fabric: with its true body handle.
  Packet bare(Packet packet) {
    packet.body = handle(packet);
    return packet;
  }

  // For any packets.
  void prefetch(const Packet& packet) {
    if (packet.has(Packet::kExtended)) prefetch_bytes_to_write(&of(packet), 2 * kCacheLineBytes);
  }
  void prefetch(std::span<const Packet> packets) {
    if (!has_pages_.load(std::memory_order_relaxed)) return;
    for (const Packet& packet : packets) prefetch(packet);
  }

 private:
  static constexpr uint32_t kPageSlots = kHugeBytes / sizeof(ExtensionSlot) + 1;
  static constexpr uint32_t kPageBits = 14, kPageMask = (1 << kPageBits) - 1;
  static constexpr uint32_t kPagesMax = 1 << (32 - kPageBits);
  static constexpr uint32_t kBatchSlots = 512;
  static_assert(kPageSlots <= kPageMask);

  void refill(Spares& spares);

  std::vector<HugeVector<ExtensionSlot>> pages_;  // reserved once, so that reading needs no lock
  std::atomic<bool> has_pages_ = false;
  alignas(kCacheLineBytes) std::mutex mutex_;  // guards what follows, and the growth of pages_
  Spares surplus_;
};

}  // namespace slowlight
