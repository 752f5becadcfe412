#include "transport/datagram_link.hpp"

#include <algorithm>

#include "base/lab.hpp"
#include "transport/compact.hpp"

namespace slowlight::transport {
namespace {

// Without losses, a stream sends a larger frame more cheaply, unless that fits one datagram.
constexpr size_t kLosslessBytesMax = 24 << 10, kLossyBytesMax = 128 << 10;

constexpr size_t kPaddingBytesMax = 9000;  // only loopback has longer packets

constexpr size_t kAnswerEvery = 16;  // frames, from a peer that sends none of its own
constexpr uint64_t kPauseMin = 4, kPauseMax = 1 << 14;

ByteView content_of(const Frame& frame) { return ByteView(frame.bytes).substr(Channel::kHeaderBytes); }

void add_into(char* parity, ByteView piece) {
  for (const char byte : piece) *parity++ ^= byte;
}

}  // namespace

DatagramLink::DatagramLink(PartitionId self, const Offer& own, const Offer& peers, size_t datagram_bytes,
                           LossWatch& losses, Transmit transmit)
    : self_(self),
      out_(own.key, FrameKey::Use::kSeal),
      in_(peers.key, FrameKey::Use::kOpen),
      room_bytes_(peers.room_bytes),
      piece_bytes_max_(std::max(datagram_bytes, 2 * kContentAt) - kContentAt - FrameKey::kTagBytes),
      losses_(losses),
      transmit_(std::move(transmit)) {}

size_t DatagramLink::pieces_of(const Frame& frame) const {
  return (content_of(frame).size() + piece_bytes_max_ - 1) / piece_bytes_max_;
}

bool DatagramLink::try_send(Frame& frame) {
  const size_t before = unacknowledged_bytes_, after = before + frame.bytes.size();
  const size_t pieces = pieces_of(frame);
  if (!is_trusted_ || after > room_bytes_ || pieces > kPiecesMax ||
      ((pieces > 1 || lab::get().nice > 1) && frame.bytes.size() > (adds_parity_ ? kLossyBytesMax : kLosslessBytesMax)))
    return false;
  unacknowledged_bytes_ = after;
  unacknowledged_.push_back(std::move(frame));
  const bool wants_answer =
      unacknowledged_.size() % kAnswerEvery == 0 || (before <= room_bytes_ / 2 && after > room_bytes_ / 2);
  send_frame(oldest_ + unacknowledged_.size() - 1, wants_answer ? kAnswer : 0);
  return true;
}

void DatagramLink::try_path() {
  if (is_trusted_ || --pause_left_ > 0) return;
  pause_left_ = pause_ = std::min(2 * pause_, kPauseMax);
  send_header(kAnswer);
}

bool DatagramLink::repair() {
  if (unacknowledged_.empty()) return false;
  adds_parity_ ? send_frame(oldest_ + unacknowledged_.size() - 1, kAnswer) : send_header(kAnswer);
  return true;
}

std::deque<Frame> DatagramLink::take_back(bool distrust) {
  oldest_ += unacknowledged_.size();
  if (distrust && !unacknowledged_.empty()) {
    // A path that keeps failing soon is tried ever more rarely.
    if (oldest_ - std::exchange(distrusted_at_, oldest_) > kPauseMax / kPauseMin) pause_ = kPauseMin;
    pause_left_ = pause_;
    is_trusted_ = false;
    trusted_from_ = UINT64_MAX;
  }
  unacknowledged_bytes_ = 0;
  return std::exchange(unacknowledged_, {});
}

void DatagramLink::copy_late_frames(const std::function<void(PartitionId, ByteView)>& take) {
  if (late_ < oldest_) return;
  for (copied_until_ = std::max(copied_until_, oldest_); copied_until_ < oldest_ + unacknowledged_.size();)
    take(third_, content_of(unacknowledged_[copied_until_++ - oldest_]));
}

std::optional<Bytes> DatagramLink::spare() {
  if (spares_.empty()) return std::nullopt;
  Bytes buffer = std::move(spares_.back());
  spares_.pop_back();
  return buffer;
}

// Only the last datagram has the flags, so that one answer covers the frame.
void DatagramLink::send_frame(uint64_t number, uint16_t flags) {
  const Frame& frame = unacknowledged_[number - oldest_];
  const ByteView content = content_of(frame);
  const size_t pieces = pieces_of(frame), piece_bytes = (content.size() + pieces - 1) / pieces;
  const size_t count = pieces + (adds_parity_ ? groups_of(pieces) : 0);
  const auto data = [&](size_t piece) {
    return content.substr(std::min(piece * piece_bytes, content.size()), piece_bytes);
  };
  Header header{.frame = number,
                .frame_bytes = static_cast<uint32_t>(content.size()),
                .pieces = static_cast<uint8_t>(pieces)};
  for (Bytes parity; header.piece < count; ++header.piece) {
    if (header.piece + 1U == count) header.flags = flags;
    if (header.piece >= pieces) {
      parity.assign(piece_bytes, '\0');
      for (size_t i = 0; i < kGroupPieces; ++i)
        add_into(parity.data(), data((header.piece - pieces) * kGroupPieces + i));
    }
    add_datagram(header, header.piece < pieces ? data(header.piece) : parity);
  }
  transmit_(std::span(batch_).first(std::exchange(batched_, 0)));
}

// Whatever the peer hears wins the path trust, so until then each datagram is as long as a frame's may be.
void DatagramLink::send_header(uint16_t flags, PartitionId third) {
  const Bytes padding(is_trusted_ ? 0 : std::min(piece_bytes_max_, kPaddingBytesMax), '\0');
  add_datagram({.frame = oldest_ + unacknowledged_.size(), .frame_bytes = third, .flags = flags}, padding);
  if (flags == kAnswer) trusted_from_ = std::min(trusted_from_, datagrams_sent_);
  transmit_(std::span(batch_).first(std::exchange(batched_, 0)));
}

void DatagramLink::add_datagram(const Header& header, ByteView content) {
  Header whole = header;
  whole.heard = heard_;
  whole.awaited = awaited_;
  whole.oldest = oldest_;
  if (losses_.is_lossy()) whole.flags |= kLossy;
  if (batched_ == batch_.size()) batch_.emplace_back();
  Bytes& datagram = batch_[batched_++];
  datagram.assign(bytes_of(Label{self_, ++datagrams_sent_})).append(bytes_of(whole)).append(content);
  datagram.append(FrameKey::kTagBytes, '\0');
  out_.seal(std::span(datagram).subspan(sizeof(Label)), datagrams_sent_);
}

bool DatagramLink::open(std::span<char> datagram) {
  return datagram.size() >= kContentAt + FrameKey::kTagBytes &&
         in_.open(datagram.subspan(sizeof(Label)),
                  CompactReader({datagram.data(), datagram.size()}).fixed<Label>().number);
}

// What the header says of the frames that were sent from here.
void DatagramLink::hear(const Header& header) {
  constexpr size_t kSparesMax = 4;
  is_trusted_ |= header.heard >= trusted_from_;
  adds_parity_ = (header.flags & kLossy) != 0;
  for (; oldest_ < header.awaited; ++oldest_, unacknowledged_.pop_front()) {
    CompactReader::require(!unacknowledged_.empty());
    Bytes& bytes = unacknowledged_.front().bytes;
    unacknowledged_bytes_ -= bytes.size();
    bytes.clear();
    if (spares_.size() < kSparesMax) spares_.push_back(std::move(bytes));
  }
  if ((header.flags & kMissing) == 0 || oldest_ != header.awaited || unacknowledged_.empty()) return;
  if ((header.flags & kLate) != 0) {
    late_ = oldest_;
    third_ = PartitionId(header.frame_bytes);
  }
  if ((header.flags & kLate) == 0 || adds_parity_) send_frame(oldest_, kAnswer);
}

std::optional<ByteView> DatagramLink::receive(ByteView datagram, Bytes& storage) {
  CompactReader in(datagram);
  const uint64_t number = in.fixed<Label>().number;
  const auto header = in.fixed<Header>();
  const ByteView piece = in.take(datagram.size() - kContentAt - FrameKey::kTagBytes);
  losses_.count(number, heard_);
  heard_ = std::max(heard_, number);
  if (awaited_ < header.oldest)
    arriving_.erase(arriving_.begin(), arriving_.lower_bound(awaited_ = header.oldest));

  std::optional<ByteView> frame;
  if (header.pieces == 1 && header.frame == awaited_ && arriving_.empty()) {
    frame = piece;  // or its parity, which is the same
    ++awaited_;
  } else if (header.pieces > 0 && header.frame >= awaited_ &&
             assemble(header, piece, arriving_[header.frame])) {
    storage = std::move(arriving_[header.frame].pieces);
    frame = ByteView(storage).substr(0, header.frame_bytes);
  }
  for (; !arriving_.empty() && arriving_.begin()->first == awaited_ && arriving_.begin()->second.left == 0;
       ++awaited_)
    arriving_.erase(arriving_.begin());
  hear(header);

  // The last piece of a frame has come, or one of a later frame.
  const bool is_last =
      header.piece + 1U == header.pieces + (losses_.is_lossy() ? groups_of(header.pieces) : 0);
  const bool asked = (header.flags & kAnswer) != 0;
  const bool is_missing = header.frame > awaited_ || (!arriving_.empty() && (asked || is_last));
  if (asked || (is_missing && reported_ != awaited_)) send_header(is_missing ? kMissing : 0);
  if (is_missing) reported_ = awaited_;
  return frame;
}

// Returns whether the piece completes its frame.
bool DatagramLink::assemble(const Header& header, ByteView piece, Assembly& assembly) {
  const size_t pieces = header.pieces, slots = pieces + groups_of(pieces);
  const size_t piece_bytes = (header.frame_bytes + pieces - 1) / pieces;
  CompactReader::require(pieces <= kPiecesMax && header.piece < slots && piece.size() <= piece_bytes &&
                         header.frame_bytes <= Frame::kBytesMax);
  if (assembly.has.none()) assembly = {.pieces = Bytes(slots * piece_bytes, '\0'), .left = pieces};
  if (assembly.left == 0 || assembly.has[header.piece]) return false;
  CompactReader::require(assembly.pieces.size() == slots * piece_bytes);
  const auto slot = [&](size_t index) { return assembly.pieces.data() + index * piece_bytes; };
  piece.copy(slot(header.piece), piece.size());
  assembly.has.set(header.piece);
  if (header.piece < pieces) --assembly.left;

  const size_t group = header.piece < pieces ? header.piece / kGroupPieces : header.piece - pieces;
  const size_t first = group * kGroupPieces, end = std::min(first + kGroupPieces, pieces);
  size_t lacking = 0, lost = 0;
  for (size_t index = first; index < end; ++index) {
    if (assembly.has[index]) continue;
    ++lacking;
    lost = index;
  }
  if (lacking == 1 && assembly.has[pieces + group]) {
    add_into(slot(lost), {slot(pieces + group), piece_bytes});
    for (size_t index = first; index < end; ++index) {
      if (index != lost) add_into(slot(lost), {slot(index), piece_bytes});
    }
    assembly.has.set(lost);
    --assembly.left;
  }
  return assembly.left == 0;
}

}  // namespace slowlight::transport
