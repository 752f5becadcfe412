// When periodic chores are done. Each holds up a window of its machine, and so of all machines. So all do
// them in the same instants, as far as their calendars agree, and a run loses that time once.
#pragma once

#include "base/time.hpp"

namespace slowlight::transport {

inline WallDuration until_next_beat(WallDuration interval) {
  constexpr WallDuration kEarlyMax = 1ms;  // timers follow another clock
  return interval + kEarlyMax - (std::chrono::system_clock::now().time_since_epoch() + kEarlyMax) % interval;
}

}  // namespace slowlight::transport
