// The way of the usual packets. A NIC runs alone through its arrivals and its own work in one flat loop, and
// the calls of a built-in transport are compiled into its hooks (CMakeLists.txt). What is not usual goes on
// to the other files, in the same state.
#include <bit>

#include "base/addresses.hpp"
#include "rdma/nic.hpp"

namespace slowlight::rdma {

[[gnu::flatten]] NextArrival Nic::run_alone(NextArrival next, VirtualTime until) {
  for (VirtualTime last_early;;) {
    until = earliest(until, answer_due());
    if (has_met_usual_) next = run_steadily(next, until, last_early);
    const Arrival& arrival = **next;
    const VirtualTime end = earliest(arrival.time, until);
    bus_.cause = Cause::kOwnWork;
    if (next_ < end) {
      if ((has_met_usual_ && transport_.format().may_be_steady) || !take_lone_turns(end)) step();
    } else if (arrival.time < until) {
      if (const Arrival& later = **++next; later.body.head) prefetch_head(later.body, later.bytes);
      bus_.cause = Cause::kArrival;
      receive(arrival);
    } else {
      now_ = latest(now_, last_early);
      return next;
    }
  }
}

// A connection that has its lane to itself stays in the line meanwhile, for as many turns as begin before
// `end`. False if it has done nothing.
inline bool Nic::take_lone_turns(VirtualTime end) {
  if (first_timer_ == next_ || device_timer_at_ == next_) return false;
  const uint32_t index = std::bit_width(uint8_t(occupied_ & ~paused_)) - 1;
  Lane& lane = lanes_[index];
  if (!lane.replies.empty()) return false;
  if (lane.line.begin() + 1 != lane.line.end()) return prefetch_line_ahead(lane), false;
  if (lane.line.front() == kSockets) return false;
  Stream& stream = *streams_[lane.line.front()];
  if (!stream.is_known || stream.send_at > next_ || stream.is_held()) return false;
  VirtualTime start = next_;
  do {
    now_ = start;
    transmit(stream);
    start = latest(free_at_, stream.send_at);
  } while (start < earliest(end, first_timer_, device_timer_at_, answer_due()) &&
           uint8_t(occupied_ & ~paused_) == 1 << index && lane.replies.empty() && touched_.empty() &&
           !stream.is_held());
  if (stream.send_at > now_ || stream.is_held()) {
    lane.line.clear();
    stream.is_in_line = false;
    if (lane.replies.empty()) occupied_ &= ~(1 << index);
    schedule(stream);
  }
  settle();
  return true;
}

// Whenever its messages, or their bytes, have changed. It spares most packets a look at them.
void Nic::survey_oldest(Stream& stream) {
  constexpr int64_t kSurveyedMax = 8;
  const int64_t full = stream.pair.payload_bytes;
  stream.full_until = -1;
  stream.calm_until = 0;
  if (!bus_.takes_shortcuts || &stream != &stream.pair.requests || stream.done == stream.admitted) return;
  const Message& oldest = stream.messages.front();
  if (oldest.content.has_only_zeros() && !wants_response(oldest.operation))
    stream.calm_until = std::min(oldest.end, stream.posted);
  stream.full_offset = oldest.bytes_before - oldest.first * full;
  for (int64_t i = 0; i < std::min(stream.admitted - stream.done, kSurveyedMax); ++i) {
    const Message& message = stream.messages[i];
    stream.full_until = std::min(message.first + message.payload_bytes() / full, stream.posted);
    if (stream.full_until != message.end) break;
  }
}

int64_t Nic::bytes_before(uint32_t id, int64_t number) {
  const Stream* stream = calling_;
  if (!stream || id != stream->id || number < stream->acked || number > stream->full_until)
    return bytes_before_any(id, number);
  return stream->full_offset + number * stream->pair.payload_bytes;
}

// After a packet of this message that is the newest of its stream.
void Nic::find_usual(Stream& stream, const Message& message) {
  const Pair& pair = stream.pair;
  const bool is_usual = bus_.takes_shortcuts && pair.lane != kInnerLane && !pair.settings.is_unreliable &&
                        message.operation == Operation::kWrite && message.content.has_only_zeros() &&
                        (is_extended() || brief::of(usual_header(pair), 0) != 0);
  stream.usual_until = is_usual ? std::min({message.end, stream.posted, stream.fetch_at}) - 1 : 0;
  has_met_usual_ |= stream.usual_until > stream.sent && transport_.format().is_roce_law;
}

inline uint32_t Nic::send_usual(Stream& stream, nic_packet& packet) {
  const Pair& pair = stream.pair;
  Header header = usual_header(pair);
  header.wants_ack = packet.flags & NIC_WANTS_ACK;
  header.psn = pair.settings.send_psn + packet.number;
  may_send_ = false;
  stream.sent = ++packet.number;
  if (packet.word_count != 0 || is_extended()) return send_usual_frame(pair, packet, header);
  const uint32_t port = port_for(pair.first_path + packet.path);
  const auto bytes = static_cast<uint16_t>(pair.payload_bytes + brief::kDataOverheadBytes);
  put_on_cable({.destination = pair.peer,
                .bytes = bytes,
                .source_port = static_cast<uint16_t>(port),
                .destination_port = kRocePort,
                .tos = tos_for(pair, packet),
                .brief = brief::word(header.wants_ack ? brief::kWriteWantingAck : brief::kWrite, header.pair,
                                     header.psn, pair.first_path + packet.path)});
  return wire_bytes(bytes);
}

inline uint32_t Nic::send_usual_frame(const Pair& pair, const nic_packet& packet, const Header& header) {
  const Outgoing built = build_frame(pair.peer, data_envelope(pair, packet), header, {});
  put_on_cable(built);
  return wire_bytes(built.bytes);
}

[[gnu::flatten]] uint32_t Nic::send(nic_packet& packet) {
  if (may_send_ && packet.number == calling_->sent && packet.number < calling_->usual_until &&
      packet.word_count <= transport_.format().data_words && packet.path < NIC_PATHS) [[likely]]
    return send_usual(*calling_, packet);
  // Of a copy, so that a built-in transport's own packet can stay in registers.
  nic_packet copy;
  copy.number = packet.number;
  copy.flags = packet.flags;
  copy.path = packet.path;
  copy.word_count = packet.word_count;
  copy.waited = packet.waited;
  for (int i = 0; i < std::min<int>(packet.word_count, NIC_WORDS_MAX); ++i) copy.words[i] = packet.words[i];
  const uint32_t bytes = send_any(copy);
  packet.number = copy.number;
  return bytes;
}

// Null unless this is a brief packet, and the pair is its sender's peer.
Pair* Nic::addressee_of(const Arrival& arrival) {
  Pair* const pair = arrival.brief != 0 ? find_pair(brief::pair(arrival.brief)) : nullptr;
  return pair && pair->peer == arrival.source ? pair : nullptr;
}

bool Nic::is_usual(const Stream& stream, const Incoming& packet) const {
  const Header& header = packet.header;
  return bus_.takes_shortcuts && header.operation == Operation::kWrite && !header.is_first &&
         !header.is_last && packet.payload.bytes == stream.pair.payload_bytes && packet.payload.is_zeros();
}

// Whether a usual packet will be stored, if it is the next and is accepted.
bool Nic::has_usual_room(const Pair& pair) {
  return pair.arriving == Operation::kWrite && pair.payload_bytes < pair.target.bytes - pair.arrived &&
         !pair.failure && is_registered(pair.target);
}

bool Nic::is_next_usual(const Pair& pair, const Arrival& arrival) {
  return brief::is_write(arrival.brief) &&
         ((pair.next_receive_psn() ^ brief::psn(arrival.brief)) & 0xff'ffff) == 0 &&
         arrival.bytes == pair.payload_bytes + brief::kDataOverheadBytes && has_usual_room(pair);
}

// Likewise in any order.
bool Nic::is_new_usual(const Stream& stream, int64_t number) {
  const uint64_t ahead = number - stream.delivered;
  return ahead < NIC_WINDOW_MAX && !stream.is_early(number) && (ahead != 0 || has_usual_room(stream.pair));
}

void Nic::show_usual(Stream& stream, const Arrival& arrival, int64_t number) {
  usual_ = &arrival;
  usual_number_ = number;
  show(stream, NIC_DATA, number);
  usual_ = nullptr;
}

void Nic::store_usual(Pair& pair) {
  place_zeros(pair, {pair.target.address + pair.arrived, pair.payload_bytes, pair.target.key});
  pair.arrived += pair.payload_bytes;
}

// False if it has done nothing.
inline bool Nic::take_usual(Pair& pair, const Arrival& arrival) {
  const uint64_t word = arrival.brief;
  Stream& stream = pair.requests;
  if (!stream.is_known) return false;
  end_shortcuts(pair);
  steady_lane_ = pair.lane % kInnerLane;
  if (brief::is_ack(word)) {
    show_brief(arrival, 0);
    take_reply(pair, {.operation = Operation::kAcknowledge, .psn = brief::psn(word)}, brief::port(word));
    return true;
  }
  if (!is_next_usual(pair, arrival) || pair.settings.is_unreliable || !stream.early_bits.empty())
    return false;
  show_brief(arrival, pair.payload_bytes);
  has_met_usual_ = transport_.format().is_roce_law;
  show_usual(stream, arrival, stream.delivered);
  survey_arriving(pair);
  return true;
}

void Nic::show_brief(const Arrival& arrival, uint32_t payload_bytes) {
  nic_device& device = transport_.device();
  device.hop_count = 0;
  device.payload_bytes = payload_bytes;
  device.in.flags = brief::wants_ack(arrival.brief) * NIC_WANTS_ACK | is_marked(arrival) * NIC_MARKED;
  device.in.word_count = 0;
  device.in.waited = 0;
}

void Nic::count_from_afar(uint32_t packets, uint32_t bytes) {
  counts_.received += packets;
  counts_.received_bytes += bytes;
}

inline void Nic::count_arrival(const Arrival& arrival) {
  if (arrival.bytes != 0 && host_of(arrival.source) != host_of(id_)) {
    count_from_afar(1, arrival.bytes);
    counts_.marked += is_marked(arrival);
  }
  if (arrival.brief != 0) add_to_digest(arrival, arrival.brief);
}

void Nic::receive(const Arrival& arrival) {
  now_ = arrival.time;
  count_arrival(arrival);
  Pair* const pair = addressee_of(arrival);
  const bool may_be_usual_frame = is_extended() && arrival.brief == 0 && bus_.takes_shortcuts;
  if (!(pair ? take_usual(*pair, arrival) : may_be_usual_frame && take_usual_frame(arrival)))
    receive_any(arrival);
  settle();
}

[[gnu::flatten]] uint32_t Nic::accept() {
  if (!usual_) return accept_any();
  Stream& stream = *calling_;
  count_goodput(*std::exchange(usual_, nullptr), stream.pair.payload_bytes, false);
  if (usual_number_ != stream.delivered) {
    stream.note_early(usual_number_);
    return NIC_ACCEPTED;
  }
  store_usual(stream.pair);
  stream.deliver(1);
  const uint32_t result = catch_up_with_early(stream);
  transport_.connection_at(stream.place).delivered = stream.delivered;
  return result;
}

// What the built-in transports call, under the names that CMakeLists.txt gives them. Exceptions pass through.
extern "C" {
[[gnu::flatten]] uint32_t direct_nic_send(nic_packet* packet) { return Nic::serving->send(*packet); }
[[gnu::flatten]] void direct_nic_reply(uint32_t id, const nic_packet* packet) {
  Nic::serving->reply(id, *packet);
}
[[gnu::flatten]] uint32_t direct_nic_accept() { return Nic::serving->accept(); }
[[gnu::flatten]] uint64_t direct_nic_accepted(uint32_t id, int64_t first) {
  return Nic::serving->accepted(id, first);
}
[[gnu::flatten]] int64_t direct_nic_bytes_before(uint32_t id, int64_t number) {
  return Nic::serving->bytes_before(id, number);
}
[[gnu::noinline]] void direct_nic_timed_out(uint32_t id) { Nic::serving->timed_out(id); }
[[gnu::noinline]] void direct_nic_log(const char* name, double value) { Nic::serving->log(name, value); }
[[gnu::noinline, noreturn]] void direct_nic_fail(const char* reason) {
  throw TransportError("failed: {:.200}", reason);
}
}

}  // namespace slowlight::rdma
