// SLOWLIGHT_SEEDS=FIRST:COUNT chooses the schedules, and a count of 1 prints that schedule's story.
#include <gtest/gtest.h>

#include "cluster/seeds.hpp"
#include "cluster/simulated_cluster.hpp"

namespace slowlight {
namespace {

SimulationReport simulate(uint64_t seed, PlantedBug bug = PlantedBug::kNone) {
  return SimulatedCluster(seed, bug).run();
}

TEST(Simulation, every_schedule_keeps_the_promises) {
  const auto [first, count] = seeds(500);
  SimulationReport total;
  // About one schedule in 200 reads the coordinator's copy, and any new message deals them all anew. So more
  // are run while it is under one in 500.
  uint64_t seed = first;
  const auto lacks_rarest = [&, first = first, count = count] {
    return count >= 500 && total.reads_of_coordinator * uint64_t{500} < seed - first;
  };
  for (; seed < first + count * (lacks_rarest() ? 6 : 1); ++seed) {
    const SimulationReport report = simulate(seed);
    if (count == 1) fmt::print("{}", report.log);
    EXPECT_EQ(report.violation, "") << "replay it with SLOWLIGHT_SEEDS=" << seed << ":1";
    total.faults += report.faults;
    total.restores += report.restores;
    total.reads_of_coordinator += report.reads_of_coordinator;
    total.files_from_peers += report.files_from_peers;
    total.resumes += report.resumes;
    total.passed_over += report.passed_over;
    total.interruptions += report.interruptions;
    total.workers_given_up += report.workers_given_up;
    total.imports += report.imports;
    total.mismatches += report.mismatches;
  }
  fmt::print("{} schedules: {} faults, {} restores, {} resumes, {} imports, {} replays that differed\n",
             seed - first, total.faults, total.restores, total.resumes, total.imports, total.mismatches);
  fmt::print("{} reads of the coordinator's copy, {} files from peers\n", total.reads_of_coordinator,
             total.files_from_peers);
  EXPECT_TRUE(count < 500 || (!lacks_rarest() && total.files_from_peers > 0));
  EXPECT_TRUE(count < 500 ||
              (total.interruptions > 0 && total.workers_given_up > 0 && total.passed_over > 0));
  EXPECT_TRUE(count < 500 || (total.restores > 0 && total.imports > 0 && total.mismatches > 0));
}

TEST(Simulation, so_does_a_run_that_chooses_its_number_of_workers) {
  const auto [first, count] = seeds(250);
  uint32_t resizes = 0, retreats = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SimulatedCluster cluster(seed, PlantedBug::kNone);
    cluster.chooses_workers = true;
    const SimulationReport report = cluster.run();
    EXPECT_EQ(report.violation, "") << seed << '\n' << report.log;
    resizes += report.resizes;
    retreats += report.retreats;
  }
  fmt::print("{} changes of size, {} of them taken back\n", resizes, retreats);
  EXPECT_TRUE(count < 250 || retreats > 0);
}

TEST(Simulation, so_does_a_run_whose_machines_return_late_to_a_lost_or_restored_folder) {
  const auto [first, count] = seeds(400);
  SimulationReport total;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SimulatedCluster cluster(seed, PlantedBug::kNone);
    cluster.loses_sites = true;
    const SimulationReport report = cluster.run();
    if (count == 1) fmt::print("{}", report.log);
    EXPECT_EQ(report.violation, "") << "replay it with SLOWLIGHT_SEEDS=" << seed << ":1";
    total.imports += report.imports;
    total.halts += report.halts;
    total.forks += report.forks;
    total.comparisons += report.comparisons;
  }
  fmt::print("{} imports, {} halts for a latecomer, {} forks adopted, {} compared\n", total.imports,
             total.halts, total.forks, total.comparisons);
  EXPECT_TRUE(count < 400 || (total.halts > 0 && total.forks > 0 && total.comparisons > 0));
}

