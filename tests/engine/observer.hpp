// Audits each epoch of a run with toy hosts, and gathers all that can be seen of the run.
#pragma once

#include "engine/scenario.hpp"

namespace slowlight {

class Observer {
 public:
  // The arguments outlive it.
  Observer(const Scenario& scenario, const std::vector<ToyHost>& hosts);

  // Every partition's segment of the next epoch.
  void add(std::vector<Segment> parts);

  // The packets that were under way when it ended.
  uint64_t in_flight() const { return in_flight_; }

  Observed finish() &&;

 private:
  void audit(const Segment& epoch);

  const Scenario& scenario_;
  const std::vector<ToyHost>& hosts_;
  std::vector<Tally> unreceived_;  // by link
  uint64_t sent_ = 0;
  uint64_t in_flight_ = 0;
  std::vector<PortSample> open_samples_;
  std::vector<NodeCounts> counts_;  // by node
  Observed result_;
};

}  // namespace slowlight
