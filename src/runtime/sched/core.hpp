// A host's clock, and the threads that wait to act. scheduler.hpp and cores.hpp have the rules.
#pragma once

#include <cstdint>

#include "base/time.hpp"
#include "freestanding/list.hpp"

namespace slowlight::runtime {

struct Thread;
struct RunQueueTag;

class Core {
 public:
  // The clock lies where the worker and the host's devices can read it.
  explicit Core(VirtualTime& clock) : clock_(clock) {}

  VirtualTime now() const { return clock_; }
  void advance_to(VirtualTime time) { clock_ = time; }

  void begin_turn() {
    turn_start_ = clock_;
    ++turns_;
  }
  void leave_out_of_turn(Duration time) {
    turn_start_ += time;
    idle_time += time;
  }
  Duration turn_so_far() const { return clock_ - turn_start_; }
  uint64_t turns() const { return turns_; }  // begun so far

  List<Thread, RunQueueTag> runnable;
  Duration idle_time{};  // since time zero

 private:
  VirtualTime& clock_;
  VirtualTime turn_start_;
  uint64_t turns_ = 0;
};

}  // namespace slowlight::runtime
