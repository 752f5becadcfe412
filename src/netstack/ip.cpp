#include "netstack/ip.hpp"

#include <algorithm>
#include <cstring>

namespace slowlight::netstack {
namespace {

constexpr uint64_t kRandomStream = 0x6e6574;  // "net"

}  // namespace

Ip::Ip(nic::Nic& nic, DelayLine& loopback)
    : context_(nic.context()),
      has_further_addresses_(config().nics > 1 || has_ipv6()),
      address_(nic_address(nic_of(config().id))),
      hosts_(config().host_count),
      nics_(config().nics),
      host_(config().id),
      mtu_(config().mtu),
      last_fragmented_id_(to_ns(now())),  // so that a host does not repeat them after a crash
      nic_(nic),
      loopback_(loopback),
      random_(mix(config().seed, kRandomStream + to_ps(now()), config().id)),
      inside_(context_.arena) {
  nic.set_inside(*this);
}

void Ip::release() {
  for (DelayLine* line : inside_) {
    if (line) line->flush();
    arena().destroy(line);
  }
}

[[gnu::noinline]] bool Ip::is_further_address(uint32_t ip) const {
  if (!is_ipv6(ip)) return ip == address(nic_for(ip));
  return (ip == ipv6_address(nic_for(ip)) || ip == kLoopbackIpv6) && has_ipv6();
}

[[gnu::noinline]] uint32_t Ip::ipv6_source_for(uint32_t destination, int interface) const {
  if (destination == kLoopbackIpv6) return destination;
  return ipv6_address(interface >= kEthernetIndex ? interface - kEthernetIndex : nic_for(destination));
}

[[gnu::noinline]] int Ip::check_ipv6_route(uint32_t source, uint32_t destination) const {
  const uint32_t index = subnet_index(destination);
  const bool is_on_link = index < nics_ && (destination - ipv6_subnet(index)) <= kFarHost;
  if (!has_ipv6() || !is_on_link) return -ENETUNREACH;
  if (source != 0 &&
      (!is_ipv6(source) || source == kLoopbackIpv6 || !config().has_route(nic_for(source), index)))
    return -ENETUNREACH;
  return config().has(nic_at(destination)) ? 0 : -EHOSTUNREACH;
}

[[gnu::noinline]] int Ip::explain_no_route(uint32_t destination) const {
  bool is_on_link = false;
  for_each_subnet([&](const Subnet& subnet) { is_on_link |= subnet.contains(destination); });
  return is_on_link ? -EHOSTUNREACH : -ENETUNREACH;
}

[[gnu::noinline]] uint32_t Ip::draw_flow_label(Address source, Address destination, uint64_t salt) const {
  return 1 +
         mix(config().seed, source.ip, source.port, destination.ip, destination.port, salt) % kFlowLabelMask;
}

Draft Ip::draft_copy(uint32_t destination, const uint8_t* packet, uint32_t bytes) {
  std::optional<Draft> head;
  if (bytes >= PoolLayout::kSmallBytes + nic::SharedTails::kBytesMin) {
    distrust_tails();
    head = draft_head(destination, bytes, packet + PoolLayout::kSmallBytes);
  }
  const Draft made = head ? *head : draft(destination, bytes);
  std::memcpy(made.packet, packet, head ? PoolLayout::kSmallBytes : bytes);
  return made;
}

[[gnu::noinline]] void Ip::discard(const Draft& draft) {
  if (draft.buffer == TransmitPool::kNone) return arena().free(draft.packet, draft.bytes);
  nic_.pool().discard(draft.buffer);
}

[[gnu::noinline]] uint8_t* Ip::copy(const uint8_t* bytes, uint32_t count, const uint8_t* tail) const {
  return join(static_cast<uint8_t*>(arena().allocate(count)), bytes, tail, count);
}

[[gnu::noinline]] void Ip::send_from_arena(const Draft& draft, const SendOptions& options) {
  if (!stays_local(draft)) {
    send_fragments(draft, options);
    return discard(draft);
  }
  const auto bytes = static_cast<uint16_t>(draft.bytes);
  const uint8_t priority = tos_priority(header_at<IpHeader>(draft.packet).tos);
  const nic::Outbound packet{options.sender, name_of(draft), bytes, priority, options.stamped};
  if (!is_instant(draft, options.sender))
    return send_past_tap(egress_of(draft, options.sender), packet, options.not_before, options.drawn_delay);
  announce(packet, true);
  loopback_.push({{.time = now(), .bytes = bytes}, draft.packet});
}

// As on Linux, the tap lies behind the pacing.
[[gnu::noinline]] void Ip::send_past_tap(uint32_t egress, const nic::Outbound& packet, VirtualTime not_before,
                                         Duration drawn_delay) {
  if (tap && not_before > now())
    return nic_.egress(egress).send_and_announce(packet, not_before, drawn_delay);
  announce(packet, egress >= nic::Sender::kInside);
  nic_.egress(egress).send(packet, not_before);
}

void Ip::announce(const nic::Outbound& packet, bool stays_inside) {
  if (!tap) return;
  const auto* sender = static_cast<const Endpoint*>(packet.sender);
  if (!stays_inside)
    return tap->on_sent({nic_.pool().data(packet.buffer), packet.bytes, Inbound::Origin::kLink}, sender);
  tap->on_sent({context_.port.at(packet.buffer), packet.bytes, Inbound::Origin::kLoopback}, sender);
}

[[gnu::noinline]] void Ip::carry(const nic::Outbound& packet, VirtualTime last_bit) {
  uint8_t* bytes = context_.port.at(packet.buffer);
  while (inside_.size() < nics_) inside_.push_back(nullptr);
  DelayLine*& line = inside_[nic_for(header_at<IpHeader>(bytes).source)];
  if (!line) line = loopback_.make_twin();
  line->push({{.time = last_bit, .bytes = packet.bytes}, bytes});
}

void Ip::send_fragments(const Draft& whole, SendOptions options) {
  const auto& header = header_at<IpHeader>(whole.packet);
  const uint32_t body_bytes = whole.bytes - header.header_bytes();
  const uint32_t header_bytes = header.is_ipv6() ? kIpv6HeadersBytesMax : sizeof header;
  const uint32_t step = (mtu_ - header_bytes) / 8 * 8;
  // IPv6's receivers keep a lone fragment for a minute, so ids must not recur, even after a restart.
  if (header.is_ipv6() && last_ipv6_id_ == 0) last_ipv6_id_ = mix(config().seed, host_, to_ps(now()));
  const uint32_t id = header.is_ipv6() ? ++last_ipv6_id_ : ++last_fragmented_id_;
  finish_transport_checksum(whole.packet, whole.bytes);  // no NIC can, and it tells a wrong join
  for (uint32_t offset = 0; offset < body_bytes; offset += step) {
    const uint32_t bytes = std::min(step, body_bytes - offset);
    const Draft piece = draft(header.destination, header_bytes + bytes);
    std::memcpy(piece.packet, whole.packet, header.header_bytes());
    auto& piece_header = header_at<IpHeader>(piece.packet);
    piece_header.id = id;
    piece_header.total_bytes = piece.bytes;
    piece_header.fragment = offset / 8 | (offset + bytes < body_bytes ? IpHeader::kMoreFragments : 0);
    if (header.is_ipv6()) add_fragment_header(piece.packet, id);
    std::memcpy(piece.body(), whole.body() + offset, bytes);
    if (options.stamped) options.sender->on_first_fragment(name_of(piece));
    send(piece, options);
    options.stamped = false;
  }
}

}  // namespace slowlight::netstack
