#include "plan/sample.hpp"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/median.hpp"
#include "base/seconds.hpp"
#include "cluster/store/ledger.hpp"
#include "cluster/store/local_disk.hpp"
#include "sync/window/schedule.hpp"

namespace slowlight {
namespace {

constexpr double kMemoryGrowth = 2;  // a whole run touches about this many times what a sample does
constexpr int kWarmUpParts = 3;      // the first of these parts of a sample is left out

// In the epochs that end after `from`.
double bytes_delivered(const Path& output, VirtualTime from) {
  EpochDisk ledger(output / kLedgerFolder);
  const auto history = load_history(ledger);
  if (!history) throw Error("the sample in {} is damaged", output.string());
  std::map<uint64_t, uint64_t> totals;  // by host
  double bytes = 0;
  for (const Manifest& manifest : history->epochs) {
    for (const HostTotals& host : load_epoch(ledger, manifest).hosts) {
      const uint64_t before = std::exchange(totals[host.host], host.bytes_delivered);
      if (manifest.end > from) bytes += host.bytes_delivered - before;
    }
  }
  return bytes;
}

}  // namespace

Sample mean_window(std::span<const pacing::CostRow> rows) {
  Sample sample{.machines = rows.back().partition + 1};
  std::set<PartitionId> team;
  double played = 0;  // windows, summed over the team
  std::vector<double> latencies;
  for (const auto& [epoch, start, end, partition, costs] : rows) {
    sample.compute_s += costs.compute_s;
    sample.critical_s += costs.critical_s;
    sample.exchange_s += costs.compute_s + costs.exchange_s - costs.critical_s;
    sample.frames += costs.frames_sent;
    sample.bytes += costs.bytes_sent;
    if (epoch == rows.back().epoch) sample.memory_bytes += kMemoryGrowth * costs.memory_bytes;
    if (costs.windows == 0) continue;
    team.insert(partition);
    played += costs.windows;
    latencies.push_back(costs.latency_s);
    sample.worked_ahead = window::is_working_ahead(costs.shape);
  }
  const double windows = played / team.size();
  sample.stride_s = to_seconds(rows.back().end - rows.front().start) / windows;
  for (double* sum : {&sample.critical_s, &sample.exchange_s}) *sum /= played;
  for (double* sum : {&sample.compute_s, &sample.frames, &sample.bytes}) *sum /= windows * sample.machines;
  sample.latency_s = median(latencies);
  return sample;
}

Sample read_sample(const Path& output, VirtualTime load_start, double threads) {
  std::vector<pacing::CostRow> rows = pacing::parse_cost_table(read_file(output / pacing::kCostTableName));
  const VirtualTime end = rows.back().end;
  // The last epoch may hold only the idle time before the end.
  const auto last_busy = std::find_if(rows.rbegin(), rows.rend(),
                                      [](const pacing::CostRow& row) { return row.costs.windows > 0; });
  if (last_busy == rows.rend()) throw Error("nothing happens in the sample. Make it longer with --sample.");
  const VirtualTime from = std::min(load_start + (end - load_start) / kWarmUpParts, last_busy->start);
  double loaded_s = 0;
  for (const pacing::CostRow& row : rows) {
    if (row.partition == last_busy->partition && row.start >= std::min(from, load_start))
      loaded_s += row.end < end ? row.costs.wall_s : row.costs.compute_s + row.costs.exchange_s;
  }
  std::erase_if(rows, [&](const pacing::CostRow& row) { return row.start < from; });

  Sample sample = mean_window(rows);
  sample.threads = threads;
  const double wall_s = nlohmann::json::parse(read_file(output / "summary.json")).at("wall_s");
  sample.setup_s = std::max(0.0, wall_s - loaded_s);
  sample.flow_bytes_per_s =
      bytes_delivered(output, rows.front().start) / to_seconds(end - rows.front().start);
  return sample;
}

}  // namespace slowlight
