#include "experiment/host_refusals.hpp"

#include <algorithm>
#include <map>

#include "experiment/host_times.hpp"
#include "experiment/overrides.hpp"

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

bool is_rdma_player(const ProgramSettings& program) {
  return program.is_bundled && Path(program.executable).filename() == "rdma";
}

bool names_rdma_player(const Document& run) {
  return run.children.empty() ? run.text.starts_with("rdma ") : run.children.front().text == "rdma";
}

// The default that has been taken passes.
bool takes_time(const Setting& given, Duration usual) {
  if (!given || (!given.is_map() && given.text() == "auto")) return false;
  contract::Spread spread;
  const Duration least = read_drawn_time(given, spread);
  return (least != 0ns && least != usual) || spread.varies();
}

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

FilesRuns runs_of(const Document& file) {
  FilesRuns runs{.have_other_programs = file.key == "run" && !names_rdma_player(file),
                 .have_several_nics = file.key == "nics" && file.has_content() && file.text != "1",
                 .are_chosen_from = (file.key.starts_with("variants") || file.key.starts_with("scenarios")) &&
                                    file.has_content()};
  for (const Document& part : file.children) {
    const FilesRuns within = runs_of(part);
    runs.have_other_programs |= within.have_other_programs;
    runs.have_several_nics |= within.have_several_nics;
    runs.are_chosen_from |= within.are_chosen_from;
  }
  return runs;
}

void refuse_unused_paths(const Setting& section, const Experiment& experiment, FilesRuns runs,
                         const std::vector<std::string>& overrides) {
  // Without a variant, a scenario or a sweep that may change them, this run's programs are all there are.
  bool may_programs_differ = runs.are_chosen_from;
  for (const std::string& each : overrides) {
    if (!each.ends_with(kVariedMark)) continue;
    may_programs_differ |= keys_overlap(each, "programs") || keys_overlap(each, "vars");
    runs.have_several_nics |= keys_overlap(each, "host.nics");
    for (size_t i = 0; i < experiment.programs.size(); ++i)
      runs.have_other_programs |= keys_overlap(each, fmt::format("programs.{}.run.0", i));
  }
  const bool is_player_alone = experiment.host.rdma && !(may_programs_differ && runs.have_other_programs) &&
                               std::ranges::all_of(experiment.programs, is_rdma_player);
  const bool may_loop_back = experiment.host.rdma && !is_player_alone;  // between two queue pairs
  if (const Setting rate = section["internal_rate"];
      rate && experiment.topology.host_nics() == 1 && !runs.have_several_nics && !may_loop_back)
    rate.fail("has no effect, since each host has one NIC.\nRemove it, or raise host.nics.");
  if (!is_player_alone) return;
  const int counted = experiment.host.cpu.is_counted() ? 1 : 0;
  const std::pair<const char*, Duration> times[] = {{"tx_delay", 0ns},
                                                    {"rx_delay", 0ns},
                                                    {"packet_cost", counted * kCountedPacketCost},
                                                    {"byte_cost", counted * kCountedByteCost}};
  std::vector<Setting> layers = section["overrides"].items();
  layers.push_back(section);
  for (const Setting& layer : layers) {
    for (const auto& [key, usual] : times) {
      if (const Setting given = layer[key]; takes_time(given, usual))
        given.fail(
            "is for sockets, but only the `rdma` player runs.\nRemove it. RDMA's times are "
            "host.rdma.pcie_delay, host.rdma.poll_cost and host.call_cost.");
    }
    std::vector<Setting> others = layer["tcp"].entries();
    others.insert(others.end(), {layer["nic_queue"], layer["socket_buffer"]});
    for (const Setting& given : others) {
      if (given && !given.is_default() && given.text() != "auto")
        given.fail("is for sockets, but only the `rdma` player runs.\nRemove it.");
    }
  }
}

}  // namespace slowlight
