#include "base/table_reader.hpp"

#include <gtest/gtest.h>

#include <charconv>

#include "base/random.hpp"

namespace slowlight {
namespace {

std::optional<int64_t> integer_in(const std::string& cell, const std::string& next) try {
  const std::string text = cell + ',' + next + '\n';
  const std::vector<char> exact(text.begin(), text.end());  // so that a sanitizer sees a read beyond it
  TableReader row("t.csv", {exact.data(), exact.size()}, 2, 0);
  row.next();
  return row.integer(0);
} catch (const BadRecord&) {
  return std::nullopt;
}

TEST(TableReader, integer_agrees_with_the_library_at_every_length_and_for_every_stray_byte) {
  for (size_t length = 0; length <= 20; ++length) {
    for (size_t place = 0; place <= length; ++place) {
      for (int byte = 0; byte < 256; ++byte) {
        if (byte == ',' || byte == '\n') continue;
        std::string cell = std::string("91827364550918273645").substr(0, length);
        if (place < length) cell[place] = static_cast<char>(byte);
        int64_t value = 0;
        const auto [end, error] = std::from_chars(cell.data(), cell.data() + length, value);
        const bool is_number = error == std::errc() && end == cell.data() + length;
        for (const char* next : {"", "12345678"})
          ASSERT_EQ(integer_in(cell, next), is_number ? std::optional(value) : std::nullopt) << cell;
      }
    }
  }
}

TEST(TableReader, rows_of_any_width_are_cut_at_their_commas) {
  Random random(1);
  for (const size_t columns : {1, 2, 9, 64, 65, 300}) {
    std::vector<std::string> cells;
    std::string text;
    while (cells.size() < 50 * columns) {
      text += cells.emplace_back(random.below(2) * random.below(columns < 64 ? 130 : 2), 'x');
      text += cells.size() % columns == 0 ? '\n' : ',';
    }
    size_t count = 0;
    for (TableReader row("t.csv", text, columns, 0); row.next();) {
      for (size_t column = 0; column < columns; ++column) ASSERT_EQ(row.text(column), cells.at(count++));
    }
    EXPECT_EQ(count, cells.size());
    EXPECT_THROW(TableReader("t.csv", text, columns + 1, 0).next(), BadRecord);
  }
}

}  // namespace
}  // namespace slowlight
