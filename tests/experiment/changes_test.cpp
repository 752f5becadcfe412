// Variants, includes and --set change what they name, in the user's file and in a resolved one alike.
#include <random>

#include "base/codec.hpp"
#include "experiment/document.hpp"
#include "experiment/fixture.hpp"
#include "experiment/unbuilt_kernels.hpp"

namespace slowlight {
namespace {

using testing::Not;

class ChangedFile : public ExperimentFolder {
 protected:
  Experiment resolve(std::string_view yaml, const Overrides& overrides = {}) const {
    UnbuiltKernels kernels;
    Document document = parse_document(yaml, "run.yaml");
    document.files = &kernels;
    return resolve_experiment(document, folder_ / "run.yaml", overrides);
  }

  static std::string small_with(std::string_view more) { return fmt::format("{}{}", kSmallExperiment, more); }

  // Nothing if it is refused.
  std::optional<Bytes> settings_of(std::string_view yaml, const Overrides& overrides) const try {
    Experiment experiment = resolve(yaml, overrides);
    experiment.resolved_yaml.clear();
    return encode(experiment);
  } catch (const InputError&) {
    return std::nullopt;
  }
};

TEST_F(ChangedFile, a_resolved_file_takes_any_change_as_its_original_does) {
  const Overrides changes = {"host.cpu=counted",
                             "host.cpu=free",
                             "host.call_cost=10ns",
                             "host.stack=linux",
                             "host.stack=model",
                             "host.nics=2",
                             "host.rdma={}",
                             "host.rdma=null",
                             "host.overrides=[{hosts: 0, nic_owner: dpdk}, {hosts: 1, cores: 2}]",
                             "host.overrides=[{hosts: 0, cpu: counted}]",
                             "switch.ecn={}",
                             "switch.ecn.min=30kB",
                             "switch.ecn.min=50kB",
                             "switch.tor.ecn={min: 20kB}",
                             "switch.shared_buffer={}",
                             "switch.port_buffer=2MB",
                             "switch.tor.routing=spray",
                             "topology.rate=400Gbps",
                             "topology.rate={host: 25Gbps}",
                             "topology.rate.host=50Gbps",
                             "topology.fat_tree.hosts_per_rack=6",
                             "topology.fat_tree.rack_uplinks=2",
                             "topology.fat_tree.pods=1",
                             "topology={dragonfly: {switches_per_group: 2, hosts_per_switch: 1}}",
                             "topology.dragonfly.hosts_per_switch=2",
                             "traffic={incast: {senders: 2, size: 1kB}}",
                             "traffic.export=hpcc",
                             "measure.busiest=2",
                             "measure.busiest=0"};
  const std::string file = R"(
topology: {fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 2}}
programs: [{run: [/bin/true, "{flows}"]}]
traffic: {incast: {senders: 3, size: 1MB}}
)";
  std::mt19937 random(1);
  int compared = 0;
  for (int round = 0; round < 400; ++round) {
    Overrides all;
    for (size_t count = random() % 4; count > 0; --count) all.push_back(changes[random() % changes.size()]);
    if (!settings_of(file, all)) continue;
    const std::string resolved = resolve(file, all).resolved_yaml;
    const std::string& change = all.emplace_back(changes[random() % changes.size()]);
    const auto expected = settings_of(file, all);
    ASSERT_TRUE(settings_of(resolved, {change}) == expected) << fmt::to_string(fmt::join(all, " "));
    compared += expected.has_value();
  }
  EXPECT_GT(compared, 200);
}

TEST_F(ChangedFile, a_default_that_is_edited_in_a_resolved_file_is_the_users) {
  std::string resolved = load_with({}).resolved_yaml;
  write("base.yaml", resolved);
  EXPECT_EQ(load("include: base.yaml\nhost: {cpu: counted}").host.call_cost, 320ns);
  resolved.replace(resolved.find("call_cost: 10ns"), 15, "call_cost: 11ns");
  EXPECT_EQ(load(resolved, {"host.cpu=counted"}).host.call_cost, 11ns);
}

TEST_F(ChangedFile, only_hosts_without_a_stack_get_huge_pages) {
  const Experiment first = load_with({"host.overrides=[{hosts: 0, nic_owner: dpdk}, {hosts: 1, cores: 2}]"});
  for (const Experiment& experiment : {first, load(first.resolved_yaml)}) {
    EXPECT_EQ(experiment.host.of(0).huge_pages, 1024);
    EXPECT_EQ(experiment.host.of(1).huge_pages + experiment.host.of(2).huge_pages, 0);
  }
}

TEST_F(ChangedFile, too_many_overridden_hosts_are_refused) {
  const std::vector<std::string_view> entries(1000, "{hosts: all, cores: 2}");
  EXPECT_THAT(refusal_with({"topology.fat_tree={pods: 16, racks_per_pod: 32, hosts_per_rack: 32}",
                            fmt::format("host.overrides=[{}]", fmt::join(entries, ", "))}),
              Says("host.overrides.976.hosts", "limit"));
}

TEST_F(ChangedFile, removing_an_unknown_key_is_refused_wherever_it_is_written) {
  for (const char* change : {"{switch: {pcf: null}}", "{switch: {pcf: {headroom: null}}}",
                             "{host: {pcf: null}}", "{host: {tcp: {pcf: null}}}", "{pcf: {a: null}}"}) {
    EXPECT_THAT(refusal(small_with(fmt::format("variants: {{v: {}}}", change)), {"variant=v"}), Says("pcf"));
    EXPECT_THAT(refusal(small_with(fmt::format("scenarios: {{s: {}}}", change)), {"scenario=s"}),
                Says("pcf"));
    write("part.yaml", change);
    EXPECT_THAT(refusal(small_with("include: part.yaml")), Says("pcf"));
  }
  EXPECT_THAT(refusal_with({"host.tcp.pcf=null"}), Says("pcf"));
  const std::string idle = small_with("variants: {v: {switch: {trim: {size: null}}, host: {rdma: null}}}");
  EXPECT_THAT(load(idle, {"variant=v"}).resolved_yaml, Not(Says("trim")));
}

