// What each partition adds to an exchange, and what all of them learn from it.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace slowlight::window {

// Every field merges by minimum, maximum or union, so hearing the same news twice does no harm.
struct Share {
  enum Flag : uint8_t {
    kProgramsAlive = 1,
    kFlowsOutstanding = 2,
    kOverBudget = 4,     // the epoch has had its wall time
    kGoOn = 8,           // a paced epoch should cover more
    kHoldHosts = 16,     // in the next window: see gait.hpp
    kLacksOrder = 32,    // the epoch has been begun before its order came
    kHasRunOn = 64,      // and may go no further without it
    kCannotShift = 128,  // a host that is to change partitions cannot be saved
  };

  VirtualTime next = kNever;  // the earliest unfinished work, packets between partitions included
  VirtualTime first_failure = kNever;
  VirtualTime last_report;
  VirtualTime last_activity;
  VirtualTime last_exit;
  uint32_t compute_us = 0;  // the wall time of the window just finished
  uint16_t flags = 0;
  // The Exchange's own. From the first partition: the shape of the next round, and the best, counted from
  // one.
  uint8_t next_shape = 0, best_shape = 0;

  bool has(Flag flag) const { return (flags & flag) != 0; }

  void merge(const Share& other) {
    next = std::min(next, other.next);
    first_failure = std::min(first_failure, other.first_failure);
    last_report = std::max(last_report, other.last_report);
    last_activity = std::max(last_activity, other.last_activity);
    last_exit = std::max(last_exit, other.last_exit);
    compute_us = std::max(compute_us, other.compute_us);
    flags |= other.flags;
    next_shape = std::max(next_shape, other.next_shape);
    best_shape = std::max(best_shape, other.best_shape);
  }

  bool operator==(const Share&) const = default;
};

}  // namespace slowlight::window
