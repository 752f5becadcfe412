#include "results/slowdown.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/side_by_side.hpp"

namespace slowlight {
namespace {

struct SizeBin {
  uint64_t bytes_max;
  const char* name;
};

constexpr std::array<SizeBin, 5> kBins = {{{10'000, "0-10kB"},
                                           {100'000, "10kB-100kB"},
                                           {1'000'000, "100kB-1MB"},
                                           {10'000'000, "1MB-10MB"},
                                           {UINT64_MAX, "over 10MB"}}};

constexpr size_t kMappedFlowsMax = 1 << 20;

double mean_of(std::span<const double> slowdowns) {
  return std::accumulate(slowdowns.begin(), slowdowns.end(), 0.0) / static_cast<double>(slowdowns.size());
}

// Reorders `slowdowns`.
SlowdownRow row_of(const std::string& kind, const char* sizes, std::span<double> slowdowns,
                   uint64_t outlived) {
  SlowdownRow row{.kind = kind, .sizes = sizes, .flows = slowdowns.size(), .outlived = outlived};
  row.unfinished = std::ranges::count(slowdowns, INFINITY);
  row.mean = mean_of(slowdowns);
  auto from = slowdowns.begin();
  for (size_t i = 0; i < row.percentiles.size(); ++i) {
    const auto place =
        slowdowns.subspan(index_of_percentile(slowdowns.size(), kSlowdownPercentiles[i])).begin();
    std::nth_element(from, place, slowdowns.end());
    row.percentiles[i] = *(from = place);
  }
  return row;
}

struct ClassSlowdowns {
  std::string kind;
  std::array<uint64_t, kBins.size()> flows{}, outlived{};
  std::vector<double> all;  // bin after bin
};

size_t threads_for(size_t flows) { return std::min(flows / kMappedFlowsMax, busy_threads()); }

std::vector<SlowdownRow> rows_of(ClassSlowdowns& own) {
  std::vector<SlowdownRow> rows(kBins.size());
  const auto work_out = [&](size_t bin) {
    const std::span<double> part(own.all.data() + std::reduce(own.flows.begin(), own.flows.begin() + bin),
                                 own.flows[bin]);
    if (!part.empty()) rows[bin] = row_of(own.kind, kBins[bin].name, part, own.outlived[bin]);
  };
  side_by_side(kBins.size(), work_out, threads_for(own.all.size()));
  std::erase_if(rows, [](const SlowdownRow& row) { return row.flows == 0; });
  if (rows.size() > 1) {
    rows.push_back(row_of(own.kind, "all", own.all, std::reduce(own.outlived.begin(), own.outlived.end())));
    return rows;
  }
  rows.push_back(rows.back());
  rows.back().sizes = "all";
  rows.back().mean = mean_of(own.all);  // its last bits follow the new order
  return rows;
}

}  // namespace

size_t index_of_percentile(size_t count, double percent) {
  // In whole thousandths, since 99.9 / 100 * 1000 is just above 999 in floating point.
  return std::max<size_t>((count * std::llround(percent * 10) + 999) / 1000, 1) - 1;
}

double percentile(std::span<const double> sorted, double percent) {
  return sorted[index_of_percentile(sorted.size(), percent)];
}

std::vector<uint64_t> even_size_bins(std::span<const uint64_t> sizes) {
  constexpr size_t kBinsMax = 20;
  constexpr size_t kFlowsPerBinMin = 100;  // or a 99th percentile is just the maximum
  const size_t bins = std::clamp<size_t>(sizes.size() / kFlowsPerBinMin, 1, kBinsMax);
  std::vector<uint64_t> limits;
  for (size_t bin = 1; bin <= bins; ++bin) limits.push_back(sizes[sizes.size() * bin / bins - 1]);
  limits.erase(std::unique(limits.begin(), limits.end()), limits.end());
  return limits;
}

Slowdowns::Slowdowns(std::vector<std::string> classes, const Path& folder)
    : classes_(std::move(classes)),
      groups_(classes_.size() * kBins.size(), folder),
      outlived_(classes_.size() * kBins.size()) {}

void Slowdowns::add(size_t kind, uint64_t bytes, double slowdown, bool outlived) {
  const size_t bin = std::ranges::lower_bound(kBins, bytes, {}, &SizeBin::bytes_max) - kBins.begin();
  groups_.append(kind * kBins.size() + bin, slowdown);
  outlived_[kind * kBins.size() + bin] += outlived ? 1 : 0;
}

std::function<std::vector<SlowdownRow>()> Slowdowns::rows_later() {
  groups_.seal();
  const auto classes = std::make_shared<std::vector<ClassSlowdowns>>();
  for (size_t kind = 0; kind < classes_.size(); ++kind) {
    ClassSlowdowns own{classes_[kind]};
    for (size_t bin = 0; bin < kBins.size(); ++bin) {
      own.flows[bin] = groups_.size(kind * kBins.size() + bin);
      own.outlived[bin] = outlived_[kind * kBins.size() + bin];
    }
    own.all.reserve(std::reduce(own.flows.begin(), own.flows.end()));
    for (size_t bin = 0; bin < kBins.size(); ++bin) {
      for (size_t i = 0; i < own.flows[bin]; ++i) {
        own.all.push_back(groups_.at(kind * kBins.size() + bin, i));
        if (i % kMappedFlowsMax == kMappedFlowsMax - 1) groups_.release();
      }
    }
    if (!own.all.empty()) classes->push_back(std::move(own));
  }
  return [classes] {
    std::vector<ClassSlowdowns> all = std::exchange(*classes, {});
    size_t flows = 0;
    for (const ClassSlowdowns& own : all) flows += own.all.size();
    std::vector<std::vector<SlowdownRow>> by_class(all.size());
    side_by_side(
        all.size(), [&](size_t kind) { by_class[kind] = rows_of(all[kind]); }, threads_for(flows));
    std::vector<SlowdownRow> rows;
    for (const std::vector<SlowdownRow>& own : by_class) rows.insert(rows.end(), own.begin(), own.end());
    return rows;
  };
}

nlohmann::ordered_json slowdown_json(std::span<const SlowdownRow> rows) {
  auto table = nlohmann::ordered_json::array();
  for (const SlowdownRow& row : rows) {
    table.push_back(
        {{"class", row.kind}, {"size", row.sizes}, {"flows", row.flows}, {"unfinished", row.unfinished}});
    if (row.outlived) table.back()["outlived"] = *row.outlived;
    if (row.mean) table.back()["mean"] = *row.mean;
    for (size_t i = 0; i < row.percentiles.size(); ++i)
      table.back()[fmt::format("p{}", kSlowdownPercentiles[i])] = row.percentiles[i];
  }
  return table;
}

std::string format_slowdown_table(std::span<const SlowdownRow> rows) {
  const std::string rest = cut_for_terminal(rows);
  size_t width = 11;
  for (const SlowdownRow& row : rows) width = std::max(width, row.kind.size());
  std::string table =
      fmt::format("{:<{}} {:<12}{:>9}{:>12}", "Slowdown", width, "size", "flows", "unfinished");
  for (const double percent : kSlowdownPercentiles)
    table += fmt::format("{:>9}", fmt::format("p{}", percent));
  table += "  outlived the load";
  for (const SlowdownRow& row : rows) {
    table += fmt::format("\n{:<{}} {:<12}{:>9}{:>12}{:>9.2f}{:>19}", row.kind, width, row.sizes, row.flows,
                         row.unfinished, fmt::join(row.percentiles, ""),
                         row.outlived ? std::to_string(*row.outlived) : "");
  }
  return table + '\n' + rest;
}

}  // namespace slowlight
