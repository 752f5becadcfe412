#include "cluster/run/divider.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/median.hpp"
#include "base/seconds.hpp"

namespace slowlight {
namespace {

constexpr double kSpeedNoise = 1.25;
constexpr double kHeldWithin = 1.05;
// A machine takes on more hosts only if it has this many times the memory that it will then need.
constexpr double kMemoryToGrow = 1.75;

// Assumed of separate machines until it is measured. See journal/sixty-four-machines.md.
constexpr Duration kFarRoundCost = 36us;

bool are_alike(double a, double b) { return std::max(a, b) < kSpeedNoise * std::min(a, b); }

}  // namespace

std::vector<double> capacities_of(std::span<const MachineInfo> machines) {
  std::map<std::string, std::vector<double>> readings;  // workers on one machine have measured the same thing
  for (const MachineInfo& machine : machines) readings[machine.boot_id].push_back(machine.speed);
  std::map<std::string, double> speeds;
  std::vector<double> all;
  all.reserve(readings.size());
  for (const auto& [id, each] : readings) all.push_back(speeds[id] = median(each));
  const double usual = median(all);

  std::vector<double> capacities;
  for (const MachineInfo& machine : machines) {
    const double ratio = speeds[machine.boot_id] / usual;
    capacities.push_back(machine.threads * (ratio > kSpeedNoise || ratio < 1 / kSpeedNoise ? ratio : 1));
  }
  return capacities;
}

Divider::Divider(const Experiment& experiment)
    : experiment_(experiment),
      topology_(experiment.topology),
      layout_(experiment, topology_),
      loads_(placement::expected_loads(experiment, layout_)) {
  if (const char* seed = getenv("SLOWLIGHT_TEST_SHIFTS")) draws_.emplace(strtoull(seed, nullptr, 10));
}

placement::Balancer::Remedy Divider::drawn_remedy() {
  if (machines_.size() == 1) return {};
  std::vector<double> capacities;
  while (capacities.size() < machines_.size()) capacities.push_back(std::exp2(draws_.value().below(6)));
  auto shares = placement::relieve(layout_, balancer_.placement(), capacities, loads_);
  if (shares.owners == balancer_.placement().owners) return {};
  return {std::move(shares)};
}

// Those that have been at work until now have shown what they can do.
std::vector<double> Divider::as_known(std::span<const MachineInfo> machines,
                                      std::vector<double> claimed) const {
  std::map<std::pair<std::string_view, int32_t>, double> shown;
  for (size_t at = 0; at < machines_.size(); ++at)
    shown[{machines_[at].address, machines_[at].pid}] = balancer_.capacities()[at] / balancer_.claimed()[at];
  for (size_t at = 0; at < machines.size(); ++at) {
    const auto known = shown.find({machines[at].address, machines[at].pid});
    if (known != shown.end() && !are_alike(known->second, 1)) claimed[at] *= known->second;
  }
  return claimed;
}

// The last placement stays if each new machine is like the old, since each then finds its part on its own
// disk.
Division Divider::divide(std::span<const MachineInfo> machines) {
  const std::vector<double> claimed = capacities_of(machines), capacities = as_known(machines, claimed);
  const bool stays = std::ranges::equal(capacities, balancer_.capacities(), are_alike);
  Division division =
      with_bound(stays ? balancer_.placement()
                       : placement::place(layout_, capacities, loads_, experiment_.sync,
                                          placement::has_moving_load(experiment_), round_cost(machines)));
  machines_.assign(machines.begin(), machines.end());
  balancer_.start(division.placement, claimed, capacities);
  if (stays) return division;
  if (experiment_.sync == SyncMode::kStrict && machines.size() > 1) {
    const Layout causal(experiment_, topology_, SyncMode::kCausal);
    std::vector<double> loads(loads_.begin(), loads_.begin() + topology_.hosts());
    loads.resize(causal.elements().size());
    causal_strides_ = to_seconds(placement::place(causal, capacities, loads, SyncMode::kCausal).stride) /
                      to_seconds(division.placement.stride);
  }
  return division;
}

// What even the busiest partition waits in a round does not shrink with better shares, but only with fewer
// rounds. An epoch of a few windows shows little but its ends.
void Divider::note_rounds(Duration length, std::span<const EpochCosts> costs) {
  constexpr uint64_t kWindowsMin = 16;
  const EpochCosts& busiest = *std::ranges::max_element(costs, {}, &EpochCosts::compute_s);
  if (costs.size() == 1 || busiest.windows < kWindowsMin || busiest.pacing_s > 0) return;
  double compute_s = 1e-9;
  for (const EpochCosts& part : costs) compute_s += part.compute_s;
  lone_round_cost_s_ = to_seconds(length) * busiest.exchange_s / busiest.windows / compute_s;
}

Duration Divider::round_cost(std::span<const MachineInfo> machines) const {
  if (experiment_.sync == SyncMode::kStrict) return {};  // whose strides hardly differ
  if (lone_round_cost_s_ == 0 && machines.front().boot_id != machines.back().boot_id) return kFarRoundCost;
  return std::chrono::ceil<Duration>(std::min(lone_round_cost_s_ * machines.size(), 1.0) * 1.0s);
}

std::optional<std::string> Divider::advise(std::span<const EpochCosts> costs) {
  return advisor_.observe(costs, causal_strides_);
}

double Divider::stride_on(std::span<const MachineInfo> machines) {
  if (experiment_.sync == SyncMode::kStrict) return 1;
  const auto [known, is_new] = strides_.try_emplace(machines.size());
  if (is_new)
    known->second = placement::place(layout_, capacities_of(machines), loads_, SyncMode::kCausal,
                                     placement::has_moving_load(experiment_))
                        .stride;
  return to_seconds(known->second);
}

placement::Balancer::Remedy Divider::review(VirtualTime start, VirtualTime end,
                                            std::span<const EpochCosts> costs, const Prospects& prospects) {
  if (draws_) return drawn_remedy();
  if (end == start) return {};
  note_rounds(end - start, costs);
  placement::Balancer::Outlook outlook{prospects.shift_s, prospects.move_s, wall_s_left(start, end, costs)};
  outlook.seeks_strongest = prospects.seeks_strongest;
  std::map<std::string_view, size_t> workers;  // by machine
  for (const MachineInfo& machine : machines_) ++workers[machine.boot_id];
  for (PartitionId id = 0; id < machines_.size(); ++id) {
    if (workers[machines_[id].boot_id] > 1) outlook.sharing.insert(id);
  }
  if (!prospects.spares.empty()) {
    std::vector<MachineInfo> all = machines_;
    all.insert(all.end(), prospects.spares.begin(), prospects.spares.end());
    const std::vector<double> capacities = capacities_of(all);
    outlook.spares.assign(capacities.begin() + std::ssize(machines_), capacities.end());
  }
  auto remedy = balancer_.observe(costs, outlook);
  if (remedy.shares && !has_room_for(*remedy.shares, costs)) remedy.shares.reset();
  double used = 0, left = 0;
  for (PartitionId id = 0; id < costs.size(); ++id) {
    used += costs[id].memory_bytes;
    left += machines_[id].memory_bytes;
  }
  for (size_t at = 0; at < remedy.laggards.size(); ++at) {
    const PartitionId slow = remedy.laggards[at].partition;
    if (at >= prospects.spares.size()) {
      remedy.laggards[at].needs_spare |= (left -= machines_[slow].memory_bytes) < kMemoryToGrow * used;
    } else if (prospects.spares[at].memory_bytes <
               std::min(machines_[slow].memory_bytes, 2 * costs[slow].memory_bytes)) {
      remedy.laggards.resize(at);
    }
  }
  return remedy;
}

// Each host is taken to need an equal part of its worker's memory.
bool Divider::has_room_for(const placement::Placement& shares, std::span<const EpochCosts> costs) const {
  const auto before = std::span(balancer_.placement().owners).first(topology_.hosts());
  std::vector<double> hosts(costs.size()), more_bytes(costs.size());
  for (const PartitionId owner : before) ++hosts[owner];
  for (ElementId id = 0; id < before.size(); ++id) {
    if (shares.owners[id] != before[id])
      more_bytes[shares.owners[id]] += costs[before[id]].memory_bytes / hosts[before[id]];
  }
  for (PartitionId id = 0; id < costs.size(); ++id) {
    if (more_bytes[id] > 0 &&
        kMemoryToGrow * (costs[id].memory_bytes + more_bytes[id]) > machines_[id].memory_bytes)
      return false;
  }
  return true;
}

// A run that holds the factor that it was asked for has nothing to gain.
double Divider::wall_s_left(VirtualTime start, VirtualTime end, std::span<const EpochCosts> costs) const {
  const double dilation = costs.front().wall_s / to_seconds(end - start);
  const bool is_held = dilation <= kHeldWithin * experiment_.dilation.value_or(0);
  return is_held ? 0 : dilation * to_seconds(likely_left(end));
}

// Flows that are still under way after the last has started go on for about as long again.
Duration Divider::likely_left(VirtualTime now) const {
  const Duration left = experiment_.stop - now;
  if (!experiment_.traffic) return left;
  return std::min(left, std::chrono::abs(experiment_.traffic->last_start() - now));
}

Division Divider::with_bound(placement::Placement placement) const {
  const Duration bound = placement::skew_bound(experiment_, topology_, placement);
  return {std::move(placement), bound};
}

}  // namespace slowlight
