// Records as columns of numbers, each number as its difference from a guess.
//
// A column is divided by its greatest common divisor, and its numbers' lowest bytes, their second bytes and
// so on lie apart. Each such plane is compressed by itself, and so gets a code of its own.
//
// The writer and the reader have the same calls, so one function describes a kind of record to both.
#pragma once

#include <algorithm>
#include <bit>
#include <memory>
#include <span>
#include <vector>

#include "base/codec.hpp"
#include "base/varint.hpp"

namespace slowlight {

// A field's bits, whatever its type.
template <class Field>
using BitsOf = std::tuple_element_t<std::bit_width(sizeof(Field)) - 1,
                                    std::tuple<uint8_t, uint16_t, uint32_t, uint64_t>>;

template <class Field>
constexpr uint64_t bits_of(Field field) {
  return std::bit_cast<BitsOf<Field>>(field);
}

// One block of rows, which stays in a core's cache. A row adds at most one number to each column.
class ColumnBlock {
 protected:
  static constexpr size_t kRowsMax = 1 << 15;

  struct Column {
    uint64_t *begin = nullptr, *next = nullptr, *end = nullptr;
  };

  void make_room(size_t columns, size_t rows);

  std::vector<Column> columns_;

 private:
  std::unique_ptr<uint64_t[]> numbers_;
};

class ColumnWriter : ColumnBlock {
 public:
  static constexpr bool kWrites = true;

  // Adds to `content`, and to `cuts` the places in it at which compression should start afresh.
  ColumnWriter(Bytes& content, std::vector<size_t>& cuts) : content_(content), cuts_(cuts) {}

  // Calls `row` with each index.
  template <class Record>
  void rows(const std::vector<Record>& records, size_t columns, const auto& row) {
    put_number(content_, records.size());
    make_room(columns, records.size());
    for (size_t index = 0; index < records.size();) {
      for (const size_t end = std::min(index + kRowsMax, records.size()); index < end; ++index) row(index);
      for (Column& column : columns_) write({column.begin, std::exchange(column.next, column.begin)});
    }
  }

  // Takes least room if the field is a little above `floor`.
  template <class Field>
  void above(size_t column, const Field& field, Field floor = {}) {
    *columns_[column].next++ = static_cast<BitsOf<Field>>(bits_of(field) - bits_of(floor));
  }

  // Likewise, on either side of `guess`.
  template <class Field>
  void near(size_t column, const Field& field, Field guess) {
    const int64_t step{static_cast<std::make_signed_t<BitsOf<Field>>>(bits_of(field) - bits_of(guess))};
    *columns_[column].next++ = bits_of(step) << 1 ^ bits_of(step >> 63);
  }

  // The field is known to equal `value`.
  template <class Field>
  void same(const Field& /*field*/, Field /*value*/) {}

 private:
  void write(std::span<uint64_t> numbers);

  Bytes& content_;
  std::vector<size_t>& cuts_;
};

// Its calls throw DecodeError.
class ColumnReader : ColumnBlock {
 public:
  static constexpr bool kWrites = false;

  explicit ColumnReader(ByteView content) : unread_(content) {}

  ByteView unread() const { return unread_; }

  template <class Record>
  void rows(std::vector<Record>& records, size_t columns, const auto& row) {
    const uint64_t count = number_up_to(unread_.size() * kRowsMax);
    make_room(columns, count);
    records.reserve(std::min<uint64_t>(count, unread_.size()));
    for (size_t index = 0; index < count;) {
      records.resize(std::min(index + kRowsMax, count));
      for (Column& column : columns_) read(column, records.size() - index);
      for (; index < records.size(); ++index) row(index);
    }
  }

  template <class Field>
  void above(size_t column, Field& field, Field floor = {}) {
    field = std::bit_cast<Field>(static_cast<BitsOf<Field>>(bits_of(floor) + take(column)));
  }

  template <class Field>
  void near(size_t column, Field& field, Field guess) {
    const uint64_t number = take(column);
    field = std::bit_cast<Field>(static_cast<BitsOf<Field>>(bits_of(guess) + (number >> 1 ^ -(number & 1))));
  }

  template <class Field>
  void same(Field& field, Field value) {
    field = value;
  }

 private:
  uint64_t take(size_t column) {
    if (columns_[column].next == columns_[column].end) throw DecodeError("a column ends early");
    return *columns_[column].next++;
  }
  const char* take_bytes(size_t count);
  uint64_t number_up_to(uint64_t most);
  void read(Column& column, size_t rows);

  ByteView unread_;
};

}  // namespace slowlight
