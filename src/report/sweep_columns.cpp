#include "report/sweep_columns.hpp"

#include <algorithm>
#include <cmath>

#include "results/counters.hpp"

namespace slowlight {

using nlohmann::json;

std::vector<CounterColumn> counter_columns() {
  std::vector<CounterColumn> columns;
  for (const std::string& name : counter_names()) columns.push_back({name, "/counters/" + name});
  columns.push_back({"call_share_max", "/counters/call_share_max"});
  columns.push_back({"incast_mean_ns", "/flows/incasts/mean_ns"});
  columns.push_back({"incast_max_ns", "/flows/incasts/max_ns"});
  return columns;
}

json with_infinite_incasts(json summary) {
  const auto incasts = "/flows/incasts"_json_pointer;
  if (summary.contains(incasts / "unfinished") && summary[incasts / "unfinished"] > 0)
    summary[incasts / "mean_ns"] = summary[incasts / "max_ns"] = INFINITY;
  return summary;
}

std::map<std::string, int64_t> program_counters(const json& summary) {
  std::map<std::string, int64_t> columns;
  const json all = summary.value("/counters/programs"_json_pointer, json::object());
  for (const auto& counter : all.items()) columns["program_" + counter.key()] = counter.value();
  return columns;
}

json flow_groups(const json& summary) {
  json groups = summary.value("/flows/slowdown"_json_pointer, json::array());
  std::map<std::string, size_t> places;
  for (size_t place = 0; place < groups.size(); ++place) {
    if (groups[place].at("size") == "all") places[groups[place].at("class")] = place;
  }
  for (const json& job : summary.value("jobs", json::array())) {
    const auto [place, is_new] = places.emplace(job.at("class"), groups.size());
    if (is_new) groups.push_back({{"class", job.at("class")}, {"size", "all"}});
    for (const auto& figure : job.items()) {
      if (!figure.value().is_null() || figure.key() == "completion_ns")
        groups[place->second]["job"][figure.key()] = figure.value();
    }
  }
  return groups.empty() || summary.value("status", "") != "complete" ? json::array({json::object()}) : groups;
}

void SeedFigures::add(const json& written, const std::map<std::string, double>& further_figures) {
  const json summary = with_infinite_incasts(written);
  ++seeds_;
  const auto add_figure = [&](const auto& column) {
    const json::json_pointer pointer(column.pointer);
    if (summary.contains(pointer) && summary[pointer].is_number())
      of_runs_[column.name].push_back(summary[pointer]);
  };
  std::ranges::for_each(kRunColumns, add_figure);
  std::ranges::for_each(counter_columns(), add_figure);
  for (const auto& [name, count] : program_counters(summary))
    of_runs_[name].push_back(static_cast<double>(count));
  for (const auto& [name, value] : further_figures) of_runs_[name].push_back(value);
  for (const json& group : flow_groups(summary)) {
    const std::string kind = group.value("class", ""), size = group.value("size", "");
    const auto [place, is_new] = places_.try_emplace({kind, size}, rows_.size());
    Row& row = is_new ? rows_.emplace_back(Row{kind, size}) : rows_[place->second];
    ++row.seeds;
    for (const SweepColumn& column : kFlowFigures) {
      const json::json_pointer pointer(column.pointer);
      if (group.contains(pointer))
        row.values[column.name].push_back(group[pointer].is_null() ? INFINITY : group[pointer].get<double>());
    }
  }
}

SeedFigures::Values SeedFigures::of_row(size_t place) const {
  Values values = rows_[place].values;
  for (const char* count : {"flows", "unfinished", "outlived"}) {
    if (values.contains(count)) values[count].resize(seeds_);
  }
  // The seeds in which a job finished are no fair sample.
  if (const auto times = values.find("job_completion_ns"); times != values.end()) {
    std::erase_if(values, [jobs = times->second.size()](const auto& column) {
      return column.first.starts_with("job_") && column.second.size() != jobs;
    });
  }
  return values;
}

// A load that some seeds could not tell has no mean: the others are no fair sample.
SeedFigures::Values SeedFigures::of_runs() const {
  Values values = of_runs_;
  std::erase_if(values, [&](const auto& column) { return column.second.size() != seeds_; });
  return values;
}

}  // namespace slowlight
