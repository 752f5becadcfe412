// The network as nodes and directed links, with shortest-path multipath routing. Immutable, so threads share
// it.
//
// Nodes are the hosts and then the switches. A node's links are contiguous, and a host has one for each NIC.
// In a fat tree the switches are the ToRs, the aggregation switches pod by pod, and the
// cores; each lists its down links first, in order. A fat tree routes by arithmetic and needs no table.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/id_table.hpp"
#include "topology/routes.hpp"
#include "topology/settings.hpp"

namespace slowlight {

// In a graph this is the distance from the nearest host: 0, 1, 2, and 3 or more.
enum class Tier : uint8_t { kHost, kTor, kAggregation, kCore };

inline constexpr uint32_t kNowhere = UINT32_MAX;

struct Node {
  LinkId first_link = 0;
  uint32_t link_count = 0;
  uint32_t rack = kNowhere;    // of a ToR or of a host's first NIC; see Topology::tor()
  uint32_t island = kNowhere;  // of a switch: the same for all that links between switches join
  Tier tier = Tier::kHost;

  // These are set in a fat tree only.
  uint32_t down_links = 0;
  uint32_t pod = kNowhere;    // of all but a core
  uint32_t plane = kNowhere;  // of an aggregation switch or a core
};

struct Link {
  NodeId from = 0, to = 0;
  LinkId reverse = 0;  // the other direction of the same cable
  Rate rate;
  Duration latency{};
};

class Topology {
 public:
  explicit Topology(const TopologySettings& settings);

  uint32_t hosts() const { return hosts_; }
  uint32_t host_nics() const { return host_nics_; }
  uint32_t nics() const { return hosts_ * host_nics_; }
  bool has(NicId nic) const { return host_of(nic) < hosts_ && index_of(nic) < host_nics_; }
  bool can_send(NicId source) const { return has(source) || source.number < nodes_.size(); }  // or a switch
  uint32_t racks() const { return static_cast<uint32_t>(tors_.size()); }
  uint32_t mtu() const { return mtu_; }
  Rate internal_rate() const { return internal_rate_; }
  const std::optional<FatTree>& fat_tree() const { return fat_tree_; }

  const IdTable<NodeId, Node>& nodes() const { return nodes_; }
  const IdTable<LinkId, Link>& links() const { return links_; }
  const Node& node(NodeId id) const { return nodes_[id]; }
  const Link& link(LinkId id) const { return links_[id]; }
  const Link& uplink(NicId nic) const { return links_[link_of(nic)]; }

  // The links below this one leave hosts, and so number the NICs.
  LinkId first_switch_port() const { return LinkId{nics()}; }
  LinkId link_of(NicId nic) const { return LinkId{host_of(nic) * host_nics_ + index_of(nic)}; }
  NicId nic_on(LinkId link) const { return nic_of(HostId{link / host_nics_}, link % host_nics_); }

  // Whether the switches have a path between two NICs.
  bool connects(NicId a, NicId b) const { return island_of(a) == island_of(b); }
  uint32_t island_of(NicId nic) const { return nodes_[uplink(nic).to].island; }
  uint32_t islands() const { return island_indices_.size(); }

  // A bit for each index that some NIC has which this one is connected to.
  uint16_t indices_reached(NicId nic) const { return island_indices_[island_of(nic)]; }

  // The ids of the links that leave a node, ascending.
  std::span<const LinkId> links_of(NodeId id) const {
    return run(nodes_[id].first_link, nodes_[id].link_count);
  }

  // Here a rack is a switch with hosts, so each rail of a tree's rack counts as one. In a graph, a rack's
  // hosts need not have consecutive numbers.
  NodeId tor(uint32_t rack) const { return tors_[rack]; }
  uint32_t rack_of(NicId nic) const { return nodes_[uplink(nic).to].rack; }

