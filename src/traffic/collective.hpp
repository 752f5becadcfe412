// A pattern that a group of hosts plays together, and the schedule of one iteration of it. A schedule works
// each transfer out from its index, so nobody need hold them all.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "traffic/flow.hpp"

namespace slowlight {

// The numbers are in stored runs, and key the random streams.
enum class CollectiveShape : uint16_t {
  kPermutation = 2,
  kAllToAll = 5,
  kRingAllReduce = 6,
  kAllGather = 7,
  kReduceScatter = 8,
  kTreeAllReduce = 9,
  kHalvingDoubling = 10,
  kPhased = 11,
  kBroadcast = 12  // only in traces
};

// All that the schedule of one shape depends on. See CollectiveSettings.
struct CollectiveAlgorithm {
  CollectiveShape shape = CollectiveShape::kPermutation;
  uint32_t ranks = 0;
  uint64_t bytes = 0;
  uint32_t window = 0;
  uint64_t chunk_bytes = 0;
  bool repeats = false;

  void serialize(auto& archive) { archive(shape, ranks, bytes, window, chunk_bytes, repeats); }
};

class CollectiveSchedule;

// A permutation's is a ring of one step, whose receivers the caller draws anew.
std::unique_ptr<CollectiveSchedule> schedule_of(const CollectiveAlgorithm& algorithm);

// Adjacent ranks form groups, which each play one algorithm. A rank begins `delay` after some earlier phases
// have ended for it.
struct CollectivePhase {
  CollectiveAlgorithm algorithm;
  uint32_t ranks = 0;
  uint32_t stride = 1;                            // from one rank of a group to its next
  uint32_t first_sender = 0, first_receiver = 0;  // they differ only if each group is one rank
  std::vector<uint32_t> after;
  Duration delay{};
  uint64_t first_index = 0;                            // of its transfers, among the job's
  std::shared_ptr<const CollectiveSchedule> schedule;  // of `algorithm`; never stored
  uint32_t iteration = 0;

  void make_schedule();

  // A first stage's last backward passes send nothing. Each awaits an input, and `delay` follows the last.
  // These lie between the stage's own phase, which is the first of `after`, and that input.
  size_t silent_passes() const { return std::max<size_t>(after.size(), 2) - 2; }

  void serialize(auto& archive) {
    archive(algorithm, ranks, stride, first_sender, first_receiver, after, delay, first_index, iteration);
    if (!schedule) make_schedule();
  }
};

// A host begins its next iteration `compute` after it has received the last flows of the one before.
struct CollectiveSettings {
  CollectiveShape shape = CollectiveShape::kPermutation;
  FlowClass kind{};           // of its flows, and of no other collective's
  std::vector<HostId> hosts;  // by rank
  uint64_t bytes = 0;         // of each flow; but if it relays(), of the whole vector
  VirtualTime start;
  bool is_shuffled = false;  // the seed then decides the ranks
  uint32_t iterations = 1;
  Duration compute{};
  uint32_t window = 0;                  // of an all-to-all: how many flows a host sends at once; zero for all
  uint64_t chunk_bytes = 0;             // of a tree: the most in one flow
  std::vector<uint8_t> nics;            // by rank, the index of its own; or empty if a rank is a whole host
  std::vector<CollectivePhase> phases;  // of kPhased, whose `bytes` and `iterations` are 1
  std::unique_ptr<CollectiveSchedule> (*scheduler)(const CollectiveAlgorithm&) = schedule_of;  // never stored

  CollectiveAlgorithm algorithm() const {
    return {shape, static_cast<uint32_t>(hosts.size()), bytes, window, chunk_bytes, iterations > 1};
  }

  // Whether hosts pass on what they receive.
  bool relays() const {
    return shape != CollectiveShape::kPermutation && shape != CollectiveShape::kAllToAll;
  }

  uint64_t flows() const;
  bool has_waits() const;

  // No flow waits for one that is more than so many before it.
  uint64_t wait_reach() const;

  // Of one of its flows that waits.
  Waits waits_of(const Flow& flow) const;

  void serialize(auto& archive) {
    archive(shape, kind, hosts, bytes, start, is_shuffled, iterations, compute, window, chunk_bytes, nics,
            phases);
  }
};

class CollectiveSchedule {
 public:
  struct Transfer {
    uint64_t from = 0, to = 0;             // ranks
    uint64_t first_piece = 0, pieces = 1;  // what it carries; the last piece is followed by the first
  };
  using Indices = std::vector<uint64_t>;

  virtual ~CollectiveSchedule() = default;

  virtual uint64_t transfers() const = 0;

  // CollectiveSettings::bytes is cut into so many equal ones.
  virtual uint64_t pieces() const = 0;

  virtual Transfer at(uint64_t index) const = 0;

  uint64_t bytes_of(const Transfer& transfer, uint64_t whole_bytes) const {
    return (whole_bytes * transfer.pieces - 1) / pieces() + 1;
  }

  // Of transfers between two ranks that may be under way together, each has the next.
  virtual uint64_t turn_of(const Transfer& transfer) const { return transfer.first_piece; }

  // From the end of what it awaits in its own iteration.
  virtual Duration delay_of(uint64_t /*index*/) const { return {}; }

  struct LongerDelay {
    uint64_t after = 0;  // one of the transfers that it awaits
    Duration by{};
  };
  virtual LongerDelay longer_delay_of(uint64_t /*index*/) const { return {}; }

  // Adds the earlier transfers that must be done at its sender. Without any, it opens the iteration there.
  virtual void add_awaited(uint64_t index, Indices& awaited) const = 0;

  // Of a transfer that awaits others, none of which shows that its sender has entered the iteration: one with
  // which that opens it.
  virtual std::optional<uint64_t> entry_of(uint64_t /*index*/) const { return {}; }

  // Adds the transfers that end the iteration for this rank.
  virtual void add_last(uint64_t rank, Indices& last) const = 0;

  // Adds those of its own that may still be under way then. Only a training step's algorithms have any.
  virtual void add_last_sent(uint64_t /*rank*/, Indices& /*sent*/) const {}

  // Adds those that this rank sends or receives, in any order, and perhaps twice.
  virtual void add_own(uint64_t rank, Indices& own) const = 0;

  // How far back a transfer may wait, into the iteration before too.
  virtual uint64_t reach() const = 0;
};

std::unique_ptr<CollectiveSchedule> schedule_of(const CollectiveSettings& collective);

}  // namespace slowlight
