// One host's graph of waits, from the Waits of the flows that it sends and from its computations.
#include <unordered_map>

#include "traffic/packed_flows.hpp"
#include "traffic/traffic.hpp"

namespace slowlight {
namespace {

class GraphMaker {
 public:
  using Term = WaitGraph::Term;

  GraphMaker(ByteView computations, int64_t trace_start_ns)
      : unread_(computations), trace_start_ns_(trace_start_ns) {}

  void add_flow(const Flow& flow, const Waits& waits, int64_t start_ns) {
    if (!waits.computations.empty()) add_computations_to(waits.computations.back().number());
    const WaitGraph::NodeId node = add(
        {.role = WaitGraph::Role::kFlow, .id = flow.id, .kind = flow.kind, .earliest_ns = start_ns}, waits);
    if (flow.origin == FlowOrigin::kCollective && waits.entry == kNoFlow) entries_.emplace(flow.id, node);
  }

  WaitGraph finish() && {
    add_computations_to(UINT32_MAX);
    return std::move(graph_);
  }

 private:
  void add_computations_to(uint32_t last) {
    while (!unread_.empty() && next_ <= last) {
      const auto [number, computation] = take_computation(unread_);
      take_waits(unread_, taken_);
      static_assert(Computation::kNoProcessor == WaitGraph::kNoProcessor);
      computations_[number] =
          add({.role = computation.ends_job != 0 ? WaitGraph::Role::kMark : WaitGraph::Role::kStep,
               .id = number,
               .earliest_ns = trace_start_ns_,
               .processor = computation.processor},
              taken_);
      next_ = number + 1;
    }
  }

  WaitGraph::NodeId add(WaitGraph::Node node, const Waits& waits) {
    node.delay_ns = to_ns(waits.delay);
    node.enough = waits.enough;
    terms_.clear();
    for (const FlowId id : waits.after)
      terms_.push_back({Term::Kind::kFlowDone, id, id == waits.slower ? to_ns(waits.slower_by) : 0});
    for (const ComputationTime time : waits.computations) {
      terms_.push_back(
          {time.is_end() ? Term::Kind::kNodeOver : Term::Kind::kNodeBegun, computations_.at(time.number())});
    }
    // Only a collective's opening flows have a delay, and they have no entry.
    if (waits.entry != kNoFlow) terms_.push_back({Term::Kind::kNodeOver, entries_.at(waits.entry)});
    return graph_.add(node, terms_);
  }

  ByteView unread_;
  const int64_t trace_start_ns_;
  uint32_t next_ = 0;  // above all computations that have a node
  WaitGraph graph_;
  std::unordered_map<uint32_t, WaitGraph::NodeId> computations_, entries_;
  Waits taken_;              // kept only for its memory
  std::vector<Term> terms_;  // likewise
};

}  // namespace

WaitGraph Traffic::wait_graph(HostId host) const {
  Bytes computations;
  if (has_computations_) computations_.copy(host, 0, computations_.size(host), computations);
  GraphMaker maker(computations, clock_ns(settings_.start));
  for_each_listed(host, [&](const Flow& flow, const Waits& listed_waits) {
    if (host_of(flow.src) != host) return;
    const Waits waits = flow.origin == FlowOrigin::kFile ? listed_waits : settings_.waits_of(flow);
    if (!waits.empty()) maker.add_flow(flow, waits, clock_ns(flow.start));
  });
  return std::move(maker).finish();
}

}  // namespace slowlight
