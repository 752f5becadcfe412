// Keeps each part of the newest checkpoint on three to five of the run's machines (copy_groups.hpp), spares
// included, and has old checkpoints removed. A run with only one machine has its second copy with another
// run's worker, or else with the coordinator. Whoever makes a copy beside its own work is a *depot*
// (checkpoint_depot.hpp).
//
// What is missing is copied again whenever a worker has come, gone or fallen silent. That goes on through a
// recovery, however often it starts again, so that a wave of failures does not overtake it. A worker that has
// given notice still serves its copies, but they no longer count.
//
// No epoch waits for a copy. If a depot fails, the checkpoint has one copy less, and the next goes elsewhere
// if it can. One that keeps failing is asked ever more rarely.
// Nor does a checkpoint or a move wait for a depot that has fallen silent, unless that has work in the run.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/protocol/checkpoint_depot.hpp"
#include "cluster/protocol/checkpoints.hpp"
#include "cluster/protocol/copy_groups.hpp"
#include "cluster/protocol/run_services.hpp"

namespace slowlight {

class CheckpointCopier : private CheckpointDepot::Network {
 public:
  // The coordinator as a depot.
  struct Own {
    Disk* disk = nullptr;
    std::string boot_id;
    // Or it only has those of an earlier coordinator, since the workers' disk is this one.
    bool takes_copies = true;
  };

  // All of these outlive it.
  struct Parts {
    WorkerPool& pool;
    const RunWorkers& workers;
    Checkpoints& checkpoints;
    const RunServices& services;
    Borrower& listener;  // hears the coordinator's own answers as it does other depots'
  };

  CheckpointCopier(RunId run, const std::optional<Own>& own, Parts parts, Executor& executor);

  // ---- At a roll call, which reaches only the run's own workers.

  // If it `goes_on`, only the copies of the checkpoint under way are given up.
  void abandon(bool goes_on = false);
  // Before the workers are called, which cancels the copies of earlier incarnations: orders those again.
  void carry_over(Incarnation incarnation);

  // Unless `afresh`, the answers to the last call stand, and only those that owe one are asked.
  void ask_others(Incarnation incarnation, bool afresh);
  bool all_answered() const;
  void on_listed(WorkerId worker, Inventory inventory);

  void note_unreachable(const std::string& address);

  // The depots that hold something, and can be reached.
  std::vector<RunWorkers::Member> holders() const;

  // A newcomer to such a run takes no third copy, which would hold up the move that gives it a share.
  void set_short_handed(bool is_short_handed) { is_short_handed_ = is_short_handed; }

  // A depot whose disk has not answered for longer counts as silent.
  void set_disk_patience(WallDuration patience) { disk_patience_ = patience; }
  // From now on it looks after that checkpoint, by what the workers have found on their disks: the one that
  // is restored, or the newest if all who could restore it are leaving.
  void renew(Incarnation incarnation, std::optional<CheckpointId> checkpoint);

  // ---- For each checkpoint.

  // The run stands still for a checkpoint that `is_for_move`. So only the parts of those who have given
  // notice are copied at once, and the rest by renew().
  void on_part_stored(Incarnation incarnation, WorkerId worker, message::PartStored stored,
                      bool is_for_move = false);
  void on_deposited(WorkerId worker, const message::Deposited& deposited);

  // The partition has got one (understudies.hpp), who is to hold its part too.
  void on_understudy(Incarnation incarnation, PartitionId partition);

  // Returns whether a worker has come, gone, given notice or fallen silent.
  bool follow_pool(Incarnation incarnation);
  void on_vacated() { present_.clear(); }  // so that it no longer waits for that worker
  bool tends_any() const { return is_renewed_ && !copies_.empty(); }  // since the roll call
  // The checkpoint that it looks after, if each part has a copy that can be had without those workers.
  std::optional<CheckpointId> whole_without(const std::set<WorkerId>& absent) const;
  // A further copy that takes far longer than the second did is no longer waited for, once it `holds_up` the
  // next checkpoint or a move. Returns whether any has just been given up.
  bool pass_over_slow(WallDuration elapsed, bool holds_up);
  bool is_copying() const { return !sources_.empty(); }
  // Some part would go with those that have given notice.
  bool needs_leavers() const;
  bool shares_workers_disk() const { return !takes_copies_; }

