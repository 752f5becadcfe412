#include "fabric/clos.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

namespace slowlight {
namespace {

// Every part of a top switch has all of its inputs, so a layout grows with the pods times the ports.
constexpr uint32_t kTwoTierPodsMax = 64;

void find_pods(const Topology& topology, Clos& clos) {
  for (NodeId first = 0; first < topology.hosts(); ++first) {
    if (clos.pod_of[first] != kNowhere) continue;
    clos.pod_of[first] = clos.pods;
    for (std::vector<NodeId> open = {first}; !open.empty();) {
      const NodeId node = open.back();
      open.pop_back();
      for (const LinkId link : topology.links_of(node)) {
        const NodeId next = topology.link(link).to;
        if (topology.node(next).tier != clos.top && std::exchange(clos.pod_of[next], clos.pods) == kNowhere)
          open.push_back(next);
      }
    }
    ++clos.pods;
  }
}

// What each of a switch's down links leads to: a pod from a core, and otherwise a node.
std::vector<uint32_t> targets_below(const Topology& topology, const Clos& clos, NodeId node) {
  const Tier tier = topology.node(node).tier;
  std::vector<uint32_t> targets;
  for (const LinkId link : topology.links_of(node)) {
    const NodeId next = topology.link(link).to;
    if (topology.node(next).tier < tier)
      targets.push_back(tier == Tier::kCore ? clos.pod_of[next] : uint32_t{next});
  }
  return targets;
}

size_t count_distinct(const std::vector<uint32_t>& values) {
  return std::set(values.begin(), values.end()).size();
}

bool reaches_all_below(const Topology& topology, const Clos& clos) {
  const auto home_of = [&](NodeId node) {
    return std::pair(topology.node(node).island, clos.top == Tier::kCore ? clos.pod_of[node] : kNowhere);
  };
  std::map<std::pair<uint32_t, uint32_t>, size_t> tors;
  for (uint32_t rack = 0; rack < topology.racks(); ++rack) ++tors[home_of(topology.tor(rack))];
  for (NodeId id{topology.hosts()}; id < topology.nodes().size(); ++id) {
    const Node& node = topology.node(id);
    std::vector<uint32_t> pods;
    for (const LinkId link : topology.links_of(id)) pods.push_back(clos.pod_of[topology.link(link).to]);
    // The tier below the top has links into its own pod and out of it.
    const int depth = static_cast<int>(clos.top) - static_cast<int>(node.tier);
    if (depth <= 1 && count_distinct(pods) != (depth == 0 ? clos.pods : 2)) return false;
    if (node.tier == Tier::kAggregation &&
        count_distinct(targets_below(topology, clos, id)) != tors[home_of(id)])
      return false;
  }
  return true;
}

}  // namespace

std::optional<Clos> find_clos(const Topology& topology) {
  const auto is_level = [&](const Link& link) {
    return topology.node(link.from).tier == topology.node(link.to).tier;
  };
  const Tier top = std::ranges::max(topology.nodes(), {}, &Node::tier).tier;
  if (top <= Tier::kTor || std::ranges::any_of(topology.links(), is_level)) return std::nullopt;
  Clos clos{.top = top, .pods = 0};
  clos.pod_of.assign(topology.nodes().size(), kNowhere);
  find_pods(topology, clos);
  if (clos.pods == 1 || !reaches_all_below(topology, clos)) return std::nullopt;
  if (top == Tier::kAggregation && clos.pods > kTwoTierPodsMax) {
    for (uint32_t& pod : clos.pod_of) pod = pod == kNowhere ? pod : pod * kTwoTierPodsMax / clos.pods;
    clos.pods = kTwoTierPodsMax;
  }
  return clos;
}

Clos pods_of_fat_tree(const Topology& topology) {
  Clos clos{.pods = topology.fat_tree().value().pods};
  for (const Node& node : topology.nodes()) clos.pod_of.push_back(node.pod);
  return clos;
}

}  // namespace slowlight
