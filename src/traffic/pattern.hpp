// A traffic pattern: a source of flows in order of start time. Each has a random stream of its own, so adding
// one pattern to an experiment does not change the flows of another.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "traffic/settings.hpp"

namespace slowlight {

// Takes a flow that has no id yet, and returns the id that it got.
using FlowSink = std::function<FlowId(Flow)>;

// Who wants only the flows of some hosts. It is shown a flow once for each of them that is an end of it.
struct HostShare {
  std::vector<bool> has;  // by HostId
  std::function<void(HostId, const Flow&)> visit;

  void show(const Flow& flow) const {
    if (has[host_of(flow.src)]) visit(host_of(flow.src), flow);
    if (has[host_of(flow.dst)] && !flow.is_inside()) visit(host_of(flow.dst), flow);
  }
};

class Pattern {
 public:
  virtual ~Pattern() = default;

  // kNever once the pattern is over.
  VirtualTime next_start() const { return next_start_; }

  // Emits one or more flows that start at next_start(), and moves on.
  virtual void emit(const FlowSink& sink) = 0;

  // If that is quicker: shows `share` its part of the next flows, without making the others. No other pattern
  // has a flow before `until`. Returns how many ids they all take from `first_id` on, or zero if it has done
  // nothing.
  virtual uint64_t emit_only(const HostShare& /*share*/, FlowId /*first_id*/, VirtualTime /*until*/) {
    return 0;
  }

  // The same for all flows, some thousand at most.
  virtual uint64_t emit_many(const std::function<void(const Flow&)>& /*visit*/, FlowId /*first_id*/,
                             VirtualTime /*until*/) {
    return 0;
  }

  virtual double expected_flows() const = 0;

 protected:
  Flow make_flow(NicId source, NicId destination, uint64_t bytes, FlowClass kind,
                 FlowId after = kNoFlow) const {
    return {.after = after,
            .src = source,
            .dst = destination,
            .kind = kind,
            .bytes = bytes,
            .start = next_start_};
  }

  VirtualTime next_start_ = kNever;
};

using Patterns = std::vector<std::unique_ptr<Pattern>>;

// Each adds those of its kind that `settings`, which must outlive them, ask for.
void add_arrival_patterns(const TrafficSettings& settings, Patterns& patterns);
void add_collective_patterns(const TrafficSettings& settings, Patterns& patterns);

inline Random stream_of(const TrafficSettings& settings, FlowClass kind) {
  constexpr uint64_t kTrafficStreams = 0x74726166666963;  // "traffic"
  return Random(mix(settings.seed, kTrafficStreams, kind));
}

// Moves a uniform sample of `count` items to the front, in random order.
template <class Item>
void shuffle_front(std::vector<Item>& items, size_t count, Random& random) {
  for (size_t i = 0; i < count; ++i) std::swap(items[i], items[i + random.below(items.size() - i)]);
}

}  // namespace slowlight
