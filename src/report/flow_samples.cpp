#include "report/flow_samples.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "report/flow_spans.hpp"
#include "results/flow_summary.hpp"

namespace slowlight {

using nlohmann::json;

std::map<std::string, FlowSamples> read_flow_samples(const Path& folder, const json& summary) {
  if (summary.at("flows").is_null()) return {};
  const MeasuredFlows measured = measured_flows_of(summary);
  std::map<std::string, FlowSamples> classes;
  const json partial_to = summary["flows"].value("partial_to_ns", json());
  for_each_flow(folder, summary, [&](const FlowSpan& flow, const TableReader& row) {
    if (!flow.is_measured || (!partial_to.is_null() && partial_to < flow.start_ns)) return;
    FlowSamples& samples = classes[std::string(class_in(row))];
    samples.has_waits |= flow.after >= 0;
    samples.sizes.push_back(flow.bytes);
    samples.times_us.push_back(flow.is_finished ? static_cast<double>(flow.to_ns - flow.start_ns) / 1000
                                                : INFINITY);
    samples.by_slowdown.push_back(
        {.slowdown = flow.slowdown,
         .bytes = samples.sizes.back(),
         .outlived = measured.outlived_load(flow.is_finished ? time_from_ns(flow.to_ns) : kNever)});
  });
  for (auto& [kind, samples] : classes) {
    samples.knows_load_end = summary["flows"].contains("load_end_ns");
    samples.table = slowdown_table(kind, std::array{&std::as_const(samples)});
    std::ranges::sort(samples.by_slowdown, {}, &FlowSamples::Sample::slowdown);
    std::ranges::sort(samples.sizes);
    std::ranges::sort(samples.times_us);
  }
  return classes;
}

json slowdown_table(const std::string& kind, std::span<const FlowSamples* const> runs) {
  const char* const scratch = std::getenv("TMPDIR");  // which need be there only if they spill
  Slowdowns slowdowns({kind}, scratch != nullptr && *scratch != '\0' ? scratch : "/tmp");
  for (const FlowSamples* run : runs) {
    for (const auto& sample : run->by_slowdown)
      slowdowns.add(0, sample.bytes, sample.slowdown, sample.outlived);
  }
  std::vector<SlowdownRow> rows = slowdowns.rows();
  for (SlowdownRow& row : rows) {
    if (!std::ranges::all_of(runs, &FlowSamples::knows_load_end)) row.outlived.reset();
  }
  return slowdown_json(rows);
}

}  // namespace slowlight
