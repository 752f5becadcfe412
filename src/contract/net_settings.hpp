// The settings of a host's network stack, with their defaults. Each comment starts with the setting's
// name under `host:` in the experiment file. Usable without libc.
#pragma once

#include <cstdint>

#include "base/rate.hpp"
#include "base/time.hpp"

namespace slowlight::contract {

enum class CongestionControl : uint8_t { kReno, kCubic, kDctcp };
// In that order, and padded as TCP_CONGESTION gives them.
inline constexpr char kCongestionNames[][16] = {"reno", "cubic", "dctcp"};

struct TcpSettings {
  // tcp.congestion (reno, cubic or dctcp): what a socket uses until it sets TCP_CONGESTION.
  CongestionControl congestion = CongestionControl::kCubic;
  // tcp.ecn: whether Reno and CUBIC ask for ECN. DCTCP always does, and a listener agrees when asked.
  bool ecn = false;
  // tcp.pacing: spread each window over a round trip, as Linux does under the fq queueing discipline.
  bool pacing = false;
  // tcp.hystart: whether CUBIC leaves slow start when the path seems full.
  bool hystart = true;
  // tcp.sack: without it, recovery is NewReno's, with neither RACK nor tail loss probes.
  bool sack = true;
  // tcp.tail_probes: tail loss probes.
  bool tail_probes = true;
  // tcp.initial_window: in segments, at least 1.
  uint32_t initial_window = 10;
  // tcp.buffer: each socket's receive buffer, and the most that its send buffer grows to.
  uint32_t buffer_bytes = 4'000'000;
  // tcp.min_rto: the least retransmission timeout, above zero. Linux's is 200 ms.
  Duration min_rto = 1ms;
  // The least timeout before a round trip was measured: twice the network's longest, up to Linux's second.
  Duration first_rto_least{};
  // tcp.delayed_ack: the longest that an acknowledgement waits. Linux's is 40 ms.
  Duration delayed_ack = 50us;
  // tcp.ack_coalescing: how long an acknowledgement that is due waits for more segments to cover, as receive
  // offload makes it wait on a real host. Zero acknowledges every second segment.
  Duration ack_coalescing = 4us;

  void serialize(auto& archive) {
    archive(congestion, ecn, pacing, hystart, sack, tail_probes, initial_window, buffer_bytes, min_rto,
            delayed_ack, ack_coalescing, first_rto_least);
  }
};

struct NetSettings {
  // packet_cost: CPU time for each packet that a call sends or receives, on top of call_cost.
  Duration packet_cost{};
  // byte_cost: the same for each byte.
  Duration byte_cost{};
  // tx_delay: from a send to the NIC's queue.
  Duration tx_delay{};
  // rx_delay: from a packet's last bit to its socket.
  Duration rx_delay{};
  // nic_queue: IP bytes that may wait at each of the NIC's priorities before senders are pushed back.
  uint32_t nic_queue_bytes = 256'000;
  // socket_buffer: a datagram socket's send buffer and receive buffer, unless it sets its own.
  uint32_t socket_buffer_bytes = 4'000'000;
  TcpSettings tcp;
  // internal_rate: at which each NIC sends to the other NICs of its own host.
  Rate internal_rate{};

  Duration cost_of(int64_t packets, int64_t bytes) const { return packets * packet_cost + bytes * byte_cost; }

  void serialize(auto& archive) {
    archive(packet_cost, byte_cost, tx_delay, rx_delay, nic_queue_bytes, socket_buffer_bytes, tcp,
            internal_rate);
  }
};

}  // namespace slowlight::contract
