// Whatever an experiment or its files say either has its effect, or is refused.
#include "experiment/fixture.hpp"
#include "experiment/ideal_time.hpp"
#include "traffic/all_flows.hpp"

namespace slowlight {
namespace {

using testing::ElementsAre;

class Input : public ExperimentFolder {
 protected:
  TrafficSettings traffic(const Overrides& overrides) const {
    return load_with(overrides).traffic.value_or(TrafficSettings{});
  }

  Overrides network(std::string_view text) const {
    write("net.txt", text);
    return {"topology={file: net.txt}"};
  }

  Overrides sizes(std::string_view text, std::string_view unit = "1460B") const {
    write("cdf.txt", text);
    return {fmt::format("traffic={{load: 0.5, duration: 2ms, sizes: {{cdf: cdf.txt, unit: {}}}}}", unit)};
  }
};

TEST_F(Input, a_ring_keeps_its_order) {
  std::vector<std::pair<int, int>> first_step;
  for (const Flow& flow :
       all_flows(traffic({"traffic.ring_all_reduce={size: 1MB, hosts: [5, 0-1, '3,2']}"}))) {
    if (flow.after == kNoFlow) first_step.emplace_back(host_of(flow.src), host_of(flow.dst));
  }
  using P = std::pair<int, int>;
  EXPECT_THAT(first_step, ElementsAre(P{5, 0}, P{0, 1}, P{1, 3}, P{3, 2}, P{2, 5}));
  EXPECT_THAT(refusal_with({"traffic.ring_all_reduce={size: 1MB, hosts: [0-2, 1]}"}), Says("host 1 twice"));
  EXPECT_THAT(load_with({"programs.0.hosts=[5, 0-2, 1-3]"}).programs[0].hosts, ElementsAre(0, 1, 2, 3, 5));
}

TEST_F(Input, sizes_that_count_packets_are_whole_packets_and_set_the_load) {
  for (std::string_view text :
       {"1 1 0\n1 1 0.4\n2 1 0.7\n4 1 1\n", "packets,cdf\n1,0\n1,0.4\n2,0.7\n4,1\n"}) {
    const TrafficSettings settings = traffic(sizes(text));
    EXPECT_DOUBLE_EQ(settings.background.value_or(BackgroundSettings{}).sizes.mean(), 2.05 * 1460);
    double bytes = 0;
    for (const Flow& flow : all_flows(settings)) {
      ASSERT_EQ(flow.bytes % 1460, 0);
      bytes += static_cast<double>(flow.bytes);
    }
    EXPECT_NEAR(bytes * 8 / (8 * 100e9 * 2e-3), 0.5, 0.01);
  }
}

TEST_F(Input, a_table_of_several_distributions_is_not_read_by_a_guess) {
  EXPECT_THAT(refusal_with(sizes("size,cdf_web,cdf_cache\n1,0,0\n9,1,1\n")), Says("cdf_web", "cdf_cache"));
  const auto background =
      traffic(sizes("size,probability,cumulative\n2,0,0\n4,0.5,0.5\n6,0.5,1\n", "1B")).background;
  EXPECT_DOUBLE_EQ(background.value_or(BackgroundSettings{}).sizes.mean(), 4);
}

TEST_F(Input, no_flow_is_made_that_could_not_start) {
  const auto all = all_flows(traffic({"traffic={sizes: 10kB, load: 0.1, duration: 11ms}", "stop=1s"}));
  const auto cut = all_flows(traffic({"traffic={sizes: 10kB, load: 0.1, duration: 11ms}"}));
  const auto late =
      std::ranges::find_if(all, [](const Flow& flow) { return flow.start >= kTimeZero + 10ms; });
  ASSERT_NE(late, all.end());
  EXPECT_EQ(cut, std::vector(all.begin(), late));
  write("flows.csv", "src,dst,bytes,start_ns\n0,1,1,9999999\n0,1,1,10000000\n");
  EXPECT_EQ(all_flows(traffic({"traffic.file=flows.csv"})).size(), 1);
}

TEST_F(Input, a_cool_down_adds_flows_but_none_that_is_measured) {
  const std::string plain =
      "traffic={sizes: hadoop, load: 0.3, duration: 1ms, measure: {from: 300us}, zipf: {move_every: 200us},"
      " incast: {senders: 3, size: 9kB, load: 0.1}, request_reply: {request: 1kB, reply: 9kB, load: 0.1}}";
  const auto measured = [](const TrafficSettings& settings) {
    std::vector<Flow> flows = all_flows(settings);
    std::erase_if(flows, [&](const Flow& flow) { return !settings.measures(flow); });
    return flows;
  };
  const TrafficSettings cooled = traffic({plain, "traffic.cool_down=2ms"});
  EXPECT_EQ(measured(cooled), measured(traffic({plain})));
  EXPECT_EQ(all_flows(cooled), all_flows(traffic({plain, "traffic.duration=3ms"})));

  EXPECT_THAT(refusal_with({"traffic={permutation: {size: 1kB}, cool_down: 1ms}"}), Says("does nothing"));
  EXPECT_THAT(refusal_with({plain, "traffic.cool_down=1ms", "traffic.measure.from=2ms"}),
              Says("before any is measured"));
  write("flows.csv", "src,dst,bytes,start_ns\n0,1,1,5000000\n");
  EXPECT_THAT(refusal_with({plain, "traffic.cool_down=1ms", "traffic.file=flows.csv"}), Says("start later"));
}

TEST_F(Input, a_key_that_can_have_no_effect_is_refused) {
  const std::string lone_rack = "topology.fat_tree={racks_per_pod: 1, hosts_per_rack: 2}";
  EXPECT_THAT(refusal_with({lone_rack, "switch={ecn: {min: 1kB}, tor: {ecn: off}}"}),
              Says("switch.ecn.min", "no effect"));
  EXPECT_THAT(refusal_with({"switch={port_buffer: 1MB, by_rate: {100Gbps: {port_buffer: 2MB}}}"}),
              Says("switch.port_buffer", "no effect"));
  EXPECT_THAT(refusal_with({"topology={rate: 1Gbps, graph: {hosts: 2, switches: s, links: [{between: [all, "
                            "s], rate: 5Gbps}]}}"}),
              Says("topology.rate", "no effect"));
  EXPECT_THAT(refusal_with({"topology.fat_tree.pods=1", "topology.rate={host: 1Gbps, core: 4Gbps}"}),
              Says("topology.rate.core", "lacks"));
  EXPECT_THAT(refusal_with({lone_rack, "topology.latency={host: 1us, aggregation: 5us}"}),
              Says("topology.latency.aggregation", "lacks"));
  EXPECT_THAT(refusal_with({"measure.from=1ms"}), Says("nothing is measured", "traffic.measure.from"));
  EXPECT_THAT(refusal_with({"measure={busiest: 1, from: 10ms}"}), Says("measure.from begins at 10ms"));
  EXPECT_THAT(refusal_with({"trace.from=1s"}), Says("trace.from begins at 1s"));
}

TEST_F(Input, an_empty_ecn_map_marks_by_the_default_threshold) {
  const Experiment experiment = load_with({"switch={ecn: {}}"});
  const Topology topology(experiment.topology);
  const PortSettings& port = experiment.switches.of(topology, topology.uplink(0).to).ports.at(0);
  EXPECT_EQ(port.ecn.value_or(EcnSettings{}).bytes_min, 100'000);
}

TEST_F(Input, an_ecn_threshold_that_no_queue_reaches_is_refused) {
  EXPECT_THAT(refusal_with({"switch={ecn: {min: 1600kB}}"}), Says("switch.ecn.min", "port_buffer", "500kB"));
  EXPECT_THAT(refusal_with({"switch={ecn: {min: 100kB}, aggregation: {port_buffer: 100kB}}"}),
              Says("switch.ecn.min", "aggregation"));
  EXPECT_THAT(refusal_with({"switch={by_rate: {100Gbps: {ecn: {min: 1MB}}}}"}), Says("100Gbps.ecn.min"));
  const std::string shared = "switch={shared_buffer: {size: 9MB, alpha: 0.125}, ecn: {min: 1MB}}";
  EXPECT_THAT(refusal_with({shared}), Says("switch.ecn.min", "shared_buffer", "longer than 1MB"));
  EXPECT_NO_THROW(load_with({shared, "switch.ecn.min=990kB"}));
  EXPECT_NO_THROW(load_with({"topology.fat_tree={racks_per_pod: 1, hosts_per_rack: 3}", shared,
                             "switch.pfc.priorities=3"}));  // two inputs can fill one queue
  EXPECT_THAT(refusal_with({shared, "switch.pfc.priorities=3", "switch.ecn.min=8MB"}), Says("ecn.min"));
}

TEST_F(Input, pfc_that_no_neighbour_obeys_is_refused) {
  const std::string spines = "switch={shared_buffer: {}, aggregation: {pfc: {priorities: 3}}}";
  EXPECT_THAT(refusal_with({spines}), Says("switch.aggregation.pfc", "no sender"));
  EXPECT_THAT(refusal_with({spines, "switch.tor.pfc.priorities=2"}), Says("no sender"));
  EXPECT_NO_THROW(load_with({spines, "switch.tor.pfc.priorities=3"}));
}

TEST_F(Input, a_resolved_experiment_holds_no_key_without_effect) {
  const Experiment first =
      load_with({"topology={graph: {hosts: 2, switches: s, links: [{between: [all, s], rate: 5Gbps}]}}",
                 "variants={v: {seed: 2}}", "variant=v", "switch.tor.port_buffer=1MB"});
  EXPECT_EQ(load(first.resolved_yaml).resolved_yaml, first.resolved_yaml);
}

TEST_F(Input, setting_a_var_must_change_a_program_of_some_variant) {
  const std::string yaml = std::string(kSmallExperiment) +
                           "vars: {a: 1, b: 1}\nvariants: {v: {programs: [{run: [/bin/true, {b}]}]}}\n";
  EXPECT_THAT(refusal(yaml, {"vars.a=2"}), Says("no program uses {a}"));
  EXPECT_EQ(load(yaml, {"vars.b=2"}).vars.at("b"), "2");
}

TEST_F(Input, a_var_may_be_set_for_a_variant_that_inherits_its_program) {
  const std::string yaml =
      "topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}\nprograms: [{run: [/bin/true, {gain}]}]\n"
      "vars: {gain: 1}\nvariants:\n  baseline: {programs: [{run: [/bin/true]}]}\n";
  EXPECT_THAT(refusal(yaml, {"variant=baseline", "vars.gain=2"}), Says("no program uses {gain}"));
  EXPECT_EQ(refusal(yaml + "  mine: {seed: 2}\n", {"variant=baseline", "vars.gain=2"}), "accepted");
}

TEST_F(Input, a_variant_sets_no_var_that_no_program_uses) {
  const std::string yaml =
      "topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}\nprograms: [{run: [/bin/true, {cwnd}]}]\n"
      "vars: {cwnd: 1}\nvariants: {right: {vars: {cwnd: 8}}, slip: {vars: {cwdn: 8}}}\n";
  EXPECT_THAT(refusal(yaml, {"variant=slip"}), Says("no program uses {cwdn}"));
  EXPECT_EQ(refusal(yaml, {"variant=right", "programs.0.run=[/bin/true]"}), "accepted");
}

TEST_F(Input, text_that_expands_past_the_limit_is_refused) {
  const auto repeated = [](std::string_view text, int times) {
    std::string all;
    while (times-- > 0) all += text;
    return all;
  };
  const std::string head =
      "topology: {fat_tree: {racks_per_pod: 256, hosts_per_rack: 256, rack_uplinks: 1}}\n"
      "vars: {s: &s " +
      repeated("x", 100'000) + "}\nprograms: ";
  for (const std::string& programs :
       {"[{run: [/bin/true" + repeated(", *s", 50'000) + "]}]",
        "[{run: [/bin/true" + repeated(", {s}", 5'000) + "]}]", "[{run: '" + repeated("{s}", 100'000) + "'}]",
        "[{run: /bin/true, env: {A: '" + repeated("{s}", 100'000) + "'}}]",
        "[" + repeated("{run: /bin/true, env: {*s : 1}}, ", 5'000) + "]"})
    EXPECT_THAT(refusal(head + programs), Says("limit of 16MB")) << programs.substr(0, 50);
  EXPECT_THAT(refusal(head + "[&p {run: /bin/true}" + repeated(", *p", 10'000) + "]"),
              Says("limit of 10000000"));
}

TEST_F(Input, ns3_topologies_may_count_tors_and_leave_out_units) {
  const std::string_view links =
      "\n4 5 6\n0 4 10000000000.0 3us 0\n1 4 1.25GBps 3us 0\n2 5 1e10 3us 0\n3 5 10Gb/s 0.000003 0\n"
      "4 6 40000000000.0 5us 0\n5 6 5GB/s 5e-6 0\n";
  for (std::string_view counts : {"7 3 6", "7 3 2 6", "7 3 2 6 10000000000 40000000000"}) {
    const Experiment experiment = load_with(network(fmt::format("{}{}", counts, links)));
    const Topology topology(experiment.topology);
    EmptyNetwork empty(experiment, topology);
    EXPECT_EQ(empty.one_way(0, 3, 1000), 18'132ns) << counts;
    EXPECT_EQ(empty.one_way(1, 2, 1000), 18'132ns) << counts;
  }
}

TEST_F(Input, hosts_with_two_links_have_two_nics) {
  const std::string_view links =
      "\n2 3\n0 2 1600Gbps 0.00005ms 0\n1 2 1600Gbps 0.00005ms 0\n0 3 200Gbps 0.001ms 0\n1 3 200Gbps 0.001ms "
      "0\n";
  for (std::string_view counts : {"4 2 4", "4 2 1 1 4 H100"})
    EXPECT_THAT(refusal_with(network(fmt::format("{}{}", counts, links))), "accepted") << counts;
}

TEST_F(Input, an_htsim_key_that_contradicts_the_radixes_is_refused) {
  const auto topo = [&](std::string_view header, std::string_view tor, std::string_view top) {
    return refusal_with(
        network(fmt::format("Nodes 12\nTiers 2\n{}\nTier 0\nDownlink_speed_Gbps 100\nDownlink_Latency_ns "
                            "5\nRadix_Down 4\nRadix_Up 2\n{}\n"
                            "Tier 1\nDownlink_speed_Gbps 100\nDownlink_Latency_ns 5\nRadix_Down 3\n{}\n",
                            header, tor, top)));
  };
  EXPECT_EQ(topo("Podsize 12", "Oversubscribed 2", ""), "accepted");
  EXPECT_THAT(topo("", "Oversubscribed 4", ""), Says("Oversubscribed of Tier 0", "4 to 2"));
  EXPECT_THAT(topo("Podsize 4", "", ""), Says("Podsize"));
  EXPECT_EQ(topo("", "", "Radix_Up 2"), "accepted") << "the top tier may have spare ports";
  EXPECT_THAT(topo("", "", "Tier 2\nRadix_Down 2"), Says("Tier 2", "Tiers is 2"));
}

}  // namespace
}  // namespace slowlight
