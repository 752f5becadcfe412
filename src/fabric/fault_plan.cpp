#include "fabric/fault_plan.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include "fabric/draws.hpp"

namespace slowlight {

FaultPlan::FaultPlan(const std::vector<Fault>& faults, const Topology& topology, uint64_t seed)
    : faults_(faults),
      topology_(topology),
      seed_(seed),
      by_link_(faults.empty() ? 0 : topology.links().size()),
      changes_(routing_changes(faults)),
      rerouted_(changes_.size() + 1) {
  for (const Fault& fault : faults) {
    if (!fault.reroutes()) continue;
    ++rerouted_[period_at(fault.from + fault.reroute).number];
    --rerouted_[period_at(fault.until + fault.reroute).number];
  }
  std::partial_sum(rerouted_.begin(), rerouted_.end(), rerouted_.begin());

  std::map<LinkId, std::vector<const Fault*>> faults_by_link;
  for (const Fault& fault : faults) {
    for (const LinkId link : fault.links) faults_by_link[link].push_back(&fault);
  }
  for (const auto& [link, its_faults] : faults_by_link) {
    History& history = histories_[its_faults];
    if (history.empty()) history = history_of(its_faults);
    by_link_[link] = &history;
  }
}

FaultPlan::History FaultPlan::history_of(const std::vector<const Fault*>& faults) {
  std::set<VirtualTime> times{kTimeZero};
  for (const Fault* fault : faults) times.insert({fault->from, fault->until});
  History history;
  for (const VirtualTime time : times) history.push_back({.from = time});
  std::vector<double> losses(history.size());
  for (const Fault* fault : faults) {
    for (auto state = std::ranges::lower_bound(history, fault->from, {}, &LinkState::from);
         state->from < fault->until; ++state) {
      if (fault->kind == Fault::Kind::kSlow) state->rate_max = std::min(state->rate_max, fault->rate);
      if (fault->kind == Fault::Kind::kLinkDown && !state->down) state->down = DropReason::kLinkDown;
      if (fault->kind == Fault::Kind::kSwitchDown) state->down = DropReason::kSwitchDown;
      double& loss = losses[state - history.begin()];
      loss += (1 - loss) * fault->loss;  // each takes its share of what the others leave
      state->loss_threshold = state->down ? 0 : draws::threshold(loss);
    }
  }
  return history;
}

const FaultPlan::LinkState& FaultPlan::state_of(LinkId link, VirtualTime time) const {
  return std::ranges::upper_bound(*by_link_[link], time, {}, &LinkState::from)[-1];
}

std::optional<DropReason> FaultPlan::loss_by_history(LinkId link, uint64_t packet_id,
                                                     VirtualTime arrival) const {
  const LinkState& state = state_of(link, arrival);
  if (state.loss_threshold == 0) return state.down;
  return draws::loss(seed_, link, packet_id) < state.loss_threshold ? DropReason::kLinkLoss : state.down;
}

bool FaultPlan::slows(LinkId link) const {
  return touches(link) && std::ranges::any_of(*by_link_[link], [&](const LinkState& state) {
           return state.rate_max < topology_.link(link).rate;
         });
}

Rate FaultPlan::rate(LinkId link, VirtualTime time) const {
  const Rate rate = topology_.link(link).rate;
  return touches(link) ? std::min(rate, state_of(link, time).rate_max) : rate;
}

RateSpell FaultPlan::rate_spell(LinkId link, VirtualTime time) const {
  if (!touches(link)) return {rate(link, time)};
  const LinkState *state = &state_of(link, time), *end = std::to_address(by_link_[link]->end());
  const LinkState* next =
      std::find_if(state, end, [&](const LinkState& later) { return later.rate_max != state->rate_max; });
  return {rate(link, time), next == end ? kNever : next->from};
}

Duration FaultPlan::serialization(LinkId link, uint32_t ip_bytes, VirtualTime start) const {
  const Rate own = topology_.link(link).rate;
  if (!touches(link)) return own.serialization(ip_bytes);
  uint64_t left = wire_bytes(ip_bytes) * uint64_t{8'000'000'000'000};  // in trillionths of a bit
  const LinkState *state = &state_of(link, start), *last = &by_link_[link]->back();
  for (VirtualTime now = start;; ++state) {
    const uint64_t rate = std::min(own, state->rate_max).bits_per_second;
    const Duration rest{(left + rate - 1) / rate};
    if (state == last || rest <= state[1].from - now) return now + rest - start;
    left -= rate * to_ps(state[1].from - now);
    now = state[1].from;
  }
}

FaultPlan::Period FaultPlan::period_at(VirtualTime time) const {
  const auto later = std::ranges::upper_bound(changes_, time);
  const uint32_t number = later - changes_.begin();
  return {number, rerouted_[number] != 0, later == changes_.end() ? kNever : *later};
}

std::vector<LinkId> FaultPlan::avoided_in(uint32_t period, LinkEnd end) const {
  return period == 0 ? std::vector<LinkId>{} : links_avoided(faults_, topology_, changes_[period - 1], end);
}

}  // namespace slowlight
