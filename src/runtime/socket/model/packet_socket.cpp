// AF_PACKET sockets, for a network stack that lives in a program. Links carry IPv4 alone, so a frame's
// Ethernet header is dropped when it is sent and made up when it is received, and ARP is answered on the
// spot.
#include <linux/if_packet.h>
#include <net/if_arp.h>

#include "runtime/socket/model/datagram_socket.hpp"
#include "runtime/socket/model/packet_ring.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kNameBytes = offsetof(sockaddr_ll, sll_addr) + sizeof(MacAddress);

sockaddr_ll link_address(uint16_t ether_type, int interface, uint8_t packet_type, const MacAddress& mac) {
  const uint16_t hardware = interface == kLoopbackIndex ? ARPHRD_LOOPBACK : ARPHRD_ETHER;
  sockaddr_ll address{AF_PACKET, __builtin_bswap16(ether_type), interface, hardware, packet_type, sizeof mac,
                      {}};
  std::memcpy(address.sll_addr, mac.data(), sizeof mac);
  return address;
}

EthernetHeader frame_of(const Datagram& datagram) {
  if (!datagram.arp) return frame_header(datagram.ip().source, datagram.ip().destination, datagram.loopback);
  const auto& reply = header_at<ArpPacket>(datagram.packet);
  return {reply.target_mac, reply.sender_mac, EthernetHeader::kArp};
}

sockaddr_ll sender_of(const Datagram& datagram) {
  const EthernetHeader frame = frame_of(datagram);
  const uint32_t own = datagram.arp        ? header_at<ArpPacket>(datagram.packet).target_ip
                       : datagram.outgoing ? datagram.ip().source
                                           : datagram.ip().destination;
  return link_address(frame.type,
                      datagram.loopback ? kLoopbackIndex : kEthernetIndex + stack().ip().nic_for(own),
                      datagram.outgoing ? PACKET_OUTGOING : PACKET_HOST, frame.source);
}

class PacketSocket final : public DatagramSocket, private Waiter {
 public:
  PacketSocket(int type, uint16_t protocol)
      : DatagramSocket(AF_PACKET, type, protocol, DatagramEndpoint::Kind::kPacket),
        Waiter(on_readable, POLLIN) {
    endpoint_.ether_type = __builtin_bswap16(protocol);
    waiters.add(*this);
  }
  ~PacketSocket() override { timers().cancel(ring_timer_); }

  long bind(const SocketAddress& address) override {
    const auto link = address.as<sockaddr_ll>();
    if (address.bytes < sizeof link || address.family() != AF_PACKET) return -EINVAL;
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
    if (ether_type != EthernetHeader::kIp && ether_type != EthernetHeader::kArp) {
      note_unsupported("Ethernet type", ether_type);
      return -EPROTONOSUPPORT;
    }
    const long result = ether_type == EthernetHeader::kIp ? send_ip(message, interface) : send_arp(message);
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
    return DatagramSocket::poll() | (ring_.exists() && ring_.has_unread() ? POLLIN : 0);
  }
  long backing(uint64_t offset, bool, Backing& backing) override { return ring_.backing(offset, backing); }

 private:
  long send_ip(Outgoing& message, int interface) {
    IpHeader header;
    const size_t bytes = message.data.left();
    if (bytes >= sizeof header && !message.data.take(&header, sizeof header)) return -EFAULT;
    if (bytes < sizeof header || !header.fits(bytes)) {
      note_unsupported("frame of type IPv4 with no such packet in it");
      return -EINVAL;
    }
    Dispatch dispatch = endpoint_.dispatch();
    uint16_t unused = 0;
    if (const long error = read_control(message.control, dispatch, unused)) return error;
    if (interface >= kEthernetIndex) dispatch.egress = interface - kEthernetIndex;
    return send_packet(header, message, dispatch, interface == kLoopbackIndex);
  }

  long send_arp(Outgoing& message) {
    ArpPacket request;
    if (message.data.left() < sizeof request) return -EINVAL;
    if (!message.data.take(&request, sizeof request)) return -EFAULT;
    stack().datagrams().answer_arp(request);
    finish_send(0);
    return 0;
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
    tpacket_req shape;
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
        if (ring_.exists()) return -EBUSY;
        ring_.reserved_bytes = number;
        return 0;
      case PACKET_RX_RING:
        if (!has_ring_version_) return refuse_ring_version();
        if (const long error = value.read(shape) ? ring_.make(shape) : -EINVAL) return error;
        while (!endpoint_.queue().empty()) endpoint_.pop();  // as in Linux
        return 0;
      default:
        return refuse_option(SOL_PACKET, name);
    }
  }

  static long refuse_ring_version() {
    note_unsupported("packet ring other than TPACKET_V2");
    return -EINVAL;
  }

  // The stack is in the middle of a delivery, so the packet moves to the ring just after.
  static void on_readable(Waiter& waiter, uint32_t) {
    auto& self = static_cast<PacketSocket&>(waiter);
    if (self.ring_.exists() && !self.endpoint_.queue().empty()) timers().arm(self.ring_timer_, now());
  }

  void fill_ring(VirtualTime) {
    for (; !endpoint_.queue().empty(); endpoint_.pop()) {
      const Datagram& datagram = endpoint_.queue().front();
      const EthernetHeader frame = frame_of(datagram);
      const bool added = ring_.add(datagram.time, sender_of(datagram),
                                   {reinterpret_cast<const uint8_t*>(&frame), added_bytes()},
                                   {datagram.packet, datagram.bytes});
      ++counts_.tp_packets;
      counts_.tp_drops += !added;
    }
    notify(POLLIN);
  }

  PacketRing ring_;
  Timer ring_timer_ = Timer::calling<&PacketSocket::fill_ring>(this);
  bool has_ring_version_ = false;
  tpacket_stats counts_{};  // of the ring, since they were last asked for
};

}  // namespace

Socket* make_packet_socket(int type, uint16_t protocol) { return new PacketSocket(type, protocol); }

}  // namespace slowlight::runtime
