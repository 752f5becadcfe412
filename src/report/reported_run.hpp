// All that a report needs of one run. Reading it is most of a report's work, and needs no other run, so a
// sweep does that while its later runs are still going.
#pragma once

#include <nlohmann/json.hpp>

#include "cluster/inputs/identity.hpp"
#include "report/flow_samples.hpp"
#include "report/labels.hpp"
#include "report/played_load.hpp"

namespace slowlight {

struct ReportedRun {
  Path folder;
  nlohmann::json summary;
  Identity identity;
  RunSettings settings, pieces;
  std::map<std::string, std::string> versions;  // a hash of each file that it read, by the file's name
  std::optional<Path> sweep;                    // whose table lists it
  RunSettings row;                              // its values there, but for the seed
  PlayedLoad load;
  std::vector<std::string> ideal_terms;  // see yardsticks.hpp; none without traffic
  nlohmann::json figures;                // its own part of the page
  std::map<std::string, FlowSamples>
      flows;  // by class. An aborted run has none: they were cut short by chance

  // A sweep keeps a run by its identity, so the folder may have other names and spellings than the table.
  void take_row(const Path& of_sweep, const std::vector<std::string>& keys,
                const std::vector<std::string>& values);

  // Gives it the settings, such as a fault's loss, that have a key of their own only because a sweep varies
  // them.
  void take_keys(const std::set<std::string>& varied);

  bool is_partial() const { return summary.at("status") == "running"; }
  bool is_aborted() const { return !is_partial() && summary.at("status") != "complete"; }  // or detached
};

// Of a run that is still going, what is committed. Its story is of `flow`, or else of the slowest. Throws
// Error.
ReportedRun read_run(const Path& folder, std::optional<int64_t> flow = {});

// One of a sweep's runs, which has nothing to draw.
struct MissingRun {
  Path folder;
  std::string status;  // empty if it has not begun
  std::string reason;
  std::optional<Path> sweep;  // these are as in ReportedRun
  RunSettings row;
  std::vector<std::string> warnings;

  void take_row(const Path& of_sweep, const std::vector<std::string>& keys,
                const std::vector<std::string>& values);
};

// The first fault that its audit found in them.
std::optional<std::string> damage_to_tables(const ReportedRun& run);

// Names the complete runs whose tables fail their audit, and moves them to `missing` unless that leaves
// nothing to draw. Returns whether there are any.
bool set_damaged_apart(std::vector<ReportedRun>& runs, std::vector<MissingRun>& missing);

// Each of `folders` is a run's or a sweep's. Runs that cannot be read are added to `damaged`, unless all are
// such. Throws InputError if a folder holds no run, or none has `flow`.
std::vector<ReportedRun> read_runs(const std::vector<Path>& folders, std::optional<int64_t> flow,
                                   std::vector<MissingRun>& damaged);

}  // namespace slowlight
