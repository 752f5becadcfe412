// Most of the time a law over RoCE has nothing to say, and all that its hooks do is known. Then the NIC does
// that itself, in one loop that tests most conditions once, and whatever is not known ends the loop.
//
// A sender is *steady* while its law's `send` is idle, no window holds it, and nothing is lost. The NIC then
// has its pacer and its place in go-back-N, and gives them back before any hook.
//
// A receiver is *quiet* if it never sends data. LAW_ROCE accepts the next packet if that has no mark,
// acknowledges it if it asks, and does nothing else.
#include <bit>

#include "rdma/nic.hpp"

namespace slowlight::rdma {

static_assert(to_ps(kNever) == NIC_NEVER);

// ---- Senders.

law_in_order& Nic::delivery_of(nic_connection& seen) {
  return *reinterpret_cast<law_in_order*>(law_of(&seen)->state + transport_.format().law_state_bytes / 8);
}

// False if it stays as it is.
bool Nic::begin_steady(Stream& stream) {
  if (!transport_.format().may_be_steady || !stream.is_known) return false;
  nic_connection& seen = transport_.connection_at(stream.place);
  const law_connection& own = *law_of(&seen);
  VirtualTime until = earliest(time_from_ps(own.flow.send_idle_until), time_from_ps(own.flow.review_at),
                               stream.path_until, sending_.until);
  if (until <= now_) return false;
  const Pair& pair = stream.pair;
  const go_back_n& reliable = delivery_of(seen).reliable;
  const uint32_t path = own.flow.path % NIC_PATHS, ack_every = law_nic(&transport_.device())->ack_every;
  if (stream.is_held() || stream.timeouts != 0 || stream.refusals != 0 || pair.settings.is_unreliable ||
      pair.lane == kInnerLane || !(own.flow.window >= INT32_MAX) || !law_knows_path(&seen) ||
      seen.path != stream.path || (path != stream.path && stream.path != NIC_PATHS) ||
      reliable.next != stream.sent || reliable.acked != stream.acked || ack_every == 0 ||
      ack_every > UINT16_MAX)
    return false;
  const auto bytes = static_cast<uint16_t>(pair.payload_bytes + brief::kDataOverheadBytes);
  const Duration packet_time = sending_.rate.serialization(bytes);
  until = earliest(until, sending_.until - packet_time);  // a later packet would meet another rate
  if (until <= now_) return false;
  stream.steady = {.until = until,
                   .asked = reliable.asked,
                   .rate = own.flow.rate,
                   .pace = own.pacer,
                   .pattern = {.start = kTimeZero,
                               .end = kTimeZero + packet_time,
                               .destination = pair.peer,
                               .bytes = bytes,
                               .source_port = port_for(pair.first_path + path),
                               .destination_port = kRocePort,
                               .protocol = contract::kProtocolUdp,
                               .tos = tos_for(pair, {.flags = NIC_ECN_CAPABLE}),
                               .ttl = contract::kDefaultTtl,
                               .nic = static_cast<uint8_t>(index_of(id_)),
                               .is_rdma = true,
                               .brief = brief::word(brief::kWrite, pair.settings.peer_pair,
                                                    pair.settings.send_psn, pair.first_path + path)},
                   .ack_every = static_cast<uint16_t>(ack_every),
                   .lane = pair.lane,
                   .timeout = pair.settings.timeout,
                   .has_timed_out = reliable.has_timed_out};
  return true;
}

void Nic::end_steady(Stream& stream) {
  nic_connection& seen = transport_.connection_at(stream.place);
  law_connection& own = *law_of(&seen);
  go_back_n& reliable = delivery_of(seen).reliable;
  own.flow.sent += stream.sent - reliable.next;
  own.pacer = stream.steady.pace;
  own.is_uncounted = true;
  reliable.next = stream.sent;
  reliable.asked = stream.steady.asked;
  reliable.acked = seen.acked = stream.acked;
  seen.send_at = to_ps(stream.send_at);
  seen.timer_at = to_ps(stream.timer_at);
  stream.steady.until = kTimeZero;
}

inline bool Nic::is_steady_at(Stream& stream, VirtualTime time) {
  return time < stream.steady.until ||
         (!stream.is_steady() && begin_steady(stream) && time < stream.steady.until);
}

// As law_plan().
inline void Nic::plan_steadily(Stream& stream, pacers& all) {
  Steady& steady = stream.steady;
  VirtualTime time =
      time_from_ps(pacer_plan(&steady.pace, &all, to_ps(now_), steady.rate, steady.pace.is_sending));
  if (time >= steady.until && steady.pace.is_sending) [[unlikely]]
    time =
        earliest(time, time_from_ps(law_of(&transport_.connection_at(stream.place))->flow.review_at), kNever);
  stream.send_at = latest(time, now_);
}

VirtualTime Nic::drawn_deadline(Stream& stream) {
  nic_connection& seen = transport_.connection_at(stream.place);
  transport_.device().now = to_ps(now_);
  return std::clamp(time_from_ps(gbn_deadline(&delivery_of(seen).reliable, &transport_.device(), &seen)),
                    now_, kNever);
}

// As gbn_deadline(), or never if no acknowledgement is due.
inline void Nic::restart_timeout(Stream& stream) {
  const std::optional<Duration> timeout = timeout_for(stream.steady.timeout);
  stream.timer_at = timeout && stream.acked < stream.steady.asked ? now_ + *timeout : kNever;
  if (stream.steady.has_timed_out && stream.timer_at != kNever) stream.timer_at = drawn_deadline(stream);
  arm(stream, kTimer, stream.timer_at);
}

// As law_transmit().
inline void Nic::send_steadily(Stream& stream, nic_device& device) {
  Steady& steady = stream.steady;
  const int64_t number = stream.sent++;
  const bool wants_ack = static_cast<uint64_t>(stream.sent) % steady.ack_every == 0;
  std::vector<Departure>& departures = bus_.cables->departures;
  departures.push_back(steady.pattern);
  departures.back().brief = brief::later(steady.pattern.brief, number) + wants_ack;
  launch(departures.back(), steady.pattern.end - kTimeZero, steady.pattern.bytes);
  steady.asked = wants_ack ? stream.sent : steady.asked;
  if (stream.timer_at == kNever) restart_timeout(stream);
  pacers& all = law_nic(&device)->pacers;
  device.now = to_ps(now_);
  pacer_count(&steady.pace, &all, &device, steady.pattern.bytes + kFramingBytes);
  plan_steadily(stream, all);
}

// As take_reply() and law_receive(). False if it has done nothing.
inline bool Nic::take_ack_steadily(Stream& stream, const Arrival& arrival, nic_device& device) {
  if (stream.acked + 1 >= stream.calm_until || !is_steady_at(stream, arrival.time)) return false;
  const Departure& pattern = stream.steady.pattern;
  const int64_t number = unwrap(brief::psn(arrival.brief) + 1 - brief::psn(pattern.brief), stream.acked);
  if (number <= stream.acked || number > stream.sent || number >= stream.calm_until || is_marked(arrival) ||
      arrival.source != pattern.destination || brief::port(arrival.brief) != stream.reply_port ||
      stream.steady.lane != steady_lane_)
    return false;
  now_ = arrival.time;
  count_from_afar(1, arrival.bytes);
  add_to_digest(arrival, arrival.brief);
  stream.acked = number;
  restart_timeout(stream);
  plan_steadily(stream, law_nic(&device)->pacers);
  if (!stream.is_in_line) await_turn(stream);
  return true;
}

// ---- Receivers.

// After a hook has taken data.
void Nic::survey_arriving(Pair& pair) {
  const Stream& stream = pair.requests;
  if (bus_.takes_shortcuts && transport_.format().is_roce_law && pair.arriving == Operation::kWrite &&
      stream.posted == 0 && pair.settings.peer_pair % (1 << 24) != 0 && !pair.responses &&
      stream.early_bits.empty() && pair.lane != kInnerLane)
    pair.quiet_until = stream.path_until;
}

// The packets of one quiet receiver that follow each other. They are counted and stored together.
struct Nic::Inflow {
  Pair* pair = nullptr;
  uint64_t word = 0;   // of the next, if that wants no acknowledgement
  uint64_t label = 0;  // see label_of()
  uint64_t shape = 0;
  VirtualTime until;
  uint32_t run = 0, bytes = 0;  // of its pair
  uint32_t room = 0, left = 0;  // for so many packets, at first and now

