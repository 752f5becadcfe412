#include "experiment/ideal_time.hpp"

#include <algorithm>
#include <utility>

#include "contract/rdma.hpp"
#include "experiment/round_trips.hpp"

namespace slowlight {
namespace {

// A graph may have millions of pairs of racks.
constexpr size_t kSurveysKeptMax = 1 << 18;
constexpr size_t kSurveyorBytesMax = 512 << 20;  // twice the tables of the largest graph

Duration saturating_sum(Duration a, Duration b) { return std::min(a, kNever - kTimeZero - b) + b; }
VirtualTime later_by(VirtualTime time, Duration span) {
  return kTimeZero + saturating_sum(time - kTimeZero, span);
}

// A flow, cut into packets.
struct Train {
  Train(uint64_t bytes, uint32_t mtu) : first_ip_bytes(std::min<uint64_t>(bytes + kUdpHeaderBytes, mtu)) {
    const uint32_t payload_max = mtu - kUdpHeaderBytes;
    if (bytes <= payload_max) return;
    further_full_bytes = (bytes / payload_max - 1) * wire_bytes(mtu);
    const uint32_t rest = bytes % payload_max;
    short_ip_bytes = rest == 0 ? 0 : rest + kUdpHeaderBytes;
    further_bytes = further_full_bytes + (rest == 0 ? 0 : wire_bytes(short_ip_bytes));
  }

