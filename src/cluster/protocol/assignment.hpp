// Gives out the partitions of an incarnation: tells each assigned worker what it runs and where it finds its
// part of the checkpoint, and waits until all are ready. It goes on to describe that incarnation until the
// next is given out.
#pragma once

#include "cluster/protocol/checkpoints.hpp"
#include "cluster/protocol/executor.hpp"
#include "cluster/protocol/run_services.hpp"

namespace slowlight {

class Assignment {
 public:
  // The references outlive it.
  Assignment(const History& history, const RunWorkers& workers, InputSource& inputs, const Executor& clock,
             SendToPartition send)
      : history_(history), workers_(workers), inputs_(inputs), clock_(clock), send_(std::move(send)) {}

  // ---- For every later briefing.

  void set_origin(WallOrigin origin, Tenancy tenancy);
  void keep_exchange(const EpochCosts& costs);  // until the size of the team changes

  // From time zero, without a checkpoint.
  void give_out(Incarnation incarnation, Division division, std::optional<Checkpoints::Restore> checkpoint);

  // The workers have changed to it, which has the same window.
  void on_shifted(placement::Placement placement);

  const Bytes& sealed_briefing() const { return sealed_briefing_; }

  void on_fetched(PartitionId partition);
  // Those that have yet to fetch their elements, and how long the slowest of the others took.
  const std::set<PartitionId>& fetching() const { return fetching_; }
  double fetch_s() const { return fetch_s_; }

  // Returns whether that worker was the last.
  bool on_ready();

  Incarnation incarnation() const { return incarnation_; }
  const Division& division() const { return division_; }
  const placement::Team& team() const { return team_; }
  bool plays(PartitionId partition) const { return std::ranges::binary_search(team_, partition); }
  const std::optional<CheckpointId>& checkpoint() const { return checkpoint_; }
  EpochNumber first_epoch() const { return checkpoint_ ? checkpoint_->epoch : 0; }
  VirtualTime start() const { return start_; }
  WallDuration given_out() const { return given_out_; }
  double restore_s() const { return restore_s_; }  // of the last that got ready

  // For the user.
  std::string describe() const;
  std::optional<std::string> describe_team() const;  // if some sit out

 private:
  Briefing brief() const;

  const History& history_;
  const RunWorkers& workers_;
  InputSource& inputs_;
  const Executor& clock_;
  SendToPartition send_;
  WallOrigin origin_;
  Tenancy tenancy_;
  std::string shape_;
  bool parks_bodies_ = false;

  Incarnation incarnation_;
  Division division_;
  placement::Team team_;
  Bytes sealed_briefing_;
  std::optional<CheckpointId> checkpoint_;
  VirtualTime start_;
  WallDuration given_out_{};
  std::set<PartitionId> fetching_;
  double fetch_s_ = 0;
  size_t unready_ = 0;
  double restore_s_ = 0;
};

}  // namespace slowlight
