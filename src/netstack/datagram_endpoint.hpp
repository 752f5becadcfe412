// A socket that sends and receives whole packets: UDP, ICMP echo, raw IP or AF_PACKET. They differ in what
// they match and in which headers the program sees, so the queue holds whole IP packets and the reader skips.
#pragma once

#include "netstack/bindings.hpp"
#include "netstack/ip.hpp"

namespace slowlight::netstack {

class Datagrams;

struct Datagram {
  const IpHeader& ip() const { return header_at<IpHeader>(packet); }
  uint32_t held_bytes() const { return bytes + is_late * sizeof(Duration); }
  Duration drawn_delay() const {  // see Ip
    Duration delay{};
    if (is_late) std::memcpy(&delay, packet + bytes, sizeof delay);
    return delay;
  }

  const uint8_t* packet;
  const uint8_t* tail;    // as in Inbound, while it is borrowed
  VirtualTime time;       // when it reached the socket
  uint32_t drops_before;  // the socket's count, for SO_RXQ_OVFL
  uint16_t bytes;
  bool borrowed : 1;  // it lies in the staging area rather than the arena
  bool loopback : 1;
  bool outgoing : 1;  // a packet socket's copy of something sent
  bool arp : 1;       // a packet socket's answer to ARP; not an IP packet
  bool is_late : 1;   // its drawn_delay() follows its bytes
};

// An entry of the error queue: an ICMP error, a local one, or a transmit timestamp. See sock_extended_err.
struct Report {
  enum Origin : uint8_t { kLocal = 1, kIcmp = 2, kTimestamp = 4 };

  VirtualTime time;
  uint8_t* payload = nullptr;  // from the arena
  uint32_t payload_bytes = 0;
  Address destination;  // of the packet that it concerns
  IpHeader icmp_ip{};   // of the ICMP error
  uint32_t info = 0;
  uint32_t data = 0;
  uint8_t error;
  Origin origin;
  uint8_t type = 0;
  uint8_t code = 0;
  bool hardware = false;  // for a timestamp: which clock is reported
};

// Which transmit timestamps a packet wants.
struct Stamps {
  bool any() const { return scheduled || software || hardware; }

  bool scheduled : 1 = false;  // when it is sent
  bool software : 1 = false;   // these two when its first bit leaves
  bool hardware : 1 = false;
  bool both : 1 = false;  // otherwise the hardware's replaces the software's
  bool without_payload : 1 = false;
  bool numbered : 1 = false;
};

// How to send one message: the socket's settings, overridden by the call's address and control messages.
struct Dispatch {
  Envelope envelope;
  uint16_t destination_port;
  Stamps stamps;
  uint8_t interface = 0;  // that a control message names
  uint8_t egress = 0;     // as in Sender
  VirtualTime not_before = kTimeZero;
};

// Where a packet socket's packets go on to, just after they have come.
class ReceiveRing {
 public:
  // For one more than the socket holds. Otherwise the ring counts a drop.
  virtual bool promises_room() = 0;

 protected:
  ~ReceiveRing() = default;
};

class DatagramEndpoint final : public Endpoint, public Binding, public SocketSettings {
 public:
  enum class Kind : uint8_t { kUdp, kPing, kRaw, kPacket };

  // What a queued packet costs of the receive buffer beyond its bytes, as Linux's bookkeeping does.
  static constexpr uint32_t kOverheadBytes = 256;

  static constexpr uint32_t head_payload_bytes(uint32_t ip_bytes) {
    return PoolLayout::kSmallBytes - ip_bytes - sizeof(UdpHeader);
  }

  DatagramEndpoint(Datagrams& layer, Observer& observer, Kind kind, uint8_t protocol);
  ~DatagramEndpoint();

  // These return 0 or a negated errno.
  int bind(Address address, bool port_later = false);  // then a port of 0 is chosen only when it is needed
  int connect(Address peer);
  void disconnect();

  // ---- Sending: route(), then can_send(), then draft and send() for each packet ----

