#include "fabric/promiser.hpp"

#include <algorithm>
#include <map>

namespace slowlight {

uint8_t lossless_everywhere(const SwitchSettings& settings, const Topology& topology) {
  uint8_t lossless = UINT8_MAX;
  for (LinkId link = 0; link < topology.links().size(); ++link) {
    if (topology.link(link).to >= topology.hosts()) lossless &= settings.lossless_on(topology, link);
  }
  return lossless;
}

Promiser::Promiser(const SwitchSettings& settings, const Layout& layout)
    : topology_(layout.topology()),
      lossless_(lossless_everywhere(settings, topology_)),
      hears_only_hosts_(!(coupling_of(settings) & kMakesPackets)),
      stocks_(topology_.nodes().size() - topology_.hosts()) {
  const auto height = [&](NodeId node) { return static_cast<size_t>(topology_.node(node).tier); };
  std::array<Duration, 4> from_hosts{};  // by tier
  for (LinkId id = 0; id < topology_.links().size(); ++id) {
    const Link& link = topology_.link(id);
    Duration& step = from_hosts[height(link.to)];
    if (height(link.to) > height(link.from) && (step == Duration{} || layout.delay(id) < step))
      step = layout.delay(id);
  }
  for (size_t tier = 1; tier < from_hosts.size(); ++tier) from_hosts[tier] += from_hosts[tier - 1];

  for (NodeId node{topology_.hosts()}; node < topology_.nodes().size(); ++node) {
    const TierSettings& tier = settings.of(topology_, node);
    if (!layout.promises(topology_.node(node).tier) || !(coupling_of(tier) & kSharesBuffer)) continue;
    std::map<Feed, uint32_t> feeds;
    for (const LinkId port : topology_.links_of(node)) {
      const LinkId id = topology_.link(port).reverse;
      const Link& input = topology_.link(id);
      ++feeds[{layout.element(layout.sender(id)).stage, input.rate, input.latency + layout.latency_at(node),
               from_hosts[height(input.from)]}];
    }
    Kind kind{BufferRule(settings, topology_, node), tier.pfc.has_value(), {feeds.begin(), feeds.end()}};
    const auto traits = [](const Kind& of) {
      return std::tie(of.buffer.alpha, of.buffer.all_bytes, of.has_pfc, of.feeds);
    };
    if (kinds_.empty() || traits(kind) != traits(kinds_.back())) kinds_.push_back(std::move(kind));
    kinds_.back().nodes.push_back(node);
  }
}

void Promiser::consider(const Census& census, VirtualTime floor) {
  floor_ = floor;
  for (size_t stage = 0; stage < reached_.size(); ++stage)
    reached_[stage] = std::max(floor, census.reached[stage]);
  std::ranges::fill(stocks_, Stock{});
  for (const auto& [node, stock] : census.stocks) stocks_.at(node - topology_.hosts()).add(stock);
  unrouted_lossy_bytes_ = census.unrouted_lossy_bytes;
}

// The most IP bytes that one input can begin at or after `from`, and have handled before `until`.
uint64_t Promiser::carry(const Feed& feed, VirtualTime from, VirtualTime until) const {
  if (from >= until - feed.latency) return 0;
  const uint64_t on_wire = wire_bytes_in(until - feed.latency - from - Duration{1}, feed.rate);
  if (on_wire < wire_bytes(0)) return 0;
  // A rest that is too short for a packet counts too, since an earlier packet may be that much shorter.
  const uint32_t mtu = topology_.mtu(), rest = on_wire % wire_bytes(mtu);
  return on_wire / wire_bytes(mtu) * mtu + rest - std::min(rest, kFramingBytes);
}

Promiser::Inflow Promiser::inflow(const Kind& kind, VirtualTime until) const {
  const VirtualTime hosts_reached = reached_[static_cast<size_t>(Stage::kHost)];
  Inflow most;
  uint64_t from_hosts = 0;
  for (const auto& [feed, count] : kind.feeds) {
    const uint64_t bytes = carry(feed, reached_[static_cast<size_t>(feed.sender)], until);
    most.on_all += count * bytes;
    most.on_one = std::max(most.on_one, bytes);
    if (hosts_reached < until) from_hosts += count * carry(feed, hosts_reached + feed.from_hosts, until);
  }
  most.lossy = hears_only_hosts_ ? std::min(most.on_all, unrouted_lossy_bytes_ + from_hosts) : most.on_all;
  return most;
}

bool Promiser::admits_all(const Kind& kind, NodeId node, const Inflow& inflow) const {
  const Stock& stock = stocks_[node - topology_.hosts()];
  const uint64_t account =
      kind.has_pfc ? stock.held_of_input_max + stock.sent_on_input_max + inflow.on_one : 0;
  const uint64_t queue =
      lossless_ == UINT8_MAX ? 0 : stock.lossy_queue_max + stock.lossy_bound_max + inflow.lossy;
  const uint64_t total = stock.bytes + inflow.on_all;
  return total <= kind.buffer.all_bytes &&
         std::max(account, queue) <= kind.buffer.threshold_with(kind.buffer.all_bytes - total);
}

VirtualTime Promiser::promise(VirtualTime latest) const {
  for (const Kind& kind : kinds_) {
    Inflow most = inflow(kind, latest);
    for (const NodeId node : kind.nodes) {
      if (latest == floor_ || admits_all(kind, node, most)) continue;
      for (VirtualTime unsafe = std::exchange(latest, floor_); unsafe - latest > Duration{1};) {
        const VirtualTime middle = latest + (unsafe - latest) / 2;
        (admits_all(kind, node, inflow(kind, middle)) ? latest : unsafe) = middle;
      }
      most = inflow(kind, latest);
    }
  }
  return latest;
}

void Promiser::verify(VirtualTime until) const {
  if (until <= floor_) return;
  for (const Kind& kind : kinds_) {
    const Inflow most = inflow(kind, until);
    for (const NodeId node : kind.nodes) {
      if (!admits_all(kind, node, most))
        throw BrokenSwitchPromise(topology_.name(node), "may fill its buffer", until);
    }
  }
}

}  // namespace slowlight
