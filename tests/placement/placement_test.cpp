#include "placement/placement.hpp"

#include <gmock/gmock.h>

#include <set>

#include "base/random.hpp"
#include "experiment/experiment.hpp"
#include "placement/rebalancer.hpp"

namespace slowlight::placement {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using testing::SizeIs;

constexpr std::string_view kReference =
    "fat_tree: {pods: 16, racks_per_pod: 16, hosts_per_rack: 16, rack_uplinks: 16, pod_uplinks: 256}";
constexpr std::string_view kSmall =
    "fat_tree: {pods: 4, racks_per_pod: 4, hosts_per_rack: 4, rack_uplinks: 4, pod_uplinks: 16}";

struct Network {
  explicit Network(std::string_view shape, std::string_view latency = "2us", std::string_view hosts = "all")
      : experiment(parse_experiment(fmt::format("stop: 1s\ntopology: {{{}, rate: 100Gbps, latency: "
                                                "{}}}\nprograms: [{{hosts: {}, run: [/bin/true]}}]",
                                                shape, latency, hosts),
                                    "/test.yaml")) {}

  Placement on(size_t partitions) const { return place(layout, std::vector<double>(partitions, 1), loads); }

  size_t neighbours_max(const Placement& placement) const {
    std::vector<std::set<PartitionId>> sources(placement.partitions);
    for (ElementId id = 0; id < placement.owners.size(); ++id) {
      for (const Input& input : layout.inputs_of(id))
        sources[placement.owners[id]].insert(placement.owners[input.from]);
    }
    return std::ranges::max(sources, {}, &std::set<PartitionId>::size).size() - 1;
  }

  Experiment experiment;
  Topology topology{experiment.topology};
  Layout layout{experiment, topology};
  std::vector<double> loads = expected_loads(experiment, layout);
};

TEST(Placement, the_reference_is_spread_evenly_over_any_number_of_machines) {
  const Network network(kReference);
  for (const size_t count : {2, 3, 5, 7, 16, 17, 61, 64, 100, 256, 800, 1000}) {
    const Placement placement = network.on(count);
    EXPECT_LE(placement.imbalance(std::vector<double>(count, 1), network.loads), count <= 256 ? 1.13 : 1.3)
        << count;
    EXPECT_EQ(placement.lookahead, 2us);
    for (PartitionId id = 0; id < count; ++id) ASSERT_FALSE(placement.hosts_of(id, 4096).empty());
  }
}

TEST(Placement, racks_lie_on_a_grid) {
  const Network network(kReference);
  EXPECT_EQ(network.neighbours_max(network.on(64)), 3U + 15);
  EXPECT_EQ(network.neighbours_max(network.on(256)), 15U + 15);
}

TEST(Placement, long_links_are_cut_before_short_ones) {
  const Network long_core(kSmall, "{host: 250ns, aggregation: 1.3us, core: 4.001us}");
  EXPECT_EQ(long_core.on(3).lookahead, 4001ns);
  EXPECT_EQ(long_core.on(7).lookahead, 1300ns);
  EXPECT_EQ(long_core.on(20).lookahead, 250ns);
  EXPECT_EQ(Network(kSmall, "{host: 1us, aggregation: 5us, core: 100ns}").on(4).lookahead, 5us);
}

TEST(Placement, a_faster_machine_gets_more) {
  const Network network(kReference);
  const Placement placement = place(network.layout, std::array{1.0, 2.0, 1.0}, network.loads);
  EXPECT_EQ(placement.hosts_of(1, 4096).size(), 2048U);
}

TEST(Placement, causal_sync_keeps_pods_whole_on_uneven_machines) {
  const Network network(kReference);
  std::vector<double> capacities(16, 1.5);
  capacities[3] = 1;
  EXPECT_LT(place(network.layout, capacities, network.loads, SyncMode::kStrict).hosts_of(3, 4096).size(),
            200U);
  EXPECT_EQ(place(network.layout, capacities, network.loads, SyncMode::kCausal).stride, 12us);
}

TEST(Placement, causal_sync_rather_leaves_the_slowest_machine_idle_than_divide_pods) {
  const Network network(kReference);
  std::vector<double> capacities(17, 1);
  capacities[5] = 0.9;
  const Placement placement = place(network.layout, capacities, network.loads, SyncMode::kCausal);
  EXPECT_EQ(placement.stride, 12us);
  for (PartitionId id = 0; id < 17; ++id) EXPECT_EQ(placement.hosts_of(id, 4096).size(), id == 5 ? 0U : 256U);
}

TEST(Placement, causal_sync_keeps_racks_whole_on_uneven_machines) {
  const Network network(kReference);
  std::vector<double> capacities(64, 1);
  for (size_t i = 0; i < 64; i += 3) capacities[i] = 0.55 + 0.015 * i;
  const Placement placement = place(network.layout, capacities, network.loads, SyncMode::kCausal);
  for (HostId host = 0; host < 4096; ++host)
    ASSERT_EQ(placement.owners[element_of(host)], placement.owners[element_of(HostId{host - host % 16})]);
  EXPECT_EQ(placement.stride, 4us);
}

// The reference under causal sync, with these further settings.
struct CausalNetwork {
  explicit CausalNetwork(std::string_view more = "")
      : experiment(parse_experiment(fmt::format("stop: 1s\nsync: causal\nprograms: [{{run: [/bin/true]}}]\n"
                                                "topology: {{{}, rate: 100Gbps, latency: 2us}}\n{}",
                                                kReference, more),
                                    "/test.yaml")) {}

