#include "supervisor/machine_needs.hpp"

#include <algorithm>

#include "supervisor/pack.hpp"

namespace slowlight::supervisor {

MachineNeeds needs_of(const Experiment& experiment, const Topology& topology, std::span<const HostId> hosts,
                      unsigned threads, unsigned peers) {
  const std::vector<std::vector<size_t>> packs = plan_packs(experiment, topology, hosts, threads);
  MachineNeeds needs{.hosts = hosts.size(),
                     .packs = packs.size(),
                     .processes = packs.size(),
                     .threads = threads,
                     .peers = peers};
  for (const std::vector<size_t>& pack : packs)
    needs.pack_hosts_max = std::max(needs.pack_hosts_max, pack.size());
  for (HostId host : hosts) {
    const auto runs_here = [&](const ProgramSettings& entry) {
      return std::ranges::binary_search(entry.hosts, host);
    };
    if (const auto programs = std::ranges::count_if(experiment.programs, runs_here); programs > 1)
      needs.processes += programs;
  }
  return needs;
}

}  // namespace slowlight::supervisor
