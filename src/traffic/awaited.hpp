// Keeps a value for each flow that a later one may wait for, and for few others.
#pragma once

#include <deque>
#include <vector>

#include "traffic/settings.hpp"

namespace slowlight {

template <class Value>
class Awaited {
 public:
  explicit Awaited(const TrafficSettings& traffic) : reaches_(traffic.classes.names.size(), 1) {
    for (const CollectiveSettings& collective : traffic.collectives)
      reaches_[static_cast<size_t>(collective.kind)] = collective.wait_reach();
    const auto expect = [&](uint32_t /*waiter*/, const Waits& waits) {
      if (!waits.after.empty() && waits.after.back() >= places_.size())
        places_.resize(waits.after.back() + size_t{1}, kUnawaited);
      for (const FlowId id : waits.after) places_.at(id) = kToCome;
    };
    traffic.listed_waits.for_each(expect);
    traffic.computations.waits.for_each(expect);
  }

  // Takes a pattern's flows in order, all or none of them, and a file's in any order. A flow's first value
  // counts.
  void add(const Flow& flow, const Value& value) {
    if (flow.origin == FlowOrigin::kFile) {
      if (flow.id >= places_.size() || places_[flow.id] != kToCome) return;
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

  // Of a file's flow. Null if nothing awaits it, or it has not been added.
  const Value* find_listed(FlowId id) const {
    return id < places_.size() && places_[id] < kToCome ? &listed_[places_[id]] : nullptr;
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
