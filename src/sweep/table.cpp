#include "sweep/table.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <span>

#include "files/survey.hpp"
#include "report/mean.hpp"
#include "results/counters.hpp"

namespace slowlight {
namespace {

using Json = nlohmann::json;

struct Column {
  const char* name;
  const char* pointer;
};

constexpr std::array<Column, 11> kRunColumns{{{"status", "/status"},
                                              {"reason", "/reason"},
                                              {"digest", "/digest"},
                                              {"virtual_ns", "/virtual_ns"},
                                              {"wall_s", "/wall_s"},
                                              {"cpu_s", "/cpu_s"},
                                              {"packets_sent", "/packets/sent"},
                                              {"packets_dropped", "/packets/dropped"},
                                              {"bytes_delivered", "/bytes_delivered"},
                                              {"offered_load", "/flows/offered_load"},
                                              {"carried_load", "/flows/carried_load"}}};

constexpr std::array<Column, 16> kFlowColumns{{{"class", "/class"},
                                               {"size", "/size"},
                                               {"flows", "/flows"},
                                               {"unfinished", "/unfinished"},
                                               {"slowdown_p50", "/p50"},
                                               {"slowdown_p95", "/p95"},
                                               {"slowdown_p99", "/p99"},
                                               {"slowdown_p999", "/p99.9"},
                                               {"outlived", "/outlived"},
                                               {"job_completion_ns", "/job/completion_ns"},
                                               {"job_ideal_ns", "/job/ideal_ns"},
                                               {"slowdown_mean", "/mean"},
                                               {"job_waiting_ns", "/job/waiting_ns"},
                                               {"job_compute_ns", "/job/compute_ns"},
                                               {"job_queueing_ns", "/job/queueing_ns"},
                                               {"job_transfer_ns", "/job/transfer_ns"}}};

struct CounterColumn {
  std::string name, pointer;
};

// Of the run too. They come last, so that the released columns keep their places.
std::vector<CounterColumn> counter_columns() {
  std::vector<CounterColumn> columns;
  for (const std::string& name : counter_names()) columns.push_back({name, "/counters/" + name});
  columns.push_back({"call_share_max", "/counters/call_share_max"});
  columns.push_back({"incast_mean_ns", "/flows/incasts/mean_ns"});
  columns.push_back({"incast_max_ns", "/flows/incasts/max_ns"});
  return columns;
}

// By the name of its column.
std::map<std::string, int64_t> program_counters(const Json& summary) {
  std::map<std::string, int64_t> columns;
  const Json all = summary.value("/counters/programs"_json_pointer, Json::object());
  for (const auto& counter : all.items()) columns["program_" + counter.key()] = counter.value();
  return columns;
}

// The columns that have means, and those that tell a run's rows apart.
constexpr auto kRunFigures = std::span(kRunColumns).subspan<6>();
constexpr auto kFlowFigures = std::span(kFlowColumns).subspan<2>();
constexpr auto kFlowKeys = std::span(kFlowColumns).first<2>();

bool is_signed_number(std::string_view text) {
  if (text.size() < 2 || (text[0] != '+' && text[0] != '-') || text.find_first_of("0123456789.") != 1)
    return false;
  double value = 0;
  return std::from_chars(text.begin() + 1, text.end(), value).ptr == text.end();
}

bool is_formula(std::string_view text) {
  const size_t first = text.find_first_not_of(" \t\r\n");
  return first != text.npos && text.find_first_of("=+-@") == first && !is_signed_number(text);
}

// Quoted where it must be. What a spreadsheet would run as a formula gets an apostrophe in front, and so
// stays text; a signed number is left as it is.
std::string csv_cell(std::string_view text) {
  std::string cell = is_formula(text) ? "'" : "";
  for (const char c : text) cell.append(c == '"' ? 2 : 1, c);
  return text.find_first_of(",\"\r\n") == text.npos ? cell : '"' + cell + '"';
}

// With the comma before it.
std::string field(const std::string& text) { return ',' + csv_cell(text); }

std::string fields(const Json& object, const auto& columns, const char* if_null) {
  std::string text;
  for (const auto& column : columns) {
    const Json::json_pointer pointer(column.pointer);
    const Json value = object.contains(pointer) ? object[pointer] : Json("");
    text += field(value.is_string() ? value.get<std::string>() : value.is_null() ? if_null : value.dump());
  }
  return text;
}

// A job is in its class's row for all sizes. It gets one even if none of its flows is measured.
Json flow_groups(const Json& summary) {
  Json groups = summary.value("/flows/slowdown"_json_pointer, Json::array());
  std::map<std::string, size_t> places;
  for (size_t place = 0; place < groups.size(); ++place) {
    if (groups[place].at("size") == "all") places[groups[place].at("class")] = place;
  }
  for (const Json& job : summary.value("jobs", Json::array())) {
    const auto [place, is_new] = places.emplace(job.at("class"), groups.size());
    if (is_new) groups.push_back({{"class", job.at("class")}, {"size", "all"}});
    groups[place->second]["job"] = job;
  }
  return groups.empty() || summary.value("status", "") != "complete" ? Json::array({Json::object()}) : groups;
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
  for (const Column& column : kRunColumns) text += field(column.name);
  for (const Column& column : kFlowColumns) text += field(column.name);
  for (const CounterColumn& column : counter_columns()) text += field(column.name);
  return text + '\n';
}

RunRows table_rows(const Combination& run, const Json& summary) {
  std::string start = csv_cell(run.name);
  for (const std::string& value : run.values) start += field(value);
  start += fields(summary, kRunColumns, "");
  std::vector<std::string> lines;
  const std::string end = fields(summary, counter_columns(), "");
  for (const Json& group : flow_groups(summary))
    lines.emplace_back(start).append(fields(group, kFlowColumns, "inf")).append(end);
  return {lines, program_counters(summary)};
}

Means::Means(const Combinations& sweep)
    : keys_(sweep.keys), seed_(std::ranges::find(keys_, "seed") - keys_.begin()) {}

void Means::add(const Combination& run, const Json& summary) {
  std::string start;
  for (size_t key = 0; key < keys_.size(); ++key) start += key == seed_ ? "" : field(run.values[key]);
  Setting& setting = settings_[start];
  ++setting.seeds;
  const auto add_figure = [&](const auto& column) {
    const Json::json_pointer pointer(column.pointer);
    if (summary.contains(pointer) && summary[pointer].is_number())
      setting.figures[column.name].push_back(summary[pointer]);
  };
  std::ranges::for_each(kRunFigures, add_figure);
  std::ranges::for_each(counter_columns(), add_figure);
  for (const auto& [name, count] : program_counters(summary)) {
    program_columns_.insert(name);
    setting.figures[name].push_back(static_cast<double>(count));
  }
  for (const Json& group : flow_groups(summary)) {
    const auto [place, is_new] = places_.emplace(start + fields(group, kFlowKeys, ""), rows_.size());
    Row& row = is_new ? rows_.emplace_back(Row{place->first, &setting}) : rows_[place->second];
    ++row.seeds;
    for (const Column& column : kFlowFigures) {
      const Json::json_pointer pointer(column.pointer);
      if (group.contains(pointer))
        row.figures[column.name].push_back(group[pointer].is_null() ? INFINITY
                                                                    : group[pointer].get<double>());
    }
  }
}

std::string Means::table() const {
  std::vector<std::string> columns;
  for (const Column& column : kRunFigures) columns.emplace_back(column.name);
  for (const Column& column : kFlowFigures) columns.emplace_back(column.name);
  for (const CounterColumn& column : counter_columns()) columns.push_back(column.name);
  columns.insert(columns.end(), program_columns_.begin(), program_columns_.end());
  std::string text;
  for (const std::string& key : keys_) text += key == "seed" ? "" : csv_cell(key) + ',';
  text += "class,size,seeds";
  for (const std::string& column : columns) text += fmt::format(",{0},{0}_ci95", column);
  for (const Row& row : rows_) {
    text += fmt::format("\n{},{}", row.start.substr(1), row.seeds);
    Figures figures = row.figures;
    for (const char* count : {"flows", "unfinished", "outlived"}) {
      if (figures.contains(count)) figures[count].resize(row.setting->seeds);
    }
    // A load that some seeds could not tell has no mean: the others are no fair sample.
    for (const auto& [name, values] : row.setting->figures) {
      if (values.size() == row.setting->seeds) figures[name] = values;
    }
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
