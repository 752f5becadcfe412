#include "placement/balancer.hpp"

#include <gmock/gmock.h>

#include <numeric>

#include "base/random.hpp"
#include "placement/network.hpp"

namespace slowlight::placement::balancer_test {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using testing::SizeIs;

// The reference, in epochs of a second. It takes shifts as they come, and stops at a laggard.
struct Imagined {
  explicit Imagined(size_t machines = 16)
      : placement(network.on(machines)), slowness(machines, 1), stalls(machines) {
    restart();
  }

  void restart() {
    const std::vector<double> ones(slowness.size(), 1);
    balancer.start(placement, ones, ones);
  }

  // Says after which epochs elements were shifted.
  std::vector<int> run(int epochs) {
    std::vector<int> shifts;
    for (int epoch = 0; epoch < epochs; ++epoch) {
      const auto [shares, named] = balancer.observe(costs(), outlook);
      laggards = named;
      laggard = named.empty() ? std::nullopt : std::optional(named.front());
      if (laggard && (!outlook.spares.empty() || !laggard->needs_spare)) break;
      if (!shares) continue;
      balancer.follow(placement = *shares);
      shifts.push_back(epoch);
    }
    return shifts;
  }

  double critical() const {
    std::vector<double> speeds;
    for (const double each : slowness) speeds.push_back(1 / each);
    return scatter * std::ranges::max(placement.times(speeds, loads)) / 300;
  }
  double dilation() const { return critical() + exchange + std::reduce(stalls.begin(), stalls.end()); }

  std::vector<EpochCosts> costs() const {
    const double scale = 1 / dilation();
    std::vector<EpochCosts> costs(placement.partitions, {.wall_s = 1, .critical_s = critical() * scale});
    for (ElementId id = 0; id < loads.size(); ++id) {
      EpochCosts& owner = costs[placement.owners[id]];
      owner.compute_s +=
          owner.element_s.emplace_back(scale * loads[id] / 300 * slowness[placement.owners[id]]);
      if (id < network.topology.hosts())
        owner.packets += 1000 * scale * (heat_is_packets ? loads : network.loads)[id];
    }
    const size_t slowest = std::ranges::max_element(costs, {}, &EpochCosts::compute_s) - costs.begin();
    for (EpochCosts& part : costs) {
      for (const double stall : stalls) part.awaited_s.push_back(scale * (stall + exchange / stalls.size()));
      part.awaited_s[slowest] += part.critical_s / scatter - part.compute_s;
    }
    return costs;
  }

  void heat_pod(uint32_t pod, double load) {
    loads = network.loads;
    std::fill_n(loads.begin() + 256L * pod, 256, load);
  }

