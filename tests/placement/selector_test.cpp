#include "placement/selector.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <numeric>

#include "base/random.hpp"
#include "placement/network.hpp"

namespace slowlight::placement::selector_test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Le;
using testing::Not;
using testing::SizeIs;

constexpr double kFar = 3e-3, kNear = 30e-6;  // round trips

std::vector<Selector::Candidate> machines(uint32_t count, bool are_apart = true) {
  std::vector<Selector::Candidate> all;
  for (uint32_t id = 0; id < count; ++id) all.push_back({4, 0, 16e9, are_apart ? id : 0});
  return all;
}

Team first(uint32_t count) {
  Team team(count);
  std::iota(team.begin(), team.end(), 0);
  return team;
}

TEST(Selector, the_reference_starts_on_the_calmest_16_of_64_far_machines_but_on_all_near_ones) {
  auto all = machines(64);
  const Selector::Grain grains[] = {{256, 6us}, {16, 12us}};
  EXPECT_THAT(Selector::first_team(all, grains, 5300, kNear), SizeIs(64));
  Team calmest;
  for (PartitionId id = 0; id < 64; ++id) {
    all[id].robbed = id % 4 == 1 ? 0.01 : 0.02 + 0.1 * (id % 7);
    if (id % 4 == 1) calmest.push_back(id);
  }
  EXPECT_EQ(Selector::first_team(all, grains, 5300, kFar), calmest);
}