  Dispatch dispatch() const { return {{source_, remote.ip, protocol, tos, ttl}, remote.port, stamps}; }

  // Binds if need be, and completes and checks the addresses.
  int route(Dispatch& dispatch) {
    Envelope& envelope = dispatch.envelope;
    if (!bound()) [[unlikely]]
      if (const int error = bind_anywhere()) return error;
    if (envelope.destination == 0) [[unlikely]]
      envelope.destination = envelope.source ? envelope.source : kLoopbackAddress;
    if ((dispatch.interface | interface) == 0) [[likely]]
      return route_by(0, dispatch);
    return route_by_interface(dispatch);
  }

  // After false from either, the observer hears of POLLOUT when that changes.
  bool can_send(const Dispatch& dispatch) {
    const Envelope& envelope = dispatch.envelope;
    egress = dispatch.egress;
    last_priority_ = tos_priority(envelope.tos);
    if (unsent_bytes < send_bytes_max && ip_.nic().egress_of(*this).has_room(*this, last_priority_))
        [[likely]]
      return true;
    return (egress < kInside && ip_.is_local(envelope.destination)) || writable();
  }
  bool writable();

  // The observer hears of POLLOUT, if that holds, each time that one of the packets sent so far leaves.
  void tell_of_departures();

  // Both headers are written; the payload follows them. If `tail` is not null, it is the part of the payload
  // from head_payload_bytes() on, and the draft may be split: see Ip::draft_head.
  Draft draft_udp(const Dispatch& dispatch, uint32_t payload_bytes, const uint8_t* tail = nullptr,
                  uint32_t ip_bytes = sizeof(IpHeader)) {
    const uint16_t bytes = sizeof(UdpHeader) + payload_bytes;
    const auto head = tail && !dispatch.stamps.any()
                          ? ip_.draft_head(dispatch.envelope, ip_bytes, bytes, tail)
                          : std::nullopt;
    const Draft draft = head ? *head : ip_.draft(dispatch.envelope, ip_bytes, bytes);
    header_at<UdpHeader>(draft.packet + ip_bytes) = {local.port, dispatch.destination_port, bytes, 0};
    return draft;
  }

  void send(const Draft& draft, const Dispatch& dispatch) {
    egress = dispatch.egress;
    ip_.note_datagram(draft);
    if (pacing_bytes_per_second != kUnpaced || has_paced_ || dispatch.stamps.any()) [[unlikely]]
      return send_with_extras(draft, dispatch);
    ip_.send(draft, {this, dispatch.not_before});
  }

  // ---- Receiving ----

  // False if the receive buffer is full.
  bool enqueue(const Inbound& packet) {
    if (packet.origin != Inbound::Origin::kStaging) [[unlikely]]
      return enqueue_copy(packet);
    if (!admit({packet.packet, packet.tail, ip_.now(), drops, static_cast<uint16_t>(packet.bytes), true}))
      return false;
    ++borrowed_;
    ip_.lend_to(*this);
    return true;
  }

  // With `whole`, for a reader who sees the IP header, the packet takes the form that it has on a real link.
  bool enqueue_copy(const Inbound& packet, Datagram marks = {}, bool whole = false);

  const Ring<Datagram>& queue() const { return queue_; }
  uint32_t queued_bytes() const { return queued_bytes_; }

  // When its last bit came, if it was on a link. What has been delayed is never borrowed.
  VirtualTime arrival_of(const Datagram& datagram) const {
    if (datagram.borrowed) [[likely]]
      return datagram.time;
    return datagram.time - ip_.config().net.rx_delay - datagram.drawn_delay();
  }

  // Most packet sockets get copies of what another socket reads.
  bool carries_flows() const { return is_players && (kind == Kind::kUdp || kind == Kind::kRaw); }

  void pop() {
    const Datagram& datagram = queue_.front();
    if (ip_.nic().goodput().is_read_late(arrival_of(datagram), ip_.now())) [[unlikely]]
      count_late(datagram);
    queued_bytes_ -= datagram.bytes + kOverheadBytes;
    if (datagram.borrowed) [[likely]] {
      --borrowed_;
    } else {
      free_copy(datagram);
    }
    queue_.pop_front();
  }

