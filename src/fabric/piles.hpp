// Items dealt into numbered piles, in one pass. A thread keeps its piles, so that they stay in its cache.
//
// Counting first would pack them exactly, but costs nearly as much as the dealing. Instead each pile starts
// with room for well above its share, and one that fills up moves to the end, with twice as much.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

namespace slowlight {

template <class Item>
class Piles {
 public:
  // Makes `count` empty piles, for about this many items.
  void reset(size_t count, size_t items) {
    const size_t each =
        (count == 1 ? items + 2 : 5 * items / (2 * count) + 6) | 1;  // odd, for the cache's sets
    used_ = count * each;
    if (room_.size() < used_) room_.resize(used_ + used_ / 2);
    piles_.resize(count);
    Item* room = room_.data();
    for (Pile& pile : piles_) {
      pile = make_pile(room, each);
      room += each;
    }
  }

  Item& add(size_t index, const Item& item) {
    Pile& pile = piles_[index];
    if (pile.next == pile.end) [[unlikely]] {
      grow(pile);
    }
    return *pile.next++ = item;
  }

  // In the order in which they were added.
  std::span<Item> operator[](size_t index) const { return {piles_[index].first, piles_[index].next}; }

 private:
  struct Pile {
    Item* first;
    Item* next;
    Item* end;
  };

  static Pile make_pile(Item* room, size_t size) { return {room, room, room + size}; }

  [[gnu::noinline]] void grow(Pile& pile) {
    const size_t size = 2 * (pile.next - pile.first) + 1;
    if (used_ + size > room_.size()) {
      std::vector<Item> larger(2 * used_ + size);
      std::copy_n(room_.begin(), used_, larger.begin());
      const auto moved = [&](const Item* place) { return larger.data() + (place - room_.data()); };
      for (Pile& each : piles_) each = {moved(each.first), moved(each.next), moved(each.end)};
      room_.swap(larger);
    }
    Pile grown = make_pile(room_.data() + used_, size);
    grown.next = std::copy(pile.first, pile.next, grown.first);
    pile = grown;
    used_ += size;
  }

  std::vector<Pile> piles_;
  std::vector<Item> room_;
  size_t used_ = 0;  // of the room
};

}  // namespace slowlight
