#include "common/endpoint.hpp"

#include <cstring>
#include <utility>

#include "common/addresses.hpp"
#include "common/payload.hpp"
#include "common/reports.hpp"

namespace guest {
namespace {

static_assert(RecentWords::kCountMax * sizeof(PacketSet::Word) <= BatchSocket::kKeptBytes);

// Counts of packets have 32 bits, and must hold the repeats too. A longer flow is played this far.
constexpr uint32_t kPacketsMax = INT32_MAX;

uint32_t payload_that_fits(const Settings& settings, uint32_t head_bytes) {
  const uint32_t headers = kIpAndUdpBytes + head_bytes;
  if (headers >= settings.mtu)
    die("the headers take %u bytes and leave no room for data; raise the MTU", headers);
  return std::min(settings.usual_payload_bytes(), settings.mtu - headers);
}

Counter retransmissions, out_of_order;  // of all the host's NICs

}  // namespace

void Endpoint::report_counters() {
  report_counter("retransmissions", retransmissions.value());
  report_counter("out_of_order", out_of_order.value());
}

// Trimmed headers can come faster than their answers leave, and a receiver that waited to send would lose
// them.
Endpoint::Endpoint(const Settings& settings, WireForm form)
    : settings_(settings),
      trimmable_(form.trimmable),
      head_bytes_(form.prefix.bytes + sizeof(Header)),
      payload_bytes_(payload_that_fits(settings, head_bytes_)),
      player_(*settings.player),
      socket_(settings, own_address(settings, player_), form.prefix, payload_bytes_,
              form.trimmable ? Ports::WhenFull::kKeep : Ports::WhenFull::kWait),
      reused_payload_(settings.fresh_payload ? 0 : payload_bytes_) {
  if (!settings.fresh_payload) fill_payload(settings.index, reused_payload_.data(), reused_payload_.size());
}

uint32_t Endpoint::packets_in(const Flow& flow) const {
  return std::min<uint64_t>((flow.bytes + payload_bytes_ - 1) / payload_bytes_, kPacketsMax);
}

Outbound Endpoint::open_outbound(Flow& flow) {
  const Peer peer{socket_address(flow.dst_address, settings_.port_of(flow.dst)),
                  socket_.ports().take_for_flow_to(flow.dst)};
  return {&flow, peer, path_of(settings_, flow).round_trip, Scoreboard(packets_in(flow))};
}

Inbound Endpoint::open_inbound(Flow& flow, const sockaddr_in& from) {
  ++open_inbound_;
  return {&flow, {from}, path_of(settings_, flow), packets_in(flow)};
}

void Endpoint::close_inbound(const Inbound& in, Nanos now) {
  --open_inbound_;
  send_done(in.peer, in.flow->id);
  player_.finish(*in.flow, now);
}

void Endpoint::send_data(Outbound& out, uint32_t count, Nanos now) {
  link_free_at_ = link_free_at_.at_least(now);
  Header header{.kind = Kind::kData,
                .priority = priority_of(out.tos),
                .flow = out.flow->id,
                .credit = out.credit,
                .time = link_free_at()};
  double wire_time = 0;
  for (; count > 0 && out.can_send(); --count) {
    if (out.board.has_lost()) retransmissions.add(1);
    header.packet = out.board.take_next(header.time, header.priority);
    if (header.packet == kPacketsMax - 1)
      die("flow %u has used up its 2^31 packets; raise --payload and the MTU", header.flow);
    header.sent = out.board.sent();
    header.demand = header.sent + out.board.unsent();
    const uint32_t bytes = bytes_in(*out.flow, header.packet);
    const std::span<char> body =
        settings_.fresh_payload ? socket_.scratch(bytes) : std::span(reused_payload_).first(bytes);
    if (settings_.fresh_payload) fill_payload(payload_key(header.flow, header.packet), body.data(), bytes);
    socket_.send(out.peer, out.tos, header, body);
    wire_time += settings_.wire_time(head_bytes_ + bytes);
  }
  link_free_at_ = link_free_at_ + wire_time;
}

void Endpoint::send_probe(const Outbound& out, uint8_t priority, Nanos now) {
  link_free_at_ = link_free_at_.at_least(now);
  send(out.peer, tos_of(priority) | out.tos % tos_of(1),
       {.kind = Kind::kProbe,
        .priority = priority,
        .flow = out.flow->id,
        .sent = out.board.sent(),
        .credit = out.credit,
        .time = link_free_at()},
       {});
}

void Endpoint::accept(Inbound& in, const Datagram& datagram, Nanos now) {
  const Header& header = datagram.header;
  in.sent = std::max(in.sent, header.sent);
  if (is_trimmed(in, datagram)) return;  // it overtook the data, so its time proves no loss
  in.priority = header.priority % kPriorities;
  Nanos& latest = in.latest_times[in.priority];
  latest = std::max(latest, header.time);
  in.lateness.raise_to(latest - header.time);
  if (header.kind == Kind::kProbe) {
    in.probed |= 1 << in.priority;
    return;
  }
  if (header.packet >= in.packets || datagram.body.size() != bytes_in(*in.flow, header.packet)) {
    die("packet %u of flow %u has the wrong size; give every host the same flows and --payload",
        header.packet, header.flow);
  }
  if (settings_.fresh_payload &&
      !payload_matches(payload_key(header.flow, header.packet), datagram.body.data(), datagram.body.size())) {
    die("packet %u of flow %u does not hold the bytes that were sent", header.packet, header.flow);
  }
  const uint32_t base = in.received.base();
  if (header.packet > in.received.first_missing()) out_of_order.add(1);
  if (in.received.insert(header.packet)) {
    count_carried(datagram.body.size(), now);
    count_new({in.flow->src, ntohs(datagram.from.sin_port), own_port_}, datagram.body.size(), now);
  }
  in.recent.note(header.packet);
  if (in.received.base() != base) in.recent.forget_below(in.received.base());
}

void Endpoint::send_ack(Inbound& in, uint32_t credit, uint8_t next_priority) {
  const std::span<const uint32_t> firsts = in.recent.tell();
  for (unsigned due = std::exchange(in.probed, 0) | 1U << in.priority; due != 0; due &= due - 1) {
    const std::span<char> words = socket_.scratch(firsts.size() * sizeof(PacketSet::Word));
    for (size_t i = 0; i < firsts.size(); ++i) {
      const PacketSet::Word word = in.received.word_of(firsts[i]);
      memcpy(&words[i * sizeof word], &word, sizeof word);
    }
    const uint8_t priority = std::countr_zero(due);
    const Header header{.kind = Kind::kAck,
                        .priority = priority,
                        .next_priority = next_priority,
                        .lateness = in.lateness,
                        .flow = in.flow->id,
                        .packet = in.received.base(),
                        .sent = in.sent,
                        .demand = turn_time(),
                        .credit = credit,
                        .time = in.latest_times[priority]};
    send(in.peer, tos_of(kControlPriority), header, words);
  }
}

void Endpoint::send_nack(const Inbound& in, Header trimmed) {
  trimmed.kind = Kind::kNack;
  trimmed.demand = turn_time();
  send(in.peer, tos_of(kControlPriority), trimmed, {});
}

}  // namespace guest
