#include "topology/settings.hpp"

#include <fmt/core.h>

namespace slowlight {

Graph graph_of(const FatTree& tree) {
  const uint32_t racks = tree.pods * tree.racks_per_pod;
  Graph graph{.hosts = racks * tree.hosts_per_rack, .host_nics = tree.host_nics};
  const NodeId first_tor{graph.hosts};
  const auto add_switch = [&](std::string name) {
    graph.switches.push_back(std::move(name));
    return static_cast<NodeId>(graph.hosts + graph.switches.size() - 1);
  };

  // Each switch is cabled downward as it is added, which puts its down links first.
  const uint32_t rack_switches = tree.rack_switches(), pod_tors = tree.racks_per_pod * rack_switches;
  for (uint32_t rack = 0; rack < racks; ++rack) {
    for (uint32_t i = 0; i < rack_switches; ++i)
      add_switch(rack_switches == 1 ? fmt::format("tor{}", rack) : fmt::format("tor{}.{}", rack, i));
  }
  for (HostId host = 0; host < graph.hosts; ++host) {
    const NodeId tors = first_tor + host / tree.hosts_per_rack * rack_switches;
    for (uint32_t i = 0; i < tree.host_nics; ++i)
      graph.cables.push_back({node_of(host), tors + i % rack_switches, tree.host});
  }
  for (uint32_t pod = 0; pod < tree.pods; ++pod) {
    for (uint32_t plane = 0; plane < tree.planes(); ++plane) {
      const NodeId aggregation = add_switch(fmt::format("agg{}.{}", pod, plane));
      for (uint32_t i = plane / tree.rack_uplinks; i < pod_tors; i += tree.trees())
        graph.cables.push_back({first_tor + pod * pod_tors + i, aggregation, tree.aggregation});
    }
  }
  const NodeId first_aggregation = first_tor + tree.pods * pod_tors;
  for (uint32_t i = 0; i < tree.trees() * tree.pod_uplinks; ++i) {
    const NodeId core = add_switch(fmt::format("core{}", i));
    const uint32_t plane = i / (tree.pod_uplinks / tree.rack_uplinks);
    for (uint32_t pod = 0; pod < tree.pods; ++pod)
      graph.cables.push_back({first_aggregation + pod * tree.planes() + plane, core, tree.core});
  }
  return graph;
}

}  // namespace slowlight
