#include "engine/group_tuner.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "engine/grouping.hpp"
#include "supervisor/pack.hpp"

namespace slowlight {
namespace {

// A busy port handles about 12 packets in a pass. So this few make a task that is just worth its cost, and
// this many, or this much work, a batch that just stays within the second-level cache.
constexpr size_t kPortsMin = 16;
constexpr size_t kPortsMax = 256;
constexpr uint64_t kBatchNsMax = 200'000;

// Work W in n tasks takes about W / n + n times this. With horizons, they pass through the lock one by one.
constexpr uint64_t task_ns(Coupling coupling) { return coupling == Coupling::kByHorizons ? 8000 : 1000; }
constexpr uint64_t kHotNsMin = 50'000;

// Less than such a part of one thread's work keeps nobody waiting, however little the rest of its stage has.
constexpr uint64_t kHotPartsOfThread = 4;

// Groups of hosts are as small as is worth it, so that load moves in small parts and a group's hosts fit the
// cache together. Switches are a small part of the work, and have only so many unless the cache needs more.
constexpr size_t switch_groups_max(Coupling coupling) { return coupling == Coupling::kByHorizons ? 8 : 32; }

// The table of distances grows with the square of the groups.
constexpr size_t kGroupsPerStageMax = 256;

// In a band an idle group costs next to nothing, so there are enough for a load that only a few pods have.
constexpr size_t kBandGroupsPerThreadMax = 32, kBandGroupsPerStageMax = 4096;

// More threads with short tasks queue at the lock, so sparing it even a sixth of the tasks is worth a change.
constexpr unsigned kThreadsAtLockMax = 16;

constexpr auto kReviewPeriod = 4ms;
constexpr auto kLongPeriodMin = 40ms;
constexpr int kLongPeriodCosts = 30;

// Work that is not repeated, such as loading programs, says nothing about the passes to come.
constexpr uint64_t kLongPeriodPasses = 8;

}  // namespace

size_t groups_when_busy(Stage stage, size_t ports, unsigned threads, Coupling coupling) {
  if (ports == 0) return 0;
  const size_t groups_max = coupling == Coupling::kByBands
                                ? std::min(kBandGroupsPerThreadMax * threads, kBandGroupsPerStageMax)
                                : kGroupsPerStageMax;
  if (stage != Stage::kHost) {
    const size_t for_cache = (ports - 1) / kPortsMax + 1;
    const size_t for_threads =
        std::min<size_t>({threads, switch_groups_max(coupling), (ports - 1) / kPortsMin + 1});
    return std::min(std::max(for_cache, for_threads), groups_max);
  }
  const size_t per_thread = std::min(supervisor::packs_per_thread(ports, threads), groups_max / threads);
  return std::min(std::max<size_t>(per_thread, 1) * threads, ports);
}

GroupTuner::GroupTuner(const Grouping& grouping, unsigned threads, Clock::duration cost)
    : grouping_(grouping),
      threads_(threads),
      long_period_(std::max<Clock::duration>(kLongPeriodMin, kLongPeriodCosts * cost)),
      next_review_(Clock::now() + kReviewPeriod),
      next_long_review_(Clock::now() + long_period_),
      long_ns_(grouping.size()),
      was_hot_(grouping.size()) {
  if (grouping.coupling() != Coupling::kByHorizons) return;  // each horizon is a pass
  for (GroupId group = 0; group < grouping.size(); ++group) {
    const Duration delay = std::min(std::ranges::min(grouping.distances_to(grouping[group].unit)),
                                    grouping[group].feed_delay_min);
    stages_[static_cast<size_t>(grouping[group].stage)].gap = delay / 2;
  }
}

std::optional<GroupCounts> GroupTuner::note(uint32_t group, VirtualTime horizon, uint64_t took_ns,
                                            Clock::time_point now) {
  StageLoad& load = stages_[static_cast<size_t>(grouping_[group].stage)];
  load.ns += took_ns;
  long_ns_[group] += took_ns;
  if (horizon > load.front + load.gap) {
    load.front = horizon;
    ++load.passes;
  }
  if (now < next_review_) return std::nullopt;
  next_review_ = now + kReviewPeriod;
  if (std::optional<GroupCounts> finer = review()) return finer;
  if (now < next_long_review_ || load.long_passes < kLongPeriodPasses) return std::nullopt;
  next_long_review_ = now + long_period_;
  return review_long();
}

size_t GroupTuner::wanted(size_t stage) const {
  const uint64_t pass_ns = stages_[stage].ns / std::max<uint64_t>(stages_[stage].passes, 1);
  const auto for_threads = static_cast<size_t>(std::sqrt(pass_ns / task_ns(grouping_.coupling())));
  const bool hosts = stage == static_cast<size_t>(Stage::kHost);
  const size_t groups =
      std::max(hosts ? for_threads : std::min<size_t>(for_threads, threads_), pass_ns / kBatchNsMax);
  // Half of what a busy network needs is already most of its work, and those groups fit its racks and pods.
  const size_t when_busy = grouping_.stage(stage).groups_when_busy;
  return 2 * groups >= when_busy || grouping_.coupling() == Coupling::kByBands ? when_busy
                                                                               : std::max<size_t>(groups, 1);
}

std::optional<GroupCounts> GroupTuner::review() {
  GroupCounts counts{.by_work = grouping_.by_work()};
  bool too_coarse = false;
  for (size_t stage = 0; stage < kStages; ++stage) {
    const Grouping::StageShape& shape = grouping_.stage(stage);
    const size_t groups = wanted(stage);
    // With room to spare, since work that has begun to grow tends to go on.
    counts.by_stage[stage] = std::min(std::max(groups + groups / 2, shape.groups), shape.groups_when_busy);
    too_coarse |= groups > shape.groups && groups >= std::min(2 * shape.groups, shape.groups_when_busy);

    StageLoad& load = stages_[stage];
    load.wanted_max = std::max(load.wanted_max, groups);
    load.long_ns += std::exchange(load.ns, 0);
    load.long_passes += std::exchange(load.passes, 0);
  }
  return too_coarse ? std::optional(counts) : std::nullopt;
}

// Whether the group alone keeps the others waiting, and splitting it would help. Without coupling, all stages
// run side by side.
bool GroupTuner::is_hot(uint32_t group) const {
  const auto stage = static_cast<size_t>(grouping_[group].stage);
  const StageLoad& load = stages_[stage];
  const size_t sharers = std::min<size_t>(threads_, load.wanted_max);
  if (sharers < 2) return false;
  const uint64_t total_ns = std::reduce(long_ns_.begin(), long_ns_.end());
  const uint64_t all_ns = grouping_.coupling() == Coupling::kNone ? total_ns : load.long_ns;
  uint64_t limit_ns = 3 * all_ns / (2 * sharers);
  // A cut parts the hosts' processes for good, makes every group a task in every pass, and ends rack units.
  if (grouping_[group].stage == Stage::kHost && grouping_.coupling() == Coupling::kByHorizons) {
    if (grouping_.units().front().is_racks()) limit_ns = 2 * all_ns / sharers;
    limit_ns += sharers * task_ns(grouping_.coupling()) * load.long_passes;
  }
  const uint64_t run_ns_min = grouping_.coupling() == Coupling::kByBands ? kBatchNsMax : kHotNsMin;
  return grouping_[group].elements.size() > 1 && long_ns_[group] > limit_ns &&
         long_ns_[group] > run_ns_min * load.long_passes &&
         long_ns_[group] * threads_ * kHotPartsOfThread > total_ns;
}

std::optional<GroupCounts> GroupTuner::review_long() {
  GroupCounts counts;
  size_t groups_before = 0, groups_after = 0;
  for (GroupId group = 0; group < grouping_.size(); ++group) {
    // Twice running, since a group also looks hot when the kernel has put its thread aside.
    const bool hot = is_hot(group);
    if (hot && was_hot_[group]) counts.by_work.set(static_cast<size_t>(grouping_[group].stage));
    was_hot_[group] = hot;
  }
  for (size_t stage = 0; stage < kStages; ++stage) {
    StageLoad& load = stages_[stage];
    counts.by_stage[stage] = load.wanted_max;
    const Grouping::StageShape& shape = grouping_.stage(stage);
    groups_before += std::max(shape.groups, shape.groups_min);
    groups_after += std::max(load.wanted_max, shape.groups_min);
    load = {.front = load.front, .gap = load.gap};
  }
  std::ranges::fill(long_ns_, 0);
  const size_t units = grouping_.units().size();
  const bool is_crowded = threads_ > kThreadsAtLockMax && grouping_.coupling() == Coupling::kByHorizons &&
                          !grouping_.units().front().is_racks();
  // A cut by work makes up to twice the groups that are asked for, and the next one would too.
  const bool too_fine =
      2 * groups_after < units || (is_crowded && 6 * groups_after < 5 * std::min(units, groups_before));
  if (counts.by_work.none() && !too_fine) return std::nullopt;
  if (counts.by_work.any() && grouping_.coupling() == Coupling::kNone) counts.by_work.set();
  counts.by_work |= grouping_.by_work();
  return counts;
}

}  // namespace slowlight
