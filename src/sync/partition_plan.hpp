// What a partition is: the network, and its own share of it. It needs no peer and no host.
//
// `placement` and `self` know only the team, whose members are numbered from zero.
#pragma once

#include "experiment/experiment.hpp"
#include "fabric/layout.hpp"
#include "placement/placement.hpp"

namespace slowlight {

struct PartitionPlan {
  // The experiment outlives it.
  PartitionPlan(const Experiment& experiment, const placement::Placement& placed, PartitionId partition)
      : experiment(experiment),
        partition(partition),
        topology(experiment.topology),
        layout(experiment, topology, placed.cut) {
    follow(placed);
  }
  PartitionPlan(const PartitionPlan&) = delete;

  // Only while nothing but the hosts is made from it. The cut stays.
  void follow(const placement::Placement& placed) {
    team = placed.team();
    self = PartitionId(std::ranges::find(team, partition) - team.begin());
    placement = placed.among_team();
    skew_bound =
        alone() ? placement::settle_time(topology) : placement::skew_bound(experiment, topology, placement);
    elements = placement.elements_of(self);
    hosts = placement.hosts_of(self, topology.hosts());
  }

  bool alone() const { return placement.partitions == 1; }
  bool sits_out() const { return self == team.size(); }
  bool is_causal() const { return experiment.sync == SyncMode::kCausal; }

  // Splitting the upper switches gains nothing unless the placement keeps pods whole, or racks and planes.
  bool changes_form() const {
    return layout.has_two_forms() && !alone() &&
           (placement.cut == Cut::kPlanes || placement.stride > placement.lookahead);
  }

  const Experiment& experiment;
  const PartitionId partition;  // among all
  std::vector<PartitionId> team;
  PartitionId self = 0;
  placement::Placement placement;
  const Topology topology;
  const Layout layout;
  Duration skew_bound{};
  std::vector<ElementId> elements;  // of this partition, ascending, so its hosts come first
  std::vector<HostId> hosts;
  bool has_warm_cores = false;  // without any spinning of its threads
};

}  // namespace slowlight
