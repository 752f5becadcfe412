// Decides how many workers a run has, and how it changes although nothing has failed.
//
// A *shift* hands elements from worker to worker between two epochs, within the incarnation. One that is left
// with none sits out until another shift. A *move* changes the workers: it ends an epoch in a checkpoint and
// then calls the roll, so it costs no replay. Only a machine that would be too slow to give up its state is
// left behind without one.
#pragma once

#include "cluster/protocol/checkpoints.hpp"
#include "cluster/protocol/run_services.hpp"
#include "cluster/protocol/sizer.hpp"
#include "cluster/protocol/widener.hpp"
#include "sync/pacing/dilation.hpp"

namespace slowlight {

class MovePlanner {
 public:
  struct Settings {
    uint32_t workers = 1;
    // If it is to choose the number itself, from then on: how much virtual time is left, at that time's load.
    std::function<Duration(VirtualTime)> likely_left;
    std::optional<double> dilation;
    bool rebalances = true;
    bool may_leave_idle = true;   // a slow worker, though no other takes its place
    WallDuration first_spread{};  // as in Widener
  };

  enum class Step : uint8_t { kRunOn, kAwaitCheckpoint, kMove, kGoBack };

  // The references outlive it.
  MovePlanner(Settings settings, RunWorkers& workers, const Checkpoints& checkpoints,
              Partitioner& partitioner, RunLog& log);

  // ---- The number of workers.

  // Without those that rest because they were slow, unless others can take their places.
  uint32_t workers_wanted() const;
  void want_workers(uint32_t workers) { settings_.workers = workers; }
  bool chooses_size() const { return sizer_.has_value(); }

  // That worker has failed at its work. Returns whether it gets less next time, and so is not to be blamed.
  bool widen(WorkerId failed, const placement::Team& team, RunWorkers::Recall recall);
  bool part_hosts(WorkerId failed, bool is_lost);  // likewise
  bool is_parting() const { return widener_.is_parting(); }
  bool is_spread() const { return widener_.is_spread(); }
  void allow_tries_again() { widener_.allow_tries_again(); }
  void forget_tries() { widener_.forget_tries(); }
  // Before the workers are assigned.
  void make_room();

  // ---- At an incarnation's start.

  // For the workers that are now assigned. Throws Error.
  Division divide();
  void on_ready();

  // ---- Between its epochs.

  void want_move();
  Step next_step();
  // Until the next incarnation is given out.
  bool wants_move() const { return course_ != Course::kOn; }
  bool is_moving() const { return course_ == Course::kMoving; }

  // Whether epochs should start short, so that what they show can soon be acted on.
  bool is_watchful() const {
    return settings_.rebalances && !settings_.dilation && workers_.assigned().size() > 1;
  }

  // A slow worker that gives way, or would if the run had a spare.
  std::optional<WorkerId> laggard() const { return laggard_; }

  // With Step::kGoBack.
  const std::vector<WorkerId>& left_behind() const { return left_behind_; }

  // For each epoch that is ordered. Returns whether it is the last before a move.
  bool on_order();

  // What that epoch is to shift to.
  const std::optional<placement::Placement>& shift() const { return shift_; }

  // For each that has ended. The first new one after a move is charged with its time. Returns the placement
  // that holds from now on, if it is new.
  std::optional<placement::Placement> on_epoch(EpochTiming& timing, std::span<const EpochCosts> all,
                                               size_t team_size, bool is_replay, WallDuration now);

  struct Recovery {
    double restore_s = 0;
    bool is_replay_short = false;  // from the last checkpoint
  };

  struct Epoch {
    VirtualTime start, end;
    std::span<const EpochCosts> all;
    const placement::Team& team;
    std::span<const EpochCosts> costs;  // of the team
  };

  // After an epoch of new work. Returns whether the workers or their shares are to change.
  bool plan(const Epoch& epoch, Recovery recovery);

  // After an epoch of a replay. A move would start that again, so only shares change.
  void plan_in_replay(const Epoch& epoch);

  // What was planned no longer holds.
  void on_failure();

 private:
  enum class Course : uint8_t { kOn, kMoveWanted, kMoving, kMovePutOff, kGoingBack };

  struct Rest {
    uint32_t count = 0;
    WallDuration until{};
  };

  uint32_t workers_max() const { return sizer_ ? UINT32_MAX : settings_.workers; }
  void want_all();
  bool plan_for_memory(std::span<const EpochCosts> costs);
  bool plan_size(const Epoch& epoch, double move_s);
  placement::Remedy review(const Epoch& epoch, double move_s, std::span<const WorkerId> spares);
  bool plan_remedy(const Epoch& epoch, double move_s, bool may_go_back);
  double shift_cost_s(const EpochCosts& any) const;
  std::string describe_shift(const placement::Team& team) const;
  bool is_resting(WorkerId worker) const;
  void end_rests();

  Settings settings_;
  RunWorkers& workers_;
  const Checkpoints& checkpoints_;
  Partitioner& partitioner_;
  RunLog& log_;
  Widener widener_{settings_.first_spread, workers_, partitioner_, log_};
  std::optional<Sizer> sizer_;
  pacing::SizeAdvisor advisor_;

  Course course_ = Course::kOn;
  double unshared_s_ = 0;            // that workers which have joined would have saved so far
  std::optional<double> put_off_s_;  // the work since a move's checkpoint last failed
  std::optional<WorkerId> laggard_;
  std::vector<WorkerId> left_behind_;
  std::optional<WallDuration> moved_;  // when the last epoch before a move ended
  std::optional<placement::Placement> shift_;
  std::optional<double> shift_s_;   // what the last ones took
  std::map<WorkerId, Rest> rests_;  // of those that have given way
  WallDuration now_{};              // at the last epoch's end
};

}  // namespace slowlight