TEST(Simulation, a_result_is_one_attempts_though_reruns_differ_and_any_copies_are_lost) {
  const auto [first, count] = seeds(300);
  uint32_t refused = 0, complete = 0, left_empty = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SimulatedCluster cluster(seed, PlantedBug::kNone);
    cluster.loses_sites = cluster.reruns_differ = true;
    const SimulationReport report = cluster.run();
    if (count == 1) fmt::print("{}", report.log);
    EXPECT_EQ(report.violation, "") << "replay it with SLOWLIGHT_SEEDS=" << seed << ":1";
    refused += report.refused_joints;
    left_empty += report.left_empty;
    complete += report.mismatches == 0;
  }
  fmt::print("{} joints were refused, and {} runs completed\n", refused, complete);
  EXPECT_TRUE(count < 300 || (refused > 0 && complete > 0 && left_empty > 0));
}

TEST(Simulation, an_epoch_that_fails_the_audit_is_run_again_unless_it_always_does) {
  const auto [first, count] = seeds(300);
  uint32_t failed_audits = 0, latent = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SimulatedCluster cluster(seed, PlantedBug::kNone);
    (seed % 4 == 0 ? cluster.has_audit_bug : cluster.flips_bits) = true;
    const SimulationReport report = cluster.run();
    if (count == 1) fmt::print("{}", report.log);
    EXPECT_EQ(report.violation, "") << "replay it with SLOWLIGHT_SEEDS=" << seed << ":1";
    failed_audits += report.failed_audits;
    latent += cluster.flips_bits && report.failed_audits > 2;
  }
  fmt::print("{} audits failed; {} times a checkpoint had kept the cause\n", failed_audits, latent);
  EXPECT_TRUE(count < 300 || latent > 0);
}

TEST(Simulation, so_does_a_run_that_spaces_its_checkpoints_by_its_failures) {
  const auto [first, count] = seeds(250);
  uint32_t restores = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SimulatedCluster cluster(seed, PlantedBug::kNone);
    cluster.spaces_checkpoints = true;
    const SimulationReport report = cluster.run();
    EXPECT_EQ(report.violation, "") << seed << '\n' << report.log;
    restores += report.restores;
  }
  fmt::print("{} restores\n", restores);
  EXPECT_TRUE(count < 250 || restores > 0);
}

TEST(Simulation, so_does_a_run_whose_workers_are_given_notice) {
  const auto [first, count] = seeds(250);
  uint32_t handovers = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SimulatedCluster cluster(seed, PlantedBug::kNone);
    cluster.gives_notice = true;
    cluster.spaces_checkpoints = seed % 2 == 0;
    cluster.chooses_workers = seed % 3 == 0;
    const SimulationReport report = cluster.run();
    if (count == 1) fmt::print("{}", report.log);
    EXPECT_EQ(report.violation, "") << "replay it with SLOWLIGHT_SEEDS=" << seed << ":1";
    handovers += report.handovers;
  }
  fmt::print("{} workers were dismissed in time\n", handovers);
  EXPECT_TRUE(count < 250 || handovers > count);
}

TEST(Simulation, so_does_a_run_whose_workers_are_given_notice_while_its_folder_is_rebuilt) {
  const auto [first, count] = seeds(150);
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SimulatedCluster cluster(seed, PlantedBug::kNone);
    cluster.gives_notice = cluster.loses_sites = true;
    const SimulationReport report = cluster.run();
    if (count == 1) fmt::print("{}", report.log);
    EXPECT_EQ(report.violation, "") << "replay it with SLOWLIGHT_SEEDS=" << seed << ":1";
  }
}

