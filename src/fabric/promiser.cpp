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
    if (topology_.node(node).tier == Tier::kTor || !tier.shared_buffer) continue;
    std::map<Feed, uint32_t> feeds;
    for (const LinkId port : topology_.links_of(node)) {
      const LinkId id = topology_.link(port).reverse;
      const Link& input = topology_.link(id);
      ++feeds[{layout.element(layout.sender(id)).stage, input.rate, input.latency + layout.latency_at(node),
               from_hosts[height(input.from)]}];
    }
    Switch each{
        node, BufferRule(settings, topology_, node), tier.pfc.has_value(), {feeds.begin(), feeds.end()}};
    const auto traits = [](const Switch& of) {
      return std::tie(of.buffer.alpha, of.buffer.all_bytes, of.has_pfc, of.feeds);
    };
    each.is_like_last = !switches_.empty() && traits(each) == traits(switches_.back());
    switches_.push_back(std::move(each));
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
  constexpr uint64_t kBitPicoseconds = 8'000'000'000'000;
  if (from >= until - feed.latency) return 0;
  const uint64_t sending_ps = to_ps(until - feed.latency - from) - 1;
  const auto on_wire =
      static_cast<uint64_t>(__uint128_t{feed.rate.bits_per_second} * sending_ps / kBitPicoseconds);
  if (on_wire < wire_bytes(0)) return 0;
  // A rest that is too short for a packet counts too, since an earlier packet may be that much shorter.
  const uint32_t mtu = topology_.mtu(), rest = on_wire % wire_bytes(mtu);
  return on_wire / wire_bytes(mtu) * mtu + rest - std::min(rest, kFramingBytes);
}

// It is asked only if the switch before does.
bool Promiser::admits_all(const Switch& each, VirtualTime until) const {
  const Stock& stock = stocks_[each.node - topology_.hosts()];
  if (each.is_like_last && stock == Stock{}) return true;
  const VirtualTime hosts_reached = reached_[static_cast<size_t>(Stage::kHost)];
  uint64_t on_all = 0, on_one = 0, from_hosts = 0;
  for (const auto& [feed, count] : each.feeds) {
    const uint64_t bytes = carry(feed, reached_[static_cast<size_t>(feed.sender)], until);
    on_all += count * bytes;
    on_one = std::max(on_one, bytes);
    if (hosts_reached < until) from_hosts += count * carry(feed, hosts_reached + feed.from_hosts, until);
  }
  const uint64_t account = each.has_pfc ? stock.held_of_input_max + stock.sent_on_input_max + on_one : 0;
  const uint64_t queue = lossless_ == UINT8_MAX ? 0
                                                : stock.lossy_queue_max + stock.lossy_bound_max +
                                                      std::min(on_all, unrouted_lossy_bytes_ + from_hosts);
  const uint64_t total = stock.bytes + on_all;
  return total <= each.buffer.all_bytes &&
         std::max(account, queue) <= each.buffer.threshold_with(each.buffer.all_bytes - total);
}

VirtualTime Promiser::promise(VirtualTime latest) const {
  for (const Switch& each : switches_) {
    if (latest == floor_ || admits_all(each, latest)) continue;
    for (VirtualTime unsafe = std::exchange(latest, floor_); unsafe - latest > Duration{1};) {
      const VirtualTime middle = latest + (unsafe - latest) / 2;
      (admits_all(each, middle) ? latest : unsafe) = middle;
    }
  }
  return latest;
}

void Promiser::verify(VirtualTime until) const {
  for (const Switch& each : switches_) {
    if (until > floor_ && !admits_all(each, until))
      throw BrokenSwitchPromise(topology_.name(each.node), "may fill its buffer", until);
  }
}

}  // namespace slowlight
