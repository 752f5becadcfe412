// What players up to model 10 appended to wait_ends.csv: when a flow's wait was over, where the reports of
// flows cannot show that.
#pragma once

#include <optional>
#include <unordered_map>

#include "results/records.hpp"
#include "traffic/flow.hpp"

namespace slowlight::earlier {

class WaitEnds {
 public:
  explicit WaitEnds(Duration uptime) : uptime_(uptime) {}

  void add_epoch(const Segment& records);

  // Once for each flow. Nothing unless its sender has given a time from its start up to `done`.
  std::optional<VirtualTime> take(const Flow& flow, VirtualTime done);

 private:
  Duration uptime_;
  std::unordered_map<uint32_t, Bytes> unfinished_rows_;  // by host
  std::unordered_map<uint64_t, int64_t> ends_ns_;        // by host and flow
};

}  // namespace slowlight::earlier
