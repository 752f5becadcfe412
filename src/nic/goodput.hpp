// Measures a host's goodput, for goodput.csv and the carried load: the payload that its programs could read.
//
// Whoever hands bytes to a socket says which arrival brought them, so nothing here knows how a protocol
// orders or repeats its data. They count while that packet came in, from its first bit to its last. No
// interval, however short, can then show more than the link carries. ICMP carries no flow, and is in no load.
// A switch's messages are no goodput, nor are ICMP's that are for the stack: all but replies to echoes.
#pragma once

#include "contract/headers.hpp"
#include "contract/port.hpp"
#include "freestanding/ring.hpp"
#include "nic/datagram_owners.hpp"
#include "nic/stream_owners.hpp"
#include "nic/unread_datagrams.hpp"

namespace slowlight::nic {

// A packet as goodput sees it.
struct Bearer {
  Bearer(const contract::Arrival& arrival, uint8_t protocol, uint16_t source_port = 0,
         uint16_t destination_port = 0)
      : time(arrival.time),
        flow{nic_of(host_of(NicId{arrival.source})), source_port, destination_port, protocol},
        packet_bytes(arrival.bytes),
        nic(arrival.nic) {}

  VirtualTime time;  // of its last bit
  contract::FlowKey flow;
  uint16_t packet_bytes;
  uint8_t nic;
  bool is_echo_reply = false;
};

// Of a packet or fragment that a socket or a module takes whole.
struct Payload {
  // What follows UDP's header, or for any other protocol IP's. A trimmed datagram has none.
  Payload(const contract::Arrival& arrival, const uint8_t* packet, uint32_t packet_bytes)
      : bearer(arrival, contract::header_at<contract::IpHeader>(packet).protocol) {
    constexpr uint8_t kProtocolUdpLite = 136;
    const auto& ip = contract::header_at<contract::IpHeader>(packet);
    const uint32_t unpadded = std::min<uint32_t>(ip.total_bytes, packet_bytes);
    bytes = unpadded - std::min<uint32_t>(ip.header_bytes(), unpadded);
    if (ip.fragment_offset() != 0) return;
    const uint8_t* body = packet + ip.header_bytes();
    uint8_t& protocol = bearer.flow.protocol;
    while (ip.is_ipv6() && is_extension(protocol) && bytes >= 8 && bytes >= 8 * (body[1] + 1U)) {
      protocol = body[0];
      bytes -= 8 * (body[1] + 1U);
      body += 8 * (body[1] + 1U);
    }
    if (contract::is_icmp(protocol) && bytes != 0) [[unlikely]]
      bearer.is_echo_reply = body[0] == (ip.is_ipv6() ? uint8_t{contract::IcmpHeader::kEchoReply6}
                                                      : uint8_t{contract::IcmpHeader::kEchoReply});
    const bool is_udp = protocol == contract::kProtocolUdp;
    if ((!is_udp && protocol != kProtocolUdpLite) || bytes < sizeof(contract::UdpHeader)) return;
    const auto& udp = contract::header_at<contract::UdpHeader>(body);
    bearer.flow.source_port = udp.source_port;
    bearer.flow.destination_port = udp.destination_port;
    if (is_udp && !ip.is_fragment())
      bytes = udp.bytes <= bytes && !arrival.is_trimmed ? uint32_t{udp.bytes} : 0;
    bytes -= std::min<uint32_t>(bytes, sizeof udp);
  }

  // IPv6's options for each hop, its routing header, and its options for the destination.
  static bool is_extension(uint8_t protocol) { return protocol == 0 || protocol == 43 || protocol == 60; }

  Bearer bearer;
  uint32_t bytes;
};

class GoodputMeter {
 public:
  GoodputMeter(contract::Port& port, Arena& arena, void (*flush_port)());

  // For bytes that are sure to be no repeats.
  void count_stream(const Bearer& bearer, uint32_t bytes) {
    port_.goodput.stream_bytes += bytes;
    const uint32_t in_load = place(bearer, bytes, false);
    port_.goodput.stream_load_bytes += in_load;
    streams_.bytes_at(bearer.flow.destination_port).came += in_load;
  }

