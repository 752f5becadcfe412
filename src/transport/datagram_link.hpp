// Frames to and from one peer as encrypted datagrams, with recovery from loss. No I/O, no clock and no lock.
//
// A window waits for hundreds of frames, so even rare losses hit most windows, and any repair that must first
// be asked for costs another. So a receiver that sees losses asks for parity: one more datagram for every
// three, from which it rebuilds any one of them. What is lost all the same is sent again, when the receiver
// names it or the sender has waited unusually long. Acknowledgements ride on the frames that go the other
// way.
//
// A network that loses nothing may still hold up all that one machine sends to another for a third of a
// second. So a frame that is known to be late goes again by way of a third (journal/stalled-frames.md).
#pragma once

#include <algorithm>
#include <bitset>
#include <deque>
#include <map>
#include <optional>

#include "transport/carrier.hpp"

namespace slowlight::transport {

// Whether datagrams for this machine have been lost lately, from any peer. Thread-safe.
class LossWatch {
 public:
  bool is_lossy() const { return left_.load(std::memory_order_relaxed) > 0; }

  // Takes a datagram's number, and the highest so far from its sender. One that comes late was not lost after
  // all.
  void count(uint64_t number, uint64_t highest) {
    const int left = left_.load(std::memory_order_relaxed);
    const int change = number <= highest ? -kMemory : highest > 0 && number > highest + 1 ? kMemory : -1;
    if (left > 0 || change > 0)
      left_.store(std::clamp(left + change, 0, 4 * kMemory), std::memory_order_relaxed);
  }

 private:
  static constexpr int kMemory = 4000;  // datagrams, so parity stays on at one loss in a thousand

  std::atomic<int> left_ = 0;
};

class DatagramLink {
 public:
  // What each end tells the other beforehand, in secret.
  struct Offer {
    Key key;              // of the datagrams that it sends
    uint64_t room_bytes;  // how much may be on its way to it
  };

  // The start of a datagram, which is not encrypted.
  struct [[gnu::packed]] Label {
    uint32_t from;
    uint64_t number;  // from one; the nonce
  };

  // Sends some datagrams to the peer, or loses them.
  using Transmit = std::function<void(std::span<const Bytes>)>;

  // `datagram_bytes` is the most that the path carries in one packet.
  DatagramLink(PartitionId self, const Offer& own, const Offer& peers, size_t datagram_bytes,
               LossWatch& losses, Transmit transmit);

  // Takes the frame, unless it is too large, too much is on its way, or datagrams are not known to get
  // through. The peer gets what follows the Channel's header.
  bool try_send(Frame& frame);

  // For each frame that goes by stream, either way. Now and then this tries whether datagrams get through.
  void try_path();

  // Decrypts in place. False if the peer did not send it.
  bool open(std::span<char> datagram);

  // Takes a datagram that was opened. Returns the frame that it completes, which lies in it or in `storage`.
  // Frames come at most once, in any order. Throws WireError.
  std::optional<ByteView> receive(ByteView datagram, Bytes& storage);

  // Asks which frame is missing, unless all are acknowledged. Where losses are common, it sends the last
  // again.
  // Returns whether it asked.
  bool repair();

  // The peer has missed datagrams lately.
  bool is_lossy() const { return adds_parity_; }

  // Gives up on the frames that are not acknowledged. With `distrust`, also on the path for a while.
  std::deque<Frame> take_back(bool distrust);

  // Tells the peer that the awaited frame is late, and which partition could pass it on.
  void miss(PartitionId third) { send_header(kMissing | kLate, third); }

  // From when the peer has said so until that frame is acknowledged, a copy of every frame goes that way.
  // This hands over those that have yet to go.
  void copy_late_frames(const std::function<void(PartitionId third, ByteView content)>& take);

  // The memory of a frame that has arrived, if there is one.
  std::optional<Bytes> spare();

 private:
  static constexpr size_t kGroupPieces = 3, kPiecesMax = 96;

  enum Flag : uint16_t {
    kAnswer = 1,   // at once
    kMissing = 2,  // the awaited frame is lost
    kLossy = 4,    // add parity
    kLate = 8,     // it may only be held up
  };
  struct Header {
    uint64_t heard = 0;        // the highest number of a datagram that has come
    uint64_t awaited = 0;      // the first frame that has not
    uint64_t oldest = 0;       // the first of its own frames that the sender still has
    uint64_t frame = 0;        // that it carries, or else how many have been sent
    uint32_t frame_bytes = 0;  // or with kLate, the third partition
    uint8_t piece = 0;         // from `pieces` on, the parity of a group
    uint8_t pieces = 0;        // none if it carries no frame
    uint16_t flags = 0;
  };
  struct Assembly {
    Bytes pieces;  // all of one size, the parities last
    std::bitset<kPiecesMax + kPiecesMax / kGroupPieces> has;
    size_t left = 0;
  };
  static constexpr size_t kContentAt = sizeof(Label) + sizeof(Header);

  static size_t groups_of(size_t pieces) { return (pieces + kGroupPieces - 1) / kGroupPieces; }
  size_t pieces_of(const Frame& frame) const;
  void send_frame(uint64_t number, uint16_t flags);
  void send_header(uint16_t flags, PartitionId third = 0);
  void add_datagram(const Header& header, ByteView content);
  void hear(const Header& header);
  bool assemble(const Header& header, ByteView piece, Assembly& assembly);

  PartitionId self_;
  FrameKey out_, in_;
  size_t room_bytes_, piece_bytes_max_;
  LossWatch& losses_;
  Transmit transmit_;

  // Sending.
  std::vector<Bytes> batch_;  // kept for their memory
  size_t batched_ = 0;
  uint64_t datagrams_sent_ = 0;
  std::deque<Frame> unacknowledged_;
  uint64_t oldest_ = 0;  // the number of the first
  size_t unacknowledged_bytes_ = 0;
  std::vector<Bytes> spares_;
  std::optional<uint64_t> late_;  // the last frame that the peer has missed
  uint64_t copied_until_ = 0;
  PartitionId third_ = 0;
  bool adds_parity_ = false;

  // The path is trusted once the peer has heard this datagram or a later one.
  bool is_trusted_ = false;
  uint64_t trusted_from_ = 1;
  uint64_t pause_ = 1, pause_left_ = 1;  // in frames, between two tries
  uint64_t distrusted_at_ = 0;           // which frame

  // Receiving.
  uint64_t heard_ = 0, awaited_ = 0;
  std::optional<uint64_t> reported_;       // as missing
  std::map<uint64_t, Assembly> arriving_;  // from the awaited one on
};

}  // namespace slowlight::transport
