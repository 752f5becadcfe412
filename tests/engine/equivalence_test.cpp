// The fabric against the naive simulator, packet for packet, on seeded random networks and traffic.
// SLOWLIGHT_SEEDS raises how many seeds each test takes.
#include <gtest/gtest.h>

#include <cstdlib>
#include <set>

#include "engine/naive_simulator.hpp"
#include "engine/toy_run.hpp"

namespace slowlight {
namespace {

// What the scenarios made happen, lest a change to them leave a feature untested.
class Coverage {
 public:
  void add(const Observed& observed) {
    for (const Drop& drop : observed.drops) seen_.emplace(name_of(drop.reason));
    for (const PortSample& sample : observed.port_samples) {
      if (sample.marks != 0) seen_.insert("mark");
      if (sample.trims != 0) seen_.insert("trim");
      if (sample.paused != Duration{}) seen_.insert("pause");
    }
    for (const TraceEvent& event : observed.trace) {
      if (event.source == event.destination) seen_.insert("return");
    }
    if (!observed.captures.empty()) seen_.insert("capture");
    for (const auto& arrivals : observed.arrivals) {
      for (const auto& [time, packet] : arrivals) {
        if (packet.find("INT1") == 28 && packet[33] > 1) seen_.insert("telemetry");
      }
    }
  }

  void expect(std::initializer_list<const char*> names) const {
    for (const char* name : names) EXPECT_TRUE(seen_.contains(name)) << name << " never happened";
  }

