// AF_PACKET sockets, for a network stack that lives in a program. Links carry IP alone, so a frame's
// Ethernet header is dropped when it is sent and made up when it is received, and ARP and neighbour
// solicitations are answered on the spot.
//
// Under host.nic_owner: af_packet, one with a receive ring is a queue of its NIC (netstack/nic_queues.hpp),
// and there are transmit rings. They stand for a card's, so their packets have no packet_cost or byte_cost.
#include <linux/if_packet.h>

#include "netstack/nic_queues.hpp"
#include "runtime/socket/model/datagram_socket.hpp"
#include "runtime/socket/model/frames.hpp"
#include "runtime/socket/model/packet_ring.hpp"
#include "runtime/socket/model/transmit_ring.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kNameBytes = offsetof(sockaddr_ll, sll_addr) + sizeof(MacAddress);

long check_ether_type(uint16_t ether_type) {
  if (ether_type == EthernetHeader::kIp || ether_type == EthernetHeader::kArp) return 0;
  if (ether_type == EthernetHeader::kIpv6 && stack().ip().has_ipv6()) return 0;
  note_unsupported("Ethernet type", ether_type);
  return -EPROTONOSUPPORT;
}

long refuse_empty_frame(bool is_ipv6) {
  note_unsupported(is_ipv6 ? "frame of type IPv6 with no such packet in it"
                           : "frame of type IPv4 with no such packet in it");
  return -EINVAL;
}

bool rings_own_nics() { return stack().ip().config().nic_owner == NicOwner::kPacketSocket; }

NicQueues& nic_queues() {
  if (!stack().driver()) stack().set_driver(*arena().create<NicQueues>(stack().ip()));
  return static_cast<NicQueues&>(*stack().driver());
}

class PacketSocket final : public DatagramSocket, private Waiter, private NicQueue, private ReceiveRing {
 public:
  PacketSocket(int type, uint16_t protocol)
      : DatagramSocket(AF_PACKET, type, protocol, DatagramEndpoint::Kind::kPacket),
        Waiter(on_ready, POLLIN | POLLOUT),
        NicQueue(endpoint_) {
    endpoint_.ether_type = __builtin_bswap16(protocol);
    waiters.add(*this);
  }
  ~PacketSocket() override {
    timers().cancel(ring_timer_);
    timers().cancel(transmit_timer_);
    if (endpoint_.is_nic_queue) nic_queues().remove(*this);
  }

  long bind(const SocketAddress& address) override {
    const auto link = address.as<sockaddr_ll>();
    if (address.bytes < sizeof link || address.family() != AF_PACKET || group) return -EINVAL;
    if (!endpoint_.ip().has_interface(link.sll_ifindex)) return -ENODEV;
    endpoint_.interface = link.sll_ifindex;
    if (link.sll_protocol != 0) endpoint_.ether_type = __builtin_bswap16(link.sll_protocol);
    return 0;
  }

  long connect(const SocketAddress&) override { return -EOPNOTSUPP; }
  long shutdown(int) override { return -EOPNOTSUPP; }
  long peer_name(SocketAddress&) override { return -EOPNOTSUPP; }

  long local_name(SocketAddress& name) override {
    if (endpoint_.interface == 0) {
      name.set(sockaddr_ll{AF_PACKET, __builtin_bswap16(endpoint_.ether_type)},
               offsetof(sockaddr_ll, sll_addr));
      return 0;
    }
    const MacAddress mac = endpoint_.interface >= kEthernetIndex
                               ? mac_of(endpoint_.ip().address(endpoint_.interface - kEthernetIndex))
                               : MacAddress{};
    name.set(link_address(endpoint_.ether_type, endpoint_.interface, 0, mac), kNameBytes);
    return 0;
  }

  long send(Outgoing& message) override {
    if (transmit_ring_.exists()) return send_ring(message);
    const size_t bytes = message.data.left();
    int interface = endpoint_.interface;
    uint16_t ether_type = endpoint_.ether_type;
    if (message.to) {
      const auto link = message.to->as<sockaddr_ll>();
      if (message.to->bytes < sizeof link) return -EINVAL;
      interface = link.sll_ifindex;
      ether_type = __builtin_bswap16(link.sll_protocol);
    }
    if (interface == 0 || !endpoint_.ip().has_interface(interface)) return -ENXIO;
    if (type == SOCK_RAW) {
      EthernetHeader frame;
      if (bytes < sizeof frame) return -EINVAL;
      if (!message.data.take(&frame, sizeof frame)) return -EFAULT;
      ether_type = frame.type;
    }
    if (const long error = check_ether_type(ether_type)) return error;
    const long result = ether_type == EthernetHeader::kArp
                            ? send_arp(message)
                            : send_ip(message, interface, ether_type == EthernetHeader::kIpv6);
    return result < 0 ? result : bytes;
  }

