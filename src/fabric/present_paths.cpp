#include "fabric/present_paths.hpp"

#include "contract/headers.hpp"
#include "fabric/router.hpp"

namespace slowlight {

bool PresentPaths::has_usual_length(const Datagram& datagram, uint32_t period) {
  for (NodeId at = topology_.uplink(datagram.from).to; at >= topology_.hosts();) {
    const std::span<const LinkId> ways = detours_.next_links(topology_, faults_, period, at, datagram.to);
    if (ways.empty() || !std::ranges::binary_search(topology_.next_links(at, datagram.to), ways.front()))
      return false;
    at = topology_.link(ways.front()).to;
  }
  return true;
}

std::optional<Crossings> PresentPaths::crossings(const Datagram& datagram, uint32_t period) {
  const NicId to = datagram.to;
  std::unique_lock lock(mutex_, std::defer_lock);
  if (period != 0) lock.lock();
  if (period != 0 && topology_.fat_tree() && has_usual_length(datagram, period)) {
    period = 0;  // which spares a walk over all of a tree's cores
    lock.unlock();
  }
  Packet packet{};
  packet.flow = draws::flow(datagram.from, to, contract::kProtocolUdp, datagram.source_port.value_or(0),
                            datagram.destination_port);
  const auto next_links = [&](NodeId at) {
    const std::span<const LinkId> ways = period == 0
                                             ? unlike_next_links(topology_, at, to)
                                             : detours_.next_links(topology_, faults_, period, at, to);
    const TierSettings& tier = experiment_.switches.of(topology_, at);
    if (ways.size() <= 1 || !datagram.source_port || tier.routing != Routing::kEcmp) return ways;
    return ways.subspan(Router::draw(tier, draws::salt(experiment_.seed, at), packet, ways.size()), 1);
  };
  return one_way_crossings(topology_, experiment_.switches, datagram.from, datagram.ip_bytes, next_links);
}

}  // namespace slowlight
