#include "common/endpoint.hpp"

#include "common/addresses.hpp"
#include "common/payload.hpp"

namespace guest {
namespace {

// A probe's first wait and its longest, in round trips. Each wait doubles the last. With more open flows
// than that, the longest is a round trip for each, so that a host's probes do not grow with its backlog.
constexpr Nanos kFirstProbeTrips = 2;
constexpr Nanos kLongestProbeTrips = 64;

// Counts of packets have 32 bits, and must hold the repeats too. A longer flow is played this far.
constexpr uint32_t kPacketsMax = INT32_MAX;

uint32_t payload_that_fits(const Settings& settings, uint32_t head_bytes) {
  const uint32_t headers = kIpAndUdpBytes + head_bytes;
  if (headers >= settings.mtu)
    die("the headers take %u bytes and leave no room for data; raise the MTU", headers);
  return std::min(settings.payload_bytes, settings.mtu - headers);
}

}  // namespace

Endpoint::Endpoint(const Settings& settings, WireForm form)
    : settings_(settings),
      trimmable_(form.trimmable),
      head_bytes_(form.prefix_bytes + sizeof(Header)),
      payload_bytes_(payload_that_fits(settings, head_bytes_)),
      player_(settings),
      socket_(own_address(settings, player_), form.prefix_bytes, payload_bytes_, settings.fresh_payload),
      reused_payload_(settings.fresh_payload ? 0 : payload_bytes_) {
  if (!settings.fresh_payload) fill_payload(settings.index, reused_payload_.data(), reused_payload_.size());
}

uint32_t Endpoint::packets_in(const Flow& flow) const {
  return std::min<uint64_t>((flow.bytes + payload_bytes_ - 1) / payload_bytes_, kPacketsMax);
}

Outbound Endpoint::open_outbound(Flow& flow) const {
  return {&flow, socket_address(flow.dst_address, settings_.port_of(flow.dst)),
          Scoreboard(packets_in(flow), settings_.round_trip)};
}

void Endpoint::send_data(Outbound& out, uint32_t count, Nanos now) {
  link_free_at_ = link_free_at_.at_least(now);
  Header header{.kind = Kind::kData, .flow = out.flow->id, .credit = out.credit, .time = link_free_at()};
  double wire_time = 0;
  for (; count > 0 && out.can_send(); --count) {
    header.packet = out.board.take_next(header.time);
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
  out.probe_interval = kFirstProbeTrips * settings_.round_trip;
  out.probe_at = link_free_at() + out.probe_interval;
}

void Endpoint::send_probe(Outbound& out, size_t open_flows, Nanos now) {
  link_free_at_ = link_free_at_.at_least(now);
  send(out.peer, out.tos,
       {.kind = Kind::kProbe,
        .flow = out.flow->id,
        .sent = out.board.sent(),
        .credit = out.credit,
        .time = now},
       {});
  const Nanos longest = std::max(kLongestProbeTrips, static_cast<Nanos>(open_flows)) * settings_.round_trip;
  out.probe_interval = std::min(2 * out.probe_interval, longest);
  out.probe_at = link_free_at() + out.probe_interval;
}

void Endpoint::accept(Inbound& in, const Datagram& datagram) {
  const Header& header = datagram.header;
  in.sent = std::max(in.sent, header.sent);
  if (is_trimmed(in, datagram)) return;  // it overtook the data, so its time proves no loss
  in.latest_time = std::max(in.latest_time, header.time);
  if (header.kind != Kind::kData) return;
  if (header.packet >= in.packets || datagram.body.size() != bytes_in(*in.flow, header.packet)) {
    die("packet %u of flow %u has the wrong size; give every host the same flows and --payload",
        header.packet, header.flow);
  }
  if (settings_.fresh_payload &&
      !payload_matches(payload_key(header.flow, header.packet), datagram.body.data(), datagram.body.size())) {
    die("packet %u of flow %u does not hold the bytes that were sent", header.packet, header.flow);
  }
  in.received.insert(header.packet);
}

void Endpoint::send_ack(const Inbound& in, uint32_t credit, uint8_t priority) {
  const auto words = std::as_bytes(in.received.words());
  const std::span<char> bitmap = socket_.scratch(words.size());
  std::ranges::copy(words, std::as_writable_bytes(bitmap).begin());
  const Header header{.kind = Kind::kAck,
                      .priority = priority,
                      .flow = in.flow->id,
                      .packet = in.received.base(),
                      .sent = in.sent,
                      .credit = credit,
                      .time = in.latest_time};
  send(in.peer, tos_of(kControlPriority), header, bitmap);
}

}  // namespace guest
