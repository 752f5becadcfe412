// All that a report needs of one run. Reading it is most of a report's work, and needs no other run, so a
// sweep does that while its later runs are still going.
#pragma once

#include <nlohmann/json.hpp>

#include "cluster/inputs/identity.hpp"
#include "report/flow_samples.hpp"
#include "report/labels.hpp"

namespace slowlight {

// Among its settings, so that a run which is still going is never pooled with one that has ended.
inline constexpr const char* kStatusKey = "status";

struct ReportedRun {
  Path folder;
  nlohmann::json summary;
  Identity identity;
  RunSettings settings;
  nlohmann::json figures;  // its own part of the page
  std::map<std::string, FlowSamples>
      flows;  // by class. An aborted run has none: they were cut short by chance

  bool is_partial() const { return summary.at("status") == "running"; }
  bool is_aborted() const { return summary.at("status") == "aborted"; }
};

// Of a run that is still going, what is committed. Its story is of `flow`, or else of the slowest. Throws
// Error.
ReportedRun read_run(const Path& folder, std::optional<int64_t> flow = {});

// Each of `folders` is a run's or a sweep's. Throws InputError if one holds no run, or none has `flow`.
std::vector<ReportedRun> read_runs(const std::vector<Path>& folders, std::optional<int64_t> flow);

}  // namespace slowlight
