#include "report/sweep_figures.hpp"

#include "report/fairness.hpp"
#include "report/mean.hpp"
#include "report/sweep_columns.hpp"

namespace slowlight {
namespace {

using nlohmann::json;

json row_of_means(json row, size_t seeds, const SeedFigures::Values& figures) {
  row.update({{"seeds", seeds}, {"figures", json::object()}});
  for (const auto& [name, values] : figures) {
    if (values.size() < seeds) continue;
    const Mean mean = mean_of(values);
    row["figures"][name] = {mean.value, mean.margin ? json(*mean.margin) : json()};
  }
  return row;
}

// Of the flows' mean rates, where those can be compared. An unfinished flow's is 0.
std::optional<double> fairness_of(const FlowSamples& flows) {
  if (flows.sizes.size() < 2 || flows.sizes.front() != flows.sizes.back() || flows.has_waits)
    return std::nullopt;
  Fairness fairness;
  for (const double us : flows.times_us) fairness.add(1 / us);
  return fairness.index(flows.times_us.size());
}

bool grows_with_time(const std::string& column) {
  return column.starts_with("program_") || !(column.starts_with("peak_") || column.starts_with("incast_") ||
                                             column.ends_with("_load") || column == "call_share_max");
}

SeedFigures::Values and_rates(SeedFigures::Values totals, const std::vector<ReportedRun>& runs) {
  if (std::ranges::any_of(runs, [](const ReportedRun& run) { return run.load.ns <= 0; })) return totals;
  SeedFigures::Values rates;
  for (const auto& [column, values] : totals) {
    if (!grows_with_time(column) || values.size() != runs.size()) continue;
    for (size_t run = 0; run < runs.size(); ++run)
      rates[column + kRateEnding].push_back(runs[run].load.rate_of(values[run]));
  }
  totals.merge(rates);
  return totals;
}

}  // namespace

json sweep_figures(const RunGroup& group, bool with_rates) {
  json rows = json::array();
  if (group.runs.front().summary.at("status") != "complete") return rows;
  SeedFigures seeds;
  std::map<std::string, std::vector<double>> fairness;  // by class
  std::map<std::string, SeedFigures::Values> tiers;
  for (const ReportedRun& run : group.runs) {
    seeds.add(run.summary);
    for (const auto& [kind, flows] : run.flows) {
      if (const auto index = fairness_of(flows)) fairness[kind].push_back(*index);
    }
    for (const json& tier : run.figures.at("tiers")) {
      for (const auto& count : tier.at("counts").items())
        tiers[tier.at("name")][count.key()].push_back(count.value());
    }
  }
  for (size_t place = 0; place < seeds.rows().size(); ++place) {
    const SeedFigures::Row& row = seeds.rows()[place];
    if (row.kind.empty()) continue;
    SeedFigures::Values figures = seeds.of_row(place);
    if (row.size == "all") figures["jain_index"] = fairness[row.kind];
    rows.push_back(row_of_means({{"class", row.kind}, {"size", row.size}}, row.seeds, figures));
  }
  const auto add_counts = [&](json row, const SeedFigures::Values& totals) {
    row["has_cool_down"] = group.runs.front().load.has_cool_down;
    rows.push_back(
        row_of_means(std::move(row), group.runs.size(), with_rates ? and_rates(totals, group.runs) : totals));
  };
  add_counts(json::object(), seeds.of_runs());
  for (const json& tier : group.runs.front().figures.at("tiers"))
    add_counts({{"tier", tier.at("name")}}, tiers[tier.at("name")]);
  return rows;
}

}  // namespace slowlight
