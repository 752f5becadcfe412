// The IP layer's sending side, and what all protocols share: the clock, the arena and the NIC.
//
// `lo` takes 127.0.0.0/8 and the host's own addresses. Each NIC is an interface, from `eth0` on, that reaches
// other hosts without ARP. A packet leaves by the NIC that has its source address, and a socket without one
// gets that of the NIC in the destination's subnet. A packet is written once, in place: draft() gives the
// memory in which it will travel, the protocol fills it, and send() passes it on.
//
// IPv6 takes the same ways: see contract/ipv6.hpp.
#pragma once

#include <cerrno>
#include <optional>

#include "base/random.hpp"
#include "netstack/delay_line.hpp"
#include "nic/nic.hpp"
#include "nic/shared_tails.hpp"

namespace slowlight::netstack {

inline constexpr int kLoopbackIndex = 1;
inline constexpr int kEthernetIndex = 2;  // of eth0, which the others follow

inline constexpr uint32_t kLoopbackAddress = 0x7f000001;
inline constexpr uint32_t kLoopbackMtu = 65536;

constexpr bool is_ipv4_loopback(uint32_t ip) { return ip >> 24 == 127; }
constexpr bool is_loopback(uint32_t ip) { return is_ipv4_loopback(ip) || ip == kLoopbackIpv6; }

constexpr bool is_multicast(uint32_t ip) { return ip >> 28 == 0xe || ip == kMulticastIpv6; }
constexpr bool is_broadcast(uint32_t ip) {
  return ip == ~0U || ip == kSubnets[0].broadcast() ||
         (ip & ~((kHostNicsMax - 1) * kSubnetAddresses)) == kSubnets[1].broadcast() ||
         ip == (kLoopbackAddress | 0xffffff);
}
constexpr bool is_group(uint32_t ip) { return is_multicast(ip) || is_broadcast(ip); }

// The index of the NICs in whose subnet it lies, or 0.
constexpr uint32_t subnet_index(uint32_t ip) {
  const uint32_t index = (ip - kSubnets[1].address) / kSubnetAddresses;
  return index < 2 * kHostNicsMax ? index % kHostNicsMax : 0;  // the aliases follow IPv4's
}

// The one that an address belongs to, or lies behind.
constexpr int interface_of(uint32_t ip) {
  return is_loopback(ip) ? kLoopbackIndex : kEthernetIndex + static_cast<int>(subnet_index(ip));
}

// Why a received packet was dropped; nothing if it was taken.
using Verdict = std::optional<DropReason>;

struct Outcome {
  Verdict verdict;
  bool is_in_stream = false;  // TCP took it, and counts its goodput itself
};

// What goes into an IP header.
struct Envelope {
  uint32_t source;
  uint32_t destination;
  uint8_t protocol;
  uint8_t tos = 0;
  uint8_t ttl = kDefaultTtl;
  bool dont_fragment = true;
  uint32_t flow_label = 0;
};

// A packet being written. It must be passed to Ip::send or Ip::discard.
struct Draft {
  uint8_t* body() const { return packet + header_at<IpHeader>(packet).header_bytes(); }
  bool is_split() const { return buffer != TransmitPool::kNone && PoolLayout::tail_mark(buffer) != 0; }

  uint8_t* packet;
  uint32_t bytes;
  TransmitPool::Buffer buffer;  // kNone if it is in the arena: it is for loopback, or will be fragmented
};

struct SendOptions {
  Endpoint* sender = nullptr;
  VirtualTime not_before = kTimeZero;
  bool stamped = false;
  Duration drawn_delay{};  // of the wait until `not_before`: the part of tx_delay beyond the least
};

// Sees every packet that the host sends.
class Tap {
 public:
  virtual void on_sent(const Inbound& packet, const Endpoint* sender) = 0;

 protected:
  ~Tap() = default;
};

class Ip final : private nic::Outlet {
 public:
  Ip(nic::Nic& nic, DelayLine& loopback);

  // Before it goes, with the NIC mute.
  void release();

