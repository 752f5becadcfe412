// A NIC's pairs by their numbers. A look-up touches one slot's cache line and no other pair, however many
// linger, and a prefetch can find a pair without waiting for one.
#pragma once

#include "base/random.hpp"
#include "rdma/pair.hpp"

namespace slowlight::rdma {

class PairTable {
 public:
  Pair* find(uint32_t number) const { return slots_[place_of(number)].pair.get(); }
  void prefetch(uint32_t number) const { prefetch_line(&slots_[home_of(number)]); }
  size_t size() const { return size_; }

  Pair& find_or_add(uint32_t number) {
    if (Pair* found = find(number)) return *found;
    if (2 * ++size_ > slots_.size()) {
      for (Slot& slot : std::exchange(slots_, std::vector<Slot>(2 * slots_.size()))) {
        if (slot.pair) slots_[place_of(slot.number)] = std::move(slot);
      }
    }
    return *(slots_[place_of(number)] = {number, std::make_unique<Pair>()}).pair;
  }

  // It must be there. Those behind it move up, if they are then no nearer than their homes.
  void erase(uint32_t number) {
    size_t hole = place_of(number);
    slots_[hole].pair.reset();
    --size_;
    for (size_t place = wrapped(hole + 1); slots_[place].pair; place = wrapped(place + 1)) {
      if (wrapped(place - home_of(slots_[place].number)) >= wrapped(place - hole))
        slots_[std::exchange(hole, place)] = std::move(slots_[place]);
    }
  }

  // In no set order.
  void for_each(const auto& visit) {
    for (Slot& slot : slots_) {
      if (slot.pair) visit(slot.number, *slot.pair);
    }
  }

 private:
  struct Slot {
    uint32_t number = 0;
    std::unique_ptr<Pair> pair;
  };

  size_t wrapped(size_t place) const { return place & (slots_.size() - 1); }
  size_t home_of(uint32_t number) const { return wrapped(number * kGoldenRatio >> 36); }

  // Its own slot, or the empty one that it would take.
  size_t place_of(uint32_t number) const {
    size_t place = home_of(number);
    while (slots_[place].pair && slots_[place].number != number) place = wrapped(place + 1);
    return place;
  }

  std::vector<Slot> slots_ = std::vector<Slot>(8);  // a power of two, at most half of them taken
  size_t size_ = 0;
};

}  // namespace slowlight::rdma
