#include "netstack/tcp_pair.hpp"

namespace slowlight::netstack::testing_net {
namespace {

// Blanks the SYN's options from this byte on: the MSS is at 0, the window shift at 4, and SACK at 8.
auto without_options_from(uint32_t first) {
  return [first](Sent& sent) {
    if (segment_of(sent.bytes).has(TcpHeader::kSyn))
      std::fill(sent.bytes.begin() + 40 + first, sent.bytes.end(), 0);
    return true;
  };
}

void randomize(Pair& pair, Random& random) {
  pair.forward = Random(random.next());
  pair.backward = Random(random.next());
  for (uint32_t* chance :
       {&pair.weather.loss, &pair.weather.reorders, &pair.weather.duplicates, &pair.weather.marks})
    *chance = random.below(2) * random.below(random.below(2) ? 30 : 200);
  for (TcpEnd* end : {&pair.client, &pair.server}) {
    end->to_send = random.below(2) ? random.below(400'000) : random.below(3000);
    end->options.congestion = static_cast<CongestionControl>(random.below(3));
    if (random.below(3) == 0) end->options.unsent_bytes_max = 1 + random.below(10'000);
    end->promises_more = random.below(2);
    end->options.no_delay = random.below(2);
    if (random.below(3) == 0) end->options.receive_bytes_max = 2304 + random.below(50'000);
    if (random.below(3) == 0) end->write_bytes_max = 1 + random.below(3000);
    end->options.send_buffer_fixed = random.below(3) == 0;
    if (end->options.send_buffer_fixed) end->options.send_bytes_max = 4608 + random.below(50'000);
  }
  if (random.below(4) == 0) pair.lets_through = without_options_from(4 * random.below(4));
}

TEST(Tcp, delivers_every_byte_whatever_the_wire_does) {
  const char* wanted = getenv("SLOWLIGHT_TCP_SEEDS");
  for (uint64_t seed = 0; seed < (wanted ? std::stoull(wanted) : 4000) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Pair pair({.ecn = seed % 3 != 0, .pacing = seed % 2 == 0, .tail_probes = seed % 7 != 0});
    randomize(pair, random);
    pair.open();
    pair.run();
    pair.expect_all_delivered();
  }
}

// A timer would hide a missed wake-up from the test above.
TEST(Tcp, needs_no_retransmission_or_long_wait_on_a_clean_wire) {
  for (uint64_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Pair pair({.ecn = true, .pacing = seed % 2 == 0});
    randomize(pair, random);
    pair.weather = {.marks = pair.weather.marks};
    pair.open();
    pair.run();
    pair.expect_all_delivered();
    EXPECT_EQ(pair.client.connection->counters().resent + pair.server.connection->counters().resent, 0);
    for (size_t i = 1; i < pair.log.size(); ++i)
      EXPECT_LT(to_ns(pair.log[i].last_bit - pair.log[i - 1].last_bit), 300'000);
  }
}

TEST(Tcp, sends_the_same_packets_whatever_the_horizons) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Pair pairs[2];
    pairs[1].step = 337ns;
    for (Pair& pair : pairs) {
      Random random(seed);
      randomize(pair, random);
      pair.open();
      pair.run();
    }
    ASSERT_TRUE(pairs[0].log == pairs[1].log) << seed;
  }
}

TEST(Tcp, survives_segments_with_random_headers) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    Pair pair;
    randomize(pair, random);
    pair.lets_through = [&](Sent& sent) {
      const size_t header_bytes = std::min<size_t>(sent.bytes.size(), 80);
      if (random.below(10) == 0) sent.bytes[24 + random.below(header_bytes - 24)] ^= 1 << random.below(8);
      return true;
    };
    pair.open();
    pair.run(kTimeZero + 50ms);
    for (TcpEnd* end : {&pair.client, &pair.server})
      if (end->connection) std::exchange(end->connection, nullptr)->close(true);
    pair.server.stack().tcp().stop_listening(pair.server.listener);
    pair.run();
    ASSERT_EQ(pair.client.buffers_in_use() + pair.server.buffers_in_use(), 0) << seed;
  }
}

TEST(Tcp, fills_the_link_and_stops_growing_its_window) {
  Pair pair;
  pair.client.to_send = 50'000'000;
  pair.open();
  pair.run();
  pair.expect_all_delivered();
  const Duration wire_time = pair.client.to_send / kMss * config_for(0).link_rates[0].serialization(1500);
  EXPECT_LT(pair.log.back().last_bit, kTimeZero + wire_time + 200us);
  EXPECT_LT(pair.client.connection->congestion().window(), 500);
  EXPECT_EQ(pair.client.connection->counters().resent, 0);
}

TEST(Tcp, acknowledges_every_second_segment_or_what_arrives_while_it_coalesces) {
  // Segments come 123 ns apart, so 8 more arrive in the microsecond after the second.
  for (const auto& [coalescing, segments_each] : {std::pair(0us, 2.0), {1us, 10.0}}) {
    Pair pair({.ack_coalescing = coalescing});
    pair.client.to_send = 20'000 * kMss;
    pair.open();
    pair.run();
    EXPECT_NEAR(pair.server.connection->counters().segments_out, 20'000 / segments_each, 100);
  }
}

struct LossCase {
  std::vector<int> lost;
  uint32_t resent;
};

// Each would take over a millisecond if it waited for a timer. Losses at the very end are in
// tcp_linux_test.cpp.
TEST(Tcp, repairs_losses_without_a_timeout) {
  for (const LossCase& each : {LossCase{{5}, 1}, {{5, 6, 7, 20, 22}, 5}, {{36}, 1}, {{3, 5, 40}, 3}}) {
    SCOPED_TRACE(testing::PrintToString(each.lost));
    Pair pair({.pacing = false, .initial_window = 40});
    pair.client.to_send = 40 * kMss;
    pair.client.shuts_down = false;
    pair.lose_data(each.lost);
    pair.open();
    pair.run(kTimeZero + 400us);
    EXPECT_EQ(pair.server.received, pair.client.to_send);
    EXPECT_EQ(pair.client.connection->counters().resent, each.resent);
  }
}

TEST(Tcp, each_algorithm_reduces_by_its_own_factor) {
  for (const auto& [algorithm, threshold] : {std::pair(CongestionControl::kReno, 50),
                                             {CongestionControl::kCubic, 70},
                                             {CongestionControl::kDctcp, 50}}) {
    Pair pair({.congestion = algorithm, .pacing = false, .initial_window = 100});
    pair.client.to_send = 40 * kMss;
    pair.lose_data({0});
    pair.open();
    pair.run();
    pair.expect_all_delivered();
    EXPECT_EQ(pair.client.connection->congestion().threshold(), threshold);
  }
}

TEST(Tcp, learns_to_tolerate_reordering) {
  Pair pair;
  pair.weather = {.jitter = 8us, .reorders = 500};
  pair.client.to_send = 20'000'000;
  pair.open();
  pair.run();
  pair.expect_all_delivered();
  EXPECT_LT(pair.client.connection->counters().resent, 100);
  EXPECT_LT(pair.log.back().last_bit, kTimeZero + 2500us);
}

TEST(Tcp, undoes_a_needless_timeout) {
  Pair pair({.tail_probes = false, .initial_window = 50});
  pair.client.to_send = 50 * kMss;
  pair.client.shuts_down = false;
  pair.open();
  pair.run(kTimeZero + 15us);
  pair.weather.latency = 1500us;
  pair.run(kTimeZero + 1400us);
  EXPECT_EQ(pair.client.connection->congestion().window(), 1);
  pair.weather.latency = 10us;
  pair.run();
  EXPECT_GE(pair.client.connection->congestion().window(), 50);
  EXPECT_LE(pair.client.connection->counters().resent, 2);
}

TEST(Tcp, a_marked_window_is_reduced_without_loss) {
  for (const bool ecn : {true, false}) {
    Pair pair({.congestion = CongestionControl::kReno, .ecn = ecn});
    pair.weather.marks = 10;
    pair.client.to_send = 5'000'000;
    pair.open();
    pair.run();
    pair.expect_all_delivered();
    EXPECT_EQ(pair.client.connection->congestion().threshold() < 40, ecn);
    EXPECT_EQ(pair.client.connection->counters().resent, 0);
  }
}

TEST(Tcp, dctcp_echoes_exactly_the_marked_segments) {
  Pair pair({.congestion = CongestionControl::kDctcp});
  uint32_t marked = 0;
  pair.lets_through = [&](Sent& sent) {
    if (segment_of(sent.bytes).payload_bytes != 0 && pair.forward.below(5) == 0) {
      header_at<IpHeader>(sent.bytes.data()).tos |= kEcnCongested;
      ++marked;
    }
    return true;
  };
  pair.client.to_send = 2000 * kMss;
  pair.open();
  pair.run();
  EXPECT_EQ(pair.client.connection->counters().delivered_marked, marked);
}

TEST(Tcp, a_closed_window_is_probed_until_it_opens) {
  Pair pair;
  pair.server.options.receive_bytes_max = 20'000;
  pair.server.reads = false;
  pair.client.to_send = 100'000;
  pair.open();
  pair.run(kTimeZero + 2000s);
  EXPECT_NEAR(pair.server.connection->received().readable_bytes(), 20'000, kMss);
  pair.weather.loss = 1000;  // of the window update
  pair.server.reads = true;
  pair.server.wake();
  pair.run(kTimeZero + 2001s);
  pair.weather.loss = 0;
  pair.run();
  pair.expect_all_delivered();
}

TEST(Tcp, nagle_allows_one_small_segment_at_a_time) {
  for (const bool no_delay : {false, true}) {
    Pair pair;
    pair.client.options.no_delay = no_delay;
    pair.client.to_send = 80;
    pair.client.write_bytes_max = 10;
    pair.client.shuts_down = false;
    pair.open();
    pair.run();
    EXPECT_EQ(pair.server.connection->counters().data_segments_in, no_delay ? 8 : 2);
  }
}

TEST(Tcp, the_pacing_rate_is_a_ceiling) {
  Pair pair;
  pair.client.options.pacing_bytes_per_second = 100'000'000;
  pair.client.to_send = 10'000'000;
  pair.open();
  pair.run();
  EXPECT_NEAR(to_ns(pair.log.back().last_bit), 100e6, 0.1e6);
}

TEST(Tcp, keep_alive_keeps_a_live_peer_and_gives_up_a_dead_one) {
  Pair pair;
  pair.client.options.keep_alive = true;
  pair.client.options.keep_alive_idle_s = 10;
  pair.client.options.keep_alive_interval_s = 2;
  pair.client.options.keep_alive_probes = 3;
  pair.client.shuts_down = pair.server.shuts_down = false;
  pair.open();
  pair.run(kTimeZero + 95s);
  EXPECT_EQ(pair.log.size(), 2 + 9);
  pair.weather.loss = 1000;
  pair.run();
  EXPECT_EQ(pair.client.connection->take_error(), ETIMEDOUT);
  EXPECT_EQ(pair.client.now().time_since_epoch() / 1s, 90 + 10 + 3 * 2);
}

TEST(Tcp, gives_up_as_late_as_linux_does_or_as_the_program_says) {
  for (const auto& [user_timeout_ms, seconds] : {std::pair(0, 127), {3000, 3}}) {
    Pair pair;
    pair.client.options.user_timeout_ms = user_timeout_ms;
    pair.weather.loss = 1000;
    pair.open();
    pair.run();
    EXPECT_EQ(pair.client.connection->take_error(), ETIMEDOUT);
    EXPECT_EQ(pair.client.now().time_since_epoch() / 1s, seconds);
  }
}

TEST(Tcp, a_closed_port_refuses_and_logs_the_drop) {
  Pair pair;
  ASSERT_EQ(pair.client.connect(1), 0);
  pair.run();
  EXPECT_EQ(pair.client.connection->take_error(), ECONNREFUSED);
  ASSERT_EQ(pair.server.drops.size(), 1);
  EXPECT_EQ(pair.server.drops[0].reason, DropReason::kPortClosed);
}

}  // namespace
}  // namespace slowlight::netstack::testing_net