  VirtualTime now() const { return context_.now(); }
  bool is_host_paused() const { return has_outages_ && nic_.awake_from(now()) != now(); }
  Arena& arena() const { return context_.arena; }
  Timers& timers() const { return context_.timers; }
  const HostConfig& config() const { return context_.port.config; }
  nic::Nic& nic() const { return nic_; }
  Random& random() { return random_; }

  uint32_t nics() const { return nics_; }
  bool has_ipv6() const { return config().has_ipv6; }
  uint32_t ipv6_address(uint32_t index) const { return nic_ipv6_address(nic_of(host_, index)); }
  uint32_t address(uint32_t index = 0) const {
    return index == 0 ? address_ : nic_address(nic_of(host_, index));
  }
  bool has_interface(int index) const {
    return static_cast<uint32_t>(index) < kEthernetIndex + nics_;
  }  // or 0
  uint32_t nic_for(uint32_t ip) const {
    return has_further_nics() && subnet_index(ip) < nics_ ? subnet_index(ip) : 0;
  }
  bool is_local(uint32_t ip) const {
    return ip == address_ || is_ipv4_loopback(ip) ||
           (__builtin_expect(has_further_addresses_, 0) != 0 && is_further_address(ip));
  }
  bool may_bind(uint32_t ip) const { return ip == 0 || is_local(ip) || is_group(ip); }
  void for_each_subnet(auto visit) const {
    for (const Subnet& subnet : subnets_of_run(hosts_)) visit(subnet);
    for (uint32_t index = 1; index < nics_; ++index) visit(subnet_of(nic_of(host_, index)));
  }
  uint32_t link_mtu() const { return mtu_; }
  uint32_t mtu_to(uint32_t destination) const { return is_local(destination) ? kIpBytesMax : mtu_; }

  // For a socket without an address, which may be tied to an interface.
  uint32_t source_for(uint32_t destination, int interface = 0) const {
    if (is_ipv6(destination)) [[unlikely]]
      return ipv6_source_for(destination, interface);
    if (is_ipv4_loopback(destination)) return kLoopbackAddress;
    return address(interface >= kEthernetIndex ? interface - kEthernetIndex : nic_for(destination));
  }

  // As in Sender::egress. What goes from one of the host's NICs to another takes time, unlike other loopback.
  uint32_t egress_for(uint32_t source, uint32_t destination, int interface = 0) const {
    if (!has_further_nics() || is_loopback(source) || is_loopback(destination)) return 0;
    const uint32_t index = interface >= kEthernetIndex ? interface - kEthernetIndex : nic_for(source);
    if (!is_local(destination)) return index;
    return source == destination ? 0 : nic::Sender::kInside + nic_for(source);
  }

  // 0, or why nothing can be sent this way. `source` may be zero.
  int check_route(uint32_t source, uint32_t destination) const {
    if (is_local(destination)) return 0;
    if (is_ipv4_loopback(source)) return -EINVAL;
    if (const NicId nic = nic_of_address(destination); host_of(nic) < hosts_ && index_of(nic) < nics_)
      return source == 0 || config().has_route(nic_for(source), index_of(nic)) ? 0 : -ENETUNREACH;
    return is_ipv6(destination) ? check_ipv6_route(source, destination) : explain_no_route(destination);
  }

  // As Linux does for a socket that names none. `salt` gives the same flow another.
  uint32_t draw_flow_label(Address source, Address destination, uint64_t salt) const;

  // Memory for a packet of `bytes` in all. The route must have been checked.
  [[gnu::always_inline]] Draft draft(uint32_t destination, uint32_t bytes) {
    if (bytes > mtu_ || is_local(destination)) [[unlikely]]
      return {static_cast<uint8_t*>(arena().allocate(bytes)), bytes, TransmitPool::kNone};
    const TransmitPool::Buffer buffer = nic_.allocate(bytes);
    return {nic_.pool().data(buffer), bytes, buffer};
  }

  // The same, with the header written.
  [[gnu::always_inline]] Draft draft(const Envelope& envelope, uint32_t body_bytes) {
    return draft(envelope, ip_header_bytes(envelope.destination), body_bytes);
  }

