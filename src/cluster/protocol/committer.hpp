// Takes finished epochs through the commit, one at a time and in order, while the workers run the next.
//
//   1. Each member makes its segment durable, and only then sends it, with its balance. Those must add up.
//   2. The manifest goes to two workers, which make it durable with the files that it pins.
//      A standby that is following then makes the whole epoch durable.
//   3. The segments become durable in the output folder, and the manifest is renamed into place.
//
// The results are then derived in a queue of their own, while later epochs are committed.
//
// So an epoch is whole in two places before anyone sees it. From the start of step 3 it belongs to the
// history, whatever happens to the workers: if that step fails, the run ends.
//
// An epoch that fails the audit of step 1 goes no further, and no manifest ever names it or its checkpoint.
//
// An epoch that is replayed is compared with what was committed instead. Nothing new is committed until every
// replayed epoch has matched, so a result is never spliced from two runs that differ. Unproven epochs are
// replaced by their replay, all at once, when the last has matched.
//
// An epoch in which a program fails is never committed, since each other host has run beyond the failure as
// far as its placement let it. The run goes back, commits all up to the failure's nanosecond, and fails
// again.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <set>

#include "cluster/protocol/executor.hpp"
#include "cluster/protocol/outcome.hpp"
#include "cluster/protocol/run_services.hpp"
#include "cluster/store/replacements.hpp"
#include "sync/pacing/dilation.hpp"

namespace slowlight {

class Committer {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void send_to(PartitionId partition, Message message) = 0;
    // An epoch is committed, or has matched. The checkpoint that follows it is now part of the history.
    virtual void on_settled(bool replay, const std::optional<Checkpoint>& checkpoint) = 0;
    // As Leader's.
    virtual void pass_on(const Manifest& manifest, std::span<const Bytes> segments,
                         std::function<void()> held) = 0;
    virtual void on_durable(const Manifest& manifest) = 0;
    virtual void on_published() = 0;
    // The last of the unproven epochs has matched, and all have been replaced.
    virtual void on_proven() = 0;
    // Abandons the incarnation, so that another commits what came before the failure: see latest_end().
    virtual void go_back() = 0;
    // Abandons the incarnation too.
    virtual void on_failed_audit(VirtualTime end, const std::string& objection) = 0;
    virtual void end(Outcome outcome) = 0;
  };

  // All that the workers' Finished messages say about an epoch.
  struct Report {
    VirtualTime end;
    Ending ending = Ending::kNone;
    std::optional<supervisor::HostFailure> failure;
    std::optional<Checkpoint> checkpoint;
    EpochTiming timing;
    Spent spent;
  };

  Committer(History history, Disk& ledger, Executor& executor, const RunServices& services,
            Listener& listener);

  const History& history() const { return history_; }

  // How many recoveries the output folder has been told of, which may be a commit behind the history.
  uint32_t stored_recoveries() const { return stored_recoveries_; }

  // Forgets every epoch that has not reached step 3, and all that comes of it later.
  void abandon();

  // The epochs from `first` on will be run by `partitions` workers, of which `keepers` hold the manifests.
  void start(Incarnation incarnation, EpochNumber first, uint32_t partitions, std::set<PartitionId> keepers);

  // One of them has been lost, and the incarnation goes on.
  void replace_keepers(std::set<PartitionId> keepers);

  // Once the commits under way are durable: whether the output folder can restore all of the history.
  void check_ledger(std::function<void(bool is_whole)> then);

  // Of a new epoch that begins at `start`.
  VirtualTime latest_end(VirtualTime start) const {
    return before_failure_ && start < *before_failure_ ? *before_failure_ : kNever;
  }

  // The next epoch has been ordered. Only the `team` has segments.
  void expect(EpochNumber epoch, const placement::Team& team);
  // That partition has one in an epoch that is not settled.
  bool depends_on(PartitionId partition) const;
  // An epoch has passed the keepers, and is not yet in the history.
  bool awaits_standby() const { return !epochs_.empty() && epochs_.front()->awaits_standby; }

  // So many epochs are under way that the workers must wait: a slow disk costs time, and no memory.
  bool is_full() const;
  bool is_busy() const { return !epochs_.empty() || unpublished_ > 0; }

  // What the earliest of them is waiting for.
  pacing::Holdup holdup() const;
  // The worker that it waits for, if that is the only one.
  std::optional<PartitionId> sole_holdup() const;

  // For the latest epoch.
  void on_report(Report report);
  void on_segment(PartitionId partition, message::SegmentStored stored);
  void on_kept(PartitionId partition, EpochNumber epoch);

 private:
  struct Epoch {
    std::vector<Bytes> segments;  // by partition; empty until it has come
    std::set<PartitionId> missing;
    std::optional<Report> report;
    bool begun = false;
    Balance balance;
    Seams seams;  // once it has passed the audit
    Manifest manifest;
    std::set<PartitionId> keepers_left;
    bool awaits_standby = false;
    std::vector<Manifest> replacements;  // that were committed when it matched
  };

  void send_to_keeper(PartitionId keeper, Epoch& epoch);
  void advance();
  bool audit(Epoch& epoch);
  std::optional<std::string> difference_from(const Manifest& manifest, bool is_unproven, const Epoch& epoch);
  void compare(const std::shared_ptr<Epoch>& epoch);
  void on_failure(const std::shared_ptr<Epoch>& epoch);
  void record_crash(const std::shared_ptr<Epoch>& epoch);
  void prepare(const std::shared_ptr<Epoch>& epoch);
  void commit(const std::shared_ptr<Epoch>& epoch);
  void publish(const std::shared_ptr<Epoch>& epoch);
  void settle(bool replay);
  const Pins& uncommitted_pins();

  // Ends the run if `work` fails, and then no later job of that queue runs.
  void in_queue(JobQueue queue, std::function<void()> work, std::function<void()> then);

  // In JobQueue::kCommit. Calls `then` only if the incarnation is still the same.
  void in_background(pacing::Holdup::Kind kind, std::function<void()> work, std::function<void()> then);

  History history_;
  Disk& ledger_;
  Executor& executor_;
  const RunServices& services_;
  Listener& listener_;

  // Waiting for the next manifest, whichever incarnation makes it.
  Pins pins_;  // used in JobQueue::kCommit only
  std::vector<Checkpoint> checkpoints_;
  Replacements replacements_;  // used in JobQueue::kCommit only

  // A job has failed. Each is used in its own queue only.
  bool commits_are_broken_ = false;
  bool results_are_broken_ = false;

  std::deque<pacing::Holdup::Kind> jobs_;  // of JobQueue::kCommit, under way or waiting, in order
  size_t unpublished_ = 0;                 // epochs of the history
  uint32_t stored_recoveries_ = 0;

  Incarnation incarnation_;
  uint32_t partitions_ = 0;
  std::set<PartitionId> keepers_;
  std::set<PartitionId> keepers_with_record_;
  Bytes sealed_record_;

  EpochNumber first_ = 0;  // the number of epochs_.front()
  std::deque<std::shared_ptr<Epoch>> epochs_;
  std::optional<Seam> seam_;            // where that starts, if it is known
  std::map<EpochNumber, Seam> reruns_;  // where unproven epochs ended, when they were first run again

  // Once the run has gone back: how far it is to commit, and the epoch that failed, until the next commit.
  std::optional<VirtualTime> before_failure_;
  std::shared_ptr<Epoch> failed_;
};

}  // namespace slowlight
