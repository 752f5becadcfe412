#include "sync/bodies/body_store.hpp"

#include <bit>
#include <utility>

#include "base/check.hpp"
#include "base/prefetch.hpp"
#include "base/random.hpp"

namespace slowlight::bodies {
namespace {

// With a sixth of the table in use, nearly every body is in the first line that is tried.
constexpr size_t kSlotsPerBody = 6;
constexpr size_t kLinesPerOverflow = 512;

constexpr size_t kUsualBodyBytes = 128;

}  // namespace

BodyStore::BodyStore(size_t bodies) : lines_(std::bit_ceil(kSlotsPerBody * bodies / kLineSlots + 1)) {}

// A host numbers the packets of all its NICs together.
[[gnu::always_inline]] inline BodyStore::Line& BodyStore::line_of(BodyKey key, unsigned attempt) {
  const uint64_t run = key.sequence / kLineSlots * kGoldenRatio ^ (attempt * kHostsMax + host_of(key.source));
  return lines_[run * kGoldenRatio >> 32 & (lines_.size() - 1)];
}

// The first of the key's slots that `accepts`.
[[gnu::always_inline]] inline BodyStore::Slot* BodyStore::find(BodyKey key, const auto& accepts) {
  for (unsigned attempt = 0; attempt < kLinesTried; ++attempt) {
    Line& line = line_of(key, attempt);
    for (uint32_t i = 0; i < kLineSlots; ++i) {
      if (Slot& slot = line[(key.sequence + i) % kLineSlots]; accepts(slot.id)) return &slot;
    }
  }
  return nullptr;
}

[[gnu::always_inline]] inline BodyStore::Slot* BodyStore::claim(BodyKey key, uint64_t holding) {
  return find(key, [holding](std::atomic<uint64_t>& id) {
    uint64_t found = id.load(std::memory_order_relaxed);
    return found == holding && id.compare_exchange_strong(found, kInUse);
  });
}

void BodyStore::prefetch_slot(BodyKey key) { prefetch_line_to_write(&line_of(key, 0)); }

const StoredBody* BodyStore::prefetch_body(BodyKey key) {
  const Slot* slot = find(key, [&](uint64_t id) { return id == key.id(); });
  if (slot == nullptr) return nullptr;
  prefetch_bytes(slot->body.address(), kUsualBodyBytes);
  return &slot->body;
}

void BodyStore::put(BodyKey key, StoredBody&& body) {
  CHECK(key.source.number < kNicsMax);
  body.set_destination(key.destination);
  if (Slot* slot = claim(key, kEmpty)) {
    slot->body = std::move(body);
    return slot->id.store(key.id(), std::memory_order_release);
  }
  const std::lock_guard lock(overflow_mutex_);
  overflow_[key.id()] = std::move(body);
  overflow_count_ = overflow_.size();
}

std::optional<StoredBody> BodyStore::take(BodyKey key) {
  std::optional<StoredBody> body;
  if (Slot* slot = claim(key, key.id())) {
    body = std::move(slot->body);
    slot->id.store(kEmpty, std::memory_order_release);
  } else if (overflow_count_ > 0) {
    const std::lock_guard lock(overflow_mutex_);
    if (auto entry = overflow_.extract(key.id())) body = std::move(entry.mapped());
    overflow_count_ = overflow_.size();
  }
  return body;
}

StoredBody BodyStore::take_unrivalled(BodyKey key) {
  Slot* slot = find(key, [wanted = key.id()](uint64_t id) { return id == wanted; });
  if (slot == nullptr) return {};
  StoredBody body = std::move(slot->body);
  slot->id.store(kEmpty, std::memory_order_release);
  return body;
}

void BodyStore::grow_if_crowded() {
  while (overflow_count_ > lines_.size() / kLinesPerOverflow + 2) {
    BodyStore larger(lines_.size() * kLineSlots / kSlotsPerBody + 1);
    for_each([&](BodyKey key, StoredBody& body) { larger.put(key, std::move(body)); });
    lines_ = std::move(larger.lines_);
    overflow_ = std::move(larger.overflow_);
    overflow_count_ = overflow_.size();
  }
}

}  // namespace slowlight::bodies
