#include "experiment/host_settings.hpp"

#include <algorithm>
#include <cstdlib>
#include <map>

#include "contract/ipv6.hpp"
#include "contract/kernel_config.hpp"
#include "experiment/host_refusals.hpp"
#include "experiment/host_times.hpp"
#include "experiment/limits.hpp"
#include "experiment/units.hpp"

namespace slowlight {
namespace {

constexpr uint64_t kHostBufferBytesMax = 256 << 20;
constexpr uint64_t kWindowBytesMax = 1 << 30;  // that TCP can offer
constexpr uint32_t kUsualPollBackoff = 128;
constexpr uint32_t kHugePagesMax = 1024;  // they lie in the 3 GiB that hold a host's state

// A fraction would move the instants at which a guest's clock ticks.
Duration read_uptime(const Setting& setting) {
  const Duration uptime = setting.or_default("1000s").duration();
  if (uptime % 1ns != 0ns) setting.fail("is {}, but must be whole nanoseconds.\nRound it.", setting.text());
  return uptime;
}

uint32_t read_poll_backoff(const Setting& setting) {
  const std::string& text = setting.or_default("off").text();
  if (text == "false" || text == "off") return 0;
  if (text == "true" || text == "on") return kUsualPollBackoff;
  return setting.integer(0, 1'000'000);
}

// Reads costs whose defaults depend on host.cpu. bench/counted_cpu.py measures those of a counted one.
struct CostReader {
  Duration read(const Setting& setting, Duration if_free, Duration if_counted,
                contract::Spread* spread = nullptr) const {
    const Duration usual = is_counted ? if_counted : if_free;
    const std::string fallback = cpus_differ ? "auto" : usual == 0ns ? "0ns" : format_duration(usual);
    if (!setting.is_map() && setting.or_default(fallback).text() == "auto") return usual;
    return spread != nullptr ? read_drawn_time(setting, *spread) : read_host_time(setting);
  }

