// What the network offers to a lone flow between two switches: its paths, and what they carry together.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "experiment/path_costs.hpp"
#include "experiment/switch_settings.hpp"
#include "topology/max_flow.hpp"
#include "topology/topology.hpp"

namespace slowlight {

struct PathSurvey {
  std::span<const PathCost> quickest;  // among them is the quickest for every size of flow

  // If there are several paths: the most that they carry together. It is left at the rate of the fastest NIC
  // or path, beyond which it makes no flow quicker.
  std::optional<Rate> spread_rate;

  // Only if the paths of the least latency cannot carry that: what slower ones add.
  std::vector<MaxFlow::Step> steps;
};

// Whether a flow may leave a switch by several links at once. If this is empty, it may leave all so.
using Spreads = std::function<bool(NodeId)>;

// It looks at each switch once for a destination's rack, whatever the source. Its surveys last as long as it
// does.
class PathSurveyor {
 public:
  // Each outage is a set of links, ascending, that routing avoids at some time. The arguments outlive it.
  PathSurveyor(const Topology& topology, const SwitchSettings& switches,
               std::span<const std::vector<LinkId>> outages, Spreads spreads = {});

  // Of the paths of fewest hops between the switches of two NICs. The NICs' own links are left out.
  PathSurvey survey(NicId source, NicId destination);

  // Likewise during an outage. Nothing unless that brings other paths into use.
  std::optional<PathSurvey> survey_detours(NicId source, NicId destination, size_t outage);

  size_t bytes_kept() const;

 private:
  // The routes to one rack. Its tables are by switch.
  struct Toward {
    NicId destination = 0;
    std::vector<PathKinds::Kind> kinds;  // kNowhere until known
    std::span<const LinkId> down;
    std::vector<uint32_t> hops;  // only if links are down
  };

  uint32_t index_of(NodeId node) const { return node - topology_.hosts(); }
  void prepare(Toward& routes, NicId destination, std::span<const LinkId> down);
  void count_hops(Toward& routes) const;
  bool has_usual_path(NodeId from, NicId destination, std::span<const LinkId> down) const;
  std::span<const LinkId> next_links(const Toward& routes, NodeId at);  // they last until the next call
  const Paths& paths_from(Toward& routes, NodeId from);
  PathSurvey survey(Toward& routes, NodeId from);

  const Topology& topology_;
  const SwitchSettings& switches_;
  std::span<const std::vector<LinkId>> outages_;
  Spreads spreads_;
  Rate fastest_nic_{0};
  PathKinds kinds_;
  std::vector<Toward> usual_;                              // by rack
  std::map<std::pair<size_t, uint32_t>, Toward> detours_;  // by outage and rack
  size_t table_entries_ = 0;
  MaxFlow max_flow_;
  std::vector<LinkId> detour_links_;
  std::vector<NodeId> pending_;
  std::vector<PathKinds::Branch> branches_;
};

// A packet's time on a link, and in the switch that it leads to.
inline Duration link_crossing(const Topology& topology, const SwitchSettings& switches, const Link& link,
                              uint32_t ip_bytes) {
  return link.latency + switches.latency_of(topology.node(link.to).tier) + link.rate.serialization(ip_bytes);
}

// Of the paths of fewest hops between a switch and one host's, those that are slowest for a full packet.
struct LongestPaths {
  Duration out{};         // a full packet's time from the host's switch
  Duration back{};        // and to it
  Duration short_back{};  // a short packet's, on that path
  uint32_t links = 0;
};

// By node. It takes one pass over the links.
IdTable<NodeId, LongestPaths> survey_longest(const Topology& topology, const SwitchSettings& switches,
                                             NicId nic, uint32_t short_ip_bytes);

}  // namespace slowlight
