// What the flows of one host wait for, as its runtime is given it (contract/wait_resolver.hpp).
//
// A node is *ready* once enough of what it awaits is over, or at `earliest_ns` if it awaits nothing. It then
// begins at once or, if it has a processor, when that is free: a processor takes one node at a time,
// whichever was ready first; among equals one without a delay, and then the one that was added first. It is
// *over* `delay_ns` after it began, and not before `earliest_ns`. Times are on the host's CLOCK_MONOTONIC.
#pragma once

#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "contract/waits.hpp"
#include "traffic/flow.hpp"

namespace slowlight {

class WaitGraph {
 public:
  using NodeId = uint32_t;  // from 0, in the order of adding
  using Role = contract::WaitRole;
  static constexpr uint32_t kNoProcessor = contract::waits::kNoProcessor;

  struct Node {
    Role role = Role::kStep;
    uint32_t id = 0;   // of a flow, or any number for a mark
    FlowClass kind{};  // of a flow
    int64_t earliest_ns = 0;
    int64_t delay_ns = 0;
    uint32_t processor = kNoProcessor;  // any number that tells it from the host's others
    uint32_t enough = 0;                // if not zero, so many will do. It may then await only flows.
  };

  struct Term {
    enum class Kind : uint8_t {
      kFlowDone,  // as this host reports it
      kNodeOver,
      kNodeBegun,
    };

    Kind kind{};
    uint32_t id = 0;       // of the flow, or of the node
    int64_t delay_ns = 0;  // it counts so much later
  };

  NodeId add(const Node& node, std::span<const Term> awaited);

  // A program, by its place among the host's, that is told of all flows but those of the classes `left_out`.
  void add_player(uint32_t program, std::vector<bool> left_out);

  // The content of kWaitsPath.
  Bytes pack() const;

 private:
  struct Edge {
    Term from;
    NodeId to = 0;
  };

  uint32_t add_audience(FlowClass kind, std::vector<uint32_t>& audiences) const;
  std::vector<contract::waits::Shape> shapes_of_nodes(std::vector<uint32_t>& audiences) const;
  std::vector<Edge> plain_edges(std::vector<contract::waits::Shape>& shapes) const;

  std::vector<Node> nodes_;
  std::vector<Edge> edges_;
  std::vector<std::pair<uint32_t, std::vector<bool>>> players_;
};

}  // namespace slowlight
