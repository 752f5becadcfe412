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
      loads_(placement::expected_loads(experiment, layout_)) {}

// Whether what the rebalancer has made of the placement holds for other machines with these capacities. It
// does not if it makes up for one that was slow.
bool Divider::suits(std::span<const double> capacities) const {
  const auto are_alike = [](double a, double b) { return std::max(a, b) < kSpeedNoise * std::min(a, b); };
  return rebalancer_ && std::ranges::equal(capacities, rebalancer_->claimed()) &&
         std::ranges::equal(capacities, rebalancer_->capacities(), are_alike);
}

Division Divider::divide(std::span<const MachineInfo> machines) {
  const std::vector<double> capacities = capacities_of(machines);
  machines_.assign(machines.begin(), machines.end());
  if (!laggards_.restart() && suits(capacities)) return with_bound(rebalancer_->placement());
  Division division = with_bound(placement::place(layout_, capacities, loads_, experiment_.sync,
                                                  placement::has_moving_load(experiment_)));
  rebalancer_.emplace(layout_, division.placement, capacities, loads_);
  if (experiment_.sync == SyncMode::kStrict && machines.size() > 1) {
    const Layout causal(experiment_, topology_, SyncMode::kCausal);
    std::vector<double> loads(loads_.begin(), loads_.begin() + topology_.hosts());
    loads.resize(causal.elements().size());
    causal_strides_ = to_seconds(placement::place(causal, capacities, loads, SyncMode::kCausal).stride) /
                      to_seconds(division.placement.stride);
  }
  return division;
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

std::optional<Division> Divider::redivide(VirtualTime start, VirtualTime end,
                                          std::span<const EpochCosts> costs, double move_s) {
  if (end == start || expects_relief_) return std::nullopt;
  auto better = rebalancer_->observe(costs, {move_s, wall_s_left(start, end, costs)});
  return better ? std::optional(with_bound(std::move(*better))) : std::nullopt;
}

std::optional<PartitionId> Divider::find_laggard(VirtualTime start, VirtualTime end,
                                                 std::span<const EpochCosts> costs, double move_s,
                                                 const MachineInfo* spare) {
  if (end == start) return std::nullopt;
  const std::vector<double> expected =
      rebalancer_->placement().times(std::vector<double>(costs.size(), 1), loads_);
  placement::LaggardWatch::Machines machines{rebalancer_->claimed(), expected};
  if (spare) {
    std::vector<MachineInfo> all = machines_;
    all.push_back(*spare);
    machines.spare = capacities_of(all).back();
  }
  const auto laggard = laggards_.observe(costs, machines, {move_s, wall_s_left(start, end, costs)});
  expects_relief_ = spare && laggards_.is_closing_in();
  if (!laggard || !spare) return laggard;
  const uint64_t needed = std::min(machines_[*laggard].memory_bytes, 2 * costs[*laggard].memory_bytes);
  return spare->memory_bytes >= needed ? laggard : std::nullopt;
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