  // ---- Errors ----

  // Takes over the report's payload.
  void report(const Report& report);
  const Ring<Report>& reports() const { return reports_; }
  void pop_report();
  bool wants_reports_of(uint32_t ip) const { return is_ipv6(ip) ? wants_ipv6_reports : wants_reports; }
  bool has_trouble() const { return error != 0 || !reports_.empty(); }

  // A packet that it sent has drawn an ICMP error. Takes over the report's payload.
  void on_icmp_error(const Report& report, bool hard);

  Ip& ip() const { return ip_; }

  const Kind kind;
  uint8_t protocol;
  Stamps stamps;
  bool wants_reports = false;  // IP_RECVERR
  bool wants_ipv6_reports = false;
  uint8_t error = 0;   // the pending errno
  uint32_t drops = 0;  // for want of buffer

 private:
  struct PendingStamp {
    TransmitPool::Buffer buffer;  // the packet's, or its first fragment's
    Stamps stamps;
    Report report;
    uint32_t egress = 0, priority = 0;
    uint64_t ticket = 0;  // see Nic::await_stamp
  };

  void keep_borrowed() override;
  void on_room() override;
  void on_first_fragment(TransmitPool::Buffer buffer) override;
  void on_departure(TransmitPool::Buffer buffer) override;
  void on_stamp(uint64_t ticket, VirtualTime first_bit) override;

  int route_by(int device, Dispatch& dispatch) const {
    Envelope& envelope = dispatch.envelope;
    if (envelope.source == 0) envelope.source = ip_.source_for(envelope.destination, device);
    dispatch.egress = ip_.egress_for(envelope.source, envelope.destination, device);
    return ip_.check_route(envelope.source, envelope.destination);
  }

  int route_by_interface(Dispatch& dispatch) const;
  bool admit(const Datagram& datagram);
  void free_copy(const Datagram& datagram);
  void count_late(const Datagram& datagram);
  int bind_anywhere();
  void set_local_ip(uint32_t ip);
  void send_with_extras(const Draft& draft, const Dispatch& dispatch);
  void stamp(const Draft& draft, Stamps wanted);
  void report_stamp(Report stamp, uint32_t kind, bool hardware, VirtualTime time);
  void finish_stamp(const PendingStamp& pending, VirtualTime time);

  Ip& ip_;
  Observer& observer_;
  Ring<Datagram> queue_;
  uint32_t queued_bytes_ = 0;  // datagrams and reports, with overhead
  uint32_t source_ = 0;        // local.ip, unless that is a group's address
  uint16_t borrowed_ = 0;      // how many of the queue's datagrams are
  uint8_t last_priority_ = 0;  // of the latest send, which poll() takes for the next one's
  bool tells_of_departures_ = false;
  bool has_paced_ = false;
  Address chosen_;  // what bind() named; disconnect() keeps that much

  nic::Backlog backlogs_[nic::kNicPriorities];
  Datagrams& layer_;
  VirtualTime next_paced_ = kTimeZero;
  VirtualTime let_go_ = kTimeZero;       // when the last that was held back begins its tx_delay
  VirtualTime paced_until_ = kTimeZero;  // and when it joins the NIC's queue
  Ring<Report> reports_;
  Ring<PendingStamp> pending_stamps_;

 public:
  uint32_t next_stamp_number = 0;
  std::array<uint32_t, 8> icmp_filter{};  // a raw socket does not get the ICMP types whose bits are set
  int checksum_offset = -1;               // IPV6_CHECKSUM: where a raw socket's packets have one
  bool header_included = false;           // a raw socket's program writes the IP header
  bool is_players = false;                // its program is given the flows
  bool is_nic_queue = false;              // a packet socket gets its packets from NicQueues, and no copies
  ReceiveRing* ring = nullptr;
  uint16_t ether_type = 0;  // what a packet socket listens for
};

}  // namespace slowlight::netstack
