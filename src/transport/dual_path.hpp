// The part of a Carrier that sends each frame by datagrams or by the peer's stream, and puts them back in
// order. It performs no I/O, and every member is thread-safe.
//
// Datagrams cost less and survive loss better, so the frames of windows go that way (datagram_link.hpp). The
// stream does all else: it carries the keys and large frames, it serves where datagrams do not get through,
// it passes on the late frames of others, and it takes over whatever stays unacknowledged. So only streams
// need congestion control, or watching for a cut.
#pragma once

#include <memory>
#include <mutex>

#include "transport/datagram_link.hpp"
#include "transport/sequencer.hpp"

namespace slowlight::transport {

// The paths that a long wait asks about: those that have lost something lately, or all.
enum class Suspects : uint8_t { kLossy, kAll };

class DualPath {
 public:
  // The first two may be called with the peer's lock held, and so must not call back.
  struct Ways {
    std::function<void(PartitionId to, Frame frame)> stream;
    std::function<void(PartitionId to, std::span<const Bytes> datagrams)> datagrams;
    std::function<size_t(PartitionId to)>
        datagram_bytes;  // that fit a packet; asked once a stream has brought a frame
    std::function<void(PartitionId from, ByteView content)> deliver;
  };

  // `room_bytes` is what this machine can hold of unread datagrams. With none, all frames go by stream.
  DualPath(PartitionId self, uint32_t partitions, size_t room_bytes, Ways ways);

  // See Carrier::keeps_polling().
  void keeps_polling(bool does);

  // Returns whether it left as datagrams. It does not if it would have to wait for `unsent` bytes of the
  // stream.
  bool send(PartitionId to, Frame frame, bool unsent);
  std::optional<Bytes> spare(PartitionId to);

  // Takes a frame from the stream, without the Channel's header. Throws WireError.
  void on_stream_frame(PartitionId from, ByteView frame);

  // Ignores a datagram unless a peer sent it, and otherwise first tells `is_from` which. Throws PeerLost.
  void on_datagram(std::span<char> datagram, const std::function<void(PartitionId)>& is_from);

  // See Carrier::miss().
  void miss(PartitionId from, PartitionId third);

  // For a wait that lasts unusually long, and for one that lasts so long that the streams should take over.
  void repair(Suspects suspects);
  void fall_back() { hand_over(/*distrust=*/true); }

 private:
  // In place of a frame's number. The last two go on with a partition, and a frame for it or from it.
  static constexpr uint64_t kOffer = UINT64_MAX, kPassOn = kOffer - 1, kPassedOn = kOffer - 2;

  struct Peer {
    std::mutex mutex;  // guards all but the last
    uint64_t frames_numbered = 0;
    std::optional<DatagramLink::Offer> offered;
    std::unique_ptr<DatagramLink> link;
    Sequencer sequencer;
  };

  void offer(PartitionId to);
  void hand_over(bool distrust);
  void send_wrapped(PartitionId to, uint64_t kind, PartitionId other, ByteView frame);
  void unwrap(PartitionId from, ByteView wrapped);
  void copy_late_frames(PartitionId to);
  void read_frame(PartitionId from, ByteView frame);

  PartitionId self_;
  size_t peer_room_bytes_;
  Ways ways_;
  std::vector<Peer> peers_;
  std::vector<std::atomic<bool>> awaits_answer_;  // by peer: its link may have frames to repair
  LossWatch losses_;
  std::atomic<bool> uses_datagrams_ = false;
  std::atomic<size_t> frames_kept_ = 0;
};

}  // namespace slowlight::transport
