// One end of an encrypted connection, as bytes in and bytes out. It performs no I/O, so the same code serves
// Asio, epoll and simulated networks.
//
// Each end sends a magic, its version and its build, and then frames: {length, length's check, content}. The
// first carry the flights of the Handshake. The rest are sealed with its keys and followed by a tag, so they
// cannot be read, replayed, reordered or cut. A stranger can make the listener hold one flight at most.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "transport/frame_key.hpp"
#include "transport/handshake.hpp"

namespace slowlight::transport {

// Covers this handshake and every message sent over a Channel.
inline constexpr uint32_t kWireVersion = 9;

// The other end is a stranger, has another version, build or token, or sent damaged bytes. Close the
// connection, after sending what take_output() still holds: that tells the other end why.
class WireError : public Error {
 public:
  using Error::Error;
};

class Channel {
 public:
  using Role = Handshake::Role;
  struct Build {
    uint64_t model = 0;
    uint64_t hash = 0;

    bool operator==(const Build&) const = default;
  };
  struct Options {
    size_t frame_bytes_max = 16 << 20;
    std::string context;  // Both ends must give the same: what the connection is for, its incarnation...
    Build build;          // Likewise, if it matters; but a difference is named.
  };

  Channel(Role role, const Token& token, Options options);

  // Both ends have proved that they hold the token.
  bool established() const { return in_.has_value(); }

  // Both ends call it between the same two frames.
  void set_frame_bytes_max(size_t bytes) { options_.frame_bytes_max = bytes; }

  // Queues one frame of at most frame_bytes_max. It may be called before the handshake has finished.
  void send(ByteView frame);

  // The same without a copy, once established and with no output waiting: `frame` starts with kHeaderBytes of
  // room, and becomes the bytes to write.
  static constexpr size_t kHeaderBytes = 8;
  void seal_in_place(Bytes& frame);

  // The bytes to write to the connection next. Look after construction, send() and next_frame().
  bool has_output() const { return !output_.empty(); }
  Bytes take_output() { return std::exchange(output_, {}); }

  // Read from the connection into input_space(), then say how many bytes came. Call next_frame() until it is
  // empty before reading more.
  std::span<char> input_space();
  void received(size_t bytes) { input_end_ += bytes; }

  // Swaps the memory that it reads into, unless that holds part of a frame.
  void trade_input(std::vector<char>& memory);

  // Advances the handshake, and returns the next whole frame, valid until more input. Throws WireError.
  std::optional<ByteView> next_frame();

 private:
  ByteView unread() const { return {input_.data() + input_begin_, input_end_ - input_begin_}; }
  void make_room(size_t bytes);
  void read_hello();
  std::optional<std::span<char>> take_frame(size_t content_bytes_max, size_t tag_bytes);
  void shake_hands(ByteView flight);
  void seal(ByteView frame);
  void seal_from(size_t start, Bytes& bytes);

  Role role_;
  Options options_;
  Key shared_key_;
  bool has_read_hello_ = false;
  std::optional<Handshake> handshake_;  // only while it lasts
  std::optional<FrameKey> out_, in_;

  std::vector<Bytes> early_frames_;  // queued before there was a key
  Bytes output_;

  std::vector<char> input_;
  size_t input_begin_ = 0;
  size_t input_end_ = 0;
  size_t input_wanted_ = 0;  // the size of the frame that is arriving
};

}  // namespace slowlight::transport
