#include "engine/steps.hpp"

#include <gtest/gtest.h>

#include "engine/scenario.hpp"

namespace slowlight {
namespace {

// The shortest packet's time over one link.
constexpr Duration kHop = 2us + Duration{6720};

struct Grouped {
  Grouped(uint32_t pods, unsigned threads, const std::string& rest = "")
      : scenario(fmt::format("topology: {{fat_tree: {{pods: {}, racks_per_pod: 8, hosts_per_rack: 16}}, "
                             "rate: 100Gbps, latency: 2us}}\n{}",
                             pods, rest)),
        layout(scenario.experiment, scenario.topology),
        grouping(layout, std::vector<bool>(layout.elements().size(), true), threads, {}, {}),
        steps(grouping) {}

  Duration goal(UnitId unit) const { return steps.goal(unit, kTimeZero) - kTimeZero; }

  Scenario scenario;
  Layout layout;
  Grouping grouping;
  Steps steps;
};

TEST(Steps, racks_run_two_host_to_host_delays_and_the_halves_of_the_pods_take_turns) {
  const Grouped grouped(4, 8);
  for (UnitId rack = 0; rack < 32; ++rack) {
    EXPECT_TRUE(grouped.grouping.units()[rack].is_racks());
    EXPECT_EQ(grouped.grouping.units()[rack].home, rack % 16 / 2);
    EXPECT_EQ(grouped.goal(rack), rack < 16 ? 4 * kHop : 2 * kHop);
  }
}

TEST(Steps, racks_go_in_pairs_where_threads_have_many) {
  const Grouped grouped(4, 4);
  for (UnitId pair = 0; pair < 16; ++pair) {
    const Grouping::WorkUnit& unit = grouped.grouping.units()[pair];
    EXPECT_EQ(grouped.grouping[unit.groups[Grouping::WorkUnit::kHosts]].elements.size(), 32);
    EXPECT_EQ(unit.home, pair % 8 / 2);
    EXPECT_EQ(grouped.goal(pair), pair < 8 ? 4 * kHop : 2 * kHop);
  }
}

TEST(Steps, hosts_run_one_host_to_host_delay_where_rack_units_would_not_do) {
  EXPECT_EQ(Grouped(4, 32).goal(0), 4 * kHop);
  EXPECT_EQ(Grouped(4, 33).goal(0), 2 * kHop) << "too few racks for the threads";
  EXPECT_EQ(Grouped(1, 2).goal(0), 2 * kHop) << "one pod for several threads";
  EXPECT_EQ(Grouped(4, 4, "switch: {shared_buffer: {}}\n").goal(0), 2 * kHop) << "whole switches";
  EXPECT_EQ(Grouped(1, 1).goal(0), 4 * kHop);
}

}  // namespace
}  // namespace slowlight
