#include "sweep/listing.hpp"

#include <algorithm>
#include <array>
#include <charconv>
#include <set>
#include <span>

#include "base/error.hpp"
#include "files/policy.hpp"

namespace slowlight {

namespace {

using Row = std::vector<std::string>;

bool is_signed_number(std::string_view text) {
  if (text.size() < 2 || (text[0] != '+' && text[0] != '-') || text.find_first_of("0123456789.") != 1)
    return false;
  double value = 0;
  return std::from_chars(text.begin() + 1, text.end(), value).ptr == text.end();
}

// Or looks like one that has its apostrophe.
bool is_formula(std::string_view text) {
  const size_t first = text.find_first_not_of("' \t\r\n");
  return first != text.npos && text.find_first_of("=+-@") == first && !is_signed_number(text);
}

// Without the apostrophe that keeps a cell from being a formula.
std::vector<Row> rows_in(const std::string& text) {
  std::vector<Row> rows(1, Row(1));
  bool is_quoted = false;
  char last = '\n';
  for (const char c : text) {
    is_quoted ^= c == '"';
    std::string& cell = rows.back().back();
    if (!is_quoted && c == '\n') {
      rows.emplace_back(1);
    } else if (!is_quoted && c == ',') {
      rows.back().emplace_back();
    } else if (c != '"' || (is_quoted && last == '"')) {
      cell += c;
    }
    last = c;
  }
  for (Row& row : rows) {
    for (std::string& cell : row) {
      if (cell.starts_with('\'') && is_formula(cell.substr(1))) cell.erase(0, 1);
    }
  }
  return rows;
}

}  // namespace

std::string csv_cell(std::string_view text) {
  std::string cell = is_formula(text) ? "'" : "";
  for (const char c : text) cell.append(c == '"' ? 2 : 1, c);
  return text.find_first_of(",\"\r\n") == text.npos ? cell : '"' + cell + '"';
}

bool holds_sweep(const Path& folder) { return exists(folder / kSweepTable); }

// Archives may leave out the empty lock, and a sweep that is killed at once has none yet.
bool was_made_by_sweep(const Path& folder) {
  if (!is_regular_file(folder / kSweepTable)) return false;
  if (is_regular_file(folder / "lock") && is_empty(folder / "lock")) return true;
  if (!read_file(folder / kSweepTable).starts_with("run,")) return false;
  const auto runs = runs_of_sweep(folder);
  std::error_code no_name;
  const auto has_folder = [&](const std::string& run) {
    return exists(folder / run / "summary.json", no_name);
  };
  return runs.empty() ? std::distance(fs::directory_iterator(folder), {}) == 1
                      : std::ranges::any_of(runs, has_folder);
}

std::vector<ListedRun> table_of_sweep(const Path& folder) {
  const std::vector<Row> rows = rows_in(read_file(folder / kSweepTable));
  if (rows[0][0].empty())
    throw Error("{} is damaged. Run the sweep again to write it afresh.", (folder / kSweepTable).string());
  const auto cell = [&](const Row& row, const char* column) {
    const size_t index = std::ranges::find(rows[0], column) - rows[0].begin();
    return index < row.size() ? row[index] : "";
  };
  std::vector<ListedRun> runs;
  for (const Row& row : std::span(rows).subspan(1)) {
    if (row[0].empty() || (!runs.empty() && runs.back().name == row[0])) continue;
    runs.push_back({row[0], cell(row, "status"), cell(row, "reason"), cell(row, "digest")});
    for (size_t key = 1; key < rows[0].size() && rows[0][key] != "status"; ++key)
      runs.back().values.push_back(key < row.size() ? row[key] : "");
  }
  return runs;
}

std::map<std::string, std::map<std::string, std::string>> figures_of_sweep(const Path& folder) {
  const std::vector<Row> rows = rows_in(read_file(folder / kSweepTable));
  const Row& header = rows[0];
  const size_t digest = std::ranges::find(header, "digest") - header.begin();
  const size_t kind =
      std::find(header.begin() + std::min(digest, header.size()), header.end(), "class") - header.begin();
  // Those that a model derives from the flows. The hosts' time in calls, say, follows the paths that a pack
  // rewrites.
  const auto is_derived = [](const std::string& name) {
    return std::ranges::any_of(std::array{"slowdown", "ideal", "goodput", "load"},
                               [&](const char* word) { return name.find(word) != name.npos; });
  };
  std::map<std::string, std::map<std::string, std::string>> figures;
  for (const Row& row : std::span(rows).subspan(1)) {
    const bool has_group = kind + 1 < row.size() && !row[kind].empty();
    const std::string group = has_group ? fmt::format(" ({} {})", row[kind], row[kind + 1]) : "";
    for (size_t column = digest + 1; column < std::min(row.size(), header.size()); ++column) {
      if (!is_derived(header[column])) continue;
      std::string& figure = figures[row[0]][header[column] + (column > kind ? group : "")];
      if (!row[column].empty()) figure = row[column];
    }
  }
  return figures;
}

std::string text_of_all_tables(const Path& folder) {
  const Path table = kSweepTable;
  std::string text = read_file(folder / table);
  for (const auto& entry : fs::directory_iterator(folder)) {
    const Path& file = entry.path();
    const std::string number = file.stem().extension();
    if (number.size() < 2 || number.find_first_not_of("0123456789", 1) != number.npos) continue;
    if (file.stem().stem() == table.stem() && file.extension() == table.extension()) text += read_file(file);
  }
  return text;
}

std::vector<std::string> keys_of_sweep(const Path& folder) {
  const std::string table = read_file(folder / kSweepTable);
  const Row header = rows_in(table.substr(0, table.find('\n')))[0];
  return {header.begin() + 1, std::find(header.begin() + 1, header.end(), "status")};
}

std::vector<std::string> runs_of_sweep(const Path& folder) {
  std::vector<std::string> names;
  for (ListedRun& run : table_of_sweep(folder)) names.push_back(std::move(run.name));
  return names;
}

std::set<std::string> runs_listed_as(std::string_view status, const Path& folder) {
  std::set<std::string> names;
  if (!read_file(folder / kSweepTable).starts_with("run,")) return names;
  for (const ListedRun& run : table_of_sweep(folder)) {
    if (run.status == status) names.insert(run.name);
  }
  return names;
}

}  // namespace slowlight
