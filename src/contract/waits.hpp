// The waits that a host resolves, and the record of what it has released. Usable without libc.
#pragma once

#include <compare>
#include <cstdint>

namespace slowlight::contract {

// What follows when a node of the graph is over (traffic/wait_graph.hpp).
enum class WaitRole : uint32_t {
  kStep,  // nothing but what awaits it
  kFlow,  // that is its flow's start, which is recorded and given to the player
  kMark,  // that time is recorded, and the run does not end by itself before it
};

// One for each flow and mark, among a segment's measurements. It is made once the time is certain, which may
// be long before that comes.
struct Release {
  using Plain = void;
  static constexpr const char* kKind = "releases";

  uint32_t id;
  WaitRole role;
  int64_t time_ns;  // from the run's beginning

  // The flow whose report ended the wait, along the terms that came last and through a busy processor's
  // occupant; and how long before `time_ns` that was done. With kNone, the time since an `earliest_ns`.
  static constexpr uint32_t kNone = UINT32_MAX;
  uint32_t after;
  uint32_t host;
  int64_t delay_ns;
};

// Follows the name of a program.
inline constexpr const char* kIgnoredStartsComplaint =
    "never read $SLOWLIGHT_STARTS, though some of its flows wait for others. Report each flow at both "
    "ends, and begin one that has no start_ns when that file says so: see docs/own-transport.md";

// The file at kWaitsPath. Edges lead from what is awaited to what awaits it, so a host reads only the parts
// that it has come to. Nodes that differ in nothing but their flow share a shape, as a collective's do.
namespace waits {

inline constexpr uint32_t kNoProcessor = UINT32_MAX;

struct Shape {
  int64_t earliest_ns, delay_ns;
  WaitRole role;
  uint32_t processor;  // from 0 up
  uint32_t terms, needed;
  uint32_t audience;  // of a flow: where the programs that are told of it begin in `audiences`
  uint32_t is_begin_awaited;

  auto operator<=>(const Shape&) const = default;
};

// Its edges end where the next one's begin. So each table of these has a last entry that is only for that.
struct Source {
  uint32_t id;
  uint32_t first_edge;
};

struct Node : Source {
  uint32_t shape;
};

struct Edge {
  uint32_t node : 31;
  uint32_t is_from_begin : 1;
};

template <class Item>
struct Table {
  uint64_t offset, count;
};

struct Header {
  Table<uint32_t> audiences;  // each is a count, and then so many programs
  Table<uint32_t> roots;      // the nodes that await nothing
  Table<Shape> shapes;
  Table<Source> flows;  // those that are awaited, ascending
  Table<Node> nodes;
  Table<Edge> edges;
};

}  // namespace waits
}  // namespace slowlight::contract
