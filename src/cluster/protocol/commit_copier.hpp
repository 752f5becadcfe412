// Puts what was committed back in a second place after the disk that held it was lost or damaged, so that a
// later loss of the output folder takes back no commit: each segment on some worker, and on both keepers each
// manifest, the run's record and the files that it pins.
//
// It asks the assigned workers which stretches of epochs they hold, and sends them the rest from the output
// folder, a batch at a time. Each worker reads all its copies through after a failure, and at a move goes by
// their names. No commit waits for any of that. So a recovery takes no longer late in a run than early.
#pragma once

#include <functional>
#include <set>
#include <utility>

#include "cluster/protocol/executor.hpp"
#include "cluster/protocol/run_workers.hpp"

namespace slowlight {

class CommitCopier {
 public:
  // `on_done` gets the number of segments, if there were any. The references outlive the copier.
  CommitCopier(const History& history, ReadableDisk& ledger, Executor& executor, SendToPartition send,
               std::function<void(size_t)> on_done)
      : history_(history),
        ledger_(ledger),
        executor_(executor),
        send_(std::move(send)),
        on_done_(std::move(on_done)) {}

  // Looks after the epochs that are committed now, all proven. Once in an incarnation.
  void start(Incarnation incarnation, const RunWorkers& workers);
  void abandon() {
    incarnation_ = {};
    is_done_ = has_met_damage_ = is_outdated_ = false;
  }

  // That partition's worker is lost, and the incarnation goes on. So follow() starts again, once the others
  // have given the answers that they owe.
  void on_vacated(PartitionId partition);
  void follow(const RunWorkers& workers);

  // After a failure: every worker is to read its copies through again.
  void doubt_all() { checked_.clear(); }
  // The assigned workers hold every commit.
  bool is_done() const { return is_done_; }
  // They never will, since the output folder cannot give what they lack. True only once.
  bool take_damage() { return std::exchange(has_met_damage_, false); }

  void on_holdings(PartitionId partition, const message::Holdings& holdings);
  void on_held(PartitionId partition);

 private:
  // Stretches of epochs, by the partition whose segments they are or the keeper that lacks their manifests.
  using Missing = std::map<PartitionId, std::vector<Stretch>>;

  void go_on();
  void send_records();
  void send_batch();

  const History& history_;
  ReadableDisk& ledger_;
  Executor& executor_;
  SendToPartition send_;
  std::function<void(size_t)> on_done_;

  Incarnation incarnation_;
  std::vector<PartitionId> holders_;
  std::set<PartitionId> awaited_;  // their answers
  bool is_loading_ = false;
  bool is_outdated_ = false;
  Missing segments_;
  Missing manifests_;
  std::set<PartitionId> keepers_without_record_;
  size_t wanted_ = 0;  // segments
  size_t refilled_ = 0;
  bool is_done_ = false;
  bool has_met_damage_ = false;
  std::set<WorkerId> checking_;
  std::set<WorkerId> checked_;  // and made good
};

}  // namespace slowlight
