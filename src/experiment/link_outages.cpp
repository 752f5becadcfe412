#include "experiment/link_outages.hpp"

#include <algorithm>

namespace slowlight {

LinkOutages::LinkOutages(const std::vector<Fault>& faults, const Topology& topology)
    : changes_(topology.links().size()) {
  std::vector<std::tuple<LinkId, VirtualTime, VirtualTime>> outages;
  for (const Fault& fault : faults) {
    if (!fault.reroutes()) continue;
    for (const LinkId id : fault.links) {
      if (const Link& link = topology.link(id); std::min(link.from, link.to) >= topology.hosts())
        outages.emplace_back(id, fault.from + fault.reroute, fault.until + fault.reroute);
    }
  }
  std::ranges::sort(outages);
  for (const auto& [link, from, until] : outages) {
    std::vector<VirtualTime>& changes = changes_[link];
    if (changes.empty()) failing_.push_back(link);
    if (changes.empty() || changes.back() < from) changes.insert(changes.end(), {from, until});
    changes.back() = std::max(changes.back(), until);
  }
}

LinkOutages::State LinkOutages::state(LinkId link, VirtualTime time) const {
  const std::vector<VirtualTime>& changes = changes_[link];
  const auto next = std::ranges::upper_bound(changes, time);
  return {(next - changes.begin()) % 2 == 1, next == changes.end() ? kNever : std::min(*next, kNever)};
}

std::vector<LinkId> LinkOutages::down_at(VirtualTime time) const {
  std::vector<LinkId> down;
  std::ranges::copy_if(failing_, std::back_inserter(down),
                       [&](LinkId link) { return state(link, time).is_down; });
  return down;
}

}  // namespace slowlight
