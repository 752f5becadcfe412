#include "experiment/ideal_trace.hpp"

#include <numeric>
#include <queue>

namespace slowlight {
namespace {

// Its nodes are the flows, and then the computations.
class IdealPlay {
 public:
  IdealPlay(const TrafficSettings& traffic, FlowId first_id, const IdealNetwork& network)
      : traffic_(traffic),
        network_(network),
        first_id_(first_id),
        flows_(traffic.listed.size()),
        unmet_(flows_ + traffic.computations.all.size()),
        first_waiter_(unmet_.size() + 1),
        spans_(traffic.computations.all.size()),
        played_{std::vector<VirtualTime>(flows_)} {
    for_each_wait([&](uint32_t waiter, uint32_t awaited) {
      ++unmet_[waiter];
      ++first_waiter_[awaited];
    });
    std::partial_sum(first_waiter_.begin(), first_waiter_.end(), first_waiter_.begin());
    waiters_.resize(first_waiter_.back());
    for_each_wait([&](uint32_t waiter, uint32_t awaited) { waiters_[--first_waiter_[awaited]] = waiter; });
  }

  IdealTrace run() && {
    for (uint32_t node = 0; node < unmet_.size(); ++node) {
      if (unmet_[node] == 0) make_ready(node);
    }
    while (!ready_.empty()) {
      const auto [time, has_length, node] = ready_.top();
      ready_.pop();
      node < flows_ ? begin_flow(node, time) : compute(node - flows_, time);
      for (uint32_t place = first_waiter_[node]; place < first_waiter_[node + 1]; ++place) {
        if (--unmet_[waiters_[place]] == 0) make_ready(waiters_[place]);
      }
    }
    std::ranges::sort(played_.ends, {},
                      [](const IdealEnd& end) { return std::pair(end.host, end.computation); });
    note_hosts_without_flows();
    return std::move(played_);
  }

 private:
  // Valid until the next call.
  const Waits& waits_of(uint32_t node) {
    node < flows_ ? traffic_.listed_waits.get(first_id_ + node, waits_)
                  : traffic_.computations.waits.get(node - flows_, waits_);
    return waits_;
  }

  void for_each_wait(const auto& visit) {
    for (uint32_t node = 0; node < unmet_.size(); ++node) {
      const Waits& waits = waits_of(node);
      for (const FlowId id : waits.after) visit(node, id - first_id_);
      for (const ComputationTime time : waits.computations) visit(node, flows_ + time.number());
    }
  }

  void make_ready(uint32_t node) {
    const Waits& waits = waits_of(node);
    const NicId nic =
        node < flows_ ? traffic_.listed[node].src : traffic_.computations.all[node - flows_].nic;
    VirtualTime time = waits.after.empty() ? traffic_.start : network_.all_done(nic, {.after = waits.after});
    for (const ComputationTime awaited : waits.computations) {
      const auto& [begins, ends] = spans_[awaited.number()];
      time = std::max(time, awaited.is_end() ? ends : begins);
    }
    ready_.emplace(time, waits.delay > 0ns, node);
  }

  // See MomentFlows::finish.
  void note_hosts_without_flows() {
    if (played_.ends.empty()) return;
    const auto end = std::ranges::max_element(played_.ends, {}, &IdealEnd::computation);
    std::vector<bool> has_flows(traffic_.hosts);
    for (const Flow& flow : traffic_.listed)
      has_flows[host_of(flow.src)] = has_flows[host_of(flow.dst)] = true;
    for (uint32_t number = 0; number < spans_.size(); ++number) {
      const HostId host = host_of(traffic_.computations.all[number].nic);
      const auto [begins, ends] = spans_[number];
      if (!has_flows[host] && ends != begins) end->others[host] = std::max(end->others[host], ends);
    }
  }

  void begin_flow(uint32_t position, VirtualTime time) {
    Flow flow = traffic_.listed[position];
    flow.id = first_id_ + position;
    flow.origin = FlowOrigin::kFile;
    network_.begin(flow, played_.begins[position] = time);
  }

  void compute(uint32_t number, VirtualTime ready) {
    const Computation& computation = traffic_.computations.all[number];
    const bool has_processor = computation.processor != Computation::kNoProcessor;
    if (has_processor && computation.processor >= free_.size()) free_.resize(computation.processor + 1);
    const VirtualTime begins = has_processor ? std::max(ready, free_[computation.processor]) : ready;
    const VirtualTime ends = begins + std::min(waits_of(flows_ + number).delay, kNever - begins);
    if (has_processor) free_[computation.processor] = ends;
    spans_[number] = {begins, ends};
    if (computation.ends_job != 0) played_.ends.push_back({number, host_of(computation.nic), ends});
  }

  const TrafficSettings& traffic_;
  const IdealNetwork& network_;
  const FlowId first_id_;
  const uint32_t flows_;
  std::vector<uint32_t> unmet_;                             // by node
  std::vector<uint32_t> first_waiter_, waiters_;            // by node, its place in the second
  std::vector<std::pair<VirtualTime, VirtualTime>> spans_;  // by computation
  std::vector<VirtualTime> free_;                           // by processor
  using Turn = std::tuple<VirtualTime, bool, uint32_t>;
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> ready_;
  Waits waits_;
  IdealTrace played_;
};

}  // namespace

IdealTrace play_ideally(const TrafficSettings& traffic, FlowId first_id, const IdealNetwork& network) {
  return IdealPlay(traffic, first_id, network).run();
}

}  // namespace slowlight
