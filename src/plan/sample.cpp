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

// In all, by the end of each epoch, and at time zero.
std::map<VirtualTime, double> bytes_delivered(const Path& output) {
  EpochDisk ledger(output / kLedgerFolder);
  const auto history = load_history(ledger);
  if (!history) throw Error("the sample in {} is damaged", output.string());
  std::map<uint64_t, uint64_t> totals;  // by host
  std::map<VirtualTime, double> by_then{{kTimeZero, 0}};
  double bytes = 0;
  for (const Manifest& manifest : history->epochs) {
    for (const HostTotals& host : load_epoch(ledger, manifest).hosts)
      bytes += host.bytes_delivered - std::exchange(totals[host.host], host.bytes_delivered);
    by_then[manifest.end] = bytes;
  }
  return by_then;
}

double bytes_after(const std::map<VirtualTime, double>& delivered, VirtualTime from) {
  return delivered.rbegin()->second - std::prev(delivered.upper_bound(from))->second;
}

// The latest start of an epoch, up to `from`, after which the sample still has its load. What follows a load
// that is over early is a trickle, which tells nothing of a byte's cost.
VirtualTime start_under_load(const std::map<VirtualTime, double>& delivered, VirtualTime load_start,
                             VirtualTime from) {
  constexpr double kRateShareMin = 0.5;  // of the whole sample's
  const auto [end, bytes] = *delivered.rbegin();
  auto epoch = delivered.lower_bound(std::min(from, end));
  for (; epoch != delivered.begin(); --epoch) {
    const double time_share = std::min(1.0, to_seconds(end - epoch->first) / to_seconds(end - load_start));
    if (bytes - epoch->second >= kRateShareMin * time_share * bytes) break;
  }
  return std::min(from, epoch->first);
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
  const std::map<VirtualTime, double> delivered = bytes_delivered(output);
  const VirtualTime from = start_under_load(
      delivered, load_start, std::min(load_start + (end - load_start) / kWarmUpParts, last_busy->start));
  double kept_s = 0, warm_up_s = 0;
  Duration kept{}, warm_up{};
  for (const pacing::CostRow& row : rows) {
    if (row.partition != last_busy->partition || row.start < std::min(from, load_start)) continue;
    (row.start < from ? warm_up : kept) += row.end - row.start;
    (row.start < from ? warm_up_s : kept_s) +=
        row.end < end ? row.costs.wall_s : row.costs.compute_s + row.costs.exchange_s;
  }
  // What the warm-up takes beyond the pace of the rest is paid once, and so belongs to the set-up.
  const double loaded_s = kept_s + std::min(warm_up_s, kept_s * to_seconds(warm_up) / to_seconds(kept));
  std::erase_if(rows, [&](const pacing::CostRow& row) { return row.start < from; });

  Sample sample = mean_window(rows);
  sample.threads = threads;
  const double wall_s = nlohmann::json::parse(read_file(output / "summary.json")).at("wall_s");
  sample.setup_s = std::max(0.0, wall_s - loaded_s);
  sample.flow_bytes_per_s = bytes_after(delivered, rows.front().start) / to_seconds(end - rows.front().start);
  return sample;
}

}  // namespace slowlight
