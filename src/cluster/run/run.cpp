#include "cluster/run/run.hpp"

#include <fmt/format.h>

#include "cluster/inputs/reserve.hpp"
#include "cluster/monitor/launch_watch.hpp"
#include "cluster/monitor/machine_facts.hpp"
#include "cluster/run/private_answers.hpp"

namespace slowlight {
namespace {

using Phase = Coordinator::Phase;
using Status = Outcome::Status;

}  // namespace

Run::Run(Surroundings surroundings, Job job)
    : surroundings_(std::move(surroundings)),
      job_(std::move(job)),
      launched_(job_.launched == WallDuration{} ? wall_now() : job_.launched),
      resumed_folder_(folder_, job_.named_run, surroundings_.state_outlasts_output && !job_.takes_over,
                      [this](History& history, std::span<ReadableDisk* const> workers, bool may_wait) {
                        contents_.open(history, workers, may_wait, job_);
                        prepare();
                      }),
      log_(folder_, executor_, surroundings_.progress,
           surroundings_.alone ? "" : job_.output.string() + ": "),
      executor_(surroundings_.io) {
  if (job_.resumes) log_.hold_back();
  auto history = std::make_shared<History>();
  auto has_record = std::make_shared<bool>();
  auto office = std::make_shared<Office>();
  auto work = [this, history, has_record, office] {
    if (!job_.resumes) {
      *history = create();
      return prepare();
    }
    *has_record = resumed_folder_.lock();
    *office = Office::in(folder_.ledger());
    if (*has_record || surroundings_.state_outlasts_output || surroundings_.output_holds_state) return;
    throw InputError(
        "{} holds no run. If it was lost, name the workers' state folders with --state, --machines or "
        "--listen, and it is rebuilt from their copies.",
        job_.output.string());
  };
  executor_.run(JobQueue::kCommit, std::move(work), [=, this](const JobResult& result) {
    if (result.error)
      return refuse(early_end_.value_or(Outcome{Status::kRefused, describe_own(result.error)}));
    open_office(*office);
    if (!job_.resumes) return void(begin(std::move(*history)));
    if (early_end_) return refuse(*early_end_);
    stage_ = Stage::kAskingRival;
    if (!*has_record)
      notify(fmt::format("{} holds no run; looking for the workers' copies", job_.output.string()));
    start_resumer_if_due();
  });
}

void Run::start_resumer_if_due() {
  if (stage_ != Stage::kAskingRival || (leader() && leader()->is_asking())) return;
  stage_ = Stage::kAwaitingCopies;
  resumer_.emplace(surroundings_.policy, surroundings_.pool, worker_disks_, executor_, resumed_folder_,
                   static_cast<Resumer::Listener&>(*this));
}

Notify Run::notifier() {
  return [this](const std::string& text) { asio::post(surroundings_.io, [this, text] { notify(text); }); };
}

// Nothing is logged, since a folder with a log is not taken for that of a start that was killed.
History Run::create() {
  const LaunchWatch watch(surroundings_.policy.failure_timeout, [this](const std::string& text) {
    LaunchWatch::print(text);
    try {
      if (folder_.is_locked()) folder_.write_roster({.state = "starting", .hindrance = text});
    } catch (const std::runtime_error&) {  // The launch finds that out too.
    }
  });
  return contents_.create(job_.load());
}

void Run::prepare() {
  divider_.emplace(contents_.experiment());
  inputs_.emplace(folder_, contents_, job_.takes_over ? surroundings_.policy.join_timeout : 0s);
  is_about_to_begin_ = true;
  folder_.write_roster({.state = job_.resumes ? "recovering" : "starting"});
}

void Run::refuse(Outcome outcome) {
  folder_.undo();
  outcome_ = std::move(outcome);
}

bool Run::halt() {
  if (std::exchange(stage_, Stage::kHalting) != Stage::kHalting) {
    if (coordinator_->has_run())
      notify("a worker has joined with more of the run than the output folder has");
    recoveries_before_.reset();
    if (coordinator_->is_recovering() && coordinator_->recoveries() > 0)
      recoveries_before_ = coordinator_->recoveries() - 1;
    for (const auto& [worker, member] : coordinator_->workers().members())
      lent_[worker] = member.machine.threads;
    coordinator_->end({Status::kAborted, "the workers hold more of the run"});
    if (leader()) leader()->on_halted();
  }
  if (coordinator_->phase() != Phase::kEnded || is_writing_ || reserve_ == Reserve::kUnderWay) return false;
  if (coordinator_->has_run()) {
    launched_ = wall_now();
    job_.interregnum.reset();
  }
  coordinator_.reset();
  results_.close();
  has_begun_results_ = false;
  has_halted_ = true;
  stage_ = Stage::kAwaitingCopies;
  return true;
}

void Run::fail(Outcome outcome) {
  if (outcome.status == Status::kRefused && has_run()) outcome.status = Status::kAborted;
  verdict_ = outcome;
  end(std::move(outcome));
}

const History& Run::begin(History history) {
  stage_ = Stage::kRunning;
  was_complete_ = history.is_complete();
  is_about_to_begin_ = false;
  if (early_end_ && resumer_) resumer_->stop();

  if (!job_.resumes) begin_results();
  if (leader()) leader()->on_run_known(history.run.id);
  if (job_.ended && !was_complete_) {
    const bool is_behind = job_.ended->status == Status::kComplete;
    early_end_ = {Status::kAborted,
                  is_behind ? "the run was over before this standby had all of it" : job_.ended->reason};
  } else if (job_.resumes && !was_complete_ && !has_halted_) {
    log_.record(job_.takes_over ? "took over from the coordinator"
                : contents_.shown().is_running
                    ? "resumed; the last coordinator was lost while the run was under way"
                    : "resumed");
  }
  log_.release();
  if (!was_complete_ && resumed_folder_.lacks_texts()) notify(ResumedFolder::kLackOfTexts);
  coordinator_.emplace(
      Coordinator::Settings{
          .policy = surroundings_.policy,
          .workers = job_.workers,
          .likely_left = job_.chooses_workers ? std::bind_front(&Divider::likely_left, &*divider_)
                                              : std::function<Duration(VirtualTime)>(),
          .borrows = surroundings_.alone,
          .resumed = job_.resumes && !job_.ended,
          .last_commit = contents_.shown().last_commit,
          .recoveries = recoveries_before_.value_or(contents_.shown().recoveries),
          .dilation = contents_.experiment().dilation,
          .nonce = static_cast<uint32_t>(random_word()),
          .status_secret = roster_.status_secret(),
          .folder = folder_.path(),
          .may_start = [this] { return !resumer_ || resumer_->may_start(); },
          .may_forget = [this] { return !resumer_ || (resumer_->all_answered() && may_forget()); },
          .leader = leader(),
          .takes_over = job_.takes_over,
          .interregnum = job_.interregnum,
          .own_depot = CheckpointCopier::Own{&folder_.copies(), boot_id(), !surroundings_.workers_are_local},
          .await_room = [this] { return folder_.await_room(); },
          .process_cpu_s = surroundings_.alone ? process_cpu_seconds : std::function<double()>(),
          .launched = launched_,
          .calendar = std::chrono::system_clock::now()},
      std::move(history), folder_.ledger(), surroundings_.pool, executor_,
      RunServices{log_, *divider_, *inputs_, results_, worker_disks_});
  if (early_end_) coordinator_->end(*early_end_);
  for (const auto& [worker, threads] : std::exchange(lent_, {})) {
    if (!surroundings_.alone && surroundings_.pool.has(worker)) coordinator_->take(worker, threads);
  }
  return coordinator_->history();
}

// The history is read between two commits. So its epochs are published before the results begin, to no
// effect, and all others after.
void Run::begin_results() {
  has_begun_results_ = is_writing_ = true;
  auto history = std::make_shared<History>();
  executor_.run(
      JobQueue::kCommit, [this, history] { *history = results_.tidy_ledger(); },
      [this, history](const JobResult& result) {
        write_results([this, history, error = result.error,
                       recoveries = coordinator_ ? coordinator_->recoveries() : 0] {
          if (error) std::rethrow_exception(error);
          results_.derive(*history, recoveries);
        });
      });
}

// A resumed run keeps the results that it has until it is known to go on, and can replace them.
void Run::begin_results_if_due() {
  const bool has_ended = coordinator_->phase() == Phase::kEnded;
  const bool is_refused = verdict_ && verdict_->status == Status::kRefused;
  if (has_begun_results_ || is_refused ||
      (has_ended ? coordinator_->outcome().status == Status::kRefused : !coordinator_->has_run()))
    return;
  if (!coordinator_->has_run() && contents_.shown().has_crashed_after(coordinator_->history())) return;
  if (contents_.shown().is_covered_by(coordinator_->history())) begin_results();
}

// One epoch to a job, so that new commits get their turns in the queue.
void Run::write_results(std::function<void()> first) {
  auto has_more = std::make_shared<bool>();
  executor_.run(
      JobQueue::kResults,
      [this, has_more, first = std::move(first)] {
        first();
        *has_more = results_.catch_up();
      },
      [this, has_more](const JobResult& result) {
        is_writing_ = *has_more;
        has_derived_ = true;
        if (result.error) coordinator_->end({Status::kAborted, describe_own(result.error)});
        if (*has_more) write_results([] {});
      });
}

bool Run::is_ending() const {
  if (stage_ == Stage::kRunning) return coordinator_->phase() >= Phase::kEnding;
  return stage_ == Stage::kConcluding || early_end_ || outcome_;
}

bool Run::wants_workers() const {
  if (stage_ == Stage::kAwaitingCopies) return resumer_->has_looked_at_folder();
  return stage_ == Stage::kRunning && (coordinator_->phase() < Phase::kEnding || awaits_copies());
}

// The state of a run that has ended is compared and removed. Workers that are still waiting for its last
// coordinator dial within the failure timeout, and any others keep theirs for the next `resume`, or `clean`.
bool Run::awaits_copies() const {
  if (!resumer_ || resumer_->is_stopped() || !coordinator_->outcome().ends_for_good()) return false;
  return !resumer_->is_settled() ||
         (was_complete_ && surroundings_.state_outlasts_output && latecomers() != Latecomers::kNone &&
          surroundings_.pool.size() < job_.workers &&
          complete_for_ < std::min(surroundings_.policy.failure_timeout, surroundings_.policy.join_timeout));
}

void Run::expect(uint32_t workers) {
  job_.workers = workers;
  if (coordinator_) coordinator_->expect(workers);
}

void Run::end(Outcome outcome) {
  may_await_room_ = false;
  if (resumer_ && !is_about_to_begin_) resumer_->stop();
  if (leader() && outcome.status == Status::kInterrupted) leader()->end(outcome);
  if (watch_ && outcome.status == Status::kInterrupted) watch_->stop_waiting();
  if (stage_ == Stage::kHalting) {
    stage_ = Stage::kRunning;
    verdict_ = outcome;
  }
  if (coordinator_) return coordinator_->end(std::move(outcome));
  if (!early_end_) early_end_ = std::move(outcome);
}

void Run::tick(WallDuration elapsed) {
  if (outcome_) return;
  if (standby_) standby_->tick(elapsed);
  part_if_due();
  if (stage_ == Stage::kAskingRival && early_end_) return refuse(*early_end_);
  start_resumer_if_due();
  if (resumer_) resumer_->tick(elapsed);
  if (stage_ == Stage::kAwaitingCopies && early_end_ && resumer_->is_quiet()) {
    stage_ = Stage::kConcluding;
    return leave(*early_end_);
  }
  if (folder_.is_locked()) watch_disk(elapsed);
  if (const uint64_t flows = results_.flows_left();
      flows > 0 && !job_.quiet && surroundings_.progress.is_due())
    surroundings_.progress.show(fmt::format("completing flows.csv: {} flows are left", flows));
  if (stage_ == Stage::kConcluding) roster_.update_at_end(lack_of_room_);
  if (stage_ != Stage::kRunning) return;
  coordinator_->tick(elapsed);
  if (coordinator_->phase() >= Phase::kEnding && coordinator_->outcome().status != Status::kComplete)
    inputs_->give_up();
  inputs_->watch(surroundings_.policy.failure_timeout, log_);
  begin_results_if_due();
  complete_for_ += elapsed;
  if (coordinator_->phase() == Phase::kEnded && !awaits_copies()) {
    if (resumer_) resumer_->stop();
    if (leader()) leader()->end(verdict_.value_or(coordinator_->outcome()));
    const bool awaits_standby = reserve_ == Reserve::kUnderWay || (leader() && leader()->holds_up_end());
    if (!is_writing_ && !awaits_standby && (!resumer_ || resumer_->is_quiet())) return conclude();
  }
  roster_.update(*coordinator_, lack_of_room_.empty() ? inputs_->hindrance() : lack_of_room_);
  if (!job_.quiet && surroundings_.progress.is_due()) {
    surroundings_.progress.show(
        describe_progress(*coordinator_, contents_.experiment(), surroundings_.pool, job_.workers));
  }
}

// Whoever starts a run is still there to be told, so only one that has begun waits, or a standby's.
void Run::watch_room(WallDuration elapsed) {
  const std::string complaint = folder_.room().complaint();
  without_room_ = complaint.empty() ? 0s : without_room_ + elapsed;
  may_await_room_ &= without_room_ <= surroundings_.policy.join_timeout;
  const bool is_wanted =
      coordinator_ && (coordinator_->phase() < Phase::kEnding || coordinator_->outcome().ends_for_good());
  const bool may_wait = may_await_room_ && is_wanted && (job_.takes_over || (has_run() && has_derived_));
  folder_.room().let_writes_wait(may_wait);
  if (complaint.empty() == lack_of_room_.empty()) return;
  lack_of_room_ = complaint;
  if (!may_wait) return;
  notify(complaint.empty() ? "the output disk has room again"
                           : fmt::format("{}. The run is frozen, and goes on if room is made within {:g} s",
                                         complaint, to_seconds(surroundings_.policy.join_timeout)));
}

void Run::watch_disk(WallDuration elapsed) {
  watch_room(elapsed);
  if (!lack_of_room_.empty() && may_await_room_) return;  // and such a wait is no hang
  if (!watch_) watch_.emplace(surroundings_.io, folder_.ledger());
  watch_->wait_or_exit(elapsed, surroundings_.policy, std::bind_front(&Run::notify, this),
                       "slowlight resume " + job_.output.string());
}

void Run::leave(const Outcome& outcome) {
  if (!coordinator_ && !has_halted_) return refuse(outcome);
  may_await_room_ = false;
  folder_.room().let_writes_wait(false);
  roster_.close();
  const RunId run = coordinator_ ? coordinator_->history().run.id : 0;
  const bool forgets = coordinator_ && outcome.ends_for_good();
  // A resumed run may have left state on machines that it no longer has.
  if (forgets && resumer_ && may_forget()) {
    for (const WorkerId worker : resumer_->answered())
      surroundings_.pool.send(worker, {.body = message::Forget{run}});
  }
  const auto tidy = [this, forgets, run] {
    folder_.check_in_place();
    if (forgets) folder_.copies().remove(RunFolder(run).root());
    if (forgets) remove_reserve(folder_.ledger());
  };
  const auto close = [this, outcome](const JobResult&) {
    if (outcome.status == Status::kRefused) return refuse(outcome);
    parting_ = outcome;
    part_if_due();
  };
  executor_.run(JobQueue::kBulk, tidy, [this, close](const JobResult&) {
    executor_.run(
        JobQueue::kRoster, [this] { folder_.remove_roster(); }, close);
  });
}

void Run::conclude() {
  stage_ = Stage::kConcluding;
  surroundings_.progress.clear();
  Outcome outcome = verdict_.value_or(coordinator_->outcome());
  if (outcome.status == Status::kComplete && !contents_.beyond_repair().empty())
    outcome = {Status::kFailed, contents_.beyond_repair() + " The results are whole, but cannot be replayed.",
               true};
  if (outcome.status == Status::kComplete && was_complete_ && resumed_folder_.lacks_texts())
    outcome = {Status::kFailed, fmt::format("{} The results are whole.", ResumedFolder::kLackOfTexts), true};
  if (outcome.status == Status::kRefused && coordinator_->history().is_of_another_model &&
      coordinator_->has_run()) {
    outcome.reason = explain_changed_model(job_.repeats.empty() ? job_.output : job_.repeats,
                                           contents_.model(), outcome.reason);
    const auto keep = [this] { folder_.keep_runnable(contents_.inputs().description); };
    return executor_.run(JobQueue::kResults, keep, [this, outcome](const JobResult& result) {
      leave(result.error ? Outcome{Status::kRefused, describe_own(result.error)} : outcome);
    });
  }
  if (outcome.status == Status::kRefused) return leave(outcome);
  if (outcome.status != Status::kComplete) log_.record("aborted: " + outcome.reason);
  const Spent spent = coordinator_->spent();
  const Division& division = coordinator_->assignment().division();
  // The results of a run that had ended stand, whatever else is amiss.
  const bool complete =
      outcome.status == Status::kComplete || (was_complete_ && outcome.status == Status::kFailed);
  const RunState state{.status = complete ? RunState::Status::kComplete : RunState::Status::kAborted,
                       .reason = complete ? *coordinator_->history().epochs.back().ending : outcome.reason,
                       .wall_s = spent.wall_s,
                       .setup_s = spent.setup_s,
                       .cpu_s = spent.cpu_s,
                       .partitions = static_cast<uint32_t>(coordinator_->workers().assigned().size()),
                       .lookahead = division.placement.lookahead,
                       .skew_bound = division.skew_bound,
                       .recoveries = coordinator_->recoveries()};
  auto table = std::make_shared<std::string>();
  executor_.run(
      JobQueue::kResults,
      [this, state, table] {
        mend_private_answers(folder_, coordinator_->history().run);
        *table = results_.conclude(state);
      },
      [this, outcome, complete, table](const JobResult& result) mutable {
        if (result.error && complete) outcome = {Status::kAborted, describe_own(result.error)};
        surroundings_.progress.clear();
        if (!job_.quiet || !complete) std::fputs(table->c_str(), complete ? stdout : stderr);
        leave(outcome);
      });
}

}  // namespace slowlight
