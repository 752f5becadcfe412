// Keeps asking a run's workers how much time their threads lose to a hypervisor or to other programs, and
// times the answers. An idle machine loses nothing, so one that may yet get work is told to probe.
#pragma once

#include "cluster/protocol/run_workers.hpp"

namespace slowlight {

class Gauger {
 public:
  // The references outlive it.
  Gauger(WorkerPool& pool, RunWorkers& workers) : pool_(pool), workers_(workers) {}

  // `team` has the partitions at work, if the run is given out.
  void tick(Incarnation incarnation, WallDuration now, std::span<const PartitionId> team, bool is_settled);
  void on_gauged(WorkerId worker, const message::Gauged& gauged, WallDuration now);

  // Whether a first choice among the machines would still be blind.
  bool awaits_readings() const;

 private:
  std::map<std::string_view, size_t> workers_by_machine() const;

  WorkerPool& pool_;
  RunWorkers& workers_;
  WallDuration due_{};
  bool has_been_settled_ = false;  // since the last question
};

}  // namespace slowlight
