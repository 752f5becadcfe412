// The elements of a group that have work in one run, and their arrivals. A thread keeps its own.
//
// A busy group has a pile for each element. A quiet one has piles only for those that get a packet, so its
// run costs what happens in it.
#pragma once

#include <vector>

#include "engine/inbox.hpp"
#include "engine/wakes.hpp"
#include "fabric/piles.hpp"

namespace slowlight {

class Agenda {
 public:
  // Takes every packet before `horizon` from the inbox, whose empty bundles go to `recycler`.
  void fill(Inbox& inbox, const Wakes& wakes, size_t slots, VirtualTime horizon,
            std::span<const Position> positions, Outbox& recycler);

  std::span<const uint32_t> active() const { return active_; }  // slots, ascending
  std::span<Packet> arrivals(uint32_t slot) const { return piles_[is_quiet_ ? pile_by_slot_[slot] : slot]; }
  size_t arrival_count() const { return arrival_count_; }

 private:
  Piles<Packet> piles_;
  std::vector<uint32_t> active_;
  size_t arrival_count_ = 0;
  bool is_quiet_ = false;
  std::vector<uint32_t> pile_by_slot_;  // 0, an empty pile, but for the active slots of a quiet run
};

}  // namespace slowlight
