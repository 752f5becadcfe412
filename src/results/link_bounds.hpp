// Holds the jobs' flows that share a host's links to what those can carry since the flows' starts. A player
// that begins them early can leave each flow possible alone, and their sum impossible.
//
// Any set of flows gives a sound bound, so each host keeps just one for each way: its latest that overlap.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "results/output.hpp"
#include "traffic/flow.hpp"

namespace slowlight {

class LinkBounds {
 public:
  explicit LinkBounds(const OutputContext& context);

  // Of a finished flow, with its true start.
  void add(const Flow& flow, VirtualTime start, VirtualTime done);

  const std::optional<std::string>& false_report() const { return false_report_; }

 private:
  struct Burst {
    FlowId first = 0;
    uint64_t bytes = 0;
    VirtualTime start, done;
    VirtualTime carried;  // at the earliest
  };

  void add_at(HostId host, bool is_sender, const Flow& flow, VirtualTime start, VirtualTime done);

  const bool may_copy_;        // a switch's own code can give several hosts what was sent once
  std::vector<Rate> rates_;    // of all of a host's NICs, since its player may choose among them
  std::vector<Burst> bursts_;  // two for each host
  std::optional<std::string> false_report_;
};

}  // namespace slowlight
