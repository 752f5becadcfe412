// What a host counts for the run's `counters`, from time zero until the run ends. Usable without libc.
#pragma once

#include <cstdint>

#include "base/period.hpp"

namespace slowlight::contract {

// Of one stack or NIC.
struct TransportCounts {
  using Plain = void;

  uint64_t retransmissions = 0;
  uint64_t out_of_order = 0;  // arrivals beyond a gap
};

struct CallTimes {
  Duration working{};
  Duration polling{};    // in calls that found nothing, one after another
  Duration saturated{};  // of `working`: see runtime/sched/call_meter.hpp
};

// Two periods that cover all those that were added, on either side of the longest gap between them.
struct Cover {
  Period early{.to = kTimeZero}, late = early;

  void add(Period more) {
    if (early.is_empty()) {
      *this = {more, {more.to, more.to}};
    } else if (more.from - late.to > late.from - early.to) {
      *this = {{early.from, late.to}, more};
    } else {
      late.to = std::max(late.to, more.to);
    }
  }
  Duration length_within(Period other) const {
    return early.within(other).length() + late.within(other).length();
  }
};

struct MeteredTimes {
  CallTimes calls;
  Duration pressed{};  // see runtime/sched/call_meter.hpp
  Cover strain;        // of when it was pressed or saturated
};

}  // namespace slowlight::contract
