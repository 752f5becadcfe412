// What a host counts for the run's `counters`, from time zero until the run ends. Usable without libc.
#pragma once

#include <cstdint>

#include "base/time.hpp"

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

struct MeteredTimes {
  CallTimes calls;
  Duration pressed{};  // see runtime/sched/call_meter.hpp
};

}  // namespace slowlight::contract
