// Linux's stack may keep an arrival for any time before it takes or drops it: in a qdisc, say. The host tells
// of that, and later of its release, so that goodput waits for this packet alone.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace slowlight {

struct KeptArrival {
  VirtualTime after;  // a release takes its place behind the arrivals up to this time
  uint32_t sequence;
  uint16_t source;
  bool is_released;
};

}  // namespace slowlight
