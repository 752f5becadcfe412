// The bundled guests' own reader of numbers, against the library's.
#include <gtest/gtest.h>

#include <charconv>

#include "base/random.hpp"
#include "common/rows.hpp"

namespace slowlight {
namespace {

template <class T>
void expect_read_as_by_the_library(std::string_view cell) {
  T plain = 0, quick = 0;
  const auto [stop, error] = std::from_chars(cell.begin(), cell.end(), plain);
  const bool is_number = error == std::errc{} && stop == cell.end();
  const std::string text = std::string(cell) + ",rest";
  std::string_view row = text;
  EXPECT_EQ(guest::take_number(row, quick), is_number) << cell;
  EXPECT_EQ(row, is_number ? "rest" : text);
  EXPECT_EQ(quick, is_number ? plain : 0) << cell;
}

TEST(GuestRows, numbers_of_up_to_19_digits_are_read_as_by_the_library) {
  Random random(1);
  for (int i = 0; i < 20'000 && !HasFailure(); ++i) {
    const uint64_t power = uint64_t{1} << random.below(64);
    std::string cell = std::to_string(i % 2 == 0 ? random.below(power) : power - 1 + random.below(3));
    if (i % 4 == 0) cell.insert(random.below(cell.size() + 1), 1, "-+ .x"[i / 4 % 5]);
    if (i % 100 == 0) cell.erase(random.below(2));
    expect_read_as_by_the_library<uint8_t>(cell);
    expect_read_as_by_the_library<uint32_t>(cell);
    expect_read_as_by_the_library<uint64_t>(cell);
    expect_read_as_by_the_library<int64_t>(cell);
  }
}

}  // namespace
}  // namespace slowlight
