// The shortest paths to one rack while some links are down, kept as their difference from the topology's own.
//
// A failure moves few switches farther from a rack, and most often none. So a detour is found by working back
// from the failed links, and costs what they change rather than the size of the network.
#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "topology/topology.hpp"

namespace slowlight {

class Detour {
 public:
  // `down` is ascending. Hosts' links play no part. Any host of the rack stands for it. The arguments outlive
  // the detour.
  Detour(const Topology& topology, std::span<const LinkId> down, NicId destination);

  // The links out of switch `at` on paths of fewest hops, ascending, and none if there is no path. `at` is
  // not the rack's ToR. They may lie in `room`.
  std::span<const LinkId> next_links(NodeId at, std::vector<LinkId>& room);

  // Whether the switch has lost all its shortest paths.
  bool is_farther(NodeId at) const { return farther_.contains(at); }

  bool is_down(LinkId link) const;

  // How many switches it keeps an entry for.
  size_t size() const { return farther_.size(); }

 private:
  void find_farther();
  void measure_farther();
  bool leads_on(LinkId link) const { return !is_down(link) && !farther_.contains(topology_.link(link).to); }
  uint32_t hops_from(NodeId at) const;

  const Topology& topology_;
  std::span<const LinkId> down_;
  NicId destination_;
  bool is_measured_ = false;  // few packets come to a farther switch, so its hops are found when one does
  std::unordered_map<NodeId, uint32_t>
      farther_;  // the hops of those that lost all their paths; kNowhere if cut off
};

}  // namespace slowlight
