#include "base/table_reader.hpp"

#include <emmintrin.h>

#include <array>
#include <bit>
#include <charconv>

namespace slowlight {
namespace {

// Cells are too short for memchr to pay, and a test of each byte is guessed wrong once a cell. So a row is
// searched this many bytes at a time.
constexpr size_t kStepBytes = 64;

// Sets the bit of each of those bytes that is `letter`.
uint64_t places_of(char letter, const char* bytes) {
  uint64_t places = 0;
#pragma GCC unroll 4
  for (size_t at = 0; at < kStepBytes; at += sizeof(__m128i)) {
    const __m128i some = _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes + at));
    places |= static_cast<uint64_t>(_mm_movemask_epi8(_mm_cmpeq_epi8(some, _mm_set1_epi8(letter)))) << at;
  }
  return places;
}

}  // namespace

TableReader::TableReader(const Path& path, std::string_view header)
    : name_(path.filename()),
      file_(path, std::ios::binary),
      zstd_(path.extension() == ".zst" ? ZSTD_createDCtx() : nullptr, ZSTD_freeDCtx) {
  if (!file_) throw BadRecord("{} is missing", path.string());
  const bool has_header = next();
  expect(has_header && line().starts_with(header), "the header should be {}", header);
}

TableReader::TableReader(std::string name, std::string_view rows, size_t columns, uint64_t rows_before)
    : name_(std::move(name)),
      zstd_(nullptr, ZSTD_freeDCtx),
      unread_(rows),
      columns_(columns),
      row_(rows_before) {}

[[gnu::noinline]] bool TableReader::refill() {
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

void TableReader::fail(fmt::string_view format, fmt::format_args arguments) const {
  throw BadRecord("{}:{}: {}", name_, row_, fmt::vformat(format, arguments));
}

// Fills starts_, and returns the number of cells. That is 0 if the row has no end yet.
size_t TableReader::cut_row() {
  size_t cells = 0;
  std::array<char, kStepBytes> last;
  for (size_t done = 0; done < unread_.size(); done += kStepBytes) {
    if (starts_.size() < cells + kStepBytes + 2) starts_.resize(2 * (cells + kStepBytes));
    const char *from = &unread_[done], *bytes = from;
    if (unread_.size() - done < kStepBytes) {
      last.fill(0);
      unread_.copy(last.data(), last.size(), done);
      bytes = last.data();
    }
    const uint64_t ends = places_of('\n', bytes);
    const char** starts = starts_.data();
    for (uint64_t found = (places_of(',', bytes) | ends) & (ends ^ (ends - 1)); found != 0;
         found &= found - 1)
      starts[++cells] = from + std::countr_zero(found) + 1;
    if (ends == 0) continue;
    starts[0] = unread_.data();
    return cells;
  }
  return 0;
}

bool TableReader::next() {
  size_t cells = 0;
  while ((cells = cut_row()) == 0) {
    // A long row is not cut again for each piece of it.
    do {
      if (refill()) continue;
      expect(unread_.empty() && !inside_frame_, "the file is cut short");
      return false;
    } while (unread_.find('\n') == std::string::npos);
  }
  ++row_;
  unread_.remove_prefix(starts_[cells] - starts_[0]);
  if (columns_ == 0) columns_ = cells;
  expect(cells == columns_, "the row should have {} cells", columns_);
  return true;
}

template <class Number>
Number TableReader::number(std::string_view cell, auto... options) const {
  Number value{};
  const auto [end, error] = std::from_chars(cell.begin(), cell.end(), value, options...);
  expect(error == std::errc() && end == cell.end(), "'{}' should be a number", cell);
  return value;
}

int64_t TableReader::any_integer(std::string_view cell) const { return number<int64_t>(cell); }
uint64_t TableReader::hex(size_t column) const { return number<uint64_t>(text(column), 16); }
double TableReader::real(size_t column) const { return number<double>(text(column)); }

}  // namespace slowlight
