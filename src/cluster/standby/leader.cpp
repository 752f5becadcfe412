#include "cluster/standby/leader.hpp"

#include <algorithm>

namespace slowlight {

Leader::Leader(note::Welcome welcome, Origin origin, Office office, uint64_t seed, Disk& ledger,
               WorkerPool& pool, Executor& executor, Listener& listener)
    : welcome_(std::move(welcome)),
      office_(std::move(office)),
      random_(seed),
      ledger_(ledger),
      pool_(pool),
      executor_(executor),
      listener_(listener),
      shares_pool_(origin == Origin::kSweep) {
  if (!shares_pool_) pool_.set_warden(this);
  open_office(origin);
}

Leader::~Leader() {
  if (!shares_pool_) pool_.set_warden(nullptr);
}

void Leader::tick(WallDuration elapsed) {
  // Well before a worker that hears nothing would vote for the standby.
  const WallDuration silence_max = policy_.failure_timeout / 2;
  if (link_ && (link_->silence += elapsed) > silence_max) {
    if (end_) waited_for_callers_ += link_->silence;
    drop_standby(fmt::format("it was silent for {:g} s", to_seconds(silence_max)));
  }
  for (auto& [standby, time_left] : callers_) time_left -= elapsed;
  std::erase_if(callers_, [](const auto& entry) { return entry.second < 0s; });
  if (end_ && !link_) waited_for_callers_ += elapsed;
  if (!end_) settle_inquiry();
  if (has_stood_down_) return;

  doubted_for_ = doubted_.empty() || end_ ? 0s : doubted_for_ + elapsed;
  if (const WallDuration long_enough = policy_.failure_timeout / 4;
      doubted_for_ > long_enough && doubted_for_ - elapsed <= long_enough)
    listener_.notify(hindrance() + ". The run is frozen");
  if (doubted_for_ > policy_.join_timeout)
    return stand_down(hindrance() + ". The standby may have taken over, so look there before you resume");

  without_workers_ = pool_.size() > 0 || end_ ? 0s : without_workers_ + elapsed;
  if (std::exchange(have_voters_changed_, false)) propose_pact();
  if ((since_beat_ += elapsed) < heartbeat_interval(policy_.failure_timeout)) return;
  since_beat_ = {};
  send_beat();
  propose_pact();
  canvass();
}

std::string Leader::hindrance() const {
  if (!doubted_.empty()) {
    return fmt::format("the standby at {} is lost, and {} of {} workers are no majority to go on without it",
                       office_.rival, doubted_.front().ayes.size(), doubted_.front().pact.voters.size());
  }
  if (!link_ || (pacts_.empty() && !pending_)) return "";
  if (link_->silence > 4 * heartbeat_interval(policy_.failure_timeout))
    return "no answer from the standby at " + office_.rival;
  if (pending_ && executor_.now() - pending_->since > policy_.failure_timeout)
    return fmt::format("a commit waits for the standby at {}: its disk or its link is slow", office_.rival);
  return "";
}

void Leader::on_halted() {
  has_started_ = false;
  pending_.reset();
  drop_standby("it has to copy a longer history");
}

void Leader::on_message(WorkerId worker, const Message& message) {
  if (const auto* outranked = std::get_if<message::Outranked>(&message.body))
    on_outranked(worker, *outranked);
  if (shares_pool_) return;
  if (const auto* enrol = std::get_if<message::Enrol>(&message.body)) {
    voters_[worker] = enrol->voter;
    have_voters_changed_ = true;
  }
  have_voters_changed_ |= std::holds_alternative<message::Notice>(message.body);
  if (const auto* vote = std::get_if<message::Vote>(&message.body)) on_vote(*vote);
}

// ---- The end.

void Leader::end(const Outcome& outcome) {
  pending_.reset();
  is_hurried_ |= outcome.status == Outcome::Status::kInterrupted;
  const bool is_news = !end_;
  if (is_news) end_ = outcome;
  if (is_news && !end_->ends_for_good()) callers_.erase(standby_);
  if (!hands_over_results()) return tell_of_end();
  if (!is_news || !mirror()) return;
  link_->mirror.reset();
  listener_.send(note::Audit{});
}

void Leader::tell_of_end() {
  if (!link_ || std::exchange(link_->is_told_of_end, true)) return;
  link_->mirror.reset();
  listener_.send(note::End{*end_});
}

bool Leader::awaits_standby() const {
  if (!end_ || has_stood_down_) return false;
  return link_ || (!callers_.empty() && waited_for_callers_ <= policy_.failure_timeout &&
                   (!end_->ends_for_good() || !is_hurried_));
}

void Leader::on_vacant(const std::string& place) {
  if (place == office_.rival) callers_.erase(standby_);
}

// ---- The standby.

std::optional<Note> Leader::objection_to(const note::Follow& follow, bool is_ready) {
  if (follow.term.run != 0 && office_.term.run != 0 && follow.term.run != office_.term.run)
    return note::End{{Outcome::Status::kRefused, "the standby's folder holds another run. Give a new one."}};
  if (link_ && follow.standby == standby_) drop_standby("it has connected again");
  // Otherwise its term is nobody's, since it holds the folder that has it.
  if (!end_ && !doubted_.empty() && follow.standby == standby_ && follow.term.outranks(office_.term))
    yield_to(follow.term);
  if (has_stood_down_) return note::Wait{};
  const bool is_new = callers_.erase(follow.standby) == 0;
  if (end_ && !hands_over_results()) return note::End{*end_};
  const bool is_kept_out = !end_ && !doubted_.empty() && follow.standby != standby_;
  if (!link_ && !is_kept_out && (end_ || (is_ready && !inquiry_))) return std::nullopt;
  if (is_kept_out && is_new) {
    listener_.notify(fmt::format("the standby at {} must wait, since its folder is not that of the lost one",
                                 follow.address));
  }
  callers_[follow.standby] = std::max<WallDuration>(policy_.failure_timeout, 1s);
  return note::Wait{link_ || is_kept_out ? office_.rival : ""};
}

void Leader::welcome(const note::Follow& follow) {
  link_ = Link{};
  office_.standby = standby_ = follow.standby;
  office_.rival = follow.address;
  office_.term.number = std::max(office_.term.number, 1U);
  if (!end_) store_office();
  proclaim();
  welcome_.term = office_.term;
  listener_.send(welcome_);
}

void Leader::on_heard() {
  if (link_ && !link_->is_told_of_end) link_->silence = {};
}

void Leader::on_note(Note note) {
  if (!link_ || link_->is_told_of_end) return;
  on_heard();
  if (auto* holds = std::get_if<note::Holds>(&note)) {
    link_->mirror =
        std::make_unique<LedgerMirror>(ledger_, std::move(*holds), has_ended(), executor_,
                                       LedgerMirror::Handlers{std::bind_front(&Listener::send, &listener_),
                                                              std::bind_front(&Leader::drop_standby, this)});
    if (pending_) mirror()->offer(pending_->manifest, pending_->segments);
  } else if (const auto* beat = std::get_if<note::Beat>(&note)) {
    on_beat(*beat);
  } else if (const auto* agreed = std::get_if<note::Agreed>(&note)) {
    on_agreed(agreed->pact);
  } else if (std::holds_alternative<note::Resign>(note)) {
    pacts_.clear();
    doubted_.clear();
    drop_standby("it has been stopped, or has given up");
    callers_.erase(standby_);
  } else if (std::holds_alternative<note::Stored>(note) && mirror()) {
    if (mirror()->on_stored()) release();
    if (end_ && mirror()->is_level()) return tell_of_end();
    if (pacts_.empty()) propose_pact();
  }
}

void Leader::drop_standby(const std::string& cause) {
  if (!link_) return;
  if (!link_->is_told_of_end) callers_[standby_] = policy_.join_timeout;
  link_.reset();
  listener_.hang_up();
  for (Bond& bond : std::exchange(pacts_, {})) doubted_.push_back({std::move(bond.pact)});
  if (end_) return;
  listener_.notify(fmt::format("lost the standby at {}: {}", office_.rival, cause));
  canvass();
  if (doubted_.empty()) on_doubt_ended();
}

// ---- Commits.

bool Leader::is_free() const {
  return is_in_office() && pacts_.empty() && !(mirror() && mirror()->needs_offers());
}

void Leader::pass_on(const Manifest& manifest, std::span<const Bytes> segments, std::function<void()> held) {
  pending_ = {.held = std::move(held), .since = executor_.now()};
  if (is_free()) return release();
  pending_->manifest = manifest;
  for (const Bytes& segment : segments) pending_->segments += segment;
  if (mirror()) mirror()->offer(manifest, pending_->segments);
}

void Leader::release() {
  if (mirror()) mirror()->withdraw();
  if (const auto pending = std::exchange(pending_, std::nullopt)) pending->held();
}

}  // namespace slowlight
