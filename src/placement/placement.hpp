// Which partition owns each element. The coordinator computes this and ships it. No result depends on it.
//
// A fat tree is divided at pods, racks or single hosts, with its switches on a pod x plane grid or gathered
// by plane; any other graph is divided by METIS. Of these candidates the best is kept, weighing an even load
// against a wide window.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "experiment/experiment.hpp"
#include "fabric/layout.hpp"

namespace slowlight::placement {

// A machine takes on more only if it has so many times the memory that it will then need, and keeps it if so.
inline constexpr double kRoomToEnter = 1.75, kRoomToStay = 1.25;

using Team = std::vector<PartitionId>;  // ascending

struct Placement {
  uint32_t partitions = 1;
  Owners owners;  // the hosts come first

  // The least latency of a link that crosses a boundary. None with one partition.
  std::optional<Duration> lookahead;

  SyncMode sync = SyncMode::kStrict;  // that it was made for
  Duration stride{};                  // the virtual time that a busy exchange is likely to gain
  Cut cut = Cut::kPods;               // that gains most under these owners

  // For its stride.
  bool needs_whole_pods() const { return cut == Cut::kPods && stride > 2 * lookahead.value_or(stride); }

  // Both ascending.
  std::vector<ElementId> elements_of(PartitionId partition) const;
  std::vector<HostId> hosts_of(PartitionId partition, uint32_t hosts) const;

  // Those that are in the rounds, ascending. One that owns nothing sits out, unless that left a lone one.
  std::vector<PartitionId> team() const;
  // The same owners, numbered by their places in the team; and back, for a `team` among so many `partitions`.
  Placement among_team() const;
  Placement among_all(std::span<const PartitionId> team, uint32_t all) const;

  // By partition: its load over its capacity.
  std::vector<double> times(std::span<const double> capacities, std::span<const double> loads) const;

  // The slowest partition's time over what a perfect spread would take: 1 or more. See place().
  double imbalance(std::span<const double> capacities, std::span<const double> loads) const;

  void serialize(auto& archive) { archive(partitions, owners, lookahead, sync, stride, cut); }
};

// `capacities` has one entry for each partition, in any unit: threads times speed. `loads` is the work of
// each element, in any unit. Any number of partitions will do; those beyond the hosts stay empty. Under
// causal sync so may those beyond the pods. For `is_moving`, see has_moving_load().
// `round_cost`, if known, is the virtual time that the partitions could compute while one round takes place.
Placement place(const Layout& layout, std::span<const double> capacities, std::span<const double> loads,
                SyncMode sync = SyncMode::kStrict, bool is_moving = false, Duration round_cost = {});

enum class Aim : uint8_t { kSpeed, kEvenness };

// The same among the placements that `suit`, if any does. The most even may part hosts from their switch.
std::optional<Placement> place_if(const Layout& layout, std::span<const double> capacities,
                                  std::span<const double> loads, SyncMode sync, Aim aim,
                                  const std::function<bool(const Placement&)>& suit);

// Deals the hosts one by one, the heaviest first, each to where its weight counts least. So neighbours come
// apart, whatever that costs. None gets more than its `hosts_max`, which leave room for all.
Placement place_apart(const Layout& layout, std::span<const double> capacities,
                      std::span<const double> weights, std::span<const double> hosts_max, SyncMode sync);

// Gives all to those with a capacity, with the same window and cut, if that can be done. A newcomer takes
// over all of one that leaves. What an element will cost on another machine is a guess, so it moves as few
// others as it can.
std::optional<Placement> regroup(const Layout& layout, const Placement& placement,
                                 std::span<const double> capacities, std::span<const double> loads);

// The same for a moving load under the cut by planes, whose racks are all dealt again.
std::optional<Placement> deal_afresh(const Layout& layout, const Placement& placement,
                                     std::span<const double> capacities, std::span<const double> loads);

// How many partitions share a pod, and so form a row of the grid; 0 where there is no grid.
uint32_t grid_row(const Topology& topology, uint32_t partitions);

// What each element is likely to cost, judging by the programs and the traffic.
std::vector<double> expected_loads(const Experiment& experiment, const Layout& layout);

// Whether the busy hosts are now here and now there, as the stages of a pipeline are. An even share of
// `expected_loads` then makes no window even.
bool has_moving_load(const Experiment& experiment);

// How far the clocks of two partitions may differ: the lookahead, or more with `sync: causal`.
Duration skew_bound(const Experiment& experiment, const Topology& topology, const Placement& placement);

// How long a run goes on after its last flow is reported. No skew bound exceeds it, whatever the placement,
// so the news reaches every partition before any has passed the end.
Duration settle_time(const Topology& topology);

}  // namespace slowlight::placement
