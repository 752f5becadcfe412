#include "transport/channel.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "transport/compact.hpp"

namespace slowlight::transport {
namespace {

// The magic and the version after it keep their places in all versions, so that a mismatch can be named.
constexpr ByteView kMagic = "slowlght";

// The complement catches a damaged length at once, rather than after a wait for bytes that never come.
struct FrameHeader {
  uint32_t bytes;
  uint32_t complement;
};
static_assert(sizeof(FrameHeader) == Channel::kHeaderBytes);

FrameHeader header_for(size_t content_bytes) {
  const auto bytes = static_cast<uint32_t>(content_bytes);
  return {bytes, ~bytes};
}

constexpr size_t kReadBytesMin = 512;
constexpr size_t kReadBytesMax = 256 << 10;

}  // namespace

Channel::Channel(Role role, const Token& token, Options options)
    : role_(role), options_(std::move(options)), shared_key_(token.derive(options_.context)) {
  output_.append(kMagic).append(bytes_of(kWireVersion)).append(bytes_of(options_.build));
  if (role == Role::kDialer) shake_hands({});
}

void Channel::send(ByteView frame) {
  CHECK(frame.size() <= options_.frame_bytes_max);
  if (established()) {
    seal(frame);
  } else {
    early_frames_.emplace_back(frame);
  }
}

void Channel::seal(ByteView frame) {
  const size_t start = output_.size();
  if (output_.empty()) output_.reserve(kHeaderBytes + frame.size() + FrameKey::kTagBytes);
  seal_from(start, output_.append(kHeaderBytes, '\0').append(frame));
}

void Channel::seal_in_place(Bytes& frame) {
  CHECK(established() && output_.empty() && frame.size() - kHeaderBytes <= options_.frame_bytes_max);
  seal_from(0, frame);
}

void Channel::seal_from(size_t start, Bytes& bytes) {
  bytes_of(header_for(bytes.size() - start - kHeaderBytes)).copy(&bytes[start], kHeaderBytes);
  bytes.append(FrameKey::kTagBytes, '\0');
  out_->seal(std::span(bytes).subspan(start + kHeaderBytes));
}

void Channel::make_room(size_t bytes) {
  if (input_begin_ == input_end_) input_begin_ = input_end_ = 0;
  if (input_.size() - input_end_ >= bytes) return;
  std::copy(input_.begin() + input_begin_, input_.begin() + input_end_, input_.begin());
  input_end_ -= std::exchange(input_begin_, 0);
  if (input_.size() - input_end_ < bytes) input_.resize(input_end_ + bytes);
}

std::span<char> Channel::input_space() {
  // The buffer doubles each time that reads fill it, so a quiet connection stays small.
  if (established() && input_end_ == input_.size() && input_.size() < kReadBytesMax)
    input_.resize(2 * input_.size());
  make_room(std::max(kReadBytesMin, input_wanted_ - std::min(input_wanted_, unread().size())));
  return {input_.data() + input_end_, input_.size() - input_end_};
}

void Channel::trade_input(std::vector<char>& memory) {
  if (!unread().empty()) return;
  input_.swap(memory);
  input_begin_ = input_end_ = 0;
}

void Channel::read_hello() {
  const ByteView bytes = unread();
  if (!kMagic.starts_with(bytes.substr(0, kMagic.size()))) throw WireError("the other end is not slowlight");
  if (bytes.size() < kMagic.size() + sizeof kWireVersion) return;
  const auto version = CompactReader(bytes.substr(kMagic.size())).fixed<uint32_t>();
  if (version != kWireVersion) {
    throw WireError(
        "the other end speaks wire version {}, and this one {}. Use the same slowlight file on every "
        "machine.",
        version, kWireVersion);
  }
  const ByteView rest = bytes.substr(kMagic.size() + sizeof kWireVersion);
  if (rest.size() < sizeof(Build)) return;
  if (const auto build = CompactReader(rest).fixed<Build>(); build != options_.build) {
    throw WireError(
        "the other end is build {:016x} of model {}, and this one build {:016x} of model {}. Use the same "
        "slowlight file on every machine.",
        build.hash, build.model, options_.build.hash, options_.build.model);
  }
  input_begin_ += kMagic.size() + sizeof kWireVersion + sizeof(Build);
  has_read_hello_ = true;
}

void Channel::shake_hands(ByteView flight) {
  if (!handshake_) handshake_.emplace(role_, shared_key_);
  Bytes answer;
  const bool accepted = handshake_->advance(flight, answer);
  if (!answer.empty()) output_.append(bytes_of(header_for(answer.size()))).append(answer);
  if (!accepted) {
    throw WireError(
        "the two ends have different tokens. Give every machine the same SLOWLIGHT_TOKEN or --token-file.");
  }
  if (!handshake_->is_finished()) return;
  out_.emplace(handshake_->key_of(role_), FrameKey::Use::kSeal);
  in_.emplace(handshake_->key_of(role_ == Role::kDialer ? Role::kListener : Role::kDialer),
              FrameKey::Use::kOpen);
  handshake_.reset();
  for (const Bytes& frame : std::exchange(early_frames_, {})) seal(frame);
}

// The content and the tag, once both have come.
std::optional<std::span<char>> Channel::take_frame(size_t content_bytes_max, size_t tag_bytes) {
  if (unread().size() < sizeof(FrameHeader)) return std::nullopt;
  const auto header = CompactReader(unread()).fixed<FrameHeader>();
  if (header.bytes != ~header.complement) throw WireError("a frame's length was damaged on its way");
  if (header.bytes > content_bytes_max) {
    throw WireError("a frame of {} bytes is over the limit of {}", header.bytes, content_bytes_max);
  }
  input_wanted_ = sizeof header + header.bytes + tag_bytes;
  if (unread().size() < input_wanted_) return std::nullopt;
  const auto frame = std::span(input_).subspan(input_begin_ + sizeof header, header.bytes + tag_bytes);
  input_begin_ += std::exchange(input_wanted_, 0);
  return frame;
}

std::optional<ByteView> Channel::next_frame() {
  if (!has_read_hello_) read_hello();
  if (!has_read_hello_) return std::nullopt;
  while (!established()) {
    const auto flight = take_frame(Handshake::kFlightBytesMax, 0);
    if (!flight) return std::nullopt;
    shake_hands({flight->data(), flight->size()});
  }
  const auto frame = take_frame(options_.frame_bytes_max, FrameKey::kTagBytes);
  if (!frame) return std::nullopt;
  if (!in_->open(*frame)) throw WireError("a frame was damaged or forged on its way");
  return ByteView(frame->data(), frame->size() - FrameKey::kTagBytes);
}

}  // namespace slowlight::transport
