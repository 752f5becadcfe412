#include "transport/dual_path.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"
#include "transport/long_wait.hpp"

namespace slowlight::transport {
namespace {

constexpr size_t kDatagramBytes = 1400;
constexpr PartitionId kThird = 2;

// One of two machines, or a third. What it sends waits until the test passes it on.
struct End {
  explicit End(PartitionId self, size_t room_bytes = 1 << 20)
      : self(self),
        peer(self == 0 ? 1 : 0),
        paths(self, 3, room_bytes,
              {[this](PartitionId to, const Frame& frame) {
                 (to == kThird ? for_third : stream).push_back(frame.bytes.substr(Channel::kHeaderBytes));
               },
               [this](PartitionId, std::span<const Bytes> sent) {
                 datagrams.insert(datagrams.end(), sent.begin(), sent.end());
               },
               [](PartitionId) { return kDatagramBytes; },
               [this](PartitionId from, ByteView content) {
                 EXPECT_EQ(from, peer);
                 read.emplace_back(content);
               }}) {
    paths.keeps_polling(true);
  }

  // Returns whether it went by datagrams.
  bool send(size_t bytes) {
    Bytes& content = sent.emplace_back();
    for (Random random(sent.size()); content.size() < bytes;)
      content.push_back(static_cast<char>(random.next()));
    return paths.send(peer, {Bytes(Frame::kRoomBytes, '\0') + content}, false);
  }

  void pass_to(End& other) {
    for (const Bytes& frame : std::exchange(other.self == kThird ? for_third : stream, {}))
      other.paths.on_stream_frame(self, frame);
    if (other.self == kThird) return;
    for (Bytes& datagram : std::exchange(datagrams, {}))
      other.paths.on_datagram(datagram, [](PartitionId) {});
  }

  PartitionId self, peer;
  DualPath paths;
  std::vector<Bytes> stream, datagrams, for_third, sent, read;
};

class DualPathTest : public testing::Test {
 protected:
  void settle() {
    for (int trip = 0; trip < 4; ++trip) {
      a.pass_to(b);
      b.pass_to(a);
    }
  }

  void find_the_path() {
    for (int frame = 0; frame < 20 && !a.send(10); ++frame) settle();
    settle();
  }

  // Afterwards `a` adds parity.
  void lose_a_frame() {
    find_the_path();
    ASSERT_TRUE(a.send(10));
    a.datagrams.clear();
    a.send(10);
    settle();
    ASSERT_EQ(b.read, a.sent);
  }

