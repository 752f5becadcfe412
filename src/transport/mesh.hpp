// Records between partitions. Those for a peer gather in a buffer, and leave as one frame of the Carrier.
//
// Whichever thread has filled a buffer sends it and reads what has come meanwhile, and every wait reads too.
// So a full connection slows its sender but cannot deadlock, and a paused peer costs no memory. Every member
// is thread-safe.
//
// There are two buffers for a peer: one for what the next window needs, and one for bodies. Each keeps its
// order. They usually leave together, but whole frames of bodies can be parked while the others overtake
// them.
//
// A small frame costs more in system calls than in bytes, so it can be relayed instead: it becomes a record
// for the next partition on its route, and travels in frames that are sent anyway. A peer's frames are
// numbered, and read in that order whichever way they come.
//
// Finding a new peer takes several round trips, for which all partitions would wait. So larger frames are
// relayed too until it is found, and it is sought only once they have cost about as much as that will.
#pragma once

#include <array>
#include <mutex>

#include "base/time.hpp"
#include "transport/carrier.hpp"
#include "transport/compact.hpp"
#include "transport/sequencer.hpp"

namespace slowlight::transport {

// The first byte of each record. Its reader knows where it ends.
enum class RecordKind : uint8_t {
  kNotice,
  kRelayed,
  kFiller,
  kPackets,
  kProgress,
  kLetter,
  kLuggage,
  kBody,
  kBodyNews,
  kCount
};

class Mesh {
 public:
  static constexpr size_t kRecordBytesMax = 512 << 10;

  // Takes one record off `in`. One peer's records are read in order, one at a time. A reader may write and
  // flush, but not wait. A WireError from it becomes PeerLost.
  using Reader = std::function<void(PartitionId peer, CompactReader& in)>;

  Mesh(Carrier& carrier, PartitionId self, uint32_t partitions);

  PartitionId self() const { return self_; }
  uint32_t partitions() const { return peers_.size(); }
  Carrier& carrier() { return carrier_; }

  // Before the first wait or poll.
  void on_record(RecordKind kind, Reader reader) { readers_[static_cast<size_t>(kind)] = std::move(reader); }

  // Lets `fill` append one record to the peer's buffer, under its lock. Parks or sends it if it has grown
  // large, and returns whether it did: the caller should then keep_up(), unless it is a Reader.
  bool write(PartitionId to, RecordKind kind, const auto& fill) {
    Peer& peer = peers_[to];
    std::unique_lock lock(peer.filling);
    const bool of_bodies = kind == RecordKind::kBody || kind == RecordKind::kBodyNews;
    Bytes& buffer = of_bodies ? peer.bodies : peer.prompt;
    if (buffer.empty()) buffer.resize(kRoomBytes);
    buffer.push_back(static_cast<char>(kind));
    fill(buffer);
    if (buffer.size() < kFlushBytes) return false;
    if (!of_bodies || !park(to)) send_buffers(to, of_bodies ? Flush::kAll : Flush::kPrompt, std::move(lock));
    return true;
  }

  // From within `fill`: the record is needed by this virtual time.
  void set_due(PartitionId to, VirtualTime time) {
    if (time < due(to)) peers_[to].due.store(time, std::memory_order_relaxed);
  }
  VirtualTime due(PartitionId to) const { return peers_[to].due.load(std::memory_order_relaxed); }

  // kPrompt takes the bodies along only if none are parked.
  enum class Flush : uint8_t { kAll, kPrompt };
  void flush(PartitionId to, Flush what = Flush::kAll) {
    send_buffers(to, what, std::unique_lock(peers_[to].filling));
  }

  // By destination, the peer to which a relayed frame goes next. All partitions add their routes in the same
  // order, before any is used and while no other thread reads. A frame keeps to the one that it set out on.
  void add_route(std::vector<PartitionId> next_hops) { routes_.push_back(std::move(next_hops)); }

  // Relays all that waits for this peer, or returns false if that must go directly, as what is over
  // `bytes_max` must once the peer is found.
  // Nothing is flushed for it, here or on its way: the caller sees to it that all on the route flush in turn.
  bool relay(PartitionId to, size_t route, size_t bytes_max);

  // What was relayed so far will arrive, whatever its destination waits for. Until this is called, a flush
  // sends it again directly, since that may be holding up the very partition that should pass it on.
  void trust_relays() { ++relay_turn_; }

  // No frame that has come still waits for an earlier one.
  bool has_read_all() const { return frames_kept_ == 0; }

  // From now on, full frames of bodies that are not due before `time` are parked, up to a limit.
  void start_parking(VirtualTime time) { park_from_ = time; }

  // Ends that, and names the peers that had some. They stay parked until they are flushed.
  std::vector<PartitionId> stop_parking();

  // Reads what has come, and waits while too much for this peer is still unsent.
  void keep_up(PartitionId to);

  // For threads that compute, between two tasks. While others depend on what this partition passes on, one of
  // them reads now and then.
  void attend();
  void needs_attending(bool does) {
    attends_from_ = does ? WallClock::time_point::min() : WallClock::time_point::max();
  }

 private:
  // Large enough to hide a system call and the cipher's set-up, and small enough to stay in the cache.
  static constexpr size_t kFlushBytes = 64 << 10;
  static_assert(2 * kFlushBytes + kRecordBytesMax <= Frame::kBytesMax);

  static constexpr size_t kRoomBytes = Frame::kRoomBytes + sizeof(uint64_t);  // and for the frame's number

  struct Peer {
    std::mutex filling;    // guards the next three; taken before `sending`
    Bytes prompt, bodies;  // if not empty, each starts with room for a frame's header
    std::vector<Bytes> parked;
    std::atomic<VirtualTime> due = kNever;
    std::mutex sending;  // keeps frames in order once `filling` is free again, and guards the next four
    uint64_t frames_numbered = 0;
    size_t unfound_bytes = 0;  // relayed only because it was not found
    Bytes relayed;             // the last frame that was
    uint64_t relayed_in = 0;   // which turn; zero once it has been sent directly too

    uint64_t least_direct = 0;  // that the next frame from the carrier may bear
    Sequencer sequencer;
  };

  void read_frame(PartitionId from, uint64_t number, ByteView records);
  void read_relayed(CompactReader& in);
  void pass_on(size_t route, PartitionId from, PartitionId to, ByteView content);
  static void number_frame(Peer& peer, Bytes& frame);
  bool relays_instead(PartitionId to, size_t bytes);
  bool park(PartitionId to);
  void send_buffers(PartitionId to, Flush what, std::unique_lock<std::mutex> filling);

  Carrier& carrier_;
  PartitionId self_;
  std::vector<Peer> peers_;
  std::array<Reader, static_cast<size_t>(RecordKind::kCount)> readers_;
  size_t backlog_bytes_max_;  // for one peer: both of what is parked, and of what is unsent
  std::atomic<VirtualTime> park_from_ = kNever;
  std::vector<std::vector<PartitionId>> routes_;
  std::atomic<WallClock::time_point> attends_from_ = WallClock::time_point::max();
  std::atomic<uint64_t> relay_turn_ = 1;
  std::atomic<size_t> frames_kept_ = 0;
};

}  // namespace slowlight::transport
