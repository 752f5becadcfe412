// One run of one group, on one thread and without a lock.
#pragma once

#include <chrono>

#include "engine/partition.hpp"

namespace slowlight {

// Does all of the group's work before `horizon`. What it sends stays in the thread's outbox.
void run_group(Partition& partition, GroupId group, VirtualTime horizon, ThreadState& thread);

// Exports what the thread has sent to other partitions, and returns the bundles for local groups, to be
// delivered.
Bundles& close_outbox(Partition& partition, ThreadState& thread);

// Shares out the thread's last run among the group's elements, and returns how long it took. It began at
// `time`, which becomes the present.
uint64_t account_for_run(Partition& partition, GroupId group, const ThreadState& thread,
                         std::chrono::steady_clock::time_point& time);

// Roughly what a group of switches takes.
constexpr uint64_t switches_cost_ns(size_t elements, size_t packets) {
  return 1000 * (elements + 1) + 60 * packets;
}

// Hosts' processes have to move too, and their next run costs about a third more.
inline constexpr uint64_t kHostsMoveNs = 20'000;

// What it costs to run a group on another core than the last time.
constexpr uint64_t move_cost_ns(bool has_hosts, uint64_t usual_ns) {
  constexpr uint64_t kSwitchesMoveNs = 2'000;
  return has_hosts ? kHostsMoveNs + usual_ns / 3 : kSwitchesMoveNs;
}

// A running mean. One long run counts for little: it may have been held up, or have loaded programs.
constexpr uint32_t usual_after(uint64_t usual_ns, uint64_t took_ns) {
  constexpr uint64_t kFirstNsMax = 2'000'000, kGrowthNs = 160'000;
  if (usual_ns == 0) return std::min(took_ns, kFirstNsMax);
  return std::min<uint64_t>((3 * usual_ns + std::min(took_ns, usual_ns * 3 / 2 + kGrowthNs)) / 4, UINT32_MAX);
}

}  // namespace slowlight
