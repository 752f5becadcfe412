// Reads one of the output folder's tables, a row at a time, so that a trace of any size fits in memory.
#pragma once

#include <zstd.h>

#include <cstdint>
#include <cstring>
#include <fstream>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.hpp"
#include "base/file.hpp"

namespace slowlight {

// A table is malformed, or records something that cannot be true.
class BadRecord : public Error {
 public:
  using Error::Error;
};

class TableReader {
 public:
  // Plain or, by its name, Zstandard. Its first columns must be those of `header`.
  TableReader(const Path& path, std::string_view header);

  // Some rows from the middle of the table `name`. They outlive the reader.
  TableReader(std::string name, std::string_view rows, size_t columns, uint64_t rows_before);

  TableReader(TableReader&&) = delete;

  // False at the end.
  bool next();

  std::string_view line() const { return {starts_[0], starts_[columns_] - 1}; }
  [[gnu::always_inline]] std::string_view text(size_t column) const {
    return {starts_[column], starts_[column + 1] - 1};
  }

  // A run may have thousands of millions, so up to 16 plain digits are read eight at a time.
  [[gnu::always_inline]] int64_t integer(size_t column) const {
    const std::string_view cell = text(column);
    uint64_t strays = 0;
    if (cell.size() - 1 < 8 && unread_.end() - cell.begin() >= 8) {
      if (const int64_t value = digits(cell.data(), cell.size(), strays); strays == 0) return value;
    } else if (cell.size() - 9 < 8) {
      const int64_t value =
          digits(cell.data(), cell.size() - 8, strays) * 100'000'000 + digits(cell.end() - 8, 8, strays);
      if (strays == 0) return value;
    }
    return any_integer(cell);
  }

  uint64_t hex(size_t column) const;
  double real(size_t column) const;

  // Throws a BadRecord that names this row.
  template <class... Args>
  [[gnu::always_inline]] void expect(bool condition, fmt::format_string<Args...> format,
                                     Args&&... args) const {
    if (!condition) [[unlikely]]
      fail(format, fmt::make_format_args(args...));
  }

 private:
  // Reads eight bytes, of which the first `count` should be digits. Otherwise it sets a bit of `strays`.
  [[gnu::always_inline]] static int64_t digits(const char* first, size_t count, uint64_t& strays) {
    uint64_t word = 0;
    std::memcpy(&word, first, sizeof word);
    word = (word ^ 0x3030303030303030) << (64 - 8 * count);
    strays |= (word | (word + 0x7676767676767676)) & 0x8080808080808080;
    word = (word * (10 << 8 | 1) >> 8) & 0x00ff00ff00ff00ff;
    word = (word * (100 << 16 | 1) >> 16) & 0x0000ffff0000ffff;
    return static_cast<int64_t>(word * (uint64_t{10'000} << 32 | 1) >> 32);
  }

  [[noreturn]] void fail(fmt::string_view format, fmt::format_args arguments) const;
  bool refill();
  size_t cut_row();
  int64_t any_integer(std::string_view cell) const;
  template <class Number>
  Number number(std::string_view cell, auto... options) const;

  std::string name_;
  std::ifstream file_;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> zstd_;  // null for a plain file
  bool inside_frame_ = false;
  std::string buffer_;
  std::string_view unread_;          // the end of buffer_, or of the rows that were given
  std::vector<const char*> starts_;  // of the row's cells, and then of the next row
  size_t columns_ = 0;
  uint64_t row_ = 0;
};

}  // namespace slowlight
