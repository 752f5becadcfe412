#include "traffic/settings.hpp"

namespace slowlight {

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

bool TrafficSettings::has_waits() const {
  return (withheld && withheld->has_waits) || request_reply || !listed_waits.empty() ||
         !computations.all.empty() || std::ranges::any_of(collectives, &CollectiveSettings::has_waits);
}

bool TrafficSettings::may_wait() const {
  return has_waits() || std::ranges::any_of(collectives, [](const CollectiveSettings& each) {
           return each.relays() || each.window != 0 || each.compute > 0ns;
         });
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
