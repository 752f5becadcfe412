// Every number of TCP's that can wrap, from just before its end.
#include "netstack/tcp_pair.hpp"

namespace slowlight::netstack::testing_net {
namespace {

constexpr Duration kTimestampPeriod = (int64_t{1} << 32) * tcp::kTimestampTick;  // 71.6 minutes
constexpr Weather kRough{.loss = 30, .reorders = 100, .duplicates = 20, .marks = 50};

// The low half of a secret is the first sequence number, and the high half the first timestamp.
void start_near_the_end(TcpEnd& end, Address local, Address remote, int shift, uint32_t distance) {
  tcp::Tcp& tcp = end.stack().tcp();
  tcp.secret_offset = (uint64_t{-distance} << shift) - tcp.secret_for(local, remote);
}

void transfer_in_rough_weather(Pair& pair, uint64_t seed) {
  pair.weather = kRough;
  pair.forward = Random(seed);
  pair.client.to_send = pair.server.to_send = 300'000;
  pair.open();
  pair.run();
  pair.expect_all_delivered();
}

// The same transfer, with the same timing, wherever the numbers start.
void expect_the_wrap_to_change_nothing(int shift, uint32_t distance_max, uint32_t tcp::Segment::*field) {
  Random random(0);
  for (uint64_t seed = 0; seed < 12; ++seed) {
    const TcpSettings settings{.congestion = static_cast<CongestionControl>(seed % 3), .sack = seed % 4 != 0};
    Pair plain(settings);
    Pair wrapping(settings);
    transfer_in_rough_weather(plain, seed);
    const tcp::Segment syn = segment_of(plain.log.front().bytes);
    start_near_the_end(wrapping.client, syn.source, syn.destination, shift, 1 + random.below(distance_max));
    start_near_the_end(wrapping.server, syn.destination, syn.source, shift, 1 + random.below(distance_max));
    transfer_in_rough_weather(wrapping, seed);
    EXPECT_GT(segment_of(wrapping.log.front().bytes).*field, segment_of(wrapping.log.back().bytes).*field);
    EXPECT_TRUE(std::ranges::equal(plain.log, wrapping.log, {}, &Sent::last_bit, &Sent::last_bit)) << seed;
  }
}

TEST(TcpWrap, sequence_numbers) { expect_the_wrap_to_change_nothing(0, 250'000, &tcp::Segment::sequence); }

TEST(TcpWrap, timestamps) { expect_the_wrap_to_change_nothing(32, 200, &tcp::Segment::timestamp); }

TEST(TcpWrap, offsets_go_on_beyond_four_gigabytes) {
  const tcp::Numbering numbering{0xfffffff0};
  for (const tcp::Offset nearby : {tcp::Offset{1} << 31, tcp::Offset{1} << 32, tcp::Offset{1} << 50})
    for (const tcp::Offset distance : {-(1 << 30), -1, 0, 17, 1 << 30})
      EXPECT_EQ(numbering.offset(numbering.wire(nearby + distance), nearby), nearby + distance);
}

TEST(TcpWrap, counts_of_segments) {
  Pair pairs[2] = {Pair({.congestion = CongestionControl::kDctcp, .pacing = true}),
                   Pair({.congestion = CongestionControl::kDctcp, .pacing = true})};
  constexpr uint32_t kStart = UINT32_MAX - 2;
  for (Pair& pair : pairs) {
    pair.weather = kRough;
    pair.client.to_send = pair.server.to_send = 300'000;
    pair.open();
    if (&pair == &pairs[1])
      const_cast<tcp::Counters&>(pair.client.connection->counters()) = {
          kStart, kStart, kStart, kStart, kStart, kStart, kStart, kStart, kStart};
    pair.run();
    pair.expect_all_delivered();
  }
  EXPECT_TRUE(pairs[0].log == pairs[1].log);
  const auto &plain = *pairs[0].client.connection, &wrapped = *pairs[1].client.connection;
  EXPECT_EQ(wrapped.counters().delivered, plain.counters().delivered + kStart);
  EXPECT_EQ(wrapped.rate_meter().sample().chunks, plain.rate_meter().sample().chunks);
}

// Pauses on each side of where a timestamp expires, seems to go back, and comes round again.
std::vector<Duration> pauses() {
  std::vector<Duration> all{40min, 50 * 24h};
  for (const Duration edge :
       {Duration(30min), kTimestampPeriod / 2, kTimestampPeriod, 3 * kTimestampPeriod / 2})
    for (const Duration distance : {Duration(-1s), Duration(-5ms), Duration{}, Duration(5ms), Duration(1s)})
      all.push_back(edge + distance);
  return all;
}

TEST(TcpWrap, a_pause_of_any_length_before_a_segment_that_is_lost) {
  for (const Duration pause : pauses()) {
    Pair pair;
    pair.client.shuts_down = pair.server.shuts_down = false;
    pair.lose_data({0});
    pair.open();
    pair.run(kTimeZero + pause);
    pair.client.to_send = 8 * kMss;
    pair.client.wake();
    pair.run(kTimeZero + pause + 100us);
    EXPECT_EQ(pair.server.received, 8 * kMss) << pause / 1ms;
    EXPECT_LT(pair.client.connection->rtt().smoothed, 30us);
  }
}

// The long ones also take the count of window probes, or of keep-alives, past its byte.
TEST(TcpWrap, a_window_that_stays_closed_for_any_time) {
  for (const Duration pause : pauses()) {
    Pair pair;
    pair.server.options.receive_bytes_max = 20'000;
    pair.server.reads = false;
    pair.client.to_send = 100'000;
    pair.open();
    pair.run(kTimeZero + pause);
    pair.lose_data({0});
    pair.server.reads = true;
    pair.server.wake();
    pair.run(kTimeZero + pause + 10ms);
    pair.expect_all_delivered();
  }
}

TEST(TcpWrap, unanswered_keep_alives_go_on_until_the_programs_limit) {
  Pair pair;
  pair.client.options.keep_alive = true;
  pair.client.options.keep_alive_idle_s = 10;
  pair.client.options.keep_alive_interval_s = 1;
  pair.client.options.user_timeout_ms = 600'000;
  pair.client.shuts_down = pair.server.shuts_down = false;
  pair.open();
  pair.run(kTimeZero + 1ms);
  pair.weather.loss = 1000;
  pair.run();
  EXPECT_EQ(pair.log.size(), 2 + 590 + 1);  // the handshake, the probes and a reset
}

TEST(TcpWrap, the_largest_window_has_the_largest_scale) {
  Pair pair({.buffer_bytes = 1 << 30});
  pair.client.to_send = 1'000'000;
  pair.open();
  pair.run();
  pair.expect_all_delivered();
  EXPECT_EQ(pair.server.connection->terms().receive_shift, pair.client.connection->terms().send_shift);
}

// The NIC's own counts of packets, bytes and holds have 64 bits, and its clock is the host's.
TEST(TcpWrap, ip_identifiers) {
  Pair pair;
  while (pair.client.stack().ip().next_id() != UINT16_MAX - 20) continue;
  transfer_in_rough_weather(pair, 1);
  EXPECT_GT(pair.log.front().ip().id, pair.log.back().ip().id);
}

}  // namespace
}  // namespace slowlight::netstack::testing_net
