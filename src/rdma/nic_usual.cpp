// The way of the usual packets. A NIC runs alone through its arrivals and its own work in one flat loop, and
// the calls of a built-in transport are compiled into its hooks (CMakeLists.txt). What is not usual goes on
// to the other files, in the same state.
#include "base/addresses.hpp"
#include "rdma/nic.hpp"

namespace slowlight::rdma {

[[gnu::flatten]] NextArrival Nic::run_alone(NextArrival next, VirtualTime until) {
  for (;;) {
    if (const Arrival& arrival = **next; arrival.time <= next_) {
      if (arrival.time >= until) return next;
      ++next;
      bus_.cause = Cause::kArrival;
      receive(arrival);
    } else {
      if (next_ >= until) return next;
      bus_.cause = Cause::kOwnWork;
      step();
    }
  }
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
    const uint16_t port = port_for(pair.first_path + packet.path);
    const auto bytes = static_cast<uint16_t>(pair.payload_bytes + brief::kDataOverheadBytes);
    may_send_ = false;
    put_on_cable(
        {.destination = pair.peer,
         .bytes = bytes,
         .source_port = port,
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

// False if it has done nothing.
inline bool Nic::take_usual(const Arrival& arrival) {
  const uint64_t word = arrival.brief;
  Pair* const pair = find_pair(brief::pair(word));
  if (!pair || !pair->requests.is_known || pair->peer != arrival.source) return false;
  Stream& stream = pair->requests;
  if (brief::is_ack(word)) {
    show_brief(arrival, 0);
    take_reply(*pair, {.operation = Operation::kAcknowledge, .psn = brief::psn(word)}, brief::port(word));
    return true;
  }
  const uint32_t bytes = pair->payload_bytes;
  if (!brief::is_write(word) || pair->arriving != Operation::kWrite ||
      ((pair->next_receive_psn() ^ brief::psn(word)) & 0xff'ffff) != 0 ||
      arrival.bytes != bytes + brief::kDataOverheadBytes || bytes >= pair->target.bytes - pair->arrived ||
      pair->failure || pair->settings.is_unreliable || !stream.early.empty() || !is_registered(pair->target))
    return false;
  show_brief(arrival, bytes);
  usual_ = &arrival;
  show(stream, NIC_DATA, stream.delivered);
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

void Nic::receive(const Arrival& arrival) {
  now_ = arrival.time;
  if (arrival.bytes != 0 && host_of(arrival.source) != host_of(id_)) {
    ++counts_.received;
    counts_.received_bytes += arrival.bytes;
    counts_.marked += is_marked(arrival);
  }
  if (arrival.brief != 0) add_to_digest(arrival, arrival.brief);
  if (arrival.brief == 0 || !take_usual(arrival)) receive_any(arrival);
  settle();
}

[[gnu::flatten]] uint32_t Nic::accept() {
  if (!usual_) return accept_any();
  const Arrival& arrival = *std::exchange(usual_, nullptr);
  Stream& stream = *calling_;
  Pair& pair = stream.pair;
  const uint32_t bytes = pair.payload_bytes;
  place_zeros(pair, {pair.target.address + pair.arrived, bytes, pair.target.key});
  pair.arrived += bytes;
  called_->delivered = ++stream.delivered;
  count_goodput(arrival, bytes, false);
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
