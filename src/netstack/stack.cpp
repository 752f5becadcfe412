#include "netstack/stack.hpp"

namespace slowlight::netstack {

using Origin = Inbound::Origin;

namespace {

bool may_delay(const HostConfig& config) {
  return config.outages != nullptr || config.net.rx_delay + config.spreads.rx_delay.most() != Duration{};
}

}  // namespace

Stack::Stack(nic::Nic& nic)
    : port_(nic.context().port),
      diverts_arrivals_(may_delay(port_.config) || port_.config.nic_owner != NicOwner::kStack),
      costs_time_(port_.config.net.cost_of(1, 1) != Duration{} || port_.config.spreads.packet_cost.varies()),
      datagrams_(ip_, nic.context().arena),
      ip_(nic, loopback_),
      tcp_(ip_),
      loopback_(nic.context(), {}, take_delayed<Origin::kLoopback>, this),
      receive_delay_(nic.context(), port_.config.net.rx_delay, take_delayed<Origin::kLink>, this),
      reassembly_(ip_) {}

[[gnu::noinline]] void Stack::divert(const Arrival& arrival) {
  if (!may_delay(port_.config))
    return give_to_driver({port_.bytes_of(arrival), arrival.bytes, Origin::kStaging, port_.tail_of(arrival)},
                          arrival);
  const std::optional<VirtualTime> seen = ip_.nic().admit(arrival);
  if (!seen) return;
  if (port_.config.outages) ip_.nic().goodput().hold(arrival.time);
  receive_delay_.push({arrival, ip_.copy(port_.bytes_of(arrival), arrival.bytes, port_.tail_of(arrival)),
                       *seen - arrival.time - port_.config.net.rx_delay});
}

[[gnu::noinline]] void Stack::give_to_driver(Inbound packet, const Arrival& arrival) {
  if (packet.bytes < sizeof(IpHeader) || !packet.ip().fits(packet.bytes) ||
      !ip_.is_local(packet.ip().destination))
    return settle(packet, arrival, {DropReason::kBadPacket});
  settle(packet, arrival, {driver_ ? driver_->receive(packet, arrival.nic) : DropReason::kPortClosed});
}

template <Origin kOrigin>
void Stack::take_delayed(void* stack, const DelayLine::Item& item) {
  auto& self = *static_cast<Stack*>(stack);
  if (kOrigin == Origin::kLoopback) self.looped_back_.add(item.arrival.bytes);
  const Inbound packet{item.packet, item.arrival.bytes, kOrigin};
  nic::Nic& nic = self.ip_.nic();
  if (nic.is_mute()) {
    self.settle(packet, item.arrival, {DropReason::kDiscarded});
  } else if (kOrigin == Origin::kLink && self.port_.config.nic_owner != NicOwner::kStack) {
    self.give_to_driver(packet, item.arrival);
  } else {
    self.ip_.drawn_delay = item.drawn;
    self.receive(packet, item.arrival);
    self.ip_.drawn_delay = {};
  }
  if (kOrigin == Origin::kLink && self.port_.config.outages) nic.goodput().release(item.arrival.time);
}

void Stack::wipe() {
  receive_delay_.flush();
  loopback_.flush();
  ip_.release();
  reassembly_.discard_all();
  tcp_.release();
  datagrams_.release();

  // All is made afresh but these: what describes the NIC's pool, and where the stack's output leads.
  nic::Nic& nic = ip_.nic();
  const nic::SharedTails tails = ip_.tails();
  NicDriver* const driver = driver_;
  const auto log_sample = tcp_.log_sample;
  this->~Stack();
  new (this) Stack(nic);
  ip_.tails() = tails;
  driver_ = driver;
  tcp_.log_sample = log_sample;
}

[[gnu::hot]] void Stack::receive(Inbound packet, const Arrival& arrival) {
  const IpHeader& header = packet.ip();
  if (packet.bytes < sizeof header || !header.fits(packet.bytes) || header.checksum == IpHeader::kDamaged ||
      (!ip_.is_local(header.destination) && packet.origin != Origin::kLoopback)) [[unlikely]]
    return settle(packet, arrival, {DropReason::kBadPacket});
  packet.bytes = header.total_bytes;
  const bool is_unusual =
      header.is_fragment() || datagrams_.has_eavesdroppers() || has_own_checksum(packet.packet, packet.bytes);
  if (packet.tail && (is_unusual || header.protocol != kProtocolUdp)) [[unlikely]]
    return receive_joined(packet, arrival);
  if (is_unusual) [[unlikely]]
    return receive_unusual(packet, arrival);
  settle(packet, arrival, deliver(packet, arrival, DropReason::kPortClosed));
}

[[gnu::noinline]] void Stack::receive_joined(const Inbound& packet, const Arrival& arrival) {
  uint8_t* whole = ip_.copy(packet.packet, packet.bytes, packet.tail);
  receive({whole, packet.bytes, Origin::kLink}, arrival);
  ip_.arena().free(whole, packet.bytes);
}

// A packet counts as dropped only if no socket of any kind took it.
[[gnu::noinline]] void Stack::receive_unusual(const Inbound& packet, const Arrival& arrival) {
  const Verdict as_frame = datagrams_.copy_to_packet_sockets(packet);
  const auto deliver_whole = [&](const Inbound& whole, const Arrival& as_one) -> Outcome {
    const Verdict as_raw = datagrams_.copy_to_raw_sockets(whole);
    if (has_wrong_checksum(whole.packet, whole.bytes))
      return {as_raw ? Verdict(DropReason::kBadPacket) : as_raw};
    const Outcome outcome = deliver(whole, as_one, as_raw);
    return outcome.verdict == DropReason::kPortClosed ? Outcome{as_frame} : outcome;
  };
  if (!packet.ip().is_fragment()) return settle(packet, arrival, deliver_whole(packet, arrival));
  if (Reassembly::Partial* partial = reassembly_.add(packet, arrival)) {
    Arrival as_one = arrival;
    as_one.bytes = static_cast<uint16_t>(partial->whole().bytes);
    reassembly_.finish(*partial, deliver_whole(partial->whole(), as_one));
  }
}

[[gnu::hot]] Outcome Stack::deliver(const Inbound& packet, const Arrival& arrival, Verdict as_raw) {
  Verdict verdict;
  if (packet.ip().protocol == kProtocolUdp) {
    verdict = datagrams_.receive_udp(packet);
  } else if (packet.ip().protocol == kProtocolTcp) {
    verdict = receive_tcp(packet, arrival);
    if (!verdict) return {.is_in_stream = true};
  } else {
    verdict = receive_other(packet, as_raw);
  }
  return {verdict == DropReason::kPortClosed ? as_raw : verdict};
}

[[gnu::noinline]] Verdict Stack::receive_other(const Inbound& packet, Verdict as_raw) {
  if (packet.ip().protocol == icmp_of(packet.ip())) return datagrams_.receive_icmp(packet);
  if (as_raw == DropReason::kPortClosed) datagrams_.refuse(packet, Datagrams::Lack::kProtocol);
  return DropReason::kPortClosed;
}

// Kept apart, or the whole of TCP would be flattened into the path of a datagram.
[[gnu::hot, gnu::noinline]] Verdict Stack::receive_tcp(const Inbound& packet, const Arrival& arrival) {
  return tcp_.receive(packet, arrival);
}

// Loopback packets were never on a link, so they are not in the run's accounts.
[[gnu::hot]] void Stack::settle(const Inbound& packet, const Arrival& arrival, Outcome outcome) {
  if (packet.origin == Origin::kLoopback || outcome.is_in_stream) return;
  if (outcome.verdict) [[unlikely]]
    return ip_.nic().report_drop(arrival, *outcome.verdict);
  const nic::Payload payload(arrival, packet.packet, packet.bytes);
  ip_.nic().goodput().count_opaque(payload.bearer, payload.bytes);
}

}  // namespace slowlight::netstack
