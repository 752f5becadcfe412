#include "experiment/own_switch.hpp"

#include <algorithm>

#include "base/random.hpp"
#include "experiment/code_parameters.hpp"
#include "experiment/switch_groups.hpp"
#include "experiment/transport_builder.hpp"
#include "rdma/sandbox.hpp"

namespace slowlight {
namespace {

using rdma::TransportError;

constexpr uint64_t kOwnSwitchDraws = 0x6f776e;

// Whoever asks whether a port marks is told so, and the switch itself adds only the marks that were set.
void leave_marking_to_code(PortSettings& port) {
  const EcnSettings never{.bytes_min = UINT64_MAX, .bytes_max = UINT64_MAX};
  port.ecn = port.ecn.value_or(never);
  for (std::optional<EcnSettings>& ecn : port.ecn_by_priority) ecn = ecn.value_or(never);
}

void follow_traits(const rdma::SwitchInstance& code, const SwitchGroup& group, const Topology& topology,
                   TierSettings& tier) {
  const switch_traits& traits = code.traits();
  if (traits.manages_buffer && !tier.shared_buffer)
    throw TransportError("manages a shared buffer, and {} has none.\nSet switch.shared_buffer", group.name);
  if (traits.sends && topology.nodes().size() > kHostsMax)
    throw TransportError("sends messages, which needs at most {} hosts and switches together", kHostsMax);
  if (code.has(SWITCH_HOOK_ROUTE)) {
    if (tier.routing != Routing::kEcmp)
      throw TransportError("chooses the ports of {}, where `routing` is set too.\nRemove that", group.name);
    tier.routing = Routing::kOwn;
  }
  for (PortSettings& port : tier.ports) {
    if (traits.marks) leave_marking_to_code(port);
  }
  OwnSwitchSettings& own = tier.own.value();
  own.is_in_racks = topology.node(group.nodes.front()).tier == Tier::kTor;
  own.marks = traits.marks;
  own.manages_buffer = traits.manages_buffer;
  own.tags = traits.tags;
  own.reads_head = traits.reads_head;
  own.sends = traits.sends;
  own.any_port = traits.any_port;
  own.receives = code.has(SWITCH_HOOK_RECEIVE);
  own.has_timers = code.has(SWITCH_HOOK_TIMER);
}

}  // namespace

SwitchCodes::SwitchCodes(const SwitchSettings& settings, const Topology& topology, uint64_t seed)
    : settings_(settings), topology_(topology), seed_(seed) {
  for (const auto& [file, code] : settings.codes) loaded_[file] = rdma::load_switch_code(code);
  if (!settings.debugged) return;
  const std::string& file = settings.of(topology, *settings.debugged).own.value().file;
  debugged_ = rdma::load_switch_code({.debuggable = settings.codes.at(file).debuggable});
}

rdma::SwitchInstance SwitchCodes::instance_for(NodeId node) const {
  static_assert(kNowhere == SWITCH_NONE);
  const TierSettings& tier = settings_.of(topology_, node);
  const auto tier_of = [&](NodeId id) { return static_cast<uint32_t>(topology_.node(id).tier); };
  const auto number_of = [&](NodeId id) {
    return id.number - (id < topology_.hosts() ? 0 : topology_.hosts());
  };
  const auto rack_of = [&](NodeId id) {
    return tier_of(id) == SWITCH_TOR ? topology_.node(id).rack : kNowhere;
  };
  std::vector<switch_port> ports;
  for (const LinkId id : topology_.links_of(node)) {
    const Link& link = topology_.link(id);
    ports.push_back({.rate = static_cast<int64_t>(link.rate.bits_per_second),
                     .latency = to_ps(link.latency),
                     .leads_to = tier_of(link.to),
                     .neighbour = number_of(link.to),
                     .neighbour_rack = rack_of(link.to)});
  }
  const auto bytes = static_cast<int64_t>(
      tier.shared_buffer ? tier.shared_buffer->bytes - settings_.headroom_total(topology_, node) : 0);
  return {node == settings_.debugged ? *debugged_ : *loaded_.at(tier.own.value().file),
          {.seed = mix(seed_, kOwnSwitchDraws, node),
           .buffer_bytes = bytes,
           .free_bytes = bytes,
           .number = number_of(node),
           .tier = tier_of(node),
           .rack = rack_of(node),
           .hosts = topology_.hosts(),
           .racks = topology_.racks(),
           .mtu = topology_.mtu()},
          ports};
}

rdma::AskedParameters CodedSwitch::start(const rdma::Parameters& parameters) {
  rdma::AskedParameters asked;
  code_.start(*this, parameters, asked);
  return asked;
}

LinkId CodedSwitch::link_of_port(uint32_t port) const {
  if (port >= graph_.node(self_).link_count) throw TransportError("named port {}, which it lacks", port);
  return graph_.node(self_).first_link + port;
}

NicId CodedSwitch::nic_in_rack(uint32_t rack) const {
  if (rack >= graph_.racks()) throw TransportError("named rack {}, which the network lacks", rack);
  return graph_.nic_on(graph_.link(graph_.node(graph_.tor(rack)).first_link).reverse);
}

NicId CodedSwitch::nic_of_host(uint32_t host, int64_t index) const {
  if (host >= graph_.hosts() || static_cast<uint64_t>(index) >= graph_.host_nics())
    throw TransportError("named NIC {} of host {}, which the network lacks", index, host);
  return nic_of(HostId{host}, index);
}

uint32_t CodedSwitch::checked_queue(int64_t queue) const {
  if (static_cast<uint64_t>(queue) >= code_.traits().queues)
    throw TransportError("named queue {}, and its `.queues` are {}", queue, code_.traits().queues);
  return queue;
}

// What has an effect is only checked here.
uint32_t CodedSwitch::answer(uint32_t what, uint32_t first, int64_t second) {
  switch (what) {
    case SWITCH_ASK_TIMER:
      if (!code_.has(SWITCH_HOOK_TIMER)) throw TransportError("set a timer, but its hooks lack `timer`");
      if (second <= to_ps(now_))
        throw TransportError("set timer {} to {} ps, which is not after `now`", first, second);
      return 0;
    case SWITCH_ASK_HOLD:
    case SWITCH_ASK_RELEASE:
    case SWITCH_ASK_QUEUE_BYTES:
      link_of_port(first);
      checked_queue(second);
      return 0;
    case SWITCH_ASK_RACK:
      return graph_.rack_of(nic_of_host(first, second));
    case SWITCH_ASK_DISTANCE: {
      const NodeId neighbour = graph_.link(link_of_port(first)).to;
      const NicId nic = nic_in_rack(second);
      return neighbour < graph_.hosts() ? SWITCH_NONE : graph_.hops(neighbour, nic) - 1;  // of none, all ones
    }
    case SWITCH_ASK_PORTS: {
      const NicId nic = nic_in_rack(first);
      const Node& node = graph_.node(self_);
      const auto links = graph_.tor(first) == self_ ? std::span<const LinkId>() : links_toward(nic);
      std::ranges::transform(links, code_.question().ports + node.link_count,
                             [&](LinkId link) { return link - node.first_link; });
      return links.size();
    }
    default:
      if (!code_.traits().sends) throw TransportError("sent a message, but its hooks lack `.sends = 1`");
      if (now_ < kTimeZero) throw TransportError("sent a message in `start`. Set a timer for time 0");
      return 0;
  }
}

void CodedSwitch::log(std::string_view name, double value) {
  if (now_ < kTimeZero) throw TransportError("logged in `start`. Set a timer for time 0");
  rdma::check_log_row(name, value);
}

void read_own_switches(const Setting& switches, const Topology& topology, const Path& folder, uint64_t seed,
                       SwitchSettings& settings) {
  const std::vector<SwitchGroup> groups = switch_groups(switches, topology, true);
  const auto for_each_own = [&](const auto& step) {
    for (const SwitchGroup& group : groups) {
      const Setting section = group.keys["own"];
      try {
        if (!group.nodes.empty() && is_on(section)) step(group, section, settings.tiers[group.place]);
      } catch (const TransportError& error) {
        section.fail("is refused, since its code {} {}.", section["code"].text(), error.what());
      }
    }
  };
  for_each_own([&](const SwitchGroup&, const Setting& section, TierSettings& tier) {
    section.allow_keys({"code", "parameters"});
    const std::string file = section["code"].file(folder);
    if (!settings.codes.contains(file))
      settings.codes[file] = read_own_code(section.files(), file, kSwitchCode);
    tier.own = {file, read_code_parameters(section["parameters"])};
  });
  const SwitchCodes codes(settings, topology, seed);
  // A switch need not ask for a parameter that is for another tier.
  std::map<std::string, rdma::AskedParameters> asked;  // by file
  for_each_own([&](const SwitchGroup& group, const Setting&, TierSettings& tier) {
    follow_traits(codes.instance_for(group.nodes.front()), group, topology, tier);
    check_marks_can_come(group, settings, topology);
    for (const NodeId node : group.nodes)
      asked[tier.own->file].merge(CodedSwitch(codes, topology, node).start(tier.own->parameters));
  });
  for_each_own([&](const SwitchGroup&, const Setting& section, const TierSettings& tier) {
    rdma::ParameterReader{tier.own->parameters, asked[tier.own->file]}.refuse_unasked();
    check_parameter_kinds(section["parameters"], asked[tier.own->file]);
  });
}

void forget_switch_files(SwitchSettings& settings) {
  for (TierSettings& tier : settings.tiers) {
    if (tier.own) tier.own->file = settings.codes.at(tier.own->file).hash;
  }
  settings.codes.clear();
}

}  // namespace slowlight
