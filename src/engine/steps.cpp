#include "engine/steps.hpp"

#include <algorithm>

namespace slowlight {
namespace {

// Longer tasks would balance worse, and the cache has done what it can.
constexpr int64_t kDelaysPerStepMax = 4;

// The least distance to a unit from any unit of hosts that `is_included`.
Duration from_hosts(const Grouping& grouping, UnitId to, auto is_included) {
  Duration least = Grouping::kUnreachable;
  for (UnitId from = 0; const Grouping::WorkUnit& unit : grouping.units()) {
    if (unit.has_hosts && is_included(unit)) least = std::min(least, grouping.distances_to(to)[from]);
    ++from;
  }
  return least;
}

}  // namespace

Steps::Steps(const Grouping& grouping) : by_unit_(grouping.units().size()) {
  using WorkUnit = Grouping::WorkUnit;
  const std::span<const WorkUnit> units = grouping.units();
  const auto any = [](const WorkUnit&) { return true; };
  Duration step = Grouping::kUnreachable, across = Grouping::kUnreachable;
  for (UnitId id = 0; id < units.size() && units[id].has_hosts; ++id) {
    step = std::min(step, from_hosts(grouping, id, any));
    across = std::min(across, from_hosts(grouping, id, [&](const WorkUnit& other) {
                        return other.half != units[id].half;
                      }));
  }
  short_step_ = step;
  if (!units.empty() && units.front().is_racks()) {
    const auto& members = units.front().groups;
    const Duration host_to_host =
        grouping[members[WorkUnit::kUp]].lead - grouping[members[WorkUnit::kDown]].lead;
    // Paths that differ only in their links' rates should count as equal, so a step may shrink a little.
    step =
        std::min(step, host_to_host * std::min((step + host_to_host / 4) / host_to_host, kDelaysPerStepMax));
    has_halves_ = across < Grouping::kUnreachable && across / 3 * 2 > step - step / 8;
    short_step_ = std::min(step / 2, has_halves_ ? across / 3 : step);
    step = 2 * short_step_;
  }
  for (UnitId id = 0; id < units.size(); ++id) {
    if (units[id].has_hosts) {
      by_unit_[id] = {
          .length = step, .shift = has_halves_ * units[id].half * short_step_, .stops = units[id].is_racks()};
    } else {
      by_unit_[id] = {short_step_, from_hosts(grouping, id, any),
                      std::ranges::min(grouping.distances_to(id))};
    }
  }
}

VirtualTime Steps::goal(UnitId unit, VirtualTime due) const {
  const Step& step = by_unit_[unit];
  const Duration into_step = (due - origin_ - step.shift) % step.length;
  return due + std::min(into_step < Duration{} ? -into_step : step.length - into_step, step.move_min);
}

// A window's last step also takes in what the racks' down ports have left to do.
VirtualTime Steps::stop(UnitId unit, VirtualTime due) const {
  if (!by_unit_[unit].stops) return kNever;
  const VirtualTime end = goal(unit, due);
  return end < end_ ? end : kNever;
}

}  // namespace slowlight
