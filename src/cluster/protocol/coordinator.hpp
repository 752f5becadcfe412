// Takes one run from its committed history to its end, through any failures. See messages.hpp for the
// conversation, and executor.hpp for why there is no I/O here.
//
// There is one way to start: call the roll, assign partitions, restore the newest checkpoint that the workers
// hold between them, replay to the last committed epoch, and go on. A new run, a recovery, a `resume` and a
// move of elements between workers are all that, so the rare paths are the common one.
//
// This class holds the phase and the incarnation. It fences each message, gives it to the part whose job it
// is, and judges what has gone wrong.
#pragma once

#include <optional>
#include <string>

#include "cluster/protocol/attempts.hpp"
#include "cluster/protocol/checkpoint_copier.hpp"
#include "cluster/protocol/commit_copier.hpp"
#include "cluster/protocol/epoch_driver.hpp"
#include "cluster/protocol/file_spreader.hpp"
#include "cluster/protocol/gathering.hpp"
#include "cluster/protocol/gauger.hpp"
#include "cluster/protocol/leavers.hpp"
#include "cluster/protocol/outage_prober.hpp"
#include "cluster/protocol/recoveries.hpp"
#include "cluster/protocol/replay_notes.hpp"
#include "cluster/standby/leader.hpp"

namespace slowlight {

class Coordinator final : public Borrower, private Committer::Listener {
 public:
  struct Settings {
    RunPolicy policy;
    uint32_t workers = 1;
    std::function<Duration(VirtualTime)> likely_left;  // as in MovePlanner::Settings
    bool borrows = true;  // every free worker; false if other runs share the pool, and it must be given them
    bool picks_team = false;  // so some workers may sit out, and all are gauged
    bool resumed = false;
    std::chrono::system_clock::time_point last_commit;  // if so
    uint32_t recoveries = 0;  // and how many it is known to have had, committed or not
    std::optional<double> dilation;
    uint32_t nonce = 0;  // random
    std::string status_secret;
    std::string folder;  // the output folder's path
    // While the workers' copies are being looked through (resumer.hpp).
    std::function<bool()> may_start = [] { return true; };
    std::function<bool()> may_forget = [] { return true; };
    Leader* leader = nullptr;                // if the run may have a standby
    bool takes_over = false;                 // as a standby, and so from workers that may be gone
    std::optional<Interregnum> interregnum;  // if so, and the time since then is this one's to count
    std::optional<CheckpointCopier::Own> own_depot;
    // Returns once the output disk has room, and whether it had to wait for that. Or it throws.
    std::function<bool()> await_room = [] { return false; };
    std::function<double()> process_cpu_s;  // if it has no other run; else only this one's jobs count
    WallDuration launched{};                // by the executor's clock
    std::chrono::system_clock::time_point calendar;  // as the coordinator is made
  };

  enum class Phase : uint8_t { kGathering, kStarting, kRunning, kSuspecting, kEnding, kEnded };

  // All that it is given references to outlives the coordinator, which may be destroyed in kEnded.
  Coordinator(Settings settings, History committed, Disk& ledger, WorkerPool& pool, Executor& executor,
              RunServices services);

  ~Coordinator() override { pool_.hear_depots(*this, false); }

  void tick(WallDuration elapsed);
  void on_depot_message(WorkerId worker, const Message& message) override;
  void on_message(WorkerId worker, Message message) override;
  void on_lost(WorkerId worker, const std::string& cause, WallDuration silence) override;
  void on_notice(WorkerId worker) override;

  // If it does not borrow: a free worker for it, and one that it is to leave after a checkpoint.
  bool borrows() const { return settings_.borrows; }
  void take(WorkerId worker, uint32_t threads);
  void move_off(WorkerId worker);

  // Stops the workers, and starts again from a roll call.
  void regather() {
    if (phase_ == Phase::kGathering || is_given_out()) call_roll();
  }

  // How many workers to wait for, until it has started.
  void expect(uint32_t workers) {
    if (workers_.assigned().empty()) moves_.want_workers(workers);
  }
  // In a sweep: a worker that it leaves out is not replaced, and does not come back.
  void expect_no_others() { has_no_others_ = true; }

  // While something that only the caller knows of holds the run up, its clocks stand.
  void set_hindered(bool is_hindered) { is_hindered_ = is_hindered; }

  // The first call decides the outcome, except that an error overrules kComplete.
  void end(Outcome outcome) override;

  // ---- For reports.

  Phase phase() const { return phase_; }
  const Outcome& outcome() const { return outcome_; }
  const History& history() const { return committer_.history(); }
  const RunWorkers& workers() const { return workers_; }
  std::optional<WorkerId> laggard() const { return moves_.laggard(); }
  const Assignment& assignment() const { return assignment_; }
  Incarnation incarnation() const { return incarnation_; }
  // Until new progress is in the output folder, from which `status` takes the count of recoveries.
  bool is_recovering() const {
    return recoveries_.is_under_way() || committer_.stored_recoveries() < recoveries();
  }
  bool has_run() const { return has_run_; }
  VirtualTime reached() const { return epochs_.reached(); }
  uint32_t recoveries() const { return recoveries_.count(); }
  Spent spent() const;
  // What it has awaited for longer than the failure timeout, if no worker could tell. Otherwise empty.
  std::string hindrance() const {
    if (std::string standbys = settings_.leader ? settings_.leader->hindrance() : ""; !standbys.empty())
      return standbys;
    return phase_ == Phase::kGathering ? gathering_.hindrance() : "";
  }