  const testbed::Network network{testbed::kReference};
  Placement placement;
  Balancer balancer{network.layout, network.loads};
  Balancer::Outlook outlook{.shift_s = 0.4, .move_s = 3, .left_s = 1000};
  std::vector<Laggard> laggards;
  std::optional<Laggard> laggard;  // the first of them
  std::vector<double> loads = network.loads;
  std::vector<double> slowness;
  std::vector<double> stalls;   // of a machine's link or disk, in the unit of dilation()
  bool heat_is_packets = true;  // or else costly programs
  double exchange = 0;
  double scatter = 1;  // each window's slowest, over the highest mean
};

TEST(Balancer, spreads_a_lasting_hot_spot_once_and_blames_no_machine) {
  Imagined run;
  run.outlook.spares = {1};
  EXPECT_THAT(run.run(20), IsEmpty());
  run.heat_pod(0, 4);
  EXPECT_THAT(run.run(40), ElementsAre(1));
  EXPECT_LE(run.placement.imbalance(std::vector<double>(16, 1), run.loads), 1.15);
  EXPECT_FALSE(run.laggard);
}

TEST(Balancer, one_shift_evens_out_machines_that_are_slower_than_was_thought) {
  for (const size_t machines : {16, 64}) {
    Imagined run(machines);
    for (const size_t slow : {2, 3, 9, 15}) run.slowness[slow] = 2;
    const double before = run.dilation();
    EXPECT_THAT(run.run(25), ElementsAre(Le(2)));
    EXPECT_LE(run.dilation(), 0.61 * before);
  }
}

TEST(Balancer, one_shift_nearly_empties_a_machine_that_is_far_slower) {
  Imagined run;
  run.slowness[7] = 30;
  EXPECT_THAT(run.run(25), SizeIs(1));
  EXPECT_LE(run.dilation(), 1.2 * Imagined().dilation());
}

TEST(Balancer, a_machine_that_recovers_gets_its_share_back) {
  Imagined run(4);
  run.slowness[1] = 4;
  run.run(10);
  run.slowness[1] = 1;
  EXPECT_THAT(run.run(10), SizeIs(1));
  EXPECT_LE(run.dilation(), 1.05 * Imagined(4).dilation());
}

TEST(Balancer, costly_programs_that_pass_for_a_slow_machine_are_spread_all_the_same) {
  Imagined run;
  run.heat_is_packets = false;
  run.heat_pod(3, 8);
  EXPECT_THAT(run.run(100), SizeIs(Le(3U)));
  EXPECT_LE(run.placement.imbalance(std::vector<double>(16, 1), run.loads), 1.2);
}

// Speeds differ twofold and wander, and every ten seconds another machine is two to five times as slow.
TEST(Balancer, pays_for_its_shifts_within_30_s_on_64_machines) {
  const auto progress = [](uint64_t seed, bool is_balanced) {
    Imagined run(64);
    run.exchange = 0.2;
    run.scatter = 1.2;
    Random random(seed);
    std::vector<double> lasting(64);
    for (double& each : lasting) each = 1 + random.below(100) / 100.0;
    double done = 0, wall_s = 0;
    for (size_t epoch = 0, worst = 0, factor = 0; wall_s < 30; ++epoch, ++wall_s) {
      if (epoch % 10 == 0) worst = random.below(64), factor = 2 + random.below(4);
      for (size_t id = 0; id < 64; ++id) run.slowness[id] = lasting[id] * (0.9 + random.below(21) / 100.0);
      run.slowness[worst] = 1.5 * factor;
      done += 1 / run.dilation();
      if (is_balanced) wall_s += run.outlook.shift_s * run.run(1).size();
    }
    return done / wall_s;
  };
  for (uint64_t seed = 0; seed < 3; ++seed) EXPECT_GE(progress(seed, true), 1.3 * progress(seed, false));
}

TEST(Balancer, a_stall_moves_nothing) {
  Imagined run;
  run.outlook.spares = {1};
  for (int stalls = 0; stalls < 3; ++stalls) {
    run.slowness[0] = 1;
    EXPECT_THAT(run.run(50), IsEmpty());
    (stalls == 1 ? run.stalls : run.slowness)[0] = 100;
    EXPECT_THAT(run.run(1), IsEmpty());
    EXPECT_FALSE(run.laggard);
    run.stalls[0] = 0;
  }
}

TEST(Balancer, waiting_for_the_pace_is_not_held_against_a_machine_when_another_stalls) {
  Imagined run(4);
  run.outlook.spares = {1};
  run.stalls[2] = 4 * run.dilation();
  std::vector<EpochCosts> paced = run.costs();
  paced[2].pacing_s = 0.8;
  for (int epoch = 0; epoch < 20; ++epoch)
    EXPECT_THAT(run.balancer.observe(paced, run.outlook).laggards, IsEmpty());
  std::swap(run.stalls[1], run.stalls[2]);
  run.run(1);
  EXPECT_FALSE(run.laggard);
}

TEST(Balancer, an_imbalance_that_exchanges_or_chance_dwarf_moves_nothing) {
  Imagined slow_network, noisy;
  slow_network.exchange = 100;
  slow_network.heat_pod(0, 4);
  noisy.scatter = 2;
  noisy.heat_pod(0, 1.8);
  EXPECT_THAT(slow_network.run(50), IsEmpty());
  EXPECT_THAT(noisy.run(50), IsEmpty());
  EXPECT_FALSE(slow_network.laggard || noisy.laggard);
}

TEST(Balancer, nothing_moves_near_the_end_of_a_run) {
  Imagined run;
  run.outlook.left_s = 1;
  run.heat_pod(0, 4);
  run.stalls[5] = 10;
  EXPECT_THAT(run.run(40), IsEmpty());
  EXPECT_FALSE(run.laggard);
}

TEST(Balancer, a_hot_spot_that_moves_on_after_each_shift_is_chased_ever_more_rarely) {
  Imagined run;
  size_t shifts = 0;
  for (int epoch = 0; epoch < 100; ++epoch) {
    run.heat_pod(shifts % 16, 4);
    shifts += run.run(1).size();
  }
  EXPECT_THAT(shifts, AllOf(Ge(2U), Le(20U)));
}

TEST(Balancer, a_choked_machine_gives_way_to_a_spare_or_else_to_nobody) {
  for (const size_t machines : {4, 64}) {
    Imagined run(machines);
    run.stalls[1] = 4 * run.dilation();
    EXPECT_THAT(run.run(4), IsEmpty());
    ASSERT_TRUE(run.laggard);
    EXPECT_TRUE(run.laggard->partition == 1 && run.laggard->is_choked);
    EXPECT_TRUE(run.laggard->needs_spare);
    run.run(4);
    EXPECT_FALSE(run.laggard->needs_spare);
  }
}

// As on virtual machines that lose their cores: those also delay every frame, and others are only slower.
TEST(Balancer, all_that_stall_are_left_out_at_once_and_those_that_are_only_slower_stay) {
  Imagined run(64);
  run.outlook.move_s = 5;
  run.outlook.left_s = 30;
  std::set<PartitionId> stalling, named;
  for (PartitionId id = 0; id < 64; ++id) {
    run.slowness[id] = id % 5 == 0 ? 6 : id % 5 == 1 ? 2 : 1;
    if (id % 5 == 0) run.stalls[*stalling.insert(id).first] = 0.15;
  }
  run.run(7);
  for (const Laggard& each : run.laggards) {
    if (!each.needs_spare) named.insert(each.partition);
  }
  EXPECT_EQ(named, stalling);
}

TEST(Balancer, stalls_that_come_and_go_leave_no_run_short_handed) {
  for (const bool is_crowded : {false, true}) {
    Imagined run(4);
    if (is_crowded) run.outlook.sharing = {0, 1, 2, 3};
    run.slowness[1] = is_crowded ? 3 : 1;
    for (int epoch = 0; epoch < 70; ++epoch) {
      run.stalls[1] = epoch < 60 && epoch % 6 == 5 ? 0 : 20;
      run.run(1);
      ASSERT_EQ(run.laggard && !run.laggard->needs_spare, epoch >= 67) << epoch;
    }
  }
}

TEST(Balancer, a_slow_machine_gets_less_at_once_and_gives_way_only_to_a_faster_spare) {
  for (const double spare : {1.0, 0.25}) {
    Imagined run(4);
    run.outlook.spares = {spare};
    run.slowness[1] = 4;
    EXPECT_THAT(run.run(40), ElementsAre(1));
    ASSERT_EQ(run.laggard.has_value(), spare == 1);
    EXPECT_TRUE(!run.laggard ||
                (run.laggard->partition == 1 && !run.laggard->is_choked && run.laggard->needs_spare));
  }
}

TEST(Balancer, a_weak_machine_gives_way_to_a_strong_one_if_the_run_chooses_its_machines) {
  for (const bool chooses : {false, true}) {
    Imagined run(1);
    run.outlook.spares = {3};
    run.outlook.seeks_strongest = chooses;
    run.run(8);
    EXPECT_EQ(run.laggard.has_value(), chooses);
  }
}

TEST(Balancer, a_share_that_stalls_anywhere_moves_ever_more_rarely) {
  Imagined run(4);
  run.outlook.spares = {1};
  run.stalls[1] = run.dilation();
  int moves = 0;
  for (int epoch = 0; epoch < 200; ++epoch) {
    run.run(1);
    if (run.laggard) ++moves, run.restart();
  }
  EXPECT_THAT(moves, AllOf(Ge(2), Le(5)));
}

}  // namespace
}  // namespace slowlight::placement::balancer_test
