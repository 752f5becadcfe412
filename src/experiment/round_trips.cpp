#include "experiment/round_trips.hpp"

#include <algorithm>
#include <map>

#include "experiment/path_survey.hpp"

namespace slowlight {
namespace {

Duration there_and_back(const Topology& topology, const SwitchSettings& switches, const Link& link,
                        RoundTripBytes bytes) {
  return link_crossing(topology, switches, link, bytes.out) +
         link_crossing(topology, switches, topology.link(link.reverse), bytes.back);
}

// A rack's NIC with the slowest link, and the slowest of another host's.
struct SlowestNics {
  struct End {
    Duration time{};  // 0 for none
    NicId nic = 0;
  };

  void add(End end) {
    if (end.time > ends[0].time) std::swap(end, ends[0]);
    if (end.time > ends[1].time && host_of(end.nic) != host_of(ends[0].nic)) ends[1] = end;
  }

  End ends[2];
};

std::optional<Crossings> walk(const Topology& topology, NicId from, const NextLinks& next_links,
                              const auto& time_on) {
  const Link& first = topology.uplink(from);
  NodeId last_of_stem = first.to;  // most walks never branch
  Duration stem = time_on(first);
  while (last_of_stem >= topology.hosts()) {
    const std::span<const LinkId> ways = next_links(last_of_stem);
    if (ways.size() != 1) break;
    stem += time_on(topology.link(ways[0]));
    last_of_stem = topology.link(ways[0]).to;
  }
  if (last_of_stem < topology.hosts()) return Crossings{stem, stem};
  std::map<NodeId, Crossings> reached{{last_of_stem, {stem, stem}}};
  while (reached.begin()->first >= topology.hosts()) {
    std::map<NodeId, Crossings> next;
    for (const auto& [at, here] : reached) {
      for (const LinkId id : next_links(at)) {
        const Duration time = time_on(topology.link(id));
        Crossings& there = next[topology.link(id).to];
        there = {std::min(there.quickest, here.quickest + time),
                 std::max(there.slowest, here.slowest + time)};
      }
    }
    if (next.empty()) return std::nullopt;
    reached = std::move(next);
  }
  return reached.begin()->second;
}

}  // namespace

std::optional<Crossings> one_way_crossings(const Topology& topology, const SwitchSettings& switches,
                                           NicId from, uint32_t ip_bytes, const NextLinks& next_links) {
  return walk(topology, from, next_links,
              [&](const Link& link) { return link_crossing(topology, switches, link, ip_bytes); });
}

std::span<const LinkId> unlike_next_links(const Topology& topology, NodeId at, NicId to) {
  const std::span<const LinkId> ways = topology.next_links(at, to);
  return topology.fat_tree() ? ways.first(1) : ways;
}

Duration slowest_round_trip(const Topology& topology, const SwitchSettings& switches, NicId from, NicId to,
                            RoundTripBytes bytes) {
  const auto next_links = [&](NodeId at) { return unlike_next_links(topology, at, to); };
  const auto time_on = [&](const Link& link) { return there_and_back(topology, switches, link, bytes); };
  return walk(topology, from, next_links, time_on).value().slowest;
}

NicId remotest_nic(const Topology& topology, const SwitchSettings& switches, RoundTripBytes bytes) {
  IdTable<NodeId, SlowestNics> nics(topology.nodes().size());
  IdTable<NodeId, std::vector<std::pair<NodeId, Duration>>> neighbours(topology.nodes().size());
  for (LinkId id = 0; id < topology.links().size(); ++id) {
    const Link& link = topology.link(id);
    const Duration time = there_and_back(topology, switches, link, bytes);
    if (link.from < topology.hosts()) {
      nics[link.to].add({time, topology.nic_on(id)});
    } else if (link.to >= topology.hosts()) {
      neighbours[link.from].emplace_back(link.to, time);
    }
  }
  SlowestNics::End remotest;
  const auto consider = [&](NodeId from, NodeId to, Duration between) {
    for (const auto& near : nics[from].ends) {
      for (const auto& far : nics[to].ends) {
        const bool is_pair = near.time != 0ns && far.time != 0ns && host_of(near.nic) != host_of(far.nic);
        if (const Duration time = near.time + between + far.time; is_pair && time > remotest.time)
          remotest = {time, near.nic};
      }
    }
  };
  struct Way {
    uint32_t rack = kNowhere, hops = 0;  // from that rack
    Duration time{};
  };
  IdTable<NodeId, Way> ways(topology.nodes().size());
  for (uint32_t rack = 0; rack < topology.racks(); ++rack) {
    std::vector<NodeId> queue{topology.tor(rack)};
    ways[queue[0]] = {rack};
    for (size_t i = 0; i < queue.size(); ++i) {
      const Way here = ways[queue[i]];
      consider(queue[0], queue[i], here.time);
      for (const auto& [to, time] : neighbours[queue[i]]) {
        Way& there = ways[to];
        if (there.rack != rack) {
          there = {rack, here.hops + 1};
          queue.push_back(to);
        }
        if (there.hops > here.hops) there.time = std::max(there.time, here.time + time);
      }
    }
  }
  return remotest.nic;
}

std::vector<Rate> slowest_nics(const Topology& topology) {
  std::vector<Rate> rates(topology.islands(), Rate{UINT64_MAX});
  for (HostId host = 0; host < topology.hosts(); ++host) {
    for (const LinkId link : topology.links_of(node_of(host))) {
      Rate& slowest = rates[topology.island_of(topology.nic_on(link))];
      slowest = std::min(slowest, topology.link(link).rate);
    }
  }
  return rates;
}

}  // namespace slowlight
