// What a host's flows asked of it, against which its time in calls is judged.
#pragma once

#include "base/time.hpp"

namespace slowlight {

struct HostFlows {
  Duration time{};    // for which any was under way
  VirtualTime until;  // when the last was done
  uint64_t bytes_sent = 0, bytes_received = 0;
  VirtualTime from = kNever;  // when the first was due
};

}  // namespace slowlight