  Placement on(size_t partitions) const {
    return place(layout, std::vector<double>(partitions, 1), loads, SyncMode::kCausal,
                 has_moving_load(experiment));
  }

  Experiment experiment;
  Topology topology{experiment.topology};
  Layout layout{experiment, topology};
  std::vector<double> loads = expected_loads(experiment, layout);
};

constexpr std::string_view kPfc = "switch: {shared_buffer: {size: 32MB}, pfc: {priorities: all}}\n";

TEST(Placement, causal_sync_cuts_by_planes_only_where_pods_cannot_stay_whole) {
  for (const std::string_view switches : {std::string_view(), kPfc}) {
    const CausalNetwork network(switches);
    for (const size_t count : {2, 8, 16, 17}) EXPECT_EQ(network.on(count).cut, Cut::kPods) << count;
    for (const size_t count : {32, 64, 100, 272}) {
      const Placement placement = network.on(count);
      EXPECT_EQ(placement.cut, Cut::kPlanes) << count;
      EXPECT_EQ(placement.stride, switches.empty() ? 6us : 4us);
      EXPECT_LE(placement.imbalance(std::vector<double>(count, 1), network.loads), 1.4) << count;
    }
  }
}

TEST(Placement, a_pipelines_racks_are_dealt_and_an_even_loads_stay_together) {
  const auto pods_on_first = [](const Placement& placement) {
    std::set<uint32_t> pods;
    for (const HostId host : placement.hosts_of(0, 4096)) pods.insert(host / 256);
    return pods.size();
  };
  const CausalNetwork pipeline(
      "traffic: {training_step: {forward: 1ms, pipeline: {ranks: 16, size: 1MB}, data: {size: 16MB}}}");
  EXPECT_EQ(pipeline.on(16).cut, Cut::kPlanes);
  EXPECT_EQ(pods_on_first(pipeline.on(16)), 16U);
  EXPECT_EQ(pods_on_first(pipeline.on(64)), 4U);
  EXPECT_EQ(pods_on_first(CausalNetwork().on(64)), 1U);
}

TEST(Placement, relief_keeps_the_cut_by_planes) {
  CausalNetwork network(kPfc);
  const std::vector<double> capacities(32, 1);
  const Placement before = network.on(32);
  for (const ElementId id : before.elements_of(6)) network.loads[id] *= 3;
  const Placement after = relieve(network.layout, before, capacities, network.loads);
  EXPECT_EQ(after.cut, Cut::kPlanes);
  EXPECT_LE(after.imbalance(capacities, network.loads), 1.15);
}

TEST(Placement, the_hosts_with_programs_are_shared_out) {
  const Placement placement = Network(kSmall, "2us", "0-15").on(2);
  EXPECT_NE(placement.owners[0], placement.owners[15]);
}

TEST(Placement, machines_may_outnumber_hosts) {
  EXPECT_EQ(Network(kSmall).on(100).hosts_of(63, 64), std::vector<HostId>{63});
}

// Eight racks of four in a ring, whose links are short but for two opposite ones.
constexpr std::string_view kRing = R"(graph: {hosts: 32, switches: [a, b, c, d, e, f, g, i], links: [
    [h0-h3, a], [h4-h7, b], [h8-h11, c], [h12-h15, d], [h16-h19, e], [h20-h23, f], [h24-h27, g], [h28-h31, i],
    [a, b], {between: [b, c], latency: 9us}, [c, d], [d, e], [e, f], {between: [f, g], latency: 9us}, [g, i], [i, a]]})";