  bool is_counted;
  bool cpus_differ;  // so no one default can be written for all hosts
};

contract::CpuSettings read_cpu_settings(const Layers& section) {
  contract::CpuSettings cpu;
  cpu.cores = section["cores"].or_default("1").integer(1, contract::CpuSettings::kCoresMax);
  if (section["cpu"].or_default("free").choice<int>({"free", "counted"}) == 0) return cpu;
  const Setting cost = section["instruction_cost"].or_default("135ps");
  cpu.instruction_cost = cost.positive_duration();
  if (cpu.instruction_cost > 100ns)
    cost.fail("is {}, but must be at most 100ns.\nCheck its unit.", cost.text());
  cpu.free_until = section["free_until"].or_default("start").choice<contract::CpuSettings::FreeUntil>(
      {"clock", "network", "start"});
  return cpu;
}

uint64_t read_buffer(const Setting& setting, uint64_t automatic, uint64_t least, uint64_t most) {
  return setting.or_default("auto").text() == "auto" ? automatic : setting.bytes(least, most);
}

contract::TcpSettings read_tcp_settings(const Layers& section, const Topology& topology,
                                        const LinkDemand& demand) {
  section.allow_keys({"congestion", "ecn", "pacing", "hystart", "sack", "tail_probes", "initial_window",
                      "buffer", "min_rto", "delayed_ack", "ack_coalescing"});
  contract::TcpSettings tcp;
  tcp.congestion = section["congestion"].or_default("cubic").choice<contract::CongestionControl>(
      {"reno", "cubic", "dctcp"});
  tcp.ecn = section["ecn"].or_default("false").boolean();
  tcp.pacing = section["pacing"].or_default("false").boolean();
  tcp.hystart = section["hystart"].or_default("true").boolean();
  tcp.sack = section["sack"].or_default("true").boolean();
  tcp.tail_probes = section["tail_probes"].or_default("true").boolean();
  tcp.initial_window = section["initial_window"].or_default("10").integer(1, 10'000);
  tcp.buffer_bytes =
      read_buffer(section["buffer"], demand.bytes_in(2 * demand.round_trip, 4'000'000, kWindowBytesMax),
                  2 * topology.mtu(), kWindowBytesMax);
  tcp.min_rto = section["min_rto"].or_default("1ms").positive_duration();
  tcp.first_rto_least = std::min<Duration>(2 * demand.round_trip, 1s);
  tcp.delayed_ack = section["delayed_ack"].or_default("50us").duration();
  tcp.ack_coalescing = section["ack_coalescing"].or_default("4us").duration();
  for (const auto& [key, time] : {std::pair("min_rto", tcp.min_rto), {"delayed_ack", tcp.delayed_ack}})
    if (time > 60s)
      section[key].fail("is {}, but must be at most 60s.\nCheck its unit.", section[key].text());
  return tcp;
}

void read_model_settings(const Layers& section, const Topology& topology, const LinkDemand& demand,
                         CostReader costs, HostSettings& settings) {
  contract::NetSettings& net = settings.net;
  net.packet_cost =
      costs.read(section["packet_cost"], 0ns, kCountedPacketCost, &settings.spreads.packet_cost);
  net.byte_cost = costs.read(section["byte_cost"], 0ns, kCountedByteCost);
  if (net.byte_cost > 1us)
    section["byte_cost"].fail("is {}, but must be at most 1us.\nCheck its unit.",
                              section["byte_cost"].text());
  net.socket_buffer_bytes =
      section["socket_buffer"].or_default("4MB").bytes(topology.mtu(), kHostBufferBytesMax);
  net.tcp = read_tcp_settings(section.within("tcp"), topology, demand);
}

bool uses_linux(const Layers& section) {
  return section["stack"].or_default("model").choice<int>({"model", "linux"}) == 1;
}

bool uses_plb(const LinuxSettings& kernel) {
  return std::ranges::any_of(kernel.sysctls, [](const auto& sysctl) {
    return sysctl.first == "net/ipv4/tcp_plb_enabled" && sysctl.second != "0";
  });
}

void read_bypass_settings(const Layers& section, HostSettings& settings) {
  using contract::NicOwner;
  if (const Setting owner = section["nic_owner"]) {
    settings.nic_owner = owner.choice<NicOwner>({"stack", "dpdk", "af_packet"});
    if (settings.nic_owner != NicOwner::kStack && uses_linux(section))
      owner.fail("is {}, which leaves nothing for Linux's stack to do.\nGive these hosts stack: model.",
                 owner.text());
    if (settings.nic_owner != NicOwner::kStack && settings.rdma)
      owner.fail("is {}, but host.rdma needs the same NICs.\nRemove one of them.", owner.text());
  }
  // This default is not written down, where hosts that use a stack would inherit it.
  if (settings.nic_owner != NicOwner::kStack) settings.huge_pages = kHugePagesMax;
  if (const Setting pages = section["huge_pages"]) settings.huge_pages = pages.integer(0, kHugePagesMax);
}

bool read_ipv6(const Setting& setting, const Topology& topology) {
  if (!setting || !setting.boolean()) return false;
  if (topology.mtu() < contract::kIpv6MtuMin) {
    setting.fail("needs an MTU of at least {} bytes, but topology.mtu is {}.\nRaise that.",
                 contract::kIpv6MtuMin, topology.mtu());
  }
  return true;
}

HostSettings read_one_kind(const Layers& section, const Topology& topology, LinkDemand demand,
                           const Path& folder, bool cpus_differ) {
  HostSettings settings;
  settings.uptime = read_uptime(section["uptime"]);
  settings.cpu = read_cpu_settings(section);
  const CostReader costs{settings.cpu.is_counted(), cpus_differ};
  settings.call_cost = costs.read(section["call_cost"], 10ns, 320ns);
  settings.poll_backoff = read_poll_backoff(section["poll_backoff"]);
  if (settings.poll_backoff != 0 && settings.cpu.runs_side_by_side())
    section["poll_backoff"].fail("works only with host.cpu: free and one core.\nRemove it.");
  settings.watchdog = section["watchdog"].or_default("30s").positive_duration();
  if (section["per_process"].or_default("auto").text() != "auto")
    settings.per_process = section["per_process"].integer(1, contract::kPackHostsMax);
  if (section["first_seq"]) settings.first_seq = section["first_seq"].integer(0, UINT32_MAX);
  settings.rdma = read_rdma_settings(section["rdma"], folder);
  read_bypass_settings(section, settings);
  settings.has_ipv6 = read_ipv6(section["ipv6"], topology);

  contract::NetSettings& net = settings.net;
  const Duration bus_delay = settings.rdma ? settings.rdma->pcie_delay : 0ns;
  net.tx_delay =
      read_drawn_time(section["tx_delay"].or_default("0ns"), settings.spreads.tx_delay) + bus_delay;
  net.rx_delay =
      read_drawn_time(section["rx_delay"].or_default("0ns"), settings.spreads.rx_delay) + bus_delay;
  net.internal_rate = topology.internal_rate();
  // No packet overtakes another, so at a link's rate all wait nearly as long as the slowest.
  demand.tx_delay = net.tx_delay - bus_delay + settings.spreads.tx_delay.most();
  demand.round_trip += 2 * (demand.tx_delay + bus_delay + net.rx_delay + settings.spreads.rx_delay.most());
  if (uses_linux(section)) {
    if (settings.uptime < contract::KernelConfig::kBootTime)
      section["uptime"].fail("is {}, but Linux needs 1s to boot.\nRaise it.", section["uptime"].text());
    settings.kernel = read_linux_settings(section.within("linux"), demand, folder);
    if (!settings.has_ipv6 && uses_plb(*settings.kernel)) {
      section["stack"].fail(
          "is linux with net.ipv4.tcp_plb_enabled, but PLB changes only IPv6's flow label.\nSet host.ipv6 to "
          "true, and have the programs connect over IPv6.");
    }
    if (settings.cpu.is_counted()) {
      if (settings.kernel->recipe.has_bpf()) {
        section.within("linux")["bpf"].fail(
            "cannot be true with host.cpu: counted, since the instructions of BPF programs are not "
            "counted.\nRemove one of them.");
      }
      settings.kernel->recipe.config["CONFIG_LIBRARY_COUNTED"] = "y";
      // The first connect() fills this table with random numbers, which at its usual size takes 0.8 ms.
      settings.kernel->recipe.config.try_emplace("CONFIG_INET_TABLE_PERTURB_ORDER", "8");
    }
  } else {
    read_model_settings(section, topology, demand, costs, settings);
  }
  const Duration boot_time = settings.kernel ? contract::KernelConfig::kBootTime : 0s;
  settings.clock = read_clock_range(section, settings.uptime - boot_time);
  // Linux refills the queue once in an interrupt, and its limit also counts what is in tx_delay.
  const Duration queue_time =
      settings.kernel ? 5 * settings.kernel->interrupt_delay / 2 + demand.tx_delay : 0ns;
  net.nic_queue_bytes =
      read_buffer(section["nic_queue"], demand.bytes_in(queue_time, 256'000, kHostBufferBytesMax),
                  topology.mtu(), kHostBufferBytesMax);
  return settings;
}

// The keys that hold for a whole run are those that results, ideal times or the workers rest on.
void check_override(const Setting& entry) {
  for (const char* key : {"uptime", "tx_delay", "rx_delay", "per_process", "first_seq", "rdma", "nics",
                          "internal_rate", "ipv6"}) {
    if (entry.is_map() && std::ranges::count(entry.entries(), key, &Setting::key) != 0)
      entry[key].fail("cannot differ between hosts.\nSet it for all, as host.{}.", key);
  }
  entry.allow_keys({"hosts", "cpu", "cores", "instruction_cost", "free_until", "call_cost", "packet_cost",
                    "byte_cost", "nic_queue", "socket_buffer", "poll_backoff", "watchdog", "tcp", "stack",
                    "linux", "nic_owner", "huge_pages", "clock_offset", "clock_drift"});
}

// Hosts, by the numbers of the layers that apply to them. The section itself is layer 0.
std::map<std::vector<size_t>, std::vector<HostId>> group_hosts(const std::vector<Setting>& layers,
                                                               uint32_t count) {
  std::vector<std::vector<size_t>> applying(count, {0});
  uint64_t pairs = 0;
  for (size_t layer = 1; layer < layers.size(); ++layer) {
    check_override(layers[layer]);
    const std::vector<HostId> hosts = layers[layer]["hosts"].hosts(count);
    if ((pairs += hosts.size()) > kOverriddenHostsMax) {
      layers[layer]["hosts"].fail(
          "brings the hosts that overrides name, summed, past the limit of {}.\nJoin some.",
          kOverriddenHostsMax);
    }
    for (const HostId host : hosts) applying[host].push_back(layer);
  }
  std::map<std::vector<size_t>, std::vector<HostId>> groups;
  for (HostId host = 0; host < count; ++host) groups[applying[host]].push_back(host);
  return groups;
}

struct LikeHosts {
  std::vector<size_t> layers;
  Layers applying;
  LinkDemand demand;
  std::vector<HostId> hosts;
};

// The model's defaults are bounds, which the fastest of some hosts sets. Linux's must fit each host's links.
std::vector<LikeHosts> kinds_of_hosts(const std::vector<Setting>& layers, const Topology& topology) {
  std::vector<LikeHosts> kinds;
  for (const auto& [numbers, hosts] : group_hosts(layers, topology.hosts())) {
    Layers applying;
    for (const size_t number : numbers) applying.maps.push_back(layers[number]);
    const bool are_exact = uses_linux(applying);
    std::map<std::pair<Rate, Rate>, LikeHosts> by_rates;
    for (const HostId host : hosts) {
      Rate fastest, all;
      for (const LinkId link : topology.links_of(node_of(host))) {
        fastest = std::max(fastest, topology.link(link).rate);
        all.bits_per_second += topology.link(link).rate.bits_per_second;
      }
      auto& kind = by_rates[are_exact ? std::pair(fastest, all) : std::pair<Rate, Rate>()];
      if (kind.hosts.empty()) kind = {numbers, applying};
      kind.demand.rate = std::max(kind.demand.rate, fastest);
      kind.demand.host_rate = std::max(kind.demand.host_rate, all);
      kind.hosts.push_back(host);
    }
    for (auto& [rates, kind] : by_rates) kinds.push_back(std::move(kind));
  }
  return kinds;
}

void for_each_kernel(auto& settings, const auto& visit) {
  if (settings.kernel) visit(*settings.kernel);
  for (auto& other : settings.others) {
    if (other.kernel) visit(*other.kernel);
  }
}

}  // namespace

const HostSettings& HostSettings::of(HostId host) const {
  const auto has_host = [&](const HostSettings& other) {
    return std::ranges::binary_search(other.hosts, host);
  };
  const auto found = std::ranges::find_if(others, has_host);
  return found != others.end() ? *found : *this;
}

HostSettings read_host_settings(const Setting& section, const Topology& topology, Duration round_trip,
                                const Path& folder) {
  section.allow_keys(
      {"uptime",       "cpu",          "cores",       "instruction_cost", "free_until", "call_cost",
       "packet_cost",  "byte_cost",    "tx_delay",    "rx_delay",         "nic_queue",  "socket_buffer",
       "poll_backoff", "watchdog",     "per_process", "first_seq",        "tcp",        "stack",
       "linux",        "rdma",         "nics",        "internal_rate",    "nic_owner",  "huge_pages",
       "ipv6",         "clock_offset", "clock_drift", "overrides"});
  std::vector<Setting> layers = section["overrides"].items();
  const bool cpus_differ = std::ranges::any_of(layers, [](const Setting& layer) {
    return layer.is_map() && std::ranges::count(layer.entries(), "cpu", &Setting::key) != 0;
  });
  layers.insert(layers.begin(), section);

  HostSettings settings;
  std::vector<HostSettings> others;
  std::vector<bool> has_model(layers.size()), has_linux(layers.size()), has_counted(layers.size());
  std::vector<bool> has_sockets(layers.size());
  std::vector<std::pair<size_t, HostSettings>> bypassing;  // by layer
  for (auto& [numbers, applying, demand, hosts] : kinds_of_hosts(layers, topology)) {
    demand.round_trip = round_trip;
    HostSettings kind = read_one_kind(applying, topology, demand, folder, cpus_differ);
    for (const size_t number : numbers) {
      (kind.kernel ? has_linux : has_model)[number] = true;
      if (kind.cpu.is_counted()) has_counted[number] = true;
      if (kind.nic_owner != contract::NicOwner::kStack) {
        bypassing.emplace_back(number, kind);
      } else {
        has_sockets[number] = true;
      }
    }
    if (hosts.front() != 0) kind.hosts = hosts;
    (hosts.front() == 0 ? settings : others.emplace_back()) = std::move(kind);
  }
  for (size_t number = 0; number < layers.size(); ++number) {
    if (!has_model[number]) refuse_models_settings(layers[number]);
    if (!has_linux[number]) refuse_linuxs_settings(layers[number]);
    for (const char* key : {"instruction_cost", "free_until"}) {
      if (const Setting given = layers[number][key]; given && !has_counted[number])
        given.fail("has no effect, since these hosts' computation is free.\nSet host.cpu to counted.");
    }
  }
  for (const auto& [number, kind] : bypassing) {
    if (!has_sockets[number]) refuse_sockets_settings(layers[number], kind);
  }
  section["stack"].or_default("model").choice<int>({"model", "linux"});  // even if every host has an override
  settings.others = std::move(others);
  return settings;
}

void fill_in_kernels(HostSettings& settings, InputFiles& files) {
  for_each_kernel(settings, [&](LinuxSettings& kernel) { fill_in_kernel(kernel, files); });
}

std::vector<const LinuxSettings*> kernels_of(const HostSettings& settings) {
  std::vector<const LinuxSettings*> kernels;
  for_each_kernel(settings, [&](const LinuxSettings& kernel) { kernels.push_back(&kernel); });
  return kernels;
}

std::vector<std::string> kernel_files(const HostSettings& settings) {
  std::vector<std::string> files;
  for_each_kernel(settings, [&](const LinuxSettings& kernel) {
    for (const std::string& file : kernel.files()) {
      if (std::ranges::count(files, file) == 0) files.push_back(file);
    }
  });
  return files;
}

Duration receive_lag(const HostSettings& settings) {
  Duration longest{};
  for_each_kernel(settings,
                  [&](const LinuxSettings& kernel) { longest = std::max(longest, kernel.interrupt_delay); });
  return settings.net.rx_delay + settings.spreads.rx_delay.most() + longest;
}

void forget_kernels_places(HostSettings& settings) {
  const std::vector<std::string> files = kernel_files(settings);
  const auto number = [&](std::string& file) {
    file = std::to_string(std::ranges::find(files, file) - files.begin());
  };
  for_each_kernel(settings, [&](LinuxSettings& kernel) {
    kernel.recipe = {.parameters = kernel.recipe.parameters};
    number(kernel.built.image);
    for (KernelModule& module : kernel.built.modules) {
      number(module.file);
      number(module.debug_file);
    }
  });
}

}  // namespace slowlight
