#include "fabric/tcp_streams.hpp"

#include <gtest/gtest.h>

#include <set>

#include "base/codec.hpp"
#include "base/random.hpp"
#include "contract/headers.hpp"

namespace slowlight {
namespace {

TEST(TcpStreams, each_byte_counts_once_in_any_order_and_across_the_wrap_of_sequence_numbers) {
  constexpr uint32_t kSyn = UINT32_MAX - 500;
  Random random(1);
  for (int round = 0; round < 50; ++round) {
    TcpStreams streams;
    streams.add(7, kSyn, contract::TcpHeader::kSyn, 0);
    std::set<uint32_t> seen;
    for (int segment = 0; segment < 100; ++segment) {
      const uint32_t from = random.below(1000), bytes = random.below(40);
      const size_t before = seen.size();
      for (uint32_t at = from; at < from + bytes; ++at) seen.insert(at);
      ASSERT_EQ(streams.add(7, kSyn + 1 + from, 0, bytes), seen.size() - before);
      streams = decode<TcpStreams>(encode(streams));
    }
  }
}

TEST(TcpStreams, a_stream_may_be_longer_than_sequence_numbers_count) {
  TcpStreams streams;
  streams.add(7, 0, contract::TcpHeader::kSyn, 0);
  for (uint64_t at = 1; at < 10'000'000'000; at += 60'000) ASSERT_EQ(streams.add(7, at, 0, 60'000), 60'000);
}

TEST(TcpStreams, a_stream_is_forgotten_once_all_of_it_has_come) {
  TcpStreams streams;
  streams.add(7, 0, contract::TcpHeader::kSyn, 0);
  EXPECT_EQ(streams.add(7, 101, contract::TcpHeader::kFin, 100), 100);
  EXPECT_EQ(streams.add(7, 0, contract::TcpHeader::kSyn, 0), 0);
  EXPECT_EQ(streams.add(7, 1, 0, 150), 100);
  EXPECT_EQ(encode(streams).size(), encode(TcpStreams()).size() + sizeof(uint64_t));  // its mark
  EXPECT_EQ(streams.add(7, 1, 0, 100), 0);
}

TEST(TcpStreams, a_late_copy_of_its_syn_does_not_begin_a_stream_again) {
  TcpStreams streams;
  const auto play = [&](uint32_t syn) {
    streams.add(7, syn, contract::TcpHeader::kSyn, 0);
    return streams.add(7, syn + 1, contract::TcpHeader::kFin, 100);
  };
  for (uint32_t syn = 1000; syn < 5000; ++syn) {
    ASSERT_EQ(play(syn), 100);
    ASSERT_EQ(play(syn), 0);
    ASSERT_EQ(play(std::max(syn - 500, 1000U)), 0);
  }
  EXPECT_LT(encode(streams).size(), 9000);
}

}  // namespace
}  // namespace slowlight
