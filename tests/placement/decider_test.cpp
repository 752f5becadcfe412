#include "placement/decider.hpp"

#include <gmock/gmock.h>

#include <set>

#include "base/random.hpp"
#include "placement/imagined.hpp"

namespace slowlight::placement::decider_test {
namespace {

using testbed::Imagined;
using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using testing::SizeIs;

TEST(Decider, spreads_a_lasting_hot_spot_once_and_blames_no_machine) {
  Imagined run;
  run.outlook.spares = {4};
  EXPECT_THAT(run.run(20), IsEmpty());
  run.heat_pod(0, 4);
  EXPECT_THAT(run.run(40), ElementsAre(1));
  EXPECT_LE(run.placement.imbalance(std::vector<double>(16, 1), run.loads), 1.15);
  EXPECT_FALSE(run.laggard);
}

TEST(Decider, one_shift_evens_out_machines_that_are_slower_than_was_thought) {
  for (const size_t machines : {16, 64}) {
    Imagined run(machines);
    for (const size_t slow : {2, 3, 9, 15}) run.slowness[slow] = 2;
    const double before = run.round_s();
    EXPECT_THAT(run.run(25), ElementsAre(Le(2)));
    EXPECT_LE(run.round_s(), 0.61 * before);
  }
}

TEST(Decider, one_shift_nearly_empties_a_machine_that_is_far_slower) {
  Imagined run;
  run.slowness[7] = 30;
  EXPECT_THAT(run.run(25), SizeIs(1));
  EXPECT_LE(run.round_s(), 1.2 * Imagined().round_s());
}

TEST(Decider, a_machine_that_recovers_gets_its_share_back) {
  Imagined run(4);
  run.slowness[1] = 4;
  run.run(10);
  run.slowness[1] = 1;
  EXPECT_THAT(run.run(10), SizeIs(1));
  EXPECT_LE(run.round_s(), 1.05 * Imagined(4).round_s());
}

TEST(Decider, costly_programs_that_pass_for_a_slow_machine_are_spread_all_the_same) {
  Imagined run;
  run.heat_is_packets = false;
  run.heat_pod(3, 8);
  EXPECT_THAT(run.run(100), SizeIs(Le(2U)));
  EXPECT_LE(run.placement.imbalance(std::vector<double>(16, 1), run.loads), 1.2);
}

// Speeds differ twofold and wander, and every ten seconds another machine is two to five times as slow.
TEST(Decider, pays_for_its_shifts_within_30_s_on_64_machines) {
  const auto progress = [](uint64_t seed, bool is_balanced) {
    Imagined run(64);
    run.exchange_s = 0.002;
    run.scatter = 1.2;
    Random random(seed);
    std::vector<double> lasting(64);
    for (double& each : lasting) each = 1 + random.below(100) / 100.0;
    double done = 0, wall_s = 0;
    for (size_t epoch = 0, worst = 0, factor = 0; wall_s < 30; ++epoch, ++wall_s) {
      if (epoch % 10 == 0) worst = random.below(64), factor = 2 + random.below(4);
      for (size_t id = 0; id < 64; ++id) run.slowness[id] = lasting[id] * (0.9 + random.below(21) / 100.0);
      run.slowness[worst] = 1.5 * factor;
      done += 1 / run.round_s();
      if (is_balanced) wall_s += run.outlook.shift_s * run.run(1).size();
    }
    return done / wall_s;
  };
  for (uint64_t seed = 0; seed < 3; ++seed) EXPECT_GE(progress(seed, true), 1.3 * progress(seed, false));
}

TEST(Decider, a_stall_moves_nothing) {
  Imagined run;
  run.outlook.spares = {4};
  for (int stalls = 0; stalls < 3; ++stalls) {
    run.slowness[0] = 1;
    EXPECT_THAT(run.run(50), IsEmpty());
    stalls == 1 ? run.stalls_s[0] = 1 : run.slowness[0] = 100;
    EXPECT_THAT(run.run(1), IsEmpty());
    EXPECT_FALSE(run.laggard);
    run.stalls_s[0] = 0;
  }
}

TEST(Decider, nor_does_one_of_a_slow_machine_that_sits_out) {
  Imagined run(testbed::machines(3), 2, SyncMode::kCausal);
  run.outlook.spares = {4};
  run.outlook.units = 2;
  run.outlook.move_s = 0.5;
  run.all[2].robbed = 2;
  run.run(20);
  ASSERT_FALSE(run.laggard);
  run.stalls_s[2] = 10 * run.round_s();
  run.run(1);
  EXPECT_FALSE(run.laggard);
  run.run(1);
  EXPECT_TRUE(run.laggard);
}

TEST(Decider, waiting_for_the_pace_is_not_held_against_a_machine_when_another_stalls) {
  Imagined run(4);
  run.outlook.spares = {4};
  run.stalls_s[2] = 4 * run.round_s();
  std::vector<EpochCosts> paced = run.costs();
  paced[2].pacing_s = 0.8;
  for (int epoch = 0; epoch < 20; ++epoch) EXPECT_THAT(run.observe(paced).laggards, IsEmpty());
  std::swap(run.stalls_s[1], run.stalls_s[2]);
  run.run(1);
  EXPECT_FALSE(run.laggard);
}

TEST(Decider, an_imbalance_that_exchanges_or_chance_dwarf_moves_nothing) {
  Imagined slow_network(testbed::machines(16, /*are_apart=*/false), 16), noisy;
  slow_network.exchange_s = 1;
  slow_network.heat_pod(0, 4);
  noisy.scatter = 2;
  noisy.heat_pod(0, 1.8);
  EXPECT_THAT(slow_network.run(50), IsEmpty());
  EXPECT_THAT(noisy.run(50), IsEmpty());
  EXPECT_FALSE(slow_network.laggard || noisy.laggard);
}

TEST(Decider, nothing_moves_near_the_end_of_a_run) {
  Imagined run;
  run.outlook.left_s = 1;
  run.heat_pod(0, 4);
  run.stalls_s[5] = 0.1;
  EXPECT_THAT(run.run(40), IsEmpty());
  EXPECT_FALSE(run.laggard);
}

TEST(Decider, a_hot_spot_that_moves_on_after_each_shift_is_chased_ever_more_rarely) {
  Imagined run;
  size_t shifts = 0, early = 0;
  for (int epoch = 0; epoch < 100; ++epoch) {
    run.heat_pod(shifts % 16, 4);
    shifts += run.run(1).size();
    if (epoch < 50) early = shifts;
  }
  EXPECT_THAT(shifts, AllOf(Ge(2U), Le(20U)));
  EXPECT_LT(shifts - early, early);
}

TEST(Decider, chasing_a_hot_spot_that_keeps_moving_pays_though_shifts_are_dear) {
  const auto pace = [](bool is_chased) {
    Imagined run;
    run.outlook.shift_s = 3;
    double progress = 0, wall_s = 0;
    for (uint32_t epoch = 0; epoch < 96; ++epoch) {
      run.heat_pod(epoch / 8, 4);
      progress += 1 / run.round_s();
      wall_s += 1 + (is_chased ? run.outlook.shift_s * run.run(1).size() : 0);
    }
    return progress / wall_s;
  };
  EXPECT_GE(pace(true), pace(false));
}

TEST(Decider, a_choked_machine_gives_way_to_a_spare_or_else_to_nobody) {
  for (const size_t machines : {4, 64}) {
    Imagined run(machines);
    run.stalls_s[1] = 4 * run.round_s();
    EXPECT_THAT(run.run(4), IsEmpty());
    ASSERT_TRUE(run.laggard);
    EXPECT_TRUE(run.laggard->partition == 1 && run.laggard->is_choked);
    EXPECT_TRUE(run.laggard->needs_spare);
    run.run(4);
    EXPECT_FALSE(run.laggard->needs_spare);
  }
}

// As on virtual machines that lose their cores: those also delay every frame, and others are only slower.
TEST(Decider, all_that_stall_sit_out_at_once_and_those_that_are_only_slower_stay) {
  Imagined run(64);
  run.outlook.move_s = 5;
  run.outlook.left_s = 30;
  std::set<PartitionId> stalling, out;
  for (PartitionId id = 0; id < 64; ++id) {
    run.slowness[id] = id % 5 == 0 ? 6 : id % 5 == 1 ? 2 : 1;
    if (id % 5 == 0) run.stalls_s[*stalling.insert(id).first] = 0.0015;
  }
  EXPECT_THAT(run.run(7), SizeIs(1));
  std::ranges::set_difference(testbed::first(64), run.team(), inserter(out, out.end()));
  EXPECT_EQ(out, stalling);
  EXPECT_TRUE(std::ranges::all_of(run.laggards, &Laggard::needs_spare));
}

TEST(Decider, stalls_that_come_and_go_leave_no_run_short_handed) {
  for (const bool is_crowded : {false, true}) {
    Imagined run(testbed::machines(4, /*are_apart=*/!is_crowded), 4);
    run.slowness[1] = is_crowded ? 3 : 1;
    for (int epoch = 0; epoch < 70; ++epoch) {
      run.stalls_s[1] = epoch < 60 && epoch % 6 == 5 ? 0 : 0.2;
      run.run(1);
      ASSERT_EQ(run.laggard && !run.laggard->needs_spare, epoch >= 67) << epoch;
    }
  }
}

TEST(Decider, a_slow_machine_gets_less_at_once_and_gives_way_only_to_a_faster_spare) {
  for (const double spare : {1.0, 0.25}) {
    Imagined run(4);
    run.outlook.spares = {4 * spare};
    run.slowness[1] = 4;
    EXPECT_THAT(run.run(40), ElementsAre(1));
    ASSERT_EQ(run.laggard.has_value(), spare == 1);
    EXPECT_TRUE(!run.laggard ||
                (run.laggard->partition == 1 && !run.laggard->is_choked && run.laggard->needs_spare));
  }
}

// Two workers of one machine and a spare. The hosts have left the second, and each waits nearly all the time.
struct CrowdedPair : Imagined {
  CrowdedPair() : Imagined(testbed::machines(2, /*are_apart=*/false), 2) {
    outlook.spares = {4};
    outlook.divide = [](auto, auto) { return std::nullopt; };
  }

