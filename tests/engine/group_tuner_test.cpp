#include "engine/group_tuner.hpp"

#include <gtest/gtest.h>

#include "engine/grouping.hpp"
#include "engine/scenario.hpp"

namespace slowlight {
namespace {

// By default a thread has 4.5 ms of work in each pass.
struct BusyNetwork {
  std::string shape = "pods: 8, racks_per_pod: 8";
  unsigned threads = 8;
  uint64_t hosts_ns = 1'000'000;  // of a group, in a pass
};

// What the tuner first asks for, if each group takes `ns_of` it in every pass.
std::optional<GroupCounts> next_counts(const Grouping& grouping, unsigned threads, const auto& ns_of) {
  GroupTuner tuner(grouping, threads, {});
  const auto start = GroupTuner::Clock::now();
  for (int pass = 1; pass < 100; ++pass) {
    for (GroupId group = 0; group < grouping.size(); ++group) {
      const auto now = group + 1 == grouping.size() ? start + pass * 5ms : GroupTuner::Clock::time_point{};
      if (const auto counts = tuner.note(group, kTimeZero + pass * 8us, ns_of(group), now)) return counts;
    }
  }
  return std::nullopt;
}

// One group of `stage` takes `hot_ns`. Returns the stages that are then cut by work, at once or after
// one other regrouping.
std::bitset<kStages> stages_cut_for(Stage stage, uint64_t hot_ns, const BusyNetwork& busy = {},
                                    const std::optional<GroupCounts>& regrouped = {}) {
  const Scenario scenario("topology: {fat_tree: {" + busy.shape +
                          ", hosts_per_rack: 16}, rate: 100Gbps, latency: 2us}\n");
  const Layout layout(scenario.experiment, scenario.topology);
  const Grouping grouping(layout, std::vector<bool>(layout.elements().size(), true), busy.threads,
                          regrouped.value_or(GroupCounts{}), {});
  GroupId hot = 0;
  while (grouping[hot].stage != stage) ++hot;
  const auto counts = next_counts(grouping, busy.threads, [&](GroupId group) {
    const uint64_t usual_ns = grouping[group].stage == Stage::kHost ? busy.hosts_ns : 50'000;
    return group == hot ? hot_ns : usual_ns;
  });
  if (!counts) return {};
  return counts->by_work.any() || regrouped ? counts->by_work : stages_cut_for(stage, hot_ns, busy, counts);
}

TEST(GroupTuner, cuts_only_the_stage_that_keeps_threads_waiting) {
  EXPECT_EQ(stages_cut_for(Stage::kAggregationDown, 300'000), 0);
  EXPECT_EQ(stages_cut_for(Stage::kAggregationDown, 3'000'000),
            1 << static_cast<int>(Stage::kAggregationDown));
  EXPECT_EQ(stages_cut_for(Stage::kHost, 15'000'000), 1 << static_cast<int>(Stage::kHost));
}

TEST(GroupTuner, cuts_a_small_networks_hosts_only_where_that_outweighs_the_tasks) {
  const BusyNetwork racks{"pods: 5, racks_per_pod: 4", 16, 240'000};
  EXPECT_EQ(stages_cut_for(Stage::kHost, 600'000, racks), 0);
  EXPECT_EQ(stages_cut_for(Stage::kHost, 1'000'000, racks), 1);
  const BusyNetwork half_racks{"pods: 4, racks_per_pod: 4", 32, 70'000};
  EXPECT_EQ(stages_cut_for(Stage::kHost, 200'000, half_racks), 0);
  EXPECT_EQ(stages_cut_for(Stage::kHost, 600'000, half_racks), 1);
  EXPECT_EQ(stages_cut_for(Stage::kHost, 200'000, {half_racks.shape, 32, 0}), 1);
}

// A cut by work leaves the idle hosts in more groups than were asked for, and so would any later one.
TEST(GroupTuner, comes_to_rest_under_a_steady_load_on_two_racks_of_many) {
  constexpr unsigned kThreads = 32;
  const Scenario scenario(
      "topology: {fat_tree: {pods: 16, racks_per_pod: 16, hosts_per_rack: 16}, "
      "rate: 100Gbps, latency: 2us}\n");
  const Layout layout(scenario.experiment, scenario.topology);
  std::vector<uint64_t> work_ns(layout.elements().size());
  std::fill_n(work_ns.begin(), 32, 20'000);
  std::optional<GroupCounts> counts = GroupCounts{.by_work = 1};
  for (int groupings = 0; counts; ++groupings) {
    ASSERT_LT(groupings, 5);
    const Grouping grouping(layout, std::vector<bool>(work_ns.size(), true), kThreads, *counts, work_ns);
    counts = next_counts(grouping, kThreads, [&](GroupId group) {
      uint64_t sum_ns = 0;
      for (const ElementId id : grouping[group].elements) sum_ns += work_ns[id];
      return sum_ns;
    });
  }
}

}  // namespace
}  // namespace slowlight
