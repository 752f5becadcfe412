// Pacts, the vote on them, and the leases that they allow.
#include <algorithm>

#include "cluster/standby/leader.hpp"

namespace slowlight {
namespace {

// Workers that can reach their coordinator have joined again by then.
constexpr WallDuration kDesertedAfter = 1s;

}  // namespace

// ---- Leases.

bool Leader::is_covered(WorkerId worker) const {
  return std::ranges::all_of(pacts_, [worker](const Bond& bond) { return bond.workers.contains(worker); });
}

// By the clock, since a process that has been paused has counted no silence.
WallDuration Leader::lease_max(WorkerId worker) const {
  if (!is_in_office() || !is_covered(worker)) return 0s;
  if (pacts_.empty()) return WallDuration::max();
  return std::max<WallDuration>(link_->safe_until - executor_.now(), 0s);
}

bool Leader::may_advance() const {
  if (!is_in_office() || pacts_.empty()) return is_in_office();
  return executor_.now() < link_->safe_until && std::ranges::all_of(voters_, [this](const auto& entry) {
           return !pool_.has(entry.first) || is_covered(entry.first);
         });
}

// It outlasts each lease that was given, and leaves enough for the next after both round trips.
WallDuration Leader::takeover_delay() const {
  const WallDuration renewal =
      pool_.longest_round_trip() + link_->round_trip.get() + heartbeat_interval(policy_.failure_timeout);
  return std::max(lease_length(policy_.failure_timeout, renewal), pool_.longest_lease());
}

void Leader::send_beat() {
  if (!link_ || link_->is_told_of_end) return;
  listener_.send(note::Beat{executor_.now(), takeover_delay(), office_.term,
                            without_workers_ > kDesertedAfter, listener_.recoveries()});
}

void Leader::on_beat(const note::Beat& beat) {
  link_->answered = beat.sent;
  link_->safe_until = std::max(link_->safe_until, beat.sent + beat.takeover_delay);
  link_->round_trip.on_returned(beat.sent, executor_.now());
}

// ---- Pacts.

// The last workers to be lost keep their votes, since they may be alive on the standby's side. Those that
// give notice do not, even if that leaves nobody.
void Leader::propose_pact() {
  std::erase_if(voters_, [this](const auto& entry) { return !pool_.has(entry.first); });
  if (end_ || !mirror() || !mirror()->is_level() || link_->owes_agreement || voters_.empty()) return;
  const std::vector<WorkerId> workers = pool_.ids();
  Bond bond{{.id = random_.next(), .takeover_delay = takeover_delay(), .recoveries = listener_.recoveries()},
            {workers.begin(), workers.end()}};
  for (const auto& [worker, voter] : voters_) {
    if (pool_.is_staying(worker)) bond.pact.voters[voter] = pool_.machine(worker).address;
  }
  bond.pact.has_every_worker = bond.pact.voters.size() == workers.size();
  if (!pacts_.empty() && pacts_.back().pact.voters == bond.pact.voters &&
      pacts_.back().workers == bond.workers)
    return;
  // Before it has a pact the standby can win nothing, and from then on it waits.
  if (pacts_.empty()) link_->safe_until = executor_.now() + bond.pact.takeover_delay;
  link_->owes_agreement = true;
  listener_.send(pacts_.emplace_back(std::move(bond)).pact);
}

// The standby has given up every earlier pact.
void Leader::on_agreed(PactId pact) {
  if (pacts_.empty() || pacts_.back().pact.id != pact) return;
  pacts_.erase(pacts_.begin(), pacts_.end() - 1);
  doubted_.clear();
  link_->owes_agreement = false;
  if (!std::exchange(link_->has_agreed, true))
    listener_.notify(fmt::format("the standby at {} is following", office_.rival));
  propose_pact();
}

bool Leader::needs_vote(WorkerId worker) const {
  if (end_ || !voters_.contains(worker)) return false;
  const VoterId voter = voters_.at(worker);
  const auto binds = [voter](const Bond& bond) { return bond.pact.voters.contains(voter); };
  const auto awaits = [voter](const Ballot& ballot) {
    return ballot.pact.voters.contains(voter) && !ballot.ayes.contains(voter);
  };
  return std::ranges::any_of(pacts_, binds) || std::ranges::any_of(doubted_, awaits);
}

// ---- The vote.

// One pact at a time, so that no later one is spoilt for the standby while an earlier cannot be won.
void Leader::canvass() {
  if (end_) return;
  while (!doubted_.empty() && doubted_.front().is_won_by(Side::kCoordinator)) doubted_.pop_front();
  if (doubted_.empty()) return;
  for (const WorkerId worker : pool_.ids())
    pool_.send(worker, {.body = message::Canvass{office_.term, doubted_.front().pact.id}});
}

void Leader::on_vote(const message::Vote& vote) {
  if (doubted_.empty() || has_stood_down_ || end_) return;
  doubted_.front().count(vote, Side::kCoordinator);
  if (!doubted_.front().is_won_by(Side::kCoordinator)) return;
  canvass();
  if (!doubted_.empty()) return;
  listener_.notify("the workers have voted to go on without the standby");
  on_doubt_ended();
}

void Leader::on_doubt_ended() {
  proclaim();
  if (is_free()) release();
}

}  // namespace slowlight
