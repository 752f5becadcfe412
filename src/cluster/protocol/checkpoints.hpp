// The coordinator's checkpoints: when one is due, how far it has got, and which to keep or restore.
//
// Whether a checkpoint can be restored is judged from what the workers find on their disks at the roll call,
// never from what they once reported. So a machine may come back with any disk, or none.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <variant>
#include <vector>

#include "cluster/protocol/failure_rate.hpp"
#include "cluster/protocol/run_workers.hpp"

namespace slowlight {

class Checkpoints {
 public:
  // A zero `interval` spaces them by their measured cost, and by the rate of failures.
  Checkpoints(const History& history, WallDuration interval);

  // ---- Making one. Only one is under way at a time.

  // An incarnation is ready. It abandons any that was under way.
  void start(const std::optional<CheckpointId>& restored);
  // After each epoch. The lists are by partition.
  void add_work(double wall_s, Duration length, std::span<const EpochCosts> costs,
                std::span<const MachineInfo> machines);
  void tick(WallDuration at_work) { failures_.add_work(to_seconds(at_work)); }
  // The run has been stopped and resumed after so much work, on average, and may be again.
  void expect_stop_after(double work_s) { stint_s_ = work_s; }
  void on_failure_at_work() { failures_.on_failure(); }

  // By the spacing of a calm run, at the end of another epoch like the last. Moves wait for this, so
  // the prudent ones do not put it off.
  bool is_due() const { return !making_ && is_time(); }
  bool is_time() const;  // though the last may still be under way
  // Whether failures call for one sooner, at the end of an epoch that will take `epoch_s`. The last epoch of
  // a recovery's replay gets one if that costs less than doing the replay again.
  bool is_prudent(double epoch_s, bool ends_replay) const;
  // An epoch is lost or replayed whole, so where failures are frequent it must be short. May be infinite.
  double epoch_s_max() const;
  bool is_under_way() const { return making_.has_value(); }

  std::optional<CheckpointId> newest() const {
    return kept_.empty() ? std::nullopt : std::optional(kept_.back());
  }

  void begin(CheckpointId id, uint32_t parts, bool is_extra = false);
  // That partition sits out, and so has no part.
  void excuse(PartitionId part);
  // It has yet to be stored, or to get its second copy.
  bool awaits(PartitionId part) const { return making_ && making_->awaited.contains(part); }
  void note_pause(double seconds);

  bool awaits_first_copy(const message::PartStored& stored) const;

  // Returns whether this was the part's first copy, and a second should now be made.
  bool on_stored(const message::PartStored& stored, bool can_copy);

  // The epoch before it is committed, or has been replayed and found the same.
  void on_valid(const Checkpoint& checkpoint);

  // The manifest is durable, so a later coordinator will know of its checkpoints.
  void on_recorded(const Manifest& manifest);

  // Those that are stored, and the same of an earlier coordinator: see replay_notes.hpp.
  std::vector<Checkpoint> kept() const;
  void inherit(const Checkpoint& checkpoint) { valid_.emplace(checkpoint.id, checkpoint); }

  // Once the checkpoint under way has been made or has failed: what the workers may now remove.
  std::optional<message::Prune> conclude();

  // The one that was concluded last, if each of its parts has at least one copy.
  const std::optional<CheckpointId>& just_stored() const { return just_stored_; }

  double cost_s() const { return cost_s_; }

  // ---- Restoring one.

  struct Restore {
    CheckpointId id;
    std::vector<std::vector<RestoreSource>> sources;  // by partition
  };

  // The newest that gives every assigned worker its elements. Costs elements plus parts, not their product.
  std::optional<Restore> best(const RunWorkers& workers, std::span<const RunWorkers::Member> depots,
                              const placement::Placement& placement) const;
  // The newest of which somebody who is not `absent` holds each part.
  std::optional<CheckpointId> newest_held(const RunWorkers& workers,
                                          std::span<const RunWorkers::Member> depots,
                                          const std::set<WorkerId>& absent = {}) const;
  bool has_any() const { return !valid_.empty(); }
  void condemn(CheckpointId id) { valid_.erase(id); }
  void condemn_from(EpochNumber epoch) { valid_.erase(valid_.lower_bound({epoch}), valid_.end()); }

 private:
  struct Making {
    CheckpointId id;
    std::vector<uint8_t> copies;  // by part
    std::set<PartitionId> awaited;
    bool is_extra = false;  // it is only prudent
    bool valid = false;
    bool lacks_part = false;  // and not only a second copy
    double pause_s = 0;
    double store_s = 0;  // of the slowest worker
    double copy_s = 0;
  };

  double prudent_interval_s() const;
  // And the newest that is recorded: those of a replay are not, until the next commit.
  Checkpoint look_up(CheckpointId id) const;
  void keep_last(size_t count);

  RunId run_;
  double interval_s_;
  Epochs inherited_;
  // A long run has inherited thousands, of which only the epoch is kept whose manifest describes it.
  std::map<CheckpointId, std::variant<Checkpoint, EpochNumber>> valid_;
  std::vector<CheckpointId> kept_;  // each part of these was stored; oldest first
  std::set<CheckpointId> unrecorded_;
  std::optional<Making> making_;
  std::optional<CheckpointId> just_stored_;
  FailureRate failures_;
  double cost_s_ = 0;
  bool measured_ = false;
  // Between separate machines the copies also slow the epochs that they run beside, by far more than their
  // processor time.
  double drag_s_ = 0;
  double undragged_dilation_ = 0;  // of the last epoch before the checkpoint
  bool is_dragged_ = false;        // the epoch under way
  double last_epoch_s_ = 0;
  double stint_s_ = INFINITY;    // the work that a coordinator is likely to get done
  double own_work_s_ = 0;        // that this one has
  double work_s_ = 0;            // since the last one
  double work_since_due_s_ = 0;  // since the last that was not merely prudent
};

}  // namespace slowlight