TEST_F(ChangedFile, a_parameter_or_a_rate_may_be_removed_unless_that_can_only_be_a_slip) {
  EXPECT_THAT(refusal_with({"host.rdma={}", "host.rdma.parameters.gian=null"}), Says("gian", "never given"));
  EXPECT_EQ(refusal_with({"host.rdma={}", "host.rdma.parameters.gain=null"}), "accepted");
  EXPECT_EQ(refusal_with({"host.rdma.parameters.own=1", "host.rdma.parameters.own=null"}), "accepted");
  const std::string rates = "switch.by_rate={100Gbps: {port_buffer: 1MB}}";
  EXPECT_EQ(refusal_with({rates, "switch.by_rate.400Gbps=null"}), "accepted");
  EXPECT_THAT(refusal_with({rates, "switch.by_rate.100Gpbs=null"}), Says("100Gpbs"));
}

TEST_F(ChangedFile, a_variable_or_sysctl_that_nothing_gives_is_not_removed) {
  for (const std::string map : {"programs.0.env.", "host.linux.sysctl.net.core.", "vars."}) {
    const auto after_giving = [&](const std::string& change) {
      return refusal_with(
          {"host.stack=linux", "programs.0.env.USED='{somaxconn}'", map + "somaxconn=1", change});
    };
    EXPECT_THAT(after_giving(map + "somaxcon=null"), Says("somaxcon", "never given"));
    EXPECT_THAT(after_giving(map + "somaxconn=null"), testing::Not(Says("never given")));
    EXPECT_THAT(after_giving(map + "other=null" + kVariedMark), testing::Not(Says("never given")));
  }
  const std::string file = small_with(R"(
host: {stack: linux}
variants: {plain: {}, ecn: {host: {linux: {sysctl: {net.ipv4.tcp_ecn: 1}}}}}
scenarios:
  right: {host: {linux: {sysctl: {net/ipv4/tcp_ecn: null}}}}
  wrong: {host: {linux: {sysctl: {net.ipv4.tcp_enc: null}}}}
)");
  EXPECT_THAT(refusal(file, {"variant=plain", "scenario=right"}), testing::Not(Says("never given")));
  EXPECT_THAT(refusal(file, {"variant=ecn", "scenario=wrong"}), Says("tcp_enc", "never given"));
}

TEST_F(ChangedFile, a_key_is_changed_in_any_of_its_spellings) {
  const std::string file = small_with(R"(
host:
  stack: linux
  linux:
    sysctl: {net.ipv4.tcp_ecn: 1, net/core/somaxconn: 5}
    config: {HZ_250: y}
    parameters: {tcp-cubic: {hystart: 0}}
switch: {by_rate: {100Gb/s: {ecn: {min: 7kB}}}}
variants: {v: {host: {linux: {sysctl: {net: {ipv4: {tcp_ecn: null}}}}}}}
)");
  const std::pair<const char*, const char*> removals[] = {
      {"host.linux.sysctl.net.ipv4.tcp_ecn=null", "tcp_ecn"},
      {"variant=v", "tcp_ecn"},
      {"host.linux.sysctl.net.ipv4={tcp_sack: 0}", "tcp_ecn"},
      {"switch.by_rate.100Gbps={port_buffer: 1MB}", "7kB"},
      {"host.linux.sysctl.net.ipv4=null", "tcp_ecn"},
      {"host.linux.sysctl.net.core.somaxconn=null", "somaxconn"},
      {"host.linux.config.CONFIG_HZ_250=null", "HZ_250"},
      {"host.linux.parameters.tcp_cubic.hystart=null", "hystart"},
      {"switch.by_rate.100Gbps.ecn=null", "7kB"},
      {"switch.by_rate.0.1Tbps.ecn.min=8kB", "7kB"}};
  for (const auto& [change, gone] : removals) {
    EXPECT_THAT(resolve(file).resolved_yaml, Says(gone));
    EXPECT_THAT(resolve(file, {change}).resolved_yaml, Not(Says(gone))) << change;
  }
}

TEST_F(ChangedFile, a_variant_may_have_a_dot_in_its_name) {
  const std::string file = small_with("switch: {trim: {}}\nvariants: {v1: {}, v1.5: {seed: 5}}");
  EXPECT_EQ(load(file, {"variant=v1.5", "variants.v1.5.seed=7"}).seed, 7);
  EXPECT_THAT(refusal(file, {"variant=v1.5", "variants.v1.5=null"}), Says("Choose one of: v1."));
  EXPECT_THAT(load(file, {"variant=v1", "variants.v1.switch.trim=null"}).resolved_yaml, Not(Says("trim")));
  EXPECT_THAT(refusal(file, {"variants.typo.switch=null"}), Says("has no typo"));
  EXPECT_THAT(refusal(file, {"variants.typo=null"}), Says("has no typo"));
}

TEST_F(ChangedFile, a_range_has_two_dots) {
  EXPECT_THAT(refusal_with({"programs.0.start=0...5ms"}), Says("programs.0.start", "three dots"));
  EXPECT_THAT(refusal_with({"host.clock_offset=-5us...5us"}), Says("host.clock_offset", "three dots"));
}

}  // namespace
}  // namespace slowlight
