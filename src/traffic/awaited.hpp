// Keeps a value for each flow that a later one may wait for, and for few others.
#pragma once

#include <deque>
#include <vector>

#include "traffic/settings.hpp"

namespace slowlight {

template <class Value>
class Awaited {
 public:
  explicit Awaited(const TrafficSettings& traffic)
      : places_(traffic.listed_waits.end(), kUnawaited), reaches_(traffic.classes.names.size(), 1) {
    for (const CollectiveSettings& collective : traffic.collectives)
      reaches_[static_cast<size_t>(collective.kind)] = collective.wait_reach();
    traffic.listed_waits.for_each([&](FlowId /*flow*/, const Waits& waits) {
      for (const FlowId id : waits.after) places_.at(id) = kToCome;
    });
  }

  // Takes the flows in order. Of each pattern, it takes all or none.
  void add(const Flow& flow, const Value& value) {
    if (flow.origin == FlowOrigin::kFile) {
      if (flow.id >= places_.size() || places_[flow.id] == kUnawaited) return;
      places_[flow.id] = listed_.size();
      listed_.push_back(value);
      return;
    }
    if (flow.id != first_ + latest_.size()) {
      first_ = flow.id;
      latest_.clear();
    }
    latest_.push_back(value);
    for (; latest_.size() > reaches_[static_cast<size_t>(flow.kind)]; ++first_) latest_.pop_front();
  }

  // `waiter` is the next to be added.
  const Value& of(FlowId awaited, const Flow& waiter) const {
    return waiter.origin == FlowOrigin::kFile ? listed_.at(places_[awaited]) : latest_.at(awaited - first_);
  }

 private:
  static constexpr uint32_t kUnawaited = UINT32_MAX, kToCome = kUnawaited - 1;

  std::vector<uint32_t> places_;  // of a file's flows in the next, by id
  std::deque<Value> listed_;

  // A pattern's chain has no gap in its ids.
  std::vector<uint64_t> reaches_;  // by class: how far back a flow may wait. A reply follows its request
  FlowId first_ = 0;
  std::deque<Value> latest_;
};

}  // namespace slowlight
