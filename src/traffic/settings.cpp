#include "traffic/settings.hpp"

namespace slowlight {

void TrafficSettings::follow(const TrafficRules& earlier) {
  rules = earlier;
  for (CollectiveSettings& collective : collectives) {
    collective.rules = rules;
    for (CollectivePhase& phase : collective.phases) phase.make_schedule(rules);
  }
}

void TrafficSettings::add(CollectiveSettings collective) {
  collective_places.resize(classes.names.size());
  collective_places[static_cast<size_t>(collective.kind)] = collectives.size();
  collectives.push_back(std::move(collective));
}

VirtualTime TrafficSettings::first_pattern_start() const {
  VirtualTime first = collectives.empty() || has_backgrounds() || incast || request_reply ? start : kNever;
  for (const CollectiveSettings& collective : collectives) first = std::min(first, collective.start);
  return first;
}

VirtualTime TrafficSettings::last_start() const {
  VirtualTime last = std::max(start + duration, listed.empty() ? kTimeZero : listed.back().start);
  for (const CollectiveSettings& collective : collectives) last = std::max(last, collective.start);
  return last;
}

bool TrafficSettings::has_exact_lists() const {
  return has_timing() || std::ranges::any_of(collectives, [](const CollectiveSettings& collective) {
           return collective.relays() && (collective.iterations > 1 || !collective.phases.empty());
         });
}

WaitColumns TrafficSettings::wait_columns() const {
  WaitColumns last = withheld ? withheld->wait_columns : WaitColumns::kNone;
  const auto need = [&](WaitColumns column, bool is_needed) {
    if (is_needed) last = std::max(last, column);
  };
  need(WaitColumns::kAfter, request_reply || !listed_waits.empty());
  for (const CollectiveSettings& collective : collectives) {
    need(WaitColumns::kAfter, collective.relays() || collective.window != 0 || collective.iterations > 1);
    need(WaitColumns::kDelay, collective.has_delays());
  }
  need(WaitColumns::kDelay, listed_waits.has_delays());
  need(WaitColumns::kCount, listed_waits.has_counts());
  return last;
}

Waits TrafficSettings::waits_of(const Flow& flow) const {
  if (flow.origin == FlowOrigin::kFile) {
    Waits waits;
    listed_waits.get(flow.id, waits);
    return waits;
  }
  if (flow.after == kNoFlow) return {};
  if (flow.origin != FlowOrigin::kCollective) return {{flow.after}};
  return collective_of(flow).waits_of(flow);
}

const CollectiveSettings& TrafficSettings::collective_of(const Flow& flow) const {
  const auto kind = static_cast<size_t>(flow.kind);
  const auto first = collectives.begin() + (kind < collective_places.size() ? collective_places[kind] : 0);
  return *std::ranges::find(first, collectives.end(), flow.kind, &CollectiveSettings::kind);
}

}  // namespace slowlight
