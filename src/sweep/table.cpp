#include "sweep/table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "files/survey.hpp"
#include "report/mean.hpp"
#include "report/played_load.hpp"
#include "sweep/listing.hpp"

namespace slowlight {
namespace {

using Json = nlohmann::json;

// Those that have means.
constexpr auto kRunFigures = std::span(kRunColumns).subspan<6>();

// With the comma before it.
std::string field(const std::string& text) { return ',' + csv_cell(text); }

std::string cell_text(const Json& value) {
  return value.is_string() ? value.get<std::string>() : value == INFINITY ? "inf" : value.dump();
}

std::string fields(const Json& object, const auto& columns, const char* if_null) {
  std::string text;
  for (const auto& column : columns) {
    const Json::json_pointer pointer(column.pointer);
    const Json value = object.contains(pointer) ? object[pointer] : Json("");
    text += field(value.is_null() ? if_null : cell_text(value));
  }
  return text;
}

// A run whose settings are damaged has no rates, and the report names it.
PlayedLoad load_if_complete(const Path& folder, const Json& summary) try {
  return summary.value("status", "") == "complete" ? played_load(folder, summary) : PlayedLoad();
} catch (const std::exception&) {
  return {};
}

}  // namespace

Json read_summary(const Path& run) {
  const Path file = run / "summary.json";
  if (status_of(file).st_mode == 0) return Json::object();
  const Json summary = Json::parse(read_file(file), nullptr, false);
  return summary.is_object() ? summary : Json::object();
}

std::string table_header(const Combinations& sweep) {
  std::string text = "run";
  for (const std::string& key : sweep.keys) text += field(key);
  for (const SweepColumn& column : kRunColumns) text += field(column.name);
  for (const SweepColumn& column : kFlowColumns) text += field(column.name);
  for (const CounterColumn& column : counter_columns()) text += field(column.name);
  return text + '\n';
}

RunRows table_rows(const Combination& run, const Json& summary, const Path& folder) {
  std::string start = csv_cell(run.name);
  for (const std::string& value : run.values) start += field(value);
  start += fields(summary, kRunColumns, "");
  std::vector<std::string> lines;
  const std::string end = fields(with_infinite_incasts(summary), counter_columns(), "");
  for (const Json& group : flow_groups(summary))
    lines.emplace_back(start).append(fields(group, kFlowColumns, "inf")).append(end);
  const PlayedLoad load = load_if_complete(folder, summary);
  return {lines, program_counters(summary), load.rates_in(summary), load.has_cool_down};
}

bool has_figures_of(std::string_view table, const Json& summary) {
  return std::ranges::all_of(table_rows({}, summary, {}).lines,
                             [&](const std::string& line) { return table.find(line) != table.npos; });
}

std::vector<std::string> wrong_tables(const Path& folder) {
  const Combinations sweep{.keys = keys_of_sweep(folder)};
  std::vector<RunRows> rows;
  Means means(sweep);
  for (const ListedRun& listed : table_of_sweep(folder)) {
    const Json summary = read_summary(folder / listed.name);
    if (summary.value("model", 1U) != kModel) return {};
    const Combination run{listed.name, listed.values};
    rows.push_back(table_rows(run, summary, folder / run.name));
    if (means.has_seeds()) means.add(run, summary, folder / run.name);
  }
  std::vector<std::string> wrong;
  if (read_file(folder / kSweepTable) != table_text(table_header(sweep), rows))
    wrong.emplace_back(kSweepTable);
  if (exists(folder / kMeansTable) && read_file(folder / kMeansTable) != means.table())
    wrong.emplace_back(kMeansTable);
  return wrong;
}

Means::Means(const Combinations& sweep)
    : keys_(sweep.keys), seed_(std::ranges::find(keys_, "seed") - keys_.begin()) {}

void Means::add(const Combination& run, const Json& summary, const Path& folder) {
  std::string start;
  for (size_t key = 0; key < keys_.size(); ++key) start += key == seed_ ? "" : field(run.values[key]);
  SeedFigures& setting = settings_[start];
  size_t place = setting.rows().size();
  const PlayedLoad load = load_if_complete(folder, summary);
  const std::map<std::string, double> rates = load.rates_in(summary);
  setting.add(summary, rates);
  has_cool_down_ |= load.has_cool_down;
  for (const auto& [name, rate] : rates) rate_columns_.insert(name);
  for (; place < setting.rows().size(); ++place) rows_.emplace_back(start, place);
  for (const auto& [name, count] : program_counters(summary)) program_columns_.insert(name);
}

std::string Means::table() const {
  std::vector<std::string> columns;
  for (const SweepColumn& column : kRunFigures) columns.emplace_back(column.name);
  for (const SweepColumn& column : kFlowFigures) columns.emplace_back(column.name);
  for (const CounterColumn& column : counter_columns()) columns.push_back(column.name);
  columns.insert(columns.end(), program_columns_.begin(), program_columns_.end());
  if (has_cool_down_) columns.insert(columns.end(), rate_columns_.begin(), rate_columns_.end());
  std::string text;
  for (const std::string& key : keys_) text += key == "seed" ? "" : csv_cell(key) + ',';
  text += "class,size,seeds";
  for (const std::string& column : columns) text += fmt::format(",{0},{0}_ci95", column);
  for (const auto& [start, place] : rows_) {
    const SeedFigures& setting = settings_.at(start);
    const SeedFigures::Row& row = setting.rows()[place];
    text += fmt::format("\n{},{}", (start + field(row.kind) + field(row.size)).substr(1), row.seeds);
    SeedFigures::Values figures = setting.of_row(place);
    figures.merge(setting.of_runs());
    for (const std::string& column : columns) {
      const auto found = figures.find(column);
      const auto mean = found != figures.end() ? std::optional(mean_of(found->second)) : std::nullopt;
      text += mean ? fmt::format(",{}", mean->value) : ",";
      text += mean && mean->margin ? fmt::format(",{}", *mean->margin) : ",";
    }
  }
  return text + '\n';
}

}  // namespace slowlight
