// Raw IP sockets, for protocols that live in a program, and the ICMP echo sockets that ping prefers.
#include "runtime/socket/model/datagram_socket.hpp"

namespace slowlight::runtime {
namespace {

using Kind = DatagramEndpoint::Kind;

constexpr int kIcmpFilter = 1;  // at level SOL_RAW

class RawSocket final : public DatagramSocket {
 public:
  explicit RawSocket(int protocol) : DatagramSocket(AF_INET, SOCK_RAW, protocol, Kind::kRaw) {
    endpoint_.header_included = protocol == IPPROTO_RAW;
    endpoint_.local.port = protocol;
  }

  long send(Outgoing& message) override {
    const size_t bytes = message.data.left();
    if (bytes > kIpBytesMax) return -EMSGSIZE;
    Dispatch dispatch = endpoint_.dispatch();
    if (const long error = prepare_send(message, dispatch, segment_bytes_)) return error;
    if (endpoint_.header_included) return send_whole(message, dispatch);
    if (const long error = check_size(dispatch, sizeof(IpHeader) + bytes)) return error;
    if (const long error = await_room(dispatch, message.flags)) return error;
    charge_packets(1, 0, bytes);
    const Draft draft = endpoint_.ip().draft(dispatch.envelope, bytes);
    if (!fill(draft, draft.body(), message, bytes)) return -EFAULT;
    endpoint_.send(draft, dispatch);
    return finish_send(bytes);
  }

  long receive(Incoming& message) override { return receive_one(message); }

  long set_option(int level, int name, OptionValue value) override {
    if (level == SOL_RAW && name == kIcmpFilter)
      return protocol != IPPROTO_ICMP ? -EOPNOTSUPP : value.read(endpoint_.icmp_filter) ? 0 : -EINVAL;
    if (level != SOL_IP || name != IP_HDRINCL) return DatagramSocket::set_option(level, name, value);
    int number = 0;
    if (!read_number(level, value, number)) return -EINVAL;
    endpoint_.header_included = number != 0;
    return 0;
  }

  long get_option(int level, int name, OptionReply& reply) override {
    if (level == SOL_RAW && name == kIcmpFilter)
      return protocol != IPPROTO_ICMP ? -EOPNOTSUPP : reply.put(endpoint_.icmp_filter);
    if (level == SOL_IP && name == IP_HDRINCL) return put_number(level, endpoint_.header_included, reply);
    return DatagramSocket::get_option(level, name, reply);
  }

 private:
  uint32_t hidden_bytes(const Datagram&) const override { return 0; }
  bool send_meets_trouble() const override { return endpoint_.header_included; }

  // As Linux does, it fills in the length, and the source and id if they are zero. The call's address chooses
  // the interface, and switches go by the header.
  long send_whole(Outgoing& message, Dispatch& dispatch) {
    IpHeader header;
    const size_t bytes = message.data.left();
    if (bytes < sizeof header) return -EINVAL;
    if (!message.data.take(&header, sizeof header)) return -EFAULT;
    header.total_bytes = bytes;
    if (header.source == 0) header.source = dispatch.envelope.source;
    if (header.id == 0) header.id = endpoint_.ip().next_id();
    if (!header.fits(bytes)) return -EINVAL;
    const bool by_loopback = endpoint_.ip().is_local(dispatch.envelope.destination);
    if (!by_loopback && endpoint_.ip().is_local(header.destination)) {
      note_unsupported("packet for this host by way of another");
      return -ENETUNREACH;
    }
    return send_packet(header, message, dispatch, by_loopback);
  }
};

// Its "port" is the id of its echo requests.
class PingSocket final : public DatagramSocket {
 public:
  PingSocket() : DatagramSocket(AF_INET, SOCK_DGRAM, IPPROTO_ICMP, Kind::kPing) {}

  long send(Outgoing& message) override {
    IcmpHeader header;
    const size_t bytes = message.data.left();
    if (bytes > kIpBytesMax) return -EMSGSIZE;
    if (bytes < sizeof header) return -EINVAL;
    if (!message.data.take(&header, sizeof header)) return -EFAULT;
    if (header.type != IcmpHeader::kEcho || header.code != 0) return -EINVAL;
    Dispatch dispatch = endpoint_.dispatch();
    if (const long error = prepare_send(message, dispatch, segment_bytes_)) return error;
    if (const long error = check_size(dispatch, sizeof(IpHeader) + bytes)) return error;
    if (const long error = await_room(dispatch, message.flags)) return error;
    charge_packets(1, 0, bytes);
    const Draft draft = endpoint_.ip().draft(dispatch.envelope, bytes);
    if (!fill(draft, draft.body() + sizeof header, message, bytes - sizeof header)) return -EFAULT;
    auto& sent =
        header_at<IcmpHeader>(draft.body()) = {header.type, 0, 0, endpoint_.local.port, header.sequence};
    sent.checksum = internet_checksum(draft.body(), bytes);
    endpoint_.send(draft, dispatch);
    return finish_send(bytes);
  }

  long receive(Incoming& message) override { return receive_one(message); }

 private:
  uint32_t hidden_bytes(const Datagram& datagram) const override { return datagram.ip().header_bytes(); }
  bool send_meets_trouble() const override { return false; }
};

}  // namespace

Socket* make_raw_socket(int protocol) { return new RawSocket(protocol); }
Socket* make_ping_socket() { return new PingSocket; }

}  // namespace slowlight::runtime
