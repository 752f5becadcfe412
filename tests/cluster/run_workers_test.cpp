#include "cluster/protocol/run_workers.hpp"

#include <gmock/gmock.h>

#include "cluster/protocol/checkpoints.hpp"
#include "cluster/run/divider.hpp"

namespace slowlight {
namespace {

using testing::ElementsAre;

// One letter for each worker: its machine.
RunWorkers workers_on(std::string_view machines) {
  RunWorkers workers;
  for (WorkerId id = 0; id < machines.size(); ++id) {
    workers.add(id, {.address = std::to_string(id), .boot_id = {machines[id]}, .disk = id});
  }
  return workers;
}

TEST(RunWorkers, leaves_out_the_one_worker_that_explains_all_outages) {
  RunWorkers workers = workers_on("abcd");
  workers.note_unreachable(2, "0");
  EXPECT_THAT(workers.usable(), ElementsAre(1, 2, 3));
  workers.note_unreachable(2, "1");
  EXPECT_THAT(workers.usable(), ElementsAre(0, 1, 3));
}

TEST(RunWorkers, one_that_keeps_dropping_out_rests_however_it_is_started_again) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    const bool share_machine = random.below(2) == 0, share_disk = random.below(2) == 0;
    const auto machine_of = [&](uint32_t place, int32_t pid) {
      return MachineInfo{.address = std::to_string(pid),
                         .pid = pid,
                         .boot_id = share_machine ? "all" : std::to_string(place),
                         .disk = share_disk ? 9 : place};
    };
    RunWorkers workers;
    for (WorkerId id = 0; id < 3; ++id) workers.add(id, machine_of(id, id));
    MachineInfo sick = workers.machine(2);
    for (WorkerId id = 2; id < 4; ++id) {
      EXPECT_THAT(workers.usable(), ElementsAre(0, 1, id));
      EXPECT_EQ(workers.note_dropout(id, 10s), id == 3);
      workers.remove(id);
      if (random.below(4) != 0) sick.address = std::to_string(sick.pid = 10 + id);
      if (const uint64_t change = random.below(3); change > 0)
        change == 1 ? void(sick.boot_id += '+') : void(sick.disk += 100);
      workers.add(id + 1, sick);
    }
    workers.add(5, machine_of(2, 99));  // beside it, and not in its place
    EXPECT_THAT(workers.usable(), ElementsAre(0, 1, 5)) << seed;
    workers.tick(11s, 100s);
    EXPECT_THAT(workers.usable(), ElementsAre(0, 1, 4, 5));
  }
}

TEST(RunWorkers, keeps_a_worker_whose_outages_are_all_with_others_that_are_left_out) {
  RunWorkers workers = workers_on("abcdefg");
  for (const WorkerId id : {1, 2, 3}) {
    workers.note_unreachable(0, std::to_string(id));
    workers.note_unreachable(id + 3, std::to_string(id));
  }
  EXPECT_THAT(workers.usable(), ElementsAre(0, 4, 5, 6));
}

// 0 and 1 are cut off from 2 and 3. The last of the four outages has not been found.
TEST(RunWorkers, of_two_equal_choices_leaves_out_the_spares) {
  RunWorkers workers = workers_on("abcd");
  workers.assign(2);
  for (const auto& [from, to] : {std::pair(2, "0"), {3, "0"}, {1, "2"}}) workers.note_unreachable(from, to);
  workers.choose_anchor();
  EXPECT_THAT(workers.usable(), ElementsAre(0, 1));
}

// 1 and 2 are cut off from the others, and 0 alone has said so before it is lost.
RunWorkers workers_that_lost_a_witness(std::string_view machines) {
  RunWorkers workers = workers_on(machines);
  workers.assign(machines.size());
  workers.note_unreachable(0, "1");
  workers.choose_anchor();
  workers.assign(machines.size());
  workers.note_unreachable(3, "2");
  workers.note_unreachable(0, "2");
  workers.choose_anchor();
  workers.assign(machines.size());
  workers.note_reached(3, "2");
  workers.remove(0);
  workers.choose_anchor();
  return workers;
}

TEST(RunWorkers, one_that_was_left_out_must_reach_the_rest_though_its_accuser_is_lost) {
  RunWorkers workers = workers_that_lost_a_witness("abcde");
  EXPECT_THAT(workers.usable(), ElementsAre(3, 4));
  workers.assign(5);
  workers.note_reached(1, "3");
  EXPECT_THAT(workers.usable(), ElementsAre(1, 3, 4));
  workers.note_reached(2, "3");
  EXPECT_THAT(workers.usable(), ElementsAre(1, 2, 3, 4));
}

TEST(RunWorkers, takes_the_larger_side_of_a_cut_whose_witness_is_lost) {
  RunWorkers workers = workers_that_lost_a_witness("abcd");
  workers.choose_rivals();
  workers.note_reached(1, "2");
  EXPECT_TRUE(workers.change_sides());
  workers.assign(4);
  workers.choose_anchor();
  EXPECT_THAT(workers.usable(), ElementsAre(1, 2));
  workers.note_reached(3, "2");
  EXPECT_THAT(workers.usable(), ElementsAre(1, 2, 3));
}

