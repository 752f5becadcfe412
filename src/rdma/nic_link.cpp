// Priorities are strict. Within one, replies go first, and then connections take turns of a packet, with all
// of the host's sockets as one more. Each packet is chosen at the moment that it starts.
#include <bit>

#include "base/addresses.hpp"
#include "rdma/nic.hpp"

namespace slowlight::rdma {

uint8_t Nic::lane_for(NicId destination, uint8_t tos) const {
  const bool exists = bus_.common.reaches(destination, destination);  // a switch drops what has no route
  const bool leaves = host_of(destination) != host_of(id_) && exists;
  return leaves ? contract::tos_priority(tos) : kInnerLane;
}

VirtualTime Nic::next_start() const {
  return uint8_t(occupied_ & ~paused_) != 0 ? latest(now_, free_at_) : kNever;
}

VirtualTime Nic::next_inside() const {
  return !is_busy_inside() ? kNever : inside_ ? inside_until_ : latest(now_, inside_until_);
}

void Nic::find_next() {
  is_next_sure_ = false;
  next_ = earliest(next_start(), next_inside(), device_timer_at_, first_timer_);
}

void Nic::join_line(uint32_t lane, uint32_t who) {
  lanes_[lane].line.push(who);
  occupied_ |= 1 << lane;
}

// A deadline that only moves later costs nothing: its old entry comes up, and is put back.
void Nic::schedule(Stream& stream) {
  arm(stream, kTimer, stream.time_of(kTimer));
  if (!stream.is_in_line && !stream.is_held()) await_turn(stream);
}

void Nic::await_turn(Stream& stream) {
  if (stream.send_at > now_) return arm(stream, kTurn, stream.send_at);
  stream.is_in_line = true;
  join_line(stream.is_steady() ? stream.steady.lane : stream.pair.lane, stream.id);
}

void Nic::arm(Stream& stream, Deadline deadline, VirtualTime time) {
  if (time >= stream.armed_at[deadline]) return;
  stream.armed_at[deadline] = time;
  first_timer_ = earliest(first_timer_, time);
  if (deadline == kTurn && lone_timer_.time == kNever) {
    lone_timer_ = {time, stream.id, deadline};
  } else {
    push_timer({time, stream.id, deadline});
  }
  if (!stream.is_steady() && stream.pair.lane == kInnerLane) bus_.inner.expect(time);
}

void Nic::push_timer(Timer timer) {
  timers_.push_back(timer);
  std::ranges::push_heap(timers_, std::greater());
  first_in_heap_ = timers_[0].time;
}

Nic::Timer Nic::pop_heap_timer() {
  std::ranges::pop_heap(timers_, std::greater());
  const Timer timer = timers_.back();
  timers_.pop_back();
  first_in_heap_ = timers_.empty() ? kNever : timers_[0].time;
  return timer;
}

const Nic::Timer& Nic::first_timer() const {
  return lone_timer_.time < first_in_heap_ || lone_timer_ < timers_[0] ? lone_timer_ : timers_[0];
}

// Null unless it is that stream's time.
Stream* Nic::pop_timer() {
  const Timer timer = &first_timer() == &lone_timer_ ? std::exchange(lone_timer_, {}) : pop_heap_timer();
  first_timer_ = earliest(lone_timer_.time, first_in_heap_);
  Stream* stream = streams_[timer.stream];
  if (!stream || stream->armed_at[timer.deadline] != timer.time) return nullptr;
  stream->armed_at[timer.deadline] = kNever;
  if (stream->time_of(timer.deadline) == timer.time) return stream;
  schedule(*stream);
  return nullptr;
}

// Or a run would not be seen to have ended until its last timeout would have passed.
bool Nic::drop_idle_timers() {
  const VirtualTime before = next_;
  while (!is_next_sure_ && first_timer_ == next_ && next_ != kNever) {
    const Timer& timer = first_timer();
    const Stream* stream = streams_[timer.stream];
    if (stream && stream->time_of(timer.deadline) == next_) break;
    pop_timer();
    find_next();
  }
  is_next_sure_ = true;
  return next_ != before;
}

std::optional<Outgoing> Nic::step() {
  const VirtualTime time = next_;
  std::optional<Outgoing> arrived;
  if (first_timer_ == time) {
    if (Stream* stream = pop_timer()) {
      now_ = time;
      fire(*stream);
    }
  } else if (now_ = time; device_timer_at_ == time) {
    fire_device_timer();
  } else if (next_start() == time) {
    serve(std::bit_width(uint8_t(occupied_ & ~paused_)) - 1);
  } else if (inside_) {
    arrived = std::exchange(inside_, {});
    occupied_ &= ~kPassingInside;
  } else {
    serve(kInnerLane);
  }
  settle();
  return arrived;
}

void Nic::serve(uint32_t lane) {
  Lane& waiting = lanes_[lane];
  if (!waiting.replies.empty()) {
    const Outgoing& reply = waiting.replies.front();
    if (reply.is_stamped) add_to_first_word(bus_.common.frames.head(reply.frame), to_ps(now_));
    if (reply.is_timed) add_wait(bus_.common.frames.head(reply.frame), reply.bytes, kTimeZero, now_);
    start(lane, reply);
    waiting.replies.drop();
  } else if (const uint32_t who = waiting.line.pop(); who != kSockets) {
    streams_[who]->is_in_line = false;
    take_turn(*streams_[who]);
  } else if (lane == kInnerLane) {
    serve_sockets_inside();
  } else {
    serve_sockets(lane);
  }
  if (waiting.replies.empty() && waiting.line.empty()) occupied_ &= ~(1 << lane);
}

void Nic::serve_sockets(uint32_t lane) {
  Lane& waiting = lanes_[lane];
  if (waiting.of_sockets.front().is_stamped) tell_host(PacketStamp{{}, now_, static_cast<uint8_t>(lane)});
  tell_host(PacketLeft{{}, waiting.of_sockets.front().bytes});
  waiting.socket_bytes -= wire_bytes(waiting.of_sockets.front().bytes);
  --counts_.sent;  // which are not the port's
  counts_.sent_bytes -= waiting.of_sockets.front().bytes;
  start(lane, waiting.of_sockets.pop());
  if (!waiting.of_sockets.empty()) join_line(lane, kSockets);
  push_back_on_sockets(lane);
}

void Nic::start(uint32_t lane, const Outgoing& packet) {
  if (lane == kInnerLane) {
    inside_ = packet;
    occupied_ |= kPassingInside;
    inside_until_ = now_ + bus_.common.internal_rate.serialization(packet.bytes);
  } else {
    put_on_cable(packet);
  }
}

void Nic::launch(Departure& packet, Duration time, uint32_t bytes) {
  ++counts_.sent;
  counts_.sent_bytes += bytes;
  packet.start = now_;
  packet.end = free_at_ = now_ + time;
  packet.sequence = bus_.sequence++;
}

// Field by field: a temporary would be built on the stack and read back before its stores have landed.
void Nic::put_on_cable(const Outgoing& packet) {
  if (now_ >= sending_.until) [[unlikely]]
    sending_ = bus_.common.sending_rate(id_, now_);
  Departure& sent = bus_.cables->departures.emplace_back();
  Duration time = sending_.rate.serialization(packet.bytes);
  if (now_ + time > sending_.until) [[unlikely]]
    time = bus_.common.sending_time(id_, packet.bytes, now_);
  launch(sent, time, packet.bytes);
  sent.body = packet.frame;
  sent.destination = packet.destination;
  sent.bytes = packet.bytes;
  sent.source_port = packet.source_port;
  sent.destination_port = packet.destination_port;
  sent.protocol = packet.protocol;
  sent.tos = packet.tos;
  sent.ttl = packet.ttl;
  sent.nic = index_of(id_);
  sent.is_timed = packet.is_timed;
  sent.is_rdma = packet.is_rdma;
  sent.brief = packet.brief;
}

void Nic::send_for_socket(VirtualTime time, const Outgoing& packet) {
  now_ = time;
  const uint32_t lane = contract::tos_priority(packet.tos);
  if (lanes_[lane].of_sockets.empty()) join_line(lane, kSockets);
  lanes_[lane].of_sockets.push(packet).is_stamped = stamped_at_ == time;
  lanes_[lane].socket_bytes += wire_bytes(packet.bytes);
  push_back_on_sockets(lane);
  find_next();
}

void Nic::for_each_waiting(const std::function<void(Outgoing&)>& visit) {
  if (inside_) visit(*inside_);
  for (Lane& lane : lanes_) {
    std::ranges::for_each(lane.replies, visit);
    std::ranges::for_each(lane.of_sockets, visit);
  }
}

// Enough to stay busy until the next packet of a host that is released now.
uint64_t Nic::bytes_to_bridge_bus(Rate rate) const {
  const uint32_t full = wire_bytes(bus_.common.mtu);
  return (2 * bus_.common.bus_delay / rate.time_for(full) + 2) * full;
}

// The host sends at the link's rate until it is paused.
void Nic::push_back_on_sockets(uint32_t lane) {
  const uint64_t enough = bytes_to_bridge_bus(rate_);
  const bool was = pushing_back_ >> lane & 1;
  if (was == (lanes_[lane].socket_bytes > (was ? enough : 2 * enough))) return;
  pushing_back_ ^= 1 << lane;
  bus_.backlog.pause(telling(), pushing_back_);
}

// Inside the host, the sockets keep a packet's bytes. It gets its turns here, and they are told when it
// arrives.
void Nic::count_sent_inside(uint32_t ip_bytes) {
  if (unsent_inside_.empty()) join_line(kInnerLane, kSockets);
  lanes_[kInnerLane].socket_bytes += unsent_inside_.push(wire_bytes(ip_bytes));
  push_back_inside();
}

void Nic::serve_sockets_inside() {
  const uint32_t turn = std::min(unsent_inside_.front(), wire_bytes(bus_.common.mtu));
  inside_until_ = now_ + bus_.common.internal_rate.time_for(turn);
  lanes_[kInnerLane].socket_bytes -= turn;
  if ((unsent_inside_.front() -= turn) == 0) {
    unsent_inside_.pop();
    tell_host(PassedInside{{}, inside_until_ + bus_.common.bus_delay});
  }
  if (!unsent_inside_.empty()) join_line(kInnerLane, kSockets);
  push_back_inside();
}

// Each still gets its answer, but takes no more time.
void Nic::discard_sent_inside() {
  std::ranges::fill(unsent_inside_, 0);
  lanes_[kInnerLane].socket_bytes = 0;
  if (!inside_) inside_until_ = now_;
}

// Sockets that have the rate to themselves owe at most their largest packet, and so are never paused.
void Nic::push_back_inside() {
  const uint64_t enough = bytes_to_bridge_bus(bus_.common.internal_rate);
  const uint64_t limit = pauses_inside_ ? enough : enough + wire_bytes(contract::kIpBytesMax);
  if (pauses_inside_ != (lanes_[kInnerLane].socket_bytes > limit))
    tell_host(PauseInside{{}, pauses_inside_ = !pauses_inside_});
}

}  // namespace slowlight::rdma
