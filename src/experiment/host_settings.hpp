// The `host` section.
#pragma once

#include <optional>

#include "contract/cpu_settings.hpp"
#include "contract/net_settings.hpp"
#include "contract/port.hpp"
#include "experiment/host_clocks.hpp"
#include "experiment/linux_settings.hpp"
#include "experiment/rdma_settings.hpp"
#include "topology/topology.hpp"

namespace slowlight {

struct HostSettings {
  static constexpr uint32_t kAutomatic = 0;

  Duration uptime = 1000s;    // what CLOCK_MONOTONIC shows at time zero; whole nanoseconds
  Duration call_cost = 10ns;  // of each system call or clock read
  uint32_t poll_backoff = 0;  // fruitless polling sleeps for this fraction of the time spent; 0: never
  Duration watchdog = 30s;    // CPU time that a host may use without its clock moving
  uint32_t per_process = kAutomatic;  // the most hosts that share a real process
  uint32_t first_seq = 0;             // the number of a host's first packet, sent or received
  uint32_t huge_pages = 0;
  contract::NicOwner nic_owner = contract::NicOwner::kStack;
  bool has_ipv6 = false;  // the same for all hosts
  ClockRange clock;
  contract::Spreads spreads;  // above the costs and delays of `net`, which are the least
  contract::CpuSettings cpu;
  contract::NetSettings net;            // its two delays include an RDMA NIC's bus
  std::optional<LinuxSettings> kernel;  // if the stack is Linux's
  std::optional<RdmaSettings> rdma;     // the same for all hosts

  // All the above are h0's. The hosts to which other overrides apply than to h0 are listed here.
  std::vector<HostSettings> others;
  std::vector<HostId> hosts;  // of one of those; ascending

  const HostSettings& of(HostId host) const;

  void serialize(auto& archive) {
    archive(uptime, call_cost, poll_backoff, watchdog, per_process, first_seq, cpu, net, kernel, rdma, others,
            hosts, huge_pages, nic_owner, has_ipv6, clock, spreads);
  }
};

// Paths start from `folder`.
// `round_trip` is the longest, without the hosts' own delays.
HostSettings read_host_settings(const Setting& section, const Topology& topology, Duration round_trip,
                                const Path& folder);

// As fill_in_kernel and LinuxSettings::files, for all hosts.
void fill_in_kernels(HostSettings& settings, InputFiles& files);

std::vector<const LinuxSettings*> kernels_of(const HostSettings& settings);
std::vector<std::string> kernel_files(const HostSettings& settings);

// The longest from a packet's last bit until a host's stack sees it.
Duration receive_lag(const HostSettings& settings);

// Leaves what does not depend on where the kernels' sources and files lie.
void forget_kernels_places(HostSettings& settings);

}  // namespace slowlight
