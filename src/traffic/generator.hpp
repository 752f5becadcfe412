// The flow list, as a stream in order of id.
//
// Each pattern is one arrival process for the whole network, and the patterns are merged by start time. So
// nobody needs to hold or sort the list, and a shorter `duration` gives a prefix of the same flows.
#pragma once

#include <functional>
#include <queue>
#include <span>

#include "traffic/pattern.hpp"

namespace slowlight {

class FlowStream {
 public:
  // `settings` must outlive it.
  explicit FlowStream(const TrafficSettings& settings);

  // Visits the next flow, or the next few that start together. False if there are no more.
  bool advance(const std::function<void(const Flow&)>& visit);

  // The same, and perhaps a thousand more, which is quicker.
  bool advance_far(const std::function<void(const Flow&)>& visit);

  // The same for the flows of some hosts, and perhaps many at once. Only each host's own are in order.
  bool advance(const HostShare& share);

 private:
  using Turn = std::pair<VirtualTime, size_t>;  // a pattern's next start, and its place

  // Calls `emit` with the earliest pattern, and the start of the next. False if all are over.
  bool take_turn(const auto& emit);
  void emit(Pattern& pattern, const auto& visit);

  Patterns patterns_;
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns_;
  VirtualTime stop_;
  FlowId next_id_ = 0;
};

void for_each_flow(const TrafficSettings& settings, const std::function<void(const Flow&)>& visit);

// Shows each of `hosts` the flows that it sends or receives, in order of id.
void for_each_flow_of(const TrafficSettings& settings, std::span<const HostId> hosts,
                      std::function<void(HostId, const Flow&)> visit);

// A file's flows are numbered among those of the patterns, so their ids depend on the seed. These turn
// its waits from positions in `listed` to ids, without the flows that start after `stop`, and back.
void number_waits_by_id(TrafficSettings& settings);
void number_waits_by_position(TrafficSettings& settings);

// About how many flows there will be, without making them.
double expected_flows(const TrafficSettings& settings);

}  // namespace slowlight
