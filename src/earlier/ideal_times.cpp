#include "earlier/ideal_times.hpp"

#include <algorithm>

#include "experiment/program_classes.hpp"
#include "experiment/rdma_defaults.hpp"

namespace slowlight::earlier {
namespace {

// Flowlets counted too, and from model 10 on so did the several source ports of an RDMA transport.
Spreads spreads_by_routing(const Experiment& experiment, const Topology& topology, uint32_t model) {
  if (const auto& nic = experiment.host.rdma; nic && model == 10) {
    const auto paths = nic->parameters.find("paths");
    const auto recorded = RdmaDefaults::greatest(experiment.resolved_yaml, "paths");
    if (paths != nic->parameters.end() ? paths->second > 1
                                       : recorded.value_or(nic->transport == "nscc" ? 2 : 1) > 1)
      return {};
  }
  return [&](NodeId at) { return experiment.switches.of(topology, at).routing != Routing::kEcmp; };
}

std::vector<std::vector<LinkId>> outages_of(const std::vector<Fault>& faults) {
  std::set<std::vector<LinkId>> outages;
  for (const Fault& change : faults) {
    for (const VirtualTime moment : {change.from, change.until}) {
      if (!change.reroutes() || moment == kNever) continue;
      std::set<LinkId> down;
      for (const Fault& fault : faults) {
        if (fault.reroutes() && fault.covers(moment + change.reroute - fault.reroute))
          down.insert(fault.links.begin(), fault.links.end());
      }
      if (!down.empty()) outages.emplace(down.begin(), down.end());
    }
  }
  return {outages.begin(), outages.end()};
}

}  // namespace

// A detour in a tree crosses the same tiers and more, so it is never quicker.
IdealRules model_14_ideals(const Experiment& experiment, const Topology& topology, Spreads spreads) {
  return {std::move(spreads), outages_of(topology.fat_tree() ? std::vector<Fault>() : experiment.faults),
          true, true, true};
}

void keep_one_backlog(SharedLink& link, uint32_t model) {
  if (model == 10 || link.backlogs.size() < 2) return;
  const SharedLink::Backlog last = link.backlogs[0], added = link.backlogs[1],
                            both{std::min(last.from, added.from), last.wire_bytes + added.wire_bytes};
  const bool joins = added.from >= last.from || link.free_at(both) > link.free_at(last);
  link.backlogs = {added.from >= link.free_at(last) ? added : joins ? both : last};
}

RoutedIdeals::RoutedIdeals(const Experiment& experiment, const Topology& topology, uint32_t model,
                           Spreaders known)
    : IdealTimes(experiment, topology,
                 model_14_ideals(experiment, topology, spreads_by_routing(experiment, topology, model))),
      experiment_(experiment),
      topology_(topology),
      model_(model),
      all_paths_(experiment, topology, model_14_ideals(experiment, topology)),
      routing_changes_(routing_changes(experiment.faults)),
      growth_(topology.hosts()),
      spreaders_(std::move(known)) {}

void RoutedIdeals::add_epoch(const Segment& records) {
  auto packets = measurements_of<LargestPacket>(records);  // a host's NICs each list their own
  std::ranges::sort(packets, {}, &LargestPacket::start);
  for (const LargestPacket& packet : packets) {
    if (packet.host >= growth_.size()) throw Error("a segment measures an unknown host");
    std::vector<LargestPacket>& growth = growth_[packet.host];
    if (growth.empty() || packet.bytes > growth.back().bytes) growth.push_back(packet);
  }
}

// Of the largest that its sender had begun by its end. One that was nearly full counted as full.
uint32_t RoutedIdeals::packet_bytes_of(const Flow& flow) const {
  const std::vector<LargestPacket>& growth = growth_[host_of(flow.src)];
  const auto later = std::ranges::lower_bound(growth, done_, {}, &LargestPacket::start);
  if (done_ == kNever || later == growth.begin()) return topology_.mtu();
  const uint32_t bytes = later[-1].bytes;
  return bytes > kUdpHeaderBytes && bytes + 128 < topology_.mtu() ? bytes : topology_.mtu();
}

// It beat what the routing allows without headers, and with hosts that take no time.
bool RoutedIdeals::proves_spreading(const Flow& flow, Duration taken) {
  const auto change = std::ranges::lower_bound(routing_changes_, flow.start);
  if (change != routing_changes_.end() && *change - flow.start <= taken) return false;
  const Rate host_rate = std::min(topology_.uplink(flow.src).rate, topology_.uplink(flow.dst).rate);
  const uint64_t further = flow.bytes - std::min<uint64_t>(flow.bytes, wire_bytes(0));
  const Duration between = taken - at_the_ends(experiment_, topology_, flow.src, flow.dst, 0);
  return std::ranges::all_of(network().surveys(flow.src, flow.dst), [&](const PathSurvey& survey) {
    return std::ranges::all_of(survey.quickest, [&](const PathCost& path) {
      const Rate rate = std::min(survey.spread_rate.value_or(path.slowest), host_rate);
      return between - path.crossing(0) < transfer_time(rate, further);
    });
  });
}

bool RoutedIdeals::plays(size_t program, const Flow& flow) const {
  const ProgramSettings& own = experiment_.programs[program];
  return is_listed_for(experiment_.programs, own, flow.kind, host_of(flow.src)) &&
         uses_placeholder(own, "flows");
}

VirtualTime RoutedIdeals::end_of_waits(const Flow& flow, const Waits& untimed) {
  const TimedWaits waits = timings_.of(flow, untimed);
  VirtualTime marked = flow.start;
  std::vector<AwaitedFlow> awaited;
  for (size_t place = 0; const FlowId id : waits.after) {
    const Duration delay = waits.delay_after(place++);
    if (const auto span = timings_.span_of(id)) {
      marked = std::max(marked, begin_of(id, flow) + *span + delay);
    } else {
      awaited.push_back({id, delay});
    }
  }
  return awaited.empty() ? marked : std::max(marked, all_done(flow, waits, awaited));
}

Duration RoutedIdeals::way_of(const Flow& flow, const Waits& waits, VirtualTime begins) {
  const auto way_in = [&](EmptyNetwork& paths) {
    return std::min(paths.one_way(flow.src, flow.dst, flow.bytes),
                    paths.one_way(flow.src, flow.dst, flow.bytes, packet_bytes_of(flow)));
  };
  const Duration way = way_in(network());
  if (const auto& nic = experiment_.host.rdma; nic && model_ < 10 && flow.is_inside())
    return way + 2 * nic->pcie_delay;
  if (model_ < 10 || flow.is_inside()) return way;
  const Duration taken = done_ == kNever ? Duration::max() : done_ - begins - answer_to(flow);
  const bool beats_it = taken < way - way / wire_bytes(topology_.mtu()) * wire_bytes(kUdpHeaderBytes);
  if (beats_it && waits.after.empty() && proves_spreading(flow, taken)) {
    spreaders_.classes.insert(flow.kind);
    for (size_t program = 0; program < experiment_.programs.size(); ++program) {
      if (!spreaders_.programs.contains(program) && plays(program, flow)) spreaders_.programs.insert(program);
    }
  }
  const bool spreads =
      beats_it || spreaders_.classes.contains(flow.kind) ||
      std::ranges::any_of(spreaders_.programs, [&](size_t program) { return plays(program, flow); });
  return spreads ? std::min(way, way_in(all_paths_)) : way;
}

}  // namespace slowlight::earlier
