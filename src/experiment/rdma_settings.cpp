#include "experiment/rdma_settings.hpp"

#include "experiment/units.hpp"
#include "rdma/common.hpp"

namespace slowlight {
namespace {

double read_transport_parameter(const Setting& setting) {
  const std::string& text = setting.text();
  if (const auto number = parse_number(text)) return *number;
  if (const auto time = parse_duration(text)) return static_cast<double>(time->count());
  if (const auto bytes = parse_bytes(text)) return static_cast<double>(*bytes);
  if (const auto rate = parse_rate(text)) return static_cast<double>(rate->bits_per_second);
  if (text.ends_with('%')) return setting.number(0, 1e6);
  if (text == "true" || text == "false") return setting.boolean() ? 1 : 0;
  setting.fail(
      "is {}, but must be a number, a time, a size or a rate.\nWrite it like 0.5, 55us, 10MB or 5Gbps.",
      text);
}

Duration read_short_time(const Setting& setting, std::string_view fallback) {
  const Duration time = setting.or_default(fallback).duration();
  if (time < 1ns || time > 1ms)
    setting.fail("is {}, but must be from 1ns to 1ms.\nCheck its unit.", setting.text());
  return time;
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
  } else {
    transport.choice<int>({"dcqcn", "hpcc", "swift", "nscc"});
  }
  for (const Setting& parameter : section["parameters"].entries()) {
    if (parameter) settings.parameters[parameter.key()] = read_transport_parameter(parameter);
  }
  settings.pcie_delay = read_short_time(section["pcie_delay"], "500ns");
  settings.poll_cost = read_short_time(section["poll_cost"], "100ns");
  return settings;
}

void check_rdma_settings(const Setting& section, const RdmaSettings& settings, const Topology& topology,
                         Duration round_trip) try {
  if (topology.mtu() < rdma::kMtuMin)
    section.fail("needs an MTU of at least {}, and topology.mtu is {}.\nRaise that.", rdma::kMtuMin,
                 topology.mtu());
  const rdma::Common common{.transport = rdma::load_transport(settings.transport),
                            .parameters = settings.parameters,
                            .round_trip = round_trip,
                            .mtu = topology.mtu()};
  common.start_transport(0, topology.uplink(0).rate);
} catch (const rdma::TransportError& error) {
  section.fail("is refused, since its transport {} {}.", settings.transport, error.what());
}

}  // namespace slowlight
