#include <gtest/gtest.h>

#include <map>
#include <span>

#include "base/random.hpp"
#include "nic/waiting_bytes.hpp"

namespace slowlight::nic {
namespace {

constexpr uint16_t kMeteredBytes = 1212;  // 100 ns at 100 Gb/s

class Goodput : public testing::Test {
 protected:
  using Table = std::map<std::pair<VirtualTime, uint16_t>, uint64_t>;  // by interval and source port

  GoodputMeter& start(const contract::GoodputWatch& watch) {
    port_ = std::make_unique<contract::Port>();
    port_->config = {
        .host_count = 1, .mtu = 1500, .goodput_watch = watch, .link_rates = {Rate{100'000'000'000}}};
    table_.clear();
    return meter_.emplace(*port_, arena_, [] { table(); });
  }

  static const Table& table() {
    for (const contract::Receipt& each : std::span(port_->receipts, std::exchange(port_->receipt_count, 0)))
      table_[{each.start, each.flow.source_port}] += each.bytes;
    return table_;
  }

  static Bearer packet_at(Duration time, uint16_t port, uint8_t protocol = contract::kProtocolTcp) {
    return {{.time = kTimeZero + time, .bytes = kMeteredBytes}, protocol, port};
  }

  static inline std::unique_ptr<contract::Port> port_;
  static inline Table table_;
  alignas(4096) static inline char memory_[16 << 20];
  Arena arena_{memory_, sizeof memory_};
  std::optional<GoodputMeter> meter_;
};

TEST_F(Goodput, a_packet_counts_evenly_from_its_first_bit_to_its_last) {
  GoodputMeter& meter = start({{kTimeZero + 980ns, kTimeZero + 2us}, {.to = kTimeZero + 1990ns}, 1us});
  meter.count_stream(packet_at(1030ns, 1), 1000);
  meter.count_opaque(packet_at(2020ns, 2), 500);
  Bearer icmp = packet_at(1500ns, 0, contract::kProtocolIcmp);
  meter.count_opaque(icmp, 99);
  icmp.is_echo_reply = true;
  meter.count_opaque(icmp, 64);
  EXPECT_EQ(table(), (Table{{{kTimeZero, 1}, 700},
                            {{kTimeZero + 1us, 0}, 64},
                            {{kTimeZero + 1us, 1}, 300},
                            {{kTimeZero + 1us, 2}, 350}}));
  const contract::GoodputTotals& sums = port_->goodput;
  EXPECT_EQ(std::tuple(sums.stream_bytes, sums.opaque_bytes, sums.load_bytes),
            std::tuple(1000, 500, 500 + 400));
}

TEST_F(Goodput, an_arrival_is_for_those_that_can_take_it) {
  using enum contract::GoodputBasis;
  DatagramOwners owners(arena_);
  const auto basis_of = [&](uint8_t protocol, uint16_t port = 0) {
    return owners.basis_of({.destination_port = port, .protocol = protocol});
  };
  EXPECT_EQ(basis_of(contract::kProtocolTcp), kUnknown);
  owners.note_socket(0, true, DatagramOwners::kAnyProtocol);
  owners.note_reporter(0);
  EXPECT_EQ(basis_of(contract::kProtocolTcp), kAwaitsReport);
  for (const bool plays : {true, false}) {
    owners.note_socket(plays ? 0 : 1, plays, contract::kProtocolUdp);
    owners.take_port(7, plays);
  }
  EXPECT_EQ(basis_of(contract::kProtocolUdp, 7), kUnknown);
  owners.free_port(7, true);
  EXPECT_EQ(basis_of(contract::kProtocolUdp, 7), kStack);
}

TEST_F(Goodput, the_load_is_the_same_with_and_without_a_table) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    const auto load_with = [&](Duration interval) {
      Random random(seed);
      const VirtualTime from = time_from_ns(random.below(1000));
      GoodputMeter& meter = start({{from, from + random.below(1000) * 1ns}, {}, interval});
      for (int packet = 0; packet < 500; ++packet)
        meter.count_stream(packet_at((100 + random.below(2200)) * 1ns, 1), 1000);
      return port_->goodput.load_bytes;
    };
    EXPECT_EQ(load_with(0ns), load_with(30ns)) << seed;
  }
}

TEST_F(Goodput, a_waiting_byte_counts_for_its_first_packet_once_it_is_delivered) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Random random(seed);
    GoodputMeter& meter = start({.interval = 1us});
    WaitingBytes waiting;
    std::map<int64_t, uint16_t> first_packet;  // by position
    Table expected;
    int64_t delivered = 0;
    for (uint16_t packet = 0; packet < 200; ++packet) {
      const int64_t from = delivered + random.below(100), to = from + 1 + random.below(30);
      waiting.add(meter, packet_at(packet * 1us + 500ns, packet), from, to);
      for (int64_t position = from; position < to; ++position) first_packet.emplace(position, packet);
      if (random.below(3) == 0) waiting.deliver(meter, delivered += random.below(40));
      VirtualTime pending = kNever;
      for (const auto& [position, first] : first_packet) {
        if (position < delivered) ++expected[{kTimeZero + first * 1us, first}];
        if (position >= delivered) pending = std::min<VirtualTime>(pending, kTimeZero + first * 1us);
      }
      first_packet.erase(first_packet.begin(), first_packet.lower_bound(delivered));
      ASSERT_EQ(port_->goodput_pending_from, pending) << seed;
    }
    waiting.forget(meter);
    ASSERT_EQ(table(), expected) << seed;
    ASSERT_EQ(port_->goodput_pending_from, kNever) << seed;
  }
}

}  // namespace
}  // namespace slowlight::nic
