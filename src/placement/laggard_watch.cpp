#include "placement/laggard_watch.hpp"

#include <algorithm>
#include <utility>

#include "base/median.hpp"
#include "placement/slowness.hpp"

namespace slowlight::placement {
namespace {

// The machine is this many times as slow as the others, and the spare that much faster. Less is left to the
// rebalancer.
constexpr double kLagMin = 1.6;
constexpr uint32_t kLaggingEpochsMin = 3;
constexpr double kChangeRepaymentsMin = 2;

constexpr double kPatiencePerChange = 4;
constexpr double kPatiencePerEvenEpoch = 0.9;

}  // namespace

std::optional<PartitionId> LaggardWatch::observe(std::span<const EpochCosts> costs, const Machines& machines,
                                                 const Rebalancer::Outlook& outlook) {
  if (costs.size() == 1) return std::nullopt;
  std::vector<double> times, work, packets;
  for (size_t id = 0; id < costs.size(); ++id) {
    times.push_back(costs[id].compute_s);
    work.push_back(costs[id].compute_s * machines.claimed[id]);
    packets.push_back(static_cast<double>(costs[id].packets));
  }
  std::vector<double> slowness = infer_slowness(work, machines.expected_load, packets);
  const auto worst = static_cast<uint32_t>(std::ranges::max_element(slowness) - slowness.begin());
  const double own = slowness[worst], claimed = machines.claimed[worst],
               spare = machines.spare.value_or(claimed);
  slowness.erase(slowness.begin() + worst);
  const double lag = own / median(slowness), speed_up = lag * spare / claimed;
  if (lag < kLagMin) patience_ = std::max(1.0, patience_ * kPatiencePerEvenEpoch);
  if (std::min(lag, speed_up) < kLagMin) {
    suspect_ = {};
    return std::nullopt;
  }
  if (suspect_.partition != worst) suspect_ = {PartitionId(worst)};

  // It keeps the others waiting, or else they have taken work off it that the spare would take back.
  double capacity = claimed / lag - claimed;
  for (const double each : machines.claimed) capacity += each;
  const double slowest_s = std::ranges::max(times);
  times[worst] /= speed_up;
  const double with_spare_s =
      std::min(std::ranges::max(times), slowest_s * capacity / (capacity + spare - claimed / lag));
  // Its part of each exchange is slow too, and may be the larger.
  const double share = 1 - with_spare_s / slowest_s;
  // One long pause must not count for more than an epoch of steady slowness could.
  suspect_.saved_s +=
      std::min(share * (costs[worst].compute_s + costs[worst].exchange_s), outlook.move_s / 2);
  suspect_.is_named = ++suspect_.epochs >= kLaggingEpochsMin &&
                      suspect_.saved_s >= patience_ * outlook.move_s &&
                      share * outlook.left_s >= kChangeRepaymentsMin * outlook.move_s;
  return suspect_.is_named ? std::optional(suspect_.partition) : std::nullopt;
}

bool LaggardWatch::restart() {
  if (suspect_.is_named) patience_ *= kPatiencePerChange;
  return std::exchange(suspect_, {}).epochs > 0;
}

}  // namespace slowlight::placement
