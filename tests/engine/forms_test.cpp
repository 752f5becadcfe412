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

// Returns what the upper switches did in the runs that changed their form to and fro.
std::set<std::string> expect_naive_results(Cut cut, uint64_t seeds, Scenario (*draw)(uint64_t seed)) {
  const char* more = std::getenv("SLOWLIGHT_SEEDS");
  if (more != nullptr) seeds = std::stoull(more);
  std::set<std::string> seen;
  for (uint64_t seed = 0; seed < seeds && !testing::Test::HasFailure(); ++seed) {
    const Scenario scenario = draw(seed);
    if (cut == Cut::kPlanes && !Layout(scenario.experiment, scenario.topology).can_be_cut_by_planes())
      continue;
    SCOPED_TRACE(scenario.text);
    Random random(seed);
    ToyPlacement placement{.seed = seed,
                           .partitions = static_cast<uint32_t>(2 + random.below(3)),
                           .threads = static_cast<unsigned>(1 + random.below(2)),
                           .causal = true,
                           .jitter = random.below(3) == 0,
                           .restores = random.below(3) == 0,
                           .cut = cut};
    (cut == Cut::kPods ? placement.whole_pods : placement.whole_planes) = random.below(3) != 0;
    ToyResult result = run_on_engines(scenario, placement);
    Observed expected = simulate_naively(scenario);
    if (result.changes_of_form > 2 && !placement.restores)
      seen.merge(deeds_of_upper_switches(scenario, expected));
    expect_same(std::move(expected), std::move(result));
  }
  return seen;
}

TEST(Forms, tight_buffers_pause_storms_and_flapping_links_change_no_result) {
  const auto draw = [](uint64_t seed) { return random_scenario(seed, Features::kPromising); };
  EXPECT_THAT(expect_naive_results(Cut::kPods, 80, draw),
              testing::IsSupersetOf({"pause a ToR", "pause a core", "refuse", "turn up"}));
}

// Cores pause while the aggregation switches are split, and a restore may bring the other cut.
TEST(Forms, nor_do_they_under_the_cut_by_planes) {
  const auto draw = [](uint64_t seed) {
    const Features unpromising = seed % 2 == 0 ? Features::kPlain : Features::kAll;
    Scenario scenario = random_scenario(seed, seed % 3 != 0 ? Features::kPromising : unpromising);
    scenario.experiment.sync = SyncMode::kCausal;
    return scenario;
  };
  EXPECT_THAT(expect_naive_results(Cut::kPlanes, 120, draw),
              testing::IsSupersetOf({"pause a ToR", "pause a core", "refuse", "turn up"}));
}

constexpr ToyPlacement kPlanesApart{.partitions = 8,
                                    .causal = true,
                                    .epochs = false,
                                    .cut = Cut::kPlanes,
                                    .whole_planes = true,
                                    .head_starts = 0};
constexpr ToyPlacement kPodsApart{.partitions = 4, .causal = true, .epochs = false, .whole_pods = true};

