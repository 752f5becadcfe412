#include "fabric/extensions.hpp"

#include <algorithm>
#include <new>
#include <utility>

namespace slowlight {
namespace {

void move_last(size_t count, std::vector<uint32_t>& from, std::vector<uint32_t>& to) {
  to.insert(to.end(), from.end() - static_cast<ptrdiff_t>(count), from.end());
  from.resize(from.size() - count);
}

}  // namespace

void Extensions::refill(Spares& spares) {
  const std::scoped_lock lock(mutex_);
  if (surplus_.size() < kBatchSlots) {
    if (pages_.size() == kPagesMax) throw std::bad_alloc();
    pages_.reserve(kPagesMax);
    const uint32_t first = pages_.size() << kPageBits;
    pages_.emplace_back(kPageSlots);
    for (uint32_t i = kPageSlots; i-- > 0;) surplus_.push_back(first + i);
    has_pages_ = true;
  }
  move_last(kBatchSlots, surplus_, spares);
}

void Extensions::attach(Packet& packet, ByteView head, uint16_t telemetry, Spares& spares) {
  if (spares.empty()) refill(spares);
  const uint32_t body = std::exchange(packet.body, spares.back());
  spares.pop_back();
  packet.flags |= Packet::kExtended;
  ExtensionSlot& slot = of(packet);
  slot.body_ = body;
  slot.bytes_ = head.size() - std::min<size_t>(head.size(), packet.has(Packet::kTagged) * kTagBytes);
  slot.telemetry_ = telemetry;
  if (slot.bytes_ > ExtensionSlot::kNearBytes) slot.far_.resize(slot.bytes_ + kTagBytes);
  head.copy(slot.data(), head.size());
}

void Extensions::detach(Packet& packet, Spares& spares) {
  spares.push_back(std::exchange(packet.body, of(packet).body_));
  if (spares.size() < 2 * kBatchSlots) return;
  const std::scoped_lock lock(mutex_);
  move_last(kBatchSlots, spares, surplus_);
}

}  // namespace slowlight
