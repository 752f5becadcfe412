// The parts of Bands that need no threads. equivalence_test.cpp has the whole.
#include <gtest/gtest.h>

#include "engine/homes.hpp"
#include "engine/scenario.hpp"
#include "engine/task_desk.hpp"

namespace slowlight {
namespace {

TEST(Bands, a_pods_hosts_are_six_links_from_those_of_any_other) {
  const Scenario scenario(
      "topology: {fat_tree: {pods: 4, racks_per_pod: 4, hosts_per_rack: 32}, rate: 100Gbps, latency: 2us}\n"
      "switch: {shared_buffer: {}, pfc: {priorities: [0]}}\n");
  const Layout layout(scenario.experiment, scenario.topology);
  const Grouping groups(layout, std::vector<bool>(layout.elements().size(), true), 32, {}, {},
                        Coupling::kByBands);
  const Grouping bands(layout, groups, 4);
  ASSERT_EQ(bands.size(), 4 + 1 + 4 + 4);
  for (UnitId from = 0; from < 4; ++from) EXPECT_EQ(bands.distances_to(0)[from] / 2us, from == 0 ? 2 : 6);
}

std::vector<int> homes_after(std::vector<GroupLoad> groups, size_t threads) {
  find_homes(groups, threads);
  std::vector<int> homes(groups.size());
  std::ranges::transform(groups, homes.begin(), &GroupLoad::home);
  return homes;
}

TEST(Bands, homes_are_runs_with_equal_work_and_switches_make_up_for_hosts) {
  const GroupLoad part{.recent_ns = 1000, .stage = Stage::kTorDown};
  EXPECT_EQ(homes_after({{5000}, {0}, {3000}, part, part, part, part}, 2),
            (std::vector{0, 1, 1, 0, 1, 1, 1}));
}

TEST(Bands, no_group_moves_for_less_than_that_costs) {
  const auto three_to_one = [](uint64_t move_ns) {
    return std::vector<GroupLoad>{
        {1000, move_ns}, {1000, move_ns}, {1000, move_ns}, {1000, move_ns, Stage::kHost, 1}};
  };
  EXPECT_EQ(homes_after(three_to_one(100), 2), (std::vector{0, 0, 1, 1}));
  EXPECT_EQ(homes_after(three_to_one(5000), 2), (std::vector{0, 0, 0, 1}));
}

TEST(Bands, a_quiet_network_gathers_on_few_threads) {
  EXPECT_EQ(homes_after({{10, 20'000}, {10, 20'000, Stage::kHost, 7}}, 1), (std::vector{0, 0}));
}

TEST(Bands, a_desk_gives_its_thread_the_earliest_and_others_only_what_would_wait_long) {
  const TaskDesk::Clock::time_point now(1s);
  TaskDesk desk;
  desk.add(std::array{TaskDesk::Task{kTimeZero + 2us, 90'000, 1, true}}, now);
  desk.add(std::array{TaskDesk::Task{kTimeZero + 1us, 10'000, 7, false}}, now);
  EXPECT_FALSE(desk.take(now, 0, 7));
  EXPECT_EQ(desk.take(now).value().group, 7);
  EXPECT_FALSE(desk.steal(now + 5us));
  EXPECT_EQ(desk.steal(now + 1ms).value().group, 1);  // its thread has stalled
  EXPECT_TRUE(desk.is_empty());
}

}  // namespace
}  // namespace slowlight
