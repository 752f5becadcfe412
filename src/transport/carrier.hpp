// A way to send frames between partitions: all the I/O beneath the Mesh.
//
// Frames for one peer arrive whole, once and in order, whatever the network does. A carrier has no thread,
// since waking one costs as much as a hop: what it cannot send at once leaves only during a later poll or
// wait. Every member is thread-safe, and may throw Interrupted or PeerLost.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <span>

#include "base/ids.hpp"
#include "transport/channel.hpp"

namespace slowlight::transport {

using WallClock = std::chrono::steady_clock;

// The worker has ended this incarnation.
class Interrupted : public Error {
 public:
  Interrupted() : Error("the partition was interrupted") {}
};

// A connection to a peer ended, or carried something invalid.
class PeerLost : public Error {
 public:
  PeerLost(PartitionId peer, std::string_view cause)
      : Error("lost partition {}: {}", peer, cause), peer(peer) {}
  PartitionId peer;
};

// kShared is for when other threads may be reading too, and may take the very frame that this one waits for.
enum class Wait : uint8_t { kAlone, kShared };

struct Frame {
  static constexpr size_t kRoomBytes = Channel::kHeaderBytes + sizeof(uint64_t);
  static constexpr size_t kBytesMax = 640 << 10;

  Bytes bytes;          // the first kRoomBytes are for the carrier's header
  bool prompt = false;  // a round waits for it
};

class Carrier {
 public:
  virtual ~Carrier() = default;

  // Waits until these peers can be reached, each of which names this one too. Others are sought on first use.
  virtual void connect(std::span<const PartitionId> peers) = 0;

  // Whether a frame for this peer can leave at once, and a way to bring that about. Neither waits.
  virtual bool has_found(PartitionId /*peer*/) { return true; }
  virtual void seek(PartitionId /*peer*/) {}

  // From now on only the loss of these peers, which ascend, is an error. That of another becomes one once it
  // is named here. At first all count.
  virtual void depend_on(std::span<const PartitionId> /*peers*/) {}

  // Never waits. The frame has some content.
  virtual void send(PartitionId to, Frame frame) = 0;

  // The peer is known to have sent a frame that has not come. Asks for it by way of a third. Never waits.
  virtual void miss(PartitionId /*peer*/, PartitionId /*third*/) {}

  // An empty buffer, with the memory of a frame of about this size that has left, if there is one.
  virtual Bytes spare(PartitionId /*to*/, size_t /*bytes*/) { return {}; }

  // Bytes that still need a poll here if they are to arrive, and whether no prompt frame is among them.
  virtual size_t unsent_bytes(PartitionId to) const = 0;
  virtual bool has_sent_prompt_frames() const = 0;

  // From now on, each thread that waits here has a core to itself.
  virtual void allow_spinning() {}

  // Whether this partition will go on waiting here until its peers have what it sends. Only then can a
  // carrier recover from loss by itself. After saying no, it polls until the prompt frames are sent.
  virtual void keeps_polling(bool /*does*/) {}

  // These read and write: what is ready, until `done`, and until a time.
  virtual void poll() = 0;
  virtual void wait_until(const std::function<bool()>& done, Wait how) = 0;
  virtual void sleep_until(WallClock::time_point time) = 0;

  // For as long as the partition has nothing to do: reads what comes, and neither spins nor looks for losses.
  virtual void idle_until(const std::function<bool()>& done) { wait_until(done, Wait::kAlone); }

  void send_prompt_frames() {
    if (!has_sent_prompt_frames()) wait_until([this] { return has_sent_prompt_frames(); }, Wait::kAlone);
  }

  // Set before the first poll or wait. Gets each frame's content, one at a time for each peer. It may send.
  std::function<void(PartitionId from, ByteView content)> on_frame;

  std::atomic<uint64_t> frames_sent = 0, bytes_sent = 0, bytes_received = 0;
};

}  // namespace slowlight::transport
