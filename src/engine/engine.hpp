// Runs one partition's elements on a set of threads. It knows nothing of other machines but what it is told.
//
// There is no event queue. Where a window is too short for a packet to cross a link, each thread runs its own
// shard of the elements (shards.hpp). In a longer one they follow their horizons, without a barrier
// (horizon_tracker.hpp), unless one partition has a whole network of whole switches (bands.hpp). Between
// calls all threads rest. One thread makes all the calls, and works as thread 0 in them. After an exception
// the engine can only be destroyed.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "engine/foreign_bodies.hpp"
#include "engine/handover.hpp"
#include "fabric/census.hpp"
#include "fabric/layout.hpp"
#include "results/records.hpp"
#include "supervisor/host_pool.hpp"

namespace slowlight {

class Bands;
class HeadStart;
class Shards;
class ThreadAssigner;
class ThreadPool;
struct Partition;

struct EngineOptions {
  Owners owners;  // empty if this partition owns all
  PartitionId self = 0;
  unsigned threads = 1;
  bool pin = true;  // each thread to a core: see cores.hpp

  // No cap will lie further than this beyond its floor. If it is given, nobody asks for progress().
  Duration window_max = Duration::max();

  // Takes what one task sends to another partition, on that task's thread. Every body in it is foreign. It
  // may block, and what it throws comes out of advance().
  std::function<void(unsigned thread, PartitionId peer, const Parcel& parcel)> exporter;

  // For tests: if not 0, seeds a random shortening of horizons, which must change no result.
  // The environment variable SLOWLIGHT_JITTER does the same.
  uint64_t jitter = 0;

  // If set: those of an earlier engine with the same options, which keep their cores.
  std::shared_ptr<ThreadPool> pool;
};

class Engine {
 public:
  // The arguments must outlive the engine. `hosts` has this partition's hosts, already started or restored.
  Engine(const Experiment& experiment, const Layout& layout, supervisor::HostPool& hosts,
         ForeignBodies& bodies, EngineOptions options);
  ~Engine();

  // Once, in a run from time zero: a switch's own code may have set timers.
  void start_switches();

  // Packets from other partitions, in parts that different threads may give to Engine::accept() at once.
  struct Imports {
    size_t parts;
    std::function<void(unsigned thread, size_t part)> accept;
  };

  // Takes the imports, and does all the work before `cap` that is safe, and none at or after it. Each element
  // of another partition counts as having reached `floor` (the global minimum), or what set_remote_progress()
  // said if that is later.
  void advance(VirtualTime cap, VirtualTime floor, const Imports& imports = {});

  // The same, but it may stop once the elements that border on other partitions can go no further. It then
  // returns true, and an advance() with the same times does the rest, for which no peer waits. That comes
  // before any new remote progress.
  bool advance_border(VirtualTime cap, VirtualTime floor, const Imports& imports);

  // From now on, under the cut by planes and behind whole ToRs: whether that leaves the hosts' last step for
  // later, or makes it, and so lets the ToRs send for two links more (head_start.hpp).
  void give_head_starts(bool does) { gives_head_starts_ = does; }

  // The same as advance() for a partition that owns all, but moves the cap on while the threads work, so that
  // they need not meet. Well before the cap, any one of them gives `extend` the earliest unfinished work
  // while the others wait. It returns a later cap, or else is not asked again. It must not throw, nor use the
  // engine.
  using Extender = std::function<VirtualTime(VirtualTime floor)>;
  void advance_alone(VirtualTime cap, VirtualTime floor, const Extender& extend);

  // The earliest unfinished work here, or kNever. Exported packets do not count.
  VirtualTime next() const;

  // Lengthens a window to a whole number of steps (steps.hpp), if it is longer than one. That wakes no host
  // more often.
  Duration in_whole_steps(Duration window) const;

  // The latest horizon that any element has been run to: no later than any cap so far.
  VirtualTime clock() const;

