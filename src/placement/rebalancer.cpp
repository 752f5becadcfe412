#include "placement/rebalancer.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

#include "placement/slowness.hpp"
#include "placement/straggling.hpp"

namespace slowlight::placement {
namespace {

// A trial remembers about this many times a move's cost, since the speed of a shared machine drifts for tens
// of seconds. So a gain below the inverse, 3% of the wall time, never adds up to a move.
constexpr double kMemoryMoves = 30;

// It starts afresh once its proposal is this much less even under the recent loads, of which each epoch keeps
// this share. Drift stays below that.
constexpr double kShiftMax = 1.6;
constexpr double kRecentMemory = 0.6;

// The proposal is renewed whenever the trial has doubled, and at least every so many epochs.
constexpr uint32_t kRenewEpochs = 32;
constexpr uint32_t kTrialEpochsMin = 5;

// The rest of the run must be likely to repay a move so many times.
constexpr double kRepaymentsMin = 2;

// Each move doubles the patience, so a load that keeps shifting is chased ever more rarely. That is forgotten
// after so many times a move's cost.
constexpr double kSettledMoves = 50;

// An epoch that took this many times as long as the one before was stalled, and says nothing about the load.
constexpr double kStallFactor = 1.5;

}  // namespace

Rebalancer::Rebalancer(const Layout& layout, Placement placement, std::vector<double> capacities,
                       std::vector<double> expected)
    : layout_(layout),
      placement_(std::move(placement)),
      claimed_(std::move(capacities)),
      capacities_(claimed_),
      expected_(std::move(expected)) {
  begin_trial();
}

void Rebalancer::begin_trial() {
  const std::vector<double> none(placement_.owners.size());
  trial_ = {placement_, none, none, std::vector<double>(placement_.partitions)};
}

// Restates the trial's loads in the new capacities, so that each partition's time stays what was measured.
void Rebalancer::learn_capacities() {
  std::vector<double> work = placement_.times(capacities_, trial_.loads);
  std::ranges::transform(work, claimed_, work.begin(), std::multiplies());
  const std::vector<double> ones(claimed_.size(), 1), before = capacities_;
  std::ranges::transform(claimed_, infer_slowness(work, placement_.times(ones, expected_), trial_.packets),
                         capacities_.begin(), std::divides());
  for (ElementId id = 0; id < placement_.owners.size(); ++id) {
    const PartitionId owner = placement_.owners[id];
    for (auto* loads : {&trial_.loads, &trial_.recent}) (*loads)[id] *= capacities_[owner] / before[owner];
  }
}

// Each partition's compute is shared out among its elements, and scaled by its capacity.
std::vector<double> Rebalancer::loads_in(std::span<const EpochCosts> costs) const {
  std::vector<double> scales, loads;
  for (PartitionId id = 0; id < costs.size(); ++id) {
    const double elements_s = std::accumulate(costs[id].element_s.begin(), costs[id].element_s.end(), 0.0);
    scales.push_back(elements_s > 0 ? capacities_[id] * costs[id].compute_s / elements_s : 0);
  }
  std::vector<size_t> taken(costs.size());
  for (const PartitionId owner : placement_.owners)
    loads.push_back(costs[owner].element_s.at(taken[owner]++) * scales[owner]);
  return loads;
}

double Rebalancer::saving_s(std::span<const double> loads, double critical_s) const {
  const std::vector<double> times = placement_.times(capacities_, loads);
  const auto straggling = Straggling::fit(times, critical_s);
  return straggling.slowest(times) - straggling.slowest(trial_.proposal.times(capacities_, loads));
}

bool Rebalancer::has_shifted() const {
  return trial_.epochs > 0 && trial_.proposal.imbalance(capacities_, trial_.recent) >
                                  kShiftMax * trial_.proposal.imbalance(capacities_, trial_.loads);
}

std::optional<Placement> Rebalancer::observe(std::span<const EpochCosts> costs, const Outlook& outlook) {
  const double wall_s = std::ranges::max(costs, {}, &EpochCosts::wall_s).wall_s;
  const bool stalled = wall_s > kStallFactor * std::exchange(last_wall_s_, wall_s);
  if (placement_.partitions == 1 || stalled) return std::nullopt;
  const std::vector<double> loads = loads_in(costs);
  if (std::ranges::max(loads) <= 0) return std::nullopt;
  if ((settled_s_ += wall_s) > kSettledMoves * outlook.move_s) patience_ = 1;

  for (size_t id = 0; id < loads.size(); ++id)
    trial_.recent[id] = kRecentMemory * trial_.recent[id] + loads[id];
  if (has_shifted()) {
    begin_trial();
    trial_.recent = loads;
  }
  const double kept = std::exp(-wall_s / (kMemoryMoves * outlook.move_s));
  for (size_t id = 0; id < loads.size(); ++id) trial_.loads[id] = kept * trial_.loads[id] + loads[id];
  for (size_t id = 0; id < costs.size(); ++id)
    trial_.packets[id] = kept * trial_.packets[id] + costs[id].packets;
  trial_.saved_s = kept * trial_.saved_s + saving_s(loads, costs.front().critical_s);
  trial_.wall_s = kept * trial_.wall_s + wall_s;
  ++trial_.epochs;

  const bool has_paid = trial_.epochs >= kTrialEpochsMin && trial_.saved_s >= patience_ * outlook.move_s &&
                        outlook.left_s * trial_.saved_s / trial_.wall_s >= kRepaymentsMin * outlook.move_s;
  if (has_paid || std::has_single_bit(trial_.epochs) || trial_.epochs % kRenewEpochs == 0) {
    learn_capacities();
    trial_.proposal = relieve(layout_, placement_, capacities_, trial_.loads);
  }
  if (!has_paid || trial_.proposal.owners == placement_.owners) return std::nullopt;
  placement_ = trial_.proposal;
  begin_trial();
  patience_ *= 2;
  settled_s_ = 0;
  return placement_;
}

}  // namespace slowlight::placement
