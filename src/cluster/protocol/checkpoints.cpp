#include "cluster/protocol/checkpoints.hpp"

#include <algorithm>
#include <cmath>

#include "base/check.hpp"
#include "base/seconds.hpp"

namespace slowlight {
namespace {

// The share of the run is the least of these that leaves no more than its time to replay. The promises are 2
// and 4%, and the rest is for costs that are not measured, such as cold caches.
struct Spacing {
  double work_per_cost;
  double replay_s;
};
constexpr Spacing kSpacings[] = {{60, 3}, {26, INFINITY}};
constexpr double kIntervalSecondsMin = 2;

// The load may have risen, or a machine paused, just as the copies were made.
constexpr double kDragPerCostMax = 6, kDragIntervalSecondsMax = 60;

// However dear they are, a run that keeps being stopped must keep most of what each stint has done.
constexpr double kCheckpointsPerStint = 3;

// A commit takes some milliseconds, however short its epoch.
constexpr double kEpochSecondsMin = 0.1;

// Work in the background holds up one thread at a time, and the others then wait for that one.
constexpr double kDelayPerWork = 2;

// Until one has been timed: how much of a worker's memory one thread saves in a second.
constexpr double kBytesPerSecond = 600e6;

// If the newer is damaged there is still the older.
constexpr size_t kKept = 2;

struct CopyHolder {
  const MachineInfo& machine;
  std::optional<WorkerId> member;  // unless it is another run's
};
using Holders = std::map<PartitionId, std::vector<CopyHolder>>;  // by part

// One worker for each disk. Those with partitions come first, since the others may be out of reach, and
// silent ones last.
Holders holders_of(CheckpointId id, const RunWorkers& workers, std::span<const RunWorkers::Member> depots,
                   const std::set<WorkerId>& absent = {}) {
  Holders holders;
  std::set<DiskId> disks;
  const auto add = [&](const RunWorkers::Member& member, std::optional<WorkerId> worker) {
    if (worker && absent.contains(*worker)) return;
    if (!member.inventory || !member.inventory->contains(id) || !disks.insert(member.machine.disk).second)
      return;
    for (const PartitionId part : member.inventory->at(id)) holders[part].push_back({member.machine, worker});
  };
  for (const WorkerId worker : workers.assigned()) {
    if (workers.members().contains(worker)) add(workers.members().at(worker), worker);
  }
  for (const auto& [worker, member] : workers.members()) {
    if (!member.is_quiet) add(member, worker);
  }
  for (const RunWorkers::Member& depot : depots) add(depot, std::nullopt);
  for (const auto& [worker, member] : workers.members()) add(member, worker);
  return holders;
}

std::optional<Checkpoints::Restore> plan_restore(const Checkpoint& checkpoint, Holders holders,
                                                 const RunWorkers& workers,
                                                 const placement::Placement& placement) {
  std::map<std::pair<PartitionId, PartitionId>, std::vector<ElementId>> moves;  // by new owner and part
  for (ElementId element = 0; element < placement.owners.size(); ++element) {
    moves[{placement.owners[element], checkpoint.parts.at(element)}].push_back(element);
  }
  Checkpoints::Restore restore{checkpoint.id, std::vector<std::vector<RestoreSource>>(placement.partitions)};
  for (auto& [move, elements] : moves) {
    const auto [owner, part] = move;
    const WorkerId reader = workers.assigned()[owner];
    RestoreSource source{.part = part, .elements = std::move(elements)};
    for (const CopyHolder& holder : holders[part]) {
      if (holder.machine.disk == workers.machine(reader).disk) {
        source.holders.insert(source.holders.begin(), kOwnDisk);
      } else if (!holder.member || !workers.has_outage(reader, *holder.member)) {
        source.holders.push_back(holder.machine.address);
      }
    }
    if (source.holders.empty()) return std::nullopt;
    restore.sources[owner].push_back(std::move(source));
  }
  return restore;
}

}  // namespace

Checkpoints::Checkpoints(const History& history, WallDuration interval)
    : run_(history.run.id), interval_s_(to_seconds(interval)), inherited_(history.epochs) {
  for (const Epochs::Outline& some : inherited_.outline()) {
    if (!history.unproven.empty() && *history.unproven.begin() < some.end) break;
    for (const CheckpointId id : some.checkpoints) valid_[id] = some.end - 1;
  }
}

Checkpoint Checkpoints::look_up(CheckpointId id) const {
  if (const auto* own = std::get_if<Checkpoint>(&valid_.at(id))) return *own;
  const Manifest manifest = inherited_[std::get<EpochNumber>(valid_.at(id))];
  return *std::ranges::find(manifest.checkpoints, id, &Checkpoint::id);
}

std::vector<Checkpoint> Checkpoints::kept() const {
  std::vector<Checkpoint> all;
  for (const CheckpointId id : kept_) {
    if (valid_.contains(id)) all.push_back(look_up(id));
  }
  return all;
}

void Checkpoints::start(const std::optional<CheckpointId>& restored) {
  making_.reset();
  std::erase_if(kept_, [&](CheckpointId id) { return !restored || id.epoch >= restored->epoch; });
  if (restored) kept_.push_back(*restored);
  keep_last(1);
  work_s_ = work_since_due_s_ = 0;
}

void Checkpoints::add_work(double wall_s, Duration length, std::span<const EpochCosts> costs,
                           std::span<const MachineInfo> machines) {
  work_s_ += wall_s;
  own_work_s_ += wall_s;
  work_since_due_s_ += wall_s;
  last_epoch_s_ = wall_s;
  const double length_s = to_seconds(length);
  if (!is_dragged_) {
    if (!making_ && length_s > 0) undragged_dilation_ = wall_s / length_s;
  } else if (are_apart(machines) && undragged_dilation_ > 0) {
    drag_s_ += wall_s - undragged_dilation_ * length_s;
  }
  is_dragged_ = making_.has_value();
  if (measured_) return;
  cost_s_ = 0;
  for (size_t i = 0; i < costs.size(); ++i)
    cost_s_ = std::max(cost_s_, costs[i].memory_bytes / kBytesPerSecond / std::max(machines[i].threads, 1U));
}

bool Checkpoints::is_time() const {
  if (interval_s_ > 0) return work_since_due_s_ >= interval_s_;
  double interval_s = kIntervalSecondsMin;
  for (const auto& [work_per_cost, replay_s] : kSpacings)
    interval_s = std::max(interval_s, std::min(cost_s_ * work_per_cost, replay_s));
  const double drag_s = std::min(drag_s_, kDragPerCostMax * cost_s_);
  interval_s = std::max(interval_s, std::min(kSpacings[1].work_per_cost * drag_s, kDragIntervalSecondsMax));
  const double stint_s = std::max(stint_s_, own_work_s_);
  interval_s = std::min(interval_s, std::max(kIntervalSecondsMin, stint_s / kCheckpointsPerStint));
  return work_since_due_s_ > 0 && work_since_due_s_ + last_epoch_s_ >= interval_s;
}

// Young's rule, less the checkpoint's own time, in which a failure loses the work too. That is at most half
// of the time between failures, so one is stored before the next.
double Checkpoints::prudent_interval_s() const {
  const double between_s = failures_.work_s_per_failure();
  if (interval_s_ > 0 || std::isinf(between_s)) return INFINITY;
  const double cost_s = std::min(cost_s_, between_s / 2);
  return std::sqrt(2 * cost_s * between_s) - cost_s;
}

bool Checkpoints::is_prudent(double epoch_s, bool ends_replay) const {
  const double interval_s = prudent_interval_s();
  if (making_ || std::isinf(interval_s)) return false;
  return work_s_ + epoch_s >= (ends_replay ? std::min(cost_s_, interval_s) : interval_s);
}

// A checkpoint is stored during the epoch after it, so an interval needs two.
double Checkpoints::epoch_s_max() const { return std::max(prudent_interval_s() / 2, kEpochSecondsMin); }

void Checkpoints::begin(CheckpointId id, uint32_t parts, bool is_extra) {
  CHECK(!making_ && (kept_.empty() || kept_.back().epoch < id.epoch));
  making_ = Making{.id = id, .copies = std::vector<uint8_t>(parts), .is_extra = is_extra};
  for (PartitionId part = 0; part < parts; ++part) making_->awaited.insert(part);
}

void Checkpoints::excuse(PartitionId part) { making_.value().awaited.erase(part); }

void Checkpoints::note_pause(double seconds) {
  if (making_) making_->pause_s = seconds;
  if (!making_ || !making_->is_extra) work_since_due_s_ = 0;
  work_s_ = drag_s_ = 0;
}

bool Checkpoints::awaits_first_copy(const message::PartStored& stored) const {
  return making_ && making_->id == stored.checkpoint && stored.problem.empty() &&
         making_->copies.at(stored.part) == 0;
}

bool Checkpoints::on_stored(const message::PartStored& stored, bool can_copy) {
  if (!making_ || making_->id != stored.checkpoint || stored.part >= making_->copies.size()) return false;
  const bool first = making_->copies[stored.part]++ == 0;
  double& slowest_s = first ? making_->store_s : making_->copy_s;
  slowest_s = std::max(slowest_s, stored.cost_s);
  making_->lacks_part |= first && !stored.problem.empty();
  if (first && can_copy && stored.problem.empty()) return true;
  making_->awaited.erase(stored.part);
  return false;
}

void Checkpoints::on_valid(const Checkpoint& checkpoint) {
  valid_[checkpoint.id] = checkpoint;
  unrecorded_.insert(checkpoint.id);
  if (making_ && making_->id == checkpoint.id) making_->valid = true;
}

void Checkpoints::on_recorded(const Manifest& manifest) {
  for (const Checkpoint& checkpoint : manifest.checkpoints) unrecorded_.erase(checkpoint.id);
}

void Checkpoints::keep_last(size_t count) {
  if (kept_.size() <= count) return;
  std::optional<CheckpointId> recorded;
  for (const CheckpointId id : kept_) {
    if (!unrecorded_.contains(id)) recorded = id;
  }
  const CheckpointId first = kept_[kept_.size() - count];
  std::erase_if(kept_, [&](CheckpointId id) { return id < first && id != recorded; });
}

std::optional<message::Prune> Checkpoints::conclude() {
  if (!making_ || !making_->awaited.empty() || !making_->valid) return std::nullopt;
  const Making made = *std::exchange(making_, std::nullopt);
  // A copy costs its sender as much as its receiver.
  cost_s_ = made.pause_s + kDelayPerWork * (made.store_s + 2 * made.copy_s);
  measured_ = true;
  just_stored_ = made.lacks_part ? std::nullopt : std::optional(made.id);
  if (just_stored_) kept_.push_back(made.id);
  // After a failure, most likely of a full disk, make room for the next.
  keep_last(just_stored_ ? kKept : 1);
  // During a replay there may be later ones, whose missing parts can yet come back.
  std::erase_if(valid_, [&](const auto& entry) {
    return entry.first.epoch <= made.id.epoch && std::ranges::count(kept_, entry.first) == 0;
  });
  for (const CheckpointId id : kept_) CHECK(valid_.contains(id));  // or the workers would remove it
  message::Prune prune{run_, made.id};
  for (const auto& [id, checkpoint] : valid_) prune.kept.push_back(id);
  return prune;
}

std::optional<CheckpointId> Checkpoints::newest_held(const RunWorkers& workers,
                                                     std::span<const RunWorkers::Member> depots,
                                                     const std::set<WorkerId>& absent) const {
  for (auto entry = valid_.rbegin(); entry != valid_.rend(); ++entry) {
    const Holders holders = holders_of(entry->first, workers, depots, absent);
    if (!holders.empty() && std::ranges::all_of(look_up(entry->first).parts,
                                                [&](PartitionId part) { return holders.contains(part); }))
      return entry->first;
  }
  return std::nullopt;
}

std::optional<Checkpoints::Restore> Checkpoints::best(const RunWorkers& workers,
                                                      std::span<const RunWorkers::Member> depots,
                                                      const placement::Placement& placement) const {
  for (auto entry = valid_.rbegin(); entry != valid_.rend(); ++entry) {
    Holders holders = holders_of(entry->first, workers, depots);
    if (holders.empty()) continue;
    if (auto restore = plan_restore(look_up(entry->first), std::move(holders), workers, placement))
      return restore;
  }
  return std::nullopt;
}

}  // namespace slowlight
