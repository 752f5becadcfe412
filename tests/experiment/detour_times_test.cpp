#include "experiment/detour_times.hpp"

#include "experiment/fixture.hpp"
#include "experiment/ideal_time.hpp"
#include "experiment/round_trips.hpp"
#include "topology/detour.hpp"

namespace slowlight {
namespace {

using Changes = std::vector<DetourTimes::Change>;

// Looks at every change of the routes.
Changes find_plainly(const Experiment& experiment, const Topology& topology, NicId from, NicId to) {
  const auto slowest = [&](NicId start, NicId end, uint32_t bytes, std::span<const LinkId> down) {
    Detour detour(topology, down, end);
    std::vector<LinkId> room;
    const auto found = one_way_crossings(topology, experiment.switches, start, bytes, [&](NodeId at) {
      return at == topology.uplink(end).to ? topology.next_links(at, end) : detour.next_links(at, room);
    });
    return found ? found->slowest : Duration{};
  };
  Changes changes;
  for (Duration last{}; const VirtualTime time : routing_changes(experiment.faults)) {
    if (time >= experiment.stop) break;
    const std::vector<LinkId> down = links_avoided(experiment.faults, topology, time);
    const auto excess = [&](NicId start, NicId end, uint32_t bytes) {
      if (!Detour(topology, down, end).is_farther(topology.uplink(start).to)) return Duration{};
      const Duration now = slowest(start, end, bytes, down);
      return now == Duration{} ? now : std::max<Duration>(now - slowest(start, end, bytes, {}), 1ns);
    };
    const Duration longer = excess(from, to, topology.mtu()) + excess(to, from, kUdpHeaderBytes);
    if (std::exchange(last, longer) != longer) changes.push_back({time, longer});
  }
  return changes;
}

using Flapping = ExperimentFolder;

TEST_F(Flapping, detours_are_those_of_a_look_at_every_change) {
  for (const std::string network :
       {"fat_tree: {pods: 3, racks_per_pod: 2, hosts_per_rack: 2}",
        "fat_tree: {pods: 2, racks_per_pod: 3, hosts_per_rack: 3}",
        "graph: {hosts: 5, switches: [a, b, c, d, e, x, y], links: [[0, a], [1, b], [2, c], [3, d], [4, e],"
        " [a, b], [b, c], {between: [c, d], count: 2}, [d, e], [e, x], [x, a],"
        " {between: [[a, c, e], y], latency: 7us}, {between: [b, x], latency: 3us}]}"}) {
    size_t changes = 0;
    for (int seed = 1; seed <= 6; ++seed) {
      const Experiment experiment = load(fmt::format(R"(
seed: {}
stop: 3ms
topology: {{{}}}
programs: [{{run: [/bin/true]}}]
faults:
  - {{links: fabric, share: 100%, down: true, every: 1ms, for: {}us, timing: random}}
  - {{links: fabric, share: 20%, down: true, every: 500us, for: 100us, reroute: 0us}})",
                                                     seed, network, 60 * seed));
      const Topology topology(experiment.topology);
      const NicId from(seed % topology.nics());
      for (uint32_t host = 0; host < topology.hosts(); ++host) {
        const NicId to(host);
        const Changes found = DetourTimes(experiment, topology).between(from, to);
        ASSERT_EQ(found, find_plainly(experiment, topology, from, to)) << network << seed;
        changes += found.size();
      }
    }
    EXPECT_GT(changes, 100);
  }
}

}  // namespace
}  // namespace slowlight
