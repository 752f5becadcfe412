// Messages of any size over a Channel's bounded frames. Each frame starts with one byte that says whether
// more of the message follows. So a long message shows that its sender is alive while it is still arriving,
// and is encrypted a piece at a time.
#pragma once

#include <optional>
#include <utility>

#include "transport/channel.hpp"

namespace slowlight::transport {

inline constexpr size_t kPieceBytes = 256 << 10;
inline constexpr size_t kFrameBytesMax = kPieceBytes + 1;

// Takes the next frame's worth from the front of `rest`.
inline Bytes take_frame(ByteView& rest) {
  const ByteView piece = rest.substr(0, kPieceBytes);
  rest.remove_prefix(piece.size());
  return Bytes(1, rest.empty() ? '\0' : '\1').append(piece);
}

class Reassembler {
 public:
  explicit Reassembler(size_t message_bytes_max) : message_bytes_max_(message_bytes_max) {}

  // Returns the message that this frame completes. Throws WireError.
  std::optional<Bytes> add(ByteView frame) {
    if (frame.empty() || message_.size() + frame.size() - 1 > message_bytes_max_) {
      throw WireError("a message is malformed, or longer than {} bytes", message_bytes_max_);
    }
    message_ += frame.substr(1);
    if (frame[0] != '\0') return std::nullopt;
    return std::exchange(message_, {});
  }

 private:
  size_t message_bytes_max_;
  Bytes message_;
};

}  // namespace slowlight::transport
