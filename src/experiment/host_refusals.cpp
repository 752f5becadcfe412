#include "experiment/host_refusals.hpp"

#include <map>

namespace slowlight {
namespace {

// What to write instead of each of the model's settings.
const std::map<std::string_view, std::string_view> kCounterparts = {
    {"packet_cost", "call_cost, which is for each call"},
    {"byte_cost", "call_cost, which is for each call"},
    {"socket_buffer", "the sysctls net.core.rmem_default and wmem_default"},
    {"congestion", "the sysctl net.ipv4.tcp_congestion_control"},
    {"ecn", "the sysctl net.ipv4.tcp_ecn"},
    {"pacing", "linux.qdisc: fq"},
    {"hystart", "linux.parameters: {tcp_cubic: {hystart: 0}}"},
    {"sack", "the sysctl net.ipv4.tcp_sack"},
    {"tail_probes", "the sysctl net.ipv4.tcp_early_retrans"},
    {"initial_window", "the program `ip route change 198.18.0.0/15 dev eth0 initcwnd N`"},
    {"buffer", "the sysctls net.ipv4.tcp_rmem and tcp_wmem"},
    {"min_rto", "the sysctl net.ipv4.tcp_rto_min_us"},
    {"delayed_ack", "the program `ip route change 198.18.0.0/15 dev eth0 quickack 1`"},
    {"ack_coalescing", "linux.interrupt_delay"}};

}  // namespace

void refuse_models_settings(const Setting& layer) {
  std::vector<Setting> settings = layer["tcp"].entries();
  settings.insert(settings.end(), {layer["packet_cost"], layer["byte_cost"], layer["socket_buffer"]});
  for (const Setting& setting : settings) {
    if (!setting) continue;
    const auto counterpart = kCounterparts.find(setting.key());
    setting.fail(
        "belongs to the model's stack, but these hosts run Linux's.\nUse {} instead. Sysctls go in "
        "host.linux.sysctl.",
        counterpart != kCounterparts.end() ? counterpart->second : "one of Linux's sysctls");
  }
}

void refuse_linuxs_settings(const Setting& layer) {
  if (!layer["linux"]) return;
  layer["linux"].fail(
      "belongs to Linux's stack, but these hosts run the model.\nSet host.stack to linux, or use the "
      "model's own settings in host.tcp.");
}

// Stored experiments hold the defaults, so those pass.
void refuse_sockets_settings(const Setting& layer, const HostSettings& kind) {
  const auto is_own = [&](Duration cost, Duration if_counted) {
    return cost != 0ns && !(kind.cpu.is_counted() && cost == if_counted);
  };
  const std::pair<const char*, bool> keys[] = {
      {"packet_cost", is_own(kind.net.packet_cost, kCountedPacketCost) || kind.spreads.packet_cost.varies()},
      {"byte_cost", is_own(kind.net.byte_cost, kCountedByteCost)},
      {"nic_queue", kind.nic_owner == contract::NicOwner::kDpdk}};
  for (const auto& [key, is_unheeded] : keys) {
    if (const Setting given = layer[key]; given && is_unheeded && (given.is_map() || given.text() != "auto"))
      given.fail(
          "is for sockets, but under host.nic_owner a program drives these hosts' NICs.\nRemove it. With "
          "host.cpu: counted, a driver pays for its own instructions.");
  }
}

}  // namespace slowlight
