// The bodies that wait on this machine. Any thread may put and take, and neither needs a lock.
//
// Every packet between machines passes through here, and waits too long to stay in the cache. So the table's
// line for a body follows from its key alone, and can be loaded early. A host's consecutive packets share
// one. A body that finds all its few lines full goes to a map.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

#include "base/huge_heap.hpp"
#include "sync/bodies/stored_body.hpp"

namespace slowlight::bodies {

class BodyStore {
 public:
  // Growing holds up a window, and so every partition. So it starts with room for about this many.
  explicit BodyStore(size_t bodies = 0);

  // No body of the packet with this identity is here.
  void put(BodyKey key, StoredBody&& body);
  std::optional<StoredBody> take(BodyKey key);

  // Quicker, if no other thread can want the body. It may miss one that take() finds.
  StoredBody take_unrivalled(BodyKey key);

  // The first starts to load what those will need. The second follows a little later, for whoever will take
  // it, and returns the body if it is here.
  void prefetch_slot(BodyKey key);
  const StoredBody* prefetch_body(BodyKey key);

  // ---- While no other call is in progress.

  void grow_if_crowded();

  // Calls `visit(key, body)` for each. It must not call the store.
  void for_each(const auto& visit) {
    for (Line& line : lines_) {
      for (Slot& slot : line) {
        if (slot.id != kEmpty) visit(key_of(slot.id, slot.body), slot.body);
      }
    }
    for (auto& [id, body] : overflow_) visit(key_of(id, body), body);
  }

 private:
  static constexpr uint64_t kEmpty = UINT64_MAX, kInUse = kEmpty - 1;  // no packet has these
  static constexpr uint32_t kLineSlots = 4, kLinesTried = 4;

  struct Slot {
    std::atomic<uint64_t> id = kEmpty;
    StoredBody body;
  };
  struct alignas(kCacheLineBytes) Line : std::array<Slot, kLineSlots> {};
  static_assert(sizeof(Line) == kCacheLineBytes);

  static BodyKey key_of(uint64_t id, const StoredBody& body) {
    return {static_cast<uint32_t>(id), NicId(id >> 32), body.destination()};
  }
  Line& line_of(BodyKey key, unsigned attempt);
  Slot* find(BodyKey key, const auto& accepts);
  Slot* claim(BodyKey key, uint64_t holding);

  HugeVector<Line> lines_;  // a power of two
  alignas(64) std::mutex overflow_mutex_;
  std::map<uint64_t, StoredBody> overflow_;
  std::atomic<size_t> overflow_count_ = 0;
};

}  // namespace slowlight::bodies
