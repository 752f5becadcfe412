// The packets on their way to one group's elements. Only the thread that runs the group uses it.
//
// They stay in the bundles that they came in. A run deals those that are due straight into the thread's own
// buffer, element by element, so no element keeps memory of its own for arrivals, and none of it goes cold.
#pragma once

#include <utility>
#include <vector>

#include "fabric/outbox.hpp"

namespace slowlight {

class Inbox {
 public:
  // Empties `bundles`.
  void add(Bundles& bundles);

  // A bound on the packets before `horizon`.
  size_t packets_max(VirtualTime horizon) const;

  // Gives each of those to `deal`, and returns their number. Bundles that this empties go to `recycler`.
  size_t take(VirtualTime horizon, Outbox& recycler, const auto& deal) {
    return take(horizon, recycler, deal, [](const Packet&) { return true; });
  }
  // Only those that are wanted.
  size_t take(VirtualTime horizon, Outbox& recycler, const auto& deal, const auto& is_wanted);

  void recycle_all(Outbox& recycler);

  VirtualTime earliest() const { return earliest_; }

  void visit(auto&& visitor) {
    for (Bundle* bundle : bundles_) {
      for (Packet& packet : bundle->packets()) visitor(packet);
    }
  }

 private:
  Bundles bundles_;
  VirtualTime earliest_ = kNever;
};

size_t Inbox::take(VirtualTime horizon, Outbox& recycler, const auto& deal, const auto& is_wanted) {
  size_t taken = 0;
  earliest_ = kNever;
  for (size_t i = 0; i < bundles_.size(); ++i) {
    if (i + 1 < bundles_.size() && bundles_[i + 1]->earliest < horizon) bundles_[i + 1]->prefetch();
    Bundle& bundle = *bundles_[i];
    if (bundle.earliest < horizon) {
      uint32_t kept = 0;
      VirtualTime earliest = kNever;
      for (const Packet& packet : bundle.packets()) {
        if (packet.time < horizon && is_wanted(packet)) [[likely]] {
          deal(packet);
        } else {
          earliest = std::min(earliest, packet.time);
          bundle.storage[kept++] = packet;
        }
      }
      taken += bundle.count - kept;
      bundle.count = kept;
      bundle.earliest = earliest;
    }
    earliest_ = std::min(earliest_, bundle.earliest);
    if (bundle.count == 0) recycler.recycle(std::exchange(bundles_[i], nullptr));
  }
  std::erase(bundles_, nullptr);
  return taken;
}

}  // namespace slowlight
