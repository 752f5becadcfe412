// The options of a TCP socket, and TCP_INFO.
#include "runtime/socket/model/tcp_socket.hpp"
// libc's copy of tcp_info stops short.
#include <linux/tcp.h>

namespace slowlight::runtime {
namespace {

constexpr int kNameBytes = sizeof kCongestionNames[0];
constexpr char kDctcpWithoutEcn[kNameBytes] = "dctcp-reno";
constexpr uint8_t kListenState = 10;

template <class T>
long set_within(T& field, int number, int least, int most) {
  if (number < least || number > most) return -EINVAL;
  field = number;
  return 0;
}

// Never zero, which would mean that nothing was measured, though `lo` takes no time.
uint32_t microseconds(Duration time) { return std::clamp<int64_t>(time / 1us, 1, UINT32_MAX); }
uint32_t milliseconds_since(VirtualTime time) { return (now() - time) / 1ms; }

void describe_terms(const tcp::Terms& terms, tcp_info& info) {
  info.tcpi_options = (terms.timestamps ? TCPI_OPT_TIMESTAMPS : 0) | (terms.sack ? TCPI_OPT_SACK : 0) |
                      (terms.scaling ? TCPI_OPT_WSCALE : 0) | (terms.ecn ? TCPI_OPT_ECN : 0);
  info.tcpi_snd_wscale = terms.send_shift;
  info.tcpi_rcv_wscale = terms.receive_shift;
  info.tcpi_snd_mss = info.tcpi_rcv_mss = info.tcpi_advmss = terms.mss;
}

void describe_counters(const tcp::Counters& counters, tcp_info& info) {
  info.tcpi_total_retrans = counters.resent;
  info.tcpi_bytes_retrans = counters.resent_bytes;
  info.tcpi_segs_out = counters.segments_out;
  info.tcpi_segs_in = counters.segments_in;
  info.tcpi_data_segs_out = counters.data_segments_out;
  info.tcpi_data_segs_in = counters.data_segments_in;
  info.tcpi_delivered = counters.delivered;
  info.tcpi_delivered_ce = counters.delivered_marked;
  info.tcpi_dsack_dups = counters.duplicate_sacks;
  info.tcpi_rcv_ooopack = counters.out_of_order;
}

void describe_meters(const tcp::Connection& connection, tcp_info& info) {
  using tcp::Stopwatch;
  const Stopwatch& watch = connection.stopwatch();
  const Duration for_window = watch.spent(Stopwatch::kAwaitingWindow, now());
  const Duration for_buffer = watch.spent(Stopwatch::kAwaitingBuffer, now());
  const Duration busy = watch.spent(Stopwatch::kSending, now()) + for_window + for_buffer;
  info.tcpi_busy_time = std::max<int64_t>(busy / 1us, connection.board().end() > 1);
  info.tcpi_rwnd_limited = for_window / 1us;
  info.tcpi_sndbuf_limited = for_buffer / 1us;

  const tcp::RateMeter::Sample& rate = connection.rate_meter().sample();
  if (rate.chunks != 0) {
    const uint64_t bytes = uint64_t{rate.chunks} * connection.terms().mss;
    info.tcpi_delivery_rate = bytes * 1'000'000'000 / to_ns(rate.time);
  }
  info.tcpi_delivery_rate_app_limited = rate.program_limited;
  info.tcpi_rcv_rtt = connection.receiver_rtt_ticks() * tcp::kTimestampTick / 1us;
}

void describe_timers(const tcp::Connection& connection, tcp_info& info) {
  const tcp::RoundTrip& rtt = connection.rtt();
  const bool probes_window = !connection.is_opening() && connection.board().outstanding() == 0;
  info.tcpi_backoff = connection.backoff();
  info.tcpi_retransmits = probes_window ? 0 : connection.backoff();
  info.tcpi_probes = connection.keep_alives_sent();
  info.tcpi_rto = microseconds(connection.timeout());
  info.tcpi_ato = stack().ip().config().net.tcp.delayed_ack / 1us;
  info.tcpi_last_data_sent = milliseconds_since(connection.last_sent());
  info.tcpi_last_data_recv = milliseconds_since(connection.last_data_heard());
  info.tcpi_last_ack_recv = milliseconds_since(connection.last_heard());
  info.tcpi_rtt = rtt.known() ? microseconds(rtt.smoothed) : 0;
  info.tcpi_rttvar = rtt.deviation / 1us;
  info.tcpi_min_rtt = microseconds(rtt.minimum);
}

void describe(const tcp::Connection& connection, tcp_info& info) {
  const tcp::Scoreboard& board = connection.board();
  const tcp::Congestion& congestion = connection.congestion();
  const tcp::RoundTrip& rtt = connection.rtt();
  describe_terms(connection.terms(), info);
  describe_counters(connection.counters(), info);
  describe_meters(connection, info);
  describe_timers(connection, info);
  if (connection.has_seen_ecn()) info.tcpi_options |= TCPI_OPT_ECN_SEEN;
  info.tcpi_state = static_cast<uint8_t>(connection.state());
  const bool disordered = congestion.phase() == tcp::Congestion::Phase::kOpen && board.sacked() != 0;
  info.tcpi_ca_state = disordered ? uint8_t{TCP_CA_Disorder} : static_cast<uint8_t>(congestion.phase());
  info.tcpi_unacked = board.outstanding();
  info.tcpi_sacked = board.sacked();
  info.tcpi_retrans = board.resends_in_flight();
  info.tcpi_lost = board.lost() + (congestion.recovering() ? info.tcpi_retrans : 0);
  info.tcpi_pmtu = stack().ip().link_mtu();
  info.tcpi_rcv_ssthresh = info.tcpi_rcv_space = connection.options().window_bytes_max();
  info.tcpi_snd_ssthresh = congestion.threshold();
  info.tcpi_snd_cwnd = congestion.window();
  info.tcpi_reordering = 3;
  info.tcpi_reord_seen = board.reorderings();
  const int64_t gap = congestion.pacing_gap(rtt.smoothed).count();
  info.tcpi_max_pacing_rate = connection.options().pacing_bytes_per_second;
  info.tcpi_pacing_rate = std::min<uint64_t>(
      gap != 0 ? connection.terms().mss * 1'000'000'000'000 / gap : ~0ULL, info.tcpi_max_pacing_rate);
  info.tcpi_bytes_acked = board.acknowledged() - 1;
  info.tcpi_bytes_sent = board.next() - 1 + info.tcpi_bytes_retrans;
  info.tcpi_bytes_received = connection.received().received_bytes();
  info.tcpi_notsent_bytes = board.end() - board.next();
  info.tcpi_snd_wnd = connection.peer_window();
}

}  // namespace

void TcpSocket::options_changed() {
  options_.keep_alive = switches_ & kKeepAlive;
  options_.dont_fragment = discovery_ == IP_PMTUDISC_WANT || discovery_ == IP_PMTUDISC_DO;
  // More could never arrive.
  options_.readable_bytes_min = std::min(options_.readable_bytes_min, options_.receive_bytes_max / 2);
  if (!connection_) return;
  stack().tcp().share_port(*connection_, port_);
  connection_->configure(options_);
}

long TcpSocket::set_option(int level, int name, OptionValue value) {
  int number = 0;
  if (level == SOL_SOCKET && (name == SO_SNDBUF || name == SO_SNDBUFFORCE) && value.read(number))
    options_.send_buffer_fixed = true;
  if (level == SOL_SOCKET && (name == SO_RCVBUF || name == SO_RCVBUFFORCE) && value.read(number))
    options_.receive_buffer_fixed = true;
  const bool is_low_water = level == SOL_SOCKET && name == SO_RCVLOWAT;
  if (level != IPPROTO_TCP && !is_low_water) return InetSocket::set_option(level, name, value);
  long result = 0;
  if (name == TCP_CONGESTION) {
    result = set_congestion(value);
  } else if (!value.read(number)) {
    result = -EINVAL;
  } else if (is_low_water) {
    options_.readable_bytes_min = std::max<uint32_t>(number, 1);
  } else {
    result = set_tcp_number(name, number);
  }
  if (result == 0) options_changed();
  const bool flushes = !is_low_water && (number != 0 ? name == TCP_NODELAY : name == TCP_CORK);
  if (result == 0 && flushes && connection_) connection_->flush();
  return result == -ENOPROTOOPT ? refuse_option(level, name) : result;
}

long TcpSocket::set_tcp_number(int name, int number) {
  switch (name) {
    case TCP_NODELAY:
      return set_within(options_.no_delay, number != 0, 0, 1);
    case TCP_CORK:
      return set_within(options_.cork, number != 0, 0, 1);
    case TCP_INQ:
      return set_within(tells_unread_, number, 0, 1);
    case TCP_MAXSEG:
      return set_within(options_.segment_bytes_max, number, number == 0 ? 0 : 88, INT16_MAX);
    case TCP_KEEPIDLE:
      return set_within(options_.keep_alive_idle_s, number, 1, INT16_MAX);
    case TCP_KEEPINTVL:
      return set_within(options_.keep_alive_interval_s, number, 1, INT16_MAX);
    case TCP_KEEPCNT:
      return set_within(options_.keep_alive_probes, number, 1, INT8_MAX);
    case TCP_USER_TIMEOUT:
      return set_within(options_.user_timeout_ms, number, 0, INT32_MAX);
    case TCP_NOTSENT_LOWAT:
      options_.unsent_bytes_max = number != 0 ? number : ~0U;
      return 0;
    case TCP_QUICKACK:
      if (connection_) connection_->acknowledge_quickly(number != 0);
      return 0;
    default:
      return -ENOPROTOOPT;
  }
}

long TcpSocket::set_congestion(OptionValue value) {
  if (value.bytes.empty()) return -EINVAL;
  const std::string_view name = value.text();
  for (size_t i = 0; i < std::size(kCongestionNames); ++i) {
    if (name != kCongestionNames[i]) continue;
    options_.congestion = static_cast<CongestionControl>(i);
    return 0;
  }
  char note[2 * kNameBytes] = "TCP_CONGESTION ";
  std::memcpy(note + std::strlen(note), name.data(), std::min<size_t>(name.size(), kNameBytes));
  note_unsupported(note);
  return -ENOENT;
}

long TcpSocket::get_option(int level, int name, OptionReply& reply) {
  if (level == IPPROTO_TCP) return get_tcp_option(name, reply);
  if (level == SOL_SOCKET && name == SO_RCVLOWAT) return reply.put(options_.readable_bytes_min);
  return InetSocket::get_option(level, name, reply);
}

long TcpSocket::get_tcp_option(int name, OptionReply& reply) {
  switch (name) {
    case TCP_NODELAY:
      return reply.put<int>(options_.no_delay);
    case TCP_CORK:
      return reply.put<int>(options_.cork);
    case TCP_INQ:
      return reply.put<int>(tells_unread_);
    case TCP_MAXSEG:
      if (connection_) return reply.put<int>(connection_->terms().mss);
      return reply.put<int>(options_.segment_bytes_max != 0 ? options_.segment_bytes_max : tcp::Terms().mss);
    case TCP_KEEPIDLE:
      return reply.put<int>(options_.keep_alive_idle_s);
    case TCP_KEEPINTVL:
      return reply.put<int>(options_.keep_alive_interval_s);
    case TCP_KEEPCNT:
      return reply.put<int>(options_.keep_alive_probes);
    case TCP_USER_TIMEOUT:
      return reply.put(options_.user_timeout_ms);
    case TCP_NOTSENT_LOWAT:
      return reply.put(options_.unsent_bytes_max != ~0U ? options_.unsent_bytes_max : 0);
    case TCP_QUICKACK:
      return reply.put<int>(!connection_ || connection_->acknowledges_quickly());
    case TCP_CONGESTION:
      if (options_.congestion == CongestionControl::kDctcp && connection_ && !connection_->terms().ecn)
        return reply.put(kDctcpWithoutEcn);
      return reply.put(kCongestionNames[static_cast<size_t>(options_.congestion)]);
    case TCP_INFO:
      return get_info(reply);
    default:
      return refuse_option(IPPROTO_TCP, name);
  }
}

long TcpSocket::get_info(OptionReply& reply) {
  tcp_info info;
  std::memset(&info, 0, sizeof info);
  if (connection_) {
    describe(*connection_, info);
  } else {
    info.tcpi_state = listening() ? kListenState : static_cast<uint8_t>(tcp::State::kClosed);
    info.tcpi_unacked = port_.waiting_count();
    info.tcpi_sacked = port_.backlog();
  }
  // The fields that every build machine's headers have, so that the answer does not depend on them.
  return reply.put(&info, offsetof(tcp_info, tcpi_snd_wnd) + sizeof info.tcpi_snd_wnd);
}

}  // namespace slowlight::runtime
