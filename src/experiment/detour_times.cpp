#include "experiment/detour_times.hpp"

#include "experiment/ideal_time.hpp"
#include "experiment/round_trips.hpp"
#include "topology/detour.hpp"

namespace slowlight {
namespace {

// How long switches keep one of their usual paths to a rack.
class UsualPaths {
 public:
  UsualPaths(const Topology& topology, const LinkOutages& outages, NicId to)
      : topology_(topology), outages_(outages), to_(to), known_(topology.nodes().size()) {
    known_[topology.uplink(to).to].until = kNever;
  }

  // When a path fails that the switch has `now`, or `now` if it has none. `now` never goes back.
  VirtualTime kept_until(NodeId at, VirtualTime now) {
    Known& known = known_[at];
    if (known.until > now || known.asked == now) return known.until;
    known = {now, now};
    for (const LinkId way : topology_.next_links(at, to_)) {
      if (const auto [is_down, until] = outages_.state(way, now); !is_down && until > known.until)
        known.until = std::clamp(kept_until(topology_.link(way).to, now), known.until, until);
    }
    return known.until;
  }

 private:
  struct Known {
    VirtualTime asked = kNever, until = kTimeZero;
  };

  const Topology& topology_;
  const LinkOutages& outages_;
  NicId to_;
  IdTable<NodeId, Known> known_;
};

// A switch that has kept its distance can come no nearer, so only its usual ways count. Any way of a farther
// one may be taken, or come to be.
std::vector<LinkId> links_that_matter(const Topology& topology, const Detour& detour,
                                      std::span<const uint32_t> sources, NicId to) {
  std::vector<LinkId> links;
  std::vector<bool> is_seen(topology.nodes().size());
  is_seen[topology.uplink(to).to] = true;
  std::vector<NodeId> reached;
  for (const uint32_t rack : sources) reached.push_back(topology.tor(rack));
  while (!reached.empty()) {
    const NodeId at = reached.back();
    reached.pop_back();
    if (is_seen[at]) continue;
    is_seen[at] = true;
    for (const LinkId way : detour.is_farther(at) ? topology.links_of(at) : topology.next_links(at, to)) {
      if (topology.link(way).to < topology.hosts()) continue;
      links.push_back(way);
      if (!detour.is_down(way)) reached.push_back(topology.link(way).to);
    }
  }
  return links;
}

}  // namespace

DetourTimes::DetourTimes(const Experiment& experiment, const Topology& topology)
    : experiment_(experiment),
      topology_(topology),
      outages_(experiment.faults, topology),
      racks_(topology.racks()) {
  for (LinkId link = 0; link < topology.first_switch_port(); ++link)
    racks_[topology.rack_of(topology.nic_on(link))].nic = topology.nic_on(link);
}

const DetourTimes::Histories& DetourTimes::ways_into(uint32_t rack) {
  Rack& to = racks_[rack];
  std::call_once(to.finding, [&] { to.ways_in = find_histories(to.nic); });
  return to.ways_in;
}

DetourTimes::Histories DetourTimes::find_histories(NicId to) const {
  constexpr size_t kOutagesKeptMax = 16;  // links that flap bring the same few again and again
  std::map<std::vector<LinkId>, Finding> by_outage;
  UsualPaths usual(topology_, outages_, to);
  std::vector<uint32_t> connected, farther;
  for (uint32_t rack = 0; rack < racks_.size(); ++rack) {
    if (topology_.connects(racks_[rack].nic, to)) connected.push_back(rack);
  }
  Histories histories;
  Excesses before;
  for (VirtualTime time = kTimeZero, next; time < std::min(experiment_.stop, kNever); time = next) {
    next = kNever;
    farther.clear();
    for (const uint32_t rack : connected) {
      if (const VirtualTime until = usual.kept_until(topology_.tor(rack), time); until == time) {
        farther.push_back(rack);
      } else {
        next = std::min(next, until);
      }
    }
    if (by_outage.size() > kOutagesKeptMax) by_outage.clear();
    const auto [entry, is_new] =
        by_outage.try_emplace(farther.empty() ? std::vector<LinkId>{} : outages_.down_at(time));
    auto& [down, found] = *entry;
    if (is_new) found = find_detours(down, farther, to);
    for (const LinkId link : found.links) next = std::min(next, outages_.state(link, time).until);
    for (const auto& [rack, excess] : found.excesses) {
      if (before[rack] != excess) histories[rack][time] = excess;
      before.erase(rack);
    }
    for (const auto& ended : std::exchange(before, found.excesses)) histories[ended.first][time] = {};
  }
  return histories;
}

DetourTimes::Finding DetourTimes::find_detours(std::span<const LinkId> down,
                                               std::span<const uint32_t> sources, NicId to) const {
  Detour detour(topology_, down, to);
  std::vector<LinkId> room;
  const NextLinks usual = [&](NodeId at) { return unlike_next_links(topology_, at, to); };
  const NextLinks present = [&](NodeId at) {
    return at == topology_.uplink(to).to ? usual(at) : detour.next_links(at, room);
  };
  Finding found{.links = links_that_matter(topology_, detour, sources, to)};
  for (const uint32_t rack : sources) {
    const auto excess_of = [&](uint32_t bytes) {
      const auto now = one_way_crossings(topology_, experiment_.switches, racks_[rack].nic, bytes, present);
      const auto once = one_way_crossings(topology_, experiment_.switches, racks_[rack].nic, bytes, usual);
      // A detour over shorter cables is told of too, since it has more switches.
      return now && once ? std::max<Duration>(now->slowest - once->slowest, 1ns) : Duration{};
    };
    if (const Excess excess{excess_of(topology_.mtu()), excess_of(kUdpHeaderBytes)}; excess != Excess{})
      found.excesses[rack] = excess;
  }
  return found;
}

std::vector<DetourTimes::Change> DetourTimes::between(NicId from, NicId to) {
  std::map<VirtualTime, Duration> steps;
  const auto add_way = [&](NicId start, NicId end, Duration Excess::*size) {
    const Histories& histories = ways_into(topology_.rack_of(end));
    const auto found = histories.find(topology_.rack_of(start));
    if (found == histories.end()) return;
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
