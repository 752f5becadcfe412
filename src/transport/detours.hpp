// Sends late frames again by way of a third partition. No I/O, and every member is thread-safe.
//
// A network that loses nothing may still hold up what one machine sends to another for a third of a second.
// So a receiver that knows a frame to be late names it, and a third. The sender then passes copies of that
// frame and all later ones through the third, until the receiver says that the first has come by its own way.
// See journal/stalled-frames.md.
#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "transport/carrier.hpp"

namespace slowlight::transport {

class Detours {
 public:
  // A note is a frame of the stream that has one of the numbers from this up.
  static constexpr uint64_t kFirstNote = UINT64_MAX - 4;

  // `send` must not call back. Frames, here and for `read`, begin with their numbers.
  Detours(PartitionId self, uint32_t partitions, std::function<void(PartitionId to, Frame frame)> send,
          std::function<void(PartitionId from, ByteView frame)> read)
      : self_(self), peers_(partitions), send_(std::move(send)), read_(std::move(read)) {}

  // For the frames of windows, in their order; and after the last of those.
  void on_sent(PartitionId to, ByteView frame);
  void forget();

  // The frame of this number is late; and one has come by its own way.
  void miss(PartitionId from, uint64_t number, PartitionId third);
  void on_arrival(PartitionId from, uint64_t number);

  // Throws WireError.
  void on_note(PartitionId from, ByteView note);

 private:
  enum Note : uint64_t { kLate = kFirstNote, kHasCome, kPassOn, kPassedOn };

  struct Peer {
    std::mutex mutex;
    std::deque<Bytes> kept;  // the last frames for it, with no gap
    size_t kept_bytes = 0;
    std::optional<PartitionId> third;  // through which copies go to it
    std::optional<uint64_t> missed;    // of its frames
  };

  void send_note(PartitionId to, Note note, PartitionId other, ByteView content = {});
  void begin_detour(PartitionId to, uint64_t number, PartitionId third);

  PartitionId self_;
  std::vector<Peer> peers_;
  std::function<void(PartitionId, Frame)> send_;
  std::function<void(PartitionId, ByteView)> read_;
  std::atomic<bool> keeps_frames_ = false;  // once any has been late, so that other networks pay nothing
};

}  // namespace slowlight::transport
