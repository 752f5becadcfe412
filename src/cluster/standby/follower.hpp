// A standby, until it takes over or the run ends. See notes.hpp, and executor.hpp on I/O.
#pragma once

#include "cluster/protocol/executor.hpp"
#include "cluster/protocol/states.hpp"
#include "cluster/standby/ledger_copy.hpp"

namespace slowlight {
namespace following {

// It has yet to reach anyone.
struct Calling {
  std::string last_cause;
};
struct Alone {
  using After = From<struct Connected, struct Welcomed, struct Summoned>;
};
struct Connected {
  using After = From<Calling, Alone>;
  std::string coordinator;
  WallDuration silence{}, since_spoken{};
  bool has_heard = false;  // anything, since it last spoke
};
struct Welcomed : Connected {
  using After = From<Connected>;
  bool has_agreed = false;
  bool is_called = false;  // upon to take over, by a coordinator that has no workers
};
// It has won that vote, and waits out the leases.
struct Summoned {
  using After = From<Alone>;
};
struct Decided {
  using After = From<Calling, Alone, Connected, Welcomed, Summoned>;
  std::optional<Outcome> end;
  bool is_replaced = false;  // by a `resume` that it cannot follow, and that may want its folder
};

}  // namespace following

class Follower {
 public:
  // None of the calls leads back into the follower before it returns.
  class Network {
   public:
    virtual ~Network() = default;
    virtual void send(const Note& note) = 0;
    virtual void hang_up() = 0;
    // An answer comes to on_vote(), if at all.
    virtual void canvass(const std::string& worker, const message::Canvass& canvass) = 0;
    virtual void notify(const std::string& text) = 0;
  };

  struct Settings {
    uint64_t id = 0;                                          // as in note::Follow
    uint32_t nonce = 0;                                       // random
    std::string view;                                         // as in note::Welcome
    Term term;                                                // that the ledger has
    std::optional<WallDuration> join_timeout;                 // in place of the coordinator's
    std::function<uint64_t()> disk_calls = [] { return 0; };  // a count that rises unless the disk hangs
    bool shows_end = false;                                   // its folder tells how the run ended
    std::optional<Outcome> final_end;                         // if that is for good
  };

  struct Verdict {
    std::optional<Outcome> end;  // none if it is to take over
    Term term;                   // that is stored in the ledger
    Charter charter;
    note::Pact pact;  // that it has won
    Interregnum interregnum;
    bool leaves_folder = false;  // as it is, and writes no results there
    Epochs followed;             // as LedgerReceiver has them, if it is to take over
  };

  // The references outlive it, and it may be destroyed once it has a verdict.
  Follower(Settings settings, Disk& ledger, Executor& executor, Network& network);

  // ---- From the connection to the coordinator, which the caller makes again whenever it is lost.
  void on_connected(const std::string& coordinator, const std::string& own_address);
  void on_call_failed(const std::string& coordinator, const std::string& cause, bool is_refused);
  void on_heard();
  void on_note(Note note);
  void disconnect(const std::string& cause);

  void on_vote(const message::Vote& vote);
  void tick(WallDuration elapsed);
  // For a reason of its own. Unless it has won the vote, that says nothing about the run.
  void end(Outcome outcome);

  // To a `resume` with another token: the term under which the run goes on here. If it cannot, this standby
  // ends, if it is the one that is `meant`. Until that is known and done, the answer is to ask again.
  Note answer_resume(uint64_t meant);

  RunId run() const { return office_.term.run; }
  RunPolicy policy() const;
  bool has_pact() const { return ballot_.has_value(); }
  bool has_won() const { return ballot_ && ballot_->is_won_by(Side::kStandby); }
  bool may_take_over() const;  // now, or has done so
  bool wants_connection() const { return state_.is<following::Calling, following::Alone>() && !disk_hangs(); }
  std::optional<Verdict> verdict() const;

 private:
  following::Connected* line();  // null unless it has one
  bool is_led() const;           // and not called upon
  void decide(Outcome outcome);
  void on_welcome(note::Welcome welcome);
  void on_beat(const note::Beat& beat);
  void await_leases(WallDuration delay);
  void speak(const Note& note);
  void keep_alive(WallDuration elapsed);
  void canvass(WallDuration elapsed);
  bool disk_hangs() const { return stalled_ >= charter_.policy.failure_timeout / 2; }
  void take_over_if_due();
  void hang_up(auto next);
  // What it returns is sent, unless the connection has ended by then.
  void in_background(std::function<Note()> work);
  void store_office();

  Settings settings_;
  Disk& ledger_;
  CountingExecutor executor_;
  Network& network_;
  LedgerReceiver receiver_{ledger_};  // used in JobQueue::kCommit only

  States<following::Calling, following::Alone, following::Connected, following::Welcomed, following::Summoned,
         following::Decided>
      state_;
  uint64_t connections_ = 0;  // that have ended
  Office office_{settings_.term};
  Charter charter_;
  std::optional<Ballot> ballot_;

  // Instants, by the executor's clock.
  Interregnum interregnum_;
  WallDuration leased_until_{};
  std::optional<WallDuration> left_at_;   // when it last ceased to follow
  std::optional<WallDuration> asked_at_;  // by a `resume`

  uint64_t disk_calls_ = 0;
  WallDuration alone_{};
  WallDuration stalled_{};  // since the disk last answered, while there is a job
  WallDuration since_canvass_{};
};

}  // namespace slowlight
