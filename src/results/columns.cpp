#include "results/columns.hpp"

#include <numeric>

namespace slowlight {
namespace {

// A shorter plane would not pay for a frame and a code.
constexpr size_t kOwnFrameBytesMin = 256;

// Divides them by it. It is 1 if all are zero.
uint64_t take_out_divisor(std::span<uint64_t> numbers) {
  uint64_t divisor = 0;
  for (const uint64_t number : numbers) {
    if (number == 0 || (divisor != 0 && number % divisor == 0)) continue;
    divisor = std::gcd(divisor, number);
    if (divisor == 1) break;
  }
  if (divisor <= 1) return 1;
  for (uint64_t& number : numbers) number /= divisor;
  return divisor;
}

}  // namespace

void ColumnBlock::make_room(size_t columns, size_t rows) {
  const size_t room =
      std::min(rows, kRowsMax) + 8;  // so that the columns fall into different sets of a cache
  numbers_ = std::make_unique_for_overwrite<uint64_t[]>(columns * room);
  columns_.resize(columns);
  for (size_t index = 0; index < columns; ++index)
    columns_[index].begin = columns_[index].next = &numbers_[index * room];
}

// Its length, its divisor, how many planes it has, and those.
void ColumnWriter::write(std::span<uint64_t> numbers) {
  put_number(content_, numbers.size());
  put_number(content_, take_out_divisor(numbers));
  const uint64_t all = std::reduce(numbers.begin(), numbers.end(), uint64_t{0}, std::bit_or{});
  const size_t planes = (std::bit_width(all) + 7) / 8;
  put_number(content_, planes);
  for (size_t plane = 0; plane < planes; ++plane) {
    const size_t start = content_.size();
    content_.resize(start + numbers.size());
    char* out = &content_[start];
    for (const uint64_t number : numbers) *out++ = static_cast<char>(number >> 8 * plane);
    if (numbers.size() < kOwnFrameBytesMin) continue;
    if (start - (cuts_.empty() ? 0 : cuts_.back()) >= kOwnFrameBytesMin) cuts_.push_back(start);
    cuts_.push_back(content_.size());
  }
}

const char* ColumnReader::take_bytes(size_t count) {
  if (count > unread_.size()) throw DecodeError("a column ends early");
  return std::exchange(unread_, unread_.substr(count)).data();
}

uint64_t ColumnReader::number_up_to(uint64_t most) {
  const auto number = take_varint([&] { return *take_bytes(1); });
  if (!number || *number > most) throw DecodeError("a column is malformed");
  return *number;
}

void ColumnReader::read(Column& column, size_t rows) {
  const std::span numbers(column.begin, number_up_to(rows));
  const uint64_t divisor = number_up_to(UINT64_MAX), planes = number_up_to(sizeof(uint64_t));
  std::ranges::fill(numbers, 0);
  for (size_t plane = 0; plane < planes; ++plane) {
    const char* in = take_bytes(numbers.size());
    for (uint64_t& number : numbers) number |= uint64_t{static_cast<uint8_t>(*in++)} << 8 * plane;
  }
  if (divisor != 1) {
    for (uint64_t& number : numbers) number *= divisor;
  }
  column.next = column.begin;
  column.end = column.begin + numbers.size();
}

}  // namespace slowlight
