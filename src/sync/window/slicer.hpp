// Cuts each window into two slices, so that a partition can work during its round. No I/O.
//
// With whole pods, what a partition sends is needed a whole stride later. So it sends the first two thirds of
// a stride early, apart from the round. Whoever has that from all its peers computes the first two thirds of
// the *next* window while the round is still under way. That hides the exchange, and a machine that is late
// once. But it takes one more frame to each peer, and a fifth more compute. So it is one of the shapes, and
// is used where it wins their contest. See journal/inside-a-round.md.
//
// Each slice has a fixed goal: otherwise the slowest would find all its input and do a whole stride at once.
// All partitions tell it the same floors, so they send equally often.
#pragma once

#include <optional>

#include "base/time.hpp"

namespace slowlight::window {

class Slicer {
 public:
  // `stride` is what an exchange gains. A host runs a third of that at once, and is not woken more often.
  explicit Slicer(Duration stride) : stride_(stride), first_(stride * 2 / 3) {}

  // A goal is the time before which packets from other partitions are handled.
  struct Goals {
    std::optional<VirtualTime> first;  // unless the last window has done that slice
    VirtualTime whole = kNever;
    std::optional<VirtualTime> ahead;  // during the round
  };

  Goals open(VirtualTime floor) {
    const bool is_behind = sent_until_ < floor + first_ / 2;  // at first, and after idle time
    sent_until_ = floor + stride_ + first_;
    return {is_behind ? std::optional(floor + first_) : std::nullopt, floor + stride_, sent_until_};
  }

 private:
  Duration stride_, first_;
  VirtualTime sent_until_;  // the goal of the last early slice
};

}  // namespace slowlight::window
