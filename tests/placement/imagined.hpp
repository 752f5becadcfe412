// The real Decider, on the reference's network and on machines that follow other laws than its model.
#pragma once

#include <cmath>
#include <numeric>

#include "placement/decider.hpp"
#include "placement/network.hpp"

namespace slowlight::placement::testbed {

inline Team first(uint32_t count) {
  Team team(count);
  std::iota(team.begin(), team.end(), 0);
  return team;
}

inline std::vector<Candidate> machines(uint32_t count, bool are_apart = true) {
  std::vector<Candidate> all;
  for (uint32_t id = 0; id < count; ++id) all.push_back({std::to_string(id), 4, 0, 16e9, are_apart ? id : 0});
  return all;
}

// Epochs last a second. It takes shifts as they come, and stops at a laggard. Under causal sync, pods stay
// whole.
struct Imagined {
  static constexpr Duration kStride = 12us;

  explicit Imagined(uint32_t count = 16) : Imagined(machines(count), count) {}
  Imagined(std::vector<Candidate> candidates, uint32_t members, SyncMode sync = SyncMode::kStrict,
           std::string_view shape = kReference)
      : network(shape),
        layout(network.experiment, network.topology, sync),
        all(std::move(candidates)),
        placement(
            place(layout, std::vector(members, 1.0), expected, sync).among_all(first(members), all.size())) {
    outlook.units = sync == SyncMode::kCausal ? layout.pods() : network.topology.hosts();
    outlook.divide = [this](auto shares, auto own) { return regroup(layout, placement, shares, own); };
    decider.start(all.size());
  }

  // Says after which epochs elements were shifted.
  std::vector<int> run(int epochs) {
    std::vector<int> shifts;
    for (int epoch = 0; epoch < epochs; ++epoch) {
      const auto [shares, named] = observe(costs());
      laggards = named;
      laggard = named.empty() ? std::nullopt : std::optional(named.front());
      if (laggard && (!outlook.spares.empty() || !laggard->needs_spare)) break;
      if (!shares) continue;
      placement = *shares;
      shifts.push_back(epoch);
    }
    return shifts;
  }

  Remedy observe(std::span<const EpochCosts> costs) {
    const auto windows = static_cast<int64_t>(costs[team().front()].windows);
    return decider.observe(placement, all, windows * kStride, costs, outlook);
  }

  Team team() const { return placement.team(); }
  size_t pods_of(PartitionId id) const {
    return placement.hosts_of(id, network.topology.hosts()).size() * layout.pods() / network.topology.hosts();
  }

  // By partition, in a window.
  std::vector<double> computes_s() const {
    std::vector<double> speeds;
    for (size_t id = 0; id < all.size(); ++id) speeds.push_back(1 / s_per_load(id));
    return placement.times(speeds, loads);
  }
  double s_per_load(size_t id) const { return work_s / expected_sum * slowness[id] * (1 + all[id].robbed); }
  double critical_s() const { return scatter * std::ranges::max(computes_s()); }
  // A robbed member is late by its loss, and by some milliseconds more.
  double round_s() const {
    const std::vector<double> times_s = computes_s();
    double squares = 0, calm_s = 0;
    for (const PartitionId id : team()) {
      calm_s = std::max(calm_s, times_s[id] / (1 + all[id].robbed));
      squares += std::pow(all[id].robbed * (times_s[id] / (1 + all[id].robbed) + 0.003), 2);
    }
    return scatter * calm_s + std::sqrt(squares) + exchange_s + std::reduce(stalls_s.begin(), stalls_s.end());
  }

  std::vector<EpochCosts> costs() const {
    const double windows = std::ceil(1 / round_s()), scale = 1 / round_s();
    std::vector<EpochCosts> costs(all.size(), {.wall_s = 1});
    for (ElementId id = 0; id < loads.size(); ++id) {
      EpochCosts& owner = costs[placement.owners[id]];
      owner.compute_s += owner.element_s.emplace_back(scale * loads[id] * s_per_load(placement.owners[id]));
      if (id < network.topology.hosts())
        owner.packets += 1000 * windows * (heat_is_packets ? loads : expected)[id];
    }
    const size_t slowest = std::ranges::max_element(costs, {}, &EpochCosts::compute_s) - costs.begin();
    const double critical = scale * critical_s();
    for (const Team members = team(); const PartitionId id : members) {
      EpochCosts& part = costs[id];
      part.critical_s = critical;
      part.exchange_s = 1 - part.compute_s;
      part.latency_s = exchange_s;
      part.windows = static_cast<uint64_t>(windows);
      part.memory_bytes = static_cast<uint64_t>(memory_bytes * part.element_s.size() / loads.size());
      for (const double stall_s : stalls_s) part.awaited_s.push_back(scale * stall_s);
      for (const PartitionId other : members) part.awaited_s[other] += scale * exchange_s / members.size();
      part.awaited_s[slowest] += critical / scatter - part.compute_s;
    }
    return costs;
  }

  void heat_pod(uint32_t pod, double load) {
    loads = expected;
    std::fill_n(loads.begin() + 256L * pod, 256, load);
  }

  const Network network;
  const Layout layout;
  const std::vector<double> expected = expected_loads(network.experiment, layout);
  const double expected_sum = std::reduce(expected.begin(), expected.end());
  std::vector<Candidate> all;
  Placement placement;
  Decider decider{expected, /*picks_team=*/true};
  Decider::Outlook outlook{.shift_s = 0.4, .move_s = 3, .left_s = 1000};
  std::vector<Laggard> laggards;
  std::optional<Laggard> laggard;  // the first of them
  std::vector<double> loads = expected;
  std::vector<double> slowness = std::vector(all.size(), 1.0);
  std::vector<double> stalls_s = std::vector(all.size(), 0.0);  // of a machine's link or disk, in each round
  bool heat_is_packets = true;                                  // or else costly programs
  double work_s = 0.16;                                         // of all, in a window
  double exchange_s = 0, memory_bytes = 1e9;
  double scatter = 1;  // each window's slowest, over the highest mean
};

}  // namespace slowlight::placement::testbed
