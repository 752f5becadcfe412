// Workers that the run goes on without, though nothing need be run again: those that give notice, those that
// are lost while they sit out, and newcomers that take too long to restore.
#include <algorithm>
#include <cmath>

#include "cluster/protocol/coordinator.hpp"

namespace slowlight {

// It stays a member, so that its checkpoint can be fetched.
void Coordinator::move_off(WorkerId worker) {
  if (phase_ >= Phase::kEnding || !workers_.members().contains(worker)) return;
  workers_.members().at(worker).strikes = RunWorkers::kStrikesMax;
  if (last_cause_.empty()) last_cause_ = "it has left " + workers_.name(worker);
  // A replay's epochs cannot be cut short, and it has nothing new to save.
  if (phase_ == Phase::kStarting || (phase_ == Phase::kRunning && epochs_.has_replay_left())) call_roll();
  if (phase_ == Phase::kRunning) moves_.want_move();
}

void Coordinator::on_notice(WorkerId worker) {
  if (phase_ >= Phase::kEnding || !leavers_.on_notice(worker) || !is_given_out()) return;
  last_cause_ = workers_.name(worker) + " gave notice";
  phase_ == Phase::kStarting ? call_roll() : epochs_.hurry_move();
}

// They go once those that stay hold every commit and the checkpoint. With nobody to take over, they leave the
// commits with the output folder and the checkpoint with a depot, since a launcher replaces only those that
// have gone.
void Coordinator::release_leavers() {
  if (commit_copier_.take_damage()) {
    services_.log.notify(
        "a commit is damaged in the output folder, so workers that gave notice stay with their copies until "
        "the run ends. `slowlight resume` mends it");
  }
  if (phase_ == Phase::kRunning && commit_copier_.is_done() && !checkpoint_copier_.is_copying() &&
      !checkpoint_copier_.needs_leavers())
    leavers_.release_spares();
  if (phase_ != Phase::kGathering) return;
  leavers_.release_those_of_shared_disks();
  if (!gathering_.is_patience_over() || !workers_.all_answered()) return;
  if (workers_.usable().empty() || history().epochs.empty()) release_last_leavers();
}

void Coordinator::release_last_leavers() {
  if (ledger_ == Ledger::kUnchecked) {
    ledger_ = Ledger::kBeingChecked;
    committer_.check_ledger([this, incarnation = incarnation_](bool is_whole) {
      if (incarnation == incarnation_) ledger_ = is_whole ? Ledger::kWhole : Ledger::kLacking;
    });
  }
  if (!checkpoint_copier_.tends_any()) {
    if (const auto held = checkpoints_.newest_held(workers_, checkpoint_copier_.holders()))
      checkpoint_copier_.renew(incarnation_, *held);
  }
  if (checkpoint_copier_.is_copying() || ledger_ == Ledger::kBeingChecked) return;
  const bool keeps_checkpoint =
      !checkpoint_copier_.needs_leavers() || checkpoint_copier_.shares_workers_disk();
  leavers_.release_all(ledger_ == Ledger::kLacking ? "commits" : keeps_checkpoint ? "" : "checkpoint");
}

// It sits out, and has handed on all that it had from its last epoch.
bool Coordinator::can_vacate(PartitionId partition) const {
  return phase_ == Phase::kRunning && settings_.policy.recover && !epochs_.needs(partition) &&
         !committer_.depends_on(partition) && !checkpoints_.awaits(partition);
}

// It counts as a recovery, which is only to make again the copies that the worker held.
void Coordinator::vacate(WorkerId worker, const std::string& what) {
  const PartitionId partition = workers_.members().at(worker).partition.value();
  services_.log.notify(what);
  services_.log.notify(fmt::format("worker {} sat out, so the run goes on from where it is", partition));
  note_dropout(worker);
  recoveries_.on_new_attempt();
  workers_.vacate(worker);
  spreader_->on_vacated(partition);
  checkpoint_copier_.on_vacated();
  commit_copier_.on_vacated(partition);
  committer_.replace_keepers(workers_.keepers());
}

// Only one that is new to the team is blamed, since the others' links have carried the run. It may merely
// have much to fetch, so each time it is waited for four times as long.
void Coordinator::pass_over_slow_newcomers() {
  constexpr double kPatiencePerRestore = 4;
  const RunPolicy& policy = settings_.policy;
  if (phase_ != Phase::kStarting || !assignment_.checkpoint() || !policy.rebalance || !settings_.borrows)
    return;
  const double waited_s = to_seconds(executor_.now() - assignment_.given_out());
  const double patience_s = std::max(to_seconds(policy.failure_timeout),
                                     kPatiencePerRestore * (assignment_.fetch_s() + assignment_.restore_s()));
  std::set<WorkerId> slow;
  for (const PartitionId partition : assignment_.fetching()) {
    const WorkerId worker = *slow.insert(workers_.assigned()[partition]).first;
    const RunWorkers::Member& member = workers_.members().at(worker);
    if (member.has_played || waited_s < patience_s * std::pow(4, member.exclusion.count)) return;
  }
  if (!slow.empty())
    pass_over(slow, "is slow",
              fmt::format("it has not fetched its part of the checkpoint in {:.0f} s", waited_s));
}

// Those that sat out needed no links, so all may have been cut off from the team since before its checkpoint.
// They may well be the larger side, but would have to replay.
bool Coordinator::stay_with_checkpoint(WorkerId worker, const std::string& peer) {
  if (phase_ != Phase::kStarting || !assignment_.checkpoint() || !settings_.borrows ||
      !settings_.policy.recover)
    return false;
  std::set<WorkerId> team, others;
  for (const WorkerId id : workers_.usable())
    (workers_.members().at(id).has_played ? team : others).insert(id);
  const auto is_either_end = [&](WorkerId id) {
    return id == worker || workers_.machine(id).address == peer;
  };
  return std::ranges::any_of(team, is_either_end) && std::ranges::any_of(others, is_either_end) &&
         checkpoints_.newest_held(workers_, checkpoint_copier_.holders(), team) < assignment_.checkpoint() &&
         pass_over(others, "may be cut off", "only the last team has the checkpoint");
}

// Unless the others cannot do without them.
bool Coordinator::pass_over(const std::set<WorkerId>& passed, std::string_view fault,
                            const std::string& complaint) {
  std::vector<MachineInfo> others;
  bool has_proven = false;
  for (const WorkerId worker : workers_.ranked()) {
    if (passed.contains(worker) || others.size() == moves_.workers_wanted()) continue;
    others.push_back(workers_.machine(worker));
    has_proven |= workers_.members().at(worker).is_proven;
  }
  if (!has_proven || !services_.partitioner.can_hold(others, 1) ||
      checkpoints_.newest_held(workers_, checkpoint_copier_.holders(), passed) < assignment_.checkpoint())
    return false;
  for (const WorkerId worker : passed) {
    services_.log.notify(
        fmt::format("{} {}, so the others go on without it: {}", workers_.name(worker), fault, complaint));
    leave_out(worker, complaint);
    workers_.members().at(worker).exclusion.is_for_cut = true;
  }
  recoveries_.on_short_cut();
  call_roll();
  gathering_.expect_no_return();
  return true;
}

}  // namespace slowlight
