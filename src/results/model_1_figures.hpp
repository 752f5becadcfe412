// The ideal times and loads that model 1 gave, wrong ones too, so that its folders rebuild their own tables.
#pragma once

#include <vector>

#include "results/loads.hpp"

namespace slowlight {

class Model1Figures {
 public:
  explicit Model1Figures(const OutputContext& context);

  // Takes every flow in order, and returns its ideal time. `done` is kNever if it did not finish.
  Duration add(const Flow& flow, VirtualTime done, VirtualTime run_end);

  Load offered(VirtualTime run_end) const { return load_of(offered_bytes_, run_end); }
  Load carried(VirtualTime run_end) const { return load_of(carried_bytes_, run_end); }

 private:
  Duration one_way(HostId source, HostId destination, uint64_t bytes) const;
  Load load_of(double bytes, VirtualTime run_end) const;

  const OutputContext& context_;
  const TrafficSettings& traffic_;
  Period period_;
  VirtualTime start_;               // of the last flow
  std::vector<Duration> arrivals_;  // of those with that start, counted from it
  VirtualTime last_done_;
  double offered_bytes_ = 0;
  double carried_bytes_ = 0;
};

}  // namespace slowlight
