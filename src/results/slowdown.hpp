// Slowdown percentiles by class and size. An unfinished flow counts as infinitely slow.
#pragma once

#include <array>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "traffic/disk_lists.hpp"

namespace slowlight {

inline constexpr std::array kSlowdownPercentiles = {50.0, 95.0, 99.0, 99.9};

struct SlowdownRow {
  std::string kind;
  std::string sizes;  // such as "10kB-100kB" (above the first, up to the second), or "all"
  uint64_t flows = 0;
  uint64_t unfinished = 0;
  std::optional<uint64_t> outlived = 0;  // see MeasuredFlows::outlived_load(); model 1 had no such figure
  std::array<double, kSlowdownPercentiles.size()> percentiles{};
  std::optional<double> mean;  // models before 6 had none
};

// By nearest rank, so that it is always some flow's value. `sorted` is ascending and not empty.
size_t index_of_percentile(size_t count, double percent);
double percentile(std::span<const double> sorted, double percent);

// For figures: the largest size in each of some bins that hold equally many of `sizes`, and enough for a
// tail. `sizes` is ascending and not empty.
std::vector<uint64_t> even_size_bins(std::span<const uint64_t> sizes);

// Every measured flow's slowdown, kept on the disk of `folder`.
class Slowdowns {
 public:
  Slowdowns(std::vector<std::string> classes, const Path& folder);

  // `kind` is a place in `classes`.
  void add(size_t kind, uint64_t bytes, double slowdown, bool outlived);

  // For each class that has flows: a row for each decade of size that has some, and then one for all sizes.
  std::vector<SlowdownRow> rows() { return rows_later()(); }

  // Works out those of the flows so far, once, on any thread. It holds a copy of their slowdowns.
  std::function<std::vector<SlowdownRow>()> rows_later();

 private:
  std::vector<std::string> classes_;
  DiskLists<double> groups_;        // by class and then by size
  std::vector<uint64_t> outlived_;  // likewise
};

// As in the summary. JSON has no infinity: a figure that an unfinished flow reaches is written as null.
nlohmann::ordered_json slowdown_json(std::span<const SlowdownRow> rows);

// Leaves the rows that a closing table shows, and returns a line about the others, if any.
template <class Row>
std::string cut_for_terminal(std::span<Row>& rows) {
  constexpr size_t kRowsMax = 100;
  if (rows.size() <= kRowsMax) return "";
  const size_t others = std::exchange(rows, rows.first(kRowsMax)).size() - kRowsMax;
  return "summary.json has " + std::to_string(others) + " more rows.\n";
}

std::string format_slowdown_table(std::span<const SlowdownRow> rows);

}  // namespace slowlight