TEST(Simulation, so_does_a_run_whose_slow_workers_give_way_to_spares) {
  const auto [first, count] = seeds(150);
  uint32_t reliefs = 0, shifts = 0, slow_restores = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SimulatedCluster cluster(seed, PlantedBug::kNone);
    cluster.has_laggards = true;
    cluster.gives_notice = seed % 2 == 0;
    const SimulationReport report = cluster.run();
    if (count == 1) fmt::print("{}", report.log);
    EXPECT_EQ(report.violation, "") << "replay it with SLOWLIGHT_SEEDS=" << seed << ":1";
    reliefs += report.reliefs;
    shifts += report.shifts;
    slow_restores += report.slow_restores;
  }
  fmt::print("{} workers gave way, {} in a restore, and there were {} shifts\n", reliefs, slow_restores,
             shifts);
  EXPECT_TRUE(count < 150 || (reliefs > count / 4 && shifts > count / 4 && slow_restores > 0));
}

TEST(Simulation, so_does_a_run_whose_workers_sit_out_and_come_back) {
  const auto [first, count] = seeds(150);
  uint32_t returns = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SimulatedCluster cluster(seed, PlantedBug::kNone);
    cluster.picks_teams = true;
    cluster.gives_notice = seed % 2 == 0;
    cluster.chooses_workers = seed % 3 == 0;
    const SimulationReport report = cluster.run();
    if (count == 1) fmt::print("{}", report.log);
    EXPECT_EQ(report.violation, "") << "replay it with SLOWLIGHT_SEEDS=" << seed << ":1";
    returns += report.returns;
  }
  fmt::print("{} times a worker came back into the team\n", returns);
  EXPECT_TRUE(count < 150 || returns > count / 4);
}

TEST(Simulation, so_does_a_run_that_loses_workers_while_they_sit_out) {
  const auto [first, count] = seeds(300);
  uint32_t vacancies = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SimulatedCluster cluster(seed, PlantedBug::kNone);
    cluster.strikes_idle = true;
    cluster.picks_teams = seed % 2 == 0;
    cluster.gives_notice = seed % 3 == 0;
    cluster.loses_sites = seed % 5 == 0;
    cluster.chooses_workers = seed % 7 == 0;
    const SimulationReport report = cluster.run();
    if (count == 1) fmt::print("{}", report.log);
    EXPECT_EQ(report.violation, "") << "replay it with SLOWLIGHT_SEEDS=" << seed << ":1";
    vacancies += report.vacancies;
  }
  fmt::print("{} were lost with no restore\n", vacancies);
  EXPECT_TRUE(count < 300 || vacancies > count / 20);
}

TEST(Simulation, so_does_a_run_whose_output_disk_fills) {
  const auto [first, count] = seeds(120);
  uint32_t waits = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SimulatedCluster cluster(seed, PlantedBug::kNone);
    cluster.fills_output = true;
    cluster.shares_output_disk = seed % 3 != 0;
    cluster.gives_notice = seed % 4 == 0;
    const SimulationReport report = cluster.run();
    if (count == 1) fmt::print("{}", report.log);
    EXPECT_EQ(report.violation, "") << "replay it with SLOWLIGHT_SEEDS=" << seed << ":1";
    waits += report.waits_for_room;
  }
  fmt::print("{} times a worker waited for room\n", waits);
  EXPECT_TRUE(count < 120 || waits > count / 4);
}

TEST(Simulation, a_seed_replays_exactly) {
  for (uint64_t seed = 0; seed < 20; ++seed) EXPECT_EQ(simulate(seed).log, simulate(seed).log);
}

class PlantedBugs : public testing::TestWithParam<PlantedBug> {};

TEST_P(PlantedBugs, are_caught) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    const std::string violation = simulate(seed, GetParam()).violation;
    if (violation.empty()) continue;
    EXPECT_EQ(simulate(seed).violation, "") << "the schedule fails without the bug too";
    fmt::print("planted bug {} is caught by seed {}: {}\n", static_cast<int>(GetParam()), seed, violation);
    return;
  }
  FAIL() << "no schedule caught it";
}

INSTANTIATE_TEST_SUITE_P(Simulation, PlantedBugs,
                         testing::Values(PlantedBug::kCommitBeforeFsync, PlantedBug::kSegmentSentBeforeFsync,
                                         PlantedBug::kFenceMissing, PlantedBug::kHorizonOneTickTooFar));

}  // namespace
}  // namespace slowlight
