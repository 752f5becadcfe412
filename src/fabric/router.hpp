// The policy that chooses a packet's port. See policies.hpp.
#pragma once

#include <cereal/types/unordered_map.hpp>

#include "fabric/admission.hpp"
#include "fabric/draws.hpp"
#include "fabric/own_policy.hpp"
#include "fabric/route_memo.hpp"

namespace slowlight {

// Where a fat tree's switch sends a packet: down to the one port that leads to the host, or up to any.
struct TreeRoute {
  TreeRoute(const Network& network, ElementId id);

  Layout::NicRange below;   // none in an element of up ports
  NicDivisor port_hosts;    // those behind each down port
  uint16_t host_ports = 1;  // the down ports that lead to one host: one, or one for each NIC
  uint16_t index_mask = 0;  // all ones in the second case
  uint32_t first_up = 0, up_ports = 0;

  bool is_below(NicId nic) const { return below.contains(nic); }
  uint32_t down_port(NicId nic) const {
    return port_hosts.divide(below.place_of(nic)) * host_ports + (index_of(nic) & index_mask);
  }

  // Without a branch, since half of all packets go up. `drawn` is one of the up ports.
  uint32_t port(NicId nic, uint32_t drawn) const {
    const uint32_t down = -uint32_t{is_below(nic)};
    const uint32_t port = (down_port(nic) & down) | ((first_up + drawn) & ~down);
    return port < first_up + up_ports ? port : kNoPort;
  }
};

class Router : SwitchView {
 public:
  // Without any, a packet's whole way is known in advance: draw() gives one of a switch's equal paths.
  static uint32_t coupling(const TierSettings& tier, PortKinds = {}) {
    return (tier.routing == Routing::kAdaptive || tier.routing == Routing::kOwn) * kComparesPorts |
           (tier.flowlet_gap != Duration{}) * kKeepsFlows;
  }
  static uint32_t draw(const TierSettings& tier, uint64_t salt, const Packet& packet, uint32_t paths) {
    return draws::pick(draws::path(salt, tier.routing == Routing::kEcmp ? packet.flow : packet.id()), paths);
  }

  Router(const SwitchView& view, const Admission& admission, OwnPolicy* own)
      : SwitchView(view), admission_(admission), own_(own) {}

  // Takes up the routes of a time. Returns how long they hold.
  VirtualTime follow_faults(VirtualTime now) {
    if (now < period_.until) [[likely]]
      return period_.until;
    period_ = network_.faults.period_at(now);
    // A part of a switch may still get a packet from a detour, for a port that it does not have. And only
    // the lists know that there is no way to another plane.
    const bool is_as_before = !period_.avoids_any && network_.topology.islands() == 1 &&
                              ports_.size() == network_.topology.links_of(node_).size();
    routes_by_tree_ = (period_.number == 0 || is_as_before) && network_.topology.fat_tree() && only_draws_;
    return period_.until;
  }

  // After follow_faults() for the packet's time.
  uint32_t route(Packet& packet, Workspace& workspace) {
    if (routes_by_tree_) return tree_.port(packet.destination, draw(tier_, salt_, packet, tree_.up_ports));
    if (!only_draws_) return route_by_policy(packet, workspace);
    const std::span<const LinkId> links = present_candidates(packet, workspace);
    return links.empty() ? kNoPort : links[draw(tier_, salt_, packet, links.size())] - first_port_;
  }

  // Whether the routes that it has taken up hold so long; and those, if they are a whole tree's.
  bool holds_until(VirtualTime time) const { return time <= period_.until; }
  const TreeRoute* tree() const { return routes_by_tree_ ? &tree_ : nullptr; }

  void close_epoch(VirtualTime end) {
    for (Flowlets& flowlets : flowlets_)
      std::erase_if(flowlets,
                    [&](const auto& entry) { return end - entry.second.last >= tier_.flowlet_gap; });
  }
  void serialize_port(uint32_t port, auto& archive) {
    if (!flowlets_.empty()) archive(flowlets_[port]);
  }
  bool is_sound(uint32_t port) const {
    return flowlets_.empty() ||
           std::ranges::all_of(flowlets_[port], [](const auto& entry) { return is_time(entry.second.last); });
  }

 private:
  struct Flowlet {
    VirtualTime last;
    LinkId link = 0;

    void serialize(auto& archive) { archive(last, link); }
  };
  using Flowlets = std::unordered_map<uint32_t, Flowlet>;  // by flow

  uint32_t route_by_policy(Packet& packet, Workspace& workspace);
  std::span<const LinkId> present_candidates(const Packet& packet, Workspace& workspace) {
    return memo_.next_links(period_.number, packet.destination, workspace.detours,
                            [&](std::span<const LinkId> links) { require_own(links, packet); });
  }
  void require_own(std::span<const LinkId> links, const Packet& packet) const;
  std::span<const LinkId> usual_candidates(const Packet& packet) const;
  LinkId choose(const Packet& packet, std::span<const LinkId> links) const;
  LinkId least_loaded(const Packet& packet, std::span<const LinkId> links, uint32_t drawn) const;
  LinkId any_short(const Packet& packet, std::span<const LinkId> links) const;

  TreeRoute tree_{network_, id_};
  bool routes_by_tree_ = false;  // in this period
  const bool only_draws_ = coupling(tier_) == 0;
  FaultPlan::Period period_;
  RouteMemo memo_{network_.topology, network_.faults, node_};
  const Admission& admission_;
  OwnPolicy* const own_;                  // or null
  const std::span<const LinkId> links_ =  // by port
      network_.topology.links_of(node_).subspan(first_port_ - network_.topology.node(node_).first_link,
                                                ports_.size());
  // By the first port that a flow could take without faults. Flows that go different ways then share nothing,
  // even if their hashes are equal, and the switch can be split between those ways.
  std::vector<Flowlets> flowlets_{tier_.flowlet_gap != Duration{} ? ports_.size() : 0};
};

}  // namespace slowlight
