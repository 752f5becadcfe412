#include "experiment/path_survey.hpp"

#include <algorithm>

namespace slowlight {

PathSurveyor::PathSurveyor(const Topology& topology, const SwitchSettings& switches,
                           std::span<const std::vector<LinkId>> outages, Spreads spreads)
    : topology_(topology),
      switches_(switches),
      outages_(outages),
      spreads_(std::move(spreads)),
      usual_(topology.racks()),
      max_flow_(topology) {
  for (LinkId link = 0; link < topology.first_switch_port(); ++link)
    fastest_nic_ = std::max(fastest_nic_, topology.link(link).rate);
}

size_t PathSurveyor::bytes_kept() const {
  constexpr size_t kJoinBytes = 500;  // about, with the kind that it may add
  return table_entries_ * sizeof(uint32_t) + kinds_.joins() * kJoinBytes;
}

void PathSurveyor::prepare(Toward& routes, NicId destination, std::span<const LinkId> down) {
  if (!routes.kinds.empty()) return;
  routes = {destination, std::vector(topology_.nodes().size() - topology_.hosts(), kNowhere), down};
  routes.kinds[index_of(topology_.uplink(destination).to)] = PathKinds::kArrived;
  if (!down.empty()) count_hops(routes);
  table_entries_ += routes.kinds.size() + routes.hops.size();
}

void PathSurveyor::count_hops(Toward& routes) const {
  routes.hops.assign(routes.kinds.size(), kNowhere);
  std::vector<NodeId> queue{topology_.uplink(routes.destination).to};
  routes.hops[index_of(queue[0])] = 0;
  for (size_t i = 0; i < queue.size(); ++i) {
    for (const LinkId id : topology_.links_of(queue[i])) {
      const Link& link = topology_.link(id);
      if (link.to < topology_.hosts() || routes.hops[index_of(link.to)] != kNowhere ||
          std::ranges::binary_search(routes.down, link.reverse))
        continue;
      routes.hops[index_of(link.to)] = routes.hops[index_of(link.from)] + 1;
      queue.push_back(link.to);
    }
  }
}

std::span<const LinkId> PathSurveyor::next_links(const Toward& routes, NodeId at) {
  if (routes.down.empty()) return topology_.next_links(at, routes.destination);
  detour_links_.clear();
  for (const LinkId id : topology_.links_of(at)) {
    const NodeId next = topology_.link(id).to;
    if (next >= topology_.hosts() && routes.hops[index_of(next)] == routes.hops[index_of(at)] - 1 &&
        !std::ranges::binary_search(routes.down, id))
      detour_links_.push_back(id);
  }
  return detour_links_;
}

// A switch waits in `pending_` until all that follow it are known.
const Paths& PathSurveyor::paths_from(Toward& routes, NodeId from) {
  for (pending_.assign(1, from); !pending_.empty();) {
    const NodeId at = pending_.back();
    if (routes.kinds[index_of(at)] != kNowhere) {
      pending_.pop_back();
      continue;
    }
    const std::span<const LinkId> links = next_links(routes, at);
    branches_.clear();
    for (const LinkId id : links) {
      const Link& link = topology_.link(id);
      const PathKinds::Kind onward = routes.kinds[index_of(link.to)];
      const Duration latency = link.latency + switches_.latency_of(topology_.node(link.to).tier);
      if (onward == kNowhere) {
        pending_.push_back(link.to);
      } else if (!branches_.empty() &&
                 branches_.back() == PathKinds::Branch{link.rate, latency, onward, branches_.back().links}) {
        ++branches_.back().links;
      } else {
        branches_.push_back({link.rate, latency, onward});
      }
    }
    if (pending_.back() != at) continue;
    const bool spreads = links.size() > 1 && (!spreads_ || spreads_(at));
    routes.kinds[index_of(at)] = kinds_.join(branches_, spreads);
  }
  return kinds_[routes.kinds[index_of(from)]];
}

PathSurvey PathSurveyor::survey(Toward& routes, NodeId from) {
  const Paths& paths = paths_from(routes, from);
  if (!paths.spread) return {paths.quickest};
  const Rate widest = std::ranges::max_element(paths.quickest, {}, &PathCost::slowest)->slowest;
  const Rate enough = std::min(fastest_nic_, Rate{paths.rate_max});
  const auto exits_of = [&](NodeId at) {
    return MaxFlow::Exits{next_links(routes, at), kinds_[routes.kinds[index_of(at)]].rate_max};
  };
  const NodeId to = topology_.uplink(routes.destination).to;
  PathSurvey found{paths.quickest, widest >= enough ? widest : max_flow_.between(from, to, enough, exits_of)};
  const Rate all = std::min(*found.spread_rate, enough);
  const Duration least = std::ranges::min_element(paths.quickest, {}, &PathCost::latency)->latency;
  const auto suffices = [&](const PathCost& path) { return path.latency == least && path.slowest >= all; };
  if (least == paths.latency_max || std::ranges::any_of(paths.quickest, suffices)) return found;
  found.steps = max_flow_.by_latency(from, to, all, exits_of, [&](const Link& link) {
    return link.latency + switches_.latency_of(topology_.node(link.to).tier);
  });
  return found;
}

PathSurvey PathSurveyor::survey(NicId source, NicId destination) {
  Toward& routes = usual_[topology_.rack_of(destination)];
  prepare(routes, destination, {});
  return survey(routes, topology_.uplink(source).to);
}

bool PathSurveyor::has_usual_path(NodeId from, NicId destination, std::span<const LinkId> down) const {
  const auto is_down = [&](LinkId id) { return std::ranges::binary_search(down, id); };
  std::vector<bool> is_dead_end;
  for (NodeId at = from; at != topology_.uplink(destination).to;) {
    const std::span<const LinkId> links = topology_.next_links(at, destination);
    const auto open = std::ranges::find_if(links, [&](LinkId id) {
      return (is_dead_end.empty() || !is_dead_end[index_of(topology_.link(id).to)]) && !is_down(id);
    });
    if (open != links.end()) {
      at = topology_.link(*open).to;
      continue;
    }
    if (at == from) return false;
    is_dead_end.resize(topology_.nodes().size() - topology_.hosts());
    is_dead_end[index_of(at)] = true;
    at = from;
  }
  return true;
}

std::optional<PathSurvey> PathSurveyor::survey_detours(NicId source, NicId destination, size_t outage) {
  const NodeId from = topology_.uplink(source).to;
  if (has_usual_path(from, destination, outages_[outage])) return {};
  Toward& routes = detours_[{outage, topology_.rack_of(destination)}];
  prepare(routes, destination, outages_[outage]);
  if (routes.hops[index_of(from)] == kNowhere) return {};
  return survey(routes, from);
}

IdTable<NodeId, LongestPaths> survey_longest(const Topology& topology, const SwitchSettings& switches,
                                             NicId nic, uint32_t short_ip_bytes) {
  const auto crossing = [&](const Link& link, uint32_t ip_bytes) {
    return link_crossing(topology, switches, link, ip_bytes);
  };
  IdTable<NodeId, LongestPaths> paths(topology.nodes().size());
  for (const auto& [at, hops] : topology.switches_around(topology.uplink(nic).to)) {
    if (hops == 0) continue;
    LongestPaths& own = paths[at];
    own.links = hops;
    for (const LinkId id : topology.next_links(at, nic)) {
      const Link& link = topology.link(id);
      const LongestPaths& next = paths[link.to];
      own.out = std::max(own.out, next.out + crossing(topology.link(link.reverse), topology.mtu()));
      const Duration back = next.back + crossing(link, topology.mtu());
      if (back <= own.back) continue;
      own.back = back;
      own.short_back = next.short_back + crossing(link, short_ip_bytes);
    }
  }
  return paths;
}

}  // namespace slowlight
