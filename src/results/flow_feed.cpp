#include "results/flow_feed.hpp"

#include "base/check.hpp"

namespace slowlight {
namespace {

constexpr size_t kBatchFlows = 8192;

}  // namespace

void ExpectedFlow::time_by(IdealTimes& ideals) {
  ideal = ideals.next(flow, waits);
  if (flow.is_in_job()) latency = ideals.latency(flow);
}

FlowFeed::FlowFeed(const TrafficSettings& traffic, IdealTimes* ideals)
    : traffic_(traffic), ideals_(ideals), stream_(traffic) {
  draw();
  pass_on();
}

void FlowFeed::draw() {
  drawn_.clear();
  const std::function<void(const Flow&)> add = [&](const Flow& flow) {
    drawn_.push_back({flow, traffic_.waits_of(flow)});
  };
  while (drawn_.size() < kBatchFlows && stream_.advance_far(add)) {
  }
}

void FlowFeed::pass_on() {
  drawing_.join();
  timing_.join();
  ready_.swap(timed_);
  timed_.swap(drawn_);
  taken_ = 0;
  if (timed_.empty()) return drawn_.clear();
  drawing_.start([this] { draw(); });
  if (ideals_ == nullptr) return;
  timing_.start([this] {
    for (ExpectedFlow& flow : timed_) flow.time_by(*ideals_);
  });
}

bool FlowFeed::has_more() {
  if (taken_ == ready_.size()) pass_on();
  return taken_ < ready_.size();
}

ExpectedFlow& FlowFeed::front() {
  CHECK(has_more());
  return ready_[taken_];
}

}  // namespace slowlight
