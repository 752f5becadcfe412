// One worker's part of one incarnation of a run: its hosts, its engine and its links to the other partitions.
// It reaches those only through the Carrier, and guests only through the HostPool, so a simulation can stand
// in for both. One thread builds it, calls it and destroys it; that thread also works as the engine's first.
//
// Every call may throw what the carrier does, or Error if this machine fails. After that it can only be
// destroyed. No call has a time limit: a paused peer is waited for, until the carrier gives up.
#pragma once

#include "engine/saved_bodies.hpp"
#include "results/epoch.hpp"
#include "results/skew_record.hpp"
#include "sync/bodies/remote_bodies.hpp"
#include "sync/pacing/pacer.hpp"
#include "sync/pacing/stride.hpp"
#include "sync/window/boundary.hpp"
#include "sync/window/synchronizer.hpp"

namespace slowlight {

// The two times of promise 2, in nanoseconds. Meant to lie in a mapped file. An idle partition's `next_ns` is
// to_ns(kNever).
struct PublishedTimes {
  std::atomic<int64_t> clock_ns;
  std::atomic<int64_t> next_ns;
};

struct EpochResult {
  Segment segment;
  Ending ending = Ending::kNone;

  // With kGuestFailed, from each partition in which a guest failed at the earliest such time: report the one
  // with the lowest host. The segment then holds the hosts' records only, and must not be committed.
  std::optional<supervisor::HostFailure> failure;

  EpochCosts costs;

  // If ordered: all state at the segment's end, with an entry for every element of this partition.
  std::map<ElementId, Bytes> checkpoint;
  std::string checkpoint_problem;  // or else why there is none
};

// A checkpoint's chunks taken apart, by who gets what. Empty for a run from time zero.
struct SavedPartition {
  struct Bodies {
    std::vector<std::pair<bodies::BodyKey, uint32_t>> keys;  // with their sizes
    SavedBodies bytes;
  };

  PageReader* pages = nullptr;
  std::vector<Bytes> images;  // for the HostPool, by PartitionRun::host_ids
  std::vector<Bodies> bodies;
  std::vector<Bytes> elements;  // for the Engine, by PartitionRun::elements
};

struct PartitionRun {
  // Connects to the peers. The references outlive it.
  PartitionRun(const Experiment& experiment, transport::Carrier& carrier, PublishedTimes& times,
               placement::Placement placement, PartitionId self, unsigned threads, VirtualTime start);

  // Takes hosts that were started from `saved.images`, and restores the rest. It then times the exchanges, so
  // it returns on all partitions at about the same time.
  void begin(std::unique_ptr<supervisor::HostPool> pool, const SavedPartition& saved, bool pin_threads);

  bool alone() const { return placement.partitions == 1; }
  window::Share hosts_share(VirtualTime earliest) const;
  window::Share local_share() const;
  void pace(transport::WallClock::time_point until, EpochCosts& costs);

  // Waits for the next window's wall time, and publishes its cap. It gains `stride` at most.
  std::optional<window::Window> open_window(const pacing::Pacer& pacer, EpochCosts& costs);
  void record_window(const window::Window& window, const window::Share& share,
                     transport::WallClock::time_point start, EpochResult& result) const;

  const Experiment& experiment;
  transport::Carrier& carrier;
  PublishedTimes& times;
  unsigned threads;  // of the engine; until begin(), a simulation may lower it and keep their lanes
  const VirtualTime start_time;
  const placement::Placement placement;
  const Topology topology;
  const Layout layout;
  const Duration skew_bound;
  const std::vector<ElementId> elements;  // of this partition, ascending, so its hosts come first
  const std::vector<HostId> host_ids;

  transport::Mesh mesh;
  window::Exchange exchange;
  window::Boundary boundary;
  bodies::RemoteBodies bodies;
  std::unique_ptr<supervisor::HostPool> hosts;
  std::optional<Engine> engine;
  std::optional<window::Synchronizer> synchronizer;
  SkewRecord skew;  // of this epoch

  pacing::Stride stride{skew_bound};
  VirtualTime next = kNever;  // as published when the last window had ended
  std::vector<uint64_t> work_ns = std::vector<uint64_t>(elements.size());  // at the end of the last epoch
  std::chrono::nanoseconds busy_time{};                                    // likewise
  transport::WallClock::time_point epoch_wall_start;
};

// All partitions at once. `pages` is given if the order asks for a checkpoint.
EpochResult run_epoch(PartitionRun& run, const EpochOrder& order, PageStore* pages = nullptr);

// These run the windows of the epoch that the synchronizer has begun.
void run_windows_together(PartitionRun& run, const pacing::Pacer& pacer, EpochResult& result);
void run_windows_alone(PartitionRun& run, const pacing::Pacer& pacer, EpochResult& result);

// The state between two epochs, as a chunk for each element, so that any placement can take it up. All
// partitions save at once, which may throw NoCheckpoint. A round must follow.
std::map<ElementId, Bytes> save_partition(PartitionRun& run, PageStore& pages);
SavedPartition decode_partition(const PartitionRun& run, std::map<ElementId, Bytes> chunks,
                                PageReader& pages);

}  // namespace slowlight
