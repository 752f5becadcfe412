// The hosts that share a real process, or one host with all its processes.
//
// Unless the experiment says otherwise, hosts share one only if none can reach another's memory.
// A pack runs on one core at a time, and the worker splits one for which threads wait. Packs never join, but
// a restore starts afresh.
#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.hpp"

namespace slowlight {
struct Experiment;
struct HostSettings;
class Topology;
}  // namespace slowlight

namespace slowlight::supervisor {

class Host;

struct alignas(64) Pack {
  static constexpr int kAnyCore = -1, kMoving = -2;

  // Makes these its hosts, in the order in which its process has them.
  void assign(std::vector<Host*> members);

  // Has its process run the hosts that are due, whose contract::doorbell_bit() these are.
  void ring(uint32_t due) const;

  std::atomic<int> core = kAnyCore;  // to which the processes are pinned
  std::atomic<uint32_t> size = 0;
  std::atomic<Host*> first = nullptr;  // null until the pack is used

  std::mutex mutex;  // held by the runner that runs any of its hosts, and guards the rest
  std::vector<Host*> hosts;
  uint32_t last_run = 0;  // the first of its hosts in the last batch
  std::chrono::steady_clock::time_point waited_since;
  std::chrono::steady_clock::duration waited{};  // by threads, for the mutex
  double cpu_s = 0;                              // at the watchdog's last look
};

// Whether a protection key keeps it from its neighbours: see runtime/link/keys.hpp.
bool needs_key(const HostSettings& host);

// A change of process costs some 30 us with cold caches, as much as three activations. So where threads have
// hosts to spare, the engine's groups have this many, twice the usual, and hold a large pack whole.
// A lone worker has no windows to even out, so its packs and groups are racks from one for each thread on.
std::optional<size_t> rack_pack_hosts(const Topology& topology, size_t hosts, unsigned threads);

// Otherwise, how many packs and groups each thread has. With only one, no load could move between threads
// without cutting a pack, so there are two even if they are half the usual size.
size_t packs_per_thread(size_t hosts, unsigned threads);

// The packs in which `hosts` start, as ascending indices into it.
std::vector<std::vector<size_t>> plan_packs(const Experiment& experiment, const Topology& topology,
                                            std::span<const HostId> hosts, unsigned threads);

}  // namespace slowlight::supervisor