  long receive(Incoming& message) override { return receive_one(message); }

  long set_option(int level, int name, OptionValue value) override {
    if (level == SOL_PACKET) return set_packet_option(name, value);
    return level == SOL_IP ? -ENOPROTOOPT : DatagramSocket::set_option(level, name, value);
  }

  long get_option(int level, int name, OptionReply& reply) override {
    if (level == SOL_PACKET && name == PACKET_RESERVE) return reply.put(ring_.reserved_bytes);
    if (level == SOL_PACKET && name == PACKET_STATISTICS && ring_.exists())
      return reply.put(std::exchange(counts_, {}));
    if (level != SOL_PACKET || name != PACKET_HDRLEN) return DatagramSocket::get_option(level, name, reply);
    int version = 0;  // comes in the answer's place
    if (!read_guest(version, reply.guest)) return -EFAULT;
    return version == TPACKET_V2 ? reply.put<int>(sizeof(tpacket2_hdr)) : refuse_ring_version();
  }

  uint32_t poll() override {
    is_watched_ = true;
    const uint32_t events = DatagramSocket::poll() | (ring_.exists() && ring_.has_unread() ? POLLIN : 0);
    if (!transmit_ring_.exists()) return events;
    return transmit_ring_.is_full() ? events & ~(POLLOUT | POLLWRBAND) : events | POLLOUT;
  }
  long backing(uint64_t offset, bool, Backing& backing) override {
    if (transmit_ring_.exists() && offset >= ring_.bytes())
      return transmit_ring_.backing(offset - ring_.bytes(), backing);
    return ring_.backing(offset, backing);
  }

 private:
  long send_ip(Outgoing& message, int interface, bool is_ipv6) {
    OwnHeader header;
    const size_t bytes = message.data.left();
    const long failure = take_header(message, is_ipv6, header);
    if (failure == -EFAULT) return failure;
    if (failure != 0 || !header.fits(bytes)) return refuse_empty_frame(is_ipv6);
    if (header.is_solicitation()) {
      Ipv6Address target;
      if (!message.data.take(&target, sizeof target)) return -EFAULT;
      stack().datagrams().answer_solicitation(header, target, endpoint_);
      return finish_send(0);
    }
    Dispatch dispatch = endpoint_.dispatch();
    uint16_t unused = 0;
    if (const long error = read_control(message.control, dispatch, unused)) return error;
    if (interface >= kEthernetIndex) dispatch.egress = interface - kEthernetIndex;
    return send_packet(header, header.ip().carried_of(bytes), message, dispatch, interface == kLoopbackIndex);
  }

  long send_arp(Outgoing& message) {
    ArpPacket request;
    if (message.data.left() < sizeof request) return -EINVAL;
    if (!message.data.take(&request, sizeof request)) return -EFAULT;
    stack().datagrams().answer_arp(request, endpoint_);
    finish_send(0);
    return 0;
  }

  long send_ring(const Outgoing& message) {
    if (message.to || !message.control.empty()) {
      note_unsupported("address or control message in a send from a transmit ring");
      return -EINVAL;
    }
    if (endpoint_.interface == 0) return -ENXIO;
    long result = 0;
    for (; transmit_ring_.has_filled(); transmit_ring_.hand_over()) {
      RingFrame frame;
      const long error = read_frame(transmit_ring_.filled(), frame);
      if (error == 0) result += transmit_ring_.filled().size();
      if (error == 0 || skips_bad_frames_) continue;
      transmit_ring_.reject();
      result = error;
      break;
    }
    transmit(now());
    if (result < 0 || message.flags & MSG_DONTWAIT) return result;
    for (const VirtualTime deadline = send_deadline(); transmit_ring_.has_handed();) {
      if (const long error = await(POLLOUT, deadline)) return error;
    }
    return result;
  }

  long read_frame(std::span<const uint8_t> bytes, RingFrame& frame) const {
    uint16_t ether_type = endpoint_.ether_type;
    if (bytes.size() <= added_bytes()) return refuse_frame("frame of impossible length in a transmit ring");
    if (type == SOCK_RAW) ether_type = header_at<EthernetHeader>(bytes.data()).type;
    if (const long error = check_ether_type(ether_type)) return error;
    frame = {bytes.subspan(added_bytes()), ether_type == EthernetHeader::kArp, {}, endpoint_.dispatch()};
    if (frame.is_arp)
      return frame.packet.size() < sizeof(ArpPacket) ? refuse_frame("short ARP frame in a transmit ring") : 0;
    const bool is_ipv6 = ether_type == EthernetHeader::kIpv6;
    if (!frame.header.read(is_ipv6, frame.packet) || !frame.header.fits(frame.packet.size()))
      return refuse_empty_frame(is_ipv6);
    if (frame.header.is_solicitation()) return 0;
    if (endpoint_.interface >= kEthernetIndex) frame.dispatch.egress = endpoint_.interface - kEthernetIndex;
    const long error =
        route_packet(frame.header, frame.bytes(), frame.dispatch, endpoint_.interface == kLoopbackIndex);
    if (error == -EMSGSIZE) return refuse_frame("frame beyond the MTU in a transmit ring", error);
    return error == 0 ? 0 : refuse_frame("frame for no host's address in a transmit ring", error);
  }

