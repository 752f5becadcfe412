#include "freestanding/packed_page.hpp"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace slowlight::packed_page {
namespace {

using Page = std::array<uint64_t, kWords>;

// Checks that it comes back.
size_t packed_bytes(Page& page) {
  std::array<uint8_t, kBytesMax> bytes{};
  const size_t count = pack(page, bytes.data()) - bytes.data();
  const Page original = std::exchange(page, {});
  unpack(bytes.data(), page);
  EXPECT_EQ(page, original);
  return count;
}

TEST(PackedPage, any_words_come_back_within_the_bound) {
  std::mt19937_64 draw(1);
  Page page{};
  EXPECT_EQ(packed_bytes(page), 128);
  for (int round = 0; round < 2000; ++round) {
    const uint64_t kinds = 1 + draw() % 40;
    for (uint64_t& word : page) {
      const uint64_t small = draw() >> draw() % 64;
      const uint64_t choices[] = {draw(), small, -small, reinterpret_cast<uint64_t>(&word) - small % 9,
                                  1ULL << 63};
      const uint64_t kind = draw() % kinds;
      word = kind < std::size(choices) ? choices[kind] : 0;
    }
    EXPECT_LE(packed_bytes(page), kBytesMax);
  }
}

TEST(PackedPage, a_table_of_empty_lists_shrinks_eightfold) {
  Page page{};
  for (size_t at = 2; at + 1 < kWords; at += 7)
    page[at] = page[at + 1] = reinterpret_cast<uint64_t>(&page[at]);
  EXPECT_LT(packed_bytes(page), sizeof page / 8);
}

}  // namespace
}  // namespace slowlight::packed_page
