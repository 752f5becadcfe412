// One TCP connection: the state machine of RFC 9293, which ties the scoreboard, the receive queue and the
// congestion window together. Its methods are spread over four files:
//
//   connection.cpp   opening, closing, and what the program does
//   input.cpp        a segment arrives
//   output.cpp       what may be sent, and when
//   recovery.cpp     acknowledgements, losses and timeouts
//
// It outlives its socket if it must, and destroys itself once it is both closed and abandoned.
#pragma once

#include "netstack/tcp/congestion.hpp"
#include "netstack/tcp/meters.hpp"
#include "netstack/tcp/receive_queue.hpp"
#include "nic/waiting_bytes.hpp"

namespace slowlight::netstack {
struct PortHold;
}

namespace slowlight::netstack::tcp {

class Listener;
class Tcp;
struct ListenerTag;
struct ActiveTag;

inline constexpr auto kTimestampTick = 1us;
inline constexpr uint32_t kQuickAcknowledgementsMax = 16;

// The numbers are Linux's, for TCP_INFO. In TIME-WAIT a connection is kClosed, and Tcp answers for it.
enum class State : uint8_t {
  kEstablished = 1,
  kSynSent = 2,
  kSynReceived = 3,
  kFinWait1 = 4,
  kFinWait2 = 5,
  kClosed = 7,
  kCloseWait = 8,
  kLastAck = 9,
  kClosing = 11,
};

// What setsockopt can change. The defaults are Linux's.
struct Options : SocketSettings {
  // SO_RCVBUF doubles what it is given, and Linux keeps that half for its bookkeeping.
  uint32_t window_bytes_max() const {
    return receive_buffer_fixed ? receive_bytes_max / 2 : receive_bytes_max;
  }

  CongestionControl congestion = CongestionControl::kCubic;
  bool no_delay = false;
  bool cork = false;
  bool keep_alive = false;
  bool dont_fragment = true;
  bool send_buffer_fixed = false;  // otherwise it grows with the window, up to send_bytes_max
  bool receive_buffer_fixed = false;
  uint8_t keep_alive_probes = 9;
  uint16_t keep_alive_idle_s = 7200;
  uint16_t keep_alive_interval_s = 75;
  uint16_t segment_bytes_max = 0;   // 0: the MTU decides
  uint32_t unsent_bytes_max = ~0U;  // TCP_NOTSENT_LOWAT
  uint32_t readable_bytes_min = 1;  // SO_RCVLOWAT
  uint32_t user_timeout_ms = 0;
};

// A place in the table of connections.
struct Entry {
  static uint32_t hash(Address local, Address remote) {
    return (uint64_t{remote.ip} << 32 | uint32_t{remote.port} << 16 | local.port) * kGoldenRatio >> 40;
  }
  uint32_t hash() const { return hash(local, remote); }

