// Divides each work unit's time into steps, so that units run large batches but never all wait at once.
//
// No host can run further at once than the shortest delay from a host to a host. That is the hosts' step, and
// a switch's steps are shifted by its distance from the hosts.
//
// A rack unit's step is as long as the shortest path from one such unit to another: usually two host-to-host
// delays. If all their steps ended together, each unit would then wait for all the others. So the two halves
// of the pods are half a step apart, which the longer path between them allows, and threads run one half
// while the other waits for its last racks and its switches. Those switches take half steps.
#pragma once

#include <vector>

#include "engine/grouping.hpp"

namespace slowlight {

class Steps {
 public:
  explicit Steps(const Grouping& grouping);

  // Makes the hosts' steps, or their halves, end at `end`. No step is then split by the end of a window.
  void end_at(VirtualTime end) { origin_ = end_ = end; }

  // Moves the window's end, and keeps the steps.
  void extend(VirtualTime end) { end_ = end; }

  // The least horizon for which a unit is worth running, whose earliest work is `due`.
  VirtualTime goal(UnitId unit, VirtualTime due) const;

  // Where it should stop even if it could go on; or kNever.
  VirtualTime stop(UnitId unit, VirtualTime due) const;

  // Of switches, and between the halves of the pods. Grouping::kUnreachable if no host can reach a host here.
  Duration short_step() const { return short_step_; }

  // About how far hosts may lag before those of other pods wait for them.
  Duration slack() const {
    return has_halves_ ? short_step_ : 3 * std::min(short_step_, Grouping::kUnreachable / 3);
  }

 private:
  struct Step {
    Duration length{};
    Duration shift{};
    Duration move_min = Grouping::kUnreachable;  // a move that is worth making even within a step
    bool stops = false;
  };

  std::vector<Step> by_unit_;
  Duration short_step_{};
  bool has_halves_ = false;
  VirtualTime origin_;
  VirtualTime end_;
};

}  // namespace slowlight
