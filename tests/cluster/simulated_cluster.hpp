// The real RunCourse, Coordinator, Resumer, Membership, Worker, ledger, checkpoint and import code, on
// simulated machines that a seed crashes, pauses, cuts off and robs of their disks. An operator restarts what
// has died and resumes what has stopped.
//
// It checks that what was published is never lost while a disk that joins holds it, nor changed, repeated or
// spliced; that the result equals the undisturbed one; that the run ends once the faults do; and that mere
// slowness, a full output disk, or notice in good time, costs no recovery and no replay.
#pragma once

#include <list>

#include "cluster/protocol/coordinator.hpp"
#include "cluster/simulated_room.hpp"
#include "cluster/toy_session.hpp"

namespace slowlight {

enum class PlantedBug : uint8_t {
  kNone,
  kCommitBeforeFsync,       // in the output folder
  kSegmentSentBeforeFsync,  // on the workers
  kFenceMissing,            // a message or frame of any incarnation is taken for the present one's
  kHorizonOneTickTooFar,
};

struct SimulationReport {
  std::string violation;  // empty if all was well
  std::string log;
  uint32_t faults = 0;
  uint32_t restores = 0;              // from a checkpoint
  uint32_t reads_of_coordinator = 0;  // for its copy of one
  uint32_t files_from_peers = 0;
  uint32_t resumes = 0;
  uint32_t interruptions = 0;
  uint32_t workers_given_up = 0;  // for want of a coordinator
  uint32_t handovers = 0;         // by workers that gave notice, and were dismissed in time
  uint32_t passed_over = 0;       // silent workers, before the timeout
  uint32_t resizes = 0;
  uint32_t shifts = 0;
  uint32_t returns = 0;         // to the team, by a shift
  uint32_t reliefs = 0;         // of a slow worker by a spare
  uint32_t slow_restores = 0;   // that were given up
  uint32_t vacancies = 0;       // losses that needed no restore
  uint32_t retreats = 0;        // from a smaller size, whose shares may have been too large
  uint32_t waits_for_room = 0;  // of workers, that the coordinator has allowed
  uint32_t imports = 0;
  uint32_t halts = 0;  // for a latecomer that had more
  uint32_t forks = 0;  // that were adopted
  uint32_t comparisons = 0;
  uint32_t failed_audits = 0;
  uint32_t refused_joints = 0;  // of two attempts that differ
  uint32_t left_empty = 0;      // a lost folder, by two histories that differ
  uint32_t mismatches = 0;      // of a program that is not deterministic
};

class SimulatedCluster {
 public:
  static constexpr RunId kRunId = 7;

  SimulatedCluster(uint64_t seed, PlantedBug bug);
  ~SimulatedCluster();

  SimulationReport run();

  bool loses_sites = false;         // the output folder and all machines at once, which come back late
  bool reruns_differ = false;       // with that: all epochs are run again, and then any copies are lost
  bool flips_bits = false;          // in workers' memory, so that an audit fails, at once or later
  bool has_audit_bug = false;       // which fails it at some time in every attempt
  bool chooses_workers = false;     // as with --workers auto
  bool spaces_checkpoints = false;  // as without --checkpoint-every
  bool has_laggards = false;        // workers that seem slow
  bool picks_teams = false;         // among machines that are robbed by turns
  bool strikes_idle = false;        // most faults hit a worker that sits out
  bool gives_notice = false;        // to workers, also in gentle schedules
  bool fills_output = false;        // likewise, at any write once the run has begun
  bool shares_output_disk = false;  // with all the workers' state folders

 private:
  class WorkerLife;
  class CoordinatorLife;
  struct Wire;

  struct Machine {
    SimulatedEpochDisk disk;
    std::optional<SimulatedDisk> backup;
    LifePtr life;
    std::optional<SimulatedRoom> room;  // of that life
    int32_t starts = 0;                 // of its worker
    WallDuration seems_hung_until{};    // its disk, to the watch
    bool dies_by_power = false;         // when its disk stops
  };