TEST(Placement, a_graph_is_cut_evenly_and_at_its_long_links) {
  const Network network(kRing, "1us");
  EXPECT_EQ(network.on(2).lookahead, 9us);
  EXPECT_EQ(network.neighbours_max(network.on(4)), 2U);
  for (const size_t count : {2, 3, 4, 8, 16}) {
    EXPECT_LE(network.on(count).imbalance(std::vector<double>(count, 1), network.loads), 1.2) << count;
  }
  EXPECT_EQ(network.on(50).partitions, 50U);
  const Network even(kRing, "9us");
  EXPECT_EQ(place(even.layout, std::array{1.0, 3.0}, even.loads).hosts_of(0, 32).size(), 8U);
}

TEST(Placement, relief_moves_whole_racks_and_few) {
  Network network(kReference);
  const std::vector<double> capacities(8, 1);
  const Placement before = network.on(8);
  for (const ElementId id : before.elements_of(6)) network.loads[id] *= 2;
  const Placement after = relieve(network.layout, before, capacities, network.loads);
  EXPECT_LE(after.imbalance(capacities, network.loads), 1.06);
  int moved = 0;
  for (HostId host = 0; host < 4096; ++host) {
    ASSERT_EQ(after.owners[element_of(host)], after.owners[element_of(HostId{host - host % 16})]);
    moved += after.owners[element_of(host)] != before.owners[element_of(host)];
  }
  EXPECT_LE(moved, 320);
}

TEST(Placement, relief_never_shortens_the_window) {
  for (const auto shape : {kSmall, kRing}) {
    Network network(shape, shape == kRing ? "1us" : "{host: 250ns, aggregation: 1us, core: 4us}");
    const Placement before = network.on(2);
    std::fill_n(network.loads.begin(), 4, 50);
    EXPECT_EQ(relieve(network.layout, before, std::array{1.0, 1.0}, network.loads).lookahead,
              before.lookahead);
  }
}

// The reference on 16 machines, in epochs of about a second. A move costs 3 s.
struct Imagined {
  // Runs `epochs`, and says in which of them elements moved.
  std::vector<int> run(int epochs, double left_s = 1000) {
    std::vector<int> moves;
    for (int epoch = 0; epoch < epochs; ++epoch) {
      if (auto better = rebalancer.observe(costs(), {3, left_s})) {
        placement = *better;
        moves.push_back(epoch);
      }
    }
    return moves;
  }

  std::vector<EpochCosts> costs() const {
    std::vector<EpochCosts> costs(placement.partitions);
    for (ElementId id = 0; id < loads.size(); ++id) {
      EpochCosts& owner = costs[placement.owners[id]];
      owner.compute_s += owner.element_s.emplace_back(loads[id] / 1000 * slowness[placement.owners[id]]);
      owner.packets += 1000 * (heat_is_packets ? loads : network.loads)[id];
    }
    const double critical_s = scatter * std::ranges::max(costs, {}, &EpochCosts::compute_s).compute_s;
    for (EpochCosts& part : costs) part.wall_s = (part.critical_s = critical_s) + exchange_s;
    return costs;
  }

