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
      : section_(section),
        topology_(topology),
        turns_(topology),
        network_(experiment, topology, {.keeps_to_fewest_hops = true}) {
    const Setting ranks = section["ranks"].or_map();
    ranks.allow_keys({"hosts", "nics", "one_stage"});
    places_.hosts = ranks["hosts"].or_default("all").hosts_in_order(topology.hosts());
    if (ranks["nics"]) put_ranks_on_nics(ranks["nics"], topology, places_);
  }

  uint32_t size() const { return places_.hosts.size(); }

  NicId home(uint32_t rank) const {
    return nic_of(places_.hosts[rank], places_.nics.empty() ? 0 : places_.nics[rank]);
  }

  size_t links(uint32_t from, uint32_t to) const {
    return places_.nics.empty() ? turns_.choice().count_best(places_.hosts[from], places_.hosts[to]) : 1;
  }

  RankWay way(RankNetwork::Ends ends) {
    const auto [src, dst] = ends;
    const bool is_inside = host_of(src) == host_of(dst);
    if (!is_inside && !topology_.connects(src, dst)) {
      section_["file"].fail(
          "has flows from {} to {}, but no route joins their planes.\nKeep traffic.ranks within one plane.",
          topology_.nic_name(src), topology_.nic_name(dst));
    }
    return {is_inside ? Duration{} : network_.acknowledgement(src, dst), topology_.uplink(src).rate};
  }

  RankNetwork::Ends ends(uint32_t from, uint32_t to, uint8_t nic, bool takes_turn) {
    const HostId source = places_.hosts[from], destination = places_.hosts[to];
    if (nic != kBestNic && nic >= (places_.nics.empty() ? topology_.host_nics() : 1)) {
      section_["file"].fail(
          "sends from nic {} of rank {}, which has no such NIC.\nRaise host.nics, and leave out "
          "traffic.ranks.nics.",
          nic, from);
    }
    if (!places_.nics.empty()) return {home(from), home(to)};
    if (nic != kBestNic) return {nic_of(source, nic), nic_of(destination, nic)};
    return takes_turn ? turns_.next_between(source, destination)
                      : turns_.choice().best_between(source, destination, 0);
  }

 private:
  Setting section_;
  const Topology& topology_;
  NicTurns turns_;
  EmptyNetwork network_;
  CollectiveSettings places_;
};

}  // namespace

void read_trace_file(const Setting& section, DataFile* text, const Experiment& experiment,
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
  const RankNetwork network{
      std::bind_front(&RankPlaces::home, &places), std::bind_front(&RankPlaces::links, &places),
      std::bind_front(&RankPlaces::ends, &places), std::bind_front(&RankPlaces::way, &places)};
  MomentFlows flows(file.file(experiment.folder), network, traffic, traffic.classes.named(trace.job));
  traffic.listed_collectives = walk_trace(trace, flows);
  std::move(flows).finish();
}

}  // namespace slowlight
