// The workers that one run has borrowed, what is known against each, and which of them get partitions.
//
// Two workers that cannot reach each other can't both take part, though both still reach the coordinator.
// Every such pair is remembered until it heals, and the fewest workers that explain them all are left out.
// Meanwhile a spare may lie behind the same cut, so it gets no work until it has reached one that remains.
// If that leaves the run short-handed, the wrong side may have remained, so all try to reach the other too.
// A cut may outlast all its pairs, if one end of each is lost. The spares at their other ends stay in doubt.
//
// A worker that fails at its work is left out, but not for good: its disk may be cleared, or its share have
// been too large only because others were away.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/protocol/worker_pool.hpp"

namespace slowlight {

class RunWorkers {
 public:
  struct Exclusion {
    uint32_t count = 0;                 // since it last proved fit
    uint32_t among = 0;                 // it last failed as one of so many workers
    std::optional<WallDuration> until;  // while it lasts
    bool is_for_cut = false;            // which may have healed, or have been the other worker's
    bool was_short_handed = false;      // the run, so its share may be to blame
  };

  using Process = std::pair<std::string, int32_t>;  // an address and a pid, which outlast a connection

  struct Member {
    MachineInfo machine;
    std::optional<Inventory> inventory;       // its answer to the present roll call
    std::optional<PartitionId> partition;     // in the latest incarnation that had any; none for a spare
    Activity activity{};                      // as its last heartbeat said
    uint32_t strikes = 0;                     // failures of its machine since the last commit
    std::string complaint;                    // why it is unfit, if it is
    double merit = 0;                         // the best are given work first
    bool is_shunned = false;                  // and these last
    WallDuration unanswered{};                // since it was first called, if it has no inventory
    bool is_excused = false;                  // from the roll call, and from work, until it answers
    bool is_quiet = false;                    // a spare that is not heard from, and so is not waited for
    bool shares_silence = false;              // since it was last heard, all others have been quiet too
    bool is_passed_over = false;              // it had work, and is now waited for no more than a spare
    bool is_leaving = false;                  // it has given notice, and gets no more work
    std::optional<PartitionId> understudies;  // a spare: it gets ready to take over this one
    std::optional<WorkerId> probed;           // the anchor that it was last told to reach
    std::set<WorkerId> reached;               // anchors and rivals, since the last outage was found
    bool is_proven = false;                   // it had a partition at the last commit
    bool has_played = false;                  // and did not sit out
    bool has_failed_to_copy = false;          // the last part of a checkpoint that it was told to
    bool is_too_small = false;  // its memory, under `--workers auto`; it comes after the shunned
    double joined_s = 0, ready_s = 0, finished_s = 0, saved_s = 0, copied_s = 0;  // as in EpochCosts
    Exclusion exclusion;
    Process lineage;  // the first of those that were started in each other's place
  };

  // A machine with this many strikes gets no more work.
  static constexpr uint32_t kStrikesMax = 2;

  void add(WorkerId id, const MachineInfo& machine);
  void remove(WorkerId id);
  // One that was not known to be unfit has gone, and nobody has come since in its place.
  bool misses_any() const { return missing_ > 0; }
  uint32_t count_with_missing() const { return members_.size() + missing_; }
  std::map<WorkerId, Member>& members() { return members_; }
  const std::map<WorkerId, Member>& members() const { return members_; }
  const MachineInfo& machine(WorkerId id) const { return members_.at(id).machine; }

  // "worker 3 (ADDRESS, pid 123)"
  std::string name(WorkerId id) const;

  // Returns whether that is news: those two have had no outage since the last commit.
  bool note_unreachable(WorkerId from, const std::string& address);
  // Known, or not yet ruled out.
  bool has_outage(WorkerId from, WorkerId to) const {
    return outages_.contains({from, to}) || is_untried(from) || is_untried(to);
  }
  const std::set<std::pair<WorkerId, WorkerId>>& outages() const { return outages_; }
  bool may_be_cut() const { return !outages_.empty() || !doubted_.empty(); }
  // Returns whether that was an outage.
  bool note_reached(WorkerId from, const std::string& address);

  // Once the outages of a failure are known: the worker that spares must reach, if there are any outages.
  void choose_anchor();
  std::optional<WorkerId> anchor() const { return anchor_; }
  bool is_untried(WorkerId id) const;

  // Who is to try to reach whom, once after each choice of the anchor, in case another would be better.
  // One that joins later is named at the next call.
  std::vector<std::pair<WorkerId, WorkerId>> choose_rivals();
  // Makes the anchor that rival which more workers have reached than are usable now. Returns whether any was.
  bool change_sides();

