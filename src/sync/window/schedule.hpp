// Who tells whom, and in which order, so that every partition hears from every other in one exchange.
//
// Hops are dear between machines and messages are dear on one, so no shape wins everywhere:
//
//   all to all   1 hop     N - 1 messages from each partition
//   grid         2 hops    along the row and then along the column: about 2 sqrt(N) from each
//   ring         log N     to the next few around a ring, in ever longer strides: 2 or 3 log N from each
//   star         2 hops    N at the centre, 1 elsewhere
//   tree         3 or 5    up to a few leaders, all to all among them, and down again: about 2 from each
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.hpp"

namespace slowlight::window {

struct Shape {
  enum class Kind : uint8_t { kAllToAll, kGrid, kRing, kStar, kTree };
  Kind kind = Kind::kAllToAll;
  uint32_t width = 0;  // the length of a grid's rows, a ring's radix, or a tree's fan-in; at least 2

  std::string name() const;
  bool operator==(const Shape&) const = default;
};

// One partition's part in an exchange. All partitions have the same number of steps.
struct Schedule {
  // A message, and the partitions whose news it carries on: first, first + stride... below `end`, which
  // wraps around at the number of partitions.
  struct Send {
    PartitionId peer = 0;
    uint32_t first = 0, end = 0, stride = 1;
  };
  // Send to these, then hear from those, then go on.
  struct Step {
    std::vector<Send> to;
    std::vector<PartitionId> from;
  };

  std::vector<Step> steps;
  uint32_t funnel = 1;  // the most partitions whose relayed frames all pass through one

  bool sends_to(PartitionId peer) const;

  // By destination: the peer whose message carries its news on.
  std::vector<PartitionId> next_hops(uint32_t partitions) const;

  // Everyone that it sends to or hears from, ascending.
  std::vector<PartitionId> peers() const;
};

Schedule make_schedule(Shape shape, PartitionId self, uint32_t partitions);

// Up to this many partitions, connecting every pair costs little, and all to all may win.
inline constexpr uint32_t kFullMeshUpTo = 64;

// The shapes worth timing, the ring before those that need more connections. If not zero, `row_hint` is a row
// length at which rows and columns are the peers that get packets anyway.
std::vector<Shape> candidate_shapes(uint32_t partitions, uint32_t row_hint);

// The candidate that is most like the named shape, which may have been for another number of partitions.
std::optional<Shape> nearest_shape(std::span<const Shape> candidates, std::string_view name);

// The candidate for more than kFullMeshUpTo partitions on one machine, where hops cost little and the total
// of messages counts. Timing the others there costs more than it can gain (journal/a-thousand-workers.md).
Shape shape_for_one_machine(uint32_t partitions);

}  // namespace slowlight::window
