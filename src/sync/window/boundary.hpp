// Carries descriptors between this partition's engine and its neighbours', and under causal sync also the
// promises of how far each boundary element has come. Each thread has a lane to each neighbour.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "engine/engine.hpp"
#include "placement/placement.hpp"
#include "sync/window/exchange.hpp"
#include "sync/window/lanes.hpp"
#include "sync/window/packet_codec.hpp"

namespace slowlight::window {

class Boundary {
 public:
  // The arguments outlive it.
  Boundary(transport::Mesh& mesh, Exchange& exchange, const Layout& layout,
           const placement::Placement& placement, bool with_promises, unsigned threads);

  // Under causal sync, when the engine has taken this form of the layout: starts the promises anew.
  void follow(const Layout& form);

  // A peer may begin an epoch before this partition has closed the last, whose records must not count what
  // it then sends. So packets bear their epoch's start, and are held back until it has begun here too.
  void begin_epoch(VirtualTime start);

  // The partitions that this one's elements send to, and those together with the ones that they receive from.
  std::vector<PartitionId> targets() const;
  std::vector<PartitionId> neighbours() const;

  // The engine's exporter: writes the packets into the next round.
  void send(unsigned thread, PartitionId peer, const Parcel& parcel);

  // Ends that for a window. Returns the least of the packets' times.
  VirtualTime end_sending(const Engine& engine);

  // After a round: gives the engine the promises, and returns the packets, which it must take next.
  Engine::Imports imports(Engine& engine);
  bool has_imports() { return lanes_.has_unlisted(); }

  // The least time of the packets that the engine has taken since the last call.
  VirtualTime earliest_imported();

 private:
  // One lane's packets, which the engine has yet to get.
  struct Reader {
    void read(transport::CompactReader& in) { codec.decode(in, parcel); }

    PacketCodec codec;
    Parcel parcel;
  };
  struct Promise {
    ElementId element;
    VirtualTime reached;
  };
  struct Target {
    std::vector<Promise> promised;  // for each element here that feeds it: the last that was sent
    bool has_packets = false;       // in this window
  };
  struct PeerLane {
    PacketCodec codec;
    bool is_used = false;
  };
  struct alignas(64) Sender {
    std::vector<PeerLane> lanes;    // by partition
    std::vector<PartitionId> used;  // in this window
    VirtualTime earliest = kNever, earliest_imported = kNever;
    Bytes block;
  };

  void add_neighbours(const Layout& form);
  void require_source(PartitionId peer) const;
  bool send_promises(PartitionId peer, Target& target, const Engine& engine);
  void read_promises(PartitionId peer, transport::CompactReader& in);

  transport::Mesh& mesh_;
  Exchange& exchange_;
  uint32_t partitions_;
  Owners owners_;
  std::map<PartitionId, Target> targets_;
  std::set<PartitionId> sources_;
  std::map<const Layout*, std::vector<std::pair<PartitionId, ElementId>>>
      feeders_;                  // of each target, by form
  std::vector<Sender> senders_;  // by thread
  VirtualTime epoch_start_;
  InboundLanes<Reader> lanes_;

  std::mutex promises_mutex_;
  std::vector<Promise> promises_;  // that have come
};

}  // namespace slowlight::window
