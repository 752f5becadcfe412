// What a partition is: the network, and its own share of it. It needs no peer and no host.
#pragma once

#include "experiment/experiment.hpp"
#include "fabric/layout.hpp"
#include "placement/placement.hpp"

namespace slowlight {

struct PartitionPlan {
  // The experiment outlives it.
  PartitionPlan(const Experiment& experiment, placement::Placement placed, PartitionId self)
      : experiment(experiment),
        self(self),
        topology(experiment.topology),
        layout(experiment, topology, placed.cut) {
    follow(std::move(placed));
  }
  PartitionPlan(const PartitionPlan&) = delete;

  // Only while nothing but the hosts is made from it. The cut stays.
  void follow(placement::Placement placed) {
    placement = std::move(placed);
    skew_bound =
        alone() ? placement::settle_time(topology) : placement::skew_bound(experiment, topology, placement);
    elements = placement.elements_of(self);
    hosts = placement.hosts_of(self, topology.hosts());
  }

  bool alone() const { return placement.partitions == 1; }
  bool is_causal() const { return experiment.sync == SyncMode::kCausal; }

  // Splitting the upper switches gains nothing unless the placement keeps pods whole, or racks and planes.
  bool changes_form() const {
    return layout.has_two_forms() && !alone() &&
           (placement.cut == Cut::kPlanes || placement.stride > placement.lookahead);
  }

  const Experiment& experiment;
  const PartitionId self;
  placement::Placement placement;
  const Topology topology;
  const Layout layout;
  Duration skew_bound{};
  std::vector<ElementId> elements;  // of this partition, ascending, so its hosts come first
  std::vector<HostId> hosts;
};

}  // namespace slowlight
