// What a connection sends, and when.
#include <cstring>

#include "netstack/tcp/connection.hpp"

namespace slowlight::netstack::tcp {
namespace {

constexpr Duration kCorkMax = 200ms;

// Like Linux's small queues: a connection keeps just enough in the NIC to leave no gap on the link, so that
// its own queue does not inflate its round trips, nor delay other connections.
constexpr uint32_t kQueuedPacketsMax = 2;

}  // namespace

// The window that the buffer allows. Less than a segment is not offered (RFC 9293, 3.8.6.2.2).
uint32_t Connection::open_window() const {
  const uint32_t buffer = options_.window_bytes_max();
  const uint32_t room = buffer - std::min(buffer, received_.readable_bytes());
  return room < std::min<uint32_t>(terms_.mss, buffer / 2) ? 0 : room;
}

// Every segment but the first SYN acknowledges, so making one also settles any acknowledgement that is due.
Segment Connection::make_segment(Offset offset, uint8_t flags) {
  const bool syn = flags & TcpHeader::kSyn;
  const Offset next = received_.next();
  const uint32_t shift = syn ? 0 : terms_.receive_shift;
  // Whatever was once offered is accepted, though scaling may round the announcement down.
  const uint32_t promised = std::max<Offset>(advertised_edge_ - next, 0);
  const uint32_t units = std::min<uint32_t>(std::max(open_window(), promised) >> shift, UINT16_MAX);
  advertised_edge_ = std::max(advertised_edge_, next + (Offset{units} << shift));
  advertised_next_ = next;
  acknowledge_at_ = kNever;
  pushes_ = 0;
  ++counters_.segments_out;

  if (state_ != State::kSynSent) flags |= TcpHeader::kAck;
  if (echoes_marks_) flags |= TcpHeader::kEce;
  return {local,
          remote,
          ours_.wire(offset),
          state_ == State::kSynSent ? 0 : theirs_.wire(next),
          static_cast<uint16_t>(units),
          flags,
          terms_.timestamps,
          timestamp(),
          recent_timestamp_};
}

// DCTCP's switches mark at so short a queue that its control segments must be markable too, as in Linux.
uint8_t Connection::control_tos() const {
  return options_.tos | (terms_.ecn && is_dctcp() ? kEcnCapable : 0);
}

[[gnu::noinline]] void Connection::repeat_syn() {
  ip_.note_retransmission(remote.ip);
  send_syn();
}

[[gnu::noinline]] void Connection::send_syn() {
  const uint8_t asks_for_ecn =
      state_ == State::kSynSent ? TcpHeader::kEce | TcpHeader::kCwr : TcpHeader::kEce;
  Segment syn = make_segment(0, TcpHeader::kSyn | (terms_.ecn ? asks_for_ecn : 0));
  syn.mss = ip_.link_mtu() - terms_.ip_header_bytes - sizeof(TcpHeader);
  if (options_.segment_bytes_max != 0) syn.mss = std::min(syn.mss, options_.segment_bytes_max);
  syn.window_shift = terms_.scaling ? terms_.receive_shift : -1;
  syn.sack_permitted = terms_.sack;
  syn.send(ip_, control_tos(), options_.ttl, options_.dont_fragment, flow_label_);
  timeout_at_ = std::min(timeout_at_, ip_.now() + timeout());
}

[[gnu::hot, gnu::flatten, gnu::noinline]] void Connection::send_acknowledgement(Offset offset) {
  Segment segment = make_segment(offset, 0);
  if (received_.has_blocks()) {
    Range blocks[Segment::kBlocksMax];
    const uint32_t count = received_.take_blocks(blocks, Segment::kBlocksMax - terms_.timestamps);
    segment.block_count = terms_.sack ? count : 0;
    for (uint32_t i = 0; i < segment.block_count; ++i)
      segment.blocks[i] = {theirs_.wire(blocks[i].begin), theirs_.wire(blocks[i].end)};
  }
  segment.send(ip_, control_tos(), options_.ttl, options_.dont_fragment, flow_label_);
}

[[gnu::noinline]] void Connection::await_host() {
  ip_.timers().arm(timer_, resume_at_ = ip_.nic().awake_from(ip_.now()));
}

[[gnu::hot]] void Connection::on_room() {
  if (ip_.is_host_paused()) [[unlikely]]
    return await_host();
  transmit();
  settle();
}

void Connection::transmit() {
  resume_at_ = kNever;
  if (board_.acknowledged() == board_.end()) return stopwatch_.set(Stopwatch::kIdle, ip_.now());
  send_what_may_go();
}

[[gnu::hot, gnu::flatten, gnu::noinline]] void Connection::send_what_may_go() {
  const VirtualTime now = ip_.now();
  const Offset next_before = board_.next();
  for (;;) {
    Chunk* chunk = board_.next_lost();
    if (!chunk && (!(chunk = board_.next_unsent()) || !may_send_new(*chunk))) break;
    if (board_.outstanding() == 0) resume_sending();
    if (in_flight() >= congestion_.window()) {
      congestion_.on_window_filled(board_);
      break;
    }
    if (!nic_is_ready()) break;
    if (paced_until_ > now) {
      resume_at_ = paced_until_;
      break;
    }
    pace(*chunk);
    send_chunk(*chunk);
  }
  if (board_.next() != next_before) {
    note_window_use();
    schedule_probe();
  }
  stopwatch_.set(activity(), now);
}

void Connection::resume_sending() {
  const VirtualTime now = ip_.now();
  congestion_.on_resuming(now);
  begin_rate_round();
  if (now - last_sent_ <= settings().min_rto || now - last_sent_ <= timeout()) return;
  congestion_.restart_after_idle((now - std::exchange(last_sent_, now)) / timeout(),
                                 settings().initial_window, now);
}

[[gnu::always_inline]] inline void Connection::note_window_use() {
  congestion_.note_use(board_, ip_.now());
  const Duration unused = ip_.now() - congestion_.validated();
  if (unused >= settings().min_rto && unused >= timeout())
    congestion_.shrink_unused(settings().initial_window, awaits_room_, ip_.now());
}

[[gnu::always_inline]] inline Stopwatch::Activity Connection::activity() const {
  if (state_ == State::kClosed) return Stopwatch::kIdle;
  if (board_.next() == board_.end())
    return awaits_room_ && !writable() ? Stopwatch::kAwaitingBuffer : Stopwatch::kSending;
  const bool fits = std::min<Offset>(board_.end(), board_.next() + terms_.mss) <= peer_edge_;
  return fits ? Stopwatch::kSending : Stopwatch::kAwaitingWindow;
}

[[gnu::always_inline]] inline bool Connection::may_send_new(const Chunk& chunk) {
  if (chunk.begin + chunk.bytes > peer_edge_ && !chunk.is_fin()) {
    if (timeout_at_ != kNever) return false;
    timeout_at_ = ip_.now() + timeout();
    if (options_.user_timeout_ms != 0 && backoff_ != 0)
      timeout_at_ = std::clamp(last_progress_ + options_.user_timeout_ms * 1ms, ip_.now(), timeout_at_);
    return false;
  }
  if (chunk.end() < board_.end() || chunk.is_fin() || chunk.bytes >= chunk_bytes_max()) return true;
  // The rest that a writer promised cannot come while it waits for room.
  if ((options_.cork || more_) && !awaits_room_ && chunk.begin >= flushed_end_) {
    corked_since_ = std::min(corked_since_, ip_.now());
    if (ip_.now() >= corked_since_ + kCorkMax) return true;
    resume_at_ = corked_since_ + kCorkMax;
    return false;
  }
  // Nagle's algorithm in Minshall's form: one small segment at a time.
  return options_.no_delay || small_chunk_end_ <= board_.acknowledged();
}

[[gnu::always_inline]] inline bool Connection::nic_is_ready() {
  nic::Egress& nic = ip_.nic().egress_of(*this);
  const uint32_t limit = (kQueuedPacketsMax - 1) * ip_.link_mtu() + 1 + nic.pipeline_bytes();
  if (unsent_bytes >= limit) {
    room_below = limit;
    return false;
  }
  if (nic.admits_in_order(*this, tos_priority(options_.tos)) || ip_.is_local(remote.ip)) return true;
  if (!awaits_room()) nic.await_room(*this, tos_priority(options_.tos));
  return false;
}

// The first window leaves at once. Later a sender that has fallen behind may catch up by one segment.
[[gnu::always_inline]] inline void Connection::pace(const Chunk& chunk) {
  Duration gap{};
  if (settings().pacing && chunk.bytes == terms_.mss &&
      board_.next() > Offset{settings().initial_window} * terms_.mss)
    gap = congestion_.pacing_gap(rtt_.smoothed);
  if (const uint64_t rate = options_.pacing_bytes_per_second; options_.is_paced())
    gap = std::max(gap, Duration(chunk.bytes * 1'000'000'000'000 / rate));
  paced_until_ = std::max(paced_until_, ip_.now() - gap) + gap;
}

// Acknowledgements are timed by a bottleneck's departures. What they let go at once would come back to it in
// one phase for ever, and the same flow would always join the queue first. So a burst waits for a drawn part
// of the time that the flow has for a segment, which is at least the bottleneck's. See
// journal/bugs/ecn-share-follows-phase.md.
[[gnu::noinline]] void Connection::hesitate() {
  constexpr uint32_t kPartsOfRoundTripMin = 16;
  if (unsent_bytes != 0 || paced_until_ > ip_.now() || settings().pacing || options_.is_paced()) return;
  const Duration longest = rtt_.smoothed / std::max(congestion_.window(), kPartsOfRoundTripMin);
  paced_until_ = ip_.now() + Duration(ip_.random().below(to_ps(longest) + 1));
}

// A packet that lacks only its headers.
[[gnu::always_inline]] inline Draft Connection::draft_for(Chunk& chunk, bool is_new) {
  const uint32_t bytes = payload_offset() + chunk.bytes;
  if (chunk.repeated && bytes > PoolLayout::kSmallBytes) {
    const uint32_t in_head = PoolLayout::kSmallBytes - payload_offset();
    if (const std::optional<Draft> head = ip_.draft_slice(bytes, chunk.buffer + in_head)) {
      std::memcpy(head->packet + payload_offset(), buffers_.repeated().data(chunk.buffer), in_head);
      return *head;
    }
  }
  if (is_new && !chunk.is_fin() && !ip_.is_local(remote.ip)) {
    if (chunk.repeated) give_own_buffer(chunk);
    ip_.nic().pool().hold(chunk.buffer);
    return {buffers_.data(chunk.buffer), bytes, chunk.buffer};
  }
  const Draft draft = ip_.draft(remote.ip, bytes);
  if (chunk.bytes == 0) return draft;
  const uint8_t* payload = chunk.repeated ? buffers_.repeated().data(chunk.buffer)
                                          : buffers_.data(chunk.buffer) + payload_offset();
  std::memcpy(draft.packet + payload_offset(), payload, chunk.bytes);
  return draft;
}

void Connection::send_chunk(Chunk& chunk) {
  const VirtualTime now = ip_.now();
  const bool is_new = chunk.begin == board_.next();
  // A full segment has no room for SACK blocks, so it cannot stand in for an acknowledgement that needs them.
  if (acknowledge_at_ != kNever && received_.has_blocks() && terms_.sack) send_acknowledgement();
  uint8_t flags = chunk.is_fin()                          ? TcpHeader::kFin
                  : chunk.end() == board_.end() && !more_ ? TcpHeader::kPsh
                                                          : 0;
  if (is_new && terms_.ecn && !chunk.is_fin() && congestion_.take_reduction()) flags |= TcpHeader::kCwr;
  const uint8_t tos = is_new && terms_.ecn && !chunk.is_fin() ? options_.tos | kEcnCapable : control_tos();
  const Envelope envelope{local.ip,   remote.ip, kProtocolTcp, tos, options_.ttl, options_.dont_fragment,
                          flow_label_};

  const Draft draft = draft_for(chunk, is_new);
  ip_.write_header(draft.packet, envelope, terms_.ip_header_bytes, draft.bytes);
  make_segment(chunk.begin, flags).write_header(draft.body());
  ip_.send(draft, {this});

  if (board_.outstanding() == 0) {
    last_progress_ = now;
    backoff_ = 0;
    timeout_at_ = now + timeout();
  }
  if (is_new) {
    corked_since_ = kNever;
    if (chunk.bytes < chunk_bytes_max()) small_chunk_end_ = chunk.end();
    if (largest_received_ != 0 && now - last_data_heard_ < settings().delayed_ack) interactive_ = true;
  } else {
    if (unproven_resends_++ == 0) first_resend_ = now;
    if (chunk.begin <= board_.acknowledged() && backoff_ == 0) timeout_at_ = now + timeout();
    ip_.note_retransmission(remote.ip);
    ++counters_.resent;
    counters_.resent_bytes += chunk.bytes;
  }
  counters_.data_segments_out += chunk.bytes != 0;
  last_sent_ = now;
  board_.on_sent(ip_.arena(), chunk, now);
  congestion_.on_sent(board_);
}

// The peer's window has stayed too small for the next chunk: send what fits, or ask again.
void Connection::send_into_small_window() {
  Chunk* chunk = board_.next_unsent();
  if (!chunk || chunk->begin + chunk->bytes <= peer_edge_) return;
  const uint32_t fitting = peer_window();
  if (fitting == 0) return send_acknowledgement(board_.next() - 1);
  if (chunk->repeated) give_own_buffer(*chunk);
  const TransmitPool::Buffer rest = buffers_.take();
  std::memcpy(buffers_.data(rest) + payload_offset(),
              buffers_.data(chunk->buffer) + payload_offset() + fitting, chunk->bytes - fitting);
  board_.split_unsent(ip_.arena(), fitting, rest);
}

}  // namespace slowlight::netstack::tcp
