// What a coordinator needs besides its ledger and its workers. It knows nothing of the experiment or of the
// output folder, so each of these can be given by whoever has them.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "cluster/protocol/messages.hpp"
#include "placement/decider.hpp"
#include "results/records.hpp"

namespace slowlight {

// What the user is told. On the coordinator's thread.
class RunLog {
 public:
  virtual ~RunLog() = default;

  virtual void notify(const std::string& text) = 0;

  // Where the wall time of an epoch went, unless it was a replay.
  virtual void note_costs(EpochNumber epoch, VirtualTime start, VirtualTime end,
                          std::span<const EpochCosts> costs) = 0;
};

struct Division {
  placement::Placement placement;
  Duration skew_bound{};
};

enum class Spreading : uint8_t { kEvenly, kByMemory, kByProcessIds, kApart };

// Which machine gets which elements. On the coordinator's thread.
class Partitioner {
 public:
  virtual ~Partitioner() = default;

  // One partition for each machine.
  virtual Division divide(std::span<const MachineInfo> machines) = 0;

  // As in MachineInfo.
  struct Losses {
    double robbed = 0, stopped = 0, gauged_s = 0;
  };

  struct Prospects {
    double shift_s = 0;  // what each kind of change costs
    double move_s = 0;
    std::vector<MachineInfo> spares;  // the best first
    bool seeks_strongest = false;     // as in placement::Decider
    std::vector<Losses> losses;       // by partition
  };

  // ---- What the machines can hold: see bearing.hpp and widener.hpp.

  // After the furthest epoch so far, with the costs of all, and before any shift that followed it.
  virtual void note_use(std::span<const EpochCosts> /*costs*/) {}
  // With `margin` times what the hosts were last seen to use.
  virtual bool can_hold(std::span<const MachineInfo> /*machines*/, double /*margin*/) { return true; }
  // That partition's memory was nearly full.
  virtual bool is_tight(PartitionId /*partition*/) const { return false; }
  // Whether that partition's worker would have less, at this place among the machines.
  virtual bool lightens(PartitionId /*partition*/, Spreading /*way*/,
                        std::span<const MachineInfo> /*machines*/, PartitionId /*place*/) {
    return false;
  }
  // Its hosts weigh more from now on, when they are dealt apart. Returns whether they can be.
  virtual bool suspect_hosts_of(PartitionId /*partition*/) { return false; }
  // For the divisions from now on, whatever it costs.
  virtual void spread(Spreading /*way*/) {}
  // Returns whether the next division will gain what no shift can.
  virtual bool end_spread() { return false; }

  // ---- Speed.

  // After an epoch, with the costs of all: what would make the run faster.
  virtual placement::Remedy review(VirtualTime start, VirtualTime end, std::span<const EpochCosts> costs,
                                   const Prospects& prospects) = 0;

  // The shares that review() gave now hold.
  virtual void on_shifted(const placement::Placement& /*placement*/) {}

  // With those of the team: a sentence for the user, if other settings would be much faster.
  virtual std::optional<std::string> advise(std::span<const EpochCosts> /*costs*/) { return std::nullopt; }

  // The virtual time that an exchange would gain on these machines, in any unit.
  virtual double stride_on(std::span<const MachineInfo> /*machines*/) { return 1; }
};

// The experiment, and the files that its guests read.
class InputSource {
 public:
  virtual ~InputSource() = default;

  // In place of RunRecord::inputs, which may be large. On the coordinator's thread.
  virtual Bytes inputs_for_workers() = 0;

  // In JobQueue::kFiles.
  virtual Bytes answer(ByteView question) = 0;

  // Their files are durable in the ledger on return. In JobQueue::kCommit.
  virtual Pins take_new_pins() = 0;
};

// What is derived from the commits. In JobQueue::kResults.
class ResultSink {
 public:
  virtual ~ResultSink() = default;

  // Each committed epoch once, in order, with its segments as the workers packed them. None follows one that
  // throws.
  virtual void publish(const Manifest& manifest, std::span<const Bytes> segments) = 0;

  // `epoch` ends with the failure. Neither it nor `pins` is committed.
  virtual void record_crash(const supervisor::HostFailure& failure, const Segment& epoch,
                            const Pins& pins) = 0;
};

// The workers' state folders, for background jobs.
class WorkerDisks {
 public:
  virtual ~WorkerDisks() = default;

  // The disk's calls throw Unreachable, as they do soon after `cancelled` is set.
  virtual std::unique_ptr<ReadableDisk> reach(const std::string& address,
                                              const std::atomic<bool>& cancelled) = 0;
};

struct RunServices {
  RunLog& log;
  Partitioner& partitioner;
  InputSource& inputs;
  ResultSink& results;
  WorkerDisks& disks;
};

}  // namespace slowlight
