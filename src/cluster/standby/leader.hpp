// A coordinator's dealings with its standby: it holds the term, has each epoch mirrored before its commit,
// and asks the workers for leave to go on alone. See notes.hpp, and executor.hpp on I/O.
//
// Until a run has had a standby it stores nothing and holds nothing up.
#pragma once

#include "base/random.hpp"
#include "cluster/protocol/round_trip.hpp"
#include "cluster/protocol/worker_pool.hpp"
#include "cluster/standby/mirror.hpp"

namespace slowlight {

class Leader final : private PoolWarden {
 public:
  // None of the calls leads back into the leader before it returns, except to ask it something or to end it.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void send(const Note& note) = 0;
    virtual void hang_up() = 0;
    virtual void notify(const std::string& text) = 0;
    // Again, since some workers have ignored it.
    virtual void call_roll() = 0;
    // Ends the run here, but leaves the workers to whoever goes on with it.
    virtual void stand_down(const std::string& reason) = 0;
    // So far, also those that no manifest tells of yet.
    virtual uint32_t recoveries() const { return 0; }
  };

  // A run of a sweep has a term like any other, but shares the pool, and is never given a standby.
  enum class Origin : uint8_t { kLaunch, kResume, kTakeover, kSweep };

  // The references outlive it. `seed` is random.
  Leader(note::Welcome welcome, Origin origin, Office office, uint64_t seed, Disk& ledger, WorkerPool& pool,
         Executor& executor, Listener& listener);
  Leader(const Leader&) = delete;
  ~Leader() override;

  void tick(WallDuration elapsed);

  // ---- From the run.
  void on_run_known(RunId run);
  void on_started() { has_started_ = true; }
  // Calls `held`, perhaps at once, when the epoch may be committed. That must then be queued without delay.
  // It takes the place of any earlier call.
  void pass_on(const Manifest& manifest, std::span<const Bytes> segments, std::function<void()> held);
  // The ledger is to get another history.
  void on_halted();
  // The first call decides. Standbys hear of a complete run once they hold it, unless a signal follows.
  void end(const Outcome& outcome);

  // ---- From the standby.
  // The answer, if it cannot follow now. `is_ready` says that the ledger will change only by commits.
  std::optional<Note> objection_to(const note::Follow& follow, bool is_ready);
  void welcome(const note::Follow& follow);
  void on_heard();
  void on_note(Note note);
  void drop_standby(const std::string& cause);

  // ---- From the workers, and from those who may have the run.
  void on_message(WorkerId worker, const Message& message);
  void on_claim(const std::string& place, Term term);
  // The answer from `place`. With a term of no run, if no coordinator has answered there.
  void on_rival(const std::string& place, Term term);
  // Nothing at all listens there.
  void on_vacant(const std::string& place);

  // A `resume` has none until it has asked its rival.
  Term claim() const { return is_asking_ ? Term{office_.term.run} : office_.term; }
  const std::string& rival() const { return office_.rival; }
  uint64_t last_standby() const { return office_.standby; }
  // The run waits for on_rival() from each of these.
  std::set<std::string> places_to_ask() const {
    return inquiry_ ? inquiry_->places : std::set<std::string>();
  }
  bool is_asking() const { return is_asking_; }
  bool has_standby() const { return link_.has_value(); }
  bool has_ended() const { return end_.has_value(); }
  // The run has ended, and some standby is yet to hear so.
  bool awaits_standby() const;
  // The same, except that the results of a run that has ended for good are written first.
  bool holds_up_end() const { return awaits_standby() && !hands_over_results(); }
  bool has_stood_down() const { return has_stood_down_; }
  bool has_met_predecessor() const { return has_met_predecessor_; }
  // Whether workers may be given work.
  bool may_advance() const;
  // Why the run is frozen. Empty if it is not.
  std::string hindrance() const;

 private:
  struct Link {
    std::unique_ptr<LedgerMirror> mirror;
    WallDuration silence{};
    WallDuration answered{};    // when the latest beat was sent that has come back
    WallDuration safe_until{};  // from a takeover, but for one by all the workers' votes
    RoundTrip round_trip;
    bool has_agreed = false;
    bool owes_agreement = false;
    bool is_told_of_end = false;
  };
  struct Pending {
    Manifest manifest;
    Bytes segments;
    std::function<void()> held;
    WallDuration since{};
  };
  struct Bond {
    note::Pact pact;
    std::set<WorkerId> workers;  // all that it had then. No other gets a lease while this binds it.
  };
  // A term proves its holder neither alive nor dead, so all who might hold it are asked.
  struct Inquiry {
    Term term;
    std::set<std::string> places;
    WallDuration since{};
  };

  // leader_term.cpp
  void open_office(Origin origin);
  void raise_above(Term term);
  void store_office();
  void proclaim();
  void on_outranked(WorkerId worker, const message::Outranked& outranked);
  void settle_inquiry();
  void yield_to(Term term);
  void stand_down(const std::string& reason);

  // leader_pacts.cpp
  WallDuration lease_max(WorkerId worker) const override;
  bool needs_vote(WorkerId worker) const override;
  bool is_covered(WorkerId worker) const;
  WallDuration takeover_delay() const;
  void send_beat();
  void on_beat(const note::Beat& beat);
  void propose_pact();
  void on_agreed(PactId pact);
  void canvass();
  void on_vote(const message::Vote& vote);
  void on_doubt_ended();

  void tell_of_end();
  bool hands_over_results() const { return end_ && end_->ends_for_good() && !is_hurried_; }
  LedgerMirror* mirror() const { return link_ ? link_->mirror.get() : nullptr; }
  bool is_in_office() const { return doubted_.empty() && !inquiry_ && !has_stood_down_; }
  bool is_free() const;
  void release();

  note::Welcome welcome_;
  const RunPolicy& policy_ = welcome_.charter.policy;
  Office office_;
  Random random_;
  Disk& ledger_;
  WorkerPool& pool_;
  Executor& executor_;
  Listener& listener_;

  bool shares_pool_;
  bool is_asking_ = false;  // the first inquiry of a `resume`
  bool has_started_ = false;
  bool has_stood_down_ = false;
  bool has_met_predecessor_ = false;
  std::optional<Inquiry> inquiry_;
  std::set<WorkerId> outranked_;  // they have ignored orders
  WallDuration since_beat_{};
  WallDuration without_workers_{};
  std::map<WorkerId, VoterId> voters_;
  bool have_voters_changed_ = false;

  std::optional<Link> link_;
  std::optional<Pending> pending_;

  // The pacts that bind it, all with one standby, oldest first.
  uint64_t standby_ = 0;
  std::deque<Bond> pacts_;      // of this link
  std::deque<Ballot> doubted_;  // of links that were lost
  WallDuration doubted_for_{};

  // Standbys that wait their turn, or were lost: for how much longer each is likely to call.
  std::map<uint64_t, WallDuration> callers_;
  std::optional<Outcome> end_;
  WallDuration waited_for_callers_{};
  bool is_hurried_ = false;
};

}  // namespace slowlight
