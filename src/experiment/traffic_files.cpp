#include "experiment/traffic_files.hpp"

#include <algorithm>
#include <set>

#include "experiment/program_classes.hpp"
#include "experiment/round_trips.hpp"
#include "traffic/generator.hpp"

namespace slowlight {
namespace {

// A graph may have millions of pairs of racks.
constexpr size_t kPairsKeptMax = 1 << 20;

// A host takes an interrupt, a packet in and one out, and about four calls.
Duration time_to_answer(const Experiment& experiment, HostId host) {
  const HostSettings& settings = experiment.host.of(host);
  const bool has_sockets = settings.nic_owner == contract::NicOwner::kStack;
  return (settings.kernel ? settings.kernel->interrupt_delay : 0ns) +
         (has_sockets ? settings.net.cost_of(2, experiment.topology.mtu) : 0ns) + 4 * settings.call_cost;
}

}  // namespace

// In most traffic one of the first flows has the network's longest, which ends the search.
Duration longest_round_trip_of_flows(const Experiment& experiment, const Topology& topology) {
  const contract::NetSettings& net = experiment.host.net;
  std::set<std::pair<NicId, NicId>> seen;
  Duration longest{}, answering{};
  const auto note = [&](const Flow& flow) {
    if (flow.is_inside() || !topology.connects(flow.src, flow.dst) ||
        !seen.emplace(flow.src, flow.dst).second)
      return;
    const Duration trip = slowest_round_trip(topology, experiment.switches, flow.src, flow.dst,
                                             {topology.mtu(), kUdpHeaderBytes});
    longest = std::max(longest, trip + 2 * (net.tx_delay + net.rx_delay));
    answering = std::max(answering, time_to_answer(experiment, host_of(flow.src)) +
                                        time_to_answer(experiment, host_of(flow.dst)));
    if (seen.size() > kPairsKeptMax) seen.clear();
  };
  FlowStream flows(experiment.traffic.value());
  while (longest < experiment.base_round_trip && flows.advance(note)) continue;
  return longest + answering;
}

std::shared_ptr<const TrafficFiles::ByRack> TrafficFiles::survey_from(NicId nic) {
  const uint32_t rack = topology_.rack_of(nic);
  std::unique_lock lock(mutex_);
  if (surveys_.contains(rack)) return surveys_[rack];
  lock.unlock();
  const auto by_node = survey_longest(topology_, experiment_.switches, nic, kUdpHeaderBytes);
  auto by_rack = std::make_shared<ByRack>(topology_.racks());
  for (uint32_t other = 0; other < topology_.racks(); ++other)
    (*by_rack)[other] = by_node[topology_.tor(other)];
  lock.lock();
  if (surveys_.size() * by_rack->size() > kPairsKeptMax) surveys_.clear();
  return surveys_[rack] = by_rack;
}

FlowPath TrafficFiles::path_of(HostId host, const Flow& flow, Surveys& surveys) {
  if (flow.is_inside()) return {to_ns(2 * time_to_answer(experiment_, host)) + 1, 0};
  const auto [nic, peer] =
      host_of(flow.src) == host ? std::pair(flow.src, flow.dst) : std::pair(flow.dst, flow.src);
  // In a tree all that matters is how far up the paths go, so those from the first rack stand for all.
  const std::optional<FatTree>& tree = topology_.fat_tree();
  auto& survey = surveys[index_of(nic)];
  if (!survey) survey = survey_from(tree ? NicId{0} : nic);
  const Node &own = topology_.node(topology_.uplink(nic).to),
             &other = topology_.node(topology_.uplink(peer).to);
  size_t rack = other.rack;
  if (tree)
    rack = other.pod != own.pod ? survey->size() - tree->trees() : other.rack != own.rack ? tree->trees() : 0;
  const LongestPaths& between = (*survey)[rack];
  const Duration trip = round_trip(experiment_, topology_, nic, peer, between) +
                        time_to_answer(experiment_, host) + time_to_answer(experiment_, host_of(peer));
  return {to_ns(trip) + 1, between.links + 1};
}

void TrafficFiles::pieces(HostId host, std::string_view path, size_t first,
                          const std::function<bool(ByteView)>& take) {
  if (path == kPathsPath) return void(take(paths_csv(host)));
  if (path == kDetoursPath) return void(take(detours_csv(host)));
  if (path == kWaitsPath) return void(take(waits_of(host)));
  Surveys surveys;
  const ListForm form{[&](const Flow& flow) { return path_of(host, flow, surveys); },
                      classes_left_out(experiment_, host, path)};
  traffic_.flows_csv(host, form, first, take);
}

// Where no program is given {flows}, any may have found the list by itself.
Bytes TrafficFiles::waits_of(HostId host) const {
  std::vector<const ProgramSettings*> programs;
  for (const ProgramSettings& program : experiment_.programs) {
    if (std::ranges::binary_search(program.hosts, host)) programs.push_back(&program);
  }
  const auto is_given_list = [](const ProgramSettings* each) { return uses_placeholder(*each, "flows"); };
  const bool has_any = std::ranges::any_of(programs, is_given_list);
  WaitGraph graph = traffic_.wait_graph(host);
  for (uint32_t place = 0; place < programs.size(); ++place) {
    if (!has_any || is_given_list(programs[place]))
      graph.add_player(place, classes_left_out(experiment_, host, flows_path(experiment_, *programs[place])));
  }
  return graph.pack();
}

std::vector<TrafficFiles::Way> TrafficFiles::ways_of(HostId host) const {
  std::vector<Way> ways;
  const auto way_of = [&](const Flow& flow) {
    const uint32_t swap = (flow.src.number ^ flow.dst.number) * uint32_t{host_of(flow.src) == host};
    const NicId own{flow.dst.number ^ swap}, peer{flow.src.number ^ swap};
    return Way(host_of(peer), own, peer);
  };
  // A long list has each way many times, and is not worth sorting.
  const uint32_t nics = topology_.host_nics();
  if (const size_t possible = size_t{topology_.hosts()} * nics * nics;
      possible < 8 * traffic_.flow_count(host)) {
    std::vector<uint8_t> is_seen(possible);
    traffic_.for_each_flow(host, [&](const Flow& flow) {
      const auto [other, own, peer] = way_of(flow);
      is_seen[(other * nics + index_of(own)) * nics + index_of(peer)] = 1;
    });
    for (uint32_t place = 0; place < possible; ++place) {
      const HostId other{place / nics / nics};
      if (is_seen[place] != 0)
        ways.emplace_back(other, nic_of(host, place / nics % nics), nic_of(other, place % nics));
    }
    return ways;
  }
  traffic_.for_each_flow(host, [&](const Flow& flow) {
    if (ways.empty() || ways.back() != way_of(flow)) ways.push_back(way_of(flow));
  });
  std::ranges::sort(ways);
  ways.erase(std::unique(ways.begin(), ways.end()), ways.end());
  return ways;
}

std::string TrafficFiles::detours_csv(HostId host) {
  std::string csv = "nic,peer_nic,first_host,last_host,from_ns,longer_ns\n";
  if (experiment_.faults.empty() && experiment_.fault_rules.empty()) return csv;
  std::call_once(finding_detours_, [&] { detours_.emplace(experiment_, topology_); });
  const auto nics_of = [](const Way& way) {
    return std::pair(index_of(std::get<1>(way)), index_of(std::get<2>(way)));
  };
  std::vector<Way> ways = ways_of(host);
  std::ranges::stable_sort(ways, {}, nics_of);
  for (auto way = ways.begin(); way != ways.end();) {
    const Way first = *way;
    const auto& [peer, nic, peer_nic] = first;
    while (way != ways.end() && nics_of(*way) == nics_of(first) &&
           topology_.rack_of(std::get<2>(*way)) == topology_.rack_of(peer_nic))
      ++way;
    for (const auto& [time, longer] : detours_->between(nic, peer_nic)) {
      csv += fmt::format("{},{},{},{},{},{}\n", index_of(nic), index_of(peer_nic), peer, std::get<0>(way[-1]),
                         to_ns(time + experiment_.host.uptime), to_ns(longer));
    }
  }
  return csv;
}

// Where flows reach a host by several NICs, it gives the longest of their paths.
std::string TrafficFiles::paths_csv(HostId host) {
  const std::vector<Way> ways = ways_of(host);
  std::string csv = "first_host,rtt_ns,switches\n";
  Surveys surveys;
  FlowPath last;
  for (auto way = ways.begin(); way != ways.end();) {
    const HostId peer = std::get<0>(*way);
    FlowPath row;
    for (; way != ways.end() && std::get<0>(*way) == peer; ++way)
      row = std::max(row, path_of(host, {.src = std::get<1>(*way), .dst = std::get<2>(*way)}, surveys));
    if (std::exchange(last, row) != row) csv += fmt::format("{},{},{}\n", peer, row.rtt_ns, row.switches);
  }
  return csv;
}

}  // namespace slowlight
