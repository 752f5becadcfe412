#include "engine/group_tuner.hpp"

#include <gtest/gtest.h>

#include "engine/grouping.hpp"
#include "engine/scenario.hpp"

namespace slowlight {
namespace {

// In a busy network, where a thread has 4.5 ms of work in each pass, one group of `stage` takes `hot_ns`.
// Returns the stages that are then cut by work.
std::bitset<kStages> stages_cut_for(Stage stage, uint64_t hot_ns) {
  constexpr unsigned kThreads = 8;
  const Scenario scenario(
      "topology: {fat_tree: {pods: 8, racks_per_pod: 8, hosts_per_rack: 16}, "
      "rate: 100Gbps, latency: 2us}\n");
  const Layout layout(scenario.experiment, scenario.topology);
  const Grouping grouping(layout, std::vector<bool>(layout.elements().size(), true), kThreads, {}, {});
  GroupId hot = 0;
  while (grouping[hot].stage != stage) ++hot;
  GroupTuner tuner(grouping, kThreads, {});
  const auto start = GroupTuner::Clock::now();
  for (int pass = 1; pass < 100; ++pass) {
    for (GroupId group = 0; group < grouping.size(); ++group) {
      const uint64_t usual_ns = grouping[group].stage == Stage::kHost ? 1'000'000 : 50'000;
      const auto now = group + 1 == grouping.size() ? start + pass * 5ms : GroupTuner::Clock::time_point{};
      if (const auto counts =
              tuner.note(group, kTimeZero + pass * 8us, group == hot ? hot_ns : usual_ns, now))
        return counts->by_work;
    }
  }
  return {};
}

TEST(GroupTuner, cuts_only_the_stage_that_keeps_threads_waiting) {
  EXPECT_EQ(stages_cut_for(Stage::kAggregationDown, 300'000), 0);
  EXPECT_EQ(stages_cut_for(Stage::kAggregationDown, 3'000'000),
            1 << static_cast<int>(Stage::kAggregationDown));
  EXPECT_EQ(stages_cut_for(Stage::kHost, 15'000'000), 1 << static_cast<int>(Stage::kHost));
}

}  // namespace
}  // namespace slowlight