 private:
  std::set<std::string> seen_;
};

Coverage compare(Features features, uint64_t first_seed, uint64_t seeds, auto placement_for) {
  if (const char* more = std::getenv("SLOWLIGHT_SEEDS"))
    seeds = std::max<uint64_t>(seeds, std::strtoull(more, nullptr, 10));
  Coverage coverage;
  for (uint64_t seed = first_seed; seed < first_seed + seeds && !testing::Test::HasFailure(); ++seed) {
    const Scenario scenario = random_scenario(seed, features);
    SCOPED_TRACE(scenario.text);
    Observed expected = simulate_naively(scenario);
    coverage.add(expected);
    expect_same(std::move(expected), run_on_engines(scenario, placement_for(seed)));
  }
  return coverage;
}

ToyPlacement any_placement(uint64_t seed, bool restores) {
  Random random(seed);
  return {.seed = seed,
          .partitions = static_cast<uint32_t>(1 + random.below(5)),
          .threads = static_cast<unsigned>(1 + random.below(3)),
          .causal = random.below(2) == 0,
          .jitter = random.below(2) == 0,
          .restores = restores};
}

TEST(Equivalence, plain_switches_on_one_thread) {
  compare(Features::kPlain, 1, 60, [](uint64_t seed) {
    return ToyPlacement{.seed = seed};
  }).expect({"queue_full", "ttl_expired"});
}

TEST(Equivalence, plain_switches_whose_queues_mostly_fit) {
  compare(Features::kRoomy, 8'000'000, 60, [](uint64_t seed) {
    return ToyPlacement{.seed = seed, .jitter = seed % 2 == 0};
  }).expect({"queue_full"});
}

TEST(Equivalence, telemetry_of_queues_that_mostly_fit) {
  Coverage coverage;
  for (uint64_t seed = 14'000'000; seed < 14'000'020 && !HasFailure(); ++seed) {
    Scenario scenario = random_scenario(seed, Features::kRoomy);
    for (TierSettings& tier : scenario.experiment.switches.tiers) {
      for (PortSettings& port : tier.ports) port.telemetry = true;
    }
    SCOPED_TRACE(scenario.text);
    Observed expected = simulate_naively(scenario);
    coverage.add(expected);
    expect_same(std::move(expected), run_on_engines(scenario, {.seed = seed, .jitter = seed % 2 == 0}));
  }
  coverage.expect({"telemetry"});
}

TEST(Equivalence, every_feature_on_one_thread) {
  compare(Features::kAll, 1'000'000, 150, [](uint64_t seed) { return ToyPlacement{.seed = seed}; })
      .expect({"queue_full", "no_route", "link_down", "switch_down", "link_loss", "mark", "trim", "pause",
               "capture", "telemetry", "return"});
}

TEST(Equivalence, many_threads_and_horizons_cut_short) {
  const auto placement = [](uint64_t seed) {
    return ToyPlacement{
        .seed = seed, .threads = static_cast<unsigned>(2 + seed % 7), .jitter = seed % 2 == 0};
  };
  compare(Features::kPlain, 2'000'000, 30, placement);
  compare(Features::kAll, 3'000'000, 30, placement);
}

TEST(Equivalence, any_partitioning_under_both_kinds_of_sync) {
  const auto placement = [](uint64_t seed) { return any_placement(seed, false); };
  compare(Features::kPlain, 4'000'000, 25, placement);
  compare(Features::kAll, 5'000'000, 50, placement).expect({"return", "pause", "trim", "telemetry"});
}

TEST(Equivalence, rack_units_on_any_threads_and_partitions) {
  compare(Features::kWide, 9'000'000, 60, [](uint64_t seed) {
    ToyPlacement placement = any_placement(seed, seed % 4 == 0);
    placement.partitions = 1 + seed % 3;
    placement.whole_racks = true;
    return placement;
  });
}

TEST(Equivalence, bands_on_any_threads) {
  Coverage coverage;
  for (uint64_t seed = 15'000'000, left = 24; left != 0 && !HasFailure(); ++seed) {
    const Scenario scenario = random_scenario(seed, Features::kAll);
    if (!Layout(scenario.experiment, scenario.topology).whole_switches()) continue;
    --left;
    SCOPED_TRACE(scenario.text);
    Observed expected = simulate_naively(scenario);
    coverage.add(expected);
    const ToyPlacement placement{.seed = seed,
                                 .threads = static_cast<unsigned>(2 + seed % 7),
                                 .jitter = left % 2 == 0,
                                 .restores = left % 3 == 0};
    expect_same(std::move(expected), run_on_engines(scenario, placement));
  }
  coverage.expect({"pause", "mark", "link_down"});
}

TEST(Equivalence, shards_on_any_threads_and_partitions) {
  const auto placement = [](uint64_t seed) {
    ToyPlacement placement = any_placement(seed, seed % 4 == 0);
    placement.threads = 1 + seed % 5;
    placement.causal = false;
    placement.short_windows = true;
    return placement;
  };
  compare(Features::kWide, 10'000'000, 10, placement);
  compare(Features::kAll, 11'000'000, 40, placement).expect({"return", "pause", "trim", "telemetry"});
}

TEST(Equivalence, restored_into_another_partitioning_after_every_epoch) {
  const auto placement = [](uint64_t seed) { return any_placement(seed, true); };
  compare(Features::kPlain, 6'000'000, 25, placement);
  compare(Features::kAll, 7'000'000, 60, placement).expect({"return", "pause", "trim", "telemetry"});
}

TEST(Equivalence, tiers_that_disagree_on_pfc) {
  Coverage coverage;
  for (uint64_t seed = 12'000'000, left = 20; left != 0 && !HasFailure(); ++seed) {
    Scenario scenario = random_scenario(seed, Features::kAll);
    auto& pfc = scenario.experiment.switches.tiers[static_cast<size_t>(Tier::kAggregation)].pfc;
    if (!pfc) continue;
    pfc->priorities &= 0x0f;
    if (--left % 2 == 0) pfc.reset();
    SCOPED_TRACE(scenario.text);
    Observed expected = simulate_naively(scenario);
    coverage.add(expected);
    expect_same(std::move(expected), run_on_engines(scenario, any_placement(seed, seed % 2 == 0)));
  }
  coverage.expect({"queue_full", "trim"});
}

}  // namespace
}  // namespace slowlight
