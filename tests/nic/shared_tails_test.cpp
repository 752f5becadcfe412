#include "nic/shared_tails.hpp"

#include <gtest/gtest.h>

#include <span>
#include <vector>

namespace slowlight {
namespace {

class Tails : public testing::Test {
 protected:
  contract::Port& make_port() {
    contract::Port& port = *reinterpret_cast<contract::Port*>(memory_.data());
    port.config.mtu = 1500;
    return port;
  }

  std::optional<uint32_t> find(uint32_t bytes = 1000) {
    tails_.distrust();
    return tails_.find(pool_, tail_.data(), bytes);
  }

  // Null if it is still not shared after so many tries.
  std::optional<uint32_t> insist() {
    for (int i = 0; i < 200; ++i) find();
    return find();
  }

  struct alignas(contract::Port) Line {
    char bytes[64];
  };
  std::vector<Line> memory_ = std::vector<Line>(contract::block::kNearBytes / sizeof(Line));
  contract::TransmitPool pool_{make_port()};
  nic::SharedTails tails_;
  std::vector<uint8_t> tail_ = std::vector<uint8_t>(1300, 7);
};

TEST_F(Tails, are_shared_from_the_second_time_at_any_length) {
  EXPECT_EQ(find(), std::nullopt);
  const std::optional<uint32_t> place = find();
  ASSERT_TRUE(place);
  EXPECT_EQ(find(600), place);
  EXPECT_EQ(find(1300), place);
  EXPECT_TRUE(std::ranges::equal(tail_, std::span(pool_.tail(place.value_or(0)), 1300)));
}

TEST_F(Tails, are_trusted_only_at_the_same_address_and_as_far_as_they_were_compared) {
  const std::optional<uint32_t> place = insist();
  tail_[1100] = 9;
  EXPECT_EQ(tails_.find(pool_, tail_.data(), 1200), place);
  EXPECT_EQ(pool_.tail(place.value_or(0))[1100], 9);
  std::vector other = tail_;
  ++other[700];
  EXPECT_EQ(tails_.find(pool_, other.data(), 1000), std::nullopt);
}

TEST_F(Tails, differ_by_any_one_byte) {
  for (size_t at = 0; at < 1000; ++at) {
    ASSERT_TRUE(insist());
    ++tail_[at];
    ASSERT_EQ(find(), std::nullopt) << at;
  }
}

TEST_F(Tails, stay_as_they_are_until_their_last_packet_is_released) {
  const uint32_t place = insist().value_or(0);
  const contract::TransmitPool::Buffer head =
      pool_.split(pool_.allocate(contract::PoolLayout::kSmallBytes), place);
  pool_.depart(make_port().nics[0], {kTimeZero, head, 1192});
  tail_[500] = 8;
  EXPECT_EQ(insist(), std::nullopt);
  EXPECT_EQ(pool_.tail(place)[500], 7);
  pool_.discard(head);
  EXPECT_EQ(insist(), place);
  EXPECT_EQ(pool_.tail(place)[500], 8);
}

}  // namespace
}  // namespace slowlight
