#include "sync/pacing/dilation.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/median.hpp"
#include "base/seconds.hpp"

namespace slowlight::pacing {
namespace {

constexpr double kHeadroom = 1.25;   // a new target lies this far above the need
constexpr double kDeadBand = 1.3;    // a raised target stays unless it can fall by this much, or all the way
constexpr size_t kCalmEpochs = 3;    // and unless this many epochs agree
constexpr size_t kRecentEpochs = 5;  // stalls are the rule if most of so many epochs miss
constexpr double kWindowBytesFree = 4096;  // so few are no strain on any NIC

auto total_bytes(const EpochCosts& costs) { return costs.bytes_sent + costs.bytes_received; }

// While one partition holds the pace the others wait for it in the exchange, so it alone knows the slack.
const EpochCosts& most_paced(std::span<const EpochCosts> costs) {
  return *std::ranges::max_element(costs, {}, &EpochCosts::pacing_s);
}

bool is_on_pace(std::span<const EpochCosts> costs) {
  return std::ranges::all_of(costs, &EpochCosts::on_pace);
}

}  // namespace

double median_latency(std::span<const EpochCosts> costs) {
  std::vector<double> latencies;
  for (const EpochCosts& part : costs) latencies.push_back(part.latency_s);
  return median(latencies);
}

Diagnosis diagnose(std::span<const EpochCosts> costs, const Holdups& holdups) {
  const auto busiest = std::ranges::max_element(costs, {}, &EpochCosts::compute_s);
  const auto loudest = std::ranges::max_element(costs, {}, total_bytes);
  Diagnosis parts{.pacing_s = most_paced(costs).pacing_s};
  double active_s = 0;
  for (const EpochCosts& part : costs) {
    parts.compute_s += part.compute_s / costs.size();
    active_s += (part.compute_s + part.exchange_s) / costs.size();
  }
  parts.imbalance_s = std::max(0.0, busiest->critical_s - parts.compute_s);
  const double exchange_s = std::max(0.0, active_s - parts.compute_s - parts.imbalance_s);
  parts.latency_s = exchange_s;
  if (total_bytes(*loudest) > kWindowBytesFree * loudest->windows) {
    parts.latency_s = std::min(exchange_s, loudest->windows * median_latency(costs));
  }
  parts.bandwidth_s = exchange_s - parts.latency_s;

  struct Cause {
    double seconds;
    const char* name;
    std::ptrdiff_t partition;
  };
  const std::ptrdiff_t most_work = busiest - costs.begin();
  const auto pausing = std::ranges::max_element(costs, {}, &EpochCosts::checkpoint_s);
  std::vector<Cause> causes = {{parts.compute_s, "compute", most_work},
                               {parts.imbalance_s, "imbalance", most_work},
                               {parts.latency_s, "exchange latency", most_work},
                               {parts.bandwidth_s, "bandwidth", loudest - costs.begin()},
                               {pausing->checkpoint_s, "checkpoint", pausing - costs.begin()}};
  for (const auto& [holdup, seconds] : holdups) {
    constexpr const char* kNames[] = {"worker disk", "output disk", "results", "standby"};
    causes.push_back(
        {seconds, kNames[holdup.kind], holdup.kind == Holdup::kWorkerDisk ? holdup.partition : most_work});
  }
  const Cause cause =
      is_on_pace(costs) ? Cause{0, "pacing", most_work} : std::ranges::max(causes, {}, &Cause::seconds);
  parts.limited_by = cause.name;
  parts.slowest = PartitionId(cause.partition);
  return parts;
}

Pace pace_of(std::span<const EpochCosts> costs, double virtual_s) {
  const Diagnosis parts = diagnose(costs);
  return {parts.compute_s / virtual_s, parts.imbalance_s / virtual_s, parts.latency_s / virtual_s,
          parts.bandwidth_s / virtual_s};
}

bool has_time_to_spare(std::span<const EpochCosts> costs) {
  return most_paced(costs).pacing_s > 0 && !most_paced(costs).is_raised;
}

std::optional<Evidence::Gain> Evidence::add(Gain gain, std::span<const EpochCosts> costs) {
  constexpr double kGainMin = 1.25;
  constexpr double kAgreeSeconds = 5;
  constexpr size_t kAgreeEpochs = 5;
  if (!(gain.factor >= kGainMin) || has_time_to_spare(costs) || said_) {
    gains_.clear();
    agreed_s_ = 0;
    return std::nullopt;
  }
  gains_.push_back(gain);
  agreed_s_ += costs.front().wall_s;
  if (agreed_s_ < kAgreeSeconds || gains_.size() < kAgreeEpochs) return std::nullopt;
  said_ = true;
  std::ranges::sort(gains_, {}, &Gain::factor);
  return gains_[gains_.size() / 2];  // which a stalled epoch cannot sway
}

std::optional<std::string> SizeAdvisor::observe(std::span<const EpochCosts> costs) {
  const Pace pace = pace_of(costs, 1);
  const auto count = static_cast<uint32_t>(costs.size());
  const auto seconds_on = [&](uint32_t fewer) {
    return (fewer == count ? pace : pace.scaled({count, 1.0 * count}, {fewer, 1.0 * fewer})).dilation();
  };
  size_t best = costs.size();
  for (size_t fewer = best / 2; fewer > 0; fewer /= 2) {
    if (seconds_on(fewer) < seconds_on(best)) best = fewer;
  }
  const auto gain = evidence_.add({seconds_on(count) / seconds_on(best), best}, costs);
  if (!gain) return std::nullopt;
  return fmt::format(
      "fewer machines would be faster: {} would run this about {:.1f} times as fast as {}, which mostly wait "
      "for each other. See `slowlight plan`.",
      gain->machines, gain->factor, costs.size());
}

std::optional<std::string> CausalAdvisor::observe(std::span<const EpochCosts> costs, double strides) {
  const Diagnosis parts = diagnose(costs);
  const double rest_s = parts.compute_s + parts.imbalance_s + parts.bandwidth_s;
  const auto gain = evidence_.add({(rest_s + parts.latency_s) / (rest_s + parts.latency_s / strides)}, costs);
  if (!gain) return std::nullopt;
  return fmt::format(
      "exchanges limit this run: `sync: causal` would need {:.0f} times fewer, and give the same results "
      "about {:.1f} times as fast.",
      strides, gain->factor);
}

void DilationController::observe(Duration length, std::span<const EpochCosts> costs) {
  if (wanted_ == 0 || length <= Duration::zero()) return;
  const double latency_s = std::ranges::max_element(costs, {}, &EpochCosts::latency_s)->latency_s;
  earlier_exchange_s_ = last_exchange_s_ > 0 ? last_exchange_s_ : latency_s;
  last_exchange_s_ = latency_s;
  const EpochCosts& pacer = most_paced(costs);
  // Only the windows count. A higher factor makes epochs shorter, so it cannot pay for what each epoch costs.
  const double busy_s = pacer.compute_s + pacer.exchange_s, length_s = to_seconds(length);
  const bool missed = !is_on_pace(costs);
  const bool stalled = missed && 2 * pacer.longest_s > busy_s - target_ * length_s;
  recent_.push_back({busy_s, length_s, missed});
  if (recent_.size() > kRecentEpochs) recent_.pop_front();

  if (const auto need = overload(stalled); need && *need * kHeadroom > target_) {
    target_ = *need * kHeadroom;
    recent_.clear();
  } else if (recent_.size() >= kCalmEpochs) {
    const auto calm = std::ranges::max_element(recent_.end() - kCalmEpochs, recent_.end(), {}, &Epoch::need);
    const double enough = calm->need() * kHeadroom;
    if (enough <= wanted_ || enough * kDeadBand <= target_) target_ = std::max(wanted_, enough);
  }
}

// The factor that the load needs, if the latest epoch shows that it is too much.
std::optional<double> DilationController::overload(bool stalled) const {
  if (!recent_.back().missed) return std::nullopt;
  if (!stalled) return recent_.back().need();
  if (2 * std::ranges::count(recent_, true, &Epoch::missed) <= std::ptrdiff_t{kRecentEpochs})
    return std::nullopt;
  // The longest is left out: it may be a pause among the stalls of a busy machine.
  const Epoch& longest = *std::ranges::max_element(recent_, {}, &Epoch::busy_s);
  Epoch misses;
  for (const Epoch& epoch : recent_) {
    if (!epoch.missed || &epoch == &longest) continue;
    misses.busy_s += epoch.busy_s;
    misses.length_s += epoch.length_s;
  }
  return misses.need();
}

}  // namespace slowlight::pacing
