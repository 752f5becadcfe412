// All that belongs to one window of a partition, from its opening to the end of its round.
#pragma once

#include "sync/window/synchronizer.hpp"
#include "transport/carrier.hpp"

namespace slowlight {

struct RunningWindow : window::Window {
  transport::WallClock::time_point opened_at;
  transport::WallClock::duration held_time{};     // before that, by the lease or by a full connection
  transport::WallClock::time_point computed_at;   // when the engine had done all that peers wait for
  transport::WallClock::duration overlap_time{};  // for which it went on during the round
  VirtualTime earliest_imported = kNever;         // of the packets that the engine took from peers in it
  window::Share own;                              // what this partition tells the others
  window::Share total;                            // of all partitions

  auto compute_time() const { return computed_at - opened_at + overlap_time; }
};

}  // namespace slowlight
