#include <gmock/gmock.h>

#include "rdma/testbed.hpp"

namespace slowlight::rdma {
namespace {

constexpr uint32_t kMessages = 200, kMessageBytes = 20'000, kPacketsOfMessage = 5;
constexpr Duration kAtLineRate = kMessages * Testbed::kRate.time_for(kMessageBytes);

void connect_unreliably(Testbed& bed) {
  bed.connect([](PairSettings& settings) { settings.is_unreliable = true; });
}

// Sends, writes and writes with an immediate in turn, each from its own place. Receives lie in the upper
// half.
void exchange_unreliably(Testbed& bed, uint32_t receives) {
  connect_unreliably(bed);
  bed[0].fill(1);
  bed[1].at(1us, [&bed, receives] {
    for (uint32_t i = 0; i < receives; ++i)
      bed[1].post(PostReceive{.id = i, .pair = Testbed::kPair},
                  at((kMessages + i) * kMessageBytes, kMessageBytes));
  });
  bed[0].at(2us, [&bed] {
    for (uint32_t i = 0; i < kMessages; ++i) {
      PostSend send = request(std::array{Verb::kSendImmediate, Verb::kWrite, Verb::kWriteImmediate}[i % 3],
                              i * kMessageBytes);
      send.immediate = i;
      bed[0].post(send, at(i * kMessageBytes, kMessageBytes));
    }
  });
  bed[1].at(20ms, [] {});
  bed.run();
}

void expect_whole_messages(Testbed& bed) {
  EXPECT_EQ(statuses_of(bed[0]), std::vector(kMessages, Status::kSuccess));
  EXPECT_EQ(bed[0].departures.size(), kMessages * kPacketsOfMessage);
  for (uint64_t next = 0; const Completion& done : bed[1].completions) {
    EXPECT_EQ(std::tuple(done.status, done.id, done.length),
              std::tuple(Status::kSuccess, next++, kMessageBytes));
    ASSERT_EQ(done.immediate % 3, done.verb == Verb::kWriteImmediate ? 2 : 0);
    const uint64_t place = done.verb == Verb::kWriteImmediate ? done.immediate : kMessages + done.id;
    EXPECT_TRUE(bed[1].memory.substr(place * kMessageBytes, kMessageBytes) ==
                bed[0].memory.substr(uint64_t{done.immediate} * kMessageBytes, kMessageBytes));
  }
}

TEST(Unreliable, messages_leave_back_to_back_and_nothing_comes_back) {
  for (const nic_transport* transport :
       {static_cast<const nic_transport*>(nullptr), &hpcc_transport, &swift_transport}) {
    Testbed bed({.transport = transport});
    exchange_unreliably(bed, kMessages);
    expect_whole_messages(bed);
    EXPECT_EQ(bed[1].completions.size(), 133);
    EXPECT_EQ(bed[1].goodput, kMessages * kMessageBytes);
    EXPECT_TRUE(bed[1].departures.empty());
    EXPECT_EQ(bed[0].departures[0].packet[28], 0x20);  // UC's "send first"
    EXPECT_LT(bed[0].departures.back().start - bed[0].departures[0].start, kAtLineRate * 103 / 100);
  }
}

TEST(Unreliable, loss_and_reordering_cost_whole_messages_whatever_the_horizons) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    Conditions conditions{.transport = seed % 2 ? nullptr : &swift_transport,
                          .seed = seed,
                          .loss_permille = 40,
                          .jitter = seed > 4 ? 100ns : 0ns};
    Testbed bed(conditions);
    exchange_unreliably(bed, kMessages);
    expect_whole_messages(bed);
    EXPECT_THAT(bed[1].completions.size(), testing::AllOf(testing::Gt(50), testing::Lt(125)));
    EXPECT_THAT(bed[1].drops,
                testing::AllOf(testing::SizeIs(testing::Gt(20)), testing::Each(DropReason::kDiscarded)));
    conditions.horizon_seed = seed;
    conditions.restores = true;
    conditions.takes_shortcuts = false;
    Testbed other(conditions);
    exchange_unreliably(other, kMessages);
    EXPECT_EQ(other.digest(), bed.digest());
  }
}

TEST(Unreliable, a_message_that_finds_no_receive_is_dropped) {
  Testbed bed;
  exchange_unreliably(bed, 3);
  expect_whole_messages(bed);
  EXPECT_EQ(bed[1].completions.size(), 3);
  EXPECT_EQ(std::ranges::count(bed[1].drops, DropReason::kSocketFull), 130);
}

TEST(Unreliable, marks_slow_it_under_dcqcn) {
  Testbed bed({.marking = {kTimeZero, kTimeZero + 100us}});
  exchange_unreliably(bed, kMessages);
  expect_whole_messages(bed);
  EXPECT_FALSE(bed[1].departures.empty());
  EXPECT_GT(bed[0].departures.back().start - bed[0].departures[0].start, kAtLineRate * 3 / 2);
}

}  // namespace
}  // namespace slowlight::rdma