  uint32_t first_ip_bytes;
  uint32_t short_ip_bytes = 0;      // of a last one that is not full
  uint64_t further_bytes = 0;       // on the wire, after the first packet
  uint64_t further_full_bytes = 0;  // the same without a short last one
};

// From the first packet's arrival at the first switch, but without its time on the last link.
Duration time_between_switches(const PathSurvey& survey, const Train& train, Rate host_rate) {
  Duration first = Duration::max(), first_but_slowest = first, on_one_path = first;
  for (const PathCost& path : survey.quickest) {
    const Duration crossing = path.crossing(train.first_ip_bytes);
    if (survey.spread_rate) {
      first = std::min(first, crossing);
      first_but_slowest =
          std::min(first_but_slowest, crossing - path.slowest.serialization(train.first_ip_bytes));
    } else {
      const Duration further = transfer_time(std::min(path.slowest, host_rate), train.further_bytes);
      on_one_path = std::min(on_one_path, saturating_sum(crossing, further));
    }
  }
  if (!survey.spread_rate) return on_one_path;
  // Either a host's link holds the flow back, or a cut through the paths does. The links of a cut send side
  // by side, so the first packet is no earlier than the next, and a short one may cost nothing.
  const uint64_t cut_bytes = wire_bytes(train.first_ip_bytes) + train.further_full_bytes;
  return std::max(saturating_sum(first, transfer_time(host_rate, train.further_bytes)),
                  saturating_sum(first_but_slowest, transfer_time(*survey.spread_rate, cut_bytes)));
}

// The same on the only path, where a short last packet gains on the full ones after the slowest link. It is
// held up last on some link, behind all of those, and then goes alone.
Duration time_on_one_path(const PathCost& path, const Train& train, Rate first_rate, Rate last_rate) {
  Duration full{}, alone{}, longest{};
  Rate slowest{UINT64_MAX};
  const auto cross = [&](Rate rate) {
    slowest = std::min(slowest, rate);
    full += rate.serialization(train.first_ip_bytes);
    longest =
        std::max(longest, saturating_sum(full, transfer_time(slowest, train.further_full_bytes)) - alone);
    alone += rate.serialization(train.short_ip_bytes);
  };
  cross(first_rate);
  std::ranges::for_each(path.backward.rbegin(), path.backward.rend(), cross);
  cross(last_rate);
  const Duration ends =
      first_rate.serialization(train.first_ip_bytes) + last_rate.serialization(train.first_ip_bytes);
  return saturating_sum(longest - ends, alone + path.latency);
}

// A flow cannot have a near path's latency together with a far one's rate. So this is another bound on the
// same time. It leaves out the first packet, and each path's slowest link.
Duration time_over_steps(const PathSurvey& survey, const Train& train, Rate host_rate) {
  if (survey.steps.empty()) return {};
  Duration forwarding = Duration::max();
  for (const PathCost& path : survey.quickest) {
    forwarding = std::min(forwarding, path.crossing(train.first_ip_bytes) - path.latency -
                                          path.slowest.serialization(train.first_ip_bytes));
  }
  // With each further step the flow takes the mean of their latencies, weighted by their rates.
  Duration least = Duration::max();
  Rate rate{0};
  __int128_t weighted_ps = 0;
  for (const MaxFlow::Step& step : survey.steps) {
    if (step.latency >= least || rate == host_rate) break;
    const uint64_t more =
        std::min(step.rate.bits_per_second, host_rate.bits_per_second - rate.bits_per_second);
    rate.bits_per_second += more;
    weighted_ps += __int128_t{more} * to_ps(step.latency);
    least = saturating_sum(Duration{static_cast<int64_t>(weighted_ps / rate.bits_per_second)},
                           transfer_time(rate, train.further_full_bytes));
  }
  return saturating_sum(forwarding, least);
}

// Of a sender and a receiver together.
Duration socket_delays(const HostSettings& host) { return host.net.tx_delay + host.net.rx_delay; }

}  // namespace

Duration least_host_delays(const HostSettings& host) {
  return host.rdma ? 2 * host.rdma->pcie_delay : socket_delays(host);
}

Duration time_between_switches(const PathSurvey& survey, uint64_t bytes, uint32_t packet_bytes,
                               Rate host_rate) {
  return time_between_switches(survey, Train(bytes, packet_bytes), host_rate);
}

Duration at_the_ends(const Experiment& experiment, const Topology& topology, NicId source, NicId destination,
                     uint32_t ip_bytes) {
  const Link &first = topology.uplink(source), &last = topology.uplink(destination);
  return first.rate.serialization(ip_bytes) + first.latency + experiment.switches.latency_of(Tier::kTor) +
         last.rate.serialization(ip_bytes) + last.latency;
}

Duration round_trip(const Experiment& experiment, const Topology& topology, NicId from, NicId to,
                    const LongestPaths& between) {
  return at_the_ends(experiment, topology, from, to, topology.mtu()) + between.out +
         at_the_ends(experiment, topology, to, from, kUdpHeaderBytes) + between.short_back +
         2 * socket_delays(experiment.host);
}

EmptyNetwork::EmptyNetwork(const Experiment& experiment, const Topology& topology, IdealRules rules)
    : experiment_(experiment), topology_(topology), rules_(std::move(rules)) {}

const std::vector<PathSurvey>& EmptyNetwork::surveys(NicId source, NicId destination) {
  const Node &from = topology_.node(topology_.uplink(source).to),
             &to = topology_.node(topology_.uplink(destination).to);
  // In a tree, all that matters is how far up the paths go.
  const uint64_t key = topology_.fat_tree() ? (from.rack != to.rack) + (from.pod != to.pod)
                                            : uint64_t{from.rack} << 32 | to.rack;
  if (!surveyor_ || surveyor_->bytes_kept() > kSurveyorBytesMax) {
    surveys_.clear();
    surveyor_.emplace(topology_, experiment_.switches, rules_.outages, rules_.spreads);
    if (!rules_.keeps_to_fewest_hops && is_dragonfly(topology_))
      longer_paths_.emplace(topology_, experiment_.switches, kUdpHeaderBytes);
  }
  if (surveys_.size() == kSurveysKeptMax) surveys_.clear();
  std::vector<PathSurvey>& found = surveys_[key];
  if (!found.empty()) return found;
  found.push_back(surveyor_->survey(source, destination));
  if (longer_paths_) longer_paths_->add_surveys(topology_.tor(from.rack), topology_.tor(to.rack), found);
  for (size_t outage = 0; outage < rules_.outages.size(); ++outage) {
    if (const auto detours = surveyor_->survey_detours(source, destination, outage))
      found.push_back(*detours);
  }
  return found;
}

Duration EmptyNetwork::one_way(NicId source, NicId destination, uint64_t bytes) {
  const uint32_t mtu = topology_.mtu();
  const Duration filled = one_way(source, destination, bytes, mtu);
  if (!experiment_.host.rdma || rules_.always_fills_mtu) return filled;
  const uint32_t payload = contract::rdma::path_mtu_for(mtu);
  if (payload == 0 || bytes <= payload) return filled;
  return std::min(filled, one_way(source, destination, bytes, payload + kUdpHeaderBytes));
}

Duration EmptyNetwork::one_way(NicId source, NicId destination, uint64_t bytes, uint32_t packet_bytes) {
  if (host_of(source) == host_of(destination)) return topology_.transfer_time_min(source, destination, bytes);
  const Duration in_hosts = least_host_delays(experiment_.host);
  const Train train(bytes, packet_bytes);
  const Rate first_rate = topology_.uplink(source).rate, last_rate = topology_.uplink(destination).rate;
  const Rate host_rate = std::min(first_rate, last_rate);
  Duration between = Duration::max();
  for (const PathSurvey& survey : surveys(source, destination)) {
    Duration time = time_between_switches(survey, train, host_rate);
    if (!rules_.is_rough) time = std::max(time, time_over_steps(survey, train, host_rate));
    if (!rules_.is_rough && !survey.spread_rate && train.short_ip_bytes != 0 &&
        std::min(survey.quickest.front().slowest, first_rate) < last_rate)
      time = time_on_one_path(survey.quickest.front(), train, first_rate, last_rate);
    between = std::min(between, time);
  }
  return saturating_sum(
      between, in_hosts + at_the_ends(experiment_, topology_, source, destination, train.first_ip_bytes));
}

// An RDMA NIC answers while the byte is still on its way to memory.
Duration EmptyNetwork::acknowledgement(NicId receiver, NicId sender) {
  if (host_of(receiver) == host_of(sender)) return topology_.transfer_time_min(receiver, sender, 0);
  return one_way(receiver, sender, 0) - (experiment_.host.rdma ? least_host_delays(experiment_.host) : 0ns);
}

Duration EmptyNetwork::longest_round_trip() {
  // In a tree, the NIC that is farthest from any other is an end of the longest path.
  NicId farthest = topology_.fat_tree()
                       ? nic_of(0, 0)
                       : remotest_nic(topology_, experiment_.switches, {topology_.mtu(), kUdpHeaderBytes});
  Duration longest{};
  for (int sweep = 0; sweep < 2; ++sweep) {
    const NicId from = farthest;
    const auto paths = survey_longest(topology_, experiment_.switches, from, kUdpHeaderBytes);
    for (LinkId link = 0; link < topology_.first_switch_port(); ++link) {
      const NicId to = topology_.nic_on(link);
      if (host_of(to) == host_of(from) || !topology_.connects(from, to)) continue;
      const Duration trip = round_trip(experiment_, topology_, from, to, paths[topology_.uplink(to).to]);
      if (trip > longest) std::tie(longest, farthest) = std::pair(trip, to);
    }
  }
  return longest;
}

VirtualTime SharedLink::free_at(const Backlog& backlog) const {
  return later_by(backlog.from, transfer_time(rate, backlog.wire_bytes));
}

std::vector<SharedLink::Backlog> SharedLink::joined(std::vector<Backlog> all, VirtualTime settled) const {
  std::ranges::sort(all, {}, &Backlog::from);
  std::vector<Backlog> apart;
  for (const Backlog& next : all) {
    if (!apart.empty() && next.from < free_at(apart.back())) {
      apart.back().wire_bytes += next.wire_bytes;
      continue;
    }
    if (next.from <= settled) apart.clear();
    apart.push_back(next);
  }
  return apart;
}

void SharedLink::add(const Backlog& flow, Duration beside, VirtualTime settled) {
  latency = std::min(latency, beside);
  backlogs.push_back(flow);
  if (backlogs.size() < 2 * left + 4) return;
  backlogs = joined(std::move(backlogs), settled);
  left = backlogs.size();
}

VirtualTime SharedLink::all_done() const {
  return backlogs.empty() ? kTimeZero : later_by(free_at(joined(backlogs, kNever).back()), latency);
}

IdealTimes::IdealTimes(const Experiment& experiment, const Topology& topology, IdealRules rules)
    : traffic_(experiment.traffic.value()),
      topology_(topology),
      network_(experiment, topology, std::move(rules)),
      passages_(traffic_) {}

// A minimal packet's time, but for one of the hosts' links.
Duration IdealTimes::latency(NicId source, NicId destination) {
  if (host_of(source) == host_of(destination)) return {};
  const Rate slower = std::min(topology_.uplink(source).rate, topology_.uplink(destination).rate);
  return network_.one_way(source, destination, 0) - slower.serialization(kUdpHeaderBytes);
}

Duration IdealTimes::answer_to(const Flow& flow) {
  return traffic_.completion == CompletionRule::kSender ? network_.acknowledgement(flow.dst, flow.src) : 0ns;
}

Duration IdealTimes::latency(const Flow& flow) { return latency(flow.src, flow.dst) + answer_to(flow); }

VirtualTime IdealTimes::end_of_waits(const Flow& flow, const Waits& waits) {
  awaited_.clear();
  for (const FlowId id : waits.after) awaited_.push_back({id, waits.delay_after(id)});
  return all_done(flow, waits, awaited_);
}

VirtualTime IdealTimes::all_done(const Flow& flow, const Waits& waits, std::span<const AwaitedFlow> awaited) {
  SharedLink in{topology_.uplink(flow.src).rate}, out = in;
  std::vector<VirtualTime> known;
  for (const auto& [id, delay] : awaited) {
    const auto& [begins, arrives, wire_bytes, source, destination] = passages_.of(id, flow);
    const bool is_sent = host_of(source) == host_of(flow.src);
    const Duration answer = is_sent ? network_.acknowledgement(destination, source) : 0ns;
    known.push_back(later_by(arrives, answer + delay));
    const bool shares_link =
        host_of(source) != host_of(destination) && (is_sent ? source : destination) == flow.src;
    if (!shares_link || waits.after.size() < 2 || waits.enough != 0) continue;
    (is_sent ? out : in).add({begins, wire_bytes}, latency(source, destination) + answer + delay);
    note_added(is_sent ? out : in);
  }
  const auto last = known.begin() + static_cast<ptrdiff_t>(std::min(waits.needed(), known.size()) - 1);
  std::ranges::nth_element(known, last);
  return std::max({*last, in.all_done(), out.all_done()});
}

Duration IdealTimes::way_of(const Flow& flow, const Waits& /*waits*/, VirtualTime /*begins*/) {
  return network_.one_way(flow.src, flow.dst, flow.bytes);
}

IdealTimes::Passage IdealTimes::pass(const Flow& flow, const Waits& waits, VirtualTime begins) {
  const Train train(flow.bytes, topology_.mtu());
  const Passage passage{begins, later_by(begins, way_of(flow, waits, begins)),
                        wire_bytes(train.first_ip_bytes) + train.further_bytes, flow.src, flow.dst};
  passages_.add(flow, passage);
  return passage;
}

void IdealTimes::play_trace(FlowId first_id) {
  const auto begin = [&](const Flow& flow, VirtualTime begins) { pass(flow, {}, begins); };
  const auto done = [&](NicId nic, const Waits& waits) {
    return end_of_waits({.src = nic, .origin = FlowOrigin::kFile}, waits);
  };
  trace_ = play_ideally(traffic_, first_id, {begin, done});
}

VirtualTime IdealTimes::find_begin(const Flow& flow, const Waits& waits) {
  if (flow.origin == FlowOrigin::kFile && !traffic_.computations.all.empty()) {
    if (trace_flows_taken_ == 0) play_trace(flow.id);
    return trace_.begins[trace_flows_taken_++];
  }
  const VirtualTime begins =
      waits.after.empty() ? flow.start : std::max(flow.start, end_of_waits(flow, waits));
  return waits.entry == kNoFlow ? begins : std::max(begins, begin_of(waits.entry, flow));
}

IdealFlow IdealTimes::next(const Flow& flow, const Waits& waits) {
  const Passage passage = pass(flow, waits, find_begin(flow, waits));
  return {later_by(passage.arrives, answer_to(flow)) - flow.start, passage.begins, passage.wire_bytes};
}

}  // namespace slowlight
