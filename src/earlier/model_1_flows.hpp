// The ideal times and loads that model 1 gave, wrong ones too, so that its folders rebuild their own tables.
#pragma once

#include <vector>

#include "earlier/flows.hpp"

namespace slowlight::earlier {

class Model1Flows : public Flows {
 public:
  explicit Model1Flows(const OutputContext& todays);

  void finish(VirtualTime end) override;
  void describe(nlohmann::ordered_json& summary) const override;
  std::optional<std::string> find_false_report() const override { return {}; }  // it looked for none

 private:
  void count(ExpectedFlow& expected, VirtualTime done) override;
  Duration next_ideal_time(const Flow& flow);
  Duration one_way(NicId source, NicId destination, uint64_t bytes) const;
  Load load_of(double bytes) const;

  Period period_;
  VirtualTime run_end_ = kNever;
  VirtualTime start_;               // of the last flow
  std::vector<Duration> arrivals_;  // of those with that start, counted from it
  VirtualTime last_done_;
  double offered_bytes_ = 0;
  double carried_bytes_ = 0;
};

}  // namespace slowlight::earlier