  // Under PACKET_LOSS the program is not told, so the user must be.
  static long refuse_frame(std::string_view what, long error = -EINVAL) {
    note_unsupported(what);
    return error;
  }

  // False if the NIC has no room for it yet.
  bool transmit_frame(const RingFrame& frame) {
    if (frame.is_arp) {
      stack().datagrams().answer_arp(header_at<ArpPacket>(frame.packet.data()), endpoint_);
      return true;
    }
    if (frame.header.is_solicitation()) {
      stack().datagrams().answer_solicitation(
          frame.header, header_at<Ipv6Address>(&frame.packet[kIpv6HeadersBytesMax]), endpoint_);
      return true;
    }
    if (!endpoint_.can_send(frame.dispatch)) return false;
    const Draft draft =
        endpoint_.ip().draft_copy(frame.dispatch.envelope.destination, frame.packet.data(), frame.bytes());
    frame.header.write_to(draft.packet);
    // The program has asked for no offload, and may keep anything where TCP's checksum would be.
    const bool is_damaged = !frame.header.ip().is_ipv6() &&
                            has_wrong_ip_checksum(header_at<IpHeader>(frame.packet.data()), draft.packet);
    header_at<IpHeader>(draft.packet).checksum = is_damaged ? IpHeader::kDamaged : IpHeader::kAsSent;
    endpoint_.send(draft, frame.dispatch);
    return true;
  }

  void transmit(VirtualTime) {
    const FileRef held = std::exchange(while_sending_, {});
    bool has_freed = false;
    for (; transmit_ring_.has_handed(); transmit_ring_.give_back(), has_freed = true) {
      RingFrame frame;
      if (read_frame(transmit_ring_.handed(), frame) == 0 && !transmit_frame(frame)) break;
    }
    if (has_freed) notify(POLLOUT);
    if (transmit_ring_.has_handed()) while_sending_ = FileRef(this);
  }

  // What the socket holds is about to move to the ring.
  bool promises_room() override {
    if (ring_.has_room(endpoint_.queue().size())) return true;
    ++counts_.tp_packets;
    ++counts_.tp_drops;
    return false;
  }

  bool has_room() const override { return ring_.has_room(); }
  bool is_half_empty() const override { return ring_.is_half_empty(); }

  // Unlike fill_ring() this works at once, so that a packet which finds the ring full counts as dropped.
  bool take(const Inbound& packet) override {
    const auto kept = add_to_ring({.packet = packet.packet,
                                   .tail = packet.tail,
                                   .time = now(),
                                   .bytes = static_cast<uint16_t>(packet.bytes)});
    if (!kept) return false;
    if (kept->size() >= sizeof(IpHeader)) finish_checksums(kept->data(), kept->size());
    notify(POLLIN);
    return true;
  }

  uint32_t hidden_bytes(const Datagram&) const override { return 0; }
  uint32_t added_bytes() const override { return type == SOCK_RAW ? sizeof(EthernetHeader) : 0; }

  long put_added(const Datagram& datagram, Incoming& message) override {
    const EthernetHeader frame = frame_of(datagram);
    return message.put(reinterpret_cast<const uint8_t*>(&frame), added_bytes());
  }

  void name_sender(const Datagram& datagram, SocketAddress& from) const override {
    from.set(sender_of(datagram));
  }

