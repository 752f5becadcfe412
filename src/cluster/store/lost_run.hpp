// Which of the runs on the workers' disks an output folder held, once it has lost its own record.
//
// A path belongs to the run that took it last. A run's state goes when it completes, so it also leaves word
// of that in the folders of the runs that it could be mistaken for, where it lasts as long as they do.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>

#include "cluster/store/state_folder.hpp"

namespace slowlight {

// A coordinator took up a run in this output folder.
struct Tenancy {
  RunId run = 0;
  std::string path;
  int64_t since_ns = 0;    // CLOCK_REALTIME
  int64_t guessed_ns = 0;  // when it was rebuilt there by the path alone, if it was

  auto operator<=>(const Tenancy&) const = default;
  void serialize(auto& archive) { archive(run, path, since_ns, guessed_ns); }
};

// The run's folder has been made.
void note_tenancy(Disk& state, const Tenancy& tenancy);
// The part of that which a spare does too.
void tell_namesakes(Disk& state, const Tenancy& tenancy);

// The output folders that the run has had on these disks, the latest first.
std::vector<std::string> paths_of(std::span<ReadableDisk* const> workers, RunId run);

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

// It remembers all that disks have told it, so one that joins late can overturn its answer.
class RunFinder {
 public:
  explicit RunFinder(LostRun lost) : lost_(std::move(lost)) {}

  FoundRun ask(std::span<ReadableDisk* const> workers);

  // A choice by path alone stays in doubt, so its evidence is kept in the ledger.
  void store(Disk& ledger) const;
  // Nothing if no such choice was made for this run. It goes on about the path that was lost then.
  static std::optional<RunFinder> load(ReadableDisk& ledger, LostRun lost, RunId run);

  // For the tenancy of the chosen run in this folder.
  int64_t guessed_ns(const std::string& path) const { return path == lost_.path ? chosen_ns_ : 0; }

 private:
  void add(const Tenancy& tenancy);
  std::optional<RunId> tenant_of(const std::string& path) const;
  FoundRun choose(std::span<ReadableDisk* const> workers);

  LostRun lost_;
  std::optional<RunId> chosen_;    // first
  int64_t chosen_ns_ = INT64_MAX;  // CLOCK_REALTIME
  std::map<RunId, RunRecord> records_;
  std::set<Tenancy> tenancies_;
  std::set<RunId> at_home_;  // seen in a folder of their own, so not the lost one wherever that goes later
};

// "PATH, launched on DATE"
std::string describe_run(const RunRecord& run);

}  // namespace slowlight
