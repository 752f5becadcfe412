// What only the recorded experiment tells of its jobs. This module cannot read that, so its caller does.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>

namespace slowlight::verify {

struct PlannedFlow {
  int64_t earliest_ns = 0, latency_ns = 0;  // as in job_flows.csv
  std::span<const uint32_t> after;          // ascending. None for a trace's, which any flow may hold up.
  int64_t delay_ns = 0;
  int64_t slower = -1, slower_delay_ns = 0;  // one of `after` that a longer computation follows
  int64_t entry = -1;                        // a flow before which it does not begin
};

class PlannedFlows {
 public:
  virtual ~PlannedFlows() = default;

  // Ids must ascend. Null if no job has that flow. It stays until the next call.
  virtual const PlannedFlow* find(int64_t id) = 0;
};

using JobSizes = std::map<std::string, int64_t>;  // how many flows each has, by its class

// Each part is empty if it is not known.
struct Plan {
  JobSizes job_sizes;  // with the flows after `stop`, which are in no table
  std::function<std::unique_ptr<PlannedFlows>()> flows;
};

}  // namespace slowlight::verify
