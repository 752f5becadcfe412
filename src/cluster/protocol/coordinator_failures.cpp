// What has gone wrong, and whether to try again.
#include <algorithm>

#include "cluster/protocol/coordinator.hpp"

namespace slowlight {
namespace {

using Kind = message::Trouble::Kind;
using Status = Outcome::Status;

// After one worker says that another is out of reach: time for the rest to say which of the two it is.
constexpr WallDuration kInquiry = 1s;

}  // namespace

void Coordinator::on_resumed() {
  const auto launch = settings_.calendar - (executor_.now() - settings_.launched);
  recoveries_.on_resumed(settings_.recoveries, settings_.interregnum ? 0s : launch - settings_.last_commit);
  if (history().epochs.empty()) return;
  checkpoints_.expect_stop_after(history().epochs.back().spent.wall_s / recoveries_.count());
  if (!settings_.own_depot) return;
  replay_notes_.emplace(history(), *settings_.own_depot->disk, executor_).load([this](const auto& noted) {
    const bool had_any = checkpoints_.has_any();
    for (const Checkpoint& checkpoint : noted) checkpoints_.inherit(checkpoint);
    if (!had_any && checkpoints_.has_any()) regather();  // to ask the depots too
  });
}

// In any other roll call the failure has been counted, or nothing has run yet.
bool Coordinator::needs_in_move(WorkerId worker) const {
  return phase_ == Phase::kGathering && has_run_ && !recoveries_.is_under_way() &&
         workers_.members().at(worker).partition;
}

void Coordinator::on_unanswered(WorkerId worker, const std::string& what, WallDuration unnoticed) {
  if (!needs_in_move(worker)) return services_.log.notify(last_cause_ = what);
  suspect(what, true, unnoticed, workers_.members().at(worker).partition);
  recover();
}

void Coordinator::note_dropout(WorkerId worker) {
  if (workers_.note_dropout(worker, first_rest()))
    services_.log.notify(workers_.name(worker) + " keeps dropping out, so the others go first for a while");
}

// The exchanges stop the others only for a worker that is in them. A silence of all is most likely the
// coordinator's own, and says nothing against those that are heard again last.
void Coordinator::freeze_for_silent(WallDuration elapsed) {
  const bool are_all_quiet =
      std::ranges::all_of(workers_.usable(), [this](WorkerId worker) { return pool_.is_quiet(worker); });
  bool freezes = is_hindered_;
  for (auto& [worker, member] : workers_.members()) {
    member.shares_silence = pool_.is_quiet(worker) && (member.shares_silence || are_all_quiet);
    if (!member.partition || pool_.silence(worker) <= silence_that_freezes(settings_.policy.failure_timeout))
      continue;
    freezes = true;
    if (phase_ == Phase::kRunning && !are_all_quiet) epochs_.on_frozen_for(*member.partition, elapsed);
  }
  for (const auto& [worker, member] : workers_.members())
    pool_.freeze(worker, freezes && member.partition && is_given_out());
}

std::string Coordinator::describe_silence(WorkerId worker) const {
  return fmt::format("{} has been silent for {:.1f} s, so the run goes on without it", workers_.name(worker),
                     to_seconds(pool_.silence(worker)));
}

// Waiting until that has cost as much as going on would loses at most twice what foresight could. The silent
// workers stay members until the timeout, and the roll call that awaits them fences them if they wake.
// Work that has failed since the last progress gets the whole timeout, as it may be what stalls its machines.
void Coordinator::pass_over_silent() {
  const RunPolicy& policy = settings_.policy;
  if (!has_run_ || !policy.recover || !may_advance()) return;
  const WallDuration slack = silence_max(policy.failure_timeout) - policy.failure_timeout;
  const WallDuration patience = std::max(policy.pause_max, policy.failure_timeout / 5) + slack;
  const placement::Placement& placement = assignment_.division().placement;
  std::set<WorkerId> silent;
  std::vector<WorkerId> overdue;
  WallDuration waited{};
  for (const auto& [worker, member] : workers_.members()) {
    if (!pool_.is_quiet(worker)) continue;
    silent.insert(worker);
    if (!member.partition || member.is_passed_over || pool_.silence(worker) <= patience) continue;
    if (member.shares_silence) return;
    if (can_vacate(*member.partition)) return vacate(worker, describe_silence(worker));
    if (attempts_.has_failed(placement, *member.partition)) return;
    overdue.push_back(worker);
    waited = std::max(waited, pool_.silence(worker));
  }
  if (overdue.empty() || !is_quicker_without(silent, waited)) return;

  const bool is_failure = phase_ != Phase::kGathering || needs_in_move(overdue.front());
  for (const WorkerId worker : overdue) {
    RunWorkers::Member& member = workers_.members().at(worker);
    const std::string what = describe_silence(worker);
    member.is_passed_over = member.is_quiet = true;
    note_dropout(worker);
    if (is_failure && worker == overdue.front()) {
      suspect(what, true, waited, member.partition);
      recover();
      if (phase_ >= Phase::kEnding) return;
    } else {
      services_.log.notify(what);
      attempts_.charge(placement, member.partition);
    }
  }
  gathering_.expect_no_return();
}

// To get back to where the run stands. In a recovery's roll call that is only its newest checkpoint.
bool Coordinator::is_quicker_without(const std::set<WorkerId>& silent, WallDuration waited) const {
  const auto held = std::max(checkpoints_.newest_held(workers_, checkpoint_copier_.holders(), silent),
                             checkpoint_copier_.whole_without(silent));
  const bool is_restarting = phase_ == Phase::kGathering && recoveries_.is_under_way();
  const size_t until = is_restarting ? checkpoints_.newest().value_or(CheckpointId{}).epoch : SIZE_MAX;
  double restore_s = is_restarting ? 0 : assignment_.restore_s();
  if (phase_ == Phase::kStarting)  // only what had been done of it is lost
    restore_s = std::clamp(to_seconds(executor_.now() - waited - assignment_.given_out()), 0.0, restore_s);
  double left_s = to_seconds(waited) - restore_s;
  const Epochs& epochs = history().epochs;
  for (size_t epoch = held ? held->epoch : 0;
       epoch < std::min(until, epochs.size()) && epochs[epoch].end <= reached() && left_s > 0; ++epoch)
    left_s -= epochs[epoch].timing.wall_s;
  return left_s > 0;
}

// If this failure could end the run, or take a worker that it cannot do without.
bool Coordinator::part_hosts_at_last(WorkerId worker, bool is_lost) {
  const bool is_last = (has_no_others_ || workers_.usable().size() == 1) &&
                       workers_.members().at(worker).strikes + 1 >= RunWorkers::kStrikesMax;
  return has_run_ && (moves_.is_parting() || attempts_.has_one_try_left() || is_last) &&
         moves_.part_hosts(worker, is_lost);
}

// A worker that the kernel kills looks like any other that is lost. But its memory was nearly full, or new
// work fails again at the same place. Returns whether its share is to blame, and so the run waits for it:
// fewer workers would only be killed in turn, and never all be there at once.
bool Coordinator::blame_share_of_lost(WorkerId worker, PartitionId partition) {
  if (!settings_.policy.recover || phase_ == Phase::kGathering) return false;
  const bool is_untried =
      !has_run_ || (phase_ == Phase::kSuspecting ? attempts_.was_in_new_work()
                                                 : phase_ == Phase::kRunning && epochs_.is_in_new_work());
  const bool is_tight = services_.partitioner.is_tight(partition);
  const bool come_back = workers_.has_any_restarted();
  const bool recurs =
      attempts_.has_any_failed() && (is_untried || is_tight || (come_back && phase_ != Phase::kStarting));
  if (!recurs && !is_tight) return false;
  if ((is_tight || come_back || moves_.is_spread()) && part_hosts_at_last(worker, /*is_lost=*/true)) {
    workers_.recall_dropouts();
    gathering_.await_all_for(4 * settings_.policy.failure_timeout);
    return true;
  }
  const bool is_widened = moves_.widen(worker, assignment_.team(), RunWorkers::Recall::kNobody);
  const bool was_short_handed = workers_.assigned().size() < moves_.workers_wanted();
  if (!recurs || !settings_.borrows ||
      !(is_widened || (was_short_handed && (is_tight || come_back || moves_.is_spread()))))
    return false;
  const auto earlier = attempts_.take_wait();
  if (!earlier) return false;
  workers_.recall_dropouts();  // whose losses may have had the same cause
  gathering_.await_all_for(settings_.policy.failure_timeout * (1 << 2 * *earlier));
  return true;
}

void Coordinator::on_lost(WorkerId worker, const std::string& cause, WallDuration silence) {
  const std::string what = fmt::format("lost {}: {}", workers_.name(worker), cause);
  const std::optional<PartitionId> assigned = workers_.members().at(worker).partition;
  if (assigned && can_vacate(*assigned)) {
    vacate(worker, what);
    return workers_.remove(worker);
  }
  const bool is_failure = phase_ == Phase::kGathering ? needs_in_move(worker) : assigned.has_value();
  bool is_excused = false;
  // In a roll call the way that was just chosen has yet to be tried, and now cannot be among so many.
  if (is_failure || phase_ == Phase::kGathering) moves_.allow_tries_again();
  if (is_failure && phase_ < Phase::kEnding) {
    is_excused = blame_share_of_lost(worker, *assigned);
    if (!is_excused) note_dropout(worker);
  }
  workers_.remove(worker);
  if (phase_ >= Phase::kEnding) return;
  if (assigned && phase_ == Phase::kGathering && recoveries_.is_under_way()) {
    recoveries_.on_failure(silence, false);
    attempts_.charge(assignment_.division().placement, assigned);
  }
  if (!is_failure) return services_.log.notify(what);
  suspect(what, true, silence, assigned);
  if (is_excused) attempts_.on_lesson();
  recover();
}

void Coordinator::on_trouble(WorkerId worker, const message::Trouble& trouble) {
  const std::string what = fmt::format("{}: {}", workers_.name(worker), trouble.text);
  if (trouble.kind == Kind::kModel) return end({Status::kAborted, what});
  const bool is_cut = trouble.kind == Kind::kUnreachable;
  const bool is_machines = trouble.kind == Kind::kMachine || trouble.kind == Kind::kUnfit;
  if ((is_cut || is_machines) && undo_move(worker, trouble)) return;
  if (is_cut && stay_with_checkpoint(worker, trouble.peer)) return;
  // A share may be too large while workers are away.
  const bool is_lesson =
      is_cut ? prober_.on_unreachable(worker, trouble.peer)
             : is_machines && awaits_return() && workers_.assigned().size() < moves_.workers_wanted();
  if (is_cut) checkpoint_copier_.note_unreachable(trouble.peer);
  RunWorkers::Member& member = workers_.members().at(worker);
  if (is_machines && phase_ != Phase::kGathering && settings_.policy.recover &&
      (part_hosts_at_last(worker, /*is_lost=*/false) ||
       moves_.widen(worker, assignment_.team(), RunWorkers::Recall::kAll))) {
    suspect(what, true, 0s, member.partition);
    attempts_.on_lesson();
    return recover();
  }
  if (trouble.kind == Kind::kMachine) ++member.strikes;
  if (trouble.kind == Kind::kUnfit) member.strikes = RunWorkers::kStrikesMax;
  const bool is_out = member.strikes >= RunWorkers::kStrikesMax;
  if ((is_out && is_machines) || phase_ == Phase::kGathering) leave_out(worker, trouble.text);

  // A run that is resumed goes on without it, as it would have done.
  const bool needs_one = moves_.chooses_size() || (settings_.resumed && settings_.borrows);
  if (is_out && !has_run_ && workers_.usable().size() < (needs_one ? 1 : moves_.workers_wanted()))
    return end({Status::kRefused, what});
  if (phase_ == Phase::kGathering) {  // it cannot even look at its disk
    member.inventory.emplace();
    on_unanswered(worker, what, 0s);
  } else if (trouble.kind == Kind::kBadCheckpoint) {
    if (assignment_.checkpoint()) checkpoints_.condemn(*assignment_.checkpoint());
    services_.log.notify(what + "; falling back to an earlier state");
    call_roll();
  } else {
    suspect(what, trouble.kind != Kind::kLinkBroken, is_cut ? settings_.policy.failure_timeout : 0s,
            is_machines ? member.partition : std::nullopt);
    if (is_lesson) attempts_.on_lesson();
    if (is_machines) recover();
  }
}

void Coordinator::on_failed_audit(VirtualTime epoch_end, const std::string& objection) {
  const std::string what = fmt::format("the audit failed at {}: {}", show_instant(epoch_end), objection);
  const auto distrusted = failed_audits_.on_failure(epoch_end, assignment_.first_epoch(), history().end());
  if (!distrusted) {
    return end(
        {Status::kFailed,
         what + ". It has failed in every attempt, also from time zero, so this is a bug in Slowlight, or a "
                "machine's memory is faulty. The results end before that epoch.",
         /*keeps_state=*/true});
  }
  checkpoints_.condemn_from(*distrusted);
  suspect(what, true, 0s);
  attempts_.on_lesson();
  recover();
}

// A move is undone if a worker that it has brought in cannot do the work. Those that had it are still there.
bool Coordinator::undo_move(WorkerId worker, const message::Trouble& trouble) {
  const auto newcomer = workers_.on_trial(worker, trouble.peer);
  if (!newcomer || !is_given_out() || recoveries_.is_under_way()) return false;
  last_cause_ = fmt::format("{}: {}", workers_.name(worker), trouble.text);
  services_.log.notify(fmt::format("{}; going on without {}", last_cause_, workers_.name(*newcomer)));
  leave_out(*newcomer, trouble.text);
  workers_.members().at(*newcomer).exclusion.is_for_cut = trouble.kind == Kind::kUnreachable;
  call_roll();
  return true;
}

// In a sweep the scheduler decides when a machine is tried again.
void Coordinator::leave_out(WorkerId worker, const std::string& complaint) {
  RunWorkers::Member& member = workers_.members().at(worker);
  member.strikes = RunWorkers::kStrikesMax;
  member.complaint = complaint;
  const uint32_t among = phase_ == Phase::kGathering ? UINT32_MAX : workers_.assigned().size();
  if (!settings_.borrows) return;
  workers_.exclude(worker, among, first_rest());
  member.exclusion.was_short_handed = among < moves_.workers_wanted();
}

// Which of them are waited for, and which may work again. A move that has enough others has no time for a
// spare whose disk does not answer.
void Coordinator::review_spares() {
  const auto is_prompt = [this](WorkerId worker) { return !pool_.is_quiet(worker, pool_.quiet_after()); };
  const bool is_moving = (moves_.wants_move() || leavers_.has_any()) && !recoveries_.is_under_way();
  const bool has_enough =
      is_moving && std::ranges::count_if(workers_.usable(), is_prompt) >= moves_.workers_wanted();
  const WallDuration disk_patience = has_enough ? pool_.quiet_after() : settings_.policy.failure_timeout;
  checkpoint_copier_.set_disk_patience(disk_patience);
  for (auto& [worker, member] : workers_.members())
    member.is_quiet =
        has_run_ && (!member.partition || member.is_passed_over) && pool_.is_quiet(worker, disk_patience);
  if (!has_run_) return;
  for (const WorkerId worker : workers_.pardon(moves_.workers_wanted(), recoveries_.is_under_way()))
    services_.log.notify(workers_.name(worker) + " was left out, and may now be tried again");
}

// If the output disk is full too, the lack says nothing against the worker.
void Coordinator::check_room_for(WorkerId worker) {
  auto reply = std::make_shared<message::RoomChecked>();
  executor_.run(
      JobQueue::kCommit,
      [this, reply, may_wait = has_run_] { reply->was_full = may_wait && settings_.await_room(); },
      [this, reply, worker, incarnation = incarnation_](const JobResult& result) {
        if (result.error) return end({Status::kAborted, describe_own(result.error)});
        if (workers_.members().contains(worker)) pool_.send(worker, {incarnation, *reply});
      });
}

// A broken link is often only the first sign of a lost worker, which is then the cause to name.
void Coordinator::suspect(const std::string& what, bool is_cause, WallDuration unnoticed,
                          std::optional<PartitionId> culprit) {
  if (phase_ != Phase::kSuspecting || is_cause) std::tie(last_cause_, culprit_) = std::tie(what, culprit);
  recoveries_.on_failure(unnoticed, is_given_out());
  if (phase_ == Phase::kSuspecting) return;
  attempts_.on_failure(phase_ == Phase::kRunning && epochs_.is_in_new_work());
  if (phase_ == Phase::kRunning) checkpoints_.on_failure_at_work();
  phase_ = Phase::kSuspecting;
  suspected_for_ = {};
  abandon_incarnation();
}

void Coordinator::recover_after_inquiry() {
  if (suspected_for_ >= std::min(kInquiry, settings_.policy.failure_timeout / 2)) recover();
}

void Coordinator::recover() {
  if (!settings_.policy.recover) return end({Status::kAborted, last_cause_});
  attempts_.charge(assignment_.division().placement, culprit_);
  if (attempts_.is_hopeless()) {
    return end({Status::kAborted, fmt::format("the run fails again and again at {}; the last time, {}",
                                              show_instant(history().end()), last_cause_)});
  }
  services_.log.notify(last_cause_);
  recoveries_.on_new_attempt();
  commit_copier_.doubt_all();
  epochs_.on_recovery();
  moves_.on_failure();
  call_roll();
}

// A machine that comes back late may bring the missing part of a checkpoint far ahead of the replay.
void Coordinator::restart_if_shorter(const char* news) {
  if (!is_given_out() || !epochs_.has_replay_left()) return;
  const auto best =
      checkpoints_.best(workers_, checkpoint_copier_.holders(), assignment_.division().placement);
  const double restart_s = assignment_.restore_s() + to_seconds(Gathering::kPatience);
  if (!best || epochs_.replay_s_until(best->id.epoch) <= restart_s || !attempts_.take_short_cut()) return;
  services_.log.notify(fmt::format("{} a newer checkpoint", news));
  recoveries_.on_short_cut();
  call_roll(/*asks_depots_afresh=*/false);  // or the slow answer that led here would be late again
}

}  // namespace slowlight
