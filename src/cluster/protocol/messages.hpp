// All that a coordinator and a worker say to each other. kWireVersion covers it.
//
//   coordinator                     worker
//                                <- Hello
//   RollCall                     -> stops whatever it ran
//                                <- Idle, with the checkpoints on its disk
//   Assign                       -> restores its elements, and connects to its peers
//                                <- Fetched, and later Ready
//   RunEpoch, to the team        -> runs it; the next is ordered as soon as all have finished
//                                <- Finished, and later SegmentStored
//   SatOut, to the others        -> follows; nobody waits for that
//                                <- Followed
//   Keep, to two of the workers  -> stores the epoch's manifest
//                                <- Kept; the coordinator then commits
//
// Any failure leads to a new RollCall. Each message carries its incarnation, and one that carries any but the
// present one is ignored: that is the fence.
#pragma once

#include <cereal/types/variant.hpp>
#include <functional>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/seconds.hpp"
#include "cluster/protocol/briefing.hpp"
#include "cluster/protocol/machine_messages.hpp"
#include "cluster/protocol/options.hpp"
#include "cluster/protocol/succession_messages.hpp"
#include "cluster/store/lost_run.hpp"
#include "cluster/store/second_copy.hpp"
#include "placement/placement.hpp"
#include "results/epoch.hpp"
#include "supervisor/host_pool.hpp"

