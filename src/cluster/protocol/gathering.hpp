// The roll call with which each incarnation begins: it has every worker of the run stop and list its
// checkpoints, and judges whether those that have answered are enough to go on with.
#pragma once

#include "cluster/protocol/run_workers.hpp"

namespace slowlight {

class Gathering {
 public:
  // Before going on short-handed: time for a launcher to restart a worker, or for workers to join again.
  static constexpr WallDuration kPatience = 1s;

  enum class Verdict : uint8_t { kWait, kGoOn, kAllUnfit, kTooFew };

  // The references outlive it.
  Gathering(message::RollCall call, const RunPolicy& policy, WorkerPool& pool, RunWorkers& workers)
      : call_(std::move(call)), policy_(policy), pool_(pool), workers_(workers) {}

  // Forgets all earlier answers.
  void call_all(Incarnation incarnation);
  void call_newcomer(Incarnation incarnation, WorkerId worker);

  // Returns those that have just taken longer than answer_patience(). Their heartbeats go on, so they are not
  // lost. They stay members, and are welcome once they answer.
  std::vector<WorkerId> tick(WallDuration elapsed);
  WallDuration answer_patience() const;
  std::string describe_overdue(WorkerId worker) const;

  bool is_patience_over() const { return waited_ >= kPatience; }
  // In this roll call: the missing workers have been waited for already.
  void expect_no_return() { expects_return_ = false; }

  // In the next roll call: it goes on short-handed only after so long.
  void await_all_for(WallDuration patience) { next_patience_ = std::min(patience, policy_.join_timeout); }

  // Only a run that `has_had_all` the workers that it wanted goes on with fewer. One that `awaits_return` of
  // a worker does not give up early because all others are unfit.
  Verdict judge(uint32_t wanted, bool has_had_all, bool awaits_return) const;
  // `cause` is that of the last failure, if there was one.
  std::string describe_too_few(uint32_t wanted, const std::string& cause) const;

  // Names a worker that has owed its answer for longer than the failure timeout. Otherwise empty.
  std::string hindrance() const;

 private:
  message::RollCall call_;
  const RunPolicy& policy_;
  WorkerPool& pool_;
  RunWorkers& workers_;
  bool expects_return_ = true;
  WallDuration patience_{}, next_patience_{};
  WallDuration waited_{};  // since the call, or since a worker last came that had not come already
  // Each by its disk, and how many workers then shared that, since a new start has another address and pid.
  std::set<std::pair<DiskId, size_t>> newcomers_;
};

}  // namespace slowlight
