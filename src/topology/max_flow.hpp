// The most that can flow from one switch to another, by augmenting paths. It explores the network only as far
// as it must, so it costs a few paths when a few paths carry enough.
#pragma once

#include <functional>
#include <optional>

#include "topology/topology.hpp"

namespace slowlight {

class MaxFlow {
 public:
  struct Exits {
    std::span<const LinkId> links;  // that the flow may take; they last until the next call
    uint64_t rate_max;              // through the switch, in bits a second
  };
  using ExitsOf = std::function<Exits(NodeId)>;

  explicit MaxFlow(const Topology& topology) : topology_(topology) {}

  // No more than `enough`.
  Rate between(NodeId from, NodeId to, Rate enough, const ExitsOf& exits_of);

  // What paths of one latency add to the most that all quicker ones carry. By any time, the bytes that can
  // have come are those of these steps, each from its latency on (Ford and Fulkerson's flows over time).
  struct Step {
    Duration latency;
    Rate rate;
  };
  using LatencyOf = std::function<Duration(const Link&)>;

  using Estimate = std::function<Duration(NodeId)>;

  // Ascending, until they carry `enough`. Given the least latency from each switch to the last, it explores
  // less.
  std::vector<Step> by_latency(NodeId from, NodeId to, Rate enough, const ExitsOf& exits_of,
                               const LatencyOf& latency_of, Estimate estimate = {});

 private:
  // A switch is two vertices, an even one and the next, with its `rate_max` between them.
  struct Vertex {
    uint32_t last_arc = kNowhere;
    uint32_t reached_by = kNowhere;
    uint32_t search = 0;  // the last that reached it
    NodeId node = 0;
    bool is_explored = true;
    Duration least_left{};  // no way to the sink that has room is quicker
    Duration reached{};     // from the source, in `search`
  };
  struct Arc {
    uint32_t to;
    uint32_t previous;  // of the same vertex
    uint64_t room;
    const Link* link;  // null inside a switch
  };

  uint32_t vertex_of(NodeId node);
  void add_arc(uint32_t from, uint32_t to, uint64_t capacity, const Link* link = nullptr);
  void explore(uint32_t vertex, const ExitsOf& exits_of);
  bool find_path(uint32_t search, const ExitsOf& exits_of);
  std::optional<Duration> find_quickest_path(uint32_t search, const ExitsOf& exits_of,
                                             const LatencyOf& latency_of);
  void begin(NodeId from, NodeId to, Estimate estimate = {});
  uint64_t fill_path(uint64_t most);

  const Topology& topology_;
  Estimate estimate_;
  std::vector<uint32_t> vertex_by_switch_;
  std::vector<Vertex> vertices_;
  std::vector<Arc> arcs_;  // each even one is followed by its reverse
  std::vector<uint32_t> waiting_;
};

}  // namespace slowlight
