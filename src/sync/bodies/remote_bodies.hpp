// Moves each body straight from the machine that holds it to its destination's, whichever way the descriptor
// goes. A descriptor's handle names the holder.
//
// A body is pushed as it leaves its host, and needed only several links later. So bodies for one peer gather
// for a few windows, and no exchange waits for them. A host that meets a missing body asks for it and waits.
//
// Neighbouring hosts share a lane (lanes.hpp), whichever thread runs them, so that a codec's history and
// chunks stay with the flows. A body is in the mesh before its descriptor goes on, so no news overtakes it.
//
// A body for a host of its own partition stays in its sender's pool while the descriptor is away.
//
// The holder hears of every drop. While packets for some host keep being dropped, it holds their bodies back,
// and sends only those that the destination asks for once they have reached its last queue.
#pragma once

#include <map>

#include "engine/foreign_bodies.hpp"
#include "placement/placement.hpp"
#include "sync/bodies/body_codec.hpp"
#include "sync/bodies/known_tails.hpp"
#include "sync/bodies/restored_tails.hpp"
#include "sync/bodies/retired_chunks.hpp"
#include "sync/window/exchange.hpp"
#include "sync/window/lanes.hpp"

namespace slowlight::bodies {

class RemoteBodies : public ForeignBodies {
 public:
  // The arguments outlive it.
  RemoteBodies(transport::Mesh& mesh, const Topology& topology, const placement::Placement& placement,
               Duration skew_bound, unsigned threads);

  void expect_departures(std::span<const supervisor::Activation> batch) override;
  uint32_t adopt(unsigned thread, const Packet& packet, supervisor::Body body) override;
  bool borrow(Packet& packet, supervisor::HostPool& pool) override;
  uint32_t adopt_restored(const Packet& packet, ByteView body) override;
  void end_adoptions(unsigned thread) override;
  void expect(unsigned thread, std::span<const Packet> packets) override;
  supervisor::Body fetch(unsigned thread, const Packet& packet) override;
  void release_fetched(unsigned thread) override;
  void dropped(unsigned thread, const Packet& packet) override;
  void approaching(unsigned thread, const Packet& packet) override;
  uint32_t rebind(unsigned thread, const Packet& packet) override;

  // Puts one lane's bodies into the store.
  struct Reader {
    void read(transport::CompactReader& in);

    RemoteBodies& bodies;
    BodyDecoder decoder;
  };
  window::InboundLanes<Reader>& lanes() { return inbound_; }

  // ---- While the engine rests.

  void begin_window(VirtualTime floor);

  // All partitions at once: lets the bodies on their way arrive, and lists the live ones here under a host of
  // this partition: their destination, or their source if they are held back. None is then in a pool.
  // The lists last until the mesh is next read, and no partition may send a body before another round.
  using Waiting = std::vector<std::pair<BodyKey, const StoredBody*>>;
  std::map<HostId, Waiting> gather(window::Exchange& exchange);

  // Takes one that gather() listed for a host of this partition.
  void restore(BodyKey key, ByteView body);

 private:
  enum class News : uint8_t {
    kWanted,   // to the holder: send it now
    kDropped,  // to the holder
    kTrimmed,  // to the holder: send only its first bytes
    kUseless,  // to the destination: it was dropped after it had been sent
    kCount,
  };
  struct Peer {
    std::atomic<Duration> latency_min = kNever - kTimeZero;  // of the paths to its hosts that have been seen
    std::atomic<bool> written = false;                       // since the last gather()
  };
  struct Stream {
    BodyEncoder encoder;
    Bytes leads, block;  // not yet in the mesh; the leads start with room for their length
  };
  struct alignas(64) Lane {
    SpinLock lock;  // guards the rest, and its hosts' known tails; seldom wanted by two
    window::LaneId id;
    std::vector<std::unique_ptr<Stream>> streams;  // by partition
    std::vector<PartitionId> filled;               // those with a block
  };
  // A spell of drops toward one NIC. Any thread may write it: it only guides a guess.
  struct Congestion {
    std::atomic<VirtualTime> since, until;
  };
  struct alignas(64) Thread {
    std::vector<Lane*> lanes;              // that it has filled since end_adoptions()
    std::vector<PartitionId> sent;         // to which the mesh has sent meanwhile
    std::vector<BodyKey> expected;         // whose slots are being loaded
    std::vector<const StoredBody*> found;  // of those

    // What it has fetched.
    std::vector<std::pair<HostId, supervisor::BodyHandle>> loans;
    std::vector<StoredBody> literals;
    std::vector<std::unique_ptr<char[]>> blocks;  // in which the others are put together
    size_t used = 0;
  };

  PartitionId owner_of(NicId nic) const { return placement_.owners[element_of(host_of(nic))]; }
  PartitionId home_of(BodyKey key) const { return owner_of(key.destination); }
  bool write(PartitionId peer, transport::RecordKind kind, const auto& fill);
  Lane& lane_of(BodyKey key) { return lanes_[lane_by_host_[host_of(key.source)]]; }
  void note_path(BodyKey key);

  // These hold the lane's lock. The first says whether the lane is full.
  bool push(Lane& lane, BodyKey key, ByteView body, const Matches& matches);
  void empty(Lane& lane, std::vector<PartitionId>& sent);

  void keep_up(Thread& thread);
  void tell(PartitionId peer, News news, BodyKey key, Duration delay, uint16_t bytes = UINT16_MAX);
  void hear(News news, BodyKey key, uint16_t bytes);
  bool discard(BodyKey key);
  void note_congestion(NicId nic);
  bool congested(NicId nic) const;
  void prefetch_expected(Thread& thread);
  StoredBody await(const Packet& packet);

  transport::Mesh& mesh_;
  const Topology& topology_;
  const placement::Placement& placement_;
  Duration spell_;  // drops that are no further apart are of one spell
  VirtualTime now_;
  std::atomic<VirtualTime> holds_until_;               // a spell after it last held a body back
  std::atomic<supervisor::HostPool*> pool_ = nullptr;  // from which it has borrowed
  Dictionary dictionary_;
  KnownTails tails_;
  BodyStore store_;  // those for this partition's hosts, and those held back
  RetiredChunks retired_;
  RestoredTails restored_;
  std::vector<Peer> peers_;
  std::vector<Congestion> congestion_;  // by NIC
  std::vector<Thread> threads_;
  std::vector<Lane> lanes_;
  std::vector<uint16_t> lane_by_host_;
  window::InboundLanes<Reader> inbound_;
};

}  // namespace slowlight::bodies
