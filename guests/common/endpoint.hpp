// What the bundled UDP transports have in common below congestion control: cutting flows into packets,
// filling and checking payloads, and acknowledging.
#pragma once

#include "common/batch_socket.hpp"
#include "common/flow_player.hpp"
#include "common/ranking.hpp"
#include "common/scoreboard.hpp"

namespace guest {

// A flow that this host is sending.
struct Outbound {
  Flow* flow;
  Peer peer;
  Nanos round_trip;  // of its own path, when that is empty
  Scoreboard board;
  uint32_t credit = 0;           // how many packets it may have sent
  uint8_t tos = 0;               // of its data
  uint8_t probes = 0;            // since it last sent data, as far as they matter
  Nanos sent_at = 0;             // when its last data or probe left
  Nanos echoed = 0;              // the latest time of sending that has come back
  Nanos last_trip = round_trip;  // how long that took
  Nanos turn_time = 0;           // as the receiver last told
  uint64_t turn = 0;             // rises whenever a flow begins or sends
  Nanos timeout = 0;             // no packet counts as lost that is overtaken by less
  Nanos path_until = 0;          // when `round_trip` may change
  uint32_t send_place = kUnranked, probe_place = kUnranked;

  bool can_send() const { return board.sent() < credit && board.has_next(); }
};

// A flow that has begun to arrive.
struct Inbound {
  Flow* flow;
  Peer peer;
  Path path;
  uint32_t packets;
  PacketSet received;
  uint32_t sent = 0;     // the most that the sender is known to have sent
  uint8_t priority = 0;  // of the last arrival
  uint8_t probed = 0;    // a bit for each priority at which a probe awaits its answer
  Lateness lateness;     // no packet was overtaken, at its own priority, by one sent more than this later
  std::array<Nanos, kPriorities> latest_times{};  // at which anything that arrived was sent
  RecentWords recent;
  Nanos path_until = 0;  // when the path's round trip may change

  uint32_t missing() const { return packets - received.size(); }
  bool needs_ack() const { return probed != 0 || recent.must_be_told(); }
};

constexpr uint8_t tos_of(uint8_t priority) { return priority << 5; }
constexpr uint8_t priority_of(uint8_t tos) { return tos >> 5; }

// What a transport asks of the switches.
struct WireForm {
  PrefixForm prefix;
  bool trimmable = false;  // a packet may arrive without its payload
};

class Endpoint {
 public:
  // `settings` come from Settings::for_nic().
  Endpoint(const Settings& settings, WireForm form);

  static void report_counters();

  FlowPlayer& player() { return player_; }
  BatchSocket& socket() { return socket_; }

  // How long a full packet takes on this host's link, and how many fit in a round trip.
  double packet_time() const { return settings_.wire_time(head_bytes_ + payload_bytes_); }
  uint32_t packets_per(Nanos round_trip) const {
    return static_cast<uint32_t>(static_cast<double>(round_trip) / packet_time()) + 1;
  }

  // When the link will have sent all that it was given.
  Nanos link_free_at() const { return link_free_at_.whole; }

  Outbound open_outbound(Flow& flow);
  Inbound open_inbound(Flow& flow, const sockaddr_in& from);
  void close_inbound(const Inbound& in, Nanos now);

  // Sends up to `count` packets, as far as the flow's credit goes.
  void send_data(Outbound& out, uint32_t count, Nanos now);

  // It queues behind the flow's data of that priority.
  void send_probe(const Outbound& out, uint8_t priority, Nanos now);

  // Notes a data packet or a probe. A payload that is not what was sent ends the program.
  void accept(Inbound& in, const Datagram& datagram, Nanos now);

  bool is_trimmed(const Inbound& in, const Datagram& datagram) const {
    return trimmable_ && datagram.header.kind == Kind::kData &&
           datagram.body.size() < bytes_in(*in.flow, datagram.header.packet);
  }

  void send_ack(Inbound& in, uint32_t credit, uint8_t next_priority);
  void send_nack(const Inbound& in, Header trimmed);
  void send_done(const Peer& peer, uint32_t flow) {
    send(peer, tos_of(kControlPriority), {.kind = Kind::kDone, .flow = flow}, {});
  }

 private:
  uint32_t turn_time() const { return static_cast<uint32_t>(std::min(open_inbound_ * packet_time(), 1e9)); }
  void send(const Peer& peer, uint8_t tos, const Header& header, std::span<const char> body) {
    socket_.send(peer, tos, header, body);
    link_free_at_ = link_free_at_ + settings_.wire_time(socket_.prefix_bytes() + sizeof header + body.size());
  }
  uint32_t packets_in(const Flow& flow) const;
  uint32_t bytes_in(const Flow& flow, uint32_t packet) const {
    return std::min<uint64_t>(payload_bytes_, flow.bytes - uint64_t{packet} * payload_bytes_);
  }

  const Settings& settings_;
  const uint16_t own_port_ = settings_.port_of(settings_.index);
  bool trimmable_;
  uint32_t head_bytes_;  // before the payload
  uint32_t payload_bytes_;
  uint32_t open_inbound_ = 0;
  FineTime link_free_at_;
  FlowPlayer& player_;
  BatchSocket socket_;
  std::vector<char> reused_payload_;
};

}  // namespace guest
