#include "sync/bodies/body_store.hpp"

#include <bit>
#include <utility>

#include "base/check.hpp"
#include "base/prefetch.hpp"
#include "base/random.hpp"

namespace slowlight::bodies {
namespace {

// With a third of the table in use, about one body overflows for this many slots.
constexpr size_t kSlotsPerBody = 3;
constexpr size_t kSlotsPerOverflow = 256;

// Packets that lie side by side.
constexpr uint32_t kRunPackets = 8;

}  // namespace

BodyStore::BodyStore(size_t bodies) : slots_(std::bit_ceil(kSlotsPerBody * bodies + 1)) {}

size_t BodyStore::place(BodyKey key, unsigned attempt) const {
  const uint64_t run = uint64_t{key.sequence / kRunPackets} << 32 | (attempt * kNicsMax + key.source);
  return (mix(run) + key.sequence % kRunPackets) & (slots_.size() - 1);
}

void BodyStore::prefetch(BodyKey key) const { prefetch_bytes(&slots_[place(key, 0)], sizeof(Slot)); }

void BodyStore::put(BodyKey key, StoredBody&& body) {
  CHECK(key.source < kNicsMax);
  const uint64_t id = key.id();
  for (unsigned attempt = 0; attempt < kPlaces; ++attempt) {
    Slot& slot = slots_[place(key, attempt)];
    uint64_t found = slot.id.load(std::memory_order_relaxed);
    if (found != kEmpty || !slot.id.compare_exchange_strong(found, kInUse)) continue;
    slot.body = std::move(body);
    slot.destination = key.destination;
    slot.id.store(id, std::memory_order_release);
    return;
  }
  const std::lock_guard lock(overflow_mutex_);
  overflow_[id] = {key.destination, std::move(body)};
  overflow_count_ = overflow_.size();
}

std::optional<StoredBody> BodyStore::take(BodyKey key) {
  const uint64_t id = key.id();
  std::optional<StoredBody> body;
  for (unsigned attempt = 0; attempt < kPlaces; ++attempt) {
    Slot& slot = slots_[place(key, attempt)];
    uint64_t found = slot.id.load(std::memory_order_relaxed);
    if (found != id || !slot.id.compare_exchange_strong(found, kInUse)) continue;
    body = std::move(slot.body);
    slot.id.store(kEmpty, std::memory_order_release);
    return body;
  }
  if (overflow_count_ == 0) return body;
  const std::lock_guard lock(overflow_mutex_);
  if (auto entry = overflow_.extract(id)) body = std::move(entry.mapped().second);
  overflow_count_ = overflow_.size();
  return body;
}

void BodyStore::grow_if_crowded() {
  while (overflow_count_ > slots_.size() / kSlotsPerOverflow + 2) {
    BodyStore larger(slots_.size() / 2 + 1);
    for_each([&](BodyKey key, StoredBody& body) { larger.put(key, std::move(body)); });
    slots_ = std::move(larger.slots_);
    overflow_ = std::move(larger.overflow_);
    overflow_count_ = overflow_.size();
  }
}

}  // namespace slowlight::bodies
