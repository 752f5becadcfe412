// Where the worker's control thread hands connections to a running partition, and how it interrupts it.
// One door serves one incarnation, so a connection of another can never enter. Thread-safe.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/fd.hpp"
#include "transport/carrier.hpp"
#include "transport/datagram_socket.hpp"
#include "transport/stream.hpp"

namespace slowlight::transport {

// A connection whose other end has proved to be `peer`, in this run and incarnation. Neither end has sent a
// frame that the other is still to read, other than the mesh's own, which may already lie in `channel`.
struct PeerLink {
  PartitionId peer;
  std::shared_ptr<Stream> stream;
  Channel channel;
  bool is_dialed = false;  // from here, so it leads to the peer's own port
};

class MeshDoor {
 public:
  // `dial` starts to connect to a peer and returns at once; it may be called from any thread. Both ends then
  // admit() the connection. Two peers may dial each other at the same time: admit both connections.
  // `datagrams` has the address at which this partition is dialed.
  explicit MeshDoor(std::function<void(PartitionId)> dial, std::shared_ptr<DatagramSocket> datagrams = {});

  void admit(PeerLink link);

  // Wakes the partition, if it waits.
  void ring();

  // Whatever the partition is doing or does next throws Interrupted.
  void close();

  // Whether the partition is waiting for a peer, and a count that rises whenever anything comes. If all
  // partitions wait and no count rises, some connection swallows what it is given.
  bool is_waiting() const { return waiters_ > 0; }
  uint64_t waits() const { return waits_; }

  // As in Carrier::depend_on().
  bool depends_on(PartitionId peer) const;

  // ---- The partition's side.

  // Each throws the loss of a peer that the partition depends on.
  void depend_on(std::vector<PartitionId> peers);
  void note_loss(const PeerLost& lost);

  class Waiting {
   public:
    explicit Waiting(MeshDoor& door) : door_(door) { ++door_.waiters_; }
    ~Waiting() { --door_.waiters_; }

   private:
    MeshDoor& door_;
  };
  void count_event() { waits_.fetch_add(1, std::memory_order_relaxed); }

  void dial(PartitionId peer) const { dial_(peer); }
  DatagramSocket* datagrams() const { return datagrams_.get(); }
  std::vector<PeerLink> take_links();
  void throw_if_closed() const;
  void shut(std::exception_ptr reason);  // The first reason stays.

  // Readable after a ring until links are taken, and for good once the door is closed.
  int bell() const { return bell_.get(); }

 private:
  std::function<void(PartitionId)> dial_;
  std::shared_ptr<DatagramSocket> datagrams_;
  Fd bell_;
  std::atomic<uint32_t> waiters_ = 0;
  std::atomic<uint64_t> waits_ = 0;
  std::atomic<bool> closed_ = false;
  std::exception_ptr reason_;  // set once, before closed_
  mutable std::mutex mutex_;
  std::optional<std::vector<PartitionId>> needed_;  // or all
  std::map<PartitionId, PeerLost> lost_;
  std::vector<PeerLink> links_;
};

}  // namespace slowlight::transport
