// The experiment's flows in order, with all about each that does not depend on the run.
//
// A job's oldest flow often finishes last, so that all its rows fall due at the run's end. Two threads
// therefore work a batch or two ahead: one draws, and one finds the ideal times.
#pragma once

#include "base/prefetch.hpp"
#include "base/side_by_side.hpp"
#include "experiment/ideal_time.hpp"
#include "traffic/generator.hpp"

namespace slowlight {

struct ExpectedFlow {
  // `ideals` must get every flow, in order.
  void time_by(IdealTimes& ideals);

  Flow flow;
  Waits waits;
  IdealFlow ideal;
  Duration latency{};  // of a flow of a job, as IdealTimes gives it
};

class FlowFeed {
 public:
  // Both outlive it, and nobody else uses `ideals` meanwhile. Without those the flows come untimed.
  FlowFeed(const TrafficSettings& traffic, IdealTimes* ideals);

  bool has_more();

  // There must be one left. It stays until pop().
  ExpectedFlow& front();
  void pop() { ++taken_; }

  // One that is soon to come, if any is at hand.
  const Flow* ahead() const {
    constexpr size_t kAheadFlows = 8;
    if (taken_ + 2 * kAheadFlows >= ready_.size()) return nullptr;
    prefetch_line(&ready_[taken_ + 2 * kAheadFlows].flow);  // another core made it
    return &ready_[taken_ + kAheadFlows].flow;
  }

 private:
  using Batch = std::vector<ExpectedFlow>;

  void draw();
  void pass_on();

  const TrafficSettings& traffic_;
  IdealTimes* const ideals_;
  FlowStream stream_;
  // Each is another thread's.
  alignas(64) Batch drawn_;
  alignas(64) Batch timed_;
  alignas(64) Batch ready_;
  size_t taken_ = 0;
  Aside drawing_, timing_;  // last, so that they end first
};

}  // namespace slowlight
