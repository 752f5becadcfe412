#include "engine/horizon_tracker.hpp"

#include <algorithm>

namespace slowlight {

HorizonTracker::HorizonTracker(const Grouping& grouping, std::span<VirtualTime> group_nexts)
    : grouping_(grouping),
      steps_(grouping),
      group_nexts_(group_nexts),
      entries_(grouping.units().size()),
      limits_(entries_.size()),
      nexts_(entries_.size(), kNever),
      dues_(entries_.size(), kNever),
      horizons_(entries_.size()),
      states_(entries_.size(), kIdle) {}

void HorizonTracker::begin(VirtualTime cap, std::span<const VirtualTime> entries) {
  cap_ = cap;
  std::ranges::fill(entries_, kNever);
  std::ranges::fill(horizons_, kTimeZero - Grouping::kUnreachable);
  for (GroupId group = 0; group < entries.size(); ++group) {
    VirtualTime& entry = entries_[grouping_[group].unit];
    if (entries[group] < kNever) entry = std::min(entry, entries[group] - grouping_[group].lead);
  }
  const bool only_cap = std::ranges::all_of(entries, [&](VirtualTime entry) { return entry >= cap; });
  VirtualTime end = cap;
  for (UnitId id = 0; const Grouping::WorkUnit& unit : grouping_.units()) {
    limits_[id] = only_cap ? own_cap(id) : std::min(own_cap(id), remote_horizon(id));
    if (unit.has_hosts) end = std::min(end, limits_[id]);
    sum_up(id++);
  }
  steps_.end_at(end);
  for (UnitId unit = 0; unit < states_.size(); ++unit) review(unit);
}

void HorizonTracker::extend(VirtualTime cap) {
  cap_ = cap;
  steps_.extend(cap);
  for (UnitId unit = 0; unit < states_.size(); ++unit) {
    limits_[unit] = own_cap(unit);
    sum_up(unit);
    if (states_[unit] != kReady && states_[unit] != kRunning) review(unit);
  }
}

// When the unit's hindmost member reaches the cap.
VirtualTime HorizonTracker::own_cap(UnitId unit) const {
  return std::min(kNever, cap_ - grouping_[grouping_.units()[unit].groups.front()].lead);
}

// Finds the unit's times from its members'.
void HorizonTracker::sum_up(UnitId id) {
  using WorkUnit = Grouping::WorkUnit;
  const WorkUnit& unit = grouping_.units()[id];
  nexts_[id] = dues_[id] = kNever;
  for (const GroupId member : unit.members()) {
    const Grouping::Group& group = grouping_[member];
    const VirtualTime next = group_nexts_[member];
    if (next == kNever) continue;
    nexts_[id] = std::min(nexts_[id], next - group.lead);
    if (next < cap_) dues_[id] = std::min(dues_[id], next - group.lead);
  }
}

VirtualTime HorizonTracker::local_horizon(UnitId unit) const {
  const std::span<const Duration> distances = grouping_.distances_to(unit);
  VirtualTime horizon = kNever;
  for (UnitId from = 0; from < distances.size(); ++from)
    horizon = std::min(horizon, nexts_[from] + distances[from]);
  return horizon;
}

// The local horizon of a ready unit, or a little less.
VirtualTime HorizonTracker::usable_horizon(UnitId unit) const {
  constexpr int kDistanceParts = 8;
  VirtualTime sure = kNever, most = kNever;
  for (const auto& [from, distance] : grouping_.sources_of(unit)) {
    sure = std::min(sure, std::min(nexts_[from], horizons_[from]) + distance);
    most = std::min(most, nexts_[from] + distance - distance / kDistanceParts);
  }
  return sure >= std::max(most, goal(unit)) ? sure : local_horizon(unit);
}

// Of the units that keep this one from its goal, the one that does so least; or kReady. Earlier units run
// first, so that one tends to finish last, and the waiting unit is not looked at again for each other one.
uint32_t HorizonTracker::blocker(UnitId unit) const {
  const VirtualTime last = goal(unit) - Duration{1};
  uint64_t least = INT64_MAX;
  uint32_t found = kReady;
  const auto consider = [&](UnitId from, Duration distance) {
    const uint64_t shortfall = to_ps(last - nexts_[from] - distance);  // huge if there is none
    if (shortfall > least) return;
    least = shortfall;
    found = from;
  };
  bool is_shielded = true;
  for (const auto& [from, distance] : grouping_.sources_of(unit)) {
    consider(from, distance);
    is_shielded &= horizons_[from] + distance > last;
  }
  if (found != kReady || is_shielded) return found;
  for (UnitId from = 0; const Duration distance : grouping_.distances_to(unit)) consider(from++, distance);
  return found;
}

void HorizonTracker::prefetch(UnitId unit) const {
  prefetch_all(nexts_);
  prefetch_all(dues_);
  prefetch_all(states_);
  prefetch_all(horizons_);
  prefetch_all(grouping_.sources_of(unit));
}

VirtualTime HorizonTracker::remote_horizon(UnitId unit) const {
  const std::span<const Duration> distances = grouping_.distances_to(unit);
  VirtualTime horizon = entries_[unit];
  for (UnitId from = 0; from < distances.size(); ++from) {
    horizon = std::min(horizon, entries_[from] + distances[from]);
  }
  return horizon;
}

void HorizonTracker::review(UnitId unit) {
  states_[unit] = dues_[unit] < limits_[unit] ? blocker(unit) : kIdle;
  if (states_[unit] == kReady) ready_.push_back(unit);
}

VirtualTime HorizonTracker::start(UnitId unit) {
  states_[unit] = kRunning;
  horizons_[unit] = std::min(limits_[unit], usable_horizon(unit));
  return std::min(horizons_[unit], steps_.stop(unit, dues_[unit]));
}

// A unit that is ready or running gets nothing before its horizon, which lies beyond what is due.
void HorizonTracker::post(GroupId group, VirtualTime earliest) {
  if (earliest >= group_nexts_[group]) return;
  group_nexts_[group] = earliest;
  const UnitId unit = grouping_[group].unit;
  const VirtualTime due_before = dues_[unit];
  sum_up(unit);
  if (dues_[unit] < due_before) states_[unit] = kPosted;
}

void HorizonTracker::finish(UnitId unit, std::span<const VirtualTime> nexts) {
  for (size_t i = 0; const GroupId member : grouping_.units()[unit].members())
    group_nexts_[member] = nexts[i++];
  sum_up(unit);
  states_[unit] = kPosted;
  for (UnitId other = 0; other < states_.size(); ++other) {
    if (states_[other] == unit || states_[other] == kPosted) review(other);
  }
}

VirtualTime HorizonTracker::progress(GroupId group) const {
  const UnitId unit = grouping_[group].unit;
  const VirtualTime reached = std::min({nexts_[unit], local_horizon(unit), remote_horizon(unit)});
  return reached >= kNever ? kNever : std::min(kNever, reached + grouping_[group].lead);
}

}  // namespace slowlight
