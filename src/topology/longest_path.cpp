#include "topology/longest_path.hpp"

#include <algorithm>
#include <utility>

namespace slowlight {

// A breadth-first search from 64 racks at a time, with a bit for each.
uint32_t most_switches_on_a_path(const Topology& topology, std::span<const LinkId> down) {
  constexpr uint32_t kRacksAtOnce = 64;
  std::vector<bool> is_down(topology.links().size());
  for (const LinkId link : down) is_down[link] = true;
  uint32_t most = 1;
  for (uint32_t first = 0; first < topology.racks(); first += kRacksAtOnce) {
    std::vector<uint64_t> seen(topology.nodes().size()), arriving(seen.size());
    std::vector<std::pair<NodeId, uint64_t>> front;
    for (uint32_t rack = first; rack < std::min(first + kRacksAtOnce, topology.racks()); ++rack)
      front.emplace_back(topology.tor(rack), seen[topology.tor(rack)] = uint64_t{1} << (rack - first));
    for (uint32_t switches = 2; !front.empty(); ++switches) {
      std::vector<NodeId> reached;
      for (const auto& [at, racks] : front) {
        for (const LinkId link : topology.links_of(at)) {
          const NodeId to = topology.link(link).to;
          const uint64_t news = racks & ~seen[to];
          if (to < topology.hosts() || is_down[link] || news == 0) continue;
          if (arriving[to] == 0) reached.push_back(to);
          arriving[to] |= news;
          seen[to] |= news;
          if (topology.node(to).rack != kNowhere) most = std::max(most, switches);
        }
      }
      front.clear();
      for (const NodeId at : reached) front.emplace_back(at, std::exchange(arriving[at], 0));
    }
  }
  return most;
}

}  // namespace slowlight
