#include "fabric/extensions.hpp"

#include <new>
#include <utility>

#include "base/prefetch.hpp"

namespace slowlight {
namespace {

void move_last(size_t count, std::vector<uint32_t>& from, std::vector<uint32_t>& to) {
  to.insert(to.end(), from.end() - static_cast<ptrdiff_t>(count), from.end());
  from.resize(from.size() - count);
}

}  // namespace

Extensions::Shard& Extensions::own_shard() {
  static std::atomic<uint32_t> threads = 0;
  thread_local const uint32_t number = threads++;
  return shards_[number % kShards];
}

void Extensions::refill(Shard& shard) {
  static_assert(kPageSlots % kBatchSlots == 0);
  const std::scoped_lock lock(surplus_.mutex);
  if (surplus_.free.empty()) {
    if (pages_.size() == kPagesMax) throw std::bad_alloc();
    pages_.reserve(kPagesMax);
    pages_.push_back(std::make_unique<Slot[]>(kPageSlots));
    for (uint32_t i = 1; i <= kPageSlots; ++i) surplus_.free.push_back(pages_.size() * kPageSlots - i);
    has_pages_ = true;
  }
  move_last(kBatchSlots, surplus_.free, shard.free);
}

Extension& Extensions::attach(Packet& packet) {
  Shard& shard = own_shard();
  std::unique_lock lock(shard.mutex);
  if (shard.free.empty()) refill(shard);
  const uint32_t index = shard.free.back();
  shard.free.pop_back();
  lock.unlock();

  slot(index).body = std::exchange(packet.body, index);
  packet.flags |= Packet::kExtended;
  return of(packet);
}

void Extensions::detach(Packet& packet) {
  const uint32_t index = std::exchange(packet.body, handle(packet));
  Shard& shard = own_shard();
  const std::scoped_lock lock(shard.mutex);
  shard.free.push_back(index);
  if (shard.free.size() < 2 * kBatchSlots) return;
  const std::scoped_lock surplus_lock(surplus_.mutex);
  move_last(kBatchSlots, shard.free, surplus_.free);
}

void Extensions::prefetch_slots(std::span<const Packet> packets) {
  if (!has_pages_) return;
  for (const Packet& packet : packets) {
    if (packet.has(Packet::kExtended)) prefetch_line(&slot(packet.body));
  }
}

void Extensions::prefetch_heads(std::span<const Packet> packets) {
  constexpr size_t kBytesMax = 256;  // beyond that it is a capture, which few ports read
  if (!has_pages_) return;
  for (const Packet& packet : packets) {
    if (!packet.has(Packet::kExtended)) continue;
    const Bytes& head = of(packet).head;
    const size_t skew = reinterpret_cast<uintptr_t>(head.data()) % kCacheLineBytes;
    prefetch_bytes_to_write(head.data(), skew + std::min(head.size(), kBytesMax));
  }
}

}  // namespace slowlight
