// Which of the runs on the workers' disks an output folder held, once it has lost its own record.
//
// A path belongs to the run that took it last. A run's state goes when it completes, so it also leaves word
// of that in the folders of the runs that it could be mistaken for, where it lasts as long as they do.
#pragma once

#include <functional>
#include <span>

#include "cluster/store/state_folder.hpp"

namespace slowlight {

// A coordinator took up a run in this output folder.
struct Tenancy {
  RunId run = 0;
  std::string path;
  int64_t since_ns = 0;  // CLOCK_REALTIME

  void serialize(auto& archive) { archive(run, path, since_ns); }
};

// The run's folder has been made.
void note_tenancy(Disk& state, const Tenancy& tenancy);

// The output folders that the run has had on these disks.
std::set<std::string> paths_of(std::span<ReadableDisk* const> workers, RunId run);

struct LostRun {
  std::string path;
  std::optional<RunId> id;  // if the folder still tells
  // If it has results: whether they may be that run's. The epochs are those of any attempt, in no order.
  std::function<bool(const History&)> fits;
  std::function<bool(RunId, const std::string& path)> is_still_in;  // that folder
};

struct FoundRun {
  std::optional<RunRecord> record;
  std::string passed_over;  // if none: sentences about those that came close
};

FoundRun find_run(std::span<ReadableDisk* const> workers, const LostRun& lost);

// "PATH, launched on DATE"
std::string describe_run(const RunRecord& run);

}  // namespace slowlight
