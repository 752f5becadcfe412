#include "topology/topology.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <numeric>
#include <utility>

#include "base/check.hpp"
#include "base/id_format.hpp"

namespace slowlight {

Topology::Topology(const TopologySettings& settings)
    : hosts_(settings.hosts()),
      host_nics_(settings.host_nics()),
      mtu_(settings.mtu),
      internal_rate_(settings.internal_rate),
      fat_tree_(settings.fat_tree) {
  connect(fat_tree_ ? graph_of(*fat_tree_) : settings.graph);
  assign_tiers();
  find_islands();
  if (fat_tree_) {
    place_in_tree(*fat_tree_);
  } else {
    routes_ = std::make_shared<Routes>(racks());
  }
}

void Topology::connect(const Graph& graph) {
  switch_names_ = graph.switches;
  for (uint32_t i = 0; i < switch_names_.size(); ++i) switch_by_name_.emplace(switch_names_[i], hosts_ + i);

  nodes_.resize(hosts_ + switch_names_.size());
  for (const Cable& cable : graph.cables) {
    ++nodes_.at(cable.a).link_count;
    ++nodes_.at(cable.b).link_count;
  }
  IdTable<NodeId, uint32_t> free_link;
  LinkId links = 0;
  for (Node& node : nodes_) {
    free_link.push_back(node.first_link = links);
    links += node.link_count;
  }
  links_.resize(links);
  for (const auto& [a, b, medium, loss] : graph.cables) {
    const LinkId out{free_link[a]++};
    const LinkId back{free_link[b]++};
    cable_links_.push_back(out);
    links_[out] = {a, b, back, medium.rate, medium.latency};
    links_[back] = {b, a, out, medium.rate, medium.latency};
    if (std::min(a, b) >= hosts_)
      switch_link_latency_min_ = std::min(switch_link_latency_min_, medium.latency);
  }
  for (const Link& link : links_) link_ends_.push_back(link.to);
  link_ids_.resize(links);
  std::iota(link_ids_.begin(), link_ids_.end(), 0);
}

void Topology::assign_tiers() {
  for (NodeId id{hosts_}; id < nodes_.size(); ++id) nodes_[id].tier = Tier::kCore;
  for (LinkId id = 0; id < first_switch_port(); ++id) {
    const Link& link = links_[id];
    CHECK(nodes_[link.from].link_count == host_nics_ && link.to >= hosts_);
    Node& tor = nodes_[link.to];
    if (tor.tier != Tier::kTor) {
      tor.tier = Tier::kTor;
      tor.rack = racks();
      tors_.push_back(link.to);
    }
    if (id % host_nics_ == 0) nodes_[link.from].rack = tor.rack;
  }
  for (const Link& link : links_) {
    Tier& tier = nodes_[link.to].tier;
    if (nodes_[link.from].tier == Tier::kTor && tier == Tier::kCore) tier = Tier::kAggregation;
  }
}

void Topology::find_islands() {
  for (NodeId first{hosts_}; first < nodes_.size(); ++first) {
    if (nodes_[first].island != kNowhere) continue;
    nodes_[first].island = islands();
    for (std::vector<NodeId> open{first}; !open.empty();) {
      const NodeId at = open.back();
      open.pop_back();
      for (const LinkId link : links_of(at)) {
        const NodeId to = link_ends_[link];
        if (to >= hosts_ && std::exchange(nodes_[to].island, islands()) == kNowhere) open.push_back(to);
      }
    }
    island_indices_.push_back(0);
  }
  for (LinkId link = 0; link < first_switch_port(); ++link)
    island_indices_[island_of(nic_on(link))] |= 1 << index_of(nic_on(link));
}

void Topology::place_in_tree(const FatTree& tree) {
  const NodeId first_aggregation{hosts_ + racks()};
  const NodeId first_core = first_aggregation + tree.pods * tree.planes();
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    Node& node = nodes_[id];
    if (id < first_aggregation) {
      node.pod = node.rack / (tree.racks_per_pod * tree.rack_switches());
      node.down_links = id < hosts_ ? 0 : tree.tor_down_links();
    } else if (id < first_core) {
      node.pod = (id - first_aggregation) / tree.planes();
      node.plane = (id - first_aggregation) % tree.planes();
      node.down_links = tree.aggregation_down_links();
    } else {
      node.plane = (id - first_core) / (tree.pod_uplinks / tree.rack_uplinks);
      node.down_links = tree.pods;
    }
  }
}