  // The first that is named. The first worker computes so many times as long as the second.
  std::optional<PartitionId> named(double times_as_long) {
    std::vector<EpochCosts> waiting = costs();
    for (const PartitionId id : {0, 1}) {
      EpochCosts& part = waiting[id];
      part.compute_s = id == 0 ? 0.04 * times_as_long : 0.04;
      part.critical_s = 0.04 * times_as_long;
      part.exchange_s = 1 - part.compute_s;
      part.awaited_s = {0, 0};
      part.awaited_s[1 - id] = part.exchange_s;
    }
    for (int epoch = 0; epoch < 30; ++epoch) {
      if (const Remedy remedy = observe(waiting); !remedy.laggards.empty())
        return remedy.laggards[0].partition;
    }
    return std::nullopt;
  }
};

TEST(Decider, on_crowded_cores_the_worker_that_is_stopped_gives_way_and_never_the_one_that_waits_for_it) {
  for (const double crowd : {0.0, 0.93, 4.0}) {
    for (const double times_as_long : {1.0, 3.0}) {
      CrowdedPair run;
      run.all[0].robbed = crowd;
      run.all[1].robbed = run.all[1].stopped = 1.37;
      EXPECT_EQ(run.named(times_as_long), 1U) << crowd << " " << times_as_long;
    }
  }
}

TEST(Decider, on_crowded_cores_no_worker_gives_way_for_a_pace_that_the_crowd_explains) {
  for (const double crowd : {0.0, 3.5}) {
    CrowdedPair run;
    run.all[0].robbed = run.all[1].robbed = crowd;
    EXPECT_EQ(run.named(3).has_value(), crowd == 0);
  }
}

TEST(Decider, a_newcomer_without_a_reading_is_no_sign_that_its_machine_is_calm) {
  for (const bool is_gauged : {false, true}) {
    CrowdedPair run;
    run.all[0].robbed = 2.5;
    run.all[1].is_gauged = is_gauged;
    EXPECT_EQ(run.named(1).has_value(), is_gauged);
  }
}

TEST(Decider, of_two_machines_with_a_pod_each_the_faster_goes_on_alone) {
  Imagined run(testbed::machines(2), 2, SyncMode::kCausal,
               "fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 2}");
  run.slowness[0] = 8;
  EXPECT_THAT(run.run(10), IsEmpty());
  EXPECT_TRUE(run.laggard && run.laggard->partition == 0 && !run.laggard->needs_spare);
}

TEST(Decider, a_weak_machine_gives_way_to_a_strong_one_if_the_run_chooses_its_machines) {
  for (const bool chooses : {false, true}) {
    Imagined run(1);
    run.outlook.spares = {12};
    run.outlook.seeks_strongest = chooses;
    run.run(8);
    EXPECT_EQ(run.laggard.has_value(), chooses);
  }
}

TEST(Decider, a_share_that_stalls_anywhere_moves_ever_more_rarely) {
  Imagined run(4);
  run.outlook.spares = {4};
  run.stalls_s[1] = run.round_s();
  int moves = 0;
  for (int epoch = 0; epoch < 200; ++epoch) {
    run.run(1);
    if (run.laggard) ++moves, run.decider.start(4);
  }
  EXPECT_THAT(moves, AllOf(Ge(2), Le(5)));
}

}  // namespace
}  // namespace slowlight::placement::decider_test
