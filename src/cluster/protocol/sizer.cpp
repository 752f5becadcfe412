// journal/choosing-the-size.md has the measurements behind these constants.
#include "cluster/protocol/sizer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/seconds.hpp"
#include "sync/pacing/dilation.hpp"

namespace slowlight {
namespace {

// A size is judged by the middle one of its latest epochs, once they are long enough. A gain so large that
// no noise explains it is taken sooner.
constexpr size_t kEpochsKept = 5;
constexpr double kSampleSeconds = 1.4;
constexpr double kPlainGain = 3;
constexpr double kGainMin = 1.12;

// A load that still rises this fast from one epoch to the next says little of what is to come.
constexpr double kRise = 1.3;
// A sample is not scaled further than this. Fewer packets than the next are no measure of the load at all.
constexpr double kLoadRatioMax = 4;
constexpr double kPacketsMin = 1000;

// The model may be wrong by this much in a size's favour, and less with each size that has been tried.
constexpr double kDoubt = 0.25;
// What a lone machine saves varies more. But from many machines, a wrong move to one is too dear to risk.
constexpr double kLoneDoubt = 0.7;
constexpr uint32_t kFewMachines = 16;

// Room for growth and for checkpoints. A run leaves a size sooner than it would fail there.
constexpr double kMemoryToEnter = 1.75;
constexpr double kMemoryToStay = 1.25;
constexpr double kMoveBytesPerSecond = 300e6;  // to or from one machine

// A run may end long before its `stop`, so it is not counted on to last much longer than it has.
constexpr double kLeftSecondsMin = 60;
constexpr double kLeftPerElapsed = 4;
// After the first few, moves take at most this share of the run, whatever the load does.
constexpr uint32_t kFreeMoves = 4;
constexpr double kMovingShareMax = 0.1;

double capacity_of(std::span<const MachineInfo> machines) {
  double threads = 0;
  for (const MachineInfo& machine : machines) threads += machine.threads;
  return std::max(threads, 1.0);
}

bool hold(std::span<const MachineInfo> machines, double memory_bytes) {
  const double each_thread = memory_bytes / capacity_of(machines);
  return std::ranges::all_of(machines, [&](const MachineInfo& machine) {
    return each_thread * machine.threads <= machine.memory_bytes;
  });
}

}  // namespace

Sizer::Sample Sizer::Sample::at_load_of(const Sample& now) const {
  const double ratio = std::max(now.packets, kPacketsMin) / std::max(packets, kPacketsMin);
  Sample scaled = *this;
  for (double* part : {&scaled.pace.compute, &scaled.pace.chance, &scaled.pace.bandwidth}) *part *= ratio;
  if (ratio > kLoadRatioMax || ratio < 1 / kLoadRatioMax) scaled.size = 0;
  return scaled;
}

std::set<size_t> Sizer::too_small(std::span<const MachineInfo> machines, double memory_bytes) {
  std::multimap<double, size_t> by_room;  // for each thread
  for (size_t at = 0; at < machines.size(); ++at)
    by_room.emplace(machines[at].memory_bytes / capacity_of(machines.subspan(at, 1)), at);
  std::set<size_t> left_out;
  double threads = capacity_of(machines);
  for (const auto& [room, at] : by_room) {
    if (room * threads >= kMemoryToEnter * memory_bytes) return left_out;
    left_out.insert(at);
    threads -= machines[at].threads;
  }
  return {};
}

void Sizer::restart() {
  is_warm_ = false;
  recent_.clear();
}

// From that size's own sample, or else from the nearest that knows what an exchange costs.
Sizer::Forecast Sizer::forecast(uint32_t size, const Sample& now, const Outlook& outlook) const {
  const auto distance = [size](const Sample& sample) {
    return std::pair(sample.size == 1 && size > 1, std::abs(std::log(1.0 * sample.size / size)));
  };
  Sample nearest = now;
  for (const auto& [tried, sample] : tried_) {
    const Sample scaled = sample.at_load_of(now);
    if (scaled.size > 0 && distance(scaled) < distance(nearest)) nearest = scaled;
  }
  const bool is_guess = nearest.size != size;
  double dilation = nearest.dilation();
  if (is_guess) {
    pacing::Size from{nearest.size, nearest.capacity}, to{size, capacity_of(outlook.machines.first(size))};
    if (std::min(size, nearest.size) > 1) {
      from.stride = outlook.stride_on(std::min<size_t>(nearest.size, outlook.machines.size()));
      to.stride = outlook.stride_on(size);
    }
    dilation = nearest.pace.scaled(from, to).dilation();
  }
  const bool is_next_to_lone = size == 1 && nearest.size <= kFewMachines;
  const double doubt = !is_guess ? 0 : is_next_to_lone ? kLoneDoubt : kDoubt / tried_.size();
  return {size, std::max(dilation / (1 + doubt), least_dilation_), doubt};
}

// Of all, the powers of two, which cut a tree tidily, and the fewest that hold the run.
std::optional<Sizer::Forecast> Sizer::fastest(const Sample& now, const Outlook& outlook,
                                              double memory_bytes) const {
  std::optional<Forecast> best;
  const uint32_t all = outlook.machines.size();
  for (uint32_t size = 1; size <= all; ++size) {
    if (best && size != all && !std::has_single_bit(size)) continue;
    if (size < all && !hold(outlook.machines.first(size), kMemoryToEnter * memory_bytes)) continue;
    if (size < all && size != now.size && !outlook.can_hold(size)) continue;
    const Forecast other =
        size == now.size ? Forecast{size, now.dilation() / kGainMin} : forecast(size, now, outlook);
    if (!best || other.dilation < best->dilation) best = other;
  }
  return best;
}

// A guess must also pay for the way back.
bool Sizer::pays(const Forecast& other, const Sample& now, const Outlook& outlook,
                 double memory_bytes) const {
  const double move_s = outlook.move_s + memory_bytes / std::min(other.size, now.size) / kMoveBytesPerSecond;
  if (moves_ >= kFreeMoves && (moves_ - kFreeMoves + 1) * move_s > kMovingShareMax * wall_s_) return false;
  const double left_s = std::min(to_seconds(outlook.left) * now.dilation(),
                                 std::max(kLeftSecondsMin, kLeftPerElapsed * wall_s_));
  const double gain_s = left_s * (1 - other.dilation / now.dilation());
  const double sure_gain_s = left_s * (1 - other.dilation * std::pow(1 + other.doubt, 2) / now.dilation());
  return sure_gain_s > move_s || gain_s > 2 * (2 * move_s + kSampleSeconds);
}

std::optional<Sizer::Choice> Sizer::observe(Duration length, std::span<const EpochCosts> costs,
                                            const Outlook& outlook) {
  wall_s_ += costs.front().wall_s;
  const uint32_t size = costs.size();
  if (!std::exchange(is_warm_, true) || length <= Duration::zero() || size > outlook.machines.size())
    return {};
  const double virtual_s = to_seconds(length);
  Sample latest{.size = size,
                .capacity = capacity_of(outlook.machines.first(size)),
                .pace = pacing::pace_of(costs, virtual_s),
                .wall_s = costs.front().wall_s};
  double memory_bytes = 0;
  for (const EpochCosts& part : costs) {
    latest.packets += part.packets / virtual_s;
    memory_bytes += part.memory_bytes;
  }
  const bool rises =
      !recent_.empty() && latest.packets > kRise * std::max(recent_.back().packets, kPacketsMin);
  if (recent_.size() == kEpochsKept) recent_.pop_front();
  recent_.push_back(latest);

  if (recent_.size() < 2) return {};
  std::vector<Sample> sorted(recent_.begin(), recent_.end());
  std::ranges::sort(sorted, {}, &Sample::dilation);
  const Sample now = sorted[(sorted.size() - 1) / 2];
  double sampled_s = 0;
  for (const Sample& sample : recent_) sampled_s += sample.wall_s;
  const bool is_settled = sampled_s >= kSampleSeconds || recent_.size() == kEpochsKept;
  tried_[size] = now;

  const bool is_steady = !rises && !pacing::has_time_to_spare(costs);
  std::optional<Choice> choice;
  if (const auto best = fastest(now, outlook, memory_bytes); best && best->size != size) {
    const double gain = now.dilation() / best->dilation;
    if (!hold(outlook.machines.first(size), kMemoryToStay * memory_bytes)) {
      choice = {best->size, "it needs their memory"};
    } else if (is_steady && gain >= (is_settled ? kGainMin : kPlainGain) &&
               pays(*best, now, outlook, memory_bytes)) {
      choice = {best->size, best->doubt > 0 ? "that should be faster"
                                            : fmt::format("that was {:.1f} times as fast", gain)};
    }
  }
  if (!choice) return {};
  ++moves_;
  return choice;
}

}  // namespace slowlight
