// UDP sockets, with segmentation and receive offload. The main job runs send() and receive() hundreds of
// millions of times: each copies the payload at most once, straight between the guest and the packet.
#include <netinet/udp.h>

#include "runtime/socket/model/datagram_socket.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kSegmentsMax = 128;  // of one send
constexpr uint32_t kCoalescedMax = 64;  // of one receive

// What a queued packet holds for a UDP socket.
struct Content {
  explicit Content(const Datagram& datagram)
      : ip(datagram.ip()),
        udp(header_at<UdpHeader>(datagram.packet + ip.header_bytes())),
        datagram(datagram),
        bytes(std::min<uint32_t>(udp.bytes, datagram.bytes - ip.header_bytes()) - sizeof udp) {}

  bool trimmed() const { return bytes + sizeof udp < udp.bytes; }

  // Copies what fits. Returns 0 or -EFAULT.
  long copy_to(Incoming& message) const {
    const uint32_t headers = ip.header_bytes() + sizeof udp;
    const uint32_t near = datagram.tail ? Arrival::kHeadBytes - headers : bytes;
    return message.put({datagram.packet + headers, near}, datagram.tail, bytes);
  }

  // Whether a NIC would merge the two.
  bool continues(const Content& first) const {
    return ip.source == first.ip.source && ip.destination == first.ip.destination && ip.tos == first.ip.tos &&
           ip.ttl == first.ip.ttl && udp.source_port == first.udp.source_port && bytes <= first.bytes &&
           flow_label_of(datagram.packet) == flow_label_of(first.datagram.packet) && bytes != 0 &&
           !trimmed() && !first.trimmed();
  }

  const IpHeader& ip;
  const UdpHeader& udp;
  const Datagram& datagram;
  uint32_t bytes;
};

// Of the next datagram, if it is long enough to be shared and lies in one piece.
const uint8_t* tail_of(const Buffers& data, size_t in_head, size_t bytes) {
  return bytes >= in_head + nic::SharedTails::kBytesMin ? data.peek(in_head, bytes - in_head) : nullptr;
}

bool is_readable(Buffers data) {
  for (; data.left() != 0; data.advance(data.piece().bytes))
    if (const GuestVector piece = data.piece(); !may_read(piece.base, piece.bytes)) return false;
  return true;
}

class UdpSocket : public DatagramSocket {
 public:
  explicit UdpSocket(int domain)
      : DatagramSocket(domain, SOCK_DGRAM, IPPROTO_UDP, DatagramEndpoint::Kind::kUdp) {}

  [[gnu::hot, gnu::flatten]] long send(Outgoing& message) override { return send_as<false>(message); }

  // Compiled twice, so that AF_INET pays nothing for IPv6.
  template <bool kMayBeIpv6>
  long send_as(Outgoing& message) {
    if (!message.follows_at_once) endpoint_.ip().distrust_tails();
    const size_t bytes = message.data.left();
    if (bytes > kIpBytesMax) return -EMSGSIZE;
    Dispatch dispatch = endpoint_.dispatch();
    uint16_t segment_bytes = segment_bytes_;
    if (const long error = prepare_send<kMayBeIpv6>(message, dispatch, segment_bytes)) return error;
    if (dispatch.destination_port == 0) return -EINVAL;
    const bool is_for_ipv6 = kMayBeIpv6 && is_ipv6(dispatch.envelope.destination);
    const uint32_t ip_bytes = is_for_ipv6 ? sizeof(Ipv6Header) : sizeof(IpHeader);
    const uint32_t header_bytes = ip_bytes + sizeof(UdpHeader),
                   in_head = DatagramEndpoint::head_payload_bytes(ip_bytes);
    const size_t step = segment_bytes != 0 ? std::min<size_t>(segment_bytes, bytes) : bytes;
    if (segment_bytes != 0)
      if (const long error = check_segments(dispatch, header_bytes, bytes, step)) return error;
    if (const long error = check_size(dispatch, header_bytes + step)) return error;
    if (const long error = await_room(dispatch, message.flags)) return error;
    if (step != bytes) [[unlikely]]
      if (!is_readable(message.data)) return -EFAULT;  // or the first segments would leave
    do {
      const size_t part = std::min(step, message.data.left());
      charge_packets(1, message.data.done(), message.data.done() + part);
      if (stack().costs_time()) endpoint_.ip().distrust_tails();  // events may fill a mapped ring
      const Draft draft = endpoint_.draft_udp(dispatch, part, tail_of(message.data, in_head, part), ip_bytes);
      if (switches_ & kNoChecksum && !is_for_ipv6) [[unlikely]]
        header_at<IpHeader>(draft.packet).checksum = IpHeader::kNoUdpChecksum;
      const size_t copied = draft.is_split() ? in_head : part;
      if (!fill(draft, draft.packet + header_bytes, message, copied)) return -EFAULT;
      message.data.skip(part - copied);
      endpoint_.send(draft, dispatch);
      dispatch.stamps = {};
    } while (message.data.left() != 0);
    return finish_send(bytes);
  }

