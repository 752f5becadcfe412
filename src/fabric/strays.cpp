#include "fabric/strays.hpp"

#include "fabric/clos.hpp"

namespace slowlight {

Strays::Strays(const Topology& topology, const FaultPlan& faults, uint32_t period)
    : topology_(topology), period_(period), avoided_(faults.avoided_in(period)), detours_(topology.racks()) {
  for (LinkId uplink = 0; uplink < topology.first_switch_port(); ++uplink) {
    const NicId nic = topology.nic_on(uplink);
    std::optional<Detour>& detour = detours_[topology.rack_of(nic)];
    if (detour) continue;
    detour.emplace(topology, avoided_, nic);
    for (uint32_t rack = 0; rack < topology.racks() && detour->size() != 0 && !can_begin_; ++rack)
      can_begin_ = takes_longer_path(topology.tor(rack), *detour);
  }
}

bool Strays::takes_longer_path(NodeId node, Detour& detour) {
  return detour.is_farther(node) && !detour.next_links(node, room_).empty();
}

bool Strays::includes(LinkId link, NicId destination) {
  const NodeId next = topology_.link(link).to;
  if (topology_.node(next).tier <= Tier::kTor ||
      topology_.node(next).island != topology_.island_of(destination))
    return false;
  return takes_longer_path(next, detours_[topology_.rack_of(destination)].value()) ||
         (!rises(topology_, link) && rises(topology_, topology_.next_links(next, destination).front()));
}

}  // namespace slowlight
