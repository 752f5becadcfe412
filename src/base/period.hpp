// A span of virtual time. Usable without libc.
#pragma once

#include <algorithm>
#include <span>

#include "base/time.hpp"

namespace slowlight {

// `to` is not in it.
struct Period {
  VirtualTime from;
  VirtualTime to = kNever;

  bool covers(VirtualTime time) const { return from <= time && time < to; }
  bool is_empty() const { return to <= from; }
  Duration length() const { return std::max(to - from, Duration{}); }
  Period within(Period other) const { return {std::max(from, other.from), std::min(to, other.to)}; }
};

// `time`, or the end of the period in which it lies. They ascend, and none touches another.
inline VirtualTime first_outside(std::span<const Period> periods, VirtualTime time) {
  const auto period = std::ranges::upper_bound(periods, time, {}, &Period::to);
  return period != periods.end() && period->covers(time) ? period->to : time;
}

}  // namespace slowlight
