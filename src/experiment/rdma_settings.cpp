#include "experiment/rdma_settings.hpp"

#include "base/codec.hpp"
#include "experiment/code_parameters.hpp"
#include "experiment/experiment.hpp"
#include "experiment/limits.hpp"
#include "experiment/rdma_defaults.hpp"
#include "experiment/round_trips.hpp"
#include "experiment/transport_builder.hpp"
#include "rdma/common.hpp"

namespace slowlight {
namespace {

Duration read_short_time(const Setting& setting, std::string_view fallback) {
  const Duration time = setting.or_default(fallback).duration();
  if (time < 1ns || time > 1ms)
    setting.fail("is {}, but must be from 1ns to 1ms.\nCheck its unit.", setting.text());
  return time;
}

void check_switches_for(const rdma::TransportInstance::Format& format, const Experiment& experiment,
                        const Topology& topology) {
  for (const TierSettings& tier : experiment.switches.tiers) {
    for (const PortSettings& port : tier.ports) {
      if (format.needs_ecn && !port.ecn)
        throw rdma::TransportError("needs all switches to mark packets.\nSet switch.ecn");
      if (format.telemetry_hops != 0 && !port.telemetry)
        throw rdma::TransportError("needs telemetry from all switches.\nSet switch.telemetry: true");
    }
  }
  if (format.telemetry_hops == 0) return;
  if (const uint32_t switches = most_switches_ever(experiment.faults, topology);
      switches > format.telemetry_hops) {
    throw rdma::TransportError(
        "has room for the telemetry of {} switches, and a path can have {}.\nRaise its telemetry_hops, to {} "
        "at most, or shorten the paths",
        format.telemetry_hops, switches, int{NIC_HOPS_MAX});
  }
}

}  // namespace

std::optional<RdmaSettings> read_rdma_settings(const Setting& section, const Path& folder) {
  if (!section) return std::nullopt;
  section.allow_keys({"transport", "parameters", "pcie_delay", "poll_cost"});
  RdmaSettings settings;
  const Setting transport = section["transport"].or_default("dcqcn");
  settings.transport = transport.text();
  if (settings.transport.ends_with(".c")) {
    settings.transport = transport.file(folder);
    settings.code = read_own_code(transport.files(), settings.transport, kTransportCode);
  } else {
    transport.choice<int>({"dcqcn", "hpcc", "swift", "nscc"});
  }
  settings.parameters = read_code_parameters(section["parameters"]);
  settings.pcie_delay = read_short_time(section["pcie_delay"], "500ns");
  settings.poll_cost = read_short_time(section["poll_cost"], "100ns");
  return settings;
}

std::unique_ptr<rdma::Common> common_for_starting(const Experiment& experiment, const Topology& topology) {
  const RdmaSettings& settings = experiment.host.rdma.value();
  const contract::NetSettings& net = experiment.host.net;
  return std::unique_ptr<rdma::Common>(
      new rdma::Common{.transport = rdma::load_transport(settings.transport, settings.code),
                       .parameters = settings.parameters,
                       .bus_delay = settings.pcie_delay,
                       .round_trip = experiment.base_round_trip - 2 * (net.tx_delay + net.rx_delay),
                       .internal_rate = net.internal_rate,
                       .mtu = topology.mtu(),
                       .seed = experiment.seed,
                       .slowest_peer = [&topology, rates = slowest_nics(topology)](NicId nic) {
                         return rates[topology.island_of(nic)];
                       }});
}

std::string record_rdma_defaults(const Experiment& experiment, const Topology& topology) {
  if (!experiment.host.rdma) return "";
  const auto common = common_for_starting(experiment, topology);
  RdmaDefaults defaults;
  for (LinkId link = 0; link < topology.first_switch_port(); ++link) {
    const NicId nic = topology.nic_on(link);
    rdma::AskedParameters asked;
    try {
      common->start_transport(nic, topology.uplink(nic).rate, &asked);
    } catch (const rdma::TransportError&) {
      continue;  // the run reports it, with the host's name
    }
    defaults.add(asked);
  }
  return defaults.to_yaml();
}

bool fit_switches_to_rdma(const Setting& section, const Setting& switches, Experiment& experiment,
                          const Topology& topology) try {
  if (topology.mtu() < rdma::kMtuMin)
    section.fail("needs an MTU of at least {}, and topology.mtu is {}.\nRaise that.", rdma::kMtuMin,
                 topology.mtu());
  rdma::AskedParameters asked;
  const auto format =
      common_for_starting(experiment, topology)->start_transport(0, topology.uplink(0).rate, &asked).format();
  check_switches_for(format, experiment, topology);
  if (format.wants_ecn) mark_by_default(switches, topology, experiment.switches);
  check_parameter_kinds(section["parameters"], asked);
  return format.needs_ecn || format.wants_ecn;
} catch (const rdma::TransportError& error) {
  section.fail("is refused, since its transport {} {}.", experiment.host.rdma->transport, error.what());
}

}  // namespace slowlight
