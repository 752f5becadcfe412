// host.overrides, and the settings of Linux's stack.
#include "base/codec.hpp"
#include "experiment/document.hpp"
#include "experiment/fixture.hpp"
#include "experiment/unbuilt_kernels.hpp"

namespace slowlight {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

class HostOverrides : public ExperimentFolder {
 protected:
  Experiment resolve(const std::string& yaml, const std::vector<std::string>& changes = {}) {
    Document document = parse_document(yaml, "run.yaml");
    document.files = &files_;
    return resolve_experiment(document, folder_ / "run.yaml", changes);
  }

  HostSettings read(const std::string& host, const std::vector<std::string>& changes = {}) {
    const Experiment experiment = resolve(
        "topology: {fat_tree: {pods: 2, racks_per_pod: 2, hosts_per_rack: 2}}\n"
        "programs: [{run: /bin/true}]\nhost: " +
            host,
        changes);
    EXPECT_EQ(encode(resolve(experiment.resolved_yaml).host), encode(experiment.host));
    return experiment.host;
  }

  std::string refusal_of(const std::string& host) {
    try {
      read(host);
    } catch (const InputError& error) {
      return error.what();
    }
    return "accepted";
  }

  UnbuiltKernels files_;
};

// Without the limits that are raised at 100 Gb/s, which must come first.
auto own_sysctls(const HostSettings& host) {
  std::vector raised(host.kernel->sysctls.begin(), host.kernel->sysctls.end()), own = raised;
  const auto first_own = std::min<ptrdiff_t>(5, std::ssize(own));
  raised.erase(raised.begin() + first_own, raised.end());
  own.erase(own.begin(), own.begin() + first_own);
  EXPECT_THAT(raised,
              ElementsAre(Pair("net/core/rmem_max", "800000"), Pair("net/core/rmem_default", "800000"),
                          Pair("net/core/wmem_max", "2000000"), Pair("net/core/wmem_default", "2000000"),
                          Pair("net/core/default_qdisc_scale", "10")));
  return own;
}

TEST_F(HostOverrides, later_ones_lie_over_earlier_ones_key_by_key) {
  const HostSettings settings = read(
      "{tcp: {congestion: dctcp}, overrides: [{hosts: 2-5, call_cost: 1us, tcp: {min_rto: 5ms}},"
      "{hosts: [0, 5], call_cost: 2us, tcp: {congestion: reno}}]}");
  const auto facts = [&](int host) {
    const HostSettings& own = settings.of(host);
    return std::tuple(own.call_cost, own.net.tcp.min_rto, own.net.tcp.congestion);
  };
  using enum contract::CongestionControl;
  EXPECT_EQ(facts(0), std::tuple(2us, 1ms, kReno));
  EXPECT_EQ(facts(1), std::tuple(10ns, 1ms, kDctcp));
  EXPECT_EQ(facts(2), std::tuple(1us, 5ms, kDctcp));
  EXPECT_EQ(facts(5), std::tuple(2us, 5ms, kReno));
}

TEST_F(HostOverrides, each_stack_takes_its_own_settings) {
  const HostSettings settings = read(
      "{tcp: {sack: false}, linux: {qdisc: fq, offloads: {receive: false}, sysctl: {net.a: 1, net.b: [2, "
      "3]}},"
      "overrides: [{hosts: 1-2, stack: linux}, {hosts: 2, linux: {offloads: false, sysctl: {net.a: 4}}}]}");
  EXPECT_FALSE(settings.of(0).kernel);
  EXPECT_FALSE(settings.of(3).net.tcp.sack);
  EXPECT_TRUE(settings.of(1).kernel->segmentation_offload);
  EXPECT_FALSE(settings.of(1).kernel->receive_offload);
  EXPECT_FALSE(settings.of(2).kernel->segmentation_offload);
  EXPECT_THAT(own_sysctls(settings.of(2)),
              ElementsAre(Pair("net/b", "2 3"), Pair("net/a", "4"), Pair("net/core/default_qdisc", "fq")));
}

TEST_F(HostOverrides, the_command_line_can_change_a_sysctl) {
  const HostSettings settings = read("{stack: linux, linux: {sysctl: {net.core.default_qdisc: fq}}}",
                                     {"host.linux.sysctl.net.core.default_qdisc=codel"});
  EXPECT_THAT(own_sysctls(settings), ElementsAre(Pair("net/core/default_qdisc", "codel")));
}

TEST_F(HostOverrides, what_would_have_no_effect_is_refused) {
  for (const auto& [host, words] : std::initializer_list<std::pair<const char*, const char*>>{
           {"{stack: linux, tcp: {congestion: dctcp}}", "net.ipv4.tcp_congestion_control"},
           {"{socket_buffer: 1MB, overrides: [{hosts: all, stack: linux}]}", "net.core.rmem_default"},
           {"{overrides: [{hosts: 1, stack: linux, tcp: {pacing: true}}]}", "qdisc: fq"},
           {"{linux: {qdisc: fq}}", "Set host.stack to linux"},
           {"{overrides: [{hosts: 1, rx_delay: 1us}]}", "rx_delay cannot differ between hosts"},
           {"{overrides: [{call_cost: 1us}]}", "hosts is missing"},
           {"{call_cost: 1us, overrides: [{hosts: all, call_cost: 2us}]}", "has no effect"},
           {"{stack: linux, uptime: 0s}", "needs 1s to boot"},
           {"{stack: linux, linux: {qdisc: tbf}}", "needs options"},
           {"{stack: linux, linux: {sysctl: {vm.swappiness: 1}}}", "must start with net"}}) {
    EXPECT_THAT(refusal_of(host), HasSubstr(words)) << host;
  }
}

}  // namespace
}  // namespace slowlight
