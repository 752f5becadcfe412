// Makes records of what one host says of its goodput. See nic/goodput.hpp.
#pragma once

#include <map>

#include "contract/port.hpp"
#include "results/measurements.hpp"
#include "supervisor/context.hpp"

namespace slowlight::supervisor {

class HostGoodput {
 public:
  // Empties the port's totals and list. False if they make no sense. After the run's end only reports count,
  // and what they lack.
  bool take(contract::Port& port, const Context& context, HostId host, bool is_after_end);

  // The payload of a packet that an RDMA NIC has accepted, which came in during `whole`: for the totals, and
  // for the table.
  void count(const contract::GoodputWatch& watch, Period whole, uint32_t bytes, bool is_opaque) {
    (is_opaque ? totals_.opaque_bytes : totals_.stream_bytes) += bytes;
    const uint64_t in_load = contract::share_during(watch.load, whole, bytes);
    totals_.load_bytes += in_load;
    if (!is_opaque) totals_.stream_load_bytes += in_load;
  }
  // The same for reliable packets that all lay wholly inside the load's period, or outside.
  void count_sum(uint64_t bytes, bool is_in_load) {
    totals_.stream_bytes += bytes;
    totals_.load_bytes += is_in_load ? bytes : 0;
    totals_.stream_load_bytes += is_in_load ? bytes : 0;
  }
  void count_for_flow(const contract::GoodputWatch& watch, Period whole, uint32_t bytes, GoodputSample flow);

  // After this it holds nothing.
  // The worker has kept back arrivals from `held_since` on.
  void close_epoch(const contract::Port& port, const Context& context, HostId host, VirtualTime held_since,
                   Segment& segment);

 private:
  struct Totals {
    uint64_t stream_bytes = 0, opaque_bytes = 0, load_bytes = 0, stream_load_bytes = 0;
    uint64_t others_load_bytes = 0, unknown_load_bytes = 0;
    VirtualTime last_for_player;
    uint64_t late_in_bytes = 0, late_out_bytes = 0;
    uint64_t to_reporters = 0, read_by_reporters = 0;
  };

  Totals totals_;  // of the epoch
  std::map<decltype(GoodputSample{}.key()), GoodputSample> samples_;
};

}  // namespace slowlight::supervisor
