// What an earlier model said about flows.
#pragma once

#include "earlier/figures.hpp"
#include "earlier/ideal_times.hpp"
#include "results/flow_results.hpp"

namespace slowlight::earlier {

// The run as its model saw it.
struct Restated {
  Restated(const OutputContext& todays, uint32_t number);

  const uint32_t model;
  Experiment experiment;
  OutputContext context;
  const TrafficSettings& traffic = experiment.traffic.value();
};

class Flows : protected Restated, public FlowResults {
 public:
  Flows(const OutputContext& todays, uint32_t number, const StoredEpochs& epochs);

  void add_epoch(const CommittedEpoch& epoch) override {
    ideals_->add_epoch(epoch.records);
    FlowResults::add_epoch(epoch);
  }
  void note_complete() override;
  void finish(VirtualTime end) override;

 private:
  void count(ExpectedFlow& expected, VirtualTime done) override {
    ideals_->note_done(done);
    expected.time_by(*ideals_);
    FlowResults::count(expected, done);
  }
  bool awaits(const Flow& flow) const override;

  // Before model 10 it missed the earlier flows, and the traced collectives that `stop` had cut.
  FlowId first_due_until_stop(FlowId left) const override { return model == 10 ? 0 : left; }
  void finish_rounds() override {
    if (model == 10) FlowResults::finish_rounds();
  }

  RoutedIdeals* ideals_ = nullptr;
};

}  // namespace slowlight::earlier
