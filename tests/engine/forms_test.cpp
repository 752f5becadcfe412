// Upper switches that are split while they promise, and joined otherwise, against the naive simulator.
#include <gmock/gmock.h>

#include <set>

#include "engine/naive_simulator.hpp"
#include "engine/toy_run.hpp"
#include "fabric/promiser.hpp"

namespace slowlight {
namespace {

// What only a joined switch can do.
std::set<std::string> deeds_of_upper_switches(const Scenario& scenario, const Observed& observed) {
  const Topology& topology = scenario.topology;
  const auto tier_of = [&](uint32_t node) { return topology.node(NodeId{node}).tier; };
  std::set<std::string> deeds;
  for (uint32_t node = 0; node < observed.totals.size(); ++node) {
    if (observed.totals[node].pauses == 0) continue;
    if (tier_of(node) == Tier::kTor) deeds.insert("pause a ToR");
    if (tier_of(node) == Tier::kCore) deeds.insert("pause a core");
  }
  for (const Drop& drop : observed.drops) {
    if (tier_of(drop.node) > Tier::kTor && drop.reason == DropReason::kQueueFull &&
        scenario.experiment.switches.of(tier_of(drop.node)).shared_buffer)
      deeds.insert("refuse");
  }
  std::set<uint64_t> falling;
  for (const TraceEvent& event : observed.trace) {
    if (event.kind != TraceEvent::Kind::kTransmit) continue;
    const uint64_t id = packet_id(event.source, event.sequence);
    if (tier_of(topology.link(event.link).to) < tier_of(topology.link(event.link).from)) {
      falling.insert(id);
    } else if (falling.contains(id) && tier_of(topology.link(event.link).to) == Tier::kCore) {
      deeds.insert("turn up");
    }
  }
  return deeds;
}

TEST(Forms, tight_buffers_pause_storms_and_flapping_links_change_no_result) {
  const char* more = std::getenv("SLOWLIGHT_SEEDS");
  std::set<std::string> seen;
  for (uint64_t seed = 0; seed < (more != nullptr ? std::stoull(more) : 80) && !HasFailure(); ++seed) {
    const Scenario scenario = random_scenario(seed, Features::kPromising);
    SCOPED_TRACE(scenario.text);
    Random random(seed);
    const ToyPlacement placement{.seed = seed,
                                 .partitions = static_cast<uint32_t>(2 + random.below(3)),
                                 .threads = static_cast<unsigned>(1 + random.below(2)),
                                 .causal = true,
                                 .jitter = random.below(3) == 0,
                                 .restores = random.below(3) == 0,
                                 .whole_pods = random.below(3) != 0};
    ToyResult result = run_on_engines(scenario, placement);
    Observed expected = simulate_naively(scenario);
    if (result.changes_of_form > 2 && !placement.restores)
      seen.merge(deeds_of_upper_switches(scenario, expected));
    expect_same(std::move(expected), std::move(result));
  }
  EXPECT_THAT(seen, testing::IsSupersetOf({"pause a ToR", "pause a core", "refuse", "turn up"}));
}

}  // namespace
}  // namespace slowlight
