// What UDP, ping, raw and packet sockets share: waiting for room and for packets, control messages, the error
// queue and timestamps. Each kind adds only how it frames a send and what it shows of a packet.
#pragma once

#include "runtime/socket/model/inet_socket.hpp"

namespace slowlight::runtime {

class DatagramSocket : public InetSocket {
 public:
  long bind(const SocketAddress& address) override;
  long connect(const SocketAddress& address) override;
  long shutdown(int how) override;
  long local_name(SocketAddress& name) override;
  long peer_name(SocketAddress& name) override;
  long set_option(int level, int name, OptionValue value) override;
  long get_option(int level, int name, OptionReply& reply) override;
  uint32_t poll() override;
  bool take_news_of_room() override { return std::exchange(lacked_room_, false); }
  long ioctl(uint32_t request, uintptr_t argument) final;
  void defer_error(int error) final;
  void note_slow_read(VirtualTime taken, uint64_t bytes) final;

  const DatagramEndpoint& endpoint() const { return endpoint_; }

 protected:
  DatagramSocket(int domain, int type, int protocol, DatagramEndpoint::Kind kind);

  // Completes `dispatch` from the message's address and control messages, and checks the route.
  // `segment_bytes` is set if a UDP_SEGMENT is among them.
  template <bool kMayBeIpv6 = true>
  long prepare_send(Outgoing& message, Dispatch& dispatch, uint16_t& segment_bytes) {
    if (message.flags & (MSG_OOB | MSG_MORE | kProbeOnly) || send_shut_) [[unlikely]]
      if (const long error = check_unusual_send(message.flags)) return error;
    if (message.to) {
      Address to;
      if (const long error = parse_remote(*message.to, to)) return error;
      dispatch.envelope.destination = to.ip;
      dispatch.destination_port = to.port;
    } else if (endpoint_.remote.ip == 0) {
      return -EDESTADDRREQ;
    }
    const bool is_for_ipv6 = kMayBeIpv6 && is_ipv6(dispatch.envelope.destination);
    if (is_for_ipv6) begin_ipv6(message, dispatch);
    if (!message.control.empty())
      if (const long error = read_control(message.control, dispatch, segment_bytes)) return error;
    const long error = endpoint_.route(dispatch);
    if (is_for_ipv6) finish_ipv6(dispatch);
    return error == 0 ? 0 : explain_route(dispatch.envelope.destination, error);
  }

  // Linux looks for a pending error or a shutdown where it takes a buffer, which not every kind's send does.
  virtual bool send_meets_trouble() const { return true; }

  // Ends a send that succeeded. As in Linux, an edge-triggered POLLOUT comes again when its packets leave.
  long finish_send(size_t bytes) {
    if (waiters.is_watched_for(POLLOUT)) [[unlikely]]
      endpoint_.tell_of_departures();
    return bytes;
  }

  long read_control(ControlReader& control, Dispatch& dispatch, uint16_t& segment_bytes);

  // Takes such a header from the message. Returns 0, -EFAULT, or -EINVAL if there is none.
  static long take_header(Outgoing& message, bool is_ipv6, OwnHeader& header);

  // Sends so many bytes, whose header the program wrote; the message holds the rest. With `by_loopback` it
  // stays on this host whatever the header says.
  long send_packet(OwnHeader& header, uint32_t bytes, Outgoing& message, Dispatch& dispatch,
                   bool by_loopback);
  // Its first step. Returns 0 or an error.
  long route_packet(OwnHeader& header, uint32_t bytes, Dispatch& dispatch, bool by_loopback) const;

  // Decides whether a packet of this size may be fragmented. Returns 0 or -EMSGSIZE.
  long check_size(Dispatch& dispatch, size_t ip_bytes) {
    if (ip_bytes > endpoint_.ip().link_mtu() || discovery_ != IP_PMTUDISC_WANT) [[unlikely]]
      return check_unusual_size(dispatch, ip_bytes);
    return 0;
  }

  // Each returns 0 once the call can go on, or an error. At the end of the stream await_packet gives kEnded.
  long await_room(const Dispatch& dispatch, int flags) {
    return endpoint_.error == 0 && endpoint_.can_send(dispatch) ? 0 : block_for_room(dispatch, flags);
  }
  long await_packet(int flags) {
    if (endpoint_.error != 0) return -take_error();
    if (!endpoint_.queue().empty()) return 0;
    return flags & MSG_DONTWAIT ? -EAGAIN : block_for_packet();
  }
  static constexpr long kEnded = 1;