  Entry* chained = nullptr;
  Address local;
  Address remote;
  PortHold* hold = nullptr;  // while it is in a table
};

// Only reported. The narrow ones wrap, as in Linux.
struct Counters {
  uint32_t segments_in = 0;
  uint32_t segments_out = 0;
  uint32_t data_segments_in = 0;
  uint32_t data_segments_out = 0;
  uint32_t delivered = 0;
  uint32_t delivered_marked = 0;
  uint32_t resent = 0;
  uint32_t duplicate_sacks = 0;
  uint32_t out_of_order = 0;
  uint64_t resent_bytes = 0;
};

// What was agreed in the handshake.
struct Terms {
  uint16_t mss = 536;  // payload bytes in a full segment
  uint8_t ip_header_bytes = sizeof(IpHeader);
  uint8_t send_shift = 0;
  uint8_t receive_shift = 0;
  bool scaling = true;
  bool timestamps = true;
  bool sack = true;
  bool ecn = false;
};

class Connection final : public Endpoint,
                         public Entry,
                         public ListNode<ListenerTag>,
                         public ListNode<ActiveTag> {
 public:
  Connection(Tcp& tcp, Address local, Address remote, const Options& options);

  // ---- For Tcp ----

  void open_actively(Observer& observer);
  void open_passively(Listener& listener, const Segment& syn);
  Verdict receive(const Segment& segment);

  // A segment touches nearly all of the connection, and these besides.
  void foresee(Forecast& forecast) const {
    if (observer_) observer_->foresee(forecast);
    board_.foresee(forecast, buffers_);
    received_.foresee(forecast);
  }

  // ---- For its socket ----

  void adopt(Observer& observer) { observer_ = &observer; }
  bool has_socket() const { return observer_ != nullptr; }
  void configure(const Options& options);
  void flush();  // what has been written waits for no more

  // Writing: space() and commit() for each chunk, then push(). room() is the size of that space. It is 0 when
  // the buffer is full, and the observer then hears of POLLOUT. `more` holds a partial segment back.
  uint32_t room();
  std::span<uint8_t> space();
  void commit(uint32_t bytes) { board_.extend_tail(bytes); }  // at least one
  void push(bool more);

  // Instead of space() and commit(), for at most room() bytes. False if they have to be copied after all.
  bool write_repeated(std::span<const uint8_t> written);
  void end_record() { record_end_ = board_.end(); }  // MSG_EOR: what is written next starts a new segment

  // Reading: look at received(), then consume().
  const ReceiveQueue& received() const { return received_; }
  void consume(uint32_t bytes);

  void shut_down_sending();
  void shut_down_receiving();
  void acknowledge_quickly(bool quickly);  // TCP_QUICKACK

  // The socket lets go, and must not use the connection again.
  void close(bool by_reset);

  uint32_t poll();
  int take_error() { return std::exchange(error_, 0); }
  bool is_opening() const { return state_ == State::kSynSent || state_ == State::kSynReceived; }
  bool is_send_shut() const { return send_shut_; }
  bool is_receive_shut() const { return receive_shut_; }

  // For TCP_INFO.
  State state() const { return state_; }
  const Options& options() const { return options_; }
  const Terms& terms() const { return terms_; }
  const Scoreboard& board() const { return board_; }
  const Congestion& congestion() const { return congestion_; }
  const RoundTrip& rtt() const { return rtt_; }
  const Counters& counters() const { return counters_; }
  Duration timeout() const;  // with backoff
  uint8_t backoff() const { return backoff_; }
  uint32_t peer_window() const { return std::max<Offset>(peer_edge_ - board_.acknowledged(), 0); }
  uint32_t send_buffer_bytes() const;
  bool acknowledges_quickly() const { return !interactive_; }
  VirtualTime last_sent() const { return last_sent_; }
  VirtualTime last_heard() const { return last_heard_; }
  VirtualTime last_data_heard() const { return last_data_heard_; }  // or when the connection began
  uint8_t keep_alives_sent() const { return keep_alives_sent_; }
  bool has_seen_ecn() const { return ecn_seen_; }
  uint32_t receiver_rtt_ticks() const { return receiver_rtt_eighths_ / 8; }
  const Stopwatch& stopwatch() const { return stopwatch_; }
  const RateMeter& rate_meter() const { return rate_meter_; }

 private:
  friend class Tcp;

  void keep_borrowed() override { received_.keep_borrowed(buffers_); }
  void on_room() override;
  void await_host();

  // connection.cpp
  void agree_on_terms(const Segment& syn);
  void establish(const Segment& segment);
  void finish(int error, bool time_wait = false);
  void abort(int error);
  void settle();
  void sample_if_due();
  void notify(uint32_t events);
  bool readable() const;
  bool writable() const;
  uint32_t chunk_bytes_max() const;
  uint32_t payload_offset() const;
  Chunk* open_tail() const;
  void give_own_buffer(Chunk& chunk);
  const TcpSettings& settings() const { return ip_.config().net.tcp; }
  bool is_dctcp() const { return congestion_.algorithm == CongestionControl::kDctcp; }

  // input.cpp
  void receive_while_connecting(const Segment& segment);
  void receive_synchronized(const Segment& segment, Verdict& verdict);
  bool screen(const Segment& segment, Range range);
  bool timestamp_is_current() const;
  void challenge(const Segment& segment);
  void receive_reset();
  void advance_closing();
  void note_marks(const Segment& segment);
  Verdict receive_data(const Segment& segment, Offset begin);
  void count_goodput(const Segment& segment, Range range);
  void note_pace_of_data(const Segment& segment);
  void sample_receiver_rtt(const Segment& segment);
  void quicken_acknowledgements(uint32_t count);
  void receive_fin();
  void schedule_acknowledgement(const Segment& segment, bool out_of_order);

  // output.cpp
  Segment make_segment(Offset offset, uint8_t flags);
  uint32_t timestamp() const { return timestamp_base_ + ip_.now().time_since_epoch() / kTimestampTick; }
  uint8_t control_tos() const;
  uint32_t open_window() const;
  void send_syn();
  void repeat_syn();
  void send_acknowledgement(Offset offset);
  void send_acknowledgement() { send_acknowledgement(board_.next()); }
  void transmit();
  void send_what_may_go();
  void resume_sending();
  void note_window_use();
  Stopwatch::Activity activity() const;
  bool may_send_new(const Chunk& chunk);
  bool nic_is_ready();
  void pace(const Chunk& chunk);
  void hesitate();
  Draft draft_for(Chunk& chunk, bool is_new);
  void send_chunk(Chunk& chunk);
  void send_into_small_window();

  // recovery.cpp
  void process_acknowledgement(const Segment& segment, Offset begin, Offset acknowledged);
  bool reports_duplicate(const Segment& segment);
  void process_blocks(std::span<const Segment::Block> given, Delivery& delivery);
  bool update_peer_window(const Segment& segment, Offset begin, Offset acknowledged);
  void sample_rtt(const Delivery& delivery);
  void watch_slow_start(Duration sample);
  void begin_rate_round() {
    const bool starved = !board_.next_unsent() && unsent_bytes == 0 && in_flight() < congestion_.window();
    rate_meter_.begin_round(board_, counters_.delivered, starved, ip_.now());
  }
  VirtualTime echoed_time(const Segment& segment) const;
  void count_duplicates(bool duplicate, Delivery& delivery);
  void judge_probe(Offset acknowledged, bool duplicate, bool duplicate_sack);
  void undo_if_needless(const Delivery& delivery, bool duplicate_sack);
  bool detect_losses();
  void begin_recovery();
  uint32_t in_flight() const {
    return board_.in_flight() - std::min<uint32_t>(duplicates_, board_.in_flight());
  }
  void schedule_probe();
  void on_timer(VirtualTime now);
  void on_timeout();
  void take_ipv6_options();
  void choose_flow_label();
  void follow_peers_label(const Segment& segment, bool is_repeat);
  void on_probe_timer();
  void on_keep_alive_timer();
  VirtualTime keep_alive_due() const;

  Ip& ip_;
  SegmentBuffers& buffers_;
  Observer* observer_ = nullptr;
  State state_ = State::kClosed;
  uint8_t error_ = 0;
  bool send_shut_ = false;
  bool receive_shut_ = false;
  bool abandoned_ = false;    // by its socket
  bool awaits_room_ = false;  // the observer is to hear when writing can go on
  bool more_ = false;         // the last write promised more
  Terms terms_;
  Numbering ours_;
  Numbering theirs_;
  uint32_t timestamp_base_;
  uint32_t flow_label_ = 0, peers_label_ = 0;  // the second of its last data
  uint32_t recent_timestamp_ = 0;              // the one to echo
  VirtualTime recent_timestamp_heard_;
  VirtualTime last_heard_;
  Options options_;
  Counters counters_;

  // One timer serves four deadlines and keep-alive. It is moved only to an earlier time: most deadlines are
  // put off many times, and then it is cheaper to let it fire early.
  VirtualTime acknowledge_at_ = kNever;
  VirtualTime resume_at_ = kNever;   // pacing or a cork holds a chunk back until then
  VirtualTime probe_at_ = kNever;    // a tail loss probe, or the end of the reordering window
  VirtualTime timeout_at_ = kNever;  // a retransmission, or with nothing outstanding a window probe
  Timer timer_ = Timer::calling<&Connection::on_timer>(this);

  // Receiving.
  Offset advertised_next_ = 1;  // in the last segment sent
  Offset advertised_edge_ = 1;
  VirtualTime last_data_heard_;
  uint16_t largest_received_ = 0;  // stands in for the peer's segment size; 0 before any data
  uint8_t quick_acknowledgements_ = 0;
  uint8_t pushes_ = 0;  // short or pushed segments that await an acknowledgement, up to two
  bool ecn_seen_ = false;
  bool interactive_ = false;  // replies follow requests closely, so acknowledgements wait to ride on them
  bool echoes_marks_ = false;
  uint32_t last_echo_ = 0;
  uint32_t receiver_rtt_eighths_ = 0;  // of a tick, by the echoes in data
  ReceiveQueue received_;
  nic::WaitingBytes out_of_order_;

  // Sending.
  Offset peer_edge_ = 1;
  Offset window_heard_at_ = 0;  // the offset of the segment that told it
  Offset small_chunk_end_ = 0;  // for Nagle's algorithm
  Offset record_end_ = 0;
  Offset flushed_end_ = 0;
  uint32_t largest_peer_window_ = 0;
  uint16_t duplicates_ = 0;  // acknowledgements, from a peer without SACK
  bool contends_ = false;    // it has heard of a mark since it last had nothing to send
  uint8_t backoff_ = 0;
  uint8_t keep_alives_sent_ = 0;
  VirtualTime last_sent_;
  VirtualTime paced_until_ = kTimeZero;
  VirtualTime corked_since_ = kNever;
  VirtualTime last_progress_;  // when it began to wait for the acknowledgement that it still lacks
  Offset rtt_round_end_ = 0;
  RoundTrip rtt_;
  Congestion congestion_;
  Scoreboard board_;

  // Recovery.
  bool awaits_reordering_ = false;  // which kind probe_at_ is
  bool probe_was_resend_ = false;
  bool may_undo_ = false;
  bool resend_acknowledged_ = false;  // in this recovery
  Offset probe_end_ = 0;              // of the tail loss probe that is under way, or 0
  uint32_t unproven_resends_ = 0;     // in this recovery, less those that a duplicate SACK showed needless
  VirtualTime first_resend_ = kTimeZero;
  VirtualTime next_challenge_ = kTimeZero;

  Stopwatch stopwatch_;
  RateMeter rate_meter_;
  VirtualTime last_keep_alive_;
  VirtualTime next_sample_;
  uint32_t sampled_window_ = 0;

  Tcp& tcp_;
  Listener* listener_ = nullptr;  // until it is established
};

}  // namespace slowlight::netstack::tcp
