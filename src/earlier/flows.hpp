// What models 2 to 5 said about flows.
#pragma once

#include "results/flow_results.hpp"

namespace slowlight::earlier {

class Flows : public FlowResults {
 public:
  Flows(const OutputContext& context, uint32_t model);

  void note_complete() override;
  void finish(VirtualTime end) override;

 private:
  bool awaits(const Flow& flow) const override;
  FlowId first_due_until_stop(FlowId left) const override { return left; }  // it missed those before

  const TrafficSettings& traffic_;
  uint32_t model_;
};

}  // namespace slowlight::earlier
