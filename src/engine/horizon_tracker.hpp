// Decides which work units may run, and how far. It has no threads and no locks of its own.
//
// Each unit has a `next`: its earliest unfinished work. Whatever happens later is caused by some unit's work,
// so a unit's horizon is the least, over all units, of their `next` plus the distance from there. Idle units
// play no part in that, which is why idle time is jumped and nothing is sent just to say that time has
// passed. Units far apart in the network may be as far apart in time, so there is no barrier.
//
// Running whatever can move would make ever smaller batches. So a unit waits until it can reach the end of
// its step (steps.hpp). Among switches there may be loops shorter than a step, so a switch also goes ahead
// when it can move by its shortest input's delay. Then some unit can always run: the hosts whose step ends
// first wait for no other hosts, nor do the switches that they wait for, and of those switches in the
// earliest step the one with the least `next` waits for no other.
//
// All this happens under one lock, and a large network has hundreds of units. But whatever reaches a unit
// comes through one of its few sources, and a source that has run lately gets nothing before its last
// horizon. So in a busy network a look at the sources is enough.
#pragma once

#include <vector>

#include "engine/steps.hpp"

namespace slowlight {

class HorizonTracker {
 public:
  // The arguments outlive the tracker, which keeps each group's next in `group_nexts`.
  HorizonTracker(const Grouping& grouping, std::span<VirtualTime> group_nexts);

  // ---- At rest.

  // Nothing will run at or after `cap`. `entries` has, by group, the earliest time at which a packet from
  // another partition may still come to it.
  void begin(VirtualTime cap, std::span<const VirtualTime> entries);

  // ---- Until nothing is ready and nothing runs.

  // The units that have become ready since the last forget_ready(). Each stays so until it is started.
  std::span<const UnitId> ready() const { return ready_; }
  void forget_ready() { ready_.clear(); }

  // Starts a ready unit, and returns its horizon. The cap holds for each member too.
  VirtualTime start(UnitId unit);

  // Raises the cap, if nothing can come from another partition. Running units keep the old one.
  void extend(VirtualTime cap);

  // A running unit has sent packets to `group`. It must post them before it finishes. Also allowed at rest.
  void post(GroupId group, VirtualTime earliest);

  // `nexts` is by member, and covers all that was posted to them.
  void finish(UnitId unit, std::span<const VirtualTime> nexts);

  // ---- At any time.

  // From any thread, before it takes the lock to finish the unit.
  void prefetch(UnitId unit) const;

  const Steps& steps() const { return steps_; }
  VirtualTime cap() const { return cap_; }

  // Of the unit's work that the cap allows, in the unit's time.
  VirtualTime due(UnitId unit) const { return dues_[unit]; }

  // The group will handle nothing before this, whatever the cap.
  VirtualTime progress(GroupId group) const;

 private:
  // A unit that waits has the unit that holds it back as its state.
  enum State : uint32_t { kIdle = UINT16_MAX, kPosted, kReady, kRunning };

  VirtualTime local_horizon(UnitId unit) const;
  VirtualTime usable_horizon(UnitId unit) const;
  VirtualTime goal(UnitId unit) const { return std::min(steps_.goal(unit, dues_[unit]), limits_[unit]); }
  uint32_t blocker(UnitId unit) const;
  VirtualTime remote_horizon(UnitId unit) const;
  VirtualTime own_cap(UnitId unit) const;
  void sum_up(UnitId unit);
  void review(UnitId unit);

  const Grouping& grouping_;
  Steps steps_;
  VirtualTime cap_;
  std::span<VirtualTime> group_nexts_;

  // By unit, and in its time.
  std::vector<VirtualTime> entries_;
  std::vector<VirtualTime> limits_;  // what the cap and other partitions allow
  std::vector<VirtualTime> nexts_;   // stays as it is while the unit runs
  std::vector<VirtualTime> dues_;
  std::vector<VirtualTime> horizons_;  // the latest since begin()
  std::vector<uint32_t> states_;

  std::vector<UnitId> ready_;
};

}  // namespace slowlight