  static uint64_t label_of(const Arrival& arrival) {
    return arrival.source.number | uint64_t{arrival.bytes} << 32 | uint64_t{arrival.tos} << 48 |
           uint64_t{arrival.ttl} << 56;
  }
  bool goes_on_with(const Arrival& arrival) const {
    return (arrival.brief & ~uint64_t{brief::kWriteWantingAck}) == word && label_of(arrival) == label &&
           arrival.time < until && left != 0;
  }
};

inline bool Nic::begin_inflow(Inflow& inflow, const Arrival& arrival, VirtualTime limit) {
  end_inflow(inflow);
  Pair* const pair = addressee_of(arrival);
  if (!pair || pair->quiet_until == kTimeZero || is_marked(arrival) || !is_next_usual(*pair, arrival))
    return false;
  const Piece rest{pair->target.address + pair->arrived, pair->target.bytes - pair->arrived,
                   pair->target.key};
  const Period& summing = bus_.cables->summing;
  const VirtualTime until = earliest(limit, pair->quiet_until, summing.to,
                                     bus_.backlog.may_grow_until(arrival.time + bus_delay_) - bus_delay_);
  if (bus_.events.watch().covers(rest, true) || arrival.time < summing.from || arrival.time >= until)
    return false;
  bus_.backlog.find_run(rest, id_, pair->zeros_run);
  inflow = {pair,
            arrival.brief & ~uint64_t{brief::kWriteWantingAck},
            Inflow::label_of(arrival),
            shape_of(arrival),
            until,
            pair->zeros_run,
            pair->payload_bytes};
  inflow.left = inflow.room =
      std::min((rest.bytes - 1) / pair->payload_bytes, (1 << 24) - brief::psn(arrival.brief));
  return true;
}

inline void Nic::end_inflow(Inflow& inflow) {
  const uint32_t packets = std::exchange(inflow.room, 0) - std::exchange(inflow.left, 0);
  if (packets == 0) return;
  Pair& pair = *inflow.pair;
  const uint32_t bytes = packets * inflow.bytes;
  pair.requests.delivered += packets;
  pair.arrived += bytes;
  bus_.backlog.lengthen(pair.zeros_run, bytes);
  bus_.cables->summed_goodput += bytes;
  count_from_afar(packets, bytes + packets * brief::kDataOverheadBytes);
}

inline void Nic::take_quietly(Inflow& inflow, const Arrival& arrival) {
  add_to_digest(arrival, arrival.brief, inflow.shape);
  bus_.backlog.note_growth(arrival.time + bus_delay_, inflow.run, inflow.bytes);
  inflow.word += 1 << brief::kPsnShift;
  --inflow.left;
}

// As law_acknowledge_in_order().
inline void Nic::acknowledge_quietly(const Pair& pair, const Arrival& arrival) {
  add_reply_to_digest(pair.messages_done);
  const uint16_t port = port_for(pair.first_path);
  Outgoing& reply = lanes_[pair.lane].replies.add();
  reply.frame = pair.messages_done;
  reply.destination = pair.peer;
  reply.bytes = brief::kAckBytes;
  reply.source_port = port;
  reply.destination_port = kRocePort;
  reply.tos = tos_for(pair, {});
  reply.brief = brief::word(brief::kAck, pair.settings.peer_pair, brief::psn(arrival.brief), port);
  occupied_ |= 1 << pair.lane;
}

// ---- The loop. It serves one lane, while no other has work.

struct Nic::Cruise {
  Lane& lane;
  const uint32_t lane_bit;  // or 0 while it is paused
  nic_device& device;
  Stream* lone = nullptr;  // the only one in the line, which stays there while it waits for its pace
};

// As pop_timer() and fire(). False if it has done nothing.
inline bool Nic::end_wait_steadily() {
  const VirtualTime time = lone_timer_.time;
  Stream* stream = streams_[lone_timer_.stream];
  if (!stream || !stream->is_steady() || stream->armed_at[kTurn] != time || stream->send_at != time ||
      stream->is_in_line || stream->steady.lane != steady_lane_)
    return false;
  now_ = time;
  stream->armed_at[kTurn] = lone_timer_.time = kNever;
  first_timer_ = first_in_heap_;
  stream->is_in_line = true;
  join_line(steady_lane_, stream->id);
  return true;
}

inline void Nic::reply_steadily(Lane& lane, VirtualTime start) {
  now_ = start;
  put_on_cable(lane.replies.front());
  lane.replies.drop();
}

// After its turn. A sender that has the lane to itself puts this off for as long as nothing else happens.
inline void Nic::leave_line(Lane& lane, Stream& stream) {
  lane.line.drop();
  stream.is_in_line = false;
  await_turn(stream);
  if (lane.replies.empty() && lane.line.empty()) occupied_ &= ~(1 << steady_lane_);
}

// As serve(). False if it has done nothing.
inline bool Nic::serve_steadily(Cruise& cruise, VirtualTime start) {
  Lane& lane = cruise.lane;
  if (!lane.replies.empty()) {
    reply_steadily(lane, start);
    if (lane.replies.empty() && lane.line.empty()) occupied_ &= ~cruise.lane_bit;
    return true;
  }
  const uint32_t who = lane.line.front();
  if (who == kSockets) return false;
  Stream& stream = *streams_[who];
  if (stream.sent >= stream.usual_until || stream.send_at > start || !is_steady_at(stream, start))
    return false;
  now_ = start;
  send_steadily(stream, cruise.device);
  const size_t waiting = lane.line.size();
  if (constexpr size_t kAhead = 4; waiting > kAhead && lane.line[kAhead] != kSockets)
    prefetch_steady(*streams_[lane.line[kAhead]]);
  if (waiting == 1) {
    cruise.lone = &stream;
  } else {
    leave_line(lane, stream);
  }
  return true;
}

// All the NIC's own work before `end`. False if it has stopped short.
inline bool Nic::work_steadily(Cruise& cruise, VirtualTime end) {
  for (;;) {
    if (Stream* const lone = cruise.lone) {
      for (;;) {
        const bool replies = !cruise.lane.replies.empty();
        const VirtualTime start = latest(free_at_, replies ? now_ : latest(now_, lone->send_at));
        if (start >= end && first_timer_ > end) return true;
        if (start >= first_timer_ || start >= end) break;
        if (replies) {
          reply_steadily(cruise.lane, start);
        } else {
          if (lone->sent >= lone->usual_until || start >= lone->steady.until) break;
          now_ = start;
          send_steadily(*lone, cruise.device);
        }
      }
      end_lone_turns(cruise);
    }
    const VirtualTime start = occupied_ & cruise.lane_bit ? latest(now_, free_at_) : kNever;
    if (earliest(first_timer_, start) >= end) return true;
    if (!(first_timer_ > start ? serve_steadily(cruise, start)
                               : first_timer_ != first_in_heap_ && end_wait_steadily()))
      return false;
  }
}

inline void Nic::end_lone_turns(Cruise& cruise) {
  if (Stream* lone = std::exchange(cruise.lone, nullptr); lone && lone->send_at > now_)
    leave_line(cruise.lane, *lone);
}

// Returns the next arrival. A packet that wants no acknowledgement may be taken before earlier work of the
// NIC's, which makes the branches easier to foresee, unless a sandbox could look. `last_early` is its time.
[[gnu::flatten]] NextArrival Nic::run_steadily(NextArrival next, VirtualTime until, VirtualTime& last_early) {
  if (const uint8_t ready = occupied_ & ~paused_; ready != 0) {
    if ((ready & (ready - 1)) != 0) return next;
    steady_lane_ = std::countr_zero(ready);
  }
  Cruise cruise{lanes_[steady_lane_], 1U << steady_lane_ & ~paused_, transport_.device()};
  const Duration early_max =
      transport_.built_in() ? 2 * bus_delay_ : Duration{};  // no command can come sooner
  const VirtualTime limit = earliest(until, device_timer_at_);
  Inflow inflow;
  for (;; ++next) {
    const Arrival& arrival = **next;
    const bool is_quiet =
        inflow.goes_on_with(arrival) ||
        (arrival.time < limit && brief::is_write(arrival.brief) && begin_inflow(inflow, arrival, limit));
    const bool wants_ack = brief::wants_ack(arrival.brief);
    if (is_quiet && !wants_ack && arrival.time < now_ + early_max) {
      take_quietly(inflow, arrival);
      last_early = arrival.time;
      continue;
    }
    if (!work_steadily(cruise, earliest(arrival.time, limit)) || arrival.time >= limit) break;
    if (is_quiet) {
      if (wants_ack && inflow.pair->lane != steady_lane_) break;
      now_ = arrival.time;
      take_quietly(inflow, arrival);
      if (wants_ack) acknowledge_quietly(*inflow.pair, arrival);
    } else {
      Pair* pair = brief::is_ack(arrival.brief) ? find_pair(brief::pair(arrival.brief)) : nullptr;
      if (!pair || !take_ack_steadily(pair->requests, arrival, cruise.device)) break;
    }
  }
  end_inflow(inflow);
  end_lone_turns(cruise);
  find_next();
  return next;
}

}  // namespace slowlight::rdma
