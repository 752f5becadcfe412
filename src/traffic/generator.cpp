#include "traffic/generator.hpp"

#include <algorithm>
#include <span>

namespace slowlight {
namespace {

class ListedFlows : public Pattern {
 public:
  explicit ListedFlows(const std::vector<Flow>& flows) : flows_(flows) {
    if (!flows.empty()) next_start_ = flows.front().start;
  }

  void emit(const FlowSink& sink) override {
    Flow flow = flows_[next_++];
    flow.origin = FlowOrigin::kFile;
    sink(flow);
    next_start_ = next_ < flows_.size() ? flows_[next_].start : kNever;
  }

  double expected_flows() const override { return static_cast<double>(flows_.size()); }

 private:
  const std::vector<Flow>& flows_;
  size_t next_ = 0;
};

// In the order that breaks ties between equal start times.
Patterns patterns_of(const TrafficSettings& settings) {
  Patterns patterns;
  patterns.push_back(std::make_unique<ListedFlows>(settings.listed));
  add_collective_patterns(settings, patterns);
  add_arrival_patterns(settings, patterns);
  return patterns;
}

// `new_number` is given the ids of the listed flows. kNoFlow leaves a flow out.
void renumber_waits(TrafficSettings& settings, const auto& new_number) {
  const bool is_alone = patterns_of(settings).size() == 1;
  const bool has_waits = !settings.listed_waits.empty() || !settings.computations.all.empty();
  if (!has_waits || (is_alone && settings.listed.back().start < settings.stop)) return;
  std::vector<FlowId> ids;
  for_each_flow(settings, [&](const Flow& flow) {
    if (flow.origin == FlowOrigin::kFile) ids.push_back(flow.id);
  });
  const auto renumber = [&](WaitTable& table, const auto& number_of_waiter) {
    WaitTable all;
    table.for_each([&](FlowId waiter, Waits& waits) {
      const FlowId number = number_of_waiter(waiter);
      if (number == kNoFlow) return;
      for (FlowId& awaited : waits.after) awaited = new_number(ids, awaited);
      all.add(number, waits);
    });
    table = std::move(all);
  };
  renumber(settings.listed_waits, [&](FlowId flow) { return new_number(ids, flow); });
  renumber(settings.computations.waits, std::identity());
}

}  // namespace

FlowStream::FlowStream(const TrafficSettings& settings)
    : patterns_(patterns_of(settings)), stop_(settings.stop) {
  for (size_t place = 0; place < patterns_.size(); ++place)
    turns_.emplace(patterns_[place]->next_start(), place);
}

bool FlowStream::take_turn(const auto& emit) {
  const auto [start, place] = turns_.top();
  if (start >= stop_) return false;
  turns_.pop();
  emit(*patterns_[place], turns_.empty() ? stop_ : std::min(stop_, turns_.top().first));
  turns_.emplace(patterns_[place]->next_start(), place);
  return true;
}

void FlowStream::emit(Pattern& pattern, const auto& visit) {
  pattern.emit([&](Flow flow) {
    flow.id = next_id_++;
    visit(flow);
    return flow.id;
  });
}

bool FlowStream::advance(const std::function<void(const Flow&)>& visit) {
  return take_turn([&](Pattern& pattern, VirtualTime) { emit(pattern, visit); });
}

bool FlowStream::advance_far(const std::function<void(const Flow&)>& visit) {
  return take_turn([&](Pattern& pattern, VirtualTime until) {
    const uint64_t ids = pattern.emit_many(visit, next_id_, until);
    next_id_ += ids;
    if (ids == 0) emit(pattern, visit);
  });
}

bool FlowStream::advance(const HostShare& share) {
  return take_turn([&](Pattern& pattern, VirtualTime until) {
    const uint64_t ids = pattern.emit_only(share, next_id_, until);
    next_id_ += ids;
    if (ids == 0) emit(pattern, [&](const Flow& flow) { share.show(flow); });
  });
}

void for_each_flow_of(const TrafficSettings& settings, std::span<const HostId> hosts,
                      std::function<void(HostId, const Flow&)> visit) {
  HostShare share{std::vector<bool>(settings.hosts), std::move(visit)};
  for (const HostId host : hosts) share.has[host] = true;
  for (FlowStream stream(settings); stream.advance(share);) {
  }
}

void for_each_flow(const TrafficSettings& settings, const std::function<void(const Flow&)>& visit) {
  for (FlowStream stream(settings); stream.advance_far(visit);) {
  }
}

void number_waits_by_id(TrafficSettings& settings) {
  renumber_waits(settings, [](std::span<const FlowId> ids, FlowId position) {
    return position < ids.size() ? ids[position] : kNoFlow;
  });
}

void number_waits_by_position(TrafficSettings& settings) {
  renumber_waits(settings, [](std::span<const FlowId> ids, FlowId id) -> FlowId {
    return std::ranges::lower_bound(ids, id) - ids.begin();
  });
}

double expected_flows(const TrafficSettings& settings) {
  double sum = 0;
  for (const auto& pattern : patterns_of(settings)) sum += pattern->expected_flows();
  return sum;
}

}  // namespace slowlight