namespace slowlight {

enum class Activity : uint8_t {
  kWorking,
  kResting,  // until the coordinator's next order
  kWaiting,  // for a peer
};

namespace message {

// ---- Both ways.

struct Heartbeat {
  WallDuration failure_timeout{};    // from the coordinator
  Activity activity{};               // from a worker: kWorking, unless it has done nothing else for that long
  std::optional<WallDuration> sent;  // by the worker's clock. The coordinator returns the last.
  WallDuration lease{};              // from the coordinator: no window may open later than this after `sent`
  WallDuration round_trip{};         // from a worker
  WallDuration disk_stalled{};       // likewise
  bool freezes = false;              // from the coordinator: no window may open until the next
  void serialize(auto& archive) {
    archive(failure_timeout, activity, sent, lease, round_trip, disk_stalled, freezes);
  }
};

// ---- From the coordinator.

struct RollCall {
  RunId run = 0;
  std::string status_secret;  // lets `slowlight status` read the worker's clocks, and nothing else
  void serialize(auto& archive) { archive(run, status_secret); }
};

// To a spare, once the run has been given to others.
struct StandBy {
  Tenancy tenancy;
  void serialize(auto& archive) { archive(tenancy); }
};

// To a spare that is likely to get this partition.
struct Prepare {
  Bytes briefing;
  PartitionId partition = 0;
  void serialize(auto& archive) { archive(briefing, partition); }
};

struct Assign {
  Bytes briefing;  // sealed once for all workers
  PartitionId partition = 0;
  std::optional<CheckpointId> checkpoint;
  std::vector<RestoreSource> sources;
  void serialize(auto& archive) { archive(briefing, partition, checkpoint, sources); }
};

struct RunEpoch {
  EpochNumber epoch = 0;
  EpochOrder order;
  bool replay = false;                        // it is committed already: its segment is only compared
  std::optional<CheckpointId> base;           // the newest whole checkpoint, which is kept until the next is
  bool has_one_disk = false;                  // the run's workers, if the epoch ends in a checkpoint
  std::optional<placement::Placement> shift;  // to change to afterwards, among the same workers
  bool is_newcomer = false;                   // it only takes part in that, and stores nothing
  bool is_dated = false;                      // its segment is to have the WallOrigin
  void serialize(auto& archive) {
    archive(epoch, order, replay, base, has_one_disk, shift, is_newcomer, is_dated);
  }
};

// An epoch has ended, after which this worker sits out. Answered by Followed.
struct SatOut {
  VirtualTime end;
  std::optional<placement::Placement> shifted;  // in which it had no part
  void serialize(auto& archive) { archive(end, shifted); }
};

// Store this, and the files that it pins.
struct Keep {
  Manifest manifest;
  Bytes record;  // the run's, sealed; only in an incarnation's first
  Pins earlier;  // likewise: all other pins
  void serialize(auto& archive) { archive(manifest, record, earlier); }
};

// Answered by Holdings.
struct ListHoldings {
  bool checks = false;  // each file's content
  void serialize(auto& archive) { archive(checks); }
};

// Store these committed records, whose copies are gone or damaged. Answered by Held.
struct Hold {
  struct Copy {
    EpochId id;
    PartitionId partition = 0;
    Bytes bytes;
    void serialize(auto& archive) { archive(id, partition, bytes); }
  };
  std::vector<Copy> segments;
  std::vector<ManifestCopy> manifests;  // ascending
  Bytes record;                         // as in Keep
  Pins pins;
  void serialize(auto& archive) { archive(segments, manifests, record, pins); }
};

struct CopyPart {
  CheckpointId checkpoint;
  PartitionId part = 0;
  std::string holder;
  void serialize(auto& archive) { archive(checkpoint, part, holder); }
};

// These three may go to any worker at any time, whichever run it has: see checkpoint_copier.hpp.

// Answered by Deposited.
struct Deposit {
  RunId run = 0;
  CheckpointId checkpoint;
  PartitionId part = 0;
  std::string holder;
  void serialize(auto& archive) { archive(run, checkpoint, part, holder); }
};

// Answered by PartsListed.
struct ListParts {
  RunId run = 0;
  void serialize(auto& archive) { archive(run); }
};

struct Forget {
  RunId run = 0;
  void serialize(auto& archive) { archive(run); }
};

struct Prune {
  RunId run = 0;
  CheckpointId newest;
  std::vector<CheckpointId> kept;
  void serialize(auto& archive) { archive(run, newest, kept); }
};

struct FileAnswer {
  uint64_t request = 0;
  Bytes answer;
  void serialize(auto& archive) { archive(request, answer); }
};

// Answered by Reached, if that worker now answers this one.
struct Probe {
  std::string peer;  // an address
  void serialize(auto& archive) { archive(peer); }
};

// The run needs this worker no longer.
struct Release {
  RunId run = 0;
  bool forget = false;  // it will not be resumed: remove its state
  void serialize(auto& archive) { archive(run, forget); }
};

// Exit.
struct Dismiss {
  bool success = false;
  void serialize(auto& archive) { archive(success); }
};

// ---- From a worker.

struct Hello {
  MachineInfo machine;
  bool threads_are_default = false;  // so the coordinator's --threads may replace them
  uint64_t family = 0;               // which start of a worker it comes from
  void serialize(auto& archive) { archive(machine, machine.limits, threads_are_default, family); }
};

struct Idle {
  Inventory inventory;
  void serialize(auto& archive) { archive(inventory); }
};

// It has its elements of the checkpoint.
struct Fetched {
  void serialize(auto&) {}
};

struct Ready {
  void serialize(auto&) {}
};

struct Finished {
  EpochNumber epoch = 0;
  VirtualTime end;
  Ending ending = Ending::kNone;
  std::optional<supervisor::HostFailure> failure;
  EpochCosts costs;
  double cpu_s = 0;  // since its last report
  void serialize(auto& archive) { archive(epoch, end, ending, failure, costs, cpu_s); }
};

struct Followed {
  double cpu_s = 0;  // as in Finished
  void serialize(auto& archive) { archive(cpu_s); }
};

// The segment is durable on the worker's disk, unless it is a replay's.
struct SegmentStored {
  EpochNumber epoch = 0;
  Bytes segment;
  Balance balance;
  void serialize(auto& archive) { archive(epoch, segment, balance); }
};

struct Kept {
  EpochNumber epoch = 0;
  void serialize(auto& archive) { archive(epoch); }
};

using Holdings = slowlight::Holdings;

struct Held {
  void serialize(auto&) {}
};

// Its own part of a checkpoint, or one that it was told to copy.
struct PartStored {
  CheckpointId checkpoint;
  PartitionId part = 0;
  double cost_s = 0;        // processor time, over the worker's threads
  std::string problem;      // empty if the part is durable
  std::string unreachable;  // the holder's address, if that is the problem
  void serialize(auto& archive) { archive(checkpoint, part, cost_s, problem, unreachable); }
};

struct Deposited {
  CheckpointId checkpoint;
  PartitionId part = 0;
  std::string problem;  // empty if the copy is durable
  void serialize(auto& archive) { archive(checkpoint, part, problem); }
};

struct PartsListed {
  Inventory inventory;
  void serialize(auto& archive) { archive(inventory); }
};

struct FileQuestion {
  uint64_t request = 0;
  Bytes question;
  void serialize(auto& archive) { archive(request, question); }
};

// Answered by a FileAnswer that names a holder. The worker then says FileFetched, whatever came of it.
struct WantFile {
  uint64_t request = 0;
  BlobId blob;
  void serialize(auto& archive) { archive(request, blob); }
};

struct FileFetched {
  BlobId blob;
  bool has_it = false;
  void serialize(auto& archive) { archive(blob, has_it); }
};

struct Reached {
  std::string peer;
  void serialize(auto& archive) { archive(peer); }
};

// Count this worker as lost. It joins again once it can work.
struct Leave {
  std::string cause;
  WallDuration unnoticed{};
  void serialize(auto& archive) { archive(cause, unnoticed); }
};

// This worker's machine is about to go. It works on until it is dismissed.
struct Notice {
  void serialize(auto&) {}
};

struct Trouble {
  enum class Kind : uint8_t {
    kLinkBroken,     // a connection to a peer ended; neither end need be at fault
    kUnreachable,    // nothing gets through to `peer`
    kBadCheckpoint,  // every copy of some part is missing or damaged
    kMachine,        // this machine failed at something: its disk is full, a guest was killed from outside
    kUnfit,          // this machine cannot hold its share at all
    kModel,          // a ModelError
  };
  Kind kind{};
  std::string text;
  std::string peer;  // an address
  void serialize(auto& archive) { archive(kind, text, peer); }
};

}  // namespace message

struct Message {
  Incarnation incarnation;
  std::variant<message::Heartbeat, message::RollCall, message::Assign, message::RunEpoch, message::Keep,
               message::CopyPart, message::Prune, message::FileAnswer, message::Release, message::Dismiss,
               message::Hello, message::Idle, message::Ready, message::Finished, message::SegmentStored,
               message::Kept, message::PartStored, message::FileQuestion, message::WantFile,
               message::FileFetched, message::Trouble, message::ListHoldings, message::Holdings,
               message::Hold, message::Held, message::Probe, message::Reached, message::Leave,
               message::Deposit, message::Deposited, message::ListParts, message::PartsListed,
               message::Forget, message::Survey, message::Surveyed, message::AddWorker, message::Claim,
               message::Claimed, message::Tidy, message::Tidied, message::StandBy, message::Notice,
               message::LacksRoom, message::RoomChecked, message::Prepare, message::Reign, message::Enrol,
               message::Outranked, message::Canvass, message::Vote, message::WhoReigns, message::Gauge,
               message::Gauged, message::Fetched, message::SatOut, message::Followed>
      body;

  void serialize(auto& archive) { archive(incarnation, body); }
};

using SendToPartition = std::function<void(PartitionId, Message)>;

// A silence is longer than the cut that caused it: by the time since the last heartbeat, and by up to a
// second until ARP is tried again. A cut that ends a second before the timeout must still be no failure.
inline WallDuration silence_max(WallDuration failure_timeout) {
  return failure_timeout + std::clamp<WallDuration>(failure_timeout - 1s, 0s, 600ms);
}

// Nobody takes a worker's place while its lease lasts. One that takes long to renew must last longer.
inline WallDuration lease_length(WallDuration failure_timeout, WallDuration renewal) {
  return std::max(failure_timeout, 2 * renewal);
}

// How often each end speaks when it has nothing to say.
inline WallDuration heartbeat_interval(WallDuration failure_timeout) {
  return std::min<WallDuration>(failure_timeout / 8, 250ms);
}

// The clocks stop when one end has not heard the other for this long. That is a heartbeat before anybody is
// called quiet, and so before the run is said to be frozen.
inline WallDuration silence_that_freezes(WallDuration failure_timeout) {
  return 3 * heartbeat_interval(failure_timeout);
}

}  // namespace slowlight
