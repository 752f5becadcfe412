// Keeps asking a run's workers how much time their threads lose to a hypervisor or to other programs, and
// times the answers. An idle machine loses nothing, so one that may yet get work is told to probe.
#pragma once

#include "cluster/protocol/run_workers.hpp"

namespace slowlight {

class Gauger {
 public:
  // The references outlive it.
  Gauger(WorkerPool& pool, RunWorkers& workers) : pool_(pool), workers_(workers) {}

  // `team` has the partitions at work, if the run is given out. Those that probe keep their cores warm only
  // while the run `is_pressed` for time, and for the first readings after a worker has joined.
  void tick(Incarnation incarnation, WallDuration now, std::span<const PartitionId> team, bool is_settled,
            bool is_pressed);
  void on_gauged(WorkerId worker, const message::Gauged& gauged, WallDuration now);

  // Whether a first choice among the machines would still be blind.
  bool awaits_readings() const;

 private:
  std::map<std::string_view, size_t> workers_by_machine() const;

  WorkerPool& pool_;
  RunWorkers& workers_;
  WallDuration due_{}, warms_until_{};
  size_t members_ = 0;             // at the last question
  bool has_been_settled_ = false;  // since the last question
};

}  // namespace slowlight
