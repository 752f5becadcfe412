// Raw IP sockets, for protocols that live in a program, and the ICMP echo sockets that ping prefers.
#include "runtime/socket/model/datagram_socket.hpp"

namespace slowlight::runtime {
namespace {

using Kind = DatagramEndpoint::Kind;

constexpr int kIcmpFilter = 1;  // at level SOL_RAW, and at ICMPv6's

class RawSocket final : public DatagramSocket {
 public:
  RawSocket(int domain, int protocol) : DatagramSocket(domain, SOCK_RAW, protocol, Kind::kRaw) {
    if (is_for_icmp6()) endpoint_.checksum_offset = offsetof(IcmpHeader, checksum);
    endpoint_.header_included = protocol == IPPROTO_RAW;
    endpoint_.local.port = protocol;
  }

  long send(Outgoing& message) override {
    const size_t bytes = message.data.left();
    if (bytes > kIpBytesMax) return -EMSGSIZE;
    Dispatch dispatch = endpoint_.dispatch();
    if (const long error = prepare_send(message, dispatch, segment_bytes_)) return error;
    if (domain == AF_INET6 && dispatch.destination_port != 0 && dispatch.destination_port != protocol)
      return -EINVAL;
    if (endpoint_.header_included) return send_whole(message, dispatch);
    const int place = endpoint_.checksum_offset;
    if (place >= 0 && place + sizeof(Be16) > bytes) return -EINVAL;
    if (const long error = check_size(dispatch, ip_header_bytes(dispatch.envelope.destination) + bytes))
      return error;
    if (const long error = await_room(dispatch, message.flags)) return error;
    charge_packets(1, 0, bytes);
    const Draft draft = endpoint_.ip().draft(dispatch.envelope, bytes);
    if (!fill(draft, draft.body(), message, bytes)) return -EFAULT;
    if (place >= 0) {
      Be16& field = header_at<Be16>(draft.body() + place) = 0;
      const uint16_t sum = body_checksum(draft.packet, draft.bytes);
      field = sum == 0 && protocol == IPPROTO_UDP ? 0xffff : sum;
    }
    endpoint_.send(draft, dispatch);
    return finish_send(bytes);
  }

  long receive(Incoming& message) override { return receive_one(message); }

  long set_option(int level, int name, OptionValue value) override {
    if (is_filter(level, name)) {
      if (!is_for_icmp()) return -EOPNOTSUPP;
      return (domain == AF_INET6 ? value.read(endpoint_.icmp_filter) : value.read(endpoint_.icmp_filter[0]))
                 ? 0
                 : -EINVAL;
    }
    if (is_checksum_option(level, name)) return set_checksum_offset(level, value);
    if (!is_header_option(level, name)) return DatagramSocket::set_option(level, name, value);
    int number = 0;
    if (!read_number(level, value, number)) return -EINVAL;
    endpoint_.header_included = number != 0;
    return 0;
  }

  long get_option(int level, int name, OptionReply& reply) override {
    if (is_filter(level, name)) {
      if (!is_for_icmp()) return -EOPNOTSUPP;
      return domain == AF_INET6 ? reply.put(endpoint_.icmp_filter) : reply.put(endpoint_.icmp_filter[0]);
    }
    if (is_checksum_option(level, name)) return reply.put(endpoint_.checksum_offset);
    if (is_header_option(level, name)) return put_number(level, endpoint_.header_included, reply);
    return DatagramSocket::get_option(level, name, reply);
  }

 private:
  bool is_for_icmp6() const { return domain == AF_INET6 && protocol == IPPROTO_ICMPV6; }
  bool is_for_icmp() const { return domain == AF_INET ? protocol == IPPROTO_ICMP : is_for_icmp6(); }
  bool is_filter(int level, int name) const {
    return level == (domain == AF_INET6 ? SOL_ICMPV6 : SOL_RAW) && name == kIcmpFilter;
  }
  bool is_ipv6_level(int level) const {
    return domain == AF_INET6 && (level == SOL_IPV6 || level == SOL_RAW);
  }
  bool is_checksum_option(int level, int name) const { return is_ipv6_level(level) && name == IPV6_CHECKSUM; }
  bool is_header_option(int level, int name) const {
    return domain == AF_INET6 ? is_ipv6_level(level) && name == IPV6_HDRINCL
                              : level == SOL_IP && name == IP_HDRINCL;
  }

