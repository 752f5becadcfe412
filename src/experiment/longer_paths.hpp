// What a dragonfly offers a lone flow beyond its paths of fewest hops. Its routings take longer ones even
// without faults. One of those may be quicker, and together they carry more.
#pragma once

#include <array>

#include "experiment/path_survey.hpp"

namespace slowlight {

// All switches have hosts, and are named for their places in equal groups, as `topology.dragonfly` names
// them. Any two switches of a group are linked, and so are any two groups. The links alone cannot tell: a
// mesh and some rings have such groups too.
bool is_dragonfly(const Topology& topology);

// Its surveys last as long as it does, and the arguments longer.
class LongerPaths {
 public:
  // For a dragonfly. No packet is shorter than `ip_bytes_min`.
  LongerPaths(const Topology& topology, const SwitchSettings& switches, uint32_t ip_bytes_min);

  // Adds to the survey of the paths of fewest hops between two racks' switches, which is the first.
  void add_surveys(NodeId from, NodeId to, std::vector<PathSurvey>& surveys);

 private:
  // Of the quickest paths to one switch, by the rack that they start from. Each is filled when it is needed.
  struct Toward {
    std::array<std::vector<LinkId>, 2> first_links;  // for each of `ip_bytes_`
    std::vector<Duration> latencies;
  };
  struct Search {
    std::vector<LinkId> first_links;
    std::vector<Duration> times;
  };

  uint32_t rack_of(NodeId node) const { return topology_.node(node).rack; }
  std::span<const LinkId> exits_of(NodeId at) const { return exits_[rack_of(at)]; }
  Duration latency_of(const Link& link) const;
  Search search(NodeId to, const auto& time_on) const;
  PathKinds::Branch branch_along(const std::vector<LinkId>& first_links, NodeId from, NodeId to);
  std::span<const PathCost> quickest(NodeId from, NodeId to);
  std::vector<MaxFlow::Step> steps(NodeId from, NodeId to);

  const Topology& topology_;
  const SwitchSettings& switches_;
  const std::array<uint32_t, 2> ip_bytes_;  // the least and the most
  Rate fastest_nic_{0};
  bool are_links_alike_ = true;
  std::vector<std::vector<LinkId>> exits_;  // by rack: its links to other switches
  std::vector<Toward> toward_;              // by rack
  PathKinds kinds_;
  MaxFlow max_flow_;
};

}  // namespace slowlight
