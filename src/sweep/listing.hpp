// A sweep's folder, as the commands that look at one see it.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/file.hpp"

namespace slowlight {

inline constexpr const char* kMeansTable = "means.csv";

// Of a complete run whose results could not be read, or failed their audit. Only the table says so.
inline constexpr const char* kDamagedStatus = "damaged";

bool holds_sweep(const Path& folder);

// Whether its table may be written again: it is not another tool's, or a copy that lies apart from its runs.
bool was_made_by_sweep(const Path& folder);

struct ListedRun {
  std::string name;
  std::string status;
  std::string reason;
  std::string digest;
  std::vector<std::string> values;  // of the varied keys
};

// In the table's order. Those that have not begun have no folder.
std::vector<ListedRun> table_of_sweep(const Path& folder);

// Each run's cells that do not depend on the machine, by column, class and size.
std::map<std::string, std::map<std::string, std::string>> figures_of_sweep(const Path& folder);

// Only their names.
std::vector<std::string> runs_of_sweep(const Path& folder);

// Those of one status. None if the table has lost its header.
std::set<std::string> runs_listed_as(std::string_view status, const Path& folder);

// Its table, and those that were kept of earlier sweeps, one after another.
std::string text_of_all_tables(const Path& folder);

// The settings that it varies.
std::vector<std::string> keys_of_sweep(const Path& folder);

// What a sweep that is under way last said of itself.
inline constexpr const char* kSweepProgress = ".progress";

// Quoted where it must be. What a spreadsheet would run as a formula gets an apostrophe in front, and so
// stays text; a signed number is left as it is.
std::string csv_cell(std::string_view text);

}  // namespace slowlight