  void count_opaque(const Bearer& bearer, uint32_t bytes) {
    if (host_of(bearer.flow.source) >= hosts_) [[unlikely]]
      return;
    if (contract::is_icmp(bearer.flow.protocol)) [[unlikely]]
      return tabulate(bearer, bearer.is_echo_reply ? bytes : 0);
    port_.goodput.opaque_bytes += bytes;
    const uint32_t in_load = place(bearer, bytes, true);
    if (has_others_) [[unlikely]]
      sort_load(bearer.flow, in_load);
  }

  // Whether a player that goes by when it reads a datagram counts it on the wrong side of the load's period.
  bool is_read_late(VirtualTime came, VirtualTime read) const {
    return load_.covers(came) != load_.covers(read);
  }
  void count_late(VirtualTime came, uint64_t bytes);

  // In place of those two, for a stack that only knows what each call has read from a player's UDP port.
  void note_unread(const Bearer& bearer, uint32_t bytes, bool is_datagram);
  void note_read(uint16_t port, uint64_t bytes, VirtualTime time);

  void note_stream_read(uint16_t port, uint64_t bytes, VirtualTime time) {
    if (load_.covers(time)) streams_.bytes_at(port).read += bytes;
  }

  // The process says what it has carried. See ReporterLoadSample. Returns whether it has had streams.
  bool count_reporter(int process);
  // If not, it may have read those of this process, which it has inherited.
  void count_late_streams(int process);

  // A player has read so many bytes for the first time.
  void count_report(VirtualTime time, contract::FlowKey flow, uint64_t bytes);
  // A player counts those in a ring, and so holds none back. An empty report says so.
  void note_ring() { list({kNever, 0, {.basis = contract::GoodputBasis::kReport}}); }

  // Between these two, goodput.csv waits for what arrived at this time, which may yet count. It waits for
  // host.rx_delay by itself.
  void hold(VirtualTime arrival);
  void release(VirtualTime arrival);

  Arena& arena() const { return arena_; }
  DatagramOwners& owners();
  StreamOwners& streams() { return streams_; }
  bool tabulates() const { return watch_.interval != Duration{}; }
  bool has_others() const { return has_others_; }  // programs that play no flows

 private:
  struct Holds {
    VirtualTime start;  // of an interval
    uint64_t count;
  };

  // Returns how many lie in the load's period.
  uint32_t place(const Bearer& bearer, uint32_t bytes, bool is_opaque) {
    if (!only_in_load_.covers(bearer.time))
      return watched_.covers(bearer.time) ? place_exactly(bearer, bytes, is_opaque) : 0;
    port_.goodput.load_bytes += bytes;
    return bytes;
  }
  uint32_t place_exactly(Bearer bearer, uint32_t bytes, bool is_opaque);
  void tabulate(Bearer bearer, uint32_t bytes);
  void sort_load(contract::FlowKey flow, uint32_t bytes);
  void list(const contract::Receipt& receipt);
  Period coming_in(const Bearer& bearer) const;
  Holds& holds_at(VirtualTime time);

  VirtualTime interval_start(VirtualTime time) const { return time - (time - kTimeZero) % watch_.interval; }

  const contract::GoodputWatch watch_;
  Arena& arena_;
  void (*const flush_port_)();
  Ring<Holds> holds_;                 // by time
  DatagramOwners* owners_ = nullptr;  // once there is anything to say
  StreamOwners streams_{arena_};
  UnreadDatagrams unread_{arena_};

  // Last, beside what else every arrival touches.
  contract::Port& port_;
  const uint32_t hosts_;
  bool has_others_ = false;
  const Period load_ = watch_.load;
  Period only_in_load_;  // arrival times of packets that lie wholly in the load's period, and are in no table
  Period watched_;       // and of all that may touch the one or the other
};

}  // namespace slowlight::nic