  void heat_pod(uint32_t pod, double load) {
    loads = network.loads;
    std::fill_n(loads.begin() + 256L * pod, 256, load);
  }

  const Network network{kReference};
  Placement placement = network.on(16);
  Rebalancer rebalancer{network.layout, placement, std::vector<double>(16, 1), network.loads};
  std::vector<double> loads = network.loads;
  std::vector<double> slowness = std::vector<double>(16, 1);
  bool heat_is_packets = true;  // or else costly programs
  double exchange_s = 0;
  double scatter = 1;  // each window's slowest, over the highest mean
};

TEST(Rebalancer, moves_a_lasting_hot_spot_once_and_only_when_that_pays) {
  Imagined run;
  EXPECT_THAT(run.run(20), IsEmpty());
  run.heat_pod(0, 4);
  EXPECT_THAT(run.run(40), ElementsAre(Ge(3)));
  EXPECT_LE(run.placement.imbalance(std::vector<double>(16, 1), run.loads), 1.15);
}

TEST(Rebalancer, one_move_evens_out_machines_that_are_slower_than_was_thought) {
  Imagined run;
  for (const size_t slow : {2, 3, 9, 15}) run.slowness[slow] = 2;
  const double before_s = run.costs()[0].wall_s;
  EXPECT_THAT(run.run(25), SizeIs(1));
  EXPECT_LE(run.costs()[0].wall_s, 0.61 * before_s);
}

TEST(Rebalancer, one_move_nearly_empties_a_machine_that_is_far_slower) {
  Imagined run;
  run.slowness[7] = 30;
  EXPECT_THAT(run.run(25), SizeIs(1));
  EXPECT_LE(run.costs()[0].wall_s, 1.2 * Imagined().costs()[0].wall_s);
}

TEST(Rebalancer, costly_programs_that_pass_for_a_slow_machine_are_spread_all_the_same) {
  Imagined run{.heat_is_packets = false};
  run.heat_pod(3, 8);
  EXPECT_THAT(run.run(100), SizeIs(Le(2U)));
  EXPECT_LE(run.placement.imbalance(std::vector<double>(16, 1), run.loads), 1.2);
}

TEST(Rebalancer, finds_the_lasting_part_of_speeds_that_drift) {
  Imagined run{.scatter = 1.1};
  Random random(1);
  size_t moves = 0;
  for (int spell = 0; spell < 50; ++spell) {
    for (double& slowness : run.slowness) slowness = 2 + random.below(100) / 100.0;
    run.slowness[5] *= 1.5;
    moves += run.run(4).size();
  }
  EXPECT_THAT(moves, AllOf(Ge(1U), Le(2U)));
  EXPECT_LE(run.placement.hosts_of(5, 4096).size(), 192U);
}

TEST(Rebalancer, a_stall_moves_nothing) {
  Imagined run;
  run.run(5);
  run.heat_pod(0, 100);
  EXPECT_THAT(run.run(1), IsEmpty());
  run.heat_pod(0, 1);
  EXPECT_THAT(run.run(20), IsEmpty());
}

TEST(Rebalancer, an_imbalance_that_exchanges_or_chance_dwarf_moves_nothing) {
  Imagined slow_network{.exchange_s = 100}, noisy{.scatter = 2};
  slow_network.heat_pod(0, 4);
  noisy.heat_pod(0, 1.8);
  EXPECT_THAT(slow_network.run(50), IsEmpty());
  EXPECT_THAT(noisy.run(50), IsEmpty());
}

TEST(Rebalancer, nothing_moves_near_the_end_of_a_run) {
  Imagined run;
  run.heat_pod(0, 4);
  EXPECT_THAT(run.run(40, 5), IsEmpty());
}

TEST(Rebalancer, a_hot_spot_that_keeps_shifting_is_soon_left_alone) {
  Imagined run;
  size_t moves = 0;
  for (uint32_t phase = 0; phase < 12; ++phase) {
    run.heat_pod(phase, 4);
    moves += run.run(8).size();
  }
  EXPECT_LE(moves, 1U);
}

}  // namespace
}  // namespace slowlight::placement
