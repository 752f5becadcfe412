#include "base/frame_reader.hpp"

#include <algorithm>
#include <utility>

#include "base/compress.hpp"
#include "base/table_reader.hpp"

namespace slowlight {
namespace {

constexpr size_t kReadBytes = 1 << 20;
constexpr size_t kFrameBytesMax = 256 << 20;

}  // namespace

std::optional<Bytes> FrameReader::next() {
  while (true) {
    if (const size_t size = ZSTD_findFrameCompressedSize(unread_.data(), unread_.size());
        !unread_.empty() && !ZSTD_isError(size)) {
      has_begun_ = true;
      return Bytes(std::exchange(unread_, unread_.substr(size)).substr(0, size));
    }
    const size_t held = unread_.size();
    std::char_traits<char>::move(buffer_.data(), unread_.data(), held);
    buffer_.resize(std::max(buffer_.size(), held + kReadBytes));
    unread_ = ByteView(buffer_).substr(0, held + file_.read(&buffer_[held], kReadBytes).gcount());
    if (unread_.empty() && has_begun_) return std::nullopt;
    if (unread_.size() == held || held > kFrameBytesMax)
      throw BadRecord("{} is missing, damaged or cut short", name_);
  }
}

Bytes FrameReader::rows_of(ByteView frame, Bytes spare) const try {
  return decompress(frame, kFrameBytesMax, std::move(spare));
} catch (const Error& error) {
  throw BadRecord("{}: {}", name_, error.what());
}

}  // namespace slowlight
