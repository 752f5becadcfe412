// A flow's last telemetry from each path that it has lately taken. Only readings of one path can be compared.
#pragma once

#include <utility>
#include <vector>

#include "hpcc/telemetry.hpp"

namespace guest {

class Readings {
 public:
  bool empty() const { return latest_.empty(); }

  // How many packets the flow heard of between the two readings that were last exchanged.
  uint32_t packets_apart() const { return packets_apart_; }

  // In place of exchange(), for a packet whose reading is of no use.
  void skip() { ++count_; }

  // Keeps `telemetry`, and returns its hops, with so many bytes less in each queue. Leaves in `before` the
  // hops of the reading that it replaces, or none. One that comes too soon after the last is left out.
  const hpcc_hop* exchange(const Telemetry& telemetry, uint32_t uncounted_bytes,
                           std::vector<hpcc_hop>& before) {
    ++count_;
    std::erase_if(latest_, [&](const Reading& reading) { return count_ - reading.number > kRecent; });
    auto same = std::ranges::find_if(latest_, [&](const Reading& reading) {
      return reading.path == telemetry.path && reading.hops.size() == telemetry.count;
    });
    if (same == latest_.end()) same = latest_.insert(same, {.path = telemetry.path});
    same->number = count_;
    before.clear();
    if (!same->hops.empty() &&
        telemetry.hops[telemetry.count - 1].read().time_ns - same->hops.back().time_ns <
            HPCC_READINGS_APART_NS)
      return nullptr;
    packets_apart_ = count_ - std::exchange(same->kept_as, count_);
    before.swap(same->hops);
    for (uint32_t i = 0; i < telemetry.count; ++i) same->hops.push_back(telemetry.hops[i].read());
    for (hpcc_hop& hop : same->hops) hop.queue_bytes -= std::min(hop.queue_bytes, uncounted_bytes);
    return same->hops.data();
  }

 private:
  // A path is forgotten after so many readings of others. It bounds the search where packets are sprayed.
  static constexpr uint32_t kRecent = 256;

  struct Reading {
    uint16_t path = 0;
    uint32_t number = 0, kept_as = 0;  // of the last on that path, and of these hops
    std::vector<hpcc_hop> hops;
  };

  uint32_t count_ = 0, packets_apart_ = 0;
  std::vector<Reading> latest_;
};

}  // namespace guest
