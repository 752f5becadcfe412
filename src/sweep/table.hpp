// sweep.csv: one row for each run, traffic class and range of flow sizes, with the varied settings as
// columns. A run that has no flows, or has not finished, has one row.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>

#include "report/sweep_columns.hpp"
#include "sweep/combinations.hpp"
#include "sweep/live_table.hpp"

namespace slowlight {

// An empty object if the run has none. Throws Error if it cannot be read.
nlohmann::json read_summary(const Path& run);

std::string table_header(const Combinations& sweep);
RunRows table_rows(const Combination& run, const nlohmann::json& summary, const Path& folder);

// Whether the text of a table has those rows, under whatever name and values.
bool has_figures_of(std::string_view table, const nlohmann::json& summary);

// Those of a complete sweep that its runs' summaries do not give. An earlier model's had other columns, and
// are not compared.
std::vector<std::string> wrong_tables(const Path& folder);

// means.csv: the same rows with the seeds taken together, as the mean of each figure and its 95% interval.
class Means {
 public:
  explicit Means(const Combinations& sweep);

  bool has_seeds() const { return seed_ < keys_.size(); }
  void add(const Combination& run, const nlohmann::json& summary, const Path& folder);  // of a complete run
  std::string table() const;

 private:
  std::vector<std::string> keys_;
  size_t seed_;                                  // its place among them
  std::map<std::string, SeedFigures> settings_;  // by the values but for the seed
  std::set<std::string> program_columns_, rate_columns_;
  bool has_cool_down_ = false;
  std::vector<std::pair<std::string, size_t>> rows_;  // each is a setting, and a place among its rows
};

}  // namespace slowlight
