// What the fabric computes from NICs' numbers holds up to the largest.
#include <gtest/gtest.h>

#include "experiment/experiment.hpp"
#include "fabric/draws.hpp"
#include "fabric/layout.hpp"

namespace slowlight {
namespace {

TEST(NicDivisor, is_exact_on_both_sides_of_every_multiple) {
  for (uint32_t count = 1; count <= kHostsMax; ++count) {
    const NicDivisor divisor(count);
    bool is_exact = divisor.divide(kHostsMax - 1) == (kHostsMax - 1) / count;
    for (uint32_t quotient = 1; quotient * count < kHostsMax; ++quotient) {
      is_exact &= divisor.divide(quotient * count) == quotient &&
                  divisor.divide(quotient * count - 1) == quotient - 1;
    }
    ASSERT_TRUE(is_exact) << count;
  }
}

TEST(Draws, a_flow_depends_on_the_high_bits_of_both_ends) {
  EXPECT_EQ(draws::flow(0xfedc, 0xba98, 17, 0x7654, 0x3210), mix(0xfedc'ba98'7654'3210, 17) >> 40);
  std::set<uint32_t> flows;
  for (uint32_t source = 5; source < kHostsMax; source += 1U << 16) {
    for (uint32_t destination = 7; destination < kHostsMax; destination += 1U << 16)
      flows.insert(draws::flow(NicId{source}, NicId{destination}, 17, 1, 2));
  }
  EXPECT_EQ(flows.size(), (kHostsMax >> 16) * (kHostsMax >> 16));
}

TEST(Layout, leads_packets_through_the_largest_non_blocking_tree) {
  Experiment experiment;
  const Medium medium{Rate{100'000'000'000}, 1us};
  experiment.topology.fat_tree = FatTree{64, 64, 64, 64, 4096, medium, medium, medium};
  const Topology topology(experiment.topology);
  const Layout layout(experiment, topology);
  ASSERT_EQ(topology.nics(), kHostsMax);
  ASSERT_FALSE(layout.whole_switches());
  Random random(1);
  for (int i = 0; i < 20'000; ++i) {
    const NicId source(random.below(kHostsMax)),
        destination(source.number ^ (1 + random.below((2 << i % kHostBits) - 1)));
    for (LinkId link = topology.link_of(source);;) {
      const Inlet inlet = layout.exit(link).toward(destination);
      ASSERT_EQ(layout.input(inlet).link, link);
      if (inlet.element() == element_of(host_of(destination))) break;
      const auto onward = topology.next_links(topology.link(link).to, destination);
      link = onward[random.below(onward.size())];
      ASSERT_EQ(layout.sender(link), inlet.element());
    }
  }
}

}  // namespace
}  // namespace slowlight
