// Plays a trace on an empty network, by the rule of the hosts (traffic/wait_graph.hpp). Which computation
// gets a processor first depends on the times, so its flows cannot be taken in the order of their ids.
#pragma once

#include <functional>
#include <map>

#include "traffic/settings.hpp"

namespace slowlight {

// Of a Computation that ends the job.
struct IdealEnd {
  uint32_t computation = 0;
  HostId host = 0;
  VirtualTime time;

  // The hosts without flows, if it stands for their ends, and not for its own host's.
  std::map<HostId, VirtualTime> others;
};

struct IdealTrace {
  std::vector<VirtualTime> begins;  // of its flows, by position
  std::vector<IdealEnd> ends;
};

struct IdealNetwork {
  // Each flow is begun once, and only later awaited.
  std::function<void(const Flow&, VirtualTime)> begin;
  // When `after`, which is not empty, is done at this NIC's host.
  std::function<VirtualTime(NicId, const Waits&)> all_done;
};

// The ids of its flows follow each other.
IdealTrace play_ideally(const TrafficSettings& traffic, FlowId first_id, const IdealNetwork& network);

}  // namespace slowlight