TEST(RunWorkers, one_that_joins_during_the_roll_call_counts_for_the_other_side) {
  RunWorkers workers = workers_that_lost_a_witness("abcd");
  workers.remove(1);
  workers.choose_rivals();
  workers.add(4, {.address = "1"});
  EXPECT_THAT(workers.choose_rivals(), ElementsAre(testing::Pair(4, 2)));
  EXPECT_THAT(workers.choose_rivals(), ElementsAre());
  workers.note_reached(4, "2");
  EXPECT_TRUE(workers.change_sides());
  EXPECT_THAT(workers.usable(), ElementsAre(2, 4));
}

TEST(RunWorkers, the_other_side_keeps_the_one_that_the_first_has_accused) {
  RunWorkers workers = workers_on("abc");
  workers.assign(3);
  workers.note_unreachable(2, "1");
  workers.assign(3);
  workers.remove(0);
  workers.choose_anchor();
  workers.choose_rivals();
  workers.add(3, {.address = "0"});
  workers.note_reached(3, "1");
  EXPECT_TRUE(workers.change_sides());
  EXPECT_THAT(workers.usable(), ElementsAre(1, 3));
}

TEST(RunWorkers, a_spare_takes_the_free_partition_and_the_others_keep_theirs) {
  RunWorkers workers = workers_on("abcd");
  workers.assign(3);
  workers.remove(1);
  workers.assign(3);
  EXPECT_THAT(workers.assigned(), ElementsAre(0, 3, 2));
}

TEST(RunWorkers, a_second_copy_goes_to_another_machine_or_else_to_another_disk) {
  RunWorkers two_machines = workers_on("aabb");
  two_machines.assign(4);
  EXPECT_THAT(two_machines.keepers(), ElementsAre(0, 2));
  two_machines.vacate(0);
  EXPECT_THAT(two_machines.keepers(), ElementsAre(1, 2));
  two_machines.remove(2);
  EXPECT_THAT(two_machines.keepers(), ElementsAre(1, 3));
  RunWorkers one_machine = workers_on("aa");
  one_machine.assign(2);
  EXPECT_THAT(one_machine.keepers(), ElementsAre(0, 1));
  one_machine.assign(1);
  EXPECT_THAT(one_machine.keepers(), ElementsAre(0));
}

TEST(Checkpoints, cost_under_four_percent_whatever_one_costs) {
  for (const double cost_s : {0.01, 0.3, 0.4, 8.0}) {
    Checkpoints checkpoints({}, {});
    checkpoints.start(std::nullopt);
    double paused_s = 0;
    const uint32_t epochs = 2000;
    for (uint32_t epoch = 1; epoch <= epochs; ++epoch) {
      const bool is_due = checkpoints.is_due();
      checkpoints.add_work(1, 1ms, {}, {});
      if (!is_due) continue;
      checkpoints.begin({epoch}, 1);
      checkpoints.note_pause(cost_s);
      checkpoints.on_stored({{epoch}}, false);
      checkpoints.on_valid({{epoch}});
      EXPECT_LE(checkpoints.conclude().value().kept.size(), 2);
      paused_s += cost_s;
    }
    EXPECT_THAT(paused_s / epochs,
                testing::AllOf(testing::Gt(0.004), testing::Le(cost_s < 0.05 ? 0.02 : 0.04)));
  }
}

TEST(Checkpoints, the_first_comes_later_where_there_is_more_memory_to_save) {
  const auto epochs_before_first = [](uint64_t memory_bytes, uint32_t threads) {
    Checkpoints checkpoints({}, {});
    int epochs = 1;
    for (; !checkpoints.is_due(); ++epochs)
      checkpoints.add_work(1, 1ms, std::vector<EpochCosts>{{.memory_bytes = memory_bytes}},
                           std::vector<MachineInfo>{{.threads = threads}});
    return epochs;
  };
  EXPECT_EQ(epochs_before_first(1 << 20, 1), 2);
  EXPECT_GT(epochs_before_first(20ULL << 30, 8), 60);
  EXPECT_LT(epochs_before_first(3ULL << 30, 32), 15);
}

TEST(Divider, capacity_follows_threads_and_speed_but_not_noise) {
  const std::vector<MachineInfo> machines{{.threads = 2, .speed = 100, .boot_id = "a"},
                                          {.threads = 4, .speed = 108, .boot_id = "b"},
                                          {.threads = 2, .speed = 50, .boot_id = "c"}};
  EXPECT_THAT(capacities_of(machines), ElementsAre(2, 4, 1));
}

TEST(Divider, unequal_machines_keep_pods_whole_only_if_their_round_trip_is_long) {
  const Experiment experiment = parse_experiment(R"(
stop: 1ms
sync: causal
topology: {fat_tree: {pods: 4, racks_per_pod: 16, hosts_per_rack: 8}, latency: 2us}
programs: [{run: [/bin/true]}])",
                                                 "/test.yaml");
  const auto cut_at = [&](WallDuration round_trip) {
    std::vector<MachineInfo> machines;
    for (const uint32_t threads : {8, 1, 1, 1, 1, 1, 1})
      machines.push_back({.threads = threads,
                          .speed = 1,
                          .boot_id = std::to_string(machines.size()),
                          .round_trip = round_trip});
    return Divider(experiment, /*picks_team=*/false).divide(machines).placement.cut;
  };
  EXPECT_EQ(cut_at(2ms), Cut::kPods);
  EXPECT_EQ(cut_at(100us), Cut::kPlanes);
}

}  // namespace
}  // namespace slowlight
