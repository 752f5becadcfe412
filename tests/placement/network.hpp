// A network with its expected loads, for tests of placements.
#pragma once

#include <set>

#include "placement/placement.hpp"

namespace slowlight::placement::testbed {

inline constexpr std::string_view kReference =
    "fat_tree: {pods: 16, racks_per_pod: 16, hosts_per_rack: 16, rack_uplinks: 16, pod_uplinks: 256}";
inline constexpr std::string_view kSmall =
    "fat_tree: {pods: 4, racks_per_pod: 4, hosts_per_rack: 4, rack_uplinks: 4, pod_uplinks: 16}";

struct Network {
  explicit Network(std::string_view shape, std::string_view latency = "2us", std::string_view hosts = "all")
      : experiment(parse_experiment(fmt::format("stop: 1s\ntopology: {{{}, rate: 100Gbps, latency: "
                                                "{}}}\nprograms: [{{hosts: {}, run: [/bin/true]}}]",
                                                shape, latency, hosts),
                                    "/test.yaml")) {}

  Placement on(size_t partitions) const { return place(layout, std::vector<double>(partitions, 1), loads); }

  size_t neighbours_max(const Placement& placement) const {
    std::vector<std::set<PartitionId>> sources(placement.partitions);
    for (ElementId id = 0; id < placement.owners.size(); ++id) {
      for (const Input& input : layout.inputs_of(id))
        sources[placement.owners[id]].insert(placement.owners[input.from]);
    }
    return std::ranges::max(sources, {}, &std::set<PartitionId>::size).size() - 1;
  }

  Experiment experiment;
  Topology topology{experiment.topology};
  Layout layout{experiment, topology};
  std::vector<double> loads = expected_loads(experiment, layout);
};

}  // namespace slowlight::placement::testbed
