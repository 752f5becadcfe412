#include "report/tier_figures.hpp"

#include <fmt/format.h>

#include "results/counters.hpp"

namespace slowlight {
namespace {

using nlohmann::json;

const char* name_of_tier(Tier tier) {
  return std::array{"hosts", "tor", "aggregation", "core"}.at(static_cast<size_t>(tier));
}

Tier tier_of(const Topology& topology, std::string_view name) {
  const std::optional<NodeId> node = topology.find(name);
  if (!node) throw BadRecord("a table names {:?}, which is not in the run's network", name);
  return topology.node(*node).tier;
}

}  // namespace

json tier_totals(const Path& folder, const Topology& topology) {
  json tiers = json::array();
  if (!exists(folder / "counters.csv")) return tiers;
  const std::vector<std::string>& names = counter_names();
  std::map<Tier, std::map<std::string_view, __int128_t>> totals;
  for (TableReader row(folder / "counters.csv", fmt::format("node,nic,{}", fmt::join(names, ",")));
       row.next();) {
    auto& counts = totals[tier_of(topology, row.text(0))];
    for (size_t column = 2; const std::string_view name : names) {
      const int64_t count = row.text(column).empty() ? 0 : row.integer(column);
      ++column;
      if (name == "marks" || name == "trims" || name == "paused_ns") counts[name] += count;
      if (name.starts_with("drops_")) counts["packets_dropped"] += count;
      if (name.starts_with("peak_queue_bytes"))
        counts["peak_queue_bytes"] = std::max<__int128_t>(counts["peak_queue_bytes"], count);
    }
  }
  for (const auto& [tier, sums] : totals) {
    json counts;
    for (const auto& [name, sum] : sums)
      counts[std::string(name)] =
          sum > INT64_MAX ? json(static_cast<double>(sum)) : json(static_cast<int64_t>(sum));
    tiers.push_back({{"name", name_of_tier(tier)}, {"counts", counts}});
  }
  return tiers;
}

TierCurves::Curves& TierCurves::curves_of(std::string_view port) {
  if (const auto known = by_port_.find(port); known != by_port_.end()) return *known->second;
  const auto [from, to] = ends_of_port(port);
  const std::vector<double> zeros(time_.points());
  Curves& curves = tiers_
                       .try_emplace({tier_of(*topology_, from), tier_of(*topology_, to)},
                                    Curves{zeros, zeros, zeros, zeros, zeros})
                       .first->second;
  by_port_.emplace(port, &curves);
  return curves;
}

void TierCurves::add(std::string_view port, IntervalRange stretch, const Sample& sample) {
  if (topology_ == nullptr) return;
  Curves& curves = curves_of(port);
  time_.for_each_point(stretch, [&](size_t point, double weight) {
    curves.marks[point] += sample.marks;  // only a stretch of one interval has counts
    curves.trims[point] += sample.trims;
    curves.drops[point] += sample.drops;
    curves.queue_bytes[point] = std::max(curves.queue_bytes[point], sample.queue_bytes);
    curves.paused[point] += weight * sample.paused_share;
  });
}

json TierCurves::figure(int64_t from_ns, int64_t end_ns) const {
  json all = json::array();
  for (const auto& [ends, curves] : tiers_) {
    json& tier = all.emplace_back(time_.axis());
    tier["name"] = fmt::format("{} to {}", name_of_tier(ends.first), name_of_tier(ends.second));
    tier["counted_ns"] = {from_ns, std::min(end_ns, time_.start_ns(time_.intervals()))};
    // One that is zero throughout is left out.
    const auto add_curve = [&](const char* name, const std::vector<double>& values) {
      if (std::ranges::max(values) > 0) tier[name] = values;
    };
    add_curve("marks", curves.marks);
    add_curve("trims", curves.trims);
    add_curve("drops", curves.drops);
    add_curve("queue_max_bytes", curves.queue_bytes);
    add_curve("paused_ports", time_.means(curves.paused));
  }
  return all;
}

}  // namespace slowlight
