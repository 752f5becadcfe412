// One run of one work unit, on one thread and without a lock.
#pragma once

#include <chrono>

#include "engine/partition.hpp"

namespace slowlight {

struct UnitRun {
  using Clock = std::chrono::steady_clock;
  template <class T>
  using ByMember = std::array<T, Grouping::WorkUnit::kMembersMax>;

  // Does all of the unit's work before `horizon` and `cap`, and delivers what it sends. That is left in
  // `thread.new_mail`, to be announced.
  void perform(Partition& partition, ThreadState& thread);

  UnitId unit = 0;
  bool has_hosts = false;         // that are due
  VirtualTime horizon;            // in the unit's time
  VirtualTime cap;                // in each member's
  ByMember<VirtualTime> nexts;    // before and afterwards, but for new mail from other units
  ByMember<VirtualTime> reached;  // their latest horizons, before and afterwards

  // Results.
  ByMember<uint64_t> took_ns{};
  Clock::time_point ended;

 private:
  void run_racks(Partition& partition, ThreadState& thread);
  bool run_member(Partition& partition, ThreadState& thread, size_t member, VirtualTime until);
};

}  // namespace slowlight