TEST(Selector, a_larger_run_starts_on_as_many_calm_ones_as_divide_its_pods) {
  auto all = machines(64);
  const Selector::Grain pods[] = {{64, 12us}};
  EXPECT_THAT(Selector::first_team(all, pods, 21'000, kFar), SizeIs(64));
  for (size_t id = 48; id < 64; ++id) all[id].robbed = 0.8;
  EXPECT_EQ(Selector::first_team(all, pods, 21'000, kFar), first(32));
}

TEST(Selector, a_run_starts_on_enough_for_its_memory_and_on_all_workers_of_one_machine) {
  const Selector::Grain racks[] = {{256, 2us}};
  EXPECT_THAT(Selector::first_team(machines(1000), racks, 1, kFar), SizeIs(16));
  EXPECT_THAT(Selector::first_team(machines(1000), racks, 100'000, /*round_trip_s=*/10), SizeIs(50));
  EXPECT_THAT(Selector::first_team(machines(64), racks, 1, kFar), SizeIs(16));
  EXPECT_THAT(Selector::first_team(machines(64, false), racks, 1, kFar), SizeIs(64));
}

// Epochs of a second. A robbed machine is late by its loss, and by some milliseconds more.
struct Imagined {
  Imagined(std::vector<Selector::Candidate> machines, Team team, uint32_t units)
      : all(std::move(machines)), team(std::move(team)), outlook{0.5, 1000, {units, kStride}} {
    selector.start(all.size());
  }

  double compute_s() const {
    return work_s * std::ceil(1.0 * outlook.grain.units / team.size()) / outlook.grain.units;
  }
  double round_s() const {
    double squares = 0;
    for (const PartitionId id : team) squares += all[id].robbed * all[id].robbed;
    return compute_s() + latency_s + std::sqrt(squares) * (compute_s() + 0.003);
  }

  // Says after which epochs the team changed.
  std::vector<int> run(int epochs) {
    std::vector<int> changes;
    for (int epoch = 0; epoch < epochs; ++epoch) {
      const int64_t windows = std::llround(1 / round_s());
      std::vector<EpochCosts> costs;
      for (const PartitionId id : team) {
        const double computed_s = windows * work_s / team.size() * (1 + all[id].robbed);
        costs.push_back({.wall_s = 1,
                         .compute_s = computed_s,
                         .exchange_s = 1 - computed_s,
                         .latency_s = latency_s,
                         .windows = static_cast<uint64_t>(windows),
                         .memory_bytes = static_cast<uint64_t>(memory_bytes / team.size())});
      }
      if (auto better = selector.observe(all, team, windows * kStride, costs, outlook)) {
        team = std::move(*better);
        changes.push_back(epoch);
      }
    }
    return changes;
  }

  static constexpr Duration kStride = 12us;
  std::vector<Selector::Candidate> all;
  Team team;
  Selector::Outlook outlook;
  Selector selector;
  double work_s = 0.3, latency_s = 0.005, memory_bytes = 1e9;
};

Imagined on_one_machine(uint32_t workers) {
  Imagined run(machines(workers, false), first(workers), 8 * workers);
  run.work_s = 0.003 * workers;
  run.latency_s = 1e-4;
  run.outlook.shift_s = 0.2;
  return run;
}

TEST(Selector, a_member_that_is_robbed_swaps_with_the_calmest_that_sits_out) {
  Imagined run(machines(20), first(16), 16);
  for (const size_t id : {16, 17, 19}) run.all[id].robbed = 0.3;
  EXPECT_THAT(run.run(30), IsEmpty());
  run.all[5].robbed = 1;
  EXPECT_THAT(run.run(30), ElementsAre(Le(2)));
  EXPECT_THAT(run.team, testing::AllOf(SizeIs(16), Contains(18), Not(Contains(5))));
}

TEST(Selector, a_worker_with_a_third_of_its_core_sits_out_and_is_taken_back) {
  for (const uint32_t workers : {4, 16}) {
    Imagined run = on_one_machine(workers);
    run.all[1].robbed = 2;
    EXPECT_THAT(run.run(30), ElementsAre(Le(1)));
    EXPECT_THAT(run.team, testing::AllOf(SizeIs(workers - 1), Not(Contains(1))));
    run.all[1].robbed = 0;
    EXPECT_THAT(run.run(30), SizeIs(1));
    EXPECT_THAT(run.team, SizeIs(workers));
  }
}

TEST(Selector, nobody_sits_out_on_an_evenly_crowded_machine) {
  Imagined run = on_one_machine(16);
  Random random(1);
  for (int epoch = 0; epoch < 300; ++epoch) {
    const double crowd = random.below(30) / 10.0;
    for (Selector::Candidate& each : run.all) each.robbed = crowd * (0.5 + random.below(16) / 10.0);
    ASSERT_THAT(run.run(1), IsEmpty());
  }
}

TEST(Selector, neither_one_bad_epoch_nor_a_loss_of_all_members_nor_the_end_of_a_run_changes_the_team) {
  Imagined run(machines(32), first(16), 16);
  run.all[3].robbed = 4;
  EXPECT_THAT(run.run(1), IsEmpty());
  for (const PartitionId id : run.team) run.all[id].robbed = 0.3;
  EXPECT_THAT(run.run(30), IsEmpty());
  run.all[3].robbed = 4;
  run.outlook.left_s = 0.5;
  EXPECT_THAT(run.run(30), IsEmpty());
}

TEST(Selector, the_team_follows_what_rounds_cost_as_far_as_memory_allows) {
  Imagined run(machines(64), first(16), 64);
  run.run(5);
  EXPECT_THAT(run.team, SizeIs(64));
  run.work_s = 1e-3;
  run.memory_bytes = 290e9;
  run.run(60);
  EXPECT_THAT(run.team, SizeIs(32));
  run.memory_bytes = 450e9;
  EXPECT_THAT(run.run(1), SizeIs(1));
  EXPECT_GE(run.team.size(), 50U);
}

TEST(Selector, one_that_is_blamed_gives_way_though_it_loses_nothing_and_is_forgiven) {
  Imagined run(machines(17), first(16), 16);
  run.latency_s = 0.02;
  run.selector.blame(2);
  run.run(4);
  EXPECT_THAT(run.team, Not(Contains(2)));
  run.run(100);
  run.all[7].robbed = 0.8;
  run.run(5);
  EXPECT_THAT(run.team, Contains(2));
}

// A quarter are robbed, and each second one of them may change places with another.
TEST(Selector, under_drift_it_takes_machines_back_and_pays_for_its_shifts) {
  const auto progress = [](uint64_t seed, bool selects) {
    Imagined run(machines(64), first(32), 64);
    Random random(seed);
    for (size_t id = 48; id < 64; ++id) run.all[id].robbed = 0.8;
    double done = 0, wall_s = 0;
    for (; wall_s < 200; ++wall_s) {
      std::swap(run.all[random.below(64)].robbed, run.all[random.below(64)].robbed);
      done += 1 / run.round_s();
      if (selects) wall_s += run.outlook.shift_s * run.run(1).size();
      EXPECT_GE(run.team.size(), 22U);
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
}  // namespace slowlight::placement::selector_test
