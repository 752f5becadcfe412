#include "supervisor/pack.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>

#include "supervisor/host.hpp"
#include "supervisor/process/machine.hpp"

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

// Without keys nothing checks the pointers of Linux's stack. An experiment may vouch for Linux's own.
bool may_share(const HostSettings& host) {
  return !host.kernel || needs_key(host) ||
         (host.per_process != HostSettings::kAutomatic && host.kernel->recipe.modules.empty());
}

// Hosts with the same number start together. `rank` is the host's place among this worker's `count`.
size_t pack_number(const Experiment& experiment, const Topology& topology, HostId host, size_t rank,
                   size_t count, unsigned threads) {
  if (experiment.host.per_process != HostSettings::kAutomatic) return host / experiment.host.per_process;
  if (const auto each = rack_pack_hosts(topology, count, threads)) return rank / *each;
  const size_t racks = whole_racks(topology, kUsualHosts);
  if (racks <= contract::kPackHostsMax && are_enough(count, racks, threads)) return host / racks;
  const size_t groups = packs_per_thread(count, threads) * threads;
  return (2 * rank + 1) * groups / (2 * count);
}

}  // namespace

bool needs_key(const HostSettings& host) { return host.kernel && has_protection_keys(); }

size_t packs_per_thread(size_t hosts, unsigned threads) {
  const size_t each = hosts / threads;
  return each < kUsualHosts ? 1 : std::max<size_t>(each / kUsualHosts, 2);
}

std::optional<size_t> rack_pack_hosts(const Topology& topology, size_t hosts, unsigned threads) {
  const size_t large = whole_racks(topology, 2 * kUsualHosts);
  if (large == 2 * kUsualHosts && are_enough(hosts, large, threads)) return large;
  const auto& tree = topology.fat_tree();
  if (!tree || tree->pods == 1 || tree->rack_switches() > 1 || hosts != topology.hosts()) return std::nullopt;
  const size_t usual = whole_racks(topology, kUsualHosts);
  return usual <= contract::kPackHostsMax && hosts >= usual * threads && !are_enough(hosts, usual, threads)
             ? std::optional(usual)
             : std::nullopt;
}

void Pack::assign(std::vector<Host*> members) {
  hosts = std::move(members);
  size = hosts.size();
  first = hosts.front();
  waited = {};
  waited_since = std::chrono::steady_clock::now();
  for (Host* host : hosts) host->join(*this);
}

void Pack::ring(uint32_t due) const {
  uint32_t& doorbell = hosts.front()->block().port().doorbell;
  std::atomic_ref(doorbell).fetch_or(due);
  syscall(SYS_futex, &doorbell, FUTEX_WAKE, 1);
}

std::vector<std::vector<size_t>> plan_packs(const Experiment& experiment, const Topology& topology,
                                            std::span<const HostId> hosts, unsigned threads) {
  std::vector<size_t> order(hosts.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) { return hosts[index]; });
  std::vector<std::vector<size_t>> packs;
  // Hosts with kernels share only among themselves, so each kind has a pack open.
  struct Open {
    std::pair<size_t, size_t> name{SIZE_MAX, 0};
    size_t index = 0;
  } with_kernels, plain;
  for (size_t rank = 0; rank < order.size(); ++rank) {
    const HostId host = hosts[order[rank]];
    const HostSettings& settings = experiment.host.of(host);
    if (!may_share(settings)) {
      packs.push_back({order[rank]});
      continue;
    }
    Open& open = settings.kernel ? with_kernels : plain;
    const std::pair<size_t, size_t> name(pack_number(experiment, topology, host, rank, hosts.size(), threads),
                                         settings.kernel ? host / contract::kKeyedHostsMax : 0);
    if (std::exchange(open.name, name) != name ||
        host - hosts[packs[open.index].front()] >= contract::plot::kCount) {
      open.index = packs.size();
      packs.emplace_back();
    }
    packs[open.index].push_back(order[rank]);
  }
  return packs;
}

}  // namespace slowlight::supervisor