  // simulated_cluster.cpp: the programs.
  void start_worker(MachineId id);
  void start_coordinator();
  bool accept(const std::shared_ptr<Wire>& wire);
  void interrupt();
  void give_notice(MachineId id);
  LifePtr begin_life(MachineId id);
  void die_if_stopped(MachineId id);
  void note(const std::string& text);

  // simulated_history.cpp: what they must keep.
  void launch();
  RunRecord recognize(std::span<ReadableDisk* const> workers);
  size_t epochs_held(const std::vector<Manifest>& shown, std::span<const MachineId> holders);
  void on_folder_lost(bool is_restored);
  void check_nothing_is_left_behind(const History& history, std::span<const MachineId> joined);
  void check_dismissal(const std::optional<Coordinator>& coordinator, const WorkerPool& rest);
  void on_copies_forgotten();
  void check_ledger();
  void on_begun(const History& history);
  void on_published(const Manifest& manifest, const Segment& epoch);
  void on_rebuild_failed(const Outcome& outcome);
  void on_ended(const Outcome& outcome, uint32_t recoveries);
  void check_results();

  // simulated_faults.cpp: what happens to them.
  void schedule_fault();
  void inject_fault();
  void crash(MachineId id, bool by_power, WallDuration late = {});
  void lose_site();
  void preempt(MachineId id);
  void plan_stale_return();
  void plan_differing_rerun();
  void lose_some_copies(MachineId id, EpochNumber joint);
  void heal(std::set<MachineId>& machines);
  void tamper_with_disk(MachineId id);
  void fill_output_soon();
  void set_output(bool is_full, const std::function<void()>& on_append = {});
  bool await_room();
  void cut(MachineId id);
  void end_wires(MachineId id);

  static constexpr MachineId kHead = 0;  // the coordinator's machine
  static constexpr WallDuration kTimeout = 1s, kTick = 50ms;

  std::deque<Machine> machines_;  // first, since the events that are left at the end hold files on them
  World world_;
  PlantedBug bug_;
  ToyNetwork toys_;
  uint32_t workers_;
  bool is_gentle_;  // delays and short pauses only
  WallDuration calm_at_;
  std::list<std::shared_ptr<Wire>> wires_;
  std::vector<std::unique_ptr<WorkerLife>> worker_lives_;  // the dead too, which events may still name
  std::vector<std::unique_ptr<CoordinatorLife>> coordinator_lives_;

  std::vector<Manifest> published_;
  std::vector<Manifest> unproven_;                      // the history, until it can be published
  std::vector<std::vector<Manifest>> lost_histories_;   // that had been
  std::map<size_t, std::function<void()>> milestones_;  // by the epochs published
  std::map<MachineId, decltype(World::cuts)::iterator> stale_cuts_;
  std::set<uint32_t> nonces_;       // of all coordinators
  std::set<uint32_t> lost_nonces_;  // of those whose history was lost or displaced afterwards
  std::vector<MachineId> idle_;     // that last sat out
  bool may_fill_output_ = false;    // the present coordinator has begun
  bool awaits_rebuild_ = false;
  bool copies_are_damaged_ = false;  // and have not been made again
  bool damaged_since_restore_ = false;
  uint32_t aborts_in_calm_ = 0;
  uint32_t flips_ = 0;  // that were planned
  bool is_over_ = false;
  SimulationReport report_;
};

// A connection between a worker and a coordinator.
struct SimulatedCluster::Wire {
  struct End {
    LifePtr life;
    std::shared_ptr<Pipe> pipe;  // toward this end
    std::function<void(Message)> on_message;
    std::function<void()> on_closed;
    bool is_open = true;
  };
  End worker;
  End coordinator;

  // An empty message ends the connection.
  static void send(World& world, const std::shared_ptr<Wire>& wire, End& from, End& to, Bytes bytes);
};

}  // namespace slowlight