  End a{0}, b{1};
};

TEST_F(DualPathTest, without_losses_a_frame_takes_no_more_datagrams_than_its_bytes_need) {
  find_the_path();
  EXPECT_TRUE(a.send(3000));
  EXPECT_THAT(a.datagrams, testing::SizeIs(3));
  EXPECT_THAT(a.datagrams, testing::Each(testing::SizeIs(testing::Le(kDatagramBytes))));
  EXPECT_EQ(a.datagrams[0].find(a.sent.back().substr(0, 16)), Bytes::npos);
  a.pass_to(b);
  EXPECT_EQ(b.read, a.sent);
  EXPECT_THAT(b.datagrams, testing::IsEmpty());
}

TEST_F(DualPathTest, after_a_loss_any_one_datagram_of_a_frame_is_rebuilt_with_no_round_trip) {
  lose_a_frame();
  for (const size_t bytes : {1, 1300, 1400, 3999, 5000, 20'001}) {
    for (size_t lost = 0, count = 1; lost < count; ++lost) {
      ASSERT_TRUE(a.send(bytes));
      count = a.datagrams.size();
      a.datagrams.erase(a.datagrams.begin() + lost);
      a.pass_to(b);
      ASSERT_EQ(b.read.size(), a.sent.size()) << "datagram " << lost << " of " << bytes << " bytes";
      settle();
    }
  }
  EXPECT_EQ(b.read, a.sent);
}

TEST_F(DualPathTest, the_last_frame_is_repaired_by_a_long_wait) {
  find_the_path();
  ASSERT_TRUE(a.send(2000));
  a.datagrams.clear();
  a.paths.repair(Suspects::kAll);
  settle();
  EXPECT_EQ(b.read, a.sent);
}

TEST_F(DualPathTest, a_slow_peer_is_asked_nothing_until_the_wait_is_far_longer_than_usual) {
  find_the_path();
  ASSERT_TRUE(a.send(2000));
  a.datagrams.clear();
  const auto usual = std::chrono::milliseconds(60);
  LongWait wait(usual);
  while (wait.due() < 8 * usual) wait.tend(wait.due(), a.paths);
  EXPECT_THAT(a.datagrams, testing::IsEmpty());
  EXPECT_THAT(a.stream, testing::IsEmpty());
  for (; wait.due() < 12 * usual; settle()) wait.tend(wait.due(), a.paths);
  EXPECT_EQ(b.read, a.sent);
}

TEST_F(DualPathTest, a_path_that_has_lost_datagrams_is_repaired_early) {
  lose_a_frame();
  ASSERT_TRUE(a.send(2000));
  a.datagrams.clear();
  const auto usual = std::chrono::milliseconds(10);
  LongWait wait(usual);
  EXPECT_LT(wait.due(), 3 * usual);
  wait.tend(wait.due(), a.paths);
  settle();
  EXPECT_EQ(b.read, a.sent);
}

TEST_F(DualPathTest, a_large_frame_takes_the_stream_and_is_not_overtaken) {
  find_the_path();
  EXPECT_FALSE(a.send(100'000));
  EXPECT_TRUE(a.send(10));
  std::vector<Bytes> slow = std::exchange(a.stream, {});
  a.pass_to(b);
  a.stream = std::move(slow);
  a.pass_to(b);
  EXPECT_EQ(b.read, a.sent);
}

TEST_F(DualPathTest, the_stream_takes_over_while_datagrams_are_blocked) {
  find_the_path();
  ASSERT_TRUE(a.send(10));
  a.paths.fall_back();
  size_t tries = 0;
  for (int frame = 0; frame < 1000; ++frame) {
    tries += std::exchange(a.datagrams, {}).size();
    settle();
    ASSERT_FALSE(a.send(10));
  }
  EXPECT_LT(tries, 15U);
  for (int frame = 0; frame < 5000 && !a.send(10); ++frame) settle();
  EXPECT_TRUE(a.send(10));
  settle();
  EXPECT_EQ(b.read, a.sent);
}

TEST_F(DualPathTest, frames_pass_a_third_machine_for_as_long_as_their_own_path_is_held_up) {
  End third(kThird);
  find_the_path();
  for (int stall = 0; stall < 30; ++stall) {
    ASSERT_TRUE(a.send(3000));
    b.paths.miss(0, kThird);
    b.pass_to(a);
    for (int frame = 0; frame < 5; ++frame) {
      ASSERT_TRUE(a.send(10));
      a.pass_to(third);
      third.pass_to(b);
      ASSERT_EQ(b.read, a.sent);
    }
    const auto acknowledge = [&] {
      settle();
      b.send(10);
      settle();
    };
    acknowledge();
    ASSERT_TRUE(a.send(10));
    ASSERT_THAT(a.for_third, testing::IsEmpty());
    acknowledge();
  }
  EXPECT_EQ(b.read, a.sent);
  EXPECT_THAT(third.read, testing::IsEmpty());
}

TEST_F(DualPathTest, a_missed_frame_goes_again_as_datagrams_too_where_they_get_lost) {
  lose_a_frame();
  ASSERT_TRUE(a.send(10));
  a.datagrams.clear();
  b.paths.miss(0, kThird);
  b.pass_to(a);
  a.pass_to(b);
  EXPECT_EQ(b.read, a.sent);
}

TEST_F(DualPathTest, a_path_that_loses_long_datagrams_is_never_trusted) {
  for (int frame = 0; frame < 100; ++frame) {
    ASSERT_FALSE(a.send(10));
    for (End* end : {&a, &b}) {
      std::erase_if(end->datagrams, [](const Bytes& datagram) { return datagram.size() > 576; });
      end->pass_to(end == &a ? b : a);
    }
  }
  EXPECT_EQ(b.read, a.sent);
}

TEST_F(DualPathTest, what_is_sent_and_lost_late_in_a_wait_arrives_within_it) {
  find_the_path();
  LongWait wait({});
  for (; wait.due() < std::chrono::seconds(5); settle()) wait.tend(wait.due(), a.paths);
  ASSERT_TRUE(a.send(10));
  for (const auto end = wait.due() + 2 * LongWait::kTurn; wait.due() < end; settle()) {
    wait.tend(wait.due(), a.paths);
    a.datagrams.clear();
  }
  EXPECT_EQ(b.read, a.sent);
}

TEST_F(DualPathTest, a_peer_that_does_not_read_is_sent_no_more_datagrams_than_it_has_room_for) {
  find_the_path();
  size_t bytes = 0;
  for (int frame = 0; frame < 1000; ++frame) bytes += a.send(5000) ? 5000 : 0;
  EXPECT_LE(bytes, 1U << 20);
  settle();
  EXPECT_EQ(b.read, a.sent);
  EXPECT_TRUE(a.send(5000));
}

TEST_F(DualPathTest, damaged_and_repeated_datagrams_are_ignored) {
  find_the_path();
  ASSERT_TRUE(a.send(100));
  const Bytes whole = std::exchange(a.datagrams, {}).at(0);
  for (size_t at = 0; at < whole.size(); ++at) {
    a.datagrams.push_back(whole.substr(0, at));
    a.datagrams.emplace_back(whole)[at] ^= 1;
  }
  a.pass_to(b);
  EXPECT_EQ(b.read.size() + 1, a.sent.size());
  a.datagrams = {whole, whole};
  a.pass_to(b);
  EXPECT_EQ(b.read, a.sent);
}

TEST_F(DualPathTest, a_peer_without_a_datagram_socket_gets_all_by_stream) {
  End plain(1, 0);
  for (int frame = 0; frame < 20; ++frame) {
    EXPECT_FALSE(a.send(10));
    a.pass_to(plain);
    plain.pass_to(a);
  }
  EXPECT_EQ(plain.read, a.sent);
}

}  // namespace
}  // namespace slowlight::transport
