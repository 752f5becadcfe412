// A message is *admitted*, which numbers its packets, when no fence or limit on reads holds it. It is
// *loaded* when its bytes are here, and *retired* when it is acknowledged and has any response that it wants.
#include "base/addresses.hpp"
#include "contract/telemetry.hpp"
#include "rdma/nic.hpp"

namespace slowlight::rdma {
namespace {

// One wake of the host brings this much, when less than this is left to send.
constexpr uint32_t kFetchBytes = 1 << 20;

constexpr uint32_t kNumberMask = 0xff'ffff;

// RoCE keeps its DSCP, unless a switch would take that for leave to trim.
uint8_t untrimmable(uint8_t tos) {
  return tos & ~contract::kEcnMask & (tos & contract::kTosTrimmed ? 0xff : ~contract::kTosMayTrim);
}

// For each packet of a RoCE response that leaves. False if it has left before.
bool take_unsent(Pair& pair, int64_t number) {
  const auto range = std::ranges::find(pair.unsent, number, &std::pair<int64_t, int64_t>::first);
  if (range == pair.unsent.end()) return false;
  if (++range->first == range->second) pair.unsent.erase(range);
  return true;
}

}  // namespace

int64_t Nic::packets_for(const Pair& pair, uint32_t bytes) const {
  return std::max<int64_t>((int64_t{bytes} + pair.payload_bytes - 1) / pair.payload_bytes, 1);
}

// In RoCE a read takes a number for each packet of its response.
void Nic::admit(Stream& stream) {
  Pair& pair = stream.pair;
  for (; stream.admitted < stream.done + std::ssize(stream.messages); ++stream.admitted) {
    Message& message = stream.message(stream.admitted);
    if (message.status != Status::kSuccess) {
      if (stream.admitted == stream.done) doom(pair, {.of_request = message.status});
      break;
    }
    const bool reads = wants_response(message.operation);
    if (pair.reads != 0 &&
        (message.flags & PostSend::kFence || (reads && pair.reads >= pair.settings.reads_max)))
      break;
    const int64_t packets = packets_for(pair, is_extended() ? message.payload_bytes() : message.length);
    // A responder tells a repeated request from a new one only within half of all numbers.
    if ((reads || pair.reads != 0) && stream.admitted != stream.done &&
        stream.numbered + packets - stream.messages.front().first > kNumberMask / 2)
      break;
    pair.reads += reads;
    message.first = stream.numbered;
    message.end = stream.numbered += packets;
    message.bytes_before = stream.bytes_admitted;
    stream.bytes_admitted += message.payload_bytes();
  }
  fetch(stream);
  note_loaded(stream);
}

void Nic::fetch(Stream& stream) {
  const Pair& pair = stream.pair;
  for (; stream.asked < stream.admitted; ++stream.asked) {
    Message& message = stream.message(stream.asked);
    while (message.asked < message.payload_bytes()) {
      stream.usual_until = 0;  // which must stay below this
      stream.fetch_at = message.first + (int64_t{message.asked} - kFetchBytes) / pair.payload_bytes + 1;
      if (stream.sent < stream.fetch_at) return;
      const uint32_t bytes = std::min(message.length - message.asked, kFetchBytes);
      for_each_part(message.pieces, message.asked, bytes, [this](const Piece& part, uint32_t) {
        tell_host(Fetch{{}, part});
      });
      const auto kind = &stream == &pair.requests ? Purpose::kRequest : Purpose::kResponse;
      bus_.backlog.await(telling(), {pair.life, stream.asked, pair.number, kind}, bytes);
      message.asked += bytes;
    }
  }
  stream.fetch_at = INT64_MAX;
}

void Nic::note_loaded(Stream& stream) {
  for (; stream.loaded < stream.admitted; ++stream.loaded) {
    const Message& message = stream.message(stream.loaded);
    stream.posted = message.first + message.content.filled() / stream.pair.payload_bytes;
    if (message.content.missing() != 0) break;
    if (message.operation == Operation::kAtomicResponse && !message.is_answered) break;
    stream.posted = message.end;
  }
  survey_oldest(stream);
  touch(stream);
}

Outgoing Nic::build(NicId to, Envelope envelope, const Header& header, SharedBytes payload) {
  const bool may_be_brief = bus_.takes_shortcuts && !envelope.is_extended && !payload;
  if (const uint64_t word = may_be_brief ? brief::of(header, envelope.source_port) : 0) {
    const uint32_t bytes =
        brief::is_ack(word) ? brief::kAckBytes : header.payload_bytes + brief::kDataOverheadBytes;
    return {.frame = brief::is_ack(word) ? header.messages_done : 0,
            .destination = to,
            .bytes = static_cast<uint16_t>(bytes),
            .source_port = envelope.source_port,
            .destination_port = kRocePort,
            .tos = envelope.tos,
            .nic = static_cast<uint8_t>(index_of(id_)),
            .brief = word};
  }
  return build_frame(to, envelope, header, std::move(payload));
}

Outgoing Nic::build_frame(NicId to, Envelope envelope, const Header& header, SharedBytes payload) {
  Frames& frames = bus_.common.frames;
  const Frames::Handle frame = frames.take();
  envelope.source = address_;
  const auto [header_bytes, bytes] = write_headers(envelope, header, frames.head(frame));
  return {.frame = frames.finish(frame, header_bytes, std::move(payload), bytes),
          .destination = to,
          .bytes = static_cast<uint16_t>(bytes),
          .source_port = envelope.source_port,
          .destination_port = envelope.is_extended ? kExtendedPort : kRocePort,
          .tos = envelope.tos,
          .nic = static_cast<uint8_t>(index_of(id_)),
          .is_timed = envelope.waited.has_value()};
}

uint8_t Nic::tos_for(const Pair& pair, const nic_packet& packet) const {
  const uint8_t tos = untrimmable(pair.settings.tos & (is_extended() ? ~contract::kTosTrimmed : 0xff));
  return tos | (packet.flags & NIC_ECN_CAPABLE ? contract::kEcnCapable : 0);
}

Envelope Nic::envelope_for(const Pair& pair, const nic_packet& packet) const {
  return {.destination = pair.settings.peer_address,
          .source_port = port_for(pair.first_path + packet.path),
          .tos = tos_for(pair, packet),
          .is_extended = is_extended(),
          .words = {packet.words, packet.word_count},
          .waited = packet.flags & NIC_TIMED && is_extended() ? std::optional(Duration{packet.waited})
                                                              : std::nullopt};
}

Envelope Nic::data_envelope(const Pair& pair, const nic_packet& packet) const {
  Envelope envelope = envelope_for(pair, packet);
  envelope.is_extended &= !pair.settings.is_unreliable;
  envelope.telemetry_hops = has_no_transport(pair) ? 0 : transport_.format().telemetry_hops;
  if (is_extended() && packet.flags & NIC_MAY_TRIM) envelope.tos |= contract::kTosMayTrim;
  return envelope;
}

uint32_t Nic::send_data(Stream& stream, nic_packet& packet) {
  Pair& pair = stream.pair;
  const int64_t number = packet.number;
  Message& message = stream.message_with(number);
  const uint32_t offset = (number - message.first) * pair.payload_bytes;
  const bool reads = wants_response(message.operation), responds = is_response(message.operation);
  const int64_t next = reads ? message.end : number + 1;
  const bool is_last = next == message.end, is_roce_response = responds && !is_extended();
  const bool is_acked = !is_roce_response && !pair.settings.is_unreliable;
  const Header header{
      .operation = message.operation,
      .is_first = reads || number == message.first,
      .is_last = is_last,
      .has_immediate = is_last && message.has_immediate(),
      .is_solicited = is_last && message.flags & PostSend::kSolicited,
      .wants_ack = is_acked && (is_last || next == stream.posted || packet.flags & NIC_WANTS_ACK),
      .timeout = reads && is_extended() ? pair.settings.timeout : uint8_t{},
      .is_unreliable = pair.settings.is_unreliable,
      .pair = pair.settings.peer_pair & kNumberMask,
      .psn = static_cast<uint32_t>(number + (is_roce_response
                                                 ? pair.settings.receive_psn + message.request - message.first
                                             : responds ? 0
                                                        : pair.settings.send_psn)),
      .payload_bytes = reads ? 0 : std::min(message.length - offset, pair.payload_bytes),
      .key = message.remote_key,
      .length = message.length - offset,
      .immediate = message.immediate,
      .messages_done = message.messages_done,
      .address = message.remote_address + offset,
      .compare = message.compare,
      .operand = message.operand};
  const Outgoing built = build(pair.peer, data_envelope(pair, packet), header,
                               message.content.read(offset, header.payload_bytes));
  start(pair.lane, built);

  // To ask for the rest of a read takes a packet that is new.
  const bool is_new = reads && std::exchange(message.resumed, offset) != offset;
  if (is_roce_response ? !take_unsent(pair, message.request + number - message.first)
                       : number < stream.sent && !is_new)
    count(pair, &contract::TransportCounts::retransmissions);
  if (message.flags & PostSend::kTellsDeparture && is_last && next > stream.sent) {
    Completion departure{{}, message.id, pair.number, pair.settings.epoch, message.length};
    departure.is_departure = true;
    tell_host(departure);
  }
  stream.sent = std::max(stream.sent, packet.number = next);
  if (stream.sent >= stream.fetch_at) fetch(stream);
  if (stream.sent == next) find_usual(stream, message);
  if (!is_acked) note_acked(stream, next);
  return wire_bytes(built.bytes);
}

void Nic::send_datagram(Stream& stream) {
  const Pair& pair = stream.pair;
  const Message& message = stream.messages.front();
  const bool has_own_key = message.remote_key >> 31 == 0;
  const Header header{.operation = Operation::kDatagram,
                      .has_immediate = message.has_immediate(),
                      .is_solicited = (message.flags & PostSend::kSolicited) != 0,
                      .pair = message.peer_pair & kNumberMask,
                      .psn = static_cast<uint32_t>(pair.settings.send_psn + message.first),
                      .payload_bytes = message.length,
                      .key = has_own_key ? message.remote_key : pair.settings.queue_key,
                      .immediate = message.immediate,
                      .source_pair = pair.number & kNumberMask};
  const Envelope envelope{
      .destination = message.peer_address,
      .source_port = port_for(message.source_port != 0 ? message.source_port : pair.first_path),
      .tos = untrimmable(message.tos)};
  start(pair.lane, build(nic_of_address(message.peer_address), envelope, header,
                         message.content.read(0, message.length)));
  note_acked(stream, stream.sent = message.end);
}

// An ACK names the last packet that came, and a NAK the first that is wanted.
Header Nic::reply_header(const Stream& stream, uint8_t syndrome, bool is_about_responses) {
  const Pair& pair = stream.pair;
  const uint32_t first_psn = is_about_responses ? 0 : pair.settings.receive_psn;
  return {.operation = Operation::kAcknowledge,
          .is_about_responses = is_about_responses,
          .syndrome = syndrome,
          .pair = pair.settings.peer_pair & kNumberMask,
          .psn = static_cast<uint32_t>(first_psn + stream.delivered - (syndrome == kAccepted)),
          .messages_done = pair.messages_done};
}

void Nic::send_reply(Stream& stream, const nic_packet& packet, uint8_t syndrome) {
  Pair& pair = stream.pair;
  if (pair.settings.is_unreliable && packet.kind != NIC_CNP) return;
  Header header = reply_header(stream, syndrome, &stream != &pair.requests);
  if (packet.kind == NIC_CNP) {
    header.operation = Operation::kCongestion;
    header.psn = 0;
    ++counts_.cnps_sent;
  } else if (packet.kind >= NIC_OWN) {
    header.operation = Operation::kOwn;
    header.syndrome = packet.kind - NIC_OWN;
  } else if (!is_extended() && pair.responses && !pair.responses->messages.empty()) {
    const bool is_news =
        syndrome != kAccepted || !pair.held_reply || pair.held_reply->second != stream.delivered;
    if (is_news) pair.held_reply = {syndrome, stream.delivered};
    return;
  }
  queue_reply(pair, packet, header);
}

// The receiver of a brief one never sees this field, so the digest has it here.
void Nic::add_reply_to_digest(uint32_t messages_done) {
  bus_.digest += mix(to_ps(now_) * kGoldenRatio + (uint64_t{messages_done} << 32 | id_.number));
}

void Nic::queue_reply(const Pair& pair, const nic_packet& packet, const Header& header) {
  add_reply_to_digest(header.messages_done);
  Envelope envelope = envelope_for(pair, packet);
  if (packet.priority != contract::tos_priority(envelope.tos))
    envelope.tos = packet.priority << 5 | (envelope.tos & contract::kEcnMask);
  const uint32_t lane = reply_lane_ = reply_lane(pair, packet);
  Outgoing& reply = lanes_[lane].replies.push(build(pair.peer, envelope, header, {}));
  reply.is_stamped = packet.flags & NIC_STAMPED;
  if (reply.is_timed)
    add_wait(bus_.common.frames.head(reply.frame), reply.bytes, now_, kTimeZero);  // serve() does the rest
  occupied_ |= 1 << lane;
}

void Nic::acknowledge(Pair& pair, uint8_t syndrome) {
  const auto priority = static_cast<uint8_t>(contract::tos_priority(pair.settings.tos));
  send_reply(pair.requests, {.kind = NIC_ACK, .priority = priority}, syndrome);
}

// Or atomic, that is not answered.
Message* Nic::oldest_read(Pair& pair) {
  if (pair.reads == 0) return nullptr;
  return std::ranges::find_if(pair.requests.messages, [](const Message& message) {
    return wants_response(message.operation) && !message.is_answered;
  });
}

// In RoCE only its response acknowledges a read.
void Nic::note_acked(Stream& stream, int64_t number) {
  Pair& pair = stream.pair;
  if (const Message* read = &stream == &pair.requests && !is_extended() ? oldest_read(pair) : nullptr)
    number = std::min(number, read->first + read->received / pair.payload_bytes);
  if (number <= stream.acked) return;
  stream.acked = number;
  stream.timeouts = stream.refusals = 0;
  stream.given_up = {};
  if (stream.is_known) transport_.connection_at(stream.place).acked = number;
  if (number >= stream.calm_until) retire(stream);
  if (pair.reads != 0 && &stream == &pair.requests && is_extended()) await_response(pair);
}

// In the extended format a transport is done with a read or an atomic once that is acknowledged, and the
// responder's may take any time. So after each timeout of silence the NIC asks if a response is still to
// come.
void Nic::await_response(Pair& pair, uint8_t queries) {
  Stream& stream = pair.requests;
  const Message* read = oldest_read(pair);
  const std::optional<Duration> timeout = pair.timeout_of(stream);
  stream.query_at = read && read->end <= stream.acked && timeout ? now_ + *timeout : kNever;
  stream.queries = queries;
  touch(stream);
}

void Nic::query_responder(Pair& pair) {
  Stream& stream = pair.requests;
  stream.query_at = kNever;
  if (stream.queries > pair.settings.retries) return doom(pair, {.of_request = Status::kRetriesExceeded});
  send_reply(stream, urgent_reply(pair), kQuery);
  await_response(pair, stream.queries + 1);
}

// The request with packet `acked` has no retry left. Earlier reads that are acknowledged may still succeed,
// so the pair only stops sending until they have ended.
void Nic::give_up(Pair& pair, Status status) {
  pair.requests.given_up = status;
  const Message* read = oldest_read(pair);
  if (!read || read->end > pair.requests.acked) doom(pair, {.of_request = status});
}

void Nic::retire(Stream& stream) {
  const int64_t before = stream.done;
  for (; stream.done < stream.loaded; ++stream.done) {
    const Message& message = stream.messages.front();
    if (message.end > stream.acked || (wants_response(message.operation) && !message.is_answered)) break;
    if (!is_response(message.operation)) complete(stream.pair, message, Status::kSuccess);
    stream.messages.pop();
  }
  if (stream.done < stream.admitted) {
    Message& oldest = stream.messages.front();
    oldest.content.forget_before((stream.acked - oldest.first) * stream.pair.payload_bytes);
  }
  if (stream.done != before) admit(stream);
  if (stream.given_up != Status::kSuccess) give_up(stream.pair, stream.given_up);
  fail_if_unreadable(stream);
}

// A message whose memory was deregistered goes as far as its bytes had been fetched.
void Nic::fail_if_unreadable(Stream& stream) {
  if (stream.acked != stream.posted || stream.done == stream.admitted) return;
  Pair& pair = stream.pair;
  const Message& oldest = stream.messages.front();
  if (oldest.status == Status::kSuccess) return;
  if (&stream == &pair.requests) return doom(pair, {.of_request = oldest.status});
  if (!is_extended()) pair.requests.delivered = oldest.request + stream.acked - oldest.first;  // for the NAK
  drop_responses(stream);
  pair.held_reply.reset();
  pair.failure.reset();  // any other is of a later request
  refuse(pair, kNoAccess);
}

}  // namespace slowlight::rdma
