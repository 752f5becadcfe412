// A segment arrives for a connection.
#include <poll.h>

#include "netstack/tcp/tcp.hpp"

namespace slowlight::netstack::tcp {
namespace {

// Protection against wrapped sequence numbers (RFC 7323). With ticks of a microsecond, mere reordering makes
// timestamps go back, so only a long way back counts. A timestamp goes stale before the clock can wrap.
constexpr int32_t kTimestampSlack = 10'000;
constexpr Duration kTimestampLife = 30min;

}  // namespace

Verdict Connection::receive(const Segment& segment) {
  Verdict verdict;
  board_.prefetch_unsent(buffers_);
  ++counters_.segments_in;
  state_ == State::kSynSent ? receive_while_connecting(segment) : receive_synchronized(segment, verdict);
  settle();
  return verdict;
}

[[gnu::noinline]] void Connection::receive_while_connecting(const Segment& segment) {
  const bool answers = segment.has(TcpHeader::kAck);
  if (answers && segment.acknowledged != ours_.wire(1)) return send_reset(ip_, segment);
  if (segment.has(TcpHeader::kRst)) return answers ? finish(ECONNREFUSED) : void();
  if (!segment.has(TcpHeader::kSyn)) return;
  agree_on_terms(segment);
  terms_.ecn &= segment.has(TcpHeader::kEce) && segment.has(TcpHeader::kCwr) != answers;
  last_heard_ = ip_.now();
  if (!answers) {  // both ends are opening at once
    state_ = State::kSynReceived;
    return send_syn();
  }
  establish(segment);
  send_acknowledgement();
}

void Connection::receive_synchronized(const Segment& segment, Verdict& verdict) {
  const Offset begin = theirs_.offset(segment.sequence, received_.next());
  if (!screen(segment, {begin, begin + segment.length()})) return;
  const Offset acknowledged = ours_.offset(segment.acknowledged, board_.acknowledged());
  if (state_ == State::kSynReceived) {
    if (acknowledged != 1) return send_reset(ip_, segment);
    establish(segment);
    if (segment.has(TcpHeader::kSyn)) return send_acknowledgement();
  }
  if (acknowledged > board_.next()) return challenge(segment);
  if (begin <= advertised_next_ &&
      (static_cast<int32_t>(segment.timestamp - recent_timestamp_) > 0 || !timestamp_is_current())) {
    recent_timestamp_ = segment.timestamp;
    recent_timestamp_heard_ = ip_.now();
  }
  last_heard_ = ip_.now();
  keep_alives_sent_ = 0;

  process_acknowledgement(segment, begin, acknowledged);
  if (send_shut_ && board_.acknowledged() == board_.end()) advance_closing();
  if (state_ != State::kClosed && segment.length() != 0) verdict = receive_data(segment, begin);
  transmit();
  if (acknowledge_at_ <= ip_.now()) send_acknowledgement();
}

bool Connection::timestamp_is_current() const { return ip_.now() - recent_timestamp_heard_ < kTimestampLife; }

// Deals with segments that are out of place, by RFC 9293 and RFC 5961. True for the rest.
[[gnu::always_inline]] inline bool Connection::screen(const Segment& segment, Range range) {
  const Offset next = received_.next();
  const bool outside = range.end < next || range.begin > std::max(advertised_edge_, next);
  if (segment.has(TcpHeader::kRst)) {
    if (range.begin == next || (received_.ended() && range.begin == next - 1)) {
      receive_reset();
    } else if (!outside) {
      challenge(segment);
    }
    return false;
  }
  const bool repeats_syn = segment.has(TcpHeader::kSyn) && state_ == State::kSynReceived && range.begin == 0;
  if (repeats_syn) {
    if (!segment.has(TcpHeader::kAck)) repeat_syn();
    return segment.has(TcpHeader::kAck);
  }
  const bool stale = terms_.timestamps && segment.has_timestamps &&
                     static_cast<int32_t>(segment.timestamp - recent_timestamp_) < -kTimestampSlack &&
                     timestamp_is_current();
  if (!outside && !stale && !segment.has(TcpHeader::kSyn)) return segment.has(TcpHeader::kAck);
  if (range.end <= next && segment.payload_bytes != 0) {
    if (segment.flow_label != peers_label_) follow_peers_label(segment, true);
    if (received_.may_hide_island(range.begin)) send_acknowledgement();
    received_.note_duplicate(range);
    quicken_acknowledgements(kQuickAcknowledgementsMax);
    interactive_ = false;
  }
  challenge(segment);
  return false;
}

// Tells the peer where we stand. Two ends that disagree would answer each other's answers for ever, so a
// segment that carries nothing is answered at most once in a timeout.
[[gnu::noinline]] void Connection::challenge(const Segment& segment) {
  if (segment.length() == 0) {
    if (ip_.now() < next_challenge_) return;
    next_challenge_ = ip_.now() + rtt_.timeout(settings().min_rto);
  }
  send_acknowledgement();
}

void Connection::receive_reset() { finish(state_ == State::kCloseWait ? EPIPE : ECONNRESET); }

// Our FIN is acknowledged.
[[gnu::noinline]] void Connection::advance_closing() {
  if (state_ == State::kFinWait1) {
    state_ = State::kFinWait2;
    if (abandoned_) tcp_.await_fin(*this);
    notify(poll());
  }
  if (state_ == State::kClosing || state_ == State::kLastAck) finish(0, state_ == State::kClosing);
}

// Classic ECN echoes a mark until the sender has reacted. DCTCP echoes exactly the marked segments, so it
// must first acknowledge those before a change.
void Connection::note_marks(const Segment& segment) {
  if (segment.has(TcpHeader::kCwr)) {
    if (!is_dctcp()) echoes_marks_ = false;
    acknowledge_at_ = std::min(acknowledge_at_, ip_.now());  // the sender's window may now be one segment
  }
  const bool congested = segment.ecn == kEcnCongested;
  // Once others have been markable, one that is not was sent again.
  const bool resent = segment.ecn == 0 && ecn_seen_ && segment.payload_bytes != 0;
  ecn_seen_ |= segment.ecn != 0;
  if (resent || (congested && !echoes_marks_ && !is_dctcp())) {
    quicken_acknowledgements(2);
    interactive_ = false;
  }
  if (congested == echoes_marks_ || (!is_dctcp() && !congested)) return;
  if (is_dctcp() && (advertised_next_ < received_.next() || received_.has_unreported_island()))
    send_acknowledgement();
  echoes_marks_ = congested;
  acknowledge_at_ = ip_.now();
}

Verdict Connection::receive_data(const Segment& segment, Offset begin) {
  const Offset next = received_.next();
  const Offset end = begin + segment.payload_bytes;
  if (receive_shut_ && send_shut_ && !received_.ended() && segment.payload_bytes != 0 && end > next) {
    abort(ECONNRESET);
    return DropReason::kPortClosed;
  }
  if (segment.flow_label != peers_label_) [[unlikely]]
    follow_peers_label(segment, begin + segment.length() <= next);
  if (received_.may_hide_island(begin)) send_acknowledgement();
  if (terms_.ecn) note_marks(segment);
  counters_.data_segments_in += segment.payload_bytes != 0;
  if (begin > next) {
    ++counters_.out_of_order;
    ip_.note_out_of_order(remote.ip);
  }
  note_pace_of_data(segment);

  const bool had_gaps = received_.has_gaps();
  const bool had_ended = received_.ended();
  const Offset fitting_end = std::min(end, std::max(advertised_edge_, next));
  received_.add(buffers_, {begin, fitting_end}, segment.payload, segment.staged,
                segment.has(TcpHeader::kFin) && fitting_end == end);
  if (segment.arrival) count_goodput(segment, {std::max(begin, next), fitting_end});
  if (received_.borrows()) ip_.lend_to(*this);
  schedule_acknowledgement(segment, begin != next || had_gaps || fitting_end != end);
  if (received_.next() == next) return {};
  if (received_.ended() && !had_ended) {
    receive_fin();
  } else if (readable()) {
    notify(POLLIN);
  }
  return {};
}

// `range` is what the segment brought beyond the bytes that were in order before it.
[[gnu::always_inline]] inline void Connection::count_goodput(const Segment& segment, Range range) {
  if (range.empty()) return;
  nic::GoodputMeter& meter = ip_.nic().goodput();
  const nic::Bearer bearer(*segment.arrival, kProtocolTcp, remote.port, local.port);
  const auto readable_end = static_cast<Offset>(received_.received_bytes() + 1);
  if (out_of_order_.empty() && range.end == readable_end) [[likely]]
    return meter.count_stream(bearer, static_cast<uint32_t>(range.end - range.begin));
  out_of_order_.add(meter, bearer, range.begin, range.end);
  out_of_order_.deliver(meter, readable_end);
}

[[gnu::always_inline]] inline void Connection::note_pace_of_data(const Segment& segment) {
  // The sender is in slow start at first, and again after a timeout's silence.
  const VirtualTime before = std::exchange(last_data_heard_, ip_.now());
  if (largest_received_ == 0 || (ip_.now() - before > settings().min_rto && ip_.now() - before > timeout()))
    quicken_acknowledgements(kQuickAcknowledgementsMax);

  if (segment.payload_bytes < std::max<uint32_t>(largest_received_, Terms().mss)) {
    pushes_ += pushes_ < 2;
  } else {
    if (pushes_ == 0) pushes_ = segment.has(TcpHeader::kPsh);
    if (std::exchange(last_echo_, segment.echo) != segment.echo) sample_receiver_rtt(segment);
  }
  largest_received_ = std::max<uint32_t>(largest_received_, segment.payload_bytes);
}

// A sample also holds whatever time the sender had nothing to send, so a lower one is believed at once.
void Connection::sample_receiver_rtt(const Segment& segment) {
  if (echoed_time(segment) == kNever) return;
  const uint32_t ticks = std::max(timestamp() - segment.echo, 1U);
  uint32_t& eighths = receiver_rtt_eighths_;
  eighths = eighths == 0 || 8 * ticks < eighths ? 8 * ticks : eighths - eighths / 8 + ticks;
}

// The next few segments each draw an acknowledgement, but no more than half of the window's.
void Connection::quicken_acknowledgements(uint32_t count) {
  const uint32_t half_window = options_.window_bytes_max() / (2 * terms_.mss);
  quick_acknowledgements_ =
      std::max<uint32_t>(quick_acknowledgements_, std::min(count, half_window != 0 ? half_window : 2));
}

[[gnu::noinline]] void Connection::receive_fin() {
  receive_shut_ = true;
  if (state_ == State::kFinWait2) {
    send_acknowledgement();
    return finish(0, true);
  }
  state_ = state_ == State::kEstablished ? State::kCloseWait : State::kClosing;
  notify(poll());
}

// An acknowledgement is due for every second full segment, and for any that is out of order. It then waits a
// little for more to cover, unless the sender has paused. The first few go at once, to speed slow start, and
// so does any that the sender is short of window without.
[[gnu::always_inline]] inline void Connection::schedule_acknowledgement(const Segment& segment,
                                                                        bool out_of_order) {
  const Offset unacknowledged = received_.next() - advertised_next_;
  const bool due = out_of_order || unacknowledged > largest_received_;
  bool urgent = received_.ended() || received_.has_duplicate() ||
                advertised_edge_ - received_.next() < largest_received_;
  urgent |= due && (segment.has(TcpHeader::kPsh) || 4 * unacknowledged >= options_.window_bytes_max());
  if (quick_acknowledgements_ != 0 && !interactive_) {
    --quick_acknowledgements_;
    urgent = true;
  }
  Duration wait = urgent ? Duration{} : settings().delayed_ack;
  if (due) wait = std::min(wait, out_of_order && !terms_.sack ? Duration{} : settings().ack_coalescing);
  acknowledge_at_ = std::min(acknowledge_at_, ip_.now() + wait);
}

}  // namespace slowlight::netstack::tcp
