// Where one thread's elements put what they send: a bundle for each group of elements that run together.
// Bundles change threads whole, so a lock is taken per batch and not per packet.
#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "fabric/bundle.hpp"

namespace slowlight {

// Where the engine keeps an element.
struct Position {
  uint16_t group = 0;
  uint16_t slot = 0;
};

class Outbox {
 public:
  // `positions` is indexed by element. It and `stock` outlive their use here.
  void set_groups(std::span<const Position> positions, size_t groups, BundleStock& stock) {
    stock_ = &stock;
    positions_ = positions.data();
    cursors_.assign(groups, {});
  }

  // Sends a copy of the packet, to be handled at `time`.
  [[gnu::always_inline]] void push(const Packet& packet, VirtualTime time, Inlet to) {
    fill(*reserve(to.element(), 1, time), packet, time, to);
  }

  // The same in two steps, for up to a bundle's worth of packets to one element. Each must be filled.
  [[gnu::always_inline]] Packet* reserve(ElementId to, size_t count, VirtualTime earliest) {
    Cursor& cursor = cursors_[positions_[to].group];
    if (cursor.room < count) [[unlikely]] {
      open(cursor);
    }
    // As numbers, or GCC branches.
    cursor.earliest = time_from_ps(std::min(to_ps(cursor.earliest), to_ps(earliest)));
    cursor.room -= count;
    return std::exchange(cursor.next, cursor.next + count);
  }
  [[gnu::always_inline]] static void fill(Packet& room, const Packet& packet, VirtualTime time, Inlet to) {
    prefetch_line_to_write(&room + 4);
    room = packet;
    room.time = time;
    room.to = to;
  }

  // Everything pushed since the last call. The caller moves the bundles away and clears the list.
  Bundles& close();

  void recycle(Bundle* bundle) {
    spare_.push_back(bundle);
    if (spare_.size() > kSpareMax) stock_->take_back(spare_);
  }

 private:
  // A thread that receives more than it sends must not hoard.
  static constexpr size_t kSpareMax = 256;

  // A group's last bundle, and the room that is left in it.
  struct Cursor {
    Packet* next = nullptr;
    size_t room = 0;
    VirtualTime earliest = kNever;
    Bundle* bundle = nullptr;
  };

  void open(Cursor& cursor);
  static void seal(Cursor& cursor);

  BundleStock* stock_ = nullptr;
  const Position* positions_ = nullptr;
  std::vector<Cursor> cursors_;  // by group
  Bundles filled_;
  Bundles spare_;
};

}  // namespace slowlight