  [[gnu::hot, gnu::flatten]] long receive(Incoming& message) override {
    if (message.flags & MSG_ERRQUEUE) [[unlikely]]
      return receive_report(message);
    if (const long error = await_packet(message.flags)) return error == kEnded ? 0 : error;
    const Datagram& datagram = endpoint_.queue().front();
    const Content first(datagram);
    if (message.from) format_sender(datagram, first.udp.source_port, *message.from);
    const long error = first.copy_to(message);
    if (coalesces_ && error == 0) [[unlikely]]
      return receive_coalesced(message);
    put_control(datagram, message.control);
    return finish_receive(message, 1, first.bytes, error);
  }

  long set_option(int level, int name, OptionValue value) override {
    if (level != SOL_UDP || (name != UDP_SEGMENT && name != UDP_GRO))
      return DatagramSocket::set_option(level, name, value);
    int number = 0;
    if (!value.read(number)) return -EINVAL;
    if (name == UDP_GRO) {
      coalesces_ = number != 0;
      return 0;
    }
    if (number < 0 || number > UINT16_MAX) return -EINVAL;
    segment_bytes_ = number;
    return 0;
  }

  long get_option(int level, int name, OptionReply& reply) override {
    if (level == SOL_UDP && name == UDP_SEGMENT) return reply.put<int>(segment_bytes_);
    if (level == SOL_UDP && name == UDP_GRO) return reply.put<int>(coalesces_);
    return DatagramSocket::get_option(level, name, reply);
  }

 private:
  uint32_t hidden_bytes(const Datagram& datagram) const override {
    return datagram.bytes - Content(datagram).bytes;
  }

  long check_segments(const Dispatch& dispatch, uint32_t header_bytes, size_t bytes, size_t step) const {
    if (header_bytes + bytes > kIpBytesMax ||
        header_bytes + step > endpoint_.ip().mtu_to(dispatch.envelope.destination))
      return -EMSGSIZE;
    return bytes > kSegmentsMax * step || (bytes > step && switches_ & kNoChecksum) ? -EINVAL : 0;
  }

  // Of which the first has been copied.
  [[gnu::noinline]] long receive_coalesced(Incoming& message) {
    const Content first(endpoint_.queue().front());
    uint32_t packets = 1;
    size_t bytes = first.bytes;
    const long error = coalesce(message, first, packets, bytes);
    put_control(first.datagram, message.control);
    return finish_receive(message, packets, bytes, error);
  }

  // Appends the datagrams that wait behind the first, while they are alike and the guest's buffer holds them.
  long coalesce(Incoming& message, const Content& first, uint32_t& packets, size_t& bytes) {
    const Ring<Datagram>& queue = endpoint_.queue();
    while (packets < std::min(queue.size(), kCoalescedMax)) {
      const Content next(queue[packets]);
      if (!next.continues(first) || next.bytes > message.data.left() ||
          ip_header_bytes(first.ip.destination) + sizeof(UdpHeader) + bytes + next.bytes > kIpBytesMax)
        break;
      if (const long error = next.copy_to(message)) return error;
      ++packets;
      bytes += next.bytes;
      if (next.bytes < first.bytes) break;
    }
    if (packets > 1) message.control.put<int>(SOL_UDP, UDP_GRO, first.bytes);
    return 0;
  }
};

class Udp6Socket final : public UdpSocket {
 public:
  Udp6Socket() : UdpSocket(AF_INET6) {}

  [[gnu::flatten]] long send(Outgoing& message) override { return send_as<true>(message); }
};

}  // namespace

Socket* make_udp_socket(int domain) { return domain == AF_INET6 ? new Udp6Socket : new UdpSocket(domain); }

}  // namespace slowlight::runtime
