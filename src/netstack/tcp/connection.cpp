// A connection's life, and what its program does with it.
#include "netstack/tcp/connection.hpp"

#include <poll.h>

#include "netstack/tcp/tcp.hpp"

namespace slowlight::netstack::tcp {
namespace {

constexpr uint32_t kSendBufferBytesMin = 128 << 10;
constexpr uint32_t kSegmentBytesMin = 88;
constexpr auto kSequenceTick = 64ns;

}  // namespace

Connection::Connection(Tcp& tcp, Address local, Address remote, const Options& options)
    : Entry{nullptr, local, remote},
      ip_(tcp.ip()),
      buffers_(tcp.buffers()),
      ours_{static_cast<uint32_t>(tcp.secret_for(local, remote) +
                                  ip_.now().time_since_epoch() / kSequenceTick)},
      timestamp_base_(tcp.secret_for(local, remote) >> 32),
      last_heard_(ip_.now()),
      options_(options),
      last_data_heard_(ip_.now()),
      last_sent_(ip_.now()),
      last_progress_(ip_.now()),
      congestion_(options.congestion, settings().initial_window),
      tcp_(tcp) {
  egress = ip_.egress_for(local.ip, remote.ip);
  ip_.random().skip(2);  // so a seed gives the ports, and thereby the paths, that it gave in model 2
  terms_.ip_header_bytes = ip_header_bytes(remote.ip);
  terms_.mss = ip_.link_mtu() - terms_.ip_header_bytes - sizeof(TcpHeader);
  take_ipv6_options();
  choose_flow_label();
  if (options.segment_bytes_max != 0) terms_.mss = std::min(terms_.mss, options.segment_bytes_max);
  terms_.sack = settings().sack;
  const uint32_t window_max = std::max(options.window_bytes_max(), settings().buffer_bytes);
  while (window_max >> terms_.receive_shift > UINT16_MAX && terms_.receive_shift < Segment::kWindowShiftMax)
    ++terms_.receive_shift;
}

void Connection::take_ipv6_options() {
  if (!is_ipv6(remote.ip)) return;
  options_.tos = options_.traffic_class;
  options_.ttl = options_.hop_limit;
}

// As in Linux, each timeout draws another, and so perhaps finds a path that works.
[[gnu::noinline]] void Connection::choose_flow_label() {
  if (!is_ipv6(remote.ip)) return;
  const bool draws = options_.flow_label == 0 && options_.draws_flow_label;
  flow_label_ = draws ? ip_.draw_flow_label(local, remote, to_ps(ip_.now())) : options_.flow_label;
}

// A repeat under another label means that the peer has timed out, and that our answers may be on a dead path.
[[gnu::noinline]] void Connection::follow_peers_label(const Segment& segment, bool is_repeat) {
  peers_label_ = segment.flow_label;
  if (is_repeat && congestion_.phase() != Congestion::Phase::kTimeout) choose_flow_label();
}

void Connection::open_actively(Observer& observer) {
  adopt(observer);
  state_ = State::kSynSent;
  terms_.ecn = settings().ecn || is_dctcp();
  send_syn();
  settle();
}

void Connection::open_passively(Listener& listener, const Segment& syn) {
  listener_ = &listener;
  state_ = State::kSynReceived;
  // Only DCTCP makes its SYN markable, and only DCTCP echoes marks as it needs.
  terms_.ecn = syn.has(TcpHeader::kEce) && syn.has(TcpHeader::kCwr) && (syn.ecn == 0 || is_dctcp());
  ++counters_.segments_in;
  agree_on_terms(syn);
  send_syn();
  settle();
}

void Connection::agree_on_terms(const Segment& syn) {
  const uint32_t assumed_mss = is_ipv6(remote.ip) ? 1220 : 536;
  theirs_.initial = syn.sequence;
  terms_.sack &= syn.sack_permitted;
  terms_.timestamps = syn.has_timestamps;
  recent_timestamp_ = syn.timestamp;
  recent_timestamp_heard_ = ip_.now();
  terms_.scaling = syn.window_shift >= 0;
  terms_.send_shift = terms_.scaling ? syn.window_shift : 0;
  if (!terms_.scaling) terms_.receive_shift = 0;
  const uint32_t offered = syn.mss != 0 ? std::max<uint32_t>(syn.mss, kSegmentBytesMin) : assumed_mss;
  terms_.mss = std::min<uint32_t>(terms_.mss, offered) - (terms_.timestamps ? Segment::kTimestampBytes : 0);
  largest_peer_window_ = syn.window;
  peer_edge_ = 1 + syn.window;
}

// `segment` acknowledges our SYN.
[[gnu::noinline]] void Connection::establish(const Segment& segment) {
  sample_rtt({.echoed = echoed_time(segment),
              .earliest_sent = backoff_ == 0 ? last_sent_ : kNever,
              .latest_sent = last_sent_,
              .of_resent = backoff_ != 0});
  if (backoff_ > 1) congestion_.on_handshake_lost();
  state_ = State::kEstablished;
  backoff_ = 0;
  timeout_at_ = kNever;
  if (listener_) std::exchange(listener_, nullptr)->on_established(*this);
  notify(POLLOUT);
}

void Connection::configure(const Options& options) {
  const uint32_t before = poll();
  const bool has_new_label = options.draws_flow_label != options_.draws_flow_label;
  options_ = options;
  take_ipv6_options();
  if (has_new_label) choose_flow_label();
  congestion_.algorithm = options.congestion;
  transmit();
  if (const uint32_t news = poll() & ~before) notify(news);
  settle();
}

void Connection::flush() {
  flushed_end_ = board_.end();
  push(false);
}

uint32_t Connection::send_buffer_bytes() const {
  if (options_.send_buffer_fixed) return options_.send_bytes_max;
  // Holes keep what is lost and what has arrived beyond them in the buffer. That must not stop the writer,
  // who waits for a third to be free: a window that empties during recovery leaves in one burst afterwards.
  const uint64_t held = board_.outstanding() - board_.in_flight();
  const uint64_t segments = 2 * std::max(congestion_.window(), board_.in_flight()) + held + held / 2;
  return std::min<uint64_t>(std::max<uint64_t>(segments * terms_.mss, kSendBufferBytesMin),
                            options_.send_bytes_max);
}

// Also with fewer bytes than the program wants, if the window leaves no room for more.
bool Connection::readable() const {
  const uint32_t bytes = received_.readable_bytes();
  return bytes >= options_.readable_bytes_min ||
         (bytes != 0 && bytes + 2 * terms_.mss > options_.window_bytes_max());
}

// Linux's rule: a third of the buffer is free, and the unsent bytes are under half of their limit.
bool Connection::writable() const {
  const uint64_t buffered = board_.end() - board_.acknowledged();
  const uint64_t unsent = board_.end() - board_.next();
  return 3 * buffered <= 2 * uint64_t{send_buffer_bytes()} && 2 * unsent < options_.unsent_bytes_max;
}

// Half of a small window, so that a chunk always comes to fit.
uint32_t Connection::chunk_bytes_max() const {
  return largest_peer_window_ < 2 * kSegmentBytesMin
             ? terms_.mss
             : std::min<uint32_t>(terms_.mss, largest_peer_window_ / 2);
}

uint32_t Connection::payload_offset() const {
  return terms_.ip_header_bytes + sizeof(TcpHeader) + (terms_.timestamps ? Segment::kTimestampBytes : 0);
}

// The chunk that the next byte joins, if any.
[[gnu::always_inline]] inline Chunk* Connection::open_tail() const {
  Chunk* tail = board_.unsent_tail();
  return tail && tail->bytes < chunk_bytes_max() && tail->end() != record_end_ ? tail : nullptr;
}

uint32_t Connection::room() {
  if (const Chunk* tail = open_tail()) return chunk_bytes_max() - tail->bytes;
  if (board_.end() - board_.acknowledged() < send_buffer_bytes() &&
      board_.end() - board_.next() < options_.unsent_bytes_max)
    return chunk_bytes_max();
  awaits_room_ = true;
  return 0;
}

std::span<uint8_t> Connection::space() {
  const uint32_t bytes = room();
  if (bytes == 0) return {};
  if (!open_tail()) board_.append(ip_.arena(), buffers_.take());
  Chunk& tail = *board_.unsent_tail();
  if (tail.repeated) give_own_buffer(tail);
  return {buffers_.data(tail.buffer) + payload_offset() + tail.bytes, bytes};
}

[[gnu::noinline]] void Connection::give_own_buffer(Chunk& chunk) {
  const uint8_t* payload = buffers_.repeated().data(chunk.buffer);
  buffers_.give_back_repeated();
  chunk.repeated = false;
  chunk.buffer = buffers_.take();
  std::memcpy(buffers_.data(chunk.buffer) + payload_offset(), payload, chunk.bytes);
}

bool Connection::write_repeated(std::span<const uint8_t> written) {
  const Chunk* tail = open_tail();
  if (tail ? !tail->repeated : ip_.is_local(remote.ip)) return false;
  RepeatedBuffer& repeated = buffers_.repeated();
  const std::optional<uint32_t> place = repeated.find(written);
  if (!place || (tail && !repeated.continues(tail->buffer + tail->bytes, *place))) return false;
  if (!tail) {
    buffers_.take_repeated();
    board_.append_repeated(ip_.arena(), *place);
  }
  board_.extend_tail(written.size());
  return true;
}

void Connection::push(bool more) {
  more_ = more;
  transmit();
  settle();
}

void Connection::consume(uint32_t bytes) {
  received_.consume(buffers_, bytes);
  if (state_ == State::kClosed) buffers_.release_spares();
  // A peer whose message has been read whole may be waiting, by Nagle's algorithm, to send the next.
  const bool awaited = pushes_ > interactive_ && acknowledge_at_ != kNever &&
                       received_.readable_bytes() == 0 && !received_.has_gaps();
  if (!awaited) {
    // The peer is told of the room only if that at least doubles what it may send.
    const uint64_t window = advertised_edge_ - received_.next();
    if (receive_shut_ || 2 * window > options_.window_bytes_max()) return;
    if (const uint32_t open = open_window(); open == 0 || open < 2 * window) return;
  }
  send_acknowledgement();
  settle();
}

void Connection::shut_down_sending() {
  if (state_ == State::kSynSent) {
    finish(ECONNRESET);
  } else if (state_ == State::kEstablished || state_ == State::kCloseWait) {
    state_ = state_ == State::kEstablished ? State::kFinWait1 : State::kLastAck;
    send_shut_ = true;
    board_.append_fin(ip_.arena());
    transmit();
    notify(poll());
  }
  settle();
}

void Connection::shut_down_receiving() {
  receive_shut_ = true;
  notify(poll());
}

void Connection::acknowledge_quickly(bool quickly) {
  interactive_ = !quickly;
  if (!quickly) return;
  quicken_acknowledgements(kQuickAcknowledgementsMax);
  if (acknowledge_at_ != kNever) send_acknowledgement();
  settle();
}

void Connection::close(bool by_reset) {
  observer_ = nullptr;
  listener_ = nullptr;
  abandoned_ = receive_shut_ = true;
  if (state_ != State::kClosed && (by_reset || is_opening() || received_.readable_bytes() != 0))
    abort(ECONNRESET);
  if (state_ == State::kFinWait2) tcp_.await_fin(*this);
  shut_down_sending();
}

[[gnu::noinline]] void Connection::abort(int error) {
  if (state_ != State::kSynSent)
    make_segment(board_.next(), TcpHeader::kRst)
        .send(ip_, options_.tos, options_.ttl, options_.dont_fragment, flow_label_);
  finish(error);
}

[[gnu::noinline]] void Connection::finish(int error, bool time_wait) {
  const Segment farewell = make_segment(board_.next(), 0);
  tcp_.remove(*this, time_wait ? &farewell : nullptr, options_.tos, flow_label_);
  ip_.nic().forget(*this);
  stop_awaiting_room();
  out_of_order_.forget(ip_.nic().goodput());
  board_.release(ip_.arena(), buffers_);
  buffers_.release_spares();
  state_ = State::kClosed;
  error_ = error;
  send_shut_ = receive_shut_ = true;
  acknowledge_at_ = resume_at_ = probe_at_ = timeout_at_ = kNever;
  abandoned_ |= listener_ != nullptr;
  stopwatch_.set(Stopwatch::kIdle, ip_.now());
  notify(poll());
}

// Ends every entry into the connection: tells the observer of room, and sets the timer, or destroys it.
[[gnu::hot, gnu::flatten, gnu::noinline]] void Connection::settle() {
  tcp_.note_active(*this);
  if (tcp_.log_sample) [[unlikely]]
    sample_if_due();
  if (awaits_room_ && writable()) {
    awaits_room_ = false;
    notify(POLLOUT);
  }
  VirtualTime due = std::min({acknowledge_at_, resume_at_, probe_at_, timeout_at_});
  if (options_.keep_alive) due = std::min(due, keep_alive_due());
  if (due < timer_.when()) return ip_.timers().arm(timer_, due);
  if (due != kNever) return;
  ip_.timers().cancel(timer_);
  if (state_ != State::kClosed || !abandoned_) return;
  received_.release(buffers_);
  buffers_.release_spares();
  ip_.arena().destroy(this);
}

// Once an interval, and whenever the window has fallen. An end that only answers has no window worth a look.
[[gnu::cold, gnu::noinline]] void Connection::sample_if_due() {
  const contract::TcpWatch& watch = ip_.config().tcp_watch;
  const VirtualTime now = ip_.now();
  const bool sends = board_.end() > terms_.mss && state_ != State::kClosed && !ip_.is_local(remote.ip);
  if (!sends || !rtt_.known() || now < watch.from || now >= watch.to) return;
  if (now < next_sample_ && congestion_.window() >= sampled_window_) return;
  next_sample_ = now - now.time_since_epoch() % watch.interval + watch.interval;
  sampled_window_ = congestion_.window();
  const uint64_t mss = terms_.mss;
  tcp_.log_sample(
      {.time = now,
       .rtt = rtt_.smoothed,
       .window_bytes = mss * congestion_.window(),
       .threshold_bytes = congestion_.threshold() == INT32_MAX ? 0 : mss * congestion_.threshold(),
       .in_flight_bytes = mss * in_flight(),
       .source = ip_.nic().id(),
       .destination = nic_of(host_of(nic_at(remote.ip))),
       .source_port = local.port,
       .destination_port = remote.port});
}

void Connection::notify(uint32_t events) {
  if (observer_) observer_->on_events(events);
}

uint32_t Connection::poll() {
  uint32_t events = error_ != 0 ? POLLERR : 0;
  if (is_opening()) return events;
  if (receive_shut_) events |= POLLIN | POLLRDHUP | (send_shut_ ? POLLHUP : 0);
  if (readable()) events |= POLLIN;
  if (send_shut_ || writable()) return events | POLLOUT;
  awaits_room_ = true;
  return events;
}

}  // namespace slowlight::netstack::tcp
