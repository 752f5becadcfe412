#include "cluster/run/run_course.hpp"

namespace slowlight {

using course::AskingRival, course::AwaitingCopies, course::Halting, course::Opening, course::Running;
using Phase = Coordinator::Phase;
using Status = Outcome::Status;

void RunCourse::on_opened(const std::optional<std::string>& refusal) {
  if (const auto end = state_.in<Opening>()->end; end || refusal)
    return refuse(end ? *end : Outcome{Status::kRefused, *refusal});
  state_.move_to(AskingRival{});
}

const History& RunCourse::begin(History history) {
  const AwaitingCopies* const awaiting = state_.in<AwaitingCopies>();
  std::optional<Outcome> end = awaiting ? awaiting->end : state_.in<Opening>()->end;
  const auto halted = awaiting ? awaiting->halted : std::nullopt;
  state_.move_to(Running{history.is_complete()});
  is_about_to_begin_ = false;
  if (end && resumer_) resumer_->stop();
  if (leader()) leader()->on_run_known(history.run.id);
  if (job_.ended && !history.is_complete()) {
    const bool is_behind = job_.ended->status == Status::kComplete;
    end = {.reason = is_behind ? "the run was over before this standby had all of it" : job_.ended->reason,
           .is_detached = is_behind || job_.ended->is_detached};
  }
  make_coordinator({.policy = policy_,
                    .workers = job_.workers,
                    .resumed = job_.resumes && !job_.ended,
                    .may_start = [this] { return !resumer_ || resumer_->may_start(); },
                    .may_forget = [this] { return !resumer_ || (resumer_->all_answered() && may_forget()); },
                    .leader = leader(),
                    .takes_over = job_.takes_over,
                    .interregnum = job_.interregnum},
                   std::move(history), halted ? &*halted : nullptr);
  if (end) coordinator_->end(*end);
  const course::Handover handover = halted.value_or(course::Handover{});
  for (const auto& [worker, threads] : handover.lent) {
    if (!coordinator_->borrows() && pool_.has(worker)) coordinator_->take(worker, threads);
  }
  return coordinator_->history();
}

bool RunCourse::halt(const std::string& cause) {
  if (Running* running = state_.in<Running>()) {
    course::Handover& handover = state_.move_to(Halting{*running}).handover;
    if (coordinator_->has_run()) notify(cause);
    if (coordinator_->is_recovering() && coordinator_->recoveries() > 0)
      handover.recoveries = coordinator_->recoveries() - 1;
    for (const auto& [worker, member] : coordinator_->workers().members())
      handover.lent[worker] = member.machine.threads;
    coordinator_->end({Status::kAborted, cause});
    if (leader()) leader()->on_halted();
  }
  if (coordinator_->phase() != Phase::kEnded || uses_coordinator() || !put_results_away()) return false;
  on_halted();
  coordinator_.reset();
  state_.move_to(AwaitingCopies{{}, state_.in<Halting>()->handover});
  return true;
}

void RunCourse::fail(Outcome outcome) {
  if (outcome.status == Status::kRefused && has_run()) outcome.status = Status::kAborted;
  if (Running* running = state_.in<Running>()) running->verdict = outcome;
  end(std::move(outcome));
}

void RunCourse::stand_down(const std::string& reason) {
  const AwaitingCopies* const awaiting = state_.in<AwaitingCopies>();
  end({coordinator_ || (awaiting && awaiting->halted) ? Status::kAborted : Status::kRefused, reason});
}

void RunCourse::end(Outcome outcome) {
  if (resumer_ && !is_about_to_begin_) resumer_->stop();
  if (leader() && outcome.status == Status::kInterrupted) leader()->end(outcome);
  if (const Halting* halting = state_.in<Halting>()) state_.move_to(halting->running).verdict = outcome;
  if (coordinator_) return coordinator_->end(std::move(outcome));
  if (state_.is<AskingRival>()) return refuse(std::move(outcome));
  Opening* const early = state_.is<Opening>() ? state_.in<Opening>() : state_.in<AwaitingCopies>();
  if (early && !early->end) early->end = std::move(outcome);
}

void RunCourse::expect(uint32_t workers) {
  job_.workers = workers;
  if (coordinator_) coordinator_->expect(workers);
}

bool RunCourse::is_ending() const {
  if (state_.is<Running>()) return coordinator_->phase() >= Phase::kEnding;
  const Opening* const early = state_.is<Opening>() ? state_.in<Opening>() : state_.in<AwaitingCopies>();
  return early ? early->end.has_value() : !state_.is<AskingRival, Halting>();
}

bool RunCourse::wants_workers() const {
  if (state_.is<AwaitingCopies>()) return resumer_->has_looked_at_folder();
  return state_.is<Running>() && (!is_ending() || awaits_copies(*state_.in<Running>()));
}

// The state of a run that has ended is compared and removed. Workers that are still waiting for its last
// coordinator dial within the failure timeout, and any others keep theirs for the next `resume`, or `clean`.
bool RunCourse::awaits_copies(const Running& running) const {
  if (!resumer_ || resumer_->is_stopped() || !coordinator_->outcome().ends_for_good()) return false;
  return !resumer_->is_settled() || (running.was_complete && keep_copies_ &&
                                     latecomers() != Latecomers::kNone && pool_.size() < job_.workers &&
                                     running.age < std::min(policy_.failure_timeout, policy_.join_timeout));
}

void RunCourse::advance(WallDuration elapsed) {
  if (const auto* parting = state_.in<course::Parting>();
      parting && !(leader() && leader()->awaits_standby()))
    state_.move_to(course::Over{parting->outcome});
  if (state_.is<AskingRival>() && !(leader() && leader()->is_asking())) {
    state_.move_to(AwaitingCopies{});
    make_resumer();
  }
  if (resumer_) resumer_->tick(elapsed);
  if (Running* running = state_.in<Running>()) return run_on(*running, elapsed);
  const AwaitingCopies* const awaiting = state_.in<AwaitingCopies>();
  if (!awaiting || !awaiting->end || !resumer_->is_quiet()) return;
  const Outcome end = *awaiting->end;
  if (!awaiting->halted) return refuse(end);
  state_.move_to(course::Concluding{});
  leave(end);
}

void RunCourse::run_on(Running& running, WallDuration elapsed) {
  coordinator_->tick(elapsed);
  follow_coordinator();
  running.age += elapsed;
  if (coordinator_->phase() != Phase::kEnded) return;
  if (resumer_) resumer_->put_off_no_longer();
  if (doubts_folder() || awaits_copies(running)) return;
  const Outcome outcome = running.verdict.value_or(coordinator_->outcome());
  if (resumer_) resumer_->stop();
  if (leader()) leader()->end(outcome);
  if (uses_coordinator() || (leader() && leader()->holds_up_end()) || (resumer_ && !resumer_->is_quiet()))
    return;
  const bool was_complete = running.was_complete;
  state_.move_to(course::Concluding{});
  conclude(outcome, was_complete);
}

void RunCourse::leave(const Outcome& outcome) {
  std::optional<RunId> forgotten;
  if (coordinator_ && outcome.ends_for_good()) forgotten = coordinator_->history().run.id;
  // A resumed run may have left state on machines that it no longer has.
  if (forgotten && resumer_ && may_forget()) {
    for (const WorkerId worker : resumer_->answered())
      pool_.send(worker, {.body = message::Forget{*forgotten}});
  }
  tidy(outcome, forgotten, [this, outcome] {
    outcome.status == Status::kRefused ? refuse(outcome) : void(state_.move_to(course::Parting{outcome}));
    advance(0s);
  });
}

void RunCourse::refuse(Outcome outcome) {
  undo();
  state_.move_to(course::Over{std::move(outcome)});
}

}  // namespace slowlight
