#include "fabric/router.hpp"

#include "fabric/promiser.hpp"

namespace slowlight {

TreeRoute::TreeRoute(const Network& network, ElementId id) {
  if (!network.topology.fat_tree()) return;
  const Element& element = network.form->element(id);
  const Node& node = network.topology.node(element.node);
  const uint32_t ports_before = element.first_port - node.first_link;
  if (ports_before < node.down_links) {
    const Layout::NicRange all = network.layout.nics_below(element.node);
    const FatTree& tree = *network.topology.fat_tree();
    if ((node.tier == Tier::kTor && tree.wiring == Wiring::kRack) ||
        (node.tier == Tier::kAggregation && tree.wiring == Wiring::kRails)) {
      host_ports = tree.host_nics;
      index_mask = UINT16_MAX;
    }
    const uint32_t hosts = all.count * host_ports / node.down_links;
    first_up = std::min(node.down_links, element.port_count);
    below = {NicId{all.first.number + ports_before / host_ports * hosts}, first_up / host_ports * hosts,
             all.mask};
    port_hosts = NicDivisor(hosts);
  }
  up_ports = element.port_count - first_up;
}

inline std::span<const LinkId> Router::usual_candidates(const Packet& packet) const {
  const Topology& topology = network_.topology;
  if (!topology.fat_tree()) return topology.next_links(node_, packet.destination);
  return tree_.is_below(packet.destination) ? links_.subspan(tree_.down_port(packet.destination), 1)
                                            : links_.subspan(tree_.first_up);
}

void Router::require_own(std::span<const LinkId> links, const Packet& packet) const {
  const auto is_own = [&](LinkId link) { return network_.form->sender(link) == id_; };
  if (period_.number != 0 && network_.is_promising(id_) && !std::ranges::all_of(links, is_own))
    throw BrokenSwitchPromise(network_.topology.name(node_), "got a packet on a detour",
                              packet.time + Duration{1});
}

uint32_t Router::route_by_policy(Packet& packet, Workspace& workspace) {
  const std::span<const LinkId> links =
      period_.number == 0 ? usual_candidates(packet) : present_candidates(packet, workspace);
  if (links.empty()) return kNoPort;
  if (own_ != nullptr && own_->routes(packet, links)) return own_->route(packet, links, workspace);
  // A flowlet goes on while a fault leaves it only one of its ports.
  if (links.size() == 1 && (period_.number == 0 || usual_candidates(packet).size() <= 1))
    return links.front() - first_port_;
  if (tier_.flowlet_gap == Duration{}) return choose(packet, links) - first_port_;

  const auto [entry, is_new] =
      flowlets_[usual_candidates(packet).front() - first_port_].try_emplace(packet.flow);
  Flowlet& flowlet = entry->second;
  if (is_new || packet.time - flowlet.last >= tier_.flowlet_gap ||
      !std::ranges::binary_search(links, flowlet.link))
    flowlet.link = choose(packet, links);
  flowlet.last = packet.time;
  return flowlet.link - first_port_;
}

LinkId Router::choose(const Packet& packet, std::span<const LinkId> links) const {
  const uint32_t drawn = draw(tier_, salt_, packet, links.size());
  if (tier_.routing != Routing::kAdaptive) return links[drawn];
  // A gap that back-to-back packets reach makes each of them a flowlet.
  const bool is_for_flowlet =
      tier_.flowlet_gap != Duration{} &&
      tier_.flowlet_gap > network_.topology.uplink(packet.source).rate.serialization(packet.bytes);
  return is_for_flowlet ? least_loaded(packet, links, drawn) : any_short(packet, links);
}

// A random one of the ports with room whose queue is within a drawn slack of the shortest. The very shortest
// would always be the one that has just sent this flow's last packet, and the flow would stay on one path.
LinkId Router::any_short(const Packet& packet, std::span<const LinkId> links) const {
  const auto load = [&](LinkId link) {
    return std::pair(!admission_.has_room(packet, link - first_port_),
                     uint64_t{ports_[link - first_port_].queued_bytes});
  };
  auto most = load(std::ranges::min(links, {}, load));
  if (!most.first) most.second += draws::slack(salt_, packet.id(), packet.bytes);
  const auto is_short = [&](LinkId link) { return load(link) <= most; };
  const uint32_t drawn = draws::pick(draws::path(salt_, packet.id()), std::ranges::count_if(links, is_short));
  return *std::ranges::find_if(
      links, [&, seen = 0U](LinkId link) mutable { return is_short(link) && seen++ == drawn; });
}

// A port with room, then the shortest queue, then the one free soonest, then the first from the drawn one on.
LinkId Router::least_loaded(const Packet& packet, std::span<const LinkId> links, uint32_t drawn) const {
  const auto load = [&](LinkId link) {
    const SwitchPort& port = ports_[link - first_port_];
    return std::tuple(!admission_.has_room(packet, link - first_port_), uint64_t{port.queued_bytes},
                      std::max(port.busy_until, packet.time));
  };
  LinkId best = links[drawn];
  auto best_load = load(best);
  for (const std::span<const LinkId> part : {links.subspan(drawn + 1), links.first(drawn)}) {
    for (const LinkId link : part) {
      if (load(link) < best_load) best_load = load(best = link);
    }
  }
  return best;
}

}  // namespace slowlight
