// No hook is called from within another. What a hook's calls bring about for the transport waits for
// settle().
#include <cmath>

#include "base/addresses.hpp"
#include "rdma/nic.hpp"
#include "rdma/sandbox.hpp"

namespace slowlight::rdma {

void Nic::open(Stream& stream) {
  if (free_ids_.empty()) {
    free_ids_.push_back(streams_.size());
    streams_.emplace_back();
  }
  stream.id = free_ids_.back();
  free_ids_.pop_back();
  streams_[stream.id] = &stream;
  touch(stream);
}

void Nic::close(Stream& stream) {
  if (stream.id == Stream::kClosed) return;
  end_shortcuts(stream.pair);
  if (stream.is_known) {
    --connections_;
    call(Hook::kClose, stream);
  }
  if (Lane& lane = lanes_[stream.pair.lane]; stream.is_in_line) {
    lane.line.remove(stream.id);
    if (lane.replies.empty() && lane.line.empty()) occupied_ &= ~(1 << stream.pair.lane);
  }
  streams_[stream.id] = nullptr;
  free_ids_.push_back(stream.id);
  static_cast<StreamFields&>(stream) = {};
  stream.messages = {};
  stream.early = {};
  stream.early_bits = {};
}

void Nic::describe(const Stream& stream) {
  const Pair& pair = stream.pair;
  nic_connection& seen = transport_.connection(stream.id);
  seen.timeout = to_ps(pair.timeout_of(stream).value_or(Duration{NIC_NEVER}));
  seen.rate = (pair.lane == kInnerLane ? bus_.common.internal_rate : rate_).bits_per_second;
  seen.id = stream.id;
  seen.peer_address = pair.settings.peer_address;
  seen.payload_bytes = pair.payload_bytes;
  seen.priority = contract::tos_priority(pair.settings.tos);
}

void Nic::read_times(Stream& stream, const nic_connection& seen) {
  stream.send_at = earliest(latest(time_from_ps(seen.send_at), now_), kNever);
  stream.timer_at = earliest(latest(time_from_ps(seen.timer_at), now_), kNever);
  schedule(stream);
}

void Nic::survey_path(Stream& stream) {
  nic_connection& seen = transport_.connection(stream.id);
  if (seen.path < 0 || seen.path > NIC_PATHS)
    throw TransportError("set a connection's `path` to {}, which is not from 0 to NIC_PATHS", seen.path);
  stream.path = seen.path;
  const Pair& pair = stream.pair;
  const auto& format = transport_.format();
  constexpr uint32_t kRoceHeaderBytes = 44;
  const uint32_t headers =
      is_extended() ? extended_header_bytes(format.data_words, format.telemetry_hops) : kRoceHeaderBytes;
  Exchange exchange{id_, pair.peer, headers + pair.payload_bytes, headers};
  exchange.service_port = is_extended() ? kExtendedPort : kRocePort;
  if (stream.path != NIC_PATHS) {
    exchange.port = port_for(pair.first_path + stream.path);
    exchange.reply_port = stream.reply_port;
  }
  const PathTimes times = bus_.common.path(exchange, now_);
  stream.path_until = times.until;
  if (!times.round_trip) return;
  seen.round_trip = to_ps(*times.round_trip);
  seen.longest_round_trip = to_ps(std::max(bus_.common.round_trip, times.slowest_round_trip));
  seen.ways_differ = times.ways_differ;
}

void Nic::call(Hook hook, Stream& stream) {
  nic_device& device = transport_.device();
  nic_connection& seen = transport_.connection_at(stream.place);
  if (now_ >= stream.path_until || seen.path != stream.path) survey_path(stream);
  device.now = to_ps(now_);
  serving = this;
  calling_ = &stream;
  const nic_transport* built_in = transport_.built_in();
  if (built_in && (hook == Hook::kTransmit || hook == Hook::kReceive)) {
    (hook == Hook::kTransmit ? built_in->transmit : built_in->receive)(&device, &seen);
  } else {
    transport_.call(this, hook, stream.id);
  }
  read_times(stream, seen);
  if (!built_in)  // those have none
    device_timer_at_ = connections_ == 0 ? kNever : std::clamp(time_from_ps(device.timer_at), now_, kNever);
  if (seen.extra_bytes == stream.extra_bytes) return;
  transport_.fit_connection(stream.id);
  stream.place = transport_.place_of(stream.id);
  stream.extra_bytes = transport_.connection_at(stream.place).extra_bytes;
}

void Nic::introduce(Stream& stream) {
  stream.is_known = true;
  if (stream.pair.lane == kInnerLane && !transport_.built_in())
    bus_.inner.give_up();  // any hook may reach it
  ++connections_;
  transport_.clear_connection(stream.id);
  stream.place = transport_.place_of(stream.id);
  transport_.connection(stream.id).send_at = transport_.connection(stream.id).timer_at = NIC_NEVER;
  describe(stream);
  nic_connection& seen = transport_.connection(stream.id);
  seen.round_trip = seen.longest_round_trip = to_ps(bus_.common.round_trip);
  const Pair& pair = stream.pair;
  // Until a reply shows its port, the peer is taken to choose that as this end does.
  stream.reply_port =
      port_for(bus_.common.first_path(pair.peer, pair.settings.peer_pair, pair.settings.source_port));
  call(Hook::kOpen, stream);
}

void Nic::settle(Stream& stream) {
  Pair& pair = stream.pair;
  const bool is_responding = pair.responses && !pair.responses->messages.empty();
  if (pair.held_reply && !is_responding) {
    const auto [syndrome, number] = *std::exchange(pair.held_reply, {});
    acknowledge(pair, number == pair.requests.delivered ? syndrome : uint8_t{kAccepted});
  }
  if (pair.failure && (pair.failure->syndrome == 0 || !is_responding)) {
    fail(pair, *pair.failure);
  } else if (!has_no_transport(pair)) {
    if (!stream.is_known) introduce(stream);
    transport_.connection(stream.id).full_until = stream.full_until;
    if (stream.told == stream.posted) return read_times(stream, transport_.connection(stream.id));
    transport_.connection(stream.id).posted = stream.told = stream.posted;
    call(Hook::kPosted, stream);
  } else if (!stream.is_in_line && stream.acked < stream.posted) {
    const Message& next = stream.messages.front();
    if (pair.settings.is_datagram) pair.lane = lane_for(nic_of_address(next.peer_address), next.tos);
    stream.is_in_line = true;
    join_line(pair.lane, stream.id);
  }
}

// Tells its transport what the NIC has done in its stead.
void Nic::end_shortcuts(Pair& pair) {
  if (pair.requests.is_steady()) end_steady(pair.requests);
  if (std::exchange(pair.quiet_until, {}) != kTimeZero)
    transport_.connection_at(pair.requests.place).delivered = pair.requests.delivered;
}

void Nic::settle_touched() {
  for (size_t i = 0; i < touched_.size(); ++i) {
    if (Stream* stream = streams_[touched_[i]]) settle(*stream);
  }
  touched_.clear();
}

void Nic::settle() {
  if (!touched_.empty()) settle_touched();
  find_next();
}

void Nic::take_turn(Stream& stream) {
  if (!stream.is_known) return send_without_transport(stream);
  if (stream.send_at > now_ || stream.is_held()) return schedule(stream);
  transmit(stream);
}

void Nic::transmit(Stream& stream) {
  if (stream.is_steady()) end_steady(stream);
  may_send_ = true;
  call(Hook::kTransmit, stream);
  if (std::exchange(may_send_, false) && stream.send_at <= now_)
    throw TransportError("neither sent a packet in `transmit` nor put `send_at` off");
}

void Nic::fire(Stream& stream) {
  if (stream.query_at <= now_) return query_responder(stream.pair);
  if (std::exchange(stream.resume_at, kNever) != kNever) {
    transport_.device().in = {};
    return show(stream, NIC_RESEND, stream.acked);
  }
  if (stream.timer_at > now_) return schedule(stream);
  end_shortcuts(stream.pair);
  transport_.connection(stream.id).timer_at = NIC_NEVER;
  call(Hook::kTimer, stream);
  if (stream.timer_at <= now_) throw TransportError("set `timer_at` in `timer` to a time that has come");
}

void Nic::fire_device_timer() {
  transport_.device().now = to_ps(now_);
  transport_.device().timer_at = NIC_NEVER;
  serving = this;
  calling_ = nullptr;
  transport_.call(this, Hook::kDeviceTimer);
  device_timer_at_ = std::min(time_from_ps(transport_.device().timer_at), kNever);
  if (device_timer_at_ <= now_)
    throw TransportError("set `timer_at` in `device_timer` to a time that has come");
}

Stream& Nic::connection(uint32_t id) {
  if (id >= streams_.size() || !streams_[id] || !streams_[id]->is_known)
    throw TransportError("named connection {}, which is not open", id);
  return *streams_[id];
}

[[gnu::flatten]] uint32_t Nic::send_any(nic_packet& packet) {
  if (!std::exchange(may_send_, false)) throw TransportError("called nic_send outside `transmit`, or twice");
  Stream& stream = *calling_;
  if (packet.number < stream.acked || packet.number >= stream.posted) {
    throw TransportError("sent packet {} while `acked` was {} and `posted` {}", packet.number, stream.acked,
                         stream.posted);
  }
  if (packet.word_count > transport_.format().data_words)
    throw TransportError("sent data with {} words, more than its `data_words`", packet.word_count);
  if (packet.path >= NIC_PATHS)
    throw TransportError("sent data by path {}, which is not below NIC_PATHS", packet.path);
  return send_data(stream, packet);
}

[[gnu::flatten]] void Nic::reply(uint32_t id, const nic_packet& packet) {
  Stream& stream = connection(id);
  if (packet.kind < NIC_ACK || packet.kind >= (is_extended() ? NIC_KINDS : NIC_OWN))
    throw TransportError("replied with kind {}, which its format does not have", packet.kind);
  if (packet.word_count > (is_extended() ? NIC_WORDS_MAX : 0) || packet.priority >= kInnerLane)
    throw TransportError("replied with {} words at priority {}", packet.word_count, packet.priority);
  if (packet.flags & NIC_STAMPED && packet.word_count == 0)
    throw TransportError("stamped a reply with no word");
  // A built-in transport answers what arrives. Another may reply without end, and would fill the machine.
  constexpr size_t kRepliesMax = 100'000;
  if (transport_.is_sandboxed() && lanes_[reply_lane(stream.pair, packet)].replies.size() >= kRepliesMax)
    throw TransportError("made replies faster than its link sends them, until 100,000 were waiting");
  send_reply(is_extended() ? stream : stream.pair.requests, packet,
             packet.kind == NIC_NACK ? kOutOfSequence : kAccepted);
}

[[gnu::flatten]] uint32_t Nic::accept_any() {
  if (!offered_) throw TransportError("called nic_accept with no whole data packet to accept");
  const uint32_t result = accept(*calling_, *std::exchange(offered_, nullptr));
  transport_.connection_at(calling_->place).delivered = calling_->delivered;
  return result;
}

uint64_t Nic::accepted(uint32_t id, int64_t first) {
  const Stream& stream = connection(id);
  const auto word = [&](int64_t number) {
    const int64_t index = number - stream.delivered / 64;
    if (index < 0) return ~uint64_t{0};
    const uint64_t in_order = index == 0 ? (uint64_t{1} << stream.delivered % 64) - 1 : 0;
    return in_order | (index < std::ssize(stream.early_bits) ? stream.early_bits[index] : 0);
  };
  return (__uint128_t{word((first >> 6) + 1)} << 64 | word(first >> 6)) >> (first & 63);
}

int64_t Nic::bytes_before_any(uint32_t id, int64_t number) {
  Stream& stream = connection(id);
  if (number < stream.acked || number > stream.posted)
    throw TransportError("asked for the bytes before packet {}, which is not from `acked` to `posted`",
                         number);
  if (number == stream.numbered) return stream.bytes_admitted;
  const Message& message = stream.message_with(number);
  return message.bytes_before +
         std::min<int64_t>((number - message.first) * stream.pair.payload_bytes, message.payload_bytes());
}

void Nic::timed_out(uint32_t id) {
  Stream& stream = connection(id);
  Pair& pair = stream.pair;
  end_shortcuts(pair);
  ++counts_.timeouts;
  if (&stream == &pair.requests) {
    if (stream.timeouts++ >= pair.settings.retries) give_up(pair, Status::kRetriesExceeded);
  } else if (constexpr int kRetriesMax = 7; stream.timeouts++ == kRetriesMax) {
    tell_host(Notice{{}, pair.number, pair.settings.epoch, Alarm::kPairFatal});
    pair.failure.reset();
    doom(pair, {});
  }
}

void Nic::log(std::string_view name, double value) {
  check_log_row(name, value);
  bus_.backlog.log(telling(), name, value);
}

}  // namespace slowlight::rdma
