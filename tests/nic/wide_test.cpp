#include "freestanding/wide.hpp"

#include <gtest/gtest.h>

#include <array>
#include <numeric>

#include "nic/shared_tails.hpp"

namespace slowlight::nic {
namespace {

struct alignas(64) Area : std::array<uint8_t, 512> {};

void expect_every_difference_to_be_found() {
  Area first{};
  Area second{};
  second.fill(1);
  for (uint32_t offset = 0; offset < 64; ++offset) {
    for (uint32_t bytes = 0; bytes < 300; ++bytes) {
      uint8_t* other = &second[1 + offset * 7 % 64];
      std::fill_n(other, bytes, 0);
      ASSERT_TRUE(are_equal(&first[offset], other, bytes)) << offset << " " << bytes;
      for (uint32_t at = 0; at < bytes; ++at) {
        other[at] = 1 << at % 8;
        ASSERT_FALSE(are_equal(&first[offset], other, bytes)) << offset << " " << bytes << " " << at;
        other[at] = 0;
      }
      std::fill_n(other, bytes, 1);
    }
  }
}

TEST(Wide, a_comparison_sees_every_byte_and_no_other_on_any_cpu) {
  expect_every_difference_to_be_found();
  const bool was_available = std::exchange(wide::is_available, false);
  expect_every_difference_to_be_found();
  wide::is_available = was_available;
}

void expect_exact_copies(auto copy) {
  Area from{};
  std::iota(from.begin(), from.end(), 1);
  for (uint32_t offset = 0; offset < 64; ++offset) {
    for (uint32_t bytes = wide::kBytesMin; bytes < 400; ++bytes) {
      Area to{};
      Area expected{};
      std::copy_n(&from[offset * 7 % 64], bytes, &expected[1 + offset]);
      copy(&to[1 + offset], &from[offset * 7 % 64], bytes);
      ASSERT_EQ(to, expected) << offset << " " << bytes;
    }
  }
}

TEST(Wide, copy_writes_every_byte_and_no_other) {
  if (!wide::has_halves && !wide::is_available) GTEST_SKIP() << "this CPU uses neither";
  if (wide::has_halves) expect_exact_copies(wide::copy_by_halves);
  if (wide::is_available) expect_exact_copies(wide::copy);
}

}  // namespace
}  // namespace slowlight::nic
