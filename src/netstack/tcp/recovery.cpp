// What acknowledgements, and their absence, tell a connection.
#include "netstack/tcp/connection.hpp"

namespace slowlight::netstack::tcp {
namespace {

constexpr Duration kTimeoutMax = 120s;
constexpr uint16_t kDuplicatesForLoss = 3;

// What Linux adds to the timers of a tail loss probe and of the reordering window. Neither runs past the
// retransmission timeout, and either then takes its place.
constexpr Duration kTimerSlack = 2ms;

// HyStart allows for acknowledgements that are late by the time of four offloaded batches.
constexpr int64_t kLateBytes = 4 << 16;
constexpr Duration kLatenessMax = 1ms;

// How long Linux's default numbers of retries take. Counting retries would give up far sooner, since our
// timeouts start so much shorter.
constexpr Duration kConnectPatience = 127s;
constexpr Duration kAcceptPatience = 63s;
constexpr Duration kOrphanPatience = 102s;
constexpr Duration kPatience = 924s;

}  // namespace

Duration Connection::timeout() const {
  Duration time = rtt_.timeout(settings().min_rto);
  if (!rtt_.known()) time = std::max(time, settings().first_rto_least);
  for (uint32_t i = 0; i < backoff_ && time < kTimeoutMax; ++i) time *= 2;
  return std::min(time, kTimeoutMax);
}

void Connection::process_acknowledgement(const Segment& segment, Offset begin, Offset acknowledged) {
  const VirtualTime now = ip_.now();
  // One that was overtaken counts only for its blocks, which no other may repeat.
  const bool overtaken = acknowledged < board_.acknowledged();
  if (overtaken) {
    if (segment.block_count == 0) return;
    acknowledged = board_.acknowledged();
  }
  const bool advanced = acknowledged > board_.acknowledged();
  const bool window_moved = !overtaken && update_peer_window(segment, begin, acknowledged);
  if (board_.outstanding() == 0 && segment.block_count == 0) {
    // A window probe is answered. A program's own limit holds all the same, while the window stays closed.
    if (options_.user_timeout_ms == 0) last_progress_ = now;
    return;
  }

  Delivery delivery{echoed_time(segment)};
  board_.acknowledge(buffers_, acknowledged, now, rtt_, delivery);
  const bool duplicate_sack = reports_duplicate(segment);
  if (segment.block_count > duplicate_sack)
    process_blocks({segment.blocks + duplicate_sack, segment.blocks + segment.block_count}, delivery);
  const bool duplicate = !advanced && !overtaken && !window_moved && segment.length() == 0;
  const bool ecn_echo = terms_.ecn && segment.has(TcpHeader::kEce) && !overtaken;
  sample_rtt(delivery);
  if (advanced) {
    backoff_ = 0;
    last_progress_ = now;
    timeout_at_ = board_.outstanding() != 0 ? now + timeout() : kNever;
  }
  if (probe_end_ != 0) judge_probe(acknowledged, duplicate && segment.block_count == 0, duplicate_sack);
  if (ecn_echo) congestion_.forbid_undo();
  if (may_undo_) undo_if_needless(delivery, duplicate_sack);
  const bool was_recovering = congestion_.recovering();
  if (congestion_.end_phase(board_) && was_recovering) {
    board_.on_recovery_ended();
    // As in Linux, a loss beyond a recovery's end begins another, even if it was already sent again.
    if (terms_.sack && board_.resends_in_flight() != 0) {
      may_undo_ = false;  // the answer to that resend would pass for proof that nothing was lost
      congestion_.on_loss(board_);
    }
  }
  if (!terms_.sack) count_duplicates(duplicate, delivery);
  const bool newly_lost = detect_losses();

  counters_.delivered += delivery.chunks;
  if (ecn_echo) counters_.delivered_marked += delivery.chunks;
  if (rate_meter_.round_is_over(board_)) {
    rate_meter_.end_round(counters_.delivered, now);
    begin_rate_round();
  }
  congestion_.on_acknowledgement({.delivered = delivery.chunks,
                                  .in_flight = in_flight(),
                                  .advanced = advanced && !newly_lost,
                                  .ecn_echo = ecn_echo,
                                  .may_grow = advanced || board_.has_seen_reordering()},
                                 board_, now);
  contends_ = (contends_ || ecn_echo) && board_.acknowledged() != board_.end();
  if (contends_) hesitate();
  if (delivery.chunks != 0) schedule_probe();
}

// Whether the first block tells of data that arrived twice (RFC 2883), which it then notes.
bool Connection::reports_duplicate(const Segment& segment) {
  if (segment.block_count == 0) return false;
  const auto at_most = [](uint32_t first, uint32_t second) {
    return static_cast<int32_t>(second - first) >= 0;
  };
  const Segment::Block* blocks = segment.blocks;
  const bool within_second = segment.block_count > 1 && at_most(blocks[1].begin, blocks[0].begin) &&
                             at_most(blocks[0].end, blocks[1].end);
  if (at_most(segment.acknowledged, blocks[0].begin) && !within_second) return false;
  ++counters_.duplicate_sacks;
  // A needless probe says nothing about reordering.
  if (probe_end_ == 0 || blocks[0].end != ours_.wire(probe_end_)) board_.on_duplicate_sack();
  return true;
}

void Connection::process_blocks(std::span<const Segment::Block> given, Delivery& delivery) {
  Range blocks[Segment::kBlocksMax];
  for (size_t i = 0; i < given.size(); ++i) {
    blocks[i] = {ours_.offset(given[i].begin, board_.next()), ours_.offset(given[i].end, board_.next())};
    if (blocks[i].empty() || blocks[i].end > board_.next()) return;
  }
  board_.sack({blocks, given.size()}, ip_.now(), rtt_, delivery);
}

bool Connection::update_peer_window(const Segment& segment, Offset begin, Offset acknowledged) {
  const uint32_t window = uint32_t{segment.window} << terms_.send_shift;
  const Offset edge = acknowledged + window;
  if (acknowledged == board_.acknowledged() && begin <= window_heard_at_ && edge <= peer_edge_) return false;
  window_heard_at_ = std::max(window_heard_at_, begin);
  largest_peer_window_ = std::max(largest_peer_window_, window);
  if (board_.outstanding() == 0 && edge > peer_edge_) {
    timeout_at_ = kNever;
    backoff_ = 0;
  }
  return std::exchange(peer_edge_, edge) != edge;
}

// The time of a chunk that was sent only once is exact. For the others there is the echoed timestamp.
void Connection::sample_rtt(const Delivery& delivery) {
  const VirtualTime now = ip_.now();
  const bool exact = delivery.earliest_sent != kNever;
  if (!exact && (!delivery.of_resent || delivery.echoed == kNever)) return;
  const Duration shortest = exact ? now - delivery.latest_sent : now - delivery.echoed + 2 * kTimestampTick;
  rtt_.add(exact ? now - delivery.earliest_sent : shortest, shortest);
  if (board_.acknowledged() > rtt_round_end_) {
    rtt_round_end_ = board_.next();
    rtt_.end_round(settings().min_rto);
  }
  if (congestion_.algorithm == CongestionControl::kCubic && !is_opening()) watch_slow_start(shortest);
}

// Without pacing a window leaves in half a round trip, just as it comes to fill the path.
void Connection::watch_slow_start(Duration sample) {
  Cubic& cubic = congestion_.cubic();
  cubic.on_round_trip(sample);
  if (!congestion_.in_slow_start() || !settings().hystart) return;
  const Duration gap = std::min(congestion_.pacing_gap(rtt_.smoothed), kLatenessMax);
  const Duration round = cubic.least_rtt() + std::min(gap * kLateBytes / terms_.mss, kLatenessMax);
  const bool paced = settings().pacing || options_.pacing_bytes_per_second != SocketSettings::kUnpaced;
  if (cubic.ends_slow_start(sample, paced ? round : round / 2, congestion_.window(), board_, ip_.now()))
    congestion_.end_slow_start();
}

// Rounded up, by as much as two ticks.
VirtualTime Connection::echoed_time(const Segment& segment) const {
  const uint32_t ticks = timestamp() - segment.echo;
  const bool plausible = terms_.timestamps && segment.has_timestamps && ticks < kTimeoutMax / kTimestampTick;
  return plausible ? ip_.now() - (int64_t{ticks} - 1) * kTimestampTick : kNever;
}

// NewReno (RFC 6582), for a peer without SACK: each duplicate stands for one chunk that has left the network.
void Connection::count_duplicates(bool duplicate, Delivery& delivery) {
  if (duplicate) {
    if (duplicates_ + 1U >= board_.outstanding() || duplicates_ == UINT16_MAX) return;
    ++delivery.chunks;
    if (++duplicates_ == kDuplicatesForLoss && !congestion_.recovering()) board_.mark_first_lost();
  } else if (delivery.chunks != 0) {
    const uint32_t counted = std::min<uint32_t>(duplicates_, delivery.chunks - 1);
    delivery.chunks -= counted;
    const bool partial = congestion_.phase() == Congestion::Phase::kRecovery;
    duplicates_ = partial ? duplicates_ - counted : 0;
    if (partial) board_.mark_first_lost();
  }
}

// RFC 8985, 7.4: a probe that repeated a chunk either was a duplicate, or repaired a loss unnoticed.
void Connection::judge_probe(Offset acknowledged, bool duplicate, bool duplicate_sack) {
  if (acknowledged < probe_end_) return;
  if (probe_was_resend_ && !duplicate_sack && !duplicate) {
    if (acknowledged == probe_end_) return;
    congestion_.on_probe_repaired_loss();
  }
  probe_end_ = 0;
}

// A recovery was needless if the first transmission is what arrived: by the echoed timestamp (RFC 3522), or
// because every retransmission was reported as a duplicate (RFC 3708).
void Connection::undo_if_needless(const Delivery& delivery, bool duplicate_sack) {
  bool needless = duplicate_sack && unproven_resends_ != 0 && --unproven_resends_ == 0;
  if (delivery.of_resent && !std::exchange(resend_acknowledged_, true))
    needless |= delivery.echoed < first_resend_;
  needless |= unproven_resends_ == 0 && board_.lost() == 0;  // it arrived before it could be sent again
  if (!needless) return;
  may_undo_ = false;
  board_.unmark_losses();
  congestion_.undo();
}

// True if it found any.
bool Connection::detect_losses() {
  const uint32_t lost_before = board_.lost();
  const Scoreboard::Findings found =
      terms_.sack ? board_.detect_losses(ip_.now(), rtt_, congestion_.recovering()) : Scoreboard::Findings();
  if (awaits_reordering_) probe_at_ = kNever;
  awaits_reordering_ = found.again != kNever;
  if (awaits_reordering_) probe_at_ = std::max(std::min(found.again + kTimerSlack, timeout_at_), found.again);
  // What is lost again after a timeout shows that slow start has already gone too far.
  const bool lost_again = found.resend_lost && congestion_.phase() == Congestion::Phase::kTimeout;
  if (lost_again || (board_.lost() != 0 && !congestion_.recovering())) {
    begin_recovery();
    congestion_.on_loss(board_);
  }
  return board_.lost() > lost_before;
}

void Connection::begin_recovery() {
  may_undo_ = true;
  resend_acknowledged_ = false;
  unproven_resends_ = 0;
  probe_end_ = 0;
}

// A lone segment may be waiting for a delayed acknowledgement, which takes no longer than the least timeout.
void Connection::schedule_probe() {
  if (awaits_reordering_) return;
  const bool may_probe = settings().tail_probes && terms_.sack && rtt_.known() && board_.outstanding() != 0 &&
                         board_.sacked() == 0 && !congestion_.recovering() &&
                         (probe_end_ == 0 || board_.acknowledged() >= probe_end_);
  const Duration slack = board_.outstanding() == 1 ? settings().min_rto : kTimerSlack;
  probe_at_ = may_probe ? std::min(ip_.now() + 2 * rtt_.smoothed + slack, timeout_at_) : kNever;
}

[[gnu::hot]] void Connection::on_timer(VirtualTime now) {
  board_.prefetch_unsent(buffers_);
  if (now >= probe_at_) on_probe_timer();
  if (now >= timeout_at_) on_timeout();
  if (options_.keep_alive && now >= keep_alive_due()) on_keep_alive_timer();
  transmit();
  if (now >= acknowledge_at_) {
    if (received_.next() - advertised_next_ <= largest_received_) interactive_ = false;  // no reply came
    send_acknowledgement();
  }
  settle();
}

void Connection::on_timeout() {
  Duration patience = listener_      ? kAcceptPatience
                      : is_opening() ? kConnectPatience
                      : abandoned_   ? kOrphanPatience
                                     : kPatience;
  if (options_.user_timeout_ms != 0) patience = options_.user_timeout_ms * 1ms;
  const VirtualTime now = ip_.now();
  if (now - last_progress_ >= patience && (backoff_ != 0 || board_.outstanding() != 0 || is_opening()))
    return finish(ETIMEDOUT);
  if (backoff_ == 0 && board_.outstanding() == 0 && !is_opening()) last_progress_ = now;
  backoff_ += backoff_ != UINT8_MAX;
  timeout_at_ = now + timeout();
  if (is_opening() || board_.outstanding() != 0)
    timeout_at_ = std::min(timeout_at_, last_progress_ + patience);
  if (is_opening() || board_.outstanding() != 0) choose_flow_label();
  if (is_opening()) return repeat_syn();
  if (board_.outstanding() == 0) {
    timeout_at_ = kNever;  // transmit() sets it again if the window is still closed
    return send_into_small_window();
  }
  const bool repeated = backoff_ > 1;
  if (!congestion_.recovering() || (!repeated && congestion_.phase() == Congestion::Phase::kTimeout))
    begin_recovery();
  board_.mark_overdue_lost(now);
  congestion_.on_timeout(board_, repeated);
  duplicates_ = 0;
  probe_at_ = kNever;
  awaits_reordering_ = false;
  paced_until_ = std::min(paced_until_, now);
}

void Connection::on_probe_timer() {
  probe_at_ = kNever;
  if (awaits_reordering_) {
    if (!detect_losses()) return;
    if (congestion_.phase() == Congestion::Phase::kRecovery)
      congestion_.on_acknowledgement({.in_flight = in_flight()}, board_, ip_.now());
    if (timeout_at_ <= ip_.now()) timeout_at_ = ip_.now() + timeout();
    return;
  }
  if (board_.outstanding() == 0 || congestion_.recovering()) return;
  timeout_at_ = ip_.now() + timeout();
  if (unsent_bytes != 0) return;  // silence means nothing while our own NIC holds the segments
  Chunk* fresh = board_.next_unsent();
  probe_was_resend_ = !fresh || fresh->begin + fresh->bytes > peer_edge_;
  may_undo_ = false;
  send_chunk(probe_was_resend_ ? board_.last_sent() : *fresh);
  probe_end_ = board_.next();
}

VirtualTime Connection::keep_alive_due() const {
  if (is_opening() || state_ == State::kClosed || board_.acknowledged() != board_.end()) return kNever;
  return keep_alives_sent_ == 0 ? last_heard_ + 1s * options_.keep_alive_idle_s
                                : last_keep_alive_ + 1s * options_.keep_alive_interval_s;
}

void Connection::on_keep_alive_timer() {
  const bool gives_up =
      options_.user_timeout_ms != 0
          ? keep_alives_sent_ != 0 && ip_.now() - last_heard_ >= options_.user_timeout_ms * 1ms
          : keep_alives_sent_ >= options_.keep_alive_probes;
  if (gives_up) return abort(ETIMEDOUT);
  keep_alives_sent_ += keep_alives_sent_ != UINT8_MAX;
  last_keep_alive_ = ip_.now();
  send_acknowledgement(board_.next() - 1);
}

}  // namespace slowlight::netstack::tcp
