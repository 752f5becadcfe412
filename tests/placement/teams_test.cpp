// Whom the Decider lets work.
#include <gmock/gmock.h>

#include <cmath>
#include <numeric>

#include "base/random.hpp"
#include "placement/imagined.hpp"

namespace slowlight::placement::teams_test {
namespace {

using testbed::first;
using testbed::Imagined;
using testbed::machines;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Le;
using testing::Not;
using testing::SizeIs;

constexpr double kFar = 3e-3, kNear = 30e-6;  // round trips

Team first_team(std::span<const Candidate> all, std::span<const Decider::Grain> grains, double load,
                double round_trip_s) {
  const auto shares = Decider({load}, /*picks_team=*/true).first_shares(all, grains, round_trip_s);
  Team team = first(all.size());
  std::erase_if(team, [&](PartitionId id) { return shares[id] == 0; });
  return team;
}

TEST(Teams, the_reference_starts_on_the_calmest_16_of_64_far_machines_but_on_all_near_ones) {
  auto all = machines(64);
  const Decider::Grain grains[] = {{256, 6us}, {16, 12us}};
  EXPECT_THAT(first_team(all, grains, 5300, kNear), SizeIs(64));
  Team calmest;
  for (PartitionId id = 0; id < 64; ++id) {
    all[id].robbed = id % 4 == 1 ? 0.01 : 0.02 + 0.1 * (id % 7);
    if (id % 4 == 1) calmest.push_back(id);
  }
  EXPECT_EQ(first_team(all, grains, 5300, kFar), calmest);
}

TEST(Teams, a_larger_run_starts_on_all_the_calm_ones) {
  auto all = machines(64);
  const Decider::Grain pods[] = {{64, 12us}};
  EXPECT_THAT(first_team(all, pods, 21'000, kFar), SizeIs(64));
  for (size_t id = 48; id < 64; ++id) all[id].robbed = 0.8;
  EXPECT_EQ(first_team(all, pods, 21'000, kFar), first(48));
}

TEST(Teams, all_start_a_run_that_cannot_be_divided) {
  const Decider::Grain host[] = {{1, 2us}};
  EXPECT_THAT(first_team(machines(3), host, 1, kFar), SizeIs(3));
}

TEST(Teams, a_run_starts_on_enough_for_its_memory_and_on_all_workers_of_one_machine) {
  const Decider::Grain racks[] = {{256, 2us}};
  EXPECT_THAT(first_team(machines(1000), racks, 1, kFar), SizeIs(16));
  EXPECT_THAT(first_team(machines(1000), racks, 100'000, /*round_trip_s=*/10), SizeIs(50));
  EXPECT_THAT(first_team(machines(64), racks, 1, kFar), SizeIs(16));
  EXPECT_THAT(first_team(machines(64, false), racks, 1, kFar), SizeIs(64));
}

struct Far : Imagined {
  Far(uint32_t count, uint32_t members, uint32_t pods)
      : Imagined(machines(count), members, SyncMode::kCausal,
                 fmt::format("fat_tree: {{pods: {}, racks_per_pod: 2, hosts_per_rack: 4}}", pods)) {
    outlook.shift_s = 0.5;
    work_s = 0.3;
    exchange_s = 0.005;
  }
};

struct OnOneMachine : Imagined {
  explicit OnOneMachine(uint32_t workers)
      : Imagined(machines(workers, false), workers, SyncMode::kStrict,
                 fmt::format("fat_tree: {{pods: {}, racks_per_pod: 2, hosts_per_rack: 4}}", workers)) {
    outlook.shift_s = 0.2;
    work_s = 0.003 * workers;
    exchange_s = 1e-4;
  }
};

TEST(Teams, a_member_that_is_robbed_swaps_with_the_calmest_that_sits_out) {
  Far run(20, 16, 16);
  for (const size_t id : {16, 17, 19}) run.all[id].robbed = 0.3;
  EXPECT_THAT(run.run(30), IsEmpty());
  run.all[5].robbed = 1;
  EXPECT_THAT(run.run(30), ElementsAre(Le(2)));
  EXPECT_THAT(run.team(), testing::AllOf(SizeIs(16), Contains(18), Not(Contains(5))));
}

TEST(Teams, a_worker_with_a_third_of_its_core_sits_out_and_is_taken_back) {
  for (const uint32_t workers : {4, 16}) {
    OnOneMachine run(workers);
    run.all[1].robbed = 2;
    EXPECT_THAT(run.run(30), ElementsAre(Le(1)));
    EXPECT_THAT(run.team(), testing::AllOf(SizeIs(workers - 1), Not(Contains(1))));
    run.all[1].robbed = 0;
    EXPECT_THAT(run.run(30), SizeIs(1));
    EXPECT_THAT(run.team(), SizeIs(workers));
  }
}

TEST(Teams, a_worker_that_is_often_stopped_sits_out_though_its_gauge_shows_little) {
  for (const double reading : {0.0, 0.5}) {
    OnOneMachine run(3);
    run.all[2].robbed = reading;
    run.slowness[2] = reading > 0 ? 2 : 6;
    run.stalls_s[2] = 0.005;
    EXPECT_THAT(run.run(2), SizeIs(1));
    EXPECT_THAT(run.team(), ElementsAre(0, 1));
  }
}

TEST(Teams, nobody_sits_out_on_an_evenly_crowded_machine) {
  OnOneMachine run(16);
  Random random(1);
  for (int epoch = 0; epoch < 300; ++epoch) {
    const double crowd = random.below(30) / 10.0;
    for (Candidate& each : run.all) each.robbed = crowd * (0.5 + random.below(16) / 10.0);
    ASSERT_THAT(run.run(1), IsEmpty());
  }
}

TEST(Teams, neither_one_bad_epoch_nor_a_loss_of_all_members_nor_the_end_of_a_run_changes_the_team) {
  Far run(32, 16, 16);
  run.all[3].robbed = 4;
  EXPECT_THAT(run.run(1), IsEmpty());
  for (const PartitionId id : run.team()) run.all[id].robbed = 0.3;
  EXPECT_THAT(run.run(30), IsEmpty());
  run.all[3].robbed = 4;
  run.outlook.left_s = 0.5;
  EXPECT_THAT(run.run(30), IsEmpty());
}

TEST(Teams, the_team_follows_what_rounds_cost_as_far_as_memory_allows) {
  Far run(64, 16, 64);
  run.run(5);
  EXPECT_THAT(run.team(), SizeIs(64));
  run.work_s = 1e-3;
  run.memory_bytes = 290e9;
  run.run(60);
  EXPECT_THAT(run.team(), SizeIs(32));
  run.memory_bytes = 450e9;
  EXPECT_THAT(run.run(1), SizeIs(1));
  EXPECT_GE(run.team().size(), 50U);
}

TEST(Teams, one_that_is_slow_and_stalls_gives_way_though_it_loses_nothing_and_is_forgiven) {
  Far run(17, 16, 16);
  run.exchange_s = 0.02;
  run.slowness[2] = 2;
  run.stalls_s[2] = 0.02;
  while (run.run(1).empty()) ASSERT_FALSE(run.laggard);
  EXPECT_THAT(run.team(), Not(Contains(2)));
  run.slowness[2] = 1;
  run.stalls_s[2] = 0;
  run.run(100);
  run.all[7].robbed = 0.8;
  run.run(5);
  EXPECT_THAT(run.team(), Contains(2));
}

TEST(Teams, one_that_was_robbed_at_work_stays_out_for_a_while_though_its_probes_find_little) {
  Far run(16, 16, 64);
  run.outlook.shift_s = 3;
  run.all[5].robbed = 1.5;
  run.run(20);
  run.all[5].robbed = 0.02;
  run.all[6].robbed = 1.5;
  EXPECT_THAT(run.run(20), SizeIs(1));
  EXPECT_THAT(run.team(), testing::AllOf(Not(Contains(5)), Not(Contains(6))));
}

TEST(Teams, a_machine_that_turns_slow_is_relieved_at_once_by_the_calmer_that_sits_out) {
  Far run(10, 8, 16);
  run.all[8].robbed = 3;
  EXPECT_THAT(run.run(10), IsEmpty());
  run.slowness[3] = 4;
  EXPECT_THAT(run.run(20), ElementsAre(Le(1)));
  EXPECT_THAT((std::array{run.pods_of(3), run.pods_of(8), run.pods_of(9)}), ElementsAre(0, 0, 2));
}

TEST(Teams, a_lasting_loss_pays_even_for_a_dear_shift) {
  Far run(10, 8, 16);
  run.outlook.shift_s = 30;
  run.slowness[3] = 4;
  EXPECT_THAT(run.run(100), ElementsAre(testing::Gt(2)));
  EXPECT_EQ(run.pods_of(3), 0U);
}

TEST(Teams, a_hot_pod_gets_a_machine_to_itself_and_is_not_chased) {
  Far run(10, 8, 16);
  std::fill_n(run.loads.begin(), 8, 4);
  EXPECT_THAT(run.run(60), SizeIs(1));
  EXPECT_EQ(run.pods_of(run.placement.owners[ElementId{0}]), 1U);
}

// A quarter are robbed, and each second one of them may change places with another.
TEST(Teams, under_drift_it_takes_machines_back_and_pays_for_its_shifts) {
  const auto progress = [](uint64_t seed, bool selects) {
    Far run(64, 32, 64);
    Random random(seed);
    for (size_t id = 48; id < 64; ++id) run.all[id].robbed = 0.8;
    double done = 0, wall_s = 0;
    for (; wall_s < 200; ++wall_s) {
      std::swap(run.all[random.below(64)].robbed, run.all[random.below(64)].robbed);
      done += 1 / run.round_s();
      if (selects) wall_s += run.outlook.shift_s * run.run(1).size();
      EXPECT_GE(run.team().size(), 22U);
    }
    return done / wall_s;
  };
  for (uint64_t seed = 0; seed < 3; ++seed) EXPECT_GE(progress(seed, true), 1.5 * progress(seed, false));
}

size_t moved(const Placement& one, const Placement& other) {
  return std::inner_product(one.owners.begin(), one.owners.end(), other.owners.begin(), size_t{0},
                            std::plus(), std::not_equal_to());
}

TEST(Regroup, keeps_the_window_and_moves_only_what_it_must) {
  const testbed::Network network(testbed::kReference);
  for (const SyncMode sync : {SyncMode::kStrict, SyncMode::kCausal}) {
    const Layout layout(network.experiment, network.topology, sync);
    const std::vector<double> loads = expected_loads(network.experiment, layout);
    const Placement before = place(layout, std::vector<double>(8, 1), loads, sync).among_all(first(8), 20);
    for (const Team& team :
         {Team{0, 1, 2, 3, 4, 5, 12, 19}, Team{1, 2, 5, 7}, first(16), Team{0, 1, 9, 10}}) {
      std::vector<double> capacities(20), even(team.size(), 1);
      for (const PartitionId id : team) capacities[id] = 1;
      const Placement after = regroup(layout, before, capacities, loads).value();
      EXPECT_EQ(after.team(), team);
      EXPECT_TRUE(after.lookahead == before.lookahead && after.stride == before.stride);
      EXPECT_LE(after.among_team().imbalance(even, loads), 1.1);
      const size_t staying = std::ranges::count_if(team, [](PartitionId id) { return id < 8U; });
      const double kept = static_cast<double>(staying) / std::max<size_t>(8, team.size());
      EXPECT_LE(moved(before, after), (1.1 - kept) * before.owners.size());
    }
  }
}

TEST(Placement, a_lone_owner_has_a_team_of_two) {
  EXPECT_THAT((Placement{4, {2, 2}}.team()), ElementsAre(0, 2));
  EXPECT_THAT((Placement{4, {3, 1, 3}}.among_team().owners), ElementsAre(1, 0, 1));
}

}  // namespace
}  // namespace slowlight::placement::teams_test