  long set_checksum_offset(int level, OptionValue value) {
    int offset = 0;
    if (!value.read(offset) || (is_for_icmp6() && level == SOL_IPV6) || (offset > 0 && offset % 2 != 0))
      return -EINVAL;
    endpoint_.checksum_offset = std::max(offset, -1);
    return 0;
  }

  uint32_t hidden_bytes(const Datagram& datagram) const override {
    return domain == AF_INET6 ? datagram.ip().header_bytes() : 0;
  }
  bool send_meets_trouble() const override { return endpoint_.header_included; }

  // As Linux does, it fills in IPv4's length, and its source and id if they are zero. The call's address
  // chooses the interface, and switches go by the header.
  long send_whole(Outgoing& message, Dispatch& dispatch) {
    OwnHeader header;
    const size_t bytes = message.data.left();
    if (const long error = take_header(message, domain == AF_INET6, header)) return error;
    if (IpHeader& ip = header.ip(); domain == AF_INET) {
      ip.total_bytes = bytes;
      if (ip.source == 0) ip.source = dispatch.envelope.source;
      if (ip.id == 0) ip.id = endpoint_.ip().next_id();
    }
    if (!header.fits(bytes)) return -EINVAL;
    const bool by_loopback = endpoint_.ip().is_local(dispatch.envelope.destination);
    if (!by_loopback && endpoint_.ip().is_local(header.destination())) {
      note_unsupported("packet for this host by way of another");
      return -ENETUNREACH;
    }
    return send_packet(header, header.ip().total_bytes, message, dispatch, by_loopback);
  }
};

// Its "port" is the id of its echo requests.
class PingSocket final : public DatagramSocket {
 public:
  PingSocket(int domain, int protocol) : DatagramSocket(domain, SOCK_DGRAM, protocol, Kind::kPing) {}

  long send(Outgoing& message) override {
    IcmpHeader header;
    const size_t bytes = message.data.left();
    if (bytes > kIpBytesMax) return -EMSGSIZE;
    if (bytes < sizeof header) return -EINVAL;
    if (!message.data.take(&header, sizeof header)) return -EFAULT;
    const uint8_t echo = domain == AF_INET6 ? uint8_t{IcmpHeader::kEcho6} : uint8_t{IcmpHeader::kEcho};
    if (header.type != echo || header.code != 0) return -EINVAL;
    Dispatch dispatch = endpoint_.dispatch();
    if (const long error = prepare_send(message, dispatch, segment_bytes_)) return error;
    if (const long error = check_size(dispatch, ip_header_bytes(dispatch.envelope.destination) + bytes))
      return error;
    if (const long error = await_room(dispatch, message.flags)) return error;
    charge_packets(1, 0, bytes);
    const Draft draft = endpoint_.ip().draft(dispatch.envelope, bytes);
    if (!fill(draft, draft.body() + sizeof header, message, bytes - sizeof header)) return -EFAULT;
    auto& sent =
        header_at<IcmpHeader>(draft.body()) = {header.type, 0, 0, endpoint_.local.port, header.sequence};
    sent.checksum = body_checksum(draft.packet, draft.bytes);
    endpoint_.send(draft, dispatch);
    return finish_send(bytes);
  }

  long receive(Incoming& message) override { return receive_one(message); }

 private:
  uint32_t hidden_bytes(const Datagram& datagram) const override { return datagram.ip().header_bytes(); }
  bool send_meets_trouble() const override { return false; }
};

}  // namespace

Socket* make_raw_socket(int domain, int protocol) { return new RawSocket(domain, protocol); }
Socket* make_ping_socket(int domain, int protocol) { return new PingSocket(domain, protocol); }

}  // namespace slowlight::runtime
