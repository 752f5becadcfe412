#include "experiment/traces/trace_file.hpp"

#include "experiment/collective_settings.hpp"
#include "experiment/ideal_time.hpp"
#include "experiment/traces/chakra.hpp"
#include "experiment/traces/walk.hpp"

namespace slowlight {
namespace {

class RankPlaces {
 public:
  RankPlaces(const Setting& section, const Experiment& experiment, const Topology& topology)
      : section_(section), topology_(topology), choice_(topology), network_(experiment, topology) {
    const Setting ranks = section["ranks"].or_map();
    ranks.allow_keys({"hosts", "nics", "one_stage"});
    places_.hosts = ranks["hosts"].or_default("all").hosts_in_order(topology.hosts());
    if (ranks["nics"]) put_ranks_on_nics(ranks["nics"], topology, places_);
  }

  uint32_t size() const { return places_.hosts.size(); }

  // The adjacent rank, or else the nearest to which it has a route.
  uint32_t neighbour(uint32_t rank, uint32_t ranks) const {
    const uint32_t usual = adjacent(rank, ranks);
    if (has_route(ends(rank, usual, kBestNic))) return usual;
    for (uint32_t distance = 1; distance < ranks; ++distance) {
      for (const uint32_t other : {rank - distance, rank + distance}) {
        if (other < ranks && has_route(ends(rank, other, kBestNic))) return other;
      }
    }
    return usual;
  }

  RankWay way(uint32_t from, uint32_t to, uint8_t nic) {
    const auto [src, dst] = ends(from, to, nic);
    const bool is_inside = host_of(src) == host_of(dst);
    if (!has_route({src, dst})) {
      section_["file"].fail(
          "has flows from {} to {}, but no route joins their planes.\nKeep traffic.ranks within one plane.",
          topology_.nic_name(src), topology_.nic_name(dst));
    }
    const Duration latency = is_inside ? Duration{} : network_.acknowledgement(src, dst);
    return {src, dst, std::chrono::floor<std::chrono::nanoseconds>(latency), topology_.uplink(src).rate};
  }

 private:
  // One of the same host if there is one. Otherwise ranks pair off, since racks mostly hold an even number.
  uint32_t adjacent(uint32_t rank, uint32_t ranks) const {
    if (rank + 1 == ranks || (rank > 0 && places_.hosts[rank - 1] == places_.hosts[rank])) return rank - 1;
    return places_.hosts[rank + 1] == places_.hosts[rank] ? rank + 1 : rank ^ 1;
  }

  bool has_route(std::pair<NicId, NicId> nics) const {
    return host_of(nics.first) == host_of(nics.second) || topology_.connects(nics.first, nics.second);
  }

  std::pair<NicId, NicId> ends(uint32_t from, uint32_t to, uint8_t nic) const {
    const HostId source = places_.hosts[from], destination = places_.hosts[to];
    if (nic != kBestNic && nic >= (places_.nics.empty() ? topology_.host_nics() : 1)) {
      section_["file"].fail(
          "sends from nic {} of rank {}, which has no such NIC.\nRaise host.nics, and leave out "
          "traffic.ranks.nics.",
          nic, from);
    }
    if (!places_.nics.empty())
      return {nic_of(source, places_.nics[from]), nic_of(destination, places_.nics[to])};
    if (nic != kBestNic) return {nic_of(source, nic), nic_of(destination, nic)};
    return choice_.best_between(source, destination);
  }

  Setting section_;
  const Topology& topology_;
  NicChoice choice_;
  EmptyNetwork network_;
  CollectiveSettings places_;
};

}  // namespace

OrderedFlows read_trace_file(const Setting& section, DataFile* text, const Experiment& experiment,
                             const Topology& topology, TrafficSettings& traffic) {
  const Setting file = section["file"];
  RankPlaces places(section, experiment, topology);
  const Setting one_stage = section["ranks"]["one_stage"];
  if (one_stage && (text == nullptr || is_goal_schedule(*text)))
    one_stage.fail("is only for a SimAI workload.\nRemove it.");
  const Trace trace = text == nullptr ? read_chakra_trace(file, section["process_groups"], experiment.folder)
                      : is_goal_schedule(*text)
                          ? read_goal_schedule(*text)
                          : read_simai_workload(*text, places.size(), one_stage && one_stage.boolean());
  if (trace.ranks > places.size()) {
    file.fail(
        "has {} ranks, but there are places for {}.\nAdd hosts, or give each NIC a rank with "
        "traffic.ranks.nics: all.",
        trace.ranks, places.size());
  }
  const RankNetwork network{std::bind_front(&RankPlaces::way, &places),
                            [&](uint32_t rank) { return places.neighbour(rank, trace.ranks); }};
  MomentFlows flows(file.file(experiment.folder), network);
  traffic.listed_collectives = walk_trace(trace, flows);
  return std::move(flows).finish(traffic.start, traffic.classes.named(trace.job));
}

}  // namespace slowlight
