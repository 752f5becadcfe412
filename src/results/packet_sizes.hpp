// How large the packets were that each host really sent. Smaller ones are stored and forwarded sooner, so an
// ideal time that took them for full ones would be no bound.
#pragma once

#include <vector>

#include "results/measurements.hpp"
#include "topology/topology.hpp"

namespace slowlight {

class PacketSizes {
 public:
  explicit PacketSizes(const Topology& topology) : mtu_(topology.mtu()), growth_(topology.hosts()) {}

  void add_epoch(const Segment& records);

  // The IP length of the largest that `host` began before `time`. The MTU if that is about as large, or if
  // there is none.
  uint32_t largest_before(HostId host, VirtualTime time) const;

 private:
  uint32_t mtu_;
  std::vector<std::vector<LargestPacket>> growth_;  // by host; ascending in time and size
};

}  // namespace slowlight
