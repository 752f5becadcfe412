#include "supervisor/pack.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>

#include "supervisor/host.hpp"

namespace slowlight::supervisor {
namespace {

// As in the engine's groups: enough hosts to be worth a task, and few enough to fit a core's cache.
constexpr size_t kUsualHosts = 16;

// With so many racks for each thread, the engine keeps racks whole.
constexpr double kRacksPerThreadMin = 3.5;

size_t whole_racks(const Topology& topology, size_t hosts_min) {
  const size_t rack = topology.fat_tree() ? topology.fat_tree()->hosts_per_rack : kUsualHosts;
  return (hosts_min + rack - 1) / rack * rack;
}

bool are_enough(size_t hosts, size_t hosts_each, unsigned threads) {
  return static_cast<double>(hosts) >= kRacksPerThreadMin * static_cast<double>(hosts_each * threads);
}

}  // namespace

std::optional<size_t> large_pack_hosts(const Topology& topology, size_t hosts, unsigned threads) {
  const size_t large = whole_racks(topology, 2 * kUsualHosts);
  return large == 2 * kUsualHosts && are_enough(hosts, large, threads) ? std::optional(large) : std::nullopt;
}

void Pack::assign(std::vector<Host*> members) {
  hosts = std::move(members);
  size = hosts.size();
  first = hosts.front();
  waited = {};
  waited_since = std::chrono::steady_clock::now();
  for (Host* host : hosts) host->join(*this);
}

void Pack::ring() const {
  uint32_t& doorbell = hosts.front()->block().port().doorbell;
  std::atomic_ref(doorbell).fetch_add(1);
  syscall(SYS_futex, &doorbell, FUTEX_WAKE, 1);
}

std::vector<std::vector<size_t>> plan_packs(const Experiment& experiment, std::span<const HostId> hosts) {
  const uint32_t asked = experiment.host.per_process;
  const uint32_t hosts_each = asked == HostSettings::kAutomatic ? 1 : asked;
  std::vector<size_t> order(hosts.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) { return hosts[index]; });
  std::vector<std::vector<size_t>> packs;
  for (const size_t index : order) {
    if (packs.empty() || hosts[packs.back().front()] / hosts_each != hosts[index] / hosts_each)
      packs.emplace_back();
    packs.back().push_back(index);
  }
  return packs;
}

}  // namespace slowlight::supervisor