 private:
  bool is_fenced(const Message& message) const {
    return message.incarnation != incarnation_ || phase_ >= Phase::kEnding;
  }
  double wall_s() const { return spent_.wall_s + to_seconds(executor_.now() - settings_.launched); }
  WallDuration first_rest() const { return 10 * settings_.policy.failure_timeout; }
  bool may_advance() const { return !settings_.leader || settings_.leader->may_advance(); }
  // A sweep finds its runs other workers.
  bool awaits_return() const { return settings_.borrows && workers_.misses_any(); }
  bool is_given_out() const { return phase_ == Phase::kStarting || phase_ == Phase::kRunning; }
  void send_to(PartitionId partition, Message message) override {
    pool_.send(workers_.assigned().at(partition), message);
  }
  SendToPartition sender() { return std::bind_front(&Coordinator::send_to, this); }

  void dispatch(WorkerId worker, PartitionId partition, Message& message);
  void answer(WorkerId worker, message::FileQuestion question);

  // From the roll call to the end.
  void borrow();
  void enrol(WorkerId worker);
  void abandon_incarnation();
  void call_roll(bool asks_depots_afresh = true);
  void start_if_gathered();
  void assign();
  void renew_copies(const std::optional<CheckpointId>& checkpoint);
  void on_ready();
  void go_on();
  void leave_behind();
  void on_settled(bool replay, const std::optional<Checkpoint>& checkpoint) override;
  void pass_on(const Manifest& manifest, std::span<const Bytes> segments,
               std::function<void()> held) override {
    settings_.leader ? settings_.leader->pass_on(manifest, segments, std::move(held)) : held();
  }
  void on_durable(const Manifest& manifest) override { checkpoints_.on_recorded(manifest); }
  void on_published() override { go_on(); }
  void on_proven() override { commit_copier_.start(incarnation_, workers_); }
  void release_if_quiet();

  // coordinator_departures.cpp: workers that the run goes on without, though nothing need be run again.
  void release_leavers();
  void release_last_leavers();
  bool can_vacate(PartitionId partition) const;
  void vacate(WorkerId worker, const std::string& what);
  void pass_over_slow_newcomers();
  bool stay_with_checkpoint(WorkerId worker, const std::string& peer);
  bool pass_over(const std::set<WorkerId>& passed, std::string_view fault, const std::string& complaint);

  // coordinator_failures.cpp: what has gone wrong, and whether to try again.
  void on_resumed();
  void on_trouble(WorkerId worker, const message::Trouble& trouble);
  bool part_hosts_at_last(WorkerId worker, bool is_lost);
  bool blame_share_of_lost(WorkerId worker, PartitionId partition);
  bool undo_move(WorkerId worker, const message::Trouble& trouble);
  void leave_out(WorkerId worker, const std::string& complaint);
  void review_spares();
  void check_room_for(WorkerId worker);
  void on_unanswered(WorkerId worker, const std::string& what, WallDuration unnoticed);
  bool needs_in_move(WorkerId worker) const;
  void note_dropout(WorkerId worker);
  void freeze_for_silent(WallDuration elapsed);
  std::string describe_silence(WorkerId worker) const;
  void pass_over_silent();
  bool is_quicker_without(const std::set<WorkerId>& silent, WallDuration waited) const;
  void suspect(const std::string& what, bool is_cause, WallDuration unnoticed,
               std::optional<PartitionId> culprit = {});
  void recover();
  void recover_after_inquiry();
  void restart_if_shorter(const char* news);
  void go_back() override { call_roll(); }
  void on_failed_audit(VirtualTime epoch_end, const std::string& objection) override;

  Settings settings_;
  WorkerPool& pool_;
  CountingExecutor executor_;
  RunServices services_;

  RunWorkers workers_;
  Committer committer_;
  Checkpoints checkpoints_{history(), settings_.policy.checkpoint_interval};
  Gathering gathering_{{history().run.id, settings_.status_secret}, settings_.policy, pool_, workers_};
  Assignment assignment_{history(), workers_, services_.inputs, executor_, sender()};
  MovePlanner moves_{{settings_.workers, settings_.likely_left, settings_.dilation,
                      settings_.policy.rebalance, settings_.borrows, first_rest()},
                     workers_,
                     checkpoints_,
                     services_.partitioner,
                     services_.log};
  EpochDriver epochs_{settings_.policy,
                      settings_.dilation,
                      {assignment_, workers_, committer_, checkpoints_, moves_, services_, executor_},
                      sender()};
  CommitCopier commit_copier_;
  CheckpointCopier checkpoint_copier_{
      history().run.id, settings_.own_depot, {pool_, workers_, checkpoints_, services_, *this}, executor_};
  std::optional<ReplayNotes> replay_notes_;  // if resumed
  std::optional<FileSpreader> spreader_;
  OutageProber prober_{settings_.policy.failure_timeout, pool_, workers_, services_.log};
  Recoveries recoveries_{history(), executor_};
  Attempts attempts_;
  FailedAudits failed_audits_;
  Gauger gauger_{pool_, workers_};
  Leavers leavers_{pool_, workers_, services_.log};

  Phase phase_ = Phase::kGathering;
  Incarnation incarnation_{history().incarnations, settings_.nonce};
  Tenancy tenancy_{history().run.id, settings_.folder};
  Outcome outcome_;
  Spent spent_;           // by earlier coordinators, and on this one's set-up
  bool has_run_ = false;  // some incarnation of this coordinator was ready
  enum class Ledger : uint8_t { kUnchecked, kBeingChecked, kWhole, kLacking };
  Ledger ledger_ = Ledger::kUnchecked;  // in this roll call
  bool is_hindered_ = false;
  bool has_no_others_ = false;
  bool awaits_vote_ = false;            // to order the next epoch
  std::string last_cause_;              // of a failure
  std::optional<PartitionId> culprit_;  // whose worker that was, if it was one's
  WallDuration suspected_for_{};        // in kSuspecting
};

}  // namespace slowlight