  // "h7", "tor0", "agg1.3", "core2", or the name that a graph gave.
  std::string name(NodeId id) const;
  std::string nic_name(NicId nic) const;  // "h7.eth1", or "h7" if hosts have one
  std::optional<NodeId> find(std::string_view name) const;

  // "tor0>agg0.1". The second of several parallel links is "tor0>agg0.1#2".
  std::string link_name(LinkId id) const;

  // The link from `a` to `b` of a cable of the settings' graph.
  LinkId link_of_cable(size_t cable) const { return cable_links_[cable]; }

  // Every link from one node to the other.
  std::vector<LinkId> links_between(NodeId from, NodeId to) const;

  // All switches that can be reached from this one, each with its hops, the nearest first.
  std::vector<std::pair<NodeId, uint32_t>> switches_around(NodeId centre) const;

  // The links out of `at` that lie on a path of fewest hops to `destination`, ascending; in a fat tree they
  // are consecutive. `at` is not the destination, and a host sends on the NIC of the destination's index.
  // There are none if no path leads there. For a network with links down, see Detour.
  std::span<const LinkId> next_links(NodeId at, NicId destination) const {
    const Node& here = nodes_[at];
    if (here.tier == Tier::kHost) return run(here.first_link + index_of(destination), 1);
    const Link& last = uplink(destination);
    if (at == last.to) return run(last.reverse, 1);
    const Node& there = nodes_[last.to];
    if (here.island != there.island) return {};
    if (!fat_tree_) return routes_->toward_rack(*this, at - hosts_, there.rack);
    if (here.tier == Tier::kCore) return run(here.first_link + there.pod, 1);
    if (here.tier == Tier::kAggregation && here.pod == there.pod) {
      return run(here.first_link + (there.rack / fat_tree_->trees() - there.pod * here.down_links), 1);
    }
    return run(here.first_link + here.down_links, here.link_count - here.down_links);
  }

  // Visits each Link of the first shortest path from a node to a NIC, as far as there is one.
  void walk(NodeId source, NicId destination, auto visit) const {
    for (NodeId at = source; at != node_of(host_of(destination));) {
      const std::span<const LinkId> ways = next_links(at, destination);
      if (ways.empty()) return;
      const Link& next = links_[ways.front()];
      visit(next);
      at = next.to;
    }
  }

  // How many links the shortest paths from a node to a NIC have.
  uint32_t hops(NodeId from, NicId destination) const {
    uint32_t count = 0;
    walk(from, destination, [&](const Link&) { ++count; });
    return count;
  }

  // No route, even a detour, brings `bytes` of payload from one NIC to the other in less.
  Duration transfer_time_min(NicId source, NicId destination, uint64_t bytes) const;

 private:
  std::span<const LinkId> run(LinkId first, uint32_t count) const {
    return {link_ids_.data() + first, count};
  }
  void connect(const Graph& graph);
  void place_in_tree(const FatTree& tree);
  void assign_tiers();
  void find_islands();

  uint32_t hosts_;
  uint32_t host_nics_;
  uint32_t mtu_;
  Rate internal_rate_;
  std::optional<FatTree> fat_tree_;
  IdTable<NodeId, Node> nodes_;
  IdTable<LinkId, Link> links_;
  std::vector<LinkId> link_ids_;   // 0, 1, 2...: a run of links is a span of it
  std::vector<NodeId> link_ends_;  // each Link::to, close together for searches
  std::vector<LinkId> cable_links_;
  std::vector<NodeId> tors_;
  std::vector<uint16_t> island_indices_;
  std::vector<std::string> switch_names_;
  std::unordered_map<std::string, NodeId> switch_by_name_;
  Duration switch_link_latency_min_ = Duration::max();
  std::shared_ptr<Routes> routes_;  // of a graph
};

// Like Rate::time_for, for any number of bytes. Rounded down, and never beyond kNever.
Duration transfer_time(Rate rate, uint64_t bytes);

}  // namespace slowlight
