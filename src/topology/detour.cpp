#include "topology/detour.hpp"

#include <algorithm>
#include <queue>
#include <utility>

namespace slowlight {

Detour::Detour(const Topology& topology, std::span<const LinkId> down, NicId destination)
    : topology_(topology), down_(down), destination_(destination) {
  find_farther();
}

bool Detour::is_down(LinkId link) const { return std::ranges::binary_search(down_, link); }

// A switch is looked at again whenever one of its own next links stops leading on.
void Detour::find_farther() {
  const NodeId tor = topology_.uplink(destination_).to;
  std::vector<LinkId> lost(down_.begin(), down_.end());
  while (!lost.empty()) {
    const LinkId link = lost.back();
    lost.pop_back();
    const NodeId at = topology_.link(link).from;
    if (at < topology_.hosts() || at == tor) continue;
    const std::span<const LinkId> ways = topology_.next_links(at, destination_);
    if (!std::ranges::binary_search(ways, link) ||
        std::ranges::any_of(ways, [&](LinkId way) { return leads_on(way); }))
      continue;
    if (!farther_.emplace(at, kNowhere).second) continue;
    for (const LinkId out : topology_.links_of(at)) lost.push_back(topology_.link(out).reverse);
  }
}

// Dijkstra's algorithm among the farther switches, from their neighbours that kept a path.
void Detour::measure_farther() {
  using Reach = std::pair<uint32_t, NodeId>;
  std::priority_queue<Reach, std::vector<Reach>, std::greater<>> reached;
  for (const auto& [at, unknown] : farther_) {
    uint32_t least = kNowhere;
    for (const LinkId out : topology_.links_of(at)) {
      const NodeId next = topology_.link(out).to;
      if (next >= topology_.hosts() && leads_on(out)) least = std::min(least, hops_from(next) + 1);
    }
    if (least != kNowhere) reached.emplace(least, at);
  }
  while (!reached.empty()) {
    const auto [hops, at] = reached.top();
    reached.pop();
    if (farther_[at] != kNowhere) continue;
    farther_[at] = hops;
    for (const LinkId out : topology_.links_of(at)) {
      const Link& link = topology_.link(out);
      if (farther_.contains(link.to) && !is_down(link.reverse)) reached.emplace(hops + 1, link.to);
    }
  }
}

uint32_t Detour::hops_from(NodeId at) const {
  if (const auto found = farther_.find(at); found != farther_.end()) return found->second;
  return topology_.hops(at, destination_);
}

std::span<const LinkId> Detour::next_links(NodeId at, std::vector<LinkId>& room) {
  room.clear();
  if (const auto found = farther_.find(at); found != farther_.end()) {
    if (!std::exchange(is_measured_, true)) measure_farther();
    for (const LinkId out : topology_.links_of(at)) {
      const NodeId next = topology_.link(out).to;
      if (next >= topology_.hosts() && !is_down(out) && hops_from(next) == found->second - 1)
        room.push_back(out);
    }
    return room;
  }
  const std::span<const LinkId> ways = topology_.next_links(at, destination_);
  if (ways.empty()) return ways;
  const auto failed = std::ranges::lower_bound(down_, ways.front());
  if (farther_.empty() && (failed == down_.end() || *failed > ways.back())) return ways;
  std::ranges::copy_if(ways, std::back_inserter(room), [&](LinkId way) { return leads_on(way); });
  return room;
}

}  // namespace slowlight