  // For a caller that knows ip_header_bytes().
  [[gnu::always_inline]] Draft draft(const Envelope& envelope, uint32_t header_bytes, uint32_t body_bytes) {
    const Draft made = draft(envelope.destination, header_bytes + body_bytes);
    write_header(made.packet, envelope, header_bytes, made.bytes);
    return made;
  }

  // Likewise for a packet of which only the first PoolLayout::kSmallBytes are to be written, since the rest
  // equals `tail`. Nothing if that is not worth it, or if the host itself will need the packet.
  std::optional<Draft> draft_head(uint32_t destination, uint32_t bytes, const uint8_t* tail) {
    if (bytes > mtu_ || is_local(destination) || tap) return std::nullopt;
    const std::optional<uint32_t> place = tails_.find(nic_.pool(), tail, bytes - PoolLayout::kSmallBytes);
    if (!place) return std::nullopt;
    TransmitPool& pool = nic_.pool();
    const TransmitPool::Buffer small = nic_.allocate(PoolLayout::kSmallBytes, true);
    return Draft{pool.small_data(small), bytes, pool.split(small, *place % PoolLayout::kTails)};
  }
  std::optional<Draft> draft_head(const Envelope& envelope, uint32_t header_bytes, uint32_t body_bytes,
                                  const uint8_t* tail) {
    const std::optional<Draft> made = draft_head(envelope.destination, header_bytes + body_bytes, tail);
    if (made) write_header(made->packet, envelope, header_bytes, made->bytes);
    return made;
  }

  // For a packet that a program has written whole: a copy, which shares its tail if that is worth it.
  Draft draft_copy(uint32_t destination, const uint8_t* packet, uint32_t bytes);

  // Call before draft_head(), unless no `tail` that it has been given can have changed since.
  void distrust_tails() { tails_.distrust(); }
  nic::SharedTails& tails() { return tails_; }

  // For a packet to another host that goes on, after its first PoolLayout::kSmallBytes, as the pool's
  // repeated buffer does from `begin`. No header is written. Nothing if it must be made whole.
  std::optional<Draft> draft_slice(uint32_t bytes, uint32_t begin) {
    if (tap || !nic_.pool().can_slice()) return std::nullopt;
    const TransmitPool::Buffer small = nic_.allocate(PoolLayout::kSmallBytes, true);
    return Draft{nic_.pool().small_data(small), bytes, nic_.pool().slice(small, begin)};
  }

  void write_header(uint8_t* packet, const Envelope& envelope, uint32_t header_bytes, uint32_t bytes) {
    header_at<IpHeader>(packet) = {
        .version_and_words = IpHeader::kPlain,
        .tos = envelope.tos,
        .total_bytes = static_cast<uint16_t>(bytes),
        .id = next_id(),
        .fragment = envelope.dont_fragment ? IpHeader::kDontFragment : uint16_t{0},
        .ttl = envelope.ttl,
        .protocol = envelope.protocol,
        .checksum = 0,
        .source = envelope.source,
        .destination = envelope.destination,
    };
    if (header_bytes != sizeof(IpHeader)) [[unlikely]]
      extend_to_ipv6(packet, envelope.flow_label);
  }
  uint16_t next_id() { return ++last_id_; }

  void send(const Draft& draft, const SendOptions& options = {}) {
    if (draft.buffer == TransmitPool::kNone) [[unlikely]]
      return send_from_arena(draft, options);
    const uint8_t priority = tos_priority(header_at<IpHeader>(draft.packet).tos);
    const uint32_t egress =
        options.sender ? options.sender->egress : nic_for(header_at<IpHeader>(draft.packet).source);
    const nic::Outbound packet{options.sender, draft.buffer, static_cast<uint16_t>(draft.bytes), priority,
                               options.stamped};
    if (tap) [[unlikely]]
      return send_past_tap(egress, packet.copy(), options.not_before, options.drawn_delay);
    nic_.egress(egress).send(packet, options.not_before);
  }