  long set_packet_option(int name, OptionValue value) {
    uint32_t number = 0;
    switch (name) {
      case PACKET_ADD_MEMBERSHIP:  // a link delivers a host's own packets only, so it sees all that there is
      case PACKET_DROP_MEMBERSHIP:
        return value.bytes.size() < sizeof(packet_mreq) ? -EINVAL : 0;
      case PACKET_VERSION:
        if (!value.read(number)) return -EINVAL;
        if (number != TPACKET_V2) return refuse_ring_version();
        has_ring_version_ = true;
        return 0;
      case PACKET_RESERVE:
        if (!value.read(number) || number > INT16_MAX) return -EINVAL;
        if (ring_.exists() || transmit_ring_.exists()) return -EBUSY;
        ring_.reserved_bytes = number;
        return 0;
      case PACKET_RX_RING:
        if (const long error = make_ring(ring_, value)) return error;
        while (!endpoint_.queue().empty()) endpoint_.pop();  // as in Linux
        if (ring_.exists()) endpoint_.ring = this;
        return 0;
      case PACKET_TX_RING:
        return rings_own_nics() ? make_ring(transmit_ring_, value) : refuse_without_owner();
      case PACKET_LOSS:
        if (!rings_own_nics()) return refuse_without_owner();
        if (!value.read(number)) return -EINVAL;
        if (ring_.exists() || transmit_ring_.exists()) return -EBUSY;
        skips_bad_frames_ = number != 0;
        return 0;
      case PACKET_QDISC_BYPASS:  // there is no queue before the NIC's own
        if (!rings_own_nics()) return refuse_option(SOL_PACKET, name);
        return value.read(number) ? 0 : -EINVAL;
      case PACKET_FANOUT:
        if (!endpoint_.is_nic_queue) return refuse_option(SOL_PACKET, name);
        return value.read(number) ? join_group(number & 0xffff, number >> 16) : -EINVAL;
      default:
        return refuse_option(SOL_PACKET, name);
    }
  }

  long make_ring(RingMemory& ring, OptionValue value) {
    tpacket_req shape;
    if (!has_ring_version_) return refuse_ring_version();
    if (const long error = value.read(shape) ? ring.make(shape, ring_.reserved_bytes) : -EINVAL) return error;
    if (ring_.exists() && rings_own_nics() && !endpoint_.is_nic_queue) {
      stack().datagrams().make_nic_queue(endpoint_);
      nic_queues().add(*this);
    }
    return 0;
  }

  // DPDK always asks for PACKET_FANOUT_FLAG_DEFRAG, but expects fragments as a card gives them.
  long join_group(uint16_t id, uint32_t mode) {
    if ((mode & ~(PACKET_FANOUT_FLAG_ROLLOVER | PACKET_FANOUT_FLAG_DEFRAG)) != PACKET_FANOUT_HASH) {
      note_unsupported("PACKET_FANOUT mode", mode);
      return -EINVAL;
    }
    return nic_queues().join(*this, {id, (mode & PACKET_FANOUT_FLAG_ROLLOVER) != 0});
  }

  static long refuse_without_owner() {
    note_unsupported("a packet socket's transmit ring, without host.nic_owner: af_packet");
    return -ENOPROTOOPT;
  }

  static long refuse_ring_version() {
    note_unsupported("packet ring other than TPACKET_V2");
    return -EINVAL;
  }

  // The stack is in the middle of its work, so packets move to or from the rings just after.
  static void on_ready(Waiter& waiter, uint32_t events) {
    auto& self = static_cast<PacketSocket&>(waiter);
    if (self.while_sending_ && events & POLLOUT) timers().arm(self.transmit_timer_, now());
    if (self.ring_.exists() && !self.endpoint_.queue().empty()) timers().arm(self.ring_timer_, now());
  }

  std::optional<std::span<uint8_t>> add_to_ring(const Datagram& datagram) {
    const EthernetHeader frame = frame_of(datagram);
    const auto kept = ring_.add(datagram.time, sender_of(datagram),
                                {reinterpret_cast<const uint8_t*>(&frame), added_bytes()}, datagram.bytes);
    if (kept) join(kept->data(), datagram.packet, datagram.tail, kept->size());
    ++counts_.tp_packets;
    counts_.tp_drops += !kept;
    return kept;
  }

  void fill_ring(VirtualTime) {
    if (nic::Nic& nic = endpoint_.ip().nic(); !is_watched_) {
      nic.activity.has_filled_unwatched_ring = true;
      if (ring_.is_half_empty()) nic.note_caught_up();
    }
    for (; !endpoint_.queue().empty(); endpoint_.pop()) add_to_ring(endpoint_.queue().front());
    notify(POLLIN);
  }

  PacketRing ring_;
  Timer ring_timer_ = Timer::calling<&PacketSocket::fill_ring>(this);
  TransmitRing transmit_ring_;
  Timer transmit_timer_ = Timer::calling<&PacketSocket::transmit>(this);
  FileRef while_sending_;          // this socket, so that what was handed over leaves even if it is closed
  bool skips_bad_frames_ = false;  // PACKET_LOSS
  bool has_ring_version_ = false;
  bool is_watched_ = false;  // or else its ring's reader can wait only by spinning
  tpacket_stats counts_{};   // of the ring, since they were last asked for
};

}  // namespace

Socket* make_packet_socket(int type, uint16_t protocol) { return new PacketSocket(type, protocol); }

}  // namespace slowlight::runtime
