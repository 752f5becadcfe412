#include "base/table_reader.hpp"

#include <emmintrin.h>

#include <array>
#include <bit>
#include <charconv>

namespace slowlight {
namespace {

// Cells are too short for memchr to pay, and a test of each byte is guessed wrong once a cell.
void for_each_comma(std::string_view line, auto&& visit) {
  constexpr size_t kStep = sizeof(__m128i);
  for (; line.size() >= kStep; line.remove_prefix(kStep)) {
    const __m128i bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(line.data()));
    for (uint32_t found = _mm_movemask_epi8(_mm_cmpeq_epi8(bytes, _mm_set1_epi8(','))); found != 0;
         found &= found - 1)
      visit(line.data() + std::countr_zero(found));
  }
  for (const char& c : line) {
    if (c == ',') visit(&c);
  }
}

}  // namespace

TableReader::TableReader(const Path& path, std::string_view header)
    : name_(path.filename()),
      file_(path, std::ios::binary),
      zstd_(path.extension() == ".zst" ? ZSTD_createDCtx() : nullptr, ZSTD_freeDCtx) {
  if (!file_) throw BadRecord("{} is missing", path.string());
  const bool has_header = next();
  expect(has_header && line_.starts_with(header), "the header should be {}", header);
  columns_ = cells_.size();
}

TableReader::TableReader(std::string name, std::string_view rows, size_t columns, uint64_t rows_before)
    : name_(std::move(name)),
      zstd_(nullptr, ZSTD_freeDCtx),
      unread_(rows),
      columns_(columns),
      row_(rows_before) {}

bool TableReader::refill() {
  if (!file_.is_open()) return false;
  buffer_.erase(0, buffer_.size() - unread_.size());
  std::array<char, 65536> block;
  const size_t size = file_.read(block.data(), block.size()).gcount();
  if (!zstd_) buffer_.append(block.data(), size);
  for (ZSTD_inBuffer in{block.data(), size, 0}; zstd_ && in.pos < in.size;) {
    std::array<char, 131072> plain;
    ZSTD_outBuffer out{plain.data(), plain.size(), 0};
    const size_t result = ZSTD_decompressStream(zstd_.get(), &out, &in);
    expect(!ZSTD_isError(result), "the file is damaged: {}", ZSTD_getErrorName(result));
    inside_frame_ = result != 0;
    buffer_.append(plain.data(), out.pos);
  }
  unread_ = buffer_;
  return size > 0;
}

bool TableReader::next() {
  size_t end = 0;
  while ((end = unread_.find('\n')) == std::string::npos) {
    if (refill()) continue;
    expect(unread_.empty() && !inside_frame_, "the file is cut short");
    return false;
  }
  ++row_;
  line_ = unread_.substr(0, end);
  unread_.remove_prefix(end + 1);
  cells_.clear();
  const char* cell = line_.data();
  for_each_comma(line_,
                 [&](const char* comma) { cells_.emplace_back(std::exchange(cell, comma + 1), comma); });
  cells_.emplace_back(cell, line_.end());
  expect(columns_ == 0 || cells_.size() == columns_, "the row should have {} cells", columns_);
  return true;
}

template <class Number>
Number TableReader::number(size_t column, auto... options) const {
  const std::string_view cell = cells_[column];
  Number value{};
  const auto [end, error] = std::from_chars(cell.begin(), cell.end(), value, options...);
  expect(error == std::errc() && end == cell.end(), "'{}' should be a number", cell);
  return value;
}

// std::from_chars looks out for overflow at each digit.
int64_t TableReader::integer(size_t column) const {
  const std::string_view cell = cells_[column];
  uint64_t value = 0;
  bool is_plain = cell.size() - 1 < std::numeric_limits<int64_t>::digits10;
  for (const char letter : cell) {
    const auto digit = static_cast<uint8_t>(letter - '0');
    is_plain &= digit < 10;
    value = value * 10 + digit;
  }
  return is_plain ? static_cast<int64_t>(value) : number<int64_t>(column);
}

uint64_t TableReader::hex(size_t column) const { return number<uint64_t>(column, 16); }
double TableReader::real(size_t column) const { return number<double>(column); }

}  // namespace slowlight