  // Returns whether the checkpoint under way has now been made or has failed. Older ones are then removed.
  bool conclude(Incarnation incarnation);

  // The run will not be resumed. The coordinator's own copies are left to whoever gave it their disk.
  void forget();

 private:
  static constexpr WorkerId kOwn = UINT64_MAX;

  using Part = std::pair<CheckpointId, PartitionId>;
  enum class Copy : uint8_t {
    kMade,
    kSecond,   // under way, and awaited by Checkpoints
    kFurther,  // under way
  };

  struct Failures {
    uint32_t in_a_row = 0;     // checkpoints
    uint32_t barred_from = 0;  // so many more, with the present one
  };

  bool is_barred(WorkerId depot) const {
    return failed_.contains(depot) && failed_.at(depot).barred_from > 0;
  }
  bool is_at_work(WorkerId worker) const {
    const auto member = workers_.members().find(worker);
    return member != workers_.members().end() && member->second.partition && !member->second.is_quiet;
  }
  bool is_here(WorkerId worker) const { return worker == kOwn || pool_.has(worker); }
  bool is_staying(WorkerId worker) const { return worker == kOwn || pool_.is_staying(worker); }
  bool is_away(WorkerId worker) const {
    return pool_.is_quiet(worker, disk_patience_) && !is_at_work(worker);
  }
  bool is_other(WorkerId worker) const { return is_here(worker) && !workers_.members().contains(worker); }
  const MachineInfo& machine(WorkerId worker) const {
    return worker == kOwn ? own_machine_ : pool_.machine(worker);
  }
  bool answers(WorkerId worker) const { return is_here(worker) && !pool_.is_quiet(worker); }
  size_t copies_wanted() const { return copies_among(workers_.assigned().size()); }
  bool can_serve(WorkerId depot) const;
  void tell(WorkerId worker, const Message& message);

  void top_up_all(Incarnation incarnation);
  // Returns whether it ordered any copy.
  bool top_up(Incarnation incarnation, Part part);
  // Who should make the next copy, if anybody should.
  std::optional<WorkerId> choose_holder(Part part, WorkerId source, Copy copy) const;
  void order(Incarnation incarnation, Part part, WorkerId source, WorkerId holder, Copy copy);
  // Returns which copy that was, if it was under way.
  std::optional<Copy> settle(Part part, WorkerId holder, bool is_made);
  void on_failed(Part part, WorkerId holder, const std::string& problem);
  size_t staying_copies(Part part) const;  // made or under way
  bool is_only_with_leavers(Part part) const;
  void report_renewal();

  void send(const Message& message) override { listener_.on_depot_message(kOwn, message); }
  std::unique_ptr<ReadableDisk> reach(const std::string& address,
                                      const std::atomic<bool>& cancelled) override {
    return services_.disks.reach(address, cancelled);
  }

  RunId run_;
  WorkerPool& pool_;
  const RunWorkers& workers_;
  Checkpoints& checkpoints_;
  const RunServices& services_;
  Borrower& listener_;
  std::optional<CheckpointDepot> own_;
  MachineInfo own_machine_{.address = kCoordinatorsDisk};
  bool takes_copies_ = false;
  std::set<WorkerId> awaited_;
  std::map<WorkerId, Inventory> depots_;             // what they held at the roll call
  std::map<WorkerId, Failures> failed_;              // at their last copy
  std::set<std::string> unreachable_;                // since the last checkpoint
  std::map<Part, std::map<WorkerId, Copy>> copies_;  // of the newest checkpoint, and of the one under way
  std::map<std::pair<Part, WorkerId>, WorkerId> sources_;  // of those that are not kMade, by their holders
  std::optional<CheckpointId> tended_;                     // the newest
  bool is_renewed_ = false;
  std::vector<std::tuple<WorkerId, bool, bool>> present_;  // as last followed: who stays, who is quiet
  std::multiset<WorkerId> overdue_;                        // once for each copy that is no longer waited for
  std::optional<size_t> renewed_;                          // parts, until the user has been told
  WallDuration disk_patience_ = WallDuration::max();
  WallDuration needed_{},
      further_{};  // what the copies under way have taken: until each part had two, and since
  bool is_used_ = false;
  bool is_short_handed_ = false;
  size_t copies_told_ = SIZE_MAX;  // the fewest of which the user has heard since a copy last succeeded
};

}  // namespace slowlight
