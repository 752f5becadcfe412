// A NIC's pairs by their numbers. A look-up touches one slot's cache line and no other pair, however many
// linger, and a prefetch can find a pair without waiting for one.
#pragma once

#include "base/random.hpp"
#include "rdma/pair.hpp"

namespace slowlight::rdma {

class PairTable {
 public:
  Pair* find(uint32_t number) const { return slots_[place_of(number)].pair; }
  void prefetch(uint32_t number) const { prefetch_line(&slots_[home_of(number)]); }
  size_t size() const { return size_; }

  Pair& find_or_add(uint32_t number) {
    if (Pair* found = find(number)) return *found;
    if (2 * ++size_ > slots_.size()) {
      last_place_ = 2 * slots_.size() - 1;
      for (Slot& slot : std::exchange(slots_, std::vector<Slot>(2 * slots_.size()))) {
        if (slot.pair) slots_[place_of(slot.number)] = slot;
      }
    }
    if (spare_.empty()) add_chunk();
    Pair* const pair = spare_.back();
    spare_.pop_back();
    return *(slots_[place_of(number)] = {number, pair}).pair;
  }

  // It must be there. Those behind it move up, if they are then no nearer than their homes.
  void erase(uint32_t number) {
    size_t hole = place_of(number);
    Pair* const pair = std::exchange(slots_[hole].pair, nullptr);
    std::destroy_at(pair);
    spare_.push_back(std::construct_at(pair));
    --size_;
    for (size_t place = wrapped(hole + 1); slots_[place].pair; place = wrapped(place + 1)) {
      if (wrapped(place - home_of(slots_[place].number)) >= wrapped(place - hole))
        slots_[std::exchange(hole, place)] = std::exchange(slots_[place], {});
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
    Pair* pair = nullptr;
  };

  void add_chunk() {
    constexpr size_t kChunkPairsMax = 16;
    std::vector<Pair>& chunk = chunks_.emplace_back(std::min(size_, kChunkPairsMax));
    for (size_t index = chunk.size(); index-- > 0;) spare_.push_back(&chunk[index]);
  }

  size_t wrapped(size_t place) const { return place & last_place_; }
  size_t home_of(uint32_t number) const { return wrapped(number * kGoldenRatio >> 36); }

  // Its own slot, or the empty one that it would take.
  size_t place_of(uint32_t number) const {
    size_t place = home_of(number);
    while (slots_[place].pair && slots_[place].number != number) place = wrapped(place + 1);
    return place;
  }

  size_t last_place_ = 7;
  std::vector<Slot> slots_ = std::vector<Slot>(8);  // a power of two, at most half of them taken
  size_t size_ = 0;
  std::vector<std::vector<Pair>> chunks_;  // malloc is slow to align one by one
  std::vector<Pair*> spare_;
};

}  // namespace slowlight::rdma