  // A worker that drops out whenever it has work, and is back at once, rests for ever longer as a spare.
  // So does one that is started in its place. Returns whether it now does. `rest` is for the first time.
  bool note_dropout(WorkerId id, WallDuration rest);

  // One that has dropped out is back, and its machine has not been off meanwhile.
  bool has_any_restarted() const;

  // It has failed as one of so many workers. `rest` is for the first time.
  void exclude(WorkerId id, uint32_t among, WallDuration rest);
  // Gives another try to those that have rested, or would now get a smaller share, and to those that met a
  // cut if nobody else is left. Returns them.
  std::vector<WorkerId> pardon(uint32_t wanted, bool is_recovering);

  // Who may be brought back for a run that needs them: nobody, those that rest, or also those left out.
  enum class Recall : uint8_t { kNobody, kResting, kAll };
  // Those follow the ranked ones.
  std::vector<WorkerId> live(Recall recall) const;
  void recall(std::span<const WorkerId> ids);
  // Also those that are away just now.
  void recall_dropouts();

  // Which of that worker and its peer, if any, has been given work by a move and has yet to commit some.
  std::optional<WorkerId> on_trial(WorkerId id, const std::string& peer) const;
  // A short epoch proves too little to forgive strikes: it needs less room and memory.
  void on_commit(std::span<const PartitionId> team, bool was_full_length);

  // Returns those that have now owed their answer to the roll call for longer than `patience`.
  std::vector<WorkerId> tick(WallDuration elapsed, WallDuration patience);
  bool all_answered() const;

  // No assigned worker has done anything for the failure timeout, and some wait for others: a connection
  // between them swallows what it is given. One slow window can't look like this: its worker is working.
  bool is_deadlocked() const;

  // Those that are fit for work, and can all reach each other.
  std::vector<WorkerId> usable() const;

  // The same, in the order in which they would be given work: first those that have some.
  std::vector<WorkerId> ranked() const;

  // The spare that gets ready for that partition.
  std::optional<WorkerId> understudy(PartitionId partition) const;

  // Gives out at most `wanted` partitions. A worker keeps its number if it can, since the checkpoint of that
  // partition is on its disk.
  // But the `suspect` partition changes places with one that `lot` draws.
  void assign(uint32_t wanted, std::optional<PartitionId> suspect = {}, uint64_t lot = 0);
  const std::vector<WorkerId>& assigned() const { return assigned_; }

  // The worker of a partition that sits out may be lost with no new incarnation. If it is still a member, it
  // is then a spare. The partition stays vacant, though assigned() still names that worker.
  void vacate(WorkerId id) { members_.at(id).partition.reset(); }
  bool is_vacant(PartitionId partition) const;
  std::vector<PartitionId> occupied() const;

  // As they were when assigned, whether or not they are still here.
  const std::vector<MachineInfo>& assigned_machines() const { return assigned_machines_; }

  // The partitions whose workers hold the manifests: on two machines if possible, or else on two disks.
  std::set<PartitionId> keepers() const;

  // One worker for each disk.
  std::set<WorkerId> one_for_each_disk() const;

 private:
  std::set<WorkerId> cover_outages(bool spares_first) const;
  struct Dropouts {
    MachineInfo machine;  // at the last
    uint32_t count = 0;   // since it last took part in a commit
    WallDuration rests_until{};
  };

  static bool is_at_hand(const Member& member) {
    return !member.is_excused && !member.is_leaving && !member.is_quiet;
  }
  bool is_fit(WorkerId id) const {
    return members_.at(id).strikes < kStrikesMax && is_at_hand(members_.at(id));
  }
  bool is_ruled_out(WorkerId id) const { return !is_fit(id) || (has_changed_sides_ && is_untried(id)); }
  static void give_another_try(Member& member);
  Process lineage_of(const MachineInfo& newcomer) const;
  std::set<WorkerId> cut_off() const;

  std::map<WorkerId, Member> members_;
  std::set<std::pair<WorkerId, WorkerId>> outages_;           // who could not reach whom
  std::set<std::pair<std::string, std::string>> known_cuts_;  // their addresses, healed or not
  std::set<WorkerId> doubted_;                                // until they have reached the anchor
  std::optional<WorkerId> anchor_;
  std::optional<std::set<WorkerId>> rivals_;
  std::set<WorkerId> told_of_rivals_;
  bool has_changed_sides_ = false;  // so having work says nothing of being on the anchor's side
  std::map<Process, Dropouts> dropouts_;
  uint32_t missing_ = 0;
  WallDuration now_{};
  std::vector<WorkerId> assigned_;  // by partition
  std::vector<MachineInfo> assigned_machines_;
};

}  // namespace slowlight
