#include "experiment/detour_times.hpp"

#include "experiment/ideal_time.hpp"
#include "experiment/round_trips.hpp"
#include "topology/detour.hpp"

namespace slowlight {

DetourTimes::DetourTimes(const Experiment& experiment, const Topology& topology) : topology_(topology) {
  for (HostId host = 0; host < topology.hosts(); ++host) {
    for (const LinkId link : topology.links_of(node_of(host)))
      nics_.try_emplace(topology.rack_of(topology.nic_on(link)), topology.nic_on(link));
  }
  constexpr size_t kOutagesKeptMax = 16;  // links that flap bring the same few again and again
  std::map<std::vector<LinkId>, std::map<Racks, Excess>> by_outage;
  std::map<Racks, Excess> before;
  for (const VirtualTime time : routing_changes(experiment.faults)) {
    if (time >= std::min(experiment.stop, kNever)) break;
    if (by_outage.size() > kOutagesKeptMax) by_outage.clear();
    const auto [entry, is_new] = by_outage.try_emplace(links_avoided(experiment.faults, topology, time));
    auto& [down, excesses] = *entry;
    if (is_new) excesses = find_excesses(experiment.switches, down);
    for (const auto& [racks, excess] : excesses) {
      if (before[racks] != excess) histories_[racks][time] = excess;
      before.erase(racks);
    }
    for (const auto& ended : std::exchange(before, excesses)) histories_[ended.first][time] = {};
  }
}

std::map<DetourTimes::Racks, DetourTimes::Excess> DetourTimes::find_excesses(
    const SwitchSettings& switches, std::span<const LinkId> down) const {
  std::map<Racks, Excess> excesses;
  std::vector<LinkId> room;
  for (const auto& to : nics_) {
    Detour detour(topology_, down, to.second);
    if (detour.size() == 0) continue;
    const NextLinks usual = [&](NodeId at) { return unlike_next_links(topology_, at, to.second); };
    const NextLinks present = [&](NodeId at) {
      return at == topology_.tor(to.first) ? usual(at) : detour.next_links(at, room);
    };
    for (const auto& from : nics_) {
      if (!detour.is_farther(topology_.tor(from.first))) continue;
      const auto excess_of = [&](uint32_t bytes) {
        const auto now = one_way_crossings(topology_, switches, from.second, bytes, present);
        const auto once = one_way_crossings(topology_, switches, from.second, bytes, usual);
        return now && once ? std::max(now->slowest - once->slowest, Duration{}) : Duration{};
      };
      if (const Excess excess{excess_of(topology_.mtu()), excess_of(kUdpHeaderBytes)}; excess != Excess{})
        excesses[{from.first, to.first}] = excess;
    }
  }
  return excesses;
}

std::vector<DetourTimes::Change> DetourTimes::between(NicId from, NicId to) const {
  std::map<VirtualTime, Duration> steps;
  const auto add_way = [&](NicId start, NicId end, Duration Excess::*size) {
    const auto found = histories_.find({topology_.rack_of(start), topology_.rack_of(end)});
    if (found == histories_.end()) return;
    Duration last{};
    for (const auto& [time, excess] : found->second)
      steps[time] += excess.*size - std::exchange(last, excess.*size);
  };
  add_way(from, to, &Excess::full);
  add_way(to, from, &Excess::minimal);
  std::vector<Change> changes;
  Duration longer{};
  for (const auto& [time, step] : steps) {
    if (step != Duration{}) changes.push_back({time, longer += step});
  }
  return changes;
}

}  // namespace slowlight
