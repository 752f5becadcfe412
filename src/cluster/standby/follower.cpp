#include "cluster/standby/follower.hpp"

#include "cluster/inputs/reserve.hpp"

namespace slowlight {
namespace {

using following::Alone, following::Connected, following::Decided, following::Welcomed;

constexpr WallDuration kCanvassInterval = 100ms;

// Workers notice a silence up to a second later than the standby does, and must then be asked.
constexpr WallDuration kVotingTime = 2s;

}  // namespace

Follower::Follower(Settings settings, Disk& ledger, Executor& executor, Network& network)
    : settings_(std::move(settings)), ledger_(ledger), executor_(executor, [] {}), network_(network) {}

void Follower::on_connected(const std::string& coordinator, const std::string& own_address) {
  if (!wants_connection()) return network_.hang_up();
  state_.move_to(Connected{coordinator});
  network_.send(note::Follow{settings_.id, own_address, office_.term});
}

void Follower::on_call_failed(const std::string& coordinator, const std::string& cause, bool is_refused) {
  auto* const calling = state_.in<following::Calling>();
  if (calling && is_refused) {
    end({Outcome::Status::kRefused, fmt::format("cannot join {}: {}", coordinator, cause)});
  } else if (calling && std::exchange(calling->last_cause, cause) != cause) {
    network_.notify(fmt::format("waiting for a coordinator at {}: {}", coordinator, cause));
  }
}

Connected* Follower::line() {
  return state_.is<Connected>() ? state_.in<Connected>() : state_.in<Welcomed>();
}
bool Follower::is_led() const { return state_.is<Welcomed>() && !state_.in<Welcomed>()->is_called; }

bool Follower::may_take_over() const {
  return has_pact() && !is_led() && !(state_.is<Decided>() && state_.in<Decided>()->end);
}

void Follower::hang_up(auto next) {
  if (state_.is<Welcomed>()) left_at_ = executor_.now();
  if (line()) network_.hang_up();
  ++connections_;
  state_.move_to(std::move(next));
}

void Follower::disconnect(const std::string& cause) {
  if (state_.is<Welcomed>()) network_.notify("lost the coordinator: " + cause);
  if (line()) hang_up(Alone{});
}

void Follower::end(Outcome outcome) {
  outcome.is_detached = !has_won();
  decide(std::move(outcome));
}

void Follower::decide(Outcome outcome) {
  if (line()) network_.send(note::Resign{});
  if (!state_.is<Decided>()) hang_up(Decided{});
  if (auto& end = state_.in<Decided>()->end; !end) end = std::move(outcome);
}

std::optional<Follower::Verdict> Follower::verdict() const {
  if (!state_.is<Decided>() || !executor_.is_quiet()) return std::nullopt;
  const auto& [end, is_replaced] = *state_.in<Decided>();
  // An end that the folder tells stands, unless a coordinator has said otherwise.
  const bool leaves_folder =
      end && (end->status == Outcome::Status::kRefused || is_replaced || (settings_.shows_end && !left_at_));
  return Verdict{end,
                 office_.term,
                 charter_,
                 ballot_ ? ballot_->pact : note::Pact{},
                 interregnum_,
                 leaves_folder,
                 end ? Epochs() : receiver_.epochs()};
}

RunPolicy Follower::policy() const {
  RunPolicy policy = charter_.policy;
  policy.join_timeout = settings_.join_timeout.value_or(policy.join_timeout);
  return policy;
}

void Follower::in_background(std::function<Note()> work) {
  const auto reply = std::make_shared<Note>();
  executor_.run(
      JobQueue::kCommit, [reply, work = std::move(work)] { *reply = work(); },
      [this, reply, connection = connections_](const JobResult& result) {
        stalled_ = {};
        if (result.error) return end({Outcome::Status::kAborted, describe(result.error)});
        if (connection == connections_ && state_.is<Welcomed>()) network_.send(*reply);
      });
}

void Follower::store_office() {
  in_background([this, office = office_] { return office.store(ledger_), note::Alive{}; });
}

void Follower::on_welcome(note::Welcome welcome) {
  // That coordinator has this run, and is behind. To follow it would take a finished folder apart.
  if (settings_.final_end) return decide(*settings_.final_end);
  if (welcome.term != office_.term) ballot_.reset();
  if (state_.is<Connected>()) state_.move_to(Welcomed{*line()});
  office_ = {welcome.term, line()->coordinator};
  charter_ = std::move(welcome.charter);
  if (interregnum_.last_commit == WallDuration{}) interregnum_.last_commit = executor_.now();
  in_background([this, office = office_, is_elsewhere = welcome.view != settings_.view] {
    office.store(ledger_);
    if (is_elsewhere) store_file(ledger_, kElsewhereFile, "");
    return receiver_.begin();
  });
}

void Follower::await_leases(WallDuration delay) {
  leased_until_ = std::max(leased_until_, executor_.now() + delay);
}

void Follower::on_beat(const note::Beat& beat) {
  await_leases(beat.takeover_delay);
  interregnum_.recoveries = beat.recoveries;
  state_.in<Welcomed>()->is_called = beat.has_no_workers;
  if (std::exchange(office_.term, beat.term) != beat.term) store_office();
  speak(beat);
}

void Follower::speak(const Note& note) {
  if (disk_hangs()) return;  // or that would hold up the run
  network_.send(note);
  line()->has_heard = false;
  line()->since_spoken = {};
}

void Follower::on_heard() {
  if (!line()) return;
  line()->silence = {};
  line()->has_heard = true;
}

void Follower::on_note(Note note) {
  if (!line()) return;
  on_heard();
  // Two standbys that have lost their coordinator must not keep each other waiting.
  const auto* wait = std::get_if<note::Wait>(&note);
  if (!wait || !wait->is_from_standby || !ballot_) alone_ = {};
  if (wait) return hang_up(Alone{});
  interregnum_.last_heard = executor_.now();
  if (auto* welcome = std::get_if<note::Welcome>(&note)) {
    on_welcome(std::move(*welcome));
  } else if (auto* last = std::get_if<note::End>(&note)) {
    decide(std::move(last->outcome));
  } else if (!state_.is<Welcomed>()) {
    return;
  } else if (const auto* beat = std::get_if<note::Beat>(&note)) {
    on_beat(*beat);
  } else if (auto* files = std::get_if<note::Files>(&note)) {
    if (!files->pieces.empty()) interregnum_.last_commit = executor_.now();
    in_background([this, files = std::move(*files)] { return receiver_.store(files), note::Stored{}; });
  } else if (std::holds_alternative<note::Audit>(note)) {
    in_background([this] { return receiver_.begin(); });
  } else if (const auto* pact = std::get_if<note::Pact>(&note)) {
    await_leases(pact->takeover_delay);
    interregnum_.recoveries = pact->recoveries;
    ballot_ = pact->voters.empty() ? std::nullopt : std::optional(Ballot{*pact});
    network_.send(note::Agreed{pact->id});
    if (!std::exchange(state_.in<Welcomed>()->has_agreed, true))
      network_.notify("following " + office_.rival);
  }
}

// The coordinator counts silence from its welcome, which may be long on its way.
void Follower::keep_alive(WallDuration elapsed) {
  const bool is_due =
      (line()->since_spoken += elapsed) >= heartbeat_interval(charter_.policy.failure_timeout);
  if (state_.is<Connected>() || (line()->has_heard && is_due)) speak(note::Alive{});
}

void Follower::tick(WallDuration elapsed) {
  if (state_.is<Decided>()) return;
  const WallDuration timeout = charter_.policy.failure_timeout;
  const uint64_t calls_before = std::exchange(disk_calls_, settings_.disk_calls());
  stalled_ = executor_.is_quiet() || disk_calls_ != calls_before ? 0s : stalled_ + elapsed;
  if (line() && (line()->silence += elapsed) > timeout)
    disconnect(fmt::format("it was silent for {:g} s", to_seconds(timeout)));
  if (line()) keep_alive(elapsed);
  if (is_led()) return;
  canvass(elapsed);
  if (has_won()) return take_over_if_due();
  if (state_.is<Welcomed>() || (alone_ += elapsed) <= policy().join_timeout) return;

  std::string reason = fmt::format("no coordinator answered for {:g} s", to_seconds(policy().join_timeout));
  if (ballot_) {
    reason += fmt::format(", and {} of {} workers are no majority to take over", ballot_->ayes.size(),
                          ballot_->pact.voters.size());
  }
  if (left_at_) reason += ". The run may have gone on, or completed, in the coordinator's folder";
  end({Outcome::Status::kAborted, reason});
}

// Once it has won it asks all, which keeps them from giving up while it waits out the leases.
void Follower::canvass(WallDuration elapsed) {
  if (!ballot_ || (since_canvass_ += elapsed) < kCanvassInterval) return;
  since_canvass_ = {};
  for (const auto& [voter, address] : ballot_->pact.voters) {
    if (has_won() || !ballot_->ayes.contains(voter))
      network_.canvass(address, {office_.term, ballot_->pact.id});
  }
}

void Follower::on_vote(const message::Vote& vote) {
  if (state_.is<Decided>() || is_led() || !ballot_) return;
  if (vote.term.outranks(office_.term)) {
    if (state_.is<Welcomed>()) return;  // its own coordinator's, perhaps, which the next beat brings
    if (state_.is<following::Summoned>()) state_.move_to(Alone{});
    return ballot_.reset();
  }
  ballot_->count(vote, Side::kStandby);
  if (has_won()) take_over_if_due();
}

// A worker that has voted has lost its lease with its connection, and gets none on another without a new
// pact. One that has not may be paused or cut off, with an order and a lease.
void Follower::take_over_if_due() {
  if (!charter_.policy.recover) return end({Outcome::Status::kAborted, "the coordinator was lost"});
  if (state_.is<Welcomed>()) {
    disconnect("it has no workers, and they have voted for this standby");
    state_.move_to(following::Summoned{});
  }
  const bool all_have_voted =
      ballot_->pact.has_every_worker && ballot_->ayes.size() == ballot_->pact.voters.size();
  if (!all_have_voted && executor_.now() <= leased_until_) return;
  network_.notify(fmt::format("taking over, with the votes of {} of {} workers", ballot_->ayes.size(),
                              ballot_->pact.voters.size()));
  hang_up(Decided{});
  // A `resume` adds one, and must not prevail if it comes at the same time.
  office_.term = {office_.term.run, office_.term.number + 2, settings_.nonce};
  store_office();
}

Note Follower::answer_resume(uint64_t meant) {
  const WallDuration now = executor_.now();
  if (!asked_at_ || now - *asked_at_ > kVotingTime) asked_at_ = now;
  const bool has_ended = state_.is<Decided>() && state_.in<Decided>()->end;
  if (!has_ended && (has_won() || (state_.is<Welcomed>() && interregnum_.last_heard > *asked_at_)))
    return note::Rival{office_.term};
  if (!state_.is<Welcomed, Decided>() && (!ballot_ || now - *left_at_ > kVotingTime)) {
    if (meant != settings_.id) return note::Rival{};
    end({Outcome::Status::kAborted, "a `resume` with another token goes on with the run"});
    state_.in<Decided>()->is_replaced = true;
  }
  return note::Wait{.is_from_standby = true};
}

}  // namespace slowlight
