#include <algorithm>
#include <cmath>
#include <cstdio>
#include <map>
#include <numeric>
#include <set>

#include "base/error.hpp"
#include "placement/candidates.hpp"

// Scotch's build of the METIS 5 interface. Debian ships no header with the static library.
extern "C" int METIS_PartGraphKway(const int* vertices, const int* constraints, const int* first_edges,
                                   const int* edges, const int* vertex_weights, const int* vertex_sizes,
                                   const int* edge_weights, const int* parts, const double* part_weights,
                                   const double* imbalance, const int* options, int* cut, int* owners);

namespace slowlight::placement {
namespace {

constexpr int kMetisOk = 1;
constexpr double kWeightTotal = 1 << 24;
constexpr size_t kThresholdsMax = 4;

// The nodes in groups that must stay together. Groups are numbered by their first node.
struct Groups {
  std::vector<int> of_node;
  int count = 0;
};

Groups group_nodes(const Topology& topology, const auto& joins) {
  Groups groups{std::vector<int>(topology.nodes().size(), -1)};
  for (NodeId first = 0; first < groups.of_node.size(); ++first) {
    if (groups.of_node[first] >= 0) continue;
    groups.of_node[first] = groups.count;
    for (std::vector<NodeId> open = {first}; !open.empty();) {
      const NodeId node = open.back();
      open.pop_back();
      for (const LinkId id : topology.links_of(node)) {
        const Link& link = topology.link(id);
        if (groups.of_node[link.to] >= 0 || !joins(link)) continue;
        groups.of_node[link.to] = groups.count;
        open.push_back(link.to);
      }
    }
    ++groups.count;
  }
  return groups;
}

std::vector<PartitionId> metis(const Topology& topology, const Groups& groups, std::span<const double> loads,
                               std::span<const double> capacities) {
  std::vector<std::map<int, int>> links(groups.count);
  for (const Link& link : topology.links()) {
    const int from = groups.of_node[link.from], to = groups.of_node[link.to];
    if (from != to) ++links[from][to];
  }
  const double load = std::reduce(loads.begin(), loads.end());
  std::vector<int> first_edges = {0}, edges, edge_weights, weights, owners(groups.count);
  for (int group = 0; group < groups.count; ++group) {
    for (const auto& [to, count] : links[group]) {
      edges.push_back(to);
      edge_weights.push_back(count);
    }
    first_edges.push_back(edges.size());
    weights.push_back(1 + loads[group] / load * kWeightTotal);
  }
  // Scotch turns the shares into integers, so they must be round.
  const double strongest = std::ranges::max(capacities);
  std::vector<double> shares;
  for (const double capacity : capacities) shares.push_back(std::ceil(capacity / strongest * 32));
  const int constraints = 1, parts = capacities.size();
  const double imbalance = 0.03;
  int cut = 0;
  if (METIS_PartGraphKway(&groups.count, &constraints, first_edges.data(), edges.data(), weights.data(),
                          nullptr, edge_weights.data(), &parts, shares.data(), &imbalance, nullptr, &cut,
                          owners.data()) != kMetisOk) {
    throw Error("METIS could not cut the network into {} partitions", parts);
  }
  return {owners.begin(), owners.end()};
}

Owners divide(const Layout& layout, const Groups& groups, std::span<const double> capacities,
              std::span<const double> loads) {
  std::vector<double> group_loads(groups.count);
  for (ElementId id = 0; id < loads.size(); ++id)
    group_loads[groups.of_node[layout.element(id).node]] += loads[id];
  const auto dealt = group_loads.size() <= capacities.size()
                         ? deal(group_loads, capacities)
                         : metis(layout.topology(), groups, group_loads, capacities);
  Owners owners;
  for (const Element& element : layout.elements()) owners.push_back(dealt[groups.of_node[element.node]]);
  return owners;
}

}  // namespace

// A switch goes with one of its hosts, if it has any.
Owners divide_by_hosts(const Layout& layout, std::span<const double> capacities,
                       std::span<const double> loads) {
  const Topology& topology = layout.topology();
  std::vector<PartitionId> of_node = deal(loads.first(topology.hosts()), capacities);
  while (of_node.size() < topology.nodes().size()) of_node.emplace_back(of_node.size() % capacities.size());
  for (const Link& link : topology.links()) {
    if (link.from < topology.hosts() && link.to >= topology.hosts()) of_node[link.to] = of_node[link.from];
  }
  Owners owners;
  for (const Element& element : layout.elements()) owners.push_back(of_node[element.node]);
  return owners;
}

// METIS knows nothing of latency, so each candidate forbids it to cut the links below some threshold.
std::vector<Owners> divide_graph(const Layout& layout, std::span<const double> capacities,
                                 std::span<const double> loads) {
  const Topology& topology = layout.topology();
  std::set<Duration> distinct;
  for (const Link& link : topology.links()) distinct.insert(link.latency);
  const std::vector<Duration> latencies(distinct.begin(), distinct.end());
  const size_t thresholds = std::min(latencies.size(), kThresholdsMax);

  std::vector<Owners> candidates;
  for (const bool whole_racks : {true, false}) {
    for (size_t i = thresholds; i-- > 0;) {
      const Duration threshold = latencies[i * (latencies.size() - 1) / std::max<size_t>(1, thresholds - 1)];
      const Groups groups = group_nodes(topology, [&](const Link& link) {
        return link.latency < threshold || (whole_racks && std::min(link.from, link.to) < topology.hosts());
      });
      const bool finest = i == 0 && !whole_racks;
      if (finest || groups.count >= std::ssize(capacities))
        candidates.push_back(divide(layout, groups, capacities, loads));
    }
  }
  return candidates;
}

}  // namespace slowlight::placement