  // Copies `bytes` of the message to `to`, inside the draft. On a fault it discards the draft and gives
  // false.
  bool fill(const Draft& draft, uint8_t* to, Outgoing& message, size_t bytes) {
    if (message.data.take_for_sending(to, bytes)) return true;
    endpoint_.ip().discard(draft);
    return false;
  }

  // The whole of a receive, for a kind that needs only to say what it shows of each packet.
  long receive_one(Incoming& message);
  virtual uint32_t hidden_bytes(const Datagram& datagram) const = 0;  // of headers
  virtual uint32_t added_bytes() const { return 0; }                  // before the packet, by put_added()
  virtual long put_added(const Datagram&, Incoming&) { return 0; }
  virtual void name_sender(const Datagram& datagram, SocketAddress& from) const;

  void format_sender(const Datagram& datagram, uint16_t port, SocketAddress& from) const {
    if (domain == AF_INET6) [[unlikely]]
      return name_ipv6_sender(datagram, port, from);
    from.set(to_ipv4({datagram.ip().source, port}));
  }

  void put_control(const Datagram& datagram, ControlWriter& control) {
    if (switches_ & kControlMessages) return put_wanted_control(datagram, control);
    last_received_ = datagram.time;
  }

  // Removes so many packets unless the call only peeks, and gives its result.
  long finish_receive(Incoming& message, uint32_t packets, size_t whole_bytes, long error) {
    if (stack().costs_time() || message.flags & MSG_PEEK) [[unlikely]] {
      take_slowly(message, packets, whole_bytes);
    } else {
      for (uint32_t i = 0; i < packets; ++i) endpoint_.pop();
    }
    return error != 0 ? error : message.flags & MSG_TRUNC ? whole_bytes : message.data.done();
  }

  void take_slowly(const Incoming& message, uint32_t packets, size_t whole_bytes);
  long receive_report(Incoming& message);

  bool send_shut_ = false;
  bool lacked_room_ = false;  // a send or a poll has found none since the last signal
  bool receive_shut_ = false;
  // These two are UDP's. They lie here to share a cache line with the rest of what a call reads.
  bool coalesces_ = false;              // UDP_GRO
  uint16_t segment_bytes_ = 0;          // UDP_SEGMENT
  VirtualTime last_received_ = kNever;  // for SIOCGSTAMP
  DatagramEndpoint endpoint_;

 private:
  Binding& binding() final { return endpoint_; }
  SocketSettings& settings() final { return endpoint_; }
  void options_changed() final;
  int take_error() final { return std::exchange(endpoint_.error, 0); }

  static constexpr int kProbeOnly = 0x10;  // Linux's MSG_PROBE

  long check_unusual_send(int flags) const;
  long explain_route(uint32_t destination, long error) const;
  long check_unusual_size(Dispatch& dispatch, size_t ip_bytes);
  long block_for_room(const Dispatch& dispatch, int flags);
  long block_for_packet();

  // In datagram_control.cpp.
  long read_ip_control(const ControlReader::Item& item, Dispatch& dispatch);
  long choose_way(int interface, uint32_t source, Dispatch& dispatch);
  void request_stamps(Stamps& stamps, uint32_t flags) const;
  long read_socket_control(const ControlReader::Item& item, Dispatch& dispatch);
  void put_wanted_control(const Datagram& datagram, ControlWriter& control);
  void put_ip_control(const IpHeader& header, ControlWriter& control) const;
  void put_ip_options(const Datagram& datagram, ControlWriter& control) const;
  void put_plain_time(VirtualTime time, ControlWriter& control) const;
  void put_times(VirtualTime software, VirtualTime hardware, ControlWriter& control);
  long set_timestamping(OptionValue value);
  long set_transmit_time(OptionValue value);

  // In datagram_ipv6.cpp. The first two come before the control messages, and after the route.
  void begin_ipv6(const Outgoing& message, Dispatch& dispatch) const;
  void finish_ipv6(Dispatch& dispatch) const;
  long read_ipv6_control(const ControlReader::Item& item, Dispatch& dispatch);
  void put_ipv6_control(const IpHeader& header, uint32_t flow_label, ControlWriter& control) const;
  static void name_ipv6_sender(const Datagram& datagram, uint16_t port, SocketAddress& from);

  uint32_t timestamping_ = 0;  // SO_TIMESTAMPING's flags
  int transmit_clock_ = -1;    // SO_TXTIME's
  uint32_t transmit_flags_ = 0;
};

}  // namespace slowlight::runtime
