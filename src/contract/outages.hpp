// When a host stands still, and when it is off. Usable without libc.
#pragma once

#include <span>

#include "base/period.hpp"

namespace slowlight::contract {

struct Outages {
  // Both ascend. No two periods overlap, and no two of one kind touch.
  std::span<const Period> pauses, crashes;

  // `time`, or the end of the pause in which it lies.
  VirtualTime awake_from(VirtualTime time) const { return first_outside(pauses, time); }
};

}  // namespace slowlight::contract
