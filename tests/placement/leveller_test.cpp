#include "placement/leveller.hpp"

#include <gmock/gmock.h>

#include "placement/network.hpp"
#include "placement/round_model.hpp"

namespace slowlight::placement::leveller_test {
namespace {

using testing::DoubleEq;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Le;

RoundModel calm(size_t members, size_t idle, double load) {
  RoundModel model{.usual_load = load, .exchange_s = 4e-3};
  model.runners.assign(members, {load, 5e-3, 1e-4, 1e-3, INFINITY});
  model.runners.resize(members + idle, {0, 5e-3, 1e-4, 1e-3, INFINITY});
  return model;
}

TEST(RoundModel, equal_machines_keep_their_shares) {
  EXPECT_THAT(calm(8, 0, 4).best_loads(1), Each(DoubleEq(4)));
}

TEST(RoundModel, a_slow_machine_gets_less_and_one_with_long_stalls_nothing) {
  RoundModel model = calm(8, 2, 4);
  model.runners[1].s_per_load *= 2;
  model.runners[2].delay_s = 0.02;
  model.runners[2].tail_s = 0.05;
  EXPECT_THAT(model.best_loads(1), ElementsAre(4, Le(2), 0, 4, 4, 4, 4, 4, Le(4), Le(4)));
}

TEST(RoundModel, dear_exchanges_shrink_the_team_as_far_as_memory_allows) {
  RoundModel model = calm(8, 0, 1);
  model.exchange_s = 1;
  EXPECT_EQ(std::ranges::count(model.best_loads(1), 0), 5);
  for (RoundModel::Runner& runner : model.runners) runner.load_max = 2;
  EXPECT_EQ(std::ranges::count(model.best_loads(1), 0), 4);
}

// The reference's pods on 8 of 10 machines, in epochs of 50 windows.
struct Imagined {
  Imagined() { leveller.start(machines.size()); }

  // Says after which epochs the placement changed.
  std::vector<int> run(int epochs) {
    std::vector<int> shifts;
    for (int epoch = 0; epoch < epochs; ++epoch) {
      std::vector<EpochCosts> costs(machines.size());
      for (ElementId id = 0; id < loads.size(); ++id) {
        EpochCosts& owner = costs[placement.owners[id]];
        owner.compute_s += owner.element_s.emplace_back(1e-3 * loads[id] * slowness[placement.owners[id]]);
        owner.packets += std::llround(1000 * loads[id]);
      }
      std::vector<std::vector<double>> laps_s;
      const double last_s = std::ranges::max(costs, {}, &EpochCosts::compute_s).compute_s + pause_s;
      for (const PartitionId id : placement.team()) {
        laps_s.emplace_back(50, costs[id].compute_s / 50);
        costs[id].windows = 50;
        costs[id].last_s = last_s;
        costs[id].wall_s = last_s + 0.2;
        costs[id].exchange_s = costs[id].wall_s - costs[id].compute_s;
      }
      laps_s[0][7] += std::exchange(pause_s, 0);
      const auto divide = [this](auto shares, auto own) { return regroup(layout, placement, shares, own); };
      if (auto next = leveller.observe(placement, {machines, costs, laps_s}, {shift_s, left_s, 16, divide})) {
        placement = std::move(*next);
        shifts.push_back(epoch);
      }
    }
    return shifts;
  }

  size_t pods_of(PartitionId partition) const { return placement.hosts_of(partition, 4096).size() / 256; }

  const testbed::Network network{testbed::kReference};
  const Layout layout{network.experiment, network.topology, SyncMode::kCausal};
  std::vector<double> loads = expected_loads(network.experiment, layout), slowness = std::vector(10, 1.0);
  std::vector<Leveller::Machine> machines{10, {.memory_bytes = 1e9}};
  Placement placement = place(layout, std::vector(8, 1.0), loads, SyncMode::kCausal)
                            .among_all(std::vector<PartitionId>{0, 1, 2, 3, 4, 5, 6, 7}, 10);
  Leveller leveller{loads};
  double pause_s = 0, left_s = 1000, shift_s = 0.5;
};

TEST(Leveller, a_machine_that_turns_slow_is_relieved_at_once_by_the_calmer_that_sits_out) {
  Imagined run;
  run.machines[8].robbed = 3;
  EXPECT_THAT(run.run(10), IsEmpty());
  run.slowness[3] = 4;
  EXPECT_THAT(run.run(20), ElementsAre(Le(1)));
  EXPECT_THAT((std::array{run.pods_of(3), run.pods_of(8), run.pods_of(9)}), ElementsAre(0, 0, 2));
}

TEST(Leveller, a_lasting_loss_pays_even_for_a_dear_shift) {
  Imagined run;
  run.shift_s = 30;
  run.slowness[3] = 4;
  EXPECT_THAT(run.run(100), ElementsAre(testing::Gt(2)));
  EXPECT_EQ(run.pods_of(3), 0U);
}

TEST(Leveller, neither_a_pause_nor_the_end_of_a_run_moves_anything) {
  Imagined run;
  run.run(5);
  run.pause_s = 2;
  EXPECT_THAT(run.run(20), IsEmpty());
  run.slowness[3] = 4;
  run.left_s = 0.5;
  EXPECT_THAT(run.run(20), IsEmpty());
}

TEST(Leveller, a_hot_pod_gets_a_machine_to_itself_and_is_not_chased) {
  Imagined run;
  std::fill_n(run.loads.begin(), 256, 4);
  EXPECT_THAT(run.run(60), testing::SizeIs(1));
  EXPECT_EQ(run.pods_of(run.placement.owners[ElementId{0}]), 1U);
}

}  // namespace
}  // namespace slowlight::placement::leveller_test