  // The time of the last thing that ended in this partition's fabric: a drop, or a pause frame's arrival.
  VirtualTime last_drop() const;

  // Takes them without running anything.
  void take(const Imports& imports);

  // For Imports::accept. Throws Error if a packet is malformed, or not for an element of this partition.
  void accept(unsigned thread, const Parcel& parcel);

  // A remote element will send nothing more, beyond what was accepted, that is handled before
  // `time` + Layout::delay(). Only grows.
  void set_remote_progress(ElementId remote, VirtualTime time);

  // That promise for a local element, as the last advance() left it, given that the exports are sent first.
  // It goes beyond the cap where the element's inputs allow.
  VirtualTime progress(ElementId local) const;

  // For a layout with two forms, under causal sync. An engine starts joined, and must be so for save().
  const Layout& form() const;

  // After each advance() of the split form.
  Census census();

  // In either form, while no element anywhere is beyond `floor`, and every export has been accepted.
  Census survey(VirtualTime floor);

  // Likewise, and on all partitions at once: each hands over something to each, itself too, and then takes
  // over what it was handed. Remote progress is forgotten.
  std::vector<Handover> hand_over(const Layout& next, uint32_t partitions);
  void take_over(const Layout& next, std::span<const Handover> handovers);

  // Adds the fabric's records of the epoch, not the hosts'. Everything before `segment.end` is done and
  // nothing else, and every packet that was exported anywhere has been accepted.
  void close_epoch(Segment& segment);
  // Before the caller starts threads, which would share its core. Closing and saving do that too.
  void unpin_caller();

  // The state of local elements after close_epoch(), one chunk each, with the bodies that are not foreign.
  // A host's chunk holds the packets on their way to it. A chunk is empty if the element is as at time zero.
  std::vector<Bytes> save(std::span<const ElementId> elements, PageStore& pages);

  // Gives a saved state to an element that has not run here, under any partitioning. Bodies in the chunk go
  // to ForeignBodies::adopt(). Throws Error if the chunk is damaged.
  void restore(ElementId id, ByteView bytes, PageReader& pages);

  // Releases the bodies that its packets have in the hosts' pools, and gives its threads for the next engine.
  // It is then good only to be destroyed.
  std::shared_ptr<ThreadPool> retire();

  // Wall nanoseconds spent on each element so far, shared out within a batch by packets. By ElementId.
  // A rack part's count for the element that it feeds.
  std::span<const uint64_t> work_ns() const;

  unsigned threads() const;

  // See ThreadPool::keep_awake().
  void keep_awake(std::chrono::nanoseconds time);

  // The time that the threads have spent on tasks so far, together.
  std::chrono::nanoseconds busy_time() const;

  // Calls `job(thread, i)` for each i below `count`, on the engine's threads. The caller joins in after
  // `meanwhile`, if there is one, which must not use the engine.
  void parallel_for(size_t count, const std::function<void(unsigned, size_t)>& job,
                    const std::function<void()>& meanwhile = {});

 private:
  bool advance_switches(VirtualTime cap, VirtualTime floor, const Imports& imports);
  VirtualTime group_progress(uint32_t group) const;
  void hold_hosts();
  void find_entries(VirtualTime floor);

  std::unique_ptr<Partition> partition_;
  std::shared_ptr<ThreadPool> pool_;
  std::unique_ptr<Shards> shards_;  // one of these three
  std::unique_ptr<Bands> bands_;
  std::unique_ptr<ThreadAssigner> assigner_;
  IdTable<ElementId, VirtualTime> remote_progress_;           // empty until one is set
  std::vector<VirtualTime> entries_;                          // by group, for the horizon tracker
  mutable std::vector<std::optional<VirtualTime>> progress_;  // by group, once asked for
  std::unique_ptr<HeadStart> head_start_;                     // null until one is wanted
  bool holds_hosts_ = false, gives_head_starts_ = false;
};

}  // namespace slowlight