TEST(Forms, one_tight_switch_among_roomy_ones_changes_no_result) {
  std::set<std::string> seen;
  for (uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    Scenario scenario = random_scenario(seed, Features::kPromising);
    SCOPED_TRACE(scenario.text);
    SwitchSettings& switches = scenario.experiment.switches;
    const NodeId node(scenario.topology.nodes().size() - 1 - seed % 3);
    TierSettings tight = switches.of(scenario.topology, node);
    if (!tight.shared_buffer) continue;
    for (TierSettings& tier : switches.tiers) {
      if (tier.shared_buffer) tier.shared_buffer->bytes += 50'000'000;
    }
    tight.shared_buffer->bytes = switches.headroom_total(scenario.topology, node) + (20'000U << seed % 5);
    switches.overridden[node] = switches.tiers.size();
    switches.tiers.push_back(tight);
    ToyResult result = run_on_engines(scenario, kPodsApart);
    Observed expected = simulate_naively(scenario);
    seen.merge(deeds_of_upper_switches(scenario, expected));
    expect_same(std::move(expected), std::move(result));
  }
  EXPECT_THAT(seen, testing::Contains("refuse"));
}

// Failures leave five racks and five spines in a ring, around which every rack sends two places on. The links
// then return, which frees nobody, and much later one of the ring fails, which does.
Scenario deadlock_on_detours(Duration length) {
  std::string faults = "{at: 600us, until: 700us, link: 'tor0>agg0.0', down: true, reroute: 0ns}";
  for (uint32_t i = 0; i < 15; ++i) {
    faults += fmt::format(", {{at: 20us, until: 300us, link: tor{}<>agg0.{}, down: true, reroute: 0ns}}",
                          i % 5, (i % 5 + 1 + i / 5) % 5);
  }
  Scenario scenario(
      "sync: causal\ntrace: {packets: all}\nmeasure: {busiest: 3, interval: 20us}\n"
      "topology: {fat_tree: {racks_per_pod: 5, hosts_per_rack: 1, rack_uplinks: 5}, rate: 100Gbps, "
      "latency: 1us, mtu: 4000}\n"
      "switch: {shared_buffer: {size: 600kB, alpha: 0.25}, pfc: {priorities: [0]}}\n"
      "faults: [" +
      faults + "]\n");
  scenario.experiment.stop = kTimeZero + length;
  for (HostId host = 0; host < 5; ++host)
    scenario.scripts[host].assign(800, {.destination = HostId{(host + 2) % 5}, .bytes = 4000});
  return scenario;
}

TEST(Forms, a_deadlock_comes_and_goes_as_among_whole_switches) {
  for (const Duration length : {500us, 2000us}) {
    Scenario scenario = deadlock_on_detours(length);
    ToyPlacement placement = kPodsApart;
    placement.epochs = placement.restores = true;
    ToyResult result = run_on_engines(scenario, placement);
    scenario.experiment.sync = SyncMode::kStrict;
    EXPECT_THAT(result.stalls, testing::UnorderedElementsAreArray(run_on_engines(scenario).stalls));
    EXPECT_EQ(result.stalls.empty(), length == 2000us);
    EXPECT_GE(result.changes_of_form, 2);
    expect_same(simulate_naively(scenario), std::move(result));
  }
}

TEST(Forms, joined_switches_leave_racks_and_hosts_for_after_the_exchange_and_lose_few_windows_by_it) {
  uint64_t overlaps = 0, windows = 0, plain_windows = 0;
  for (uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    const Scenario scenario = random_scenario(seed, Features::kPromising);
    SCOPED_TRACE(scenario.text);
    ToyPlacement plain = kPodsApart;
    plain.overlaps = false;
    ToyResult expected = run_on_engines(scenario, plain), result = run_on_engines(scenario, kPodsApart);
    overlaps += result.overlaps;
    windows += result.advances;
    plain_windows += expected.advances;
    expect_same(std::move(expected), std::move(result));
  }
  EXPECT_GT(overlaps, windows / 2);
  EXPECT_LE(windows, plain_windows + plain_windows / 20);
}

// A slow core link holds the packets that have come back from core0, long after the last stray.
TEST(Forms, switches_stay_joined_while_a_packet_that_has_turned_up_is_queued) {
  Scenario scenario(R"(
sync: causal
topology: {fat_tree: {pods: 2, racks_per_pod: 1, hosts_per_rack: 1, rack_uplinks: 1, pod_uplinks: 2},
           rate: 100Gbps, latency: 2us, mtu: 1500}
switch: {routing: adaptive}
faults:
  - {at: 0us, link: agg0.0>core1, rate: 1Gbps}
  - {at: 7us, link: agg1.0<>core0, down: true, reroute: 0ns}
trace: {packets: all}
)");
  scenario.scripts[0].assign(20, {.destination = 1, .bytes = 1500});
  const Observed expected = simulate_naively(scenario);
  EXPECT_THAT(deeds_of_upper_switches(scenario, expected), testing::Contains("turn up"));
  expect_same(expected, run_on_engines(scenario, kPodsApart));
}

// Sixteen hosts send across the top at half their rate, and a tenth as much back at priority 7, for 800 link
// delays.
Scenario steady_load(const std::string& network, const std::string& rest) {
  Scenario scenario(
      "sync: causal\ntopology: {" + network + ", rate: 400Gbps, latency: 1us, mtu: 9000}\n" + rest, 800us);
  for (HostId host = 0; host < 16; ++host) {
    for (VirtualTime time; time < scenario.experiment.stop; time += 360ns)
      scenario.scripts[host].push_back({.time = time, .destination = HostId{(host + 5) % 16}, .bytes = 9000});
    for (VirtualTime time; time < scenario.experiment.stop; time += 360ns)
      scenario.scripts[host].push_back(
          {.time = time, .destination = HostId{(host + 11) % 16}, .bytes = 900, .tos = 0xe0});
  }
  return scenario;
}

double links_per_exchange(const ToyResult& result) {
  return 800.0 / static_cast<double>(result.advances + result.surveys + result.changes_of_form);
}
double links_per_exchange(const std::string& network, const std::string& rest) {
  return links_per_exchange(run_on_engines(steady_load(network, rest), kPodsApart));
}

constexpr const char* kFourPods = "fat_tree: {pods: 4, racks_per_pod: 2, hosts_per_rack: 2}";

// Four inputs at line rate could fill a lossy queue within three link delays.
constexpr const char* kOneLosslessPriority =
    "switch: {routing: spray, shared_buffer: {size: 6MB}, pfc: {priorities: [0]}}\n";

TEST(Forms, an_exchange_gains_the_way_through_a_pod_with_pfc_and_with_a_rerouted_link) {
  EXPECT_GT(links_per_exchange(kFourPods, kOneLosslessPriority), 3.5);
  for (const char* link : {"tor0<>agg0.1", "agg2.0<>core1"}) {
    const std::string fault =
        fmt::format("{{at: 50us, until: 300us, link: {}, down: true, reroute: 5us}}", link);
    EXPECT_GT(links_per_exchange(kFourPods, "switch: {routing: spray}\nfaults: [" + fault + "]\n"), 3.5);
  }
}

TEST(Forms, with_a_rack_on_each_partition_an_exchange_gains_three_links) {
  const Scenario scenario = steady_load(kFourPods, "switch: {routing: spray}\n");
  EXPECT_GT(links_per_exchange(run_on_engines(scenario, kPlanesApart)), 2.9);
}

TEST(Forms, and_two_while_cores_pause_with_the_hosts_left_for_after_it) {
  Scenario scenario = steady_load(kFourPods, std::string(kOneLosslessPriority) + "trace: {packets: all}\n");
  SwitchSettings& switches = scenario.experiment.switches;
  switches.tiers[static_cast<size_t>(Tier::kCore)].shared_buffer.value().alpha = 0.002;
  ToyResult result = run_on_engines(scenario, kPlanesApart);
  EXPECT_GT(result.totals[scenario.topology.find("agg0.0").value()].pauses, 20);
  EXPECT_EQ(result.changes_of_form, 1);
  EXPECT_GT(links_per_exchange(result), 1.95);
  EXPECT_GT(result.overlaps, 7 * result.advances);
  expect_same(simulate_naively(scenario), std::move(result));
}

TEST(Forms, or_three_with_head_starts) {
  Scenario scenario = steady_load(kFourPods, std::string(kOneLosslessPriority) + "trace: {packets: all}\n");
  SwitchSettings& switches = scenario.experiment.switches;
  switches.tiers[static_cast<size_t>(Tier::kCore)].shared_buffer.value().alpha = 0.002;
  ToyPlacement placement = kPlanesApart;
  placement.head_starts = 1;
  ToyResult result = run_on_engines(scenario, placement);
  EXPECT_GT(result.totals[scenario.topology.find("agg0.0").value()].pauses, 20);
  EXPECT_GT(links_per_exchange(result), 2.9);
  expect_same(simulate_naively(scenario), std::move(result));
}

TEST(Forms, hosts_that_are_left_for_after_the_exchange_wake_no_more_often) {
  const Scenario scenario = steady_load(kFourPods, kOneLosslessPriority);
  for (ToyPlacement placement : {kPodsApart, kPlanesApart}) {
    const ToyResult overlapped = run_on_engines(scenario, placement);
    placement.overlaps = false;
    const ToyResult plain = run_on_engines(scenario, placement);
    EXPECT_LE(overlapped.activations, plain.activations + plain.activations / 50);
    EXPECT_LE(overlapped.advances, plain.advances + plain.advances / 50);
  }
}

TEST(Forms, a_graph_that_is_a_clos_gains_what_a_fat_tree_does) {
  std::string names = "top0, top1, top2, top3", links;
  for (uint32_t i = 0; i < 16; ++i) {
    if (i < 8) names += fmt::format(", leaf{0}, middle{0}", i);
    links += fmt::format(
        "{{between: [middle{0}, top{1}]}}, {{between: [h{2}, leaf{0}]}}, {{between: [leaf{0}, middle{3}]}}, ",
        i % 8, i / 4, i, i % 4 + i / 8 * 4);
  }
  const std::string graph = "graph: {hosts: 16, switches: [" + names + "], links: [" + links + "]}";
  EXPECT_GT(links_per_exchange(graph, kOneLosslessPriority), 3.5);
  EXPECT_GT(links_per_exchange(graph, "switch: {routing: spray}\n"), 5.5);
}

TEST(Forms, flowlets_over_parallel_links_cost_an_exchange_nothing) {
  const std::string graph =
      "graph: {hosts: 16, switches: [l0, l1, l2, l3, s0, s1], links: [[0-3, l0], [4-7, l1], [8-11, l2], "
      "[12-15, l3], {between: [[l0, l1, l2, l3], [s0, s1]], count: 2}]}";
  EXPECT_GT(links_per_exchange(graph, "switch: {routing: flowlet, flowlet_gap: 300ns}\n"), 3.5);
}

TEST(Forms, a_promise_that_does_not_hold_stops_the_run) {
  const Scenario roomy = steady_load(kFourPods, kOneLosslessPriority);
  Scenario tight = steady_load(kFourPods, kOneLosslessPriority);
  tight.experiment.switches.tiers[static_cast<size_t>(Tier::kAggregation)].shared_buffer.value().alpha =
      0.002;
  for (ToyPlacement placement : {kPodsApart, kPlanesApart}) {
    placement.promised_for = &roomy.experiment;
    EXPECT_THAT(
        [&] { run_on_engines(tight, placement); },
        testing::ThrowsMessage<BrokenSwitchPromise>(testing::HasSubstr("broken switch promise: agg")));
  }
}

}  // namespace
}  // namespace slowlight
