#include "fabric/arrival_order.hpp"

#include <gtest/gtest.h>

#include <set>

#include "base/random.hpp"
#include "engine/scenario.hpp"

namespace slowlight {
namespace {

TEST(ArrivalSorter, agrees_with_a_comparison_sort_however_times_and_ports_bunch) {
  constexpr uint32_t kInputs = 8;
  const Scenario scenario(
      "topology: {fat_tree: {pods: 1, racks_per_pod: 1, hosts_per_rack: 8}, "
      "rate: 100Gbps, latency: 1us}\n");
  const Layout layout(scenario.experiment, scenario.topology);
  const Network network(scenario.experiment, layout);
  const Precedes precedes(network);
  const ElementId tor = layout.sender(scenario.link("tor0", "h0"));
  ArrivalSorter sorter;
  for (uint64_t seed = 0; seed < 400; ++seed) {
    Random random(seed);
    const uint64_t near_ps = 1 << random.below(24), far_ps = 1ULL << random.below(60);
    const uint32_t ports = 1 + random.below(20), busy_ports = 1 + random.below(ports);
    std::vector<Packet> packets;
    std::set<std::pair<VirtualTime, uint32_t>> taken;
    for (uint64_t count = random.below(1 << random.below(11)); count > 0; --count) {
      const Packet packet{
          .time = time_from_ps(random.below(random.below(50) == 0 ? far_ps : near_ps)),
          .to = Inlet::of(tor, random.below(kInputs)),
          .flow = random.below(10) == 0 ? kNoPort : static_cast<uint32_t>(random.below(busy_ports))};
      if (taken.emplace(packet.time, packet.to.input()).second) packets.push_back(packet);
    }
    std::vector<Packet*> expected(packets.size());
    std::ranges::transform(packets, expected.begin(), [](Packet& packet) { return &packet; });
    std::ranges::sort(expected, precedes);
    ASSERT_TRUE(std::ranges::equal(sorter.sort(packets, precedes), expected)) << seed;

    std::vector<uint32_t> busy;
    sorter.deal(
        packets, ports, [](Packet& packet) { return packet.flow; },
        [&](uint32_t port) { busy.push_back(port); });
    ASSERT_TRUE(std::ranges::equal(busy, sorter.busy_ports())) << seed;
    for (uint32_t port = 0; port < ports; ++port) {
      std::vector<Packet*> of_port = expected;
      std::erase_if(of_port, [&](const Packet* packet) { return packet->flow != port; });
      ASSERT_TRUE(std::ranges::equal(sorter.sorted(port, precedes), of_port)) << seed;
      ASSERT_EQ(std::ranges::count(busy, port), !of_port.empty()) << seed;
    }
  }
}

}  // namespace
}  // namespace slowlight
