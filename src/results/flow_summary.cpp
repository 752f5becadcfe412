#include "results/flow_summary.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace slowlight {
namespace {

using Json = nlohmann::ordered_json;

Json ns_or_null(VirtualTime time) { return time == kNever ? Json() : Json(to_ns(time)); }

Json share_or_null(const Load& load) { return load.share ? Json(*load.share) : Json(); }

std::string percent(const Load& load) {
  return load.share ? fmt::format("{:.1f}%", *load.share * 100) : "unknown";
}

}  // namespace

Json flows_json(const FlowSummary& flows) {
  Json all = {{"total", flows.total},
              {"finished", flows.finished},
              {"never_due", flows.never_due},
              {"not_awaited", flows.not_awaited},
              {"endless", flows.endless},
              {"completion", flows.completion == CompletionRule::kReceiver ? "receiver" : "sender"},
              {"measure_from_ns", to_ns(flows.measured.starts.from)},
              {"measure_to_ns", ns_or_null(flows.measured.starts.to)},
              {"load_from_ns", to_ns(flows.offered.period.from)},
              {"offered_to_ns", ns_or_null(flows.offered.period.to)},
              {"carried_to_ns", ns_or_null(flows.carried.period.to)},
              {"load_end_ns", ns_or_null(flows.measured.load_end)},
              {"offered_load", share_or_null(flows.offered)},
              {"carried_load", share_or_null(flows.carried)},
              {"partial", flows.partial_to.has_value()},
              {"partial_to_ns", ns_or_null(flows.partial_to.value_or(kNever))},
              {"slowdown", slowdown_json(flows.slowdown)}};
  if (flows.measured.due_by != flows.measured.run_end) all["due_by_ns"] = to_ns(flows.measured.due_by);
  if (const auto& incasts = flows.incasts) {
    const bool are_done = incasts->count != 0 && incasts->unfinished == 0;
    all["incasts"] = {{"count", incasts->count},
                      {"unfinished", incasts->unfinished},
                      {"mean_ns", are_done ? Json(incasts->mean_ns()) : Json()},
                      {"max_ns", are_done ? Json(incasts->completion_ns_max) : Json()}};
  }
  return all;
}

MeasuredFlows measured_flows_of(const nlohmann::json& summary) {
  const auto time_of = [&](const char* key) {
    const auto ns = summary.at("flows").value(key, nlohmann::json());
    return ns.is_null() ? kNever : time_from_ns(ns);
  };
  return {{time_of("measure_from_ns"), time_of("measure_to_ns")},
          time_of("load_end_ns"),
          time_from_ns(summary.at("virtual_ns")),
          time_from_ns(summary.at("flows").value("due_by_ns", summary.at("virtual_ns")))};
}

std::string format_partial_table(const nlohmann::json& summary) {
  if (!summary.contains("/flows/partial"_json_pointer) || summary["flows"]["partial"] != true) return "";
  std::vector<SlowdownRow> rows;
  for (const auto& each : summary["flows"].at("slowdown")) {
    SlowdownRow& row = rows.emplace_back(SlowdownRow{each.at("class"), each.at("size"), each.at("flows"), 0,
                                                     each.value("outlived", uint64_t{0})});
    for (size_t i = 0; i < row.percentiles.size(); ++i)
      row.percentiles[i] = each.at(fmt::format("p{}", kSlowdownPercentiles[i]));
  }
  if (rows.empty()) return "";
  return fmt::format("\nPartial: only the flows that started up to {} ns\n{}",
                     summary["flows"].at("partial_to_ns").get<int64_t>(), format_slowdown_table(rows));
}

std::string format_flow_summary(const FlowSummary& flows) {
  std::string line = fmt::format("Flows: {} of {} finished", flows.finished, flows.total);
  if (flows.never_due != 0) line += fmt::format(", {} never due", flows.never_due);
  if (flows.not_awaited != 0)
    line += fmt::format(", beside {} unmeasured that were not waited for", flows.not_awaited);
  if (flows.endless != 0) line += fmt::format(", beside {} without an end", flows.endless);
  line += fmt::format("; load {} offered, {} carried\n", percent(flows.offered), percent(flows.carried));
  if (const auto& incasts = flows.incasts; incasts && incasts->count != 0 && incasts->unfinished == 0) {
    line += fmt::format("Incasts: {} measured, done in {:.1f} us on average and {:.1f} us at most\n",
                        incasts->count, incasts->mean_ns() / 1000,
                        static_cast<double>(incasts->completion_ns_max) / 1000);
  }
  if (!flows.slowdown.empty()) line += '\n' + format_slowdown_table(flows.slowdown);
  return flows.jobs.empty() ? line : line + '\n' + format_job_table(flows.jobs, flows.has_paths);
}

}  // namespace slowlight
