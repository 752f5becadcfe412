#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/addresses.hpp"
#include "base/random.hpp"
#include "contract/telemetry.hpp"
#include "rdma/nic.hpp"

namespace slowlight::rdma {
namespace {

// InfiniBand's codes: 10, 20, 30, 40, 60, 80, 120 us and so on, with 0 for the longest.
Duration not_ready_time(uint32_t code) {
  if (code == 0) code = 32;
  return (code % 2 == 0 || code == 1 ? 10us : 15us) * (1 << code / 2);
}

const contract::IpHeader& ip_of(const Arrival& arrival) {
  return *reinterpret_cast<const contract::IpHeader*>(arrival.body.head);
}

const contract::UdpHeader& udp_of(const Arrival& arrival) {
  return *reinterpret_cast<const contract::UdpHeader*>(&ip_of(arrival) + 1);
}

uint64_t hash_of_headers(const Arrival& arrival, uint32_t bytes) {
  constexpr uint32_t kFrom = offsetof(contract::IpHeader, source);
  return XXH3_64bits(arrival.body.head + kFrom, bytes - kFrom);
}

// A packet that could have been brief counts as if it were.
uint64_t content_of(const Arrival& arrival, uint32_t header_bytes, const Header& header,
                    const Payload& payload) {
  const bool may_be_brief = udp_of(arrival).destination_port == kRocePort && payload.is_zeros();
  if (const uint64_t word = may_be_brief ? brief::of(header, udp_of(arrival).source_port) : 0) return word;
  return hash_of_headers(arrival, header_bytes) + payload.hash();
}

}  // namespace

// Its time is in each term, so the sum tells the order too.
void Nic::add_to_digest(const Arrival& arrival, uint64_t content, uint64_t shape) {
  const uint64_t sender = uint64_t{arrival.source.number} << 32 | arrival.sequence;
  bus_.digest += mix((mix(to_ps(arrival.time) * kGoldenRatio + sender) + shape) ^ content);
}

// As take(), for an extended packet that is usual. False if it has done nothing.
bool Nic::take_usual_frame(const Arrival& arrival) {
  if (arrival.tos & contract::kTosTrimmed || arrival.bytes == 0) return false;
  nic_device& device = transport_.device();
  const UsualHeaders headers = read_usual_headers(arrival.body.head, arrival.bytes, device);
  Pair* const pair = headers.bytes != 0 && udp_of(arrival).destination_port == kExtendedPort
                         ? find_pair(headers.pair)
                         : nullptr;
  if (!pair || !pair->requests.is_known || pair->settings.peer_address != ip_of(arrival).source) return false;
  Stream& stream = pair->requests;
  const int64_t number = unwrap(headers.psn - pair->settings.receive_psn, stream.delivered);
  if (headers.is_ack ? headers.payload_bytes != 0
                     : headers.payload_bytes != pair->payload_bytes || arrival.body.tail != zeros() ||
                           !is_new_usual(stream, number))
    return false;
  add_to_digest(arrival, hash_of_headers(arrival, headers.bytes));
  device.in.flags = headers.wants_ack * NIC_WANTS_ACK | is_marked(arrival) * NIC_MARKED;
  device.payload_bytes = headers.payload_bytes;
  if (headers.is_ack) {
    take_reply(*pair, {.operation = Operation::kAcknowledge, .psn = headers.psn},
               udp_of(arrival).source_port);
  } else {
    if (number > stream.delivered) count_out_of_order(*pair);
    show_usual(stream, arrival, number);
  }
  return true;
}

[[gnu::flatten]] void Nic::receive_any(const Arrival& arrival) {
  if (arrival.bytes == 0) {
    paused_ = arrival.tos;
  } else if (const auto reason = take(arrival); reason && host_of(arrival.source) != host_of(id_)) {
    bus_.observer.drop(arrival, *reason);
  }
}

std::optional<DropReason> Nic::take(const Arrival& arrival) {
  const bool is_brief = arrival.brief != 0;
  const bool is_trimmed = !is_brief && arrival.tos & contract::kTosTrimmed &&
                          arrival.bytes >= sizeof(contract::IpHeader) + sizeof(contract::UdpHeader) &&
                          udp_of(arrival).destination_port == kExtendedPort;
  const bool is_returned = is_trimmed && !(arrival.tos & contract::kTosMayTrim);
  nic_device& device = transport_.device();
  Incoming packet{arrival};
  const Header& header = packet.header;
  if (is_brief) {
    packet.header = brief::header_of(arrival.brief, arrival.bytes);
    packet.payload.bytes = header.payload_bytes;
    show_brief(arrival, header.payload_bytes);
  } else {
    const uint32_t header_bytes =
        read_headers(arrival.body, arrival.bytes, is_trimmed, packet.header, device);
    if (header_bytes == 0) return DropReason::kBadPacket;
    packet.payload =
        payload_of(bus_.common.frames, arrival.body, header_bytes, header.payload_bytes, bus_.known_zeros);
    add_to_digest(arrival, content_of(arrival, header_bytes, header, packet.payload));
  }

  Pair* pair = is_returned ? sender_of_returned(packet) : find_pair(header.pair);
  const bool is_reply = header.operation >= Operation::kAcknowledge;
  // A program may close a pair whose work is complete, and cannot know that replies are still under way.
  if (!pair || pair->requests.id == Stream::kClosed)
    return is_reply ? std::nullopt : std::optional(DropReason::kPortClosed);
  if (pair->settings.is_datagram != (header.operation == Operation::kDatagram))
    return DropReason::kPortClosed;
  if (pair->settings.is_datagram) return take_datagram(*pair, packet);
  if (pair->settings.peer_address !=
      (is_brief ? nic_address(arrival.source) : uint32_t{ip_of(arrival).source}))
    return DropReason::kPortClosed;

  end_shortcuts(*pair);
  device.in.flags = header.wants_ack * NIC_WANTS_ACK | is_marked(arrival) * NIC_MARKED |
                    is_trimmed * NIC_TRIMMED | is_returned * NIC_RETURNED | header.is_timed * NIC_TIMED;
  device.payload_bytes = header.payload_bytes;
  if (pair->settings.is_unreliable != header.is_unreliable &&
      (header.operation != Operation::kCongestion || has_no_transport(*pair)))
    return DropReason::kPortClosed;
  if (header.is_unreliable) return take_unreliable(*pair, packet);
  if (is_reply) {
    take_reply(*pair, header, is_brief ? brief::port(arrival.brief) : uint16_t{udp_of(arrival).source_port});
  } else if (is_response(header.operation) && !is_extended()) {
    take_roce_response(*pair, packet);
  } else {
    Stream& stream = is_response(header.operation) ? responses_of(*pair) : pair->requests;
    if (!stream.is_known) introduce(stream);
    const uint32_t first_psn = is_returned ? pair->settings.send_psn : pair->settings.receive_psn;
    packet.number = unwrap(header.psn - (&stream == &pair->requests ? first_psn : 0),
                           is_returned ? stream.acked : stream.delivered);
    if (!is_trimmed && packet.number > stream.delivered) count_out_of_order(*pair);
    offered_ = is_trimmed ? nullptr : &packet;
    show(stream, NIC_DATA, packet.number);
    offered_ = nullptr;
    if (&stream != &pair->requests && !is_returned) await_response(*pair);
    survey_arriving(*pair);
  }
  return std::nullopt;
}

Pair* Nic::sender_of_returned(const Incoming& packet) {
  const auto found = std::ranges::find_if(streams_, [&](const Stream* stream) {
    return stream && stream->is_known && stream->pair.settings.peer_pair == packet.header.pair &&
           stream->pair.settings.peer_address == ip_of(packet.arrival).source;
  });
  return found != streams_.end() ? &(*found)->pair : nullptr;
}

void Nic::show(Stream& stream, uint16_t kind, int64_t number) {
  transport_.device().in.kind = kind;
  transport_.device().in.number = number;
  call(Hook::kReceive, stream);
}

void Nic::take_reply(Pair& pair, const Header& header, uint16_t port) {
  if (header.is_about_responses && !pair.responses) return;
  Stream& stream = header.is_about_responses ? *pair.responses : pair.requests;
  if (header.operation == Operation::kCongestion) {
    ++counts_.cnps_received;
    if (pair.responses && !is_extended())
      show(*pair.responses, NIC_CNP, 0);  // RoCE's is about the whole pair
    return show(stream, NIC_CNP, 0);
  }
  if (header.operation == Operation::kAcknowledge && header.syndrome == kStillResponding)
    return await_response(pair);
  if (header.operation == Operation::kAcknowledge && header.syndrome == kQuery) {
    if (pair.responses && !pair.responses->messages.empty())
      send_reply(stream, urgent_reply(pair), kStillResponding);
    return;
  }
  const bool is_own = header.operation == Operation::kOwn, is_ack = is_own || header.syndrome < kNotReady;
  const uint32_t first_psn = header.is_about_responses ? 0 : pair.settings.send_psn;
  const int64_t number = unwrap(header.psn + is_ack - first_psn, stream.acked);
  if (number > stream.sent) return;
  note_acked(stream, number);
  if (stream.path != NIC_PATHS && std::exchange(stream.reply_port, port) != port) stream.path_until = now_;
  const bool is_gap = !is_ack && header.syndrome == kOutOfSequence;
  if (is_gap) ++counts_.nacks_received;
  const bool is_about_read = header.syndrome > kOutOfSequence && pair.reads != 0;  // it may be acknowledged
  if (!is_ack && !is_gap && number == stream.acked && (number < stream.sent || is_about_read))
    take_refusal(pair, header.syndrome);
  show(stream, is_own ? NIC_OWN + header.syndrome : is_gap ? NIC_NACK : NIC_ACK, number);
}

void Nic::take_refusal(Pair& pair, uint8_t syndrome) {
  constexpr uint8_t kForEver = 7;
  Stream& stream = pair.requests;
  if (syndrome > kOutOfSequence) {
    doom(pair, {syndrome == kInvalidRequest ? Status::kRemoteInvalidRequest
                : syndrome == kNoAccess     ? Status::kRemoteAccess
                                            : Status::kRemoteOperation});
  } else if (!stream.is_held()) {
    if (pair.settings.not_ready_retries != kForEver && stream.refusals++ >= pair.settings.not_ready_retries)
      return give_up(pair, Status::kNotReadyRetriesExceeded);
    stream.resume_at = now_ + not_ready_time(syndrome % 32);
  }
}

void Nic::take_roce_response(Pair& pair, const Incoming& packet) {
  Stream& stream = pair.requests;
  const int64_t number = unwrap(packet.header.psn - pair.settings.send_psn, stream.acked);
  if (number >= stream.sent) return;
  const Message* read = oldest_read(pair);
  const int64_t ahead = read ? number - read->first - read->received / pair.payload_bytes : -1;
  if (ahead > 0) count_out_of_order(pair);
  if (ahead == 0 && take_response(pair, packet.header, packet.payload)) count_goodput(packet);
  note_acked(stream, number + 1);
  show(stream, NIC_RESPONSE, number + 1);
}

// The next part of the oldest read's or atomic's.
bool Nic::take_response(Pair& pair, const Header& header, const Payload& payload) {
  Message* read = oldest_read(pair);
  const ByteView found(reinterpret_cast<const char*>(&header.operand), sizeof header.operand);
  const Payload answer =
      header.operation == Operation::kAtomicResponse ? Payload{sizeof header.operand, found} : payload;
  const auto fail_read = [&](Status status) {
    if (read) note_acked(pair.requests, read->first);  // it is answered, so all before it were carried out
    doom(pair, {status});
    return false;
  };
  if (!read || answer.bytes != std::min(read->length - read->received, pair.payload_bytes))
    return fail_read(Status::kLocalLength);
  if (!place(pair, read->pieces, read->received, answer)) return fail_read(Status::kLocalProtection);
  if ((read->received += answer.bytes) != read->length) return true;
  read->is_answered = true;
  --pair.reads;
  retire(pair.requests);
  admit(pair.requests);
  return true;
}

std::optional<DropReason> Nic::take_datagram(Pair& pair, const Incoming& packet) {
  const auto& [arrival, header, payload, number] = packet;
  if (header.key != pair.settings.queue_key) return DropReason::kPortClosed;
  if (pair.number == kManagerPair) {
    Bytes bytes(payload.bytes, '\0');
    if (!payload.is_zeros()) payload.copy(0, payload.bytes, bytes.data());
    tell_host(ManagerDatagram{{}, ip_of(arrival).source, header.source_pair}, bytes);
    return std::nullopt;
  }
  if (!claim_receive(pair)) return DropReason::kSocketFull;
  pair.arrived = 0;
  if (const Status status = check_receive(pair, kRoutingHeaderBytes + payload.bytes);
      status != Status::kSuccess) {
    doom(pair, {.of_receive = status});
    return std::nullopt;
  }
  char routing[kRoutingHeaderBytes] = {};
  auto& ip = *(reinterpret_cast<contract::IpHeader*>(std::end(routing)) - 1) = ip_of(arrival);
  ip.tos = arrival.tos;
  ip.ttl = arrival.ttl;
  contract::finish_checksums(reinterpret_cast<uint8_t*>(&ip), sizeof ip);
  place(pair, pair.receive->pieces, 0, {sizeof routing, {routing, sizeof routing}});
  place(pair, pair.receive->pieces, sizeof routing, payload);
  pair.arrived = sizeof routing + payload.bytes;
  complete_receive(pair, Status::kSuccess, header, arrival.tos);
  count_goodput(packet);
  return std::nullopt;
}

uint32_t Nic::accept(Stream& stream, const Incoming& packet) {
  const auto& [arrival, header, payload, number] = packet;
  if (header.is_unreliable) {  // take_unreliable() has done the rest
    ++stream.delivered;
    return NIC_ACCEPTED;
  }
  const int64_t ahead = number - stream.delivered;
  if (ahead < 0) {
    if (wants_response(header.operation) && !is_extended()) respond_again(stream.pair, header, number);
    return NIC_DUPLICATE;
  }
  if (ahead >= NIC_WINDOW_MAX) return NIC_TOO_FAR;
  if (ahead > 0) return accept_early(stream, packet);
  const bool is_new = !stream.is_early(number);
  if (is_usual(stream, packet) && has_usual_room(stream.pair)) {
    store_usual(stream.pair);
    stream.deliver(1);
  } else if (!carry_out(stream, header, payload)) {
    return NIC_REFUSED;
  }
  if (is_new) count_goodput(packet);
  return catch_up_with_early(stream);
}

uint32_t Nic::catch_up_with_early(Stream& stream) {
  while (stream.is_early(stream.delivered)) {
    if (!carry_out_early(stream)) return NIC_REFUSED;
  }
  return NIC_ACCEPTED;
}

// Of a usual packet its bit tells all.
uint32_t Nic::accept_early(Stream& stream, const Incoming& packet) {
  if (stream.is_early(packet.number)) return NIC_DUPLICATE;
  stream.note_early(packet.number);
  if (!is_usual(stream, packet)) keep_early(stream, packet);
  count_goodput(packet);
  return NIC_ACCEPTED;
}

void Nic::keep_early(Stream& stream, const Incoming& packet) {
  stream.early[packet.number] = {packet.header, Bytes(packet.payload.first).append(packet.payload.second)};
}

bool Nic::carry_out_early(Stream& stream) {
  Pair& pair = stream.pair;
  if (const auto kept = stream.early.begin(); !stream.early.empty() && kept->first == stream.delivered)
    return carry_out(stream, kept->second.header, {kept->second.header.payload_bytes, kept->second.payload});
  if (!has_usual_room(pair)) return carry_out(stream, usual_header(pair), {pair.payload_bytes});
  store_usual(pair);
  stream.deliver(1);
  return true;
}

void Nic::count_goodput(const Incoming& packet) {
  if (packet.payload.bytes != 0)
    count_goodput(packet.arrival, packet.payload.bytes, packet.header.operation == Operation::kDatagram);
}

void Nic::count_goodput(const Arrival& arrival, uint32_t bytes, bool is_datagram) {
  if (host_of(arrival.source) == host_of(id_)) return;
  if (!is_datagram && bus_.cables->summing.covers(arrival.time)) {
    bus_.cables->summed_goodput += bytes;
  } else {
    bus_.observer.count_goodput(arrival, bytes, is_datagram);
  }
}

void Nic::place_zeros(Pair& pair, const Piece& to) {
  if (!bus_.takes_shortcuts || bus_.events.watch().covers(to, true))
    return bus_.backlog.place(telling(), to, {to.bytes}, 0);
  bus_.backlog.place_zeros(telling(), to, pair.zeros_run);
}

// False if a key has been deregistered since the message began.
bool Nic::place(Pair& pair, std::span<const Piece> pieces, uint32_t offset, const Payload& payload) {
  bool is_whole = true;
  for_each_part(pieces, offset, payload.bytes, [&](const Piece& part, uint32_t from) {
    is_whole = is_whole && is_registered(part);
    if (is_whole)
      payload.is_zeros() ? place_zeros(pair, part) : bus_.backlog.place(telling(), part, payload, from);
  });
  return is_whole;
}

}  // namespace slowlight::rdma
