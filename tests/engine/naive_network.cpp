#include "engine/naive_network.hpp"

#include <algorithm>
#include <cmath>

namespace slowlight {

uint32_t NaivePacket::flow() {
  const contract::UdpHeader ports =
      ip().protocol == contract::kProtocolUdp ? udp_of(bytes) : contract::UdpHeader{};
  return draws::flow(nic_of_address(ip().source), nic_of(destination()), ip().protocol, ports.source_port,
                     ports.destination_port);
}

uint64_t NaivePort::bytes(uint32_t mask) const {
  uint64_t sum = 0;
  for (int priority = 0; priority < 8; ++priority) {
    if ((mask >> priority & 1) == 0) continue;
    for (const NaivePacket& packet : queues[priority]) sum += packet.bytes.size();
  }
  return sum;
}

const PortSettings& NaiveNetwork::settings_of(LinkId link) const {
  return tier_of(topology_.link(link).from).port(topology_.link(link).rate);
}

std::optional<DropReason> NaiveNetwork::loss(const NaivePacket& packet, VirtualTime arrival) const {
  double chance = 0;
  bool is_down = false;
  for (const Fault& fault : experiment_.faults) {
    if (arrival < fault.from || arrival >= fault.until ||
        std::ranges::count(fault.links, packet.input) == 0) {
      continue;
    }
    is_down |= fault.kind == Fault::Kind::kLinkDown;
    if (fault.kind == Fault::Kind::kSwitchDown) return DropReason::kSwitchDown;
    chance += (1 - chance) * fault.loss;
  }
  if (is_down) return DropReason::kLinkDown;
  if (draws::loss(experiment_.seed, packet.input, packet.id()) < draws::threshold(chance))
    return DropReason::kLinkLoss;
  return std::nullopt;
}

Rate NaiveNetwork::rate_at(LinkId link, VirtualTime time) const {
  Rate rate = topology_.link(link).rate;
  for (const Fault& fault : experiment_.faults) {
    if (fault.kind == Fault::Kind::kSlow && fault.from <= time && time < fault.until &&
        std::ranges::count(fault.links, link) != 0) {
      rate = std::min(rate, fault.rate);
    }
  }
  return rate;
}

VirtualTime NaiveNetwork::last_bit(LinkId link, uint32_t ip_bytes) const {
  __int128_t picobits = __int128_t{wire_bytes(ip_bytes)} * 8'000'000'000'000;
  for (VirtualTime time = now_;;) {
    VirtualTime change = kNever;
    for (const Fault& fault : experiment_.faults) {
      for (const VirtualTime edge : {fault.from, fault.until}) {
        if (edge > time) change = std::min(change, edge);
      }
    }
    const __int128_t rate = rate_at(link, time).bits_per_second, room = rate * to_ps(change - time);
    if (picobits <= room) return time + Duration{static_cast<int64_t>((picobits + rate - 1) / rate)};
    picobits -= room;
    time = change;
  }
}

bool NaiveNetwork::is_avoided(LinkId link) const {
  return std::ranges::any_of(experiment_.faults, [&](const Fault& fault) {
    return fault.is_down() && fault.from + fault.reroute <= now_ && now_ < fault.until + fault.reroute &&
           std::ranges::count(fault.links, link) != 0;
  });
}

std::vector<LinkId> NaiveNetwork::shortest_ways(NodeId node, HostId destination) const {
  const NodeId last = topology_.uplink(nic_of(destination)).to;
  const LinkId to_host = topology_.uplink(nic_of(destination)).reverse;
  if (node == last) return is_avoided(to_host) ? std::vector<LinkId>{} : std::vector{to_host};
  std::vector<int> hops(topology_.nodes().size(), -2);
  hops[last] = 0;
  for (std::deque<NodeId> found{last}; !found.empty(); found.pop_front()) {
    for (const LinkId out : topology_.links_of(found.front())) {
      const Link& link = topology_.link(out);
      if (hops[link.to] >= 0 || is_avoided(link.reverse)) continue;
      hops[link.to] = hops[link.from] + 1;
      found.push_back(link.to);
    }
  }
  std::vector<LinkId> ways;
  for (const LinkId out : topology_.links_of(node)) {
    if (hops[topology_.link(out).to] == hops[node] - 1 && !is_avoided(out)) ways.push_back(out);
  }
  return ways;
}

std::optional<LinkId> NaiveNetwork::route(NaivePacket& packet, NodeId node) {
  std::vector<LinkId> ways = shortest_ways(node, packet.destination());
  if (ways.empty()) return std::nullopt;
  if (ways.size() == 1 && topology_.next_links(node, nic_of(packet.destination())).size() < 2) return ways[0];
  const TierSettings& tier = tier_of(node);
  const uint32_t flow = packet.flow();
  const std::pair flowlet_key(topology_.next_links(node, nic_of(packet.destination())).front(), flow);
  const auto flowlet = flowlets_.find(flowlet_key);
  if (flowlet != flowlets_.end() && now_ - flowlet->second.first < tier.flowlet_gap &&
      std::ranges::count(ways, flowlet->second.second) != 0) {
    flowlet->second.first = now_;
    return flowlet->second.second;
  }
  const uint64_t key = tier.routing == Routing::kEcmp ? flow : packet.id();
  const uint64_t salt = draws::salt(experiment_.seed, node), size = packet.bytes.size();
  const bool by_packet = tier.flowlet_gap <= topology_.uplink(nic_of(packet.source)).rate.serialization(size);
  const auto is_full = [&](LinkId way) { return !is_lossless(packet) && !admit(packet, way); };
  if (tier.routing == Routing::kAdaptive && by_packet) {
    if (!std::ranges::all_of(ways, is_full)) std::erase_if(ways, is_full);
    uint64_t shortest = UINT64_MAX;
    for (const LinkId way : ways) shortest = std::min(shortest, ports_[way].bytes());
    std::erase_if(ways, [&](LinkId way) {
      return ports_[way].bytes() > shortest + (is_full(way) ? 0 : draws::slack(salt, packet.id(), size));
    });
  }
  std::rotate(ways.begin(), ways.begin() + draws::pick(draws::path(salt, key), ways.size()), ways.end());
  if (tier.routing == Routing::kAdaptive && !by_packet) {
    std::ranges::stable_sort(ways, {}, [&](LinkId way) {
      return std::tuple(is_full(way), ports_[way].bytes(), std::max(now_, ports_[way].busy_until));
    });
  }
  flowlets_[flowlet_key] = {now_, ways[0]};
  return ways[0];
}

uint32_t NaiveNetwork::lossless(NodeId node) const {
  return tier_of(node).pfc.value_or(PfcSettings{}).priorities;
}

bool NaiveNetwork::is_lossless(const NaivePacket& packet) const {
  const Link& input = topology_.link(packet.input);
  const bool from_host = topology_.node(input.from).tier == Tier::kHost;
  return (lossless(input.to) & (from_host ? 255 : lossless(input.from))) >> packet.priority() & 1;
}

uint64_t NaiveNetwork::unpausable_bytes(LinkId link, uint32_t mask) const {
  uint64_t bytes = 0;
  for (int priority = 0; priority < 8; ++priority) {
    if (((mask & lossless(topology_.link(link).from)) >> priority & 1) == 0) continue;
    for (const NaivePacket& packet : ports_[link].queues[priority])
      bytes += is_lossless(packet) ? 0 : packet.bytes.size();
  }
  return bytes;
}

uint32_t NaiveNetwork::lossy(LinkId link) const {
  const std::optional<TrimSettings>& trim = settings_of(link).trim;
  return 255 & ~lossless(topology_.link(link).from) & ~(trim ? 1U << trim->priority : 0);
}

uint64_t NaiveNetwork::free_bytes(NodeId node) const {
  uint64_t bytes = tier_of(node).shared_buffer.value_or(SharedBufferSettings{}).bytes -
                   experiment_.switches.headroom_total(topology_, node);
  for (const LinkId link : topology_.links_of(node)) {
    bytes -= ports_[link].bytes(lossy(link)) + unpausable_bytes(link, 255);
    for (const uint64_t shared : ports_[link].shared) bytes -= shared;
  }
  return bytes;
}

uint64_t NaiveNetwork::threshold(NodeId node) const {
  return std::floor(tier_of(node).shared_buffer.value_or(SharedBufferSettings{}).alpha * free_bytes(node));
}

uint64_t NaiveNetwork::visible_queue(const NaivePacket& packet, LinkId link, uint32_t mask) const {
  return ports_[link].bytes(settings_of(link).buffer_scope == BufferScope::kPort ? mask
                                                                                 : 1 << packet.priority());
}

bool NaiveNetwork::admit(const NaivePacket& packet, LinkId link) {
  const NodeId node = topology_.link(link).from;
  const int priority = packet.priority();
  const uint64_t size = packet.bytes.size();
  const auto fits_shared = [&](uint64_t held) {
    return held + size <= threshold(node) && size <= free_bytes(node);
  };
  if (lossless(node) >> priority & 1) {
    if (!is_lossless(packet)) return fits_shared(unpausable_bytes(link, 1 << priority));
    NaivePort& account = ports_[topology_.link(packet.input).reverse];
    if (fits_shared(account.shared[priority])) {
      account.shared[priority] += size;
      return true;
    }
    if (account.headroom[priority] + size > experiment_.switches.headroom(topology_, packet.input)) {
      const LinkId back = topology_.link(packet.input).reverse;
      if (slowest_rate(experiment_.faults, topology_, back) == topology_.link(back).rate ||
          size > free_bytes(node))
        return false;
      account.shared[priority] += size;
      return true;
    }
    account.headroom[priority] += size;
    account.to_pause |= 1 << priority;
    return true;
  }
  const PortSettings& settings = settings_of(link);
  if (settings.trim && priority == static_cast<int>(settings.trim->priority)) {
    return ports_[link].bytes(1 << priority) + size <= settings.trim->header_buffer_bytes;
  }
  const uint64_t queue = visible_queue(packet, link, lossy(link));
  return tier_of(node).shared_buffer ? fits_shared(queue) : queue + size <= settings.buffer_bytes;
}

std::pair<LinkId, uint32_t> NaiveNetwork::longest_queue(NodeId node, uint32_t mask) const {
  std::pair<LinkId, uint32_t> longest;
  for (const LinkId link : topology_.links_of(node)) {
    for (uint32_t queue = 1; queue < 256; queue *= 2) {
      if (ports_[link].bytes(queue & mask & lossy(link)) > ports_[longest.first].bytes(longest.second))
        longest = {link, queue};
    }
  }
  return longest;
}

uint64_t NaiveNetwork::push_out(LinkId link, NaivePacket packet) {
  std::erase_if(ports_[link].queues[packet.priority()],
                [&](const NaivePacket& queued) { return queued.id() == packet.id(); });
  return pushed_out_.emplace_back(std::move(packet), link).first.bytes.size();
}

std::vector<NaivePacket*> NaiveNetwork::latest_first(LinkId link, uint32_t mask) {
  std::vector<NaivePacket*> rivals;
  for (int priority = 0; priority < 8; ++priority) {
    std::deque<NaivePacket>& queue = ports_[link].queues[priority];
    for (auto queued = queue.rbegin(); queued != queue.rend(); ++queued) {
      if (mask >> priority & 1) rivals.push_back(&*queued);
    }
  }
  std::ranges::stable_sort(rivals, std::greater{}, &NaivePacket::came);
  return rivals;
}

bool NaiveNetwork::draw(NaivePacket& packet, int64_t missing, LinkId link, uint32_t mask) {
  std::vector<NaivePacket*> rivals = latest_first(link, mask);
  std::erase_if(rivals, [&](const NaivePacket* rival) { return is_lossless(*rival); });
  size_t count = 0;
  for (int64_t left = missing; count < rivals.size() && (count < 3 || left > 0);)
    left -= rivals[count++]->bytes.size();
  rivals.resize(count);
  if (std::ranges::all_of(rivals, [&](NaivePacket* rival) { return rival->flow() == packet.flow(); }))
    return false;

  rivals.push_back(&packet);
  std::ranges::sort(rivals, {}, [&](const NaivePacket* rival) {
    return draws::ticket(draws::salt(experiment_.seed, topology_.link(link).from), rival->id(),
                         rival->bytes.size());
  });
  std::vector<NaivePacket> losers;
  for (; missing > 0; missing -= losers.back().bytes.size()) {
    if (rivals[losers.size()] == &packet) return false;
    losers.push_back(*rivals[losers.size()]);
  }
  for (const NaivePacket& loser : losers) push_out(link, loser);
  return true;
}

bool NaiveNetwork::find_room(NaivePacket& packet, LinkId link) {
  const NodeId node = topology_.link(link).from;
  const PortSettings& settings = settings_of(link);
  const uint32_t own = 1 << packet.priority();
  if (admit(packet, link)) return true;
  if (is_lossless(packet)) return false;
  const int64_t size = packet.bytes.size();
  const auto missing_beside = [&](int64_t held) {
    return std::min(size, std::max<int64_t>(held + size - threshold(node), size - free_bytes(node)));
  };
  if ((lossless(node) & own) != 0)
    return draw(packet, missing_beside(unpausable_bytes(link, own)), link, own);
  const bool is_header = settings.trim && (lossy(link) & own) == 0;
  const bool by_port = settings.buffer_scope == BufferScope::kPort && !is_header;
  const uint32_t mask = by_port ? lossy(link) : own;
  const int64_t held = ports_[link].bytes(mask);
  if (is_header) return draw(packet, held + size - settings.trim->header_buffer_bytes, link, mask);
  if (!tier_of(node).shared_buffer) return draw(packet, held + size - settings.buffer_bytes, link, mask);

  int64_t missing = missing_beside(held);
  while (!by_port) {
    const auto [other, queue] = longest_queue(node, own - 1);
    if (ports_[other].bytes(queue) <= ports_[link].bytes(own)) break;
    missing -= push_out(other, ports_[other].queues[std::countr_zero(queue)].back());
    if (missing <= 0) return true;
  }
  if (held != 0) return draw(packet, missing, link, mask);
  const auto [other, queue] = longest_queue(node, by_port ? 255 : own);
  return draw(packet, missing, other, queue);
}

void NaiveNetwork::release(const NaivePacket& packet) {
  const int priority = packet.priority();
  if (!is_lossless(packet)) return;
  NaivePort& account = ports_[topology_.link(packet.input).reverse];
  uint64_t &shared = account.shared[priority], &headroom = account.headroom[priority];
  const uint64_t left = shared + headroom - packet.bytes.size();
  shared = std::min(shared, left);
  headroom = left - shared;
}

std::optional<NaivePacket> NaiveNetwork::trimmed(NaivePacket packet, LinkId link) const {
  const std::optional<TrimSettings>& trim = settings_of(link).trim;
  if (!trim || packet.ip().protocol != contract::kProtocolUdp || (packet.ip().tos & 12) != 4 ||
      is_lossless(packet)) {
    return std::nullopt;
  }
  packet.bytes = packet.bytes.substr(0, trim->bytes);
  packet.ip().tos = packet.ip().tos % 32 + 8 + 32 * trim->priority;
  packet.ip().total_bytes = packet.bytes.size();
  udp_of(packet.bytes).bytes = packet.bytes.size() - 20;
  packet.is_header = true;
  return packet;
}

std::optional<NaivePacket> NaiveNetwork::returned(NaivePacket header, LinkId link) const {
  const std::optional<TrimSettings>& trim = settings_of(link).trim;
  if (!trim || !trim->returns || !header.is_header || header.is_returned ||
      lossless(topology_.link(link).from) >> header.priority() & 1) {
    return std::nullopt;
  }
  header.is_returned = true;
  header.ip().tos -= 4;
  std::swap(header.ip().source, header.ip().destination);
  std::swap(udp_of(header.bytes).source_port, udp_of(header.bytes).destination_port);
  return header;
}

void NaiveNetwork::mark(NaivePacket& packet, LinkId link, EcnSettings::Moment moment) {
  const std::optional<EcnSettings>& ecn = settings_of(link).ecn_at(packet.priority());
  const auto is_markable = [](NaivePacket& each) { return each.ip().tos % 4 == 1 || each.ip().tos % 4 == 2; };
  if (!ecn || ecn->at != moment || !is_markable(packet)) return;
  const uint64_t salt = draws::salt(experiment_.seed, topology_.link(link).from);
  const auto earns = [&](uint64_t queue) {
    double chance = ecn->probability;
    if (ecn->bytes_max > ecn->bytes_min) {
      chance =
          queue > ecn->bytes_max ? 1 : chance * (queue - ecn->bytes_min) / (ecn->bytes_max - ecn->bytes_min);
    }
    return queue > ecn->bytes_min && draws::mark(salt, packet.id()) < chance * 0x1p32;
  };
  uint64_t queue = visible_queue(packet, link, 255);
  if (!earns(queue)) return;

  NaivePacket* taker = &packet;
  const Duration overlap = 4 * topology_.link(link).rate.serialization(packet.bytes.size());
  const bool by_port = settings_of(link).buffer_scope == BufferScope::kPort;
  uint32_t count = 1;
  for (NaivePacket* rival : latest_first(link, by_port ? 255 : 1 << packet.priority())) {
    if (moment == EcnSettings::Moment::kDequeue || now_ - rival->came >= overlap || ++count > 64) break;
    queue -= rival->bytes.size();
    if (draws::is_companion(salt, packet.id(), count))
      taker = rival->flow() != packet.flow() && is_markable(*rival) && !earns(queue) ? rival : &packet;
  }
  taker->ip().tos |= 3;
  ++counters(link).marks;
  ++totals_[topology_.link(link).from].marks;
}

void NaiveNetwork::stamp(NaivePacket& packet, LinkId link) {
  const uint32_t sent_before = ports_[link].wire_bytes_sent;
  ports_[link].wire_bytes_sent += wire_bytes(packet.bytes.size());
  Bytes& bytes = packet.bytes;
  if (!settings_of(link).telemetry || packet.ip().protocol != contract::kProtocolUdp) return;
  if (bytes.size() < 36 || bytes.substr(28, 4) != "INT1" || bytes[33] >= bytes[32]) return;
  size_t at = 36 + 16 * bytes[33];
  if (at + 16 > bytes.size()) return;
  ++bytes[33];
  const uint16_t path =
      draws::path_through(static_cast<uint8_t>(bytes[34]) << 8 | static_cast<uint8_t>(bytes[35]), link);
  bytes[34] = static_cast<char>(path >> 8);
  bytes[35] = static_cast<char>(path);
  for (const uint64_t field :
       {static_cast<uint64_t>(to_ns(now_)), uint64_t{sent_before}, visible_queue(packet, link, 255),
        rate_at(link, now_).bits_per_second / 1'000'000}) {
    for (int shift = 24; shift >= 0; shift -= 8) bytes[at++] = static_cast<char>(field >> shift);
  }
}

void NaiveNetwork::note(LinkId link) {
  NaivePort& port = ports_[link];
  port.history.push_back({now_, port.busy_until, port.bytes(), port.paused != 0});
}

PortSample& NaiveNetwork::counters(LinkId link) {
  const MeasureSettings& measure = experiment_.measure;
  return ports_[link].samples[measure.interval == Duration{} ? kTimeZero : measure.interval_start(now_)];
}

}  // namespace slowlight
