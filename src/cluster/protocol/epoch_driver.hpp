// Keeps the assigned workers running: orders one epoch after another, first those that must be replayed, and
// makes one report for the Committer of what they say about each. Those that sit out get no order, unless a
// shift calls them into the team.
#pragma once

#include "cluster/protocol/assignment.hpp"
#include "cluster/protocol/committer.hpp"
#include "cluster/protocol/move_planner.hpp"
#include "cluster/protocol/options.hpp"
#include "sync/pacing/overtime.hpp"

namespace slowlight {

class EpochDriver {
 public:
  // All of these outlive it.
  struct Parts {
    Assignment& assignment;
    const RunWorkers& workers;
    Committer& committer;
    Checkpoints& checkpoints;
    MovePlanner& moves;
    const RunServices& services;
    const Executor& clock;
  };

  EpochDriver(const RunPolicy& policy, std::optional<double> dilation, Parts parts, SendToPartition send)
      : run_(parts),
        send_(std::move(send)),
        dilation_(dilation),
        overtime_(policy.overtime),
        full_budget_(policy.epoch),
        budget_(policy.epoch) {}

  void on_assigned();
  void on_ready();
  // Epochs then start short, so that there is progress before the failure can recur.
  void on_recovery();
  // The run is to move as soon as it can.
  void hurry_move();
  void tick(WallDuration elapsed);
  void on_frozen_for(PartitionId silent, WallDuration elapsed);
  // Before each of its messages is acted on. `has_kept`: this one tells that it has stored a commit.
  void on_heard(PartitionId partition, bool has_kept);

  // The workers have finished all that they were told to, and the run is not over.
  bool is_between_epochs() const { return awaited_ == 0 && !is_over_; }
  void order();
  // The placement is past its first epoch, in which hosts start and caches fill, and no shift is under way.
  bool is_settled() const { return is_warm_ && !run_.moves.shift(); }
  // It plays, or is about to.
  bool needs(PartitionId partition) const;
  bool holds_dilation() const { return dilation_.holds_wanted(); }

  // Returns whether the epoch has now ended everywhere.
  bool on_finished(PartitionId partition, message::Finished finished);
  void on_followed(const message::Followed& followed) { workers_cpu_s_ += followed.cpu_s; }
  // Then hands it to the Committer.
  void conclude(const Spent& spent, uint32_t recoveries);

  bool has_replay_left() const { return next_epoch_ < replay_until_; }
  // How long the epochs that are yet to be replayed before this one took when they were new.
  double replay_s_until(EpochNumber epoch) const;
  bool is_in_new_work() const { return next_epoch_ - 1 >= replay_until_; }
  // Since the last failure.
  bool has_committed_full_length() const;
  VirtualTime reached() const { return reached_; }
  double workers_cpu_s() const { return workers_cpu_s_; }

 private:
  VirtualTime end_of_replayed(EpochNumber epoch) const;
  std::optional<VirtualTime> next_end(VirtualTime end) const;
  void send_orders(message::RunEpoch run);
  void tell_idle(const placement::Team& team, bool has_shifted);
  void add_own_findings(std::span<EpochCosts> all) const;
  double wall_s_of(std::span<const EpochCosts> all);
  void name_slow_disk(const pacing::Diagnosis& diagnosis);
  bool is_replay_short() const;
  void learn_from(VirtualTime end, std::span<const EpochCosts> all, std::span<const EpochCosts> costs);

  Parts run_;
  SendToPartition send_;
  pacing::DilationController dilation_;
  pacing::Overtime overtime_;
  WallDuration full_budget_;
  WallDuration budget_;                    // of the next epoch
  std::optional<EpochNumber> first_full_;  // the first epoch since the last failure to get the whole budget
  double ordered_s_ = 0;                   // of new work since the last recovery
  std::set<pacing::Holdup> slow_disks_;    // that have been named
  double workers_cpu_s_ = 0;
  bool has_seen_new_work_ = false;

  // This incarnation.
  EpochNumber replay_until_ = 0;
  EpochNumber next_epoch_ = 0;  // to be ordered
  VirtualTime reached_;
  bool is_over_ = false;
  bool is_warm_ = false;
  std::vector<double> clocks_s_;  // by partition: the sum of its epochs
  double told_s_ = 0;             // in the epochs' reports
  pacing::Holdups holdups_;       // since the last epoch finished
  std::map<PartitionId, double>
      awaited_s_;  // likewise: for one worker's records alone, or those that sit out
  std::map<PartitionId, double> open_waits_s_;  // for one that sits out, and has yet to answer

  // The epoch under way.
  size_t awaited_ = 0;
  bool ends_in_checkpoint_ = false;
  std::vector<std::optional<message::Finished>> finished_;  // by partition
};

}  // namespace slowlight
