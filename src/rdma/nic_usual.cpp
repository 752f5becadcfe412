// The way of the usual packets. A NIC runs alone through its arrivals and its own work in one flat loop, and
// the calls of a built-in transport are compiled into its hooks (CMakeLists.txt). What is not usual goes on
// to the other files, in the same state.
#include <bit>

#include "base/addresses.hpp"
#include "rdma/nic.hpp"

namespace slowlight::rdma {

[[gnu::flatten]] NextArrival Nic::run_alone(NextArrival next, VirtualTime until) {
  const bool may_be_quiet = transport_.built_in() && !is_extended();
  for (VirtualTime last_quiet;; ++next) {
    const Arrival& arrival = **next;
    bus_.cause = Cause::kArrival;
    if (may_be_quiet && arrival.time < until && take_quietly(arrival)) {
      last_quiet = arrival.time;
      continue;
    }
    bus_.cause = Cause::kOwnWork;
    for (const VirtualTime end = earliest(arrival.time, until); next_ < end;) {
      if (!take_lone_turns(end)) step();
    }
    if (arrival.time >= until) {
      now_ = latest(now_, last_quiet);
      return next;
    }
    prefetch_head(*next[1]);
    bus_.cause = Cause::kArrival;
    receive(arrival);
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
    start = free_at_;
  } while (start < earliest(end, first_timer_, device_timer_at_) && stream.send_at <= now_ &&
           uint8_t(occupied_ & ~paused_) >> index == 1 && lane.replies.empty() && touched_.empty() &&
           !stream.is_held());
  if (stream.send_at > now_ || stream.is_held()) {
    lane.line.pop();
    stream.is_in_line = false;
    if (lane.replies.empty()) occupied_ &= ~(1 << index);
    arm(stream, kTurn);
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
  const bool may_be_brief = bus_.takes_shortcuts && !is_extended() && pair.lane != kInnerLane &&
                            !pair.settings.is_unreliable && message.operation == Operation::kWrite &&
                            message.content.has_only_zeros() &&
                            brief::of({.operation = Operation::kWrite,
                                       .is_first = false,
                                       .is_last = false,
                                       .pair = pair.settings.peer_pair & 0xff'ffff,
                                       .payload_bytes = pair.payload_bytes},
                                      0) != 0;
  stream.usual_until = may_be_brief ? std::min(message.end, stream.posted) - 1 : 0;
}

[[gnu::flatten]] uint32_t Nic::send(nic_packet& packet) {
  if (Stream* stream = calling_;
      may_send_ && packet.number == stream->sent && packet.number < stream->usual_until &&
      packet.number + 1 < stream->fetch_at && packet.word_count == 0 && packet.path < NIC_PATHS) [[likely]] {
    const Pair& pair = stream->pair;
    const uint32_t port = port_for(pair.first_path + packet.path);
    const auto bytes = static_cast<uint16_t>(pair.payload_bytes + brief::kDataOverheadBytes);
    may_send_ = false;
    put_on_cable(
        {.destination = pair.peer,
         .bytes = bytes,
         .source_port = static_cast<uint16_t>(port),
         .destination_port = kRocePort,
         .tos = tos_for(pair, packet),
         .brief = brief::word(packet.flags & NIC_WANTS_ACK ? brief::kWriteWantingAck : brief::kWrite,
                              pair.settings.peer_pair, pair.settings.send_psn + packet.number, port)});
    stream->sent = ++packet.number;
    return wire_bytes(bytes);
  }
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

// Null unless it is connected to the sender of this brief packet, and its transport knows it.
inline Pair* Nic::addressee_of(const Arrival& arrival) {
  Pair* const pair = find_pair(brief::pair(arrival.brief));
  return pair && pair->requests.is_known && pair->peer == arrival.source ? pair : nullptr;
}

// Whether it is the next middle packet of a write, and will be stored if it is accepted.
inline bool Nic::is_usual_write(const Pair& pair, const Arrival& arrival) {
  const uint32_t bytes = pair.payload_bytes;
  return brief::is_write(arrival.brief) && pair.arriving == Operation::kWrite &&
         ((pair.next_receive_psn() ^ brief::psn(arrival.brief)) & 0xff'ffff) == 0 &&
         arrival.bytes == bytes + brief::kDataOverheadBytes && bytes < pair.target.bytes - pair.arrived &&
         !pair.failure && !pair.settings.is_unreliable && pair.requests.early.empty() &&
         is_registered(pair.target);
}

inline void Nic::store_usual(Pair& pair, const Arrival& arrival, nic_connection& seen) {
  const uint32_t bytes = pair.payload_bytes;
  place_zeros(pair, {pair.target.address + pair.arrived, bytes, pair.target.key});
  pair.arrived += bytes;
  seen.delivered = ++pair.requests.delivered;
  count_goodput(arrival, bytes, false);
}

// On a connection that only receives, LAW_ROCE accepts such a packet and does nothing else, if that has no
// mark and wants no acknowledgement. So it needs no hook, and may be taken before earlier work of the NIC's.
inline bool Nic::take_quietly(const Arrival& arrival) {
  if (arrival.brief == 0 || brief::form(arrival.brief) != brief::kWrite || is_marked(arrival)) return false;
  Pair* const pair = addressee_of(arrival);
  if (!pair || pair->requests.posted != 0 || arrival.time >= pair->requests.path_until || pair->responses ||
      !is_usual_write(*pair, arrival))
    return false;
  const VirtualTime before = std::exchange(now_, arrival.time);
  count_arrival(arrival);
  store_usual(*pair, arrival, transport_.connection_at(pair->requests.place));
  now_ = before;
  return true;
}

// False if it has done nothing.
inline bool Nic::take_usual(const Arrival& arrival) {
  const uint64_t word = arrival.brief;
  Pair* const pair = addressee_of(arrival);
  if (!pair) return false;
  if (brief::is_ack(word)) {
    show_brief(arrival, 0);
    take_reply(*pair, {.operation = Operation::kAcknowledge, .psn = brief::psn(word)}, brief::port(word));
    return true;
  }
  if (!is_usual_write(*pair, arrival)) return false;
  show_brief(arrival, pair->payload_bytes);
  usual_ = &arrival;
  show(pair->requests, NIC_DATA, pair->requests.delivered);
  usual_ = nullptr;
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

inline void Nic::count_arrival(const Arrival& arrival) {
  if (arrival.bytes != 0 && host_of(arrival.source) != host_of(id_)) {
    ++counts_.received;
    counts_.received_bytes += arrival.bytes;
    counts_.marked += is_marked(arrival);
  }
  if (arrival.brief != 0) add_to_digest(arrival, arrival.brief);
}

void Nic::receive(const Arrival& arrival) {
  now_ = arrival.time;
  count_arrival(arrival);
  if (arrival.brief == 0 || !take_usual(arrival)) receive_any(arrival);
  settle();
}

[[gnu::flatten]] uint32_t Nic::accept() {
  if (!usual_) return accept_any();
  store_usual(calling_->pair, *std::exchange(usual_, nullptr), *called_);
  return NIC_ACCEPTED;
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
