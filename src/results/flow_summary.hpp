// What summary.json and the closing table say about flows.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "results/jobs.hpp"
#include "results/load_figures.hpp"
#include "results/rounds.hpp"
#include "results/slowdown.hpp"

namespace slowlight {

struct FlowSummary {
  CompletionRule completion{};
  MeasuredFlows measured;
  uint64_t total = 0;
  uint64_t finished = 0;
  std::vector<SlowdownRow> slowdown;

  // Until the run has ended, `slowdown` is of the flows that started up to this time, and are in flows.csv.
  std::optional<VirtualTime> partial_to = kTimeZero;

  // These are set once the run has ended.
  uint64_t never_due = 0;
  uint64_t not_awaited = 0;  // unfinished, but unmeasured in a run with a cool-down; not in `total`
  uint64_t endless = 0;      // not in `total` either
  Load offered, carried;
  std::optional<IncastSummary> incasts;
  bool has_paths = false;  // of its jobs
  std::vector<JobSummary> jobs;
};

// The summary's `flows`.
nlohmann::ordered_json flows_json(const FlowSummary& flows);

// Back from a whole summary that has `flows`.
MeasuredFlows measured_flows_of(const nlohmann::json& summary);

// From the whole summary of a run that has not ended: its table so far, under a line that says so.
std::string format_partial_table(const nlohmann::json& summary);

std::string format_flow_summary(const FlowSummary& flows);

}  // namespace slowlight
