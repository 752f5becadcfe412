#include "cluster/protocol/coordinator.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/random.hpp"
#include "cluster/protocol/understudies.hpp"

namespace slowlight {

using Status = Outcome::Status;

Coordinator::Coordinator(Settings settings, History committed, Disk& ledger, WorkerPool& pool,
                         Executor& executor, RunServices services)
    : settings_(std::move(settings)),
      pool_(pool),
      executor_(executor, [this] { release_if_quiet(); }),
      services_(services),
      committer_(std::move(committed), ledger, executor_, services_, *this),
      commit_copier_(history(), ledger, executor_, sender(), [this](size_t count) {
        services_.log.notify(fmt::format("{} committed segments have a second copy again", count));
      }) {
  if (!history().epochs.empty()) spent_ = history().epochs.back().spent;
  const std::optional<Interregnum>& interregnum = settings_.interregnum;
  if (interregnum && !history().is_complete())
    spent_.wall_s += to_seconds(settings_.launched - interregnum->last_commit);
  assignment_.set_origin({settings_.calendar - from_seconds(spent().wall_s)}, tenancy_);
  if (history().is_complete()) {
    settings_.launched = executor_.now();
    end({Status::kComplete, *history().epochs.back().ending});
    return;
  }
  pool_.hear_depots(*this, true);
  if (settings_.resumed) on_resumed();
  if (interregnum) recoveries_.on_failure(executor_.now() - interregnum->last_heard, false);
  call_roll();
}

Spent Coordinator::spent() const {
  return {wall_s(), spent_.setup_s,
          spent_.cpu_s + epochs_.workers_cpu_s() +
              (settings_.process_cpu_s ? settings_.process_cpu_s() : executor_.cpu_s())};
}

void Coordinator::tick(WallDuration elapsed) {
  if (phase_ >= Phase::kEnding) return;
  suspected_for_ += elapsed;
  if (phase_ == Phase::kRunning) epochs_.tick(elapsed);
  const std::vector<WorkerId> overdue = gathering_.tick(elapsed);
  borrow();
  freeze_for_silent(elapsed);
  pass_over_silent();
  if (phase_ >= Phase::kEnding) return;
  pass_over_slow_newcomers();
  review_spares();
  if (!committer_.awaits_standby()) commit_copier_.follow(workers_);
  const bool awaits_copies = checkpoints_.is_time() || moves_.wants_move() || leavers_.has_any();
  if (checkpoint_copier_.pass_over_slow(elapsed, phase_ == Phase::kRunning && awaits_copies)) go_on();
  if (checkpoint_copier_.follow_pool(incarnation_)) go_on();
  if (awaits_vote_) go_on();
  if (settings_.picks_team)
    gauger_.tick(incarnation_, executor_.now(), is_given_out() ? assignment_.team() : placement::Team{},
                 phase_ == Phase::kRunning && epochs_.is_settled(),
                 /*is_pressed=*/is_given_out() && !epochs_.holds_dilation());
  if (phase_ == Phase::kRunning) cast_understudies(pool_, workers_, assignment_, checkpoint_copier_);
  if (is_given_out()) prober_.tick(incarnation_, elapsed);
  // Only a recovery may change sides: the other side may be unable to fetch the checkpoint of a move.
  if (phase_ == Phase::kGathering)
    prober_.survey(incarnation_, recoveries_.is_under_way(),
                   gathering_.is_patience_over() ? moves_.workers_wanted() : 0);
  for (const WorkerId worker : overdue)
    on_unanswered(worker, gathering_.describe_overdue(worker), gathering_.answer_patience());
  if (phase_ == Phase::kGathering) start_if_gathered();
  if (leavers_.has_any()) release_leavers();
  if (phase_ == Phase::kSuspecting) recover_after_inquiry();
}

void Coordinator::on_message(WorkerId worker, Message message) {
  if (is_fenced(message)) return;
  RunWorkers::Member& member = workers_.members().at(worker);
  if (auto* idle = std::get_if<message::Idle>(&message.body)) {
    member.inventory = std::move(idle->inventory);
    member.is_excused = false;
    phase_ == Phase::kGathering ? start_if_gathered() : restart_if_shorter("a worker has come back with");
  } else if (const auto* reached = std::get_if<message::Reached>(&message.body)) {
    if (phase_ != Phase::kSuspecting) prober_.on_reached(worker, reached->peer);
    restart_if_shorter("the network has healed, and gives access to");
  } else if (const auto* gauged = std::get_if<message::Gauged>(&message.body)) {
    gauger_.on_gauged(worker, *gauged, executor_.now());
  } else if (const auto* trouble = std::get_if<message::Trouble>(&message.body)) {
    if (member.partition || phase_ == Phase::kGathering) on_trouble(worker, *trouble);
  } else if (member.partition && is_given_out()) {
    dispatch(worker, *member.partition, message);
  } else if (const auto* part = std::get_if<message::PartStored>(&message.body); part && is_given_out()) {
    // It was told to make that copy before its partition was vacated.
    on_depot_message(worker, {incarnation_, message::Deposited{part->checkpoint, part->part, part->problem}});
  }
}

void Coordinator::dispatch(WorkerId worker, PartitionId partition, Message& message) {
  CHECK(assignment_.incarnation() == incarnation_);
  RunWorkers::Member& member = workers_.members().at(worker);
  epochs_.on_heard(partition, std::holds_alternative<message::Kept>(message.body));
  if (const auto* heartbeat = std::get_if<message::Heartbeat>(&message.body)) {
    member.activity = heartbeat->activity;
    if (heartbeat->activity == Activity::kWaiting && workers_.is_deadlocked()) {
      suspect("the workers all wait for each other, so a connection between them is dead", false,
              settings_.policy.failure_timeout);
    }
  } else if (std::holds_alternative<message::Fetched>(message.body)) {
    assignment_.on_fetched(partition);
  } else if (std::holds_alternative<message::Ready>(message.body)) {
    member.ready_s = wall_s();
    if (phase_ == Phase::kStarting && assignment_.on_ready()) on_ready();
  } else if (auto* finished = std::get_if<message::Finished>(&message.body)) {
    member.finished_s = wall_s();
    if (assignment_.plays(partition)) assignment_.keep_exchange(finished->costs);
    if (!epochs_.on_finished(partition, std::move(*finished))) return;
    epochs_.conclude(spent(), recoveries());
    go_on();
  } else if (const auto* followed = std::get_if<message::Followed>(&message.body)) {
    epochs_.on_followed(*followed);
  } else if (auto* segment = std::get_if<message::SegmentStored>(&message.body)) {
    committer_.on_segment(partition, std::move(*segment));
  } else if (const auto* kept = std::get_if<message::Kept>(&message.body)) {
    committer_.on_kept(partition, kept->epoch);
  } else if (const auto* holdings = std::get_if<message::Holdings>(&message.body)) {
    commit_copier_.on_holdings(partition, *holdings);
  } else if (std::holds_alternative<message::Held>(message.body)) {
    commit_copier_.on_held(partition);
  } else if (const auto* part = std::get_if<message::PartStored>(&message.body)) {
    (part->part == partition ? member.saved_s : member.copied_s) = wall_s();
    // A cut may lie wider than is known: the mesh needs only one of each pair to take connections.
    if (!part->unreachable.empty() && workers_.may_be_cut())
      return on_trouble(worker, {message::Trouble::Kind::kUnreachable, part->problem, part->unreachable});
    checkpoint_copier_.on_part_stored(incarnation_, worker, *part, moves_.is_moving());
    go_on();
  } else if (auto* question = std::get_if<message::FileQuestion>(&message.body)) {
    answer(worker, std::move(*question));
  } else if (std::holds_alternative<message::LacksRoom>(message.body)) {
    check_room_for(worker);
  } else if (const auto* wanted = std::get_if<message::WantFile>(&message.body)) {
    spreader_->on_wanted(partition, *wanted);
  } else if (const auto* fetched = std::get_if<message::FileFetched>(&message.body)) {
    spreader_->on_fetched(partition, *fetched);
  }
}

void Coordinator::on_depot_message(WorkerId worker, const Message& message) {
  if (is_fenced(message)) return;
  if (const auto* listed = std::get_if<message::PartsListed>(&message.body)) {
    checkpoint_copier_.on_listed(worker, listed->inventory);
    phase_ == Phase::kGathering ? start_if_gathered() : restart_if_shorter("another run's worker has");
  } else if (const auto* deposited = std::get_if<message::Deposited>(&message.body)) {
    if (const auto member = workers_.members().find(worker); member != workers_.members().end()) {
      member->second.has_failed_to_copy = !deposited->problem.empty();
      if (auto& inventory = member->second.inventory;
          inventory && phase_ == Phase::kGathering && deposited->problem.empty()) {
        std::vector<PartitionId>& parts = (*inventory)[deposited->checkpoint];
        if (std::ranges::count(parts, deposited->part) == 0) parts.push_back(deposited->part);
      }
    }
    checkpoint_copier_.on_deposited(worker, *deposited);
    go_on();
  }
}

void Coordinator::answer(WorkerId worker, message::FileQuestion question) {
  auto reply = std::make_shared<message::FileAnswer>(message::FileAnswer{question.request});
  executor_.run(
      JobQueue::kFiles,
      [this, reply, asked = std::move(question.question)] { reply->answer = services_.inputs.answer(asked); },
      [this, reply, worker, incarnation = incarnation_](const JobResult& result) {
        if (result.error) return end({Status::kAborted, describe_own(result.error)});
        if (workers_.members().contains(worker)) pool_.send(worker, {incarnation, std::move(*reply)});
      });
}

// ---- From the roll call to the end.

void Coordinator::borrow() {
  if (!settings_.borrows) return;
  while (const auto worker = pool_.lend(*this)) enrol(*worker);
}

void Coordinator::take(WorkerId worker, uint32_t threads) {
  if (phase_ >= Phase::kEnding) return;
  pool_.lend(*this, worker, threads);
  enrol(worker);
}

void Coordinator::enrol(WorkerId worker) {
  const MachineInfo& machine = pool_.machine(worker);
  workers_.add(worker, machine);
  workers_.members().at(worker).joined_s = wall_s();
  if (moves_.chooses_size()) workers_.members().at(worker).merit = machine.threads * machine.speed;
  if (!pool_.is_staying(worker)) leavers_.on_notice(worker);
  gathering_.call_newcomer(incarnation_, worker);
  if (!workers_.assigned().empty()) pool_.send(worker, {incarnation_, message::StandBy{tenancy_}});
}

void Coordinator::abandon_incarnation() {
  committer_.abandon();
  commit_copier_.abandon();
  checkpoint_copier_.abandon(/*goes_on=*/phase_ < Phase::kEnding && recoveries_.is_under_way());
}

void Coordinator::call_roll(bool asks_depots_afresh) {
  CHECK(phase_ < Phase::kEnding);  // its workers may by now be another run's
  phase_ = Phase::kGathering;
  ++incarnation_.number;
  ledger_ = Ledger::kUnchecked;
  abandon_incarnation();
  checkpoint_copier_.carry_over(incarnation_);
  gathering_.call_all(incarnation_);
  borrow();
  workers_.choose_anchor();
  if (checkpoints_.has_any()) checkpoint_copier_.ask_others(incarnation_, asks_depots_afresh);
  checkpoint_copier_.follow_pool(incarnation_);
}

void Coordinator::start_if_gathered() {
  if ((!has_run_ && !settings_.may_start()) || !may_advance()) return;
  if (replay_notes_ && replay_notes_->is_loading()) return;
  const bool is_blind = !has_run_ && settings_.picks_team && gauger_.awaits_readings();
  if ((is_blind || !checkpoint_copier_.all_answered()) && !gathering_.is_patience_over()) return;
  // A run that does not borrow was given all its workers at once, and has since lost any that it lacks.
  const bool has_had_all = !workers_.assigned().empty() || !settings_.borrows || settings_.takes_over ||
                           (leavers_.has_any() && !history().epochs.empty() &&
                            workers_.members().size() >= moves_.workers_wanted());
  const Gathering::Verdict verdict = gathering_.judge(moves_.workers_wanted(), has_had_all, awaits_return());
  if (verdict == Gathering::Verdict::kGoOn) assign();
  if (verdict == Gathering::Verdict::kAllUnfit) end({Status::kAborted, last_cause_});
  if (verdict == Gathering::Verdict::kTooFew)
    end({Status::kAborted, gathering_.describe_too_few(moves_.workers_wanted(), last_cause_)});
}

void Coordinator::assign() {
  const std::vector<WorkerId> before = workers_.assigned();
  moves_.make_room();
  workers_.assign(moves_.workers_wanted(), attempts_.take_suspect(),
                  mix(incarnation_.nonce, incarnation_.number));
  Division division;
  try {
    division = moves_.divide();
  } catch (const Error& error) {
    return end({has_run_ ? Status::kAborted : Status::kRefused, error.what()});
  }
  for (const auto& [worker, member] : workers_.members()) {
    if (!member.partition && before.empty()) pool_.send(worker, {incarnation_, message::StandBy{tenancy_}});
  }
  auto checkpoint = checkpoints_.best(workers_, checkpoint_copier_.holders(), division.placement);
  if (recoveries_.is_under_way()) renew_copies(checkpoint ? std::optional(checkpoint->id) : std::nullopt);
  assignment_.give_out(incarnation_, std::move(division), std::move(checkpoint));
  epochs_.on_assigned();
  committer_.start(incarnation_, assignment_.first_epoch(), workers_.assigned().size(), workers_.keepers());
  spreader_.emplace(workers_.assigned_machines(), [this](PartitionId partition, message::FileAnswer answer) {
    send_to(partition, {incarnation_, std::move(answer)});
  });
  phase_ = Phase::kStarting;
  if (settings_.leader) settings_.leader->on_started();
  if (recoveries_.is_under_way() || epochs_.has_replay_left()) services_.log.notify(assignment_.describe());
  if (const auto news = assignment_.describe_team()) services_.log.notify(*news);
}

// After a failure that comes first, since more may follow. A move has it done once the run goes on.
void Coordinator::renew_copies(const std::optional<CheckpointId>& checkpoint) {
  checkpoint_copier_.set_short_handed(workers_.assigned().size() < moves_.workers_wanted());
  checkpoint_copier_.renew(incarnation_, checkpoint);
}

void Coordinator::on_ready() {
  phase_ = Phase::kRunning;
  if (!std::exchange(has_run_, true)) spent_.setup_s += to_seconds(executor_.now() - settings_.launched);
  checkpoints_.start(assignment_.checkpoint());
  if (!recoveries_.is_under_way()) renew_copies(assignment_.checkpoint());
  moves_.on_ready();
  epochs_.on_ready();
  if (history().unproven.empty()) on_proven();
  go_on();
}

// Does whatever has become possible.
void Coordinator::go_on() {
  if (phase_ != Phase::kRunning) return;
  if (checkpoint_copier_.conclude(incarnation_) && checkpoints_.just_stored()) {
    attempts_.on_checkpoint_stored(checkpoints_.just_stored()->epoch);
    if (replay_notes_ && recoveries_.is_under_way()) replay_notes_->store(checkpoints_.kept());
  }
  awaits_vote_ = !may_advance();
  if (!epochs_.is_between_epochs() || awaits_vote_) return;
  const MovePlanner::Step step = moves_.next_step();
  if (step == MovePlanner::Step::kMove) call_roll();
  if (step == MovePlanner::Step::kGoBack) leave_behind();
  if (step == MovePlanner::Step::kRunOn && !committer_.is_full()) epochs_.order();
}

// As if they had failed: nobody waits for their answers, or for a checkpoint that they have yet to pass on.
void Coordinator::leave_behind() {
  checkpoints_.condemn_from(checkpoints_.newest().value_or(CheckpointId{}).epoch + 1);
  call_roll();
  for (const WorkerId worker : moves_.left_behind()) {
    if (workers_.members().contains(worker)) workers_.members().at(worker).is_excused = true;
  }
}

void Coordinator::on_settled(bool replay, const std::optional<Checkpoint>& checkpoint) {
  if (checkpoint) checkpoints_.on_valid(*checkpoint);
  if (!replay) {
    attempts_.on_commit();
    workers_.on_commit(assignment_.team(), epochs_.has_committed_full_length());
    if (epochs_.has_committed_full_length()) moves_.forget_tries();
    if (recoveries_.is_under_way())
      services_.log.notify(recoveries_.on_progress(assignment_.given_out(), assignment_.restore_s()));
  }
  if (history().is_complete()) return end({Status::kComplete, *history().epochs.back().ending});
  go_on();
}

void Coordinator::end(Outcome outcome) {
  if (phase_ >= Phase::kEnding) {
    if (outcome_.status == Status::kComplete && outcome.status == Status::kAborted)
      outcome_ = std::move(outcome);
    return;
  }
  outcome_ = std::move(outcome);
  phase_ = Phase::kEnding;
  abandon_incarnation();
  for (const auto& [worker, member] : workers_.members())
    pool_.send(worker, {incarnation_, message::Release{history().run.id}});
  release_if_quiet();
}

// The workers' copies go only when the last commit is known to be durable.
void Coordinator::release_if_quiet() {
  if (phase_ != Phase::kEnding || !executor_.is_quiet()) return;
  CHECK(outcome_.status != Status::kComplete || history().is_complete());
  const bool never_began =
      outcome_.status == Status::kRefused && !settings_.resumed && history().epochs.empty();
  if ((outcome_.ends_for_good() || never_began) && settings_.may_forget()) {
    for (const WorkerId worker : workers_.one_for_each_disk())
      pool_.send(worker, {incarnation_, message::Release{history().run.id, true}});
    checkpoint_copier_.forget();
  }
  for (const auto& [worker, member] : workers_.members())
    pool_.give_back(worker, outcome_.ends_for_good() || history().epochs.empty());
  phase_ = Phase::kEnded;
}

}  // namespace slowlight
