#include "sync/pacing/cost_table.hpp"

#include <algorithm>
#include <sstream>

#include "base/error.hpp"

namespace slowlight::pacing {
namespace {

// The columns between `partition` and `shape`, in order.
constexpr std::array kSeconds = {&EpochCosts::wall_s,     &EpochCosts::compute_s, &EpochCosts::critical_s,
                                 &EpochCosts::exchange_s, &EpochCosts::pacing_s,  &EpochCosts::checkpoint_s,
                                 &EpochCosts::latency_s};
constexpr std::array kCounts = {&EpochCosts::windows, &EpochCosts::frames_sent, &EpochCosts::bytes_sent,
                                &EpochCosts::bytes_received, &EpochCosts::memory_bytes};
// And those after `packets`.
constexpr std::array kDetails = {&EpochCosts::longest_s,    &EpochCosts::sending_s, &EpochCosts::move_s,
                                 &EpochCosts::disk_s,       &EpochCosts::robbed,    &EpochCosts::half_s,
                                 &EpochCosts::most_s,       &EpochCosts::last_s,    &EpochCosts::tail_s,
                                 &EpochCosts::late_start_s, &EpochCosts::joined_s,  &EpochCosts::ready_s,
                                 &EpochCosts::finished_s,   &EpochCosts::saved_s,   &EpochCosts::copied_s};

}  // namespace

std::string cost_rows(uint64_t epoch, VirtualTime start, VirtualTime end, std::span<const EpochCosts> costs) {
  std::string rows;
  for (const EpochCosts& part : costs) {
    rows += fmt::format("{},{},{},{},", epoch, to_ns(start), to_ns(end), &part - costs.data());
    for (const auto column : kSeconds) rows += fmt::format("{:.6f},", part.*column);
    for (const auto column : kCounts) rows += fmt::format("{},", part.*column);
    rows += fmt::format("{},{:.3f},{}", part.shape, part.busy, part.packets);
    for (const auto column : kDetails)
      rows += part.*column == 0 ? ",0" : fmt::format(",{:.4f}", part.*column);
    rows += '\n';
  }
  return rows;
}

std::vector<CostRow> parse_cost_table(std::string text) {
  if (!text.starts_with(kCostTableHeader)) throw Error("{} has unknown columns", kCostTableName);
  std::ranges::replace(text, ',', ' ');
  std::istringstream lines(text.substr(kCostTableHeader.size()));
  std::vector<CostRow> rows;
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    CostRow& row = rows.emplace_back();
    int64_t start_ns = 0, end_ns = 0;
    fields >> row.epoch >> start_ns >> end_ns >> row.partition.number;
    for (const auto column : kSeconds) fields >> row.costs.*column;
    for (const auto column : kCounts) fields >> row.costs.*column;
    if (line.find("  ") == line.npos) fields >> row.costs.shape;
    fields >> row.costs.busy >> row.costs.packets;
    for (const auto column : kDetails) fields >> row.costs.*column;
    if (!fields) throw Error("row {} of {} is damaged", rows.size(), kCostTableName);
    row.start = time_from_ns(start_ns);
    row.end = time_from_ns(end_ns);
  }
  return rows;
}

}  // namespace slowlight::pacing