  // An arena draft that would fit the link was made for a next hop on this host, whatever its header says.
  bool stays_local(const Draft& draft) const {
    return draft.buffer == TransmitPool::kNone &&
           (draft.bytes <= mtu_ || is_local(header_at<IpHeader>(draft.packet).destination));
  }

  // What stays local takes no time, unless it goes from one NIC to another.
  bool is_instant(const Draft& draft, const Endpoint* sender) const {
    return stays_local(draft) && egress_of(draft, sender) < nic::Sender::kInside;
  }

  // What Sender::on_departure will be given. kNone for what leaves in fragments.
  TransmitPool::Buffer name_of(const Draft& draft) const {
    return stays_local(draft) ? static_cast<uint32_t>(draft.packet - context_.port.at(0)) : draft.buffer;
  }

  // For the run's counters, in which what happens after its end has no part.
  void note_retransmission(uint32_t destination) {
    if (!is_local(destination) && now() < context_.port.terminate) ++context_.port.tcp_counts.retransmissions;
  }
  void note_out_of_order(uint32_t source) {
    if (!is_local(source) && now() < context_.port.terminate) ++context_.port.tcp_counts.out_of_order;
  }
  void note_datagram(const Draft& draft) {
    if (has_sent_datagram_ || stays_local(draft)) [[likely]]
      return;
    has_sent_datagram_ = true;
    context_.port.has_sent_datagram |= now() < context_.port.terminate;
  }

  void discard(const Draft& draft);

  // A copy in one piece in the arena, which the caller frees.
  uint8_t* copy(const uint8_t* bytes, uint32_t count, const uint8_t* tail = nullptr) const;

  // Received bytes stay in the staging area while they can, so that a datagram which is read at once is
  // copied only once. An endpoint that points there says so, and is asked in time to copy what is left.
  void lend_to(Endpoint& borrower) {
    if (!borrowers_.is_linked(borrower)) borrowers_.push_back(borrower);
  }
  void recall_loans() {
    while (Endpoint* borrower = borrowers_.pop_front()) borrower->keep_borrowed();
  }

  Tap* tap = nullptr;

 private:
  bool has_further_nics() const { return __builtin_expect(nics_ > 1, 0) != 0; }
  bool is_further_address(uint32_t ip) const;
  uint32_t ipv6_source_for(uint32_t destination, int interface) const;
  int check_ipv6_route(uint32_t source, uint32_t destination) const;
  int explain_no_route(uint32_t destination) const;
  uint32_t egress_of(const Draft& draft, const Endpoint* sender) const {
    const auto& header = header_at<IpHeader>(draft.packet);
    return sender ? sender->egress : egress_for(header.source, header.destination);
  }
  void carry(const nic::Outbound& packet, VirtualTime last_bit) override;
  void announce(const nic::Outbound& packet, bool stays_inside) override;
  void send_past_tap(uint32_t egress, const nic::Outbound& packet, VirtualTime not_before,
                     Duration drawn_delay);
  void send_from_arena(const Draft& draft, const SendOptions& options);
  void send_fragments(const Draft& whole, SendOptions options);

  const nic::HostContext context_;
  const bool has_outages_ = config().outages != nullptr;
  bool has_sent_datagram_ = false;    // spares a look at a cold line of the port
  const bool has_further_addresses_;  // beyond eth0's of IPv4
  uint32_t address_;
  uint32_t hosts_;
  uint32_t nics_;
  HostId host_;
  uint32_t mtu_;
  uint16_t last_id_ = 0;
  uint16_t last_fragmented_id_;  // apart, so that at least twice 2^16 packets leave before one recurs
  List<Endpoint, BorrowerTag> borrowers_;
  nic::Nic& nic_;
  nic::SharedTails tails_;
  DelayLine& loopback_;
  Random random_;
  uint32_t last_ipv6_id_ = 0;
  Vector<DelayLine*> inside_;  // by the sending NIC, and null until used

 public:
  Duration drawn_delay{};  // of the packet that is being received: its rx_delay beyond the least
};

}  // namespace slowlight::netstack