std::string Topology::name(NodeId id) const {
  return id < hosts_ ? fmt::format("h{}", id) : switch_names_.at(id - hosts_);
}

std::string Topology::nic_name(NicId nic) const {
  return host_nics_ == 1 ? fmt::format("h{}", host_of(nic))
                         : fmt::format("h{}.eth{}", host_of(nic), index_of(nic));
}

std::optional<NodeId> Topology::find(std::string_view name) const {
  if (auto found = switch_by_name_.find(std::string(name)); found != switch_by_name_.end())
    return found->second;
  if (!name.starts_with('h')) return {};
  uint32_t host = 0;
  const auto [end, error] = std::from_chars(name.begin() + 1, name.end(), host);
  if (error != std::errc{} || end != name.end() || host >= hosts_) return {};
  return node_of(HostId{host});
}

std::string Topology::link_name(LinkId id) const {
  const Link& link = links_[id];
  const auto parallel = std::count_if(&links_[nodes_[link.from].first_link], &link,
                                      [&](const Link& earlier) { return earlier.to == link.to; });
  const std::string ends = name(link.from) + '>' + name(link.to);
  return parallel == 0 ? ends : fmt::format("{}#{}", ends, parallel + 1);
}

std::vector<LinkId> Topology::links_between(NodeId from, NodeId to) const {
  std::vector<LinkId> found;
  for (LinkId id : links_of(from)) {
    if (links_[id].to == to) found.push_back(id);
  }
  return found;
}

std::vector<std::pair<NodeId, uint32_t>> Topology::switches_around(NodeId centre) const {
  std::vector<std::pair<NodeId, uint32_t>> reached{{centre, 0}};
  std::vector<char> is_reached(nodes_.size());
  std::fill_n(is_reached.begin(), hosts_, 1);
  is_reached[centre] = 1;
  for (size_t next = 0; next < reached.size(); ++next) {
    const auto [at, hops] = reached[next];
    for (const NodeId to : std::span(link_ends_).subspan(nodes_[at].first_link, nodes_[at].link_count)) {
      if (std::exchange(is_reached[to], 1) == 0) reached.emplace_back(to, hops + 1);
    }
  }
  return reached;
}

Duration Topology::transfer_time_min(NicId source, NicId destination, uint64_t bytes) const {
  if (host_of(source) == host_of(destination)) return transfer_time(internal_rate_, bytes);
  const Link& first = uplink(source);
  const Link& last = uplink(destination);
  Duration latency = first.latency + last.latency;
  // Any detour in a tree crosses the same tiers and more. In a graph it may take shorter links.
  if (!fat_tree_) {
    walk(first.to, destination, [&](const Link& link) {
      if (link.to >= hosts_) latency += switch_link_latency_min_;
    });
  } else if (first.to != last.to && nodes_[first.to].island == nodes_[last.to].island) {
    latency += 2 * fat_tree_->aggregation.latency;
    if (nodes_[first.to].pod != nodes_[last.to].pod) latency += 2 * fat_tree_->core.latency;
  }
  return latency + transfer_time(std::min(first.rate, last.rate), bytes);
}

Duration transfer_time(Rate rate, uint64_t bytes) {
  const __uint128_t time_ps = __uint128_t{bytes} * 8'000'000'000'000 / rate.bits_per_second;
  return Duration{static_cast<int64_t>(std::min<__uint128_t>(time_ps, to_ps(kNever)))};
}

}  // namespace slowlight
