// A thread that waits by `while (!flag);` makes no call, so time would stand still for ever.
//
// Now and then (slices.hpp) a thread that has long made none is followed by single steps. If its registers
// and its memory come back to what they were, that proves that it would go round for ever. It then waits
// (sched/spinning.hpp), at a point of its round that the virtual time chooses: a fixed one might lie under a
// lock. A loop that counts or draws random numbers is not proven, nor is one that nothing could end.
#pragma once

#include <array>
#include <optional>

#include "runtime/cpu/registers.hpp"
#include "runtime/exec/observers.hpp"
#include "runtime/sched/spinning.hpp"

namespace slowlight::runtime {

// No other thread may run between its steps.
class SpinWatch {
 public:
  // Enough for a round of 512 instructions.
  static constexpr uint64_t kStepsMin = 1024;

  // The running thread is about to go on. The watch gives up unless it has closed a round after so many
  // steps, or after twice the thread's last round.
  void begin(uint64_t steps);

  // As an Observer.
  bool is_on() const { return is_on_; }
  bool before_step(Thread& thread, const NextStep& step);
  void after_step(Thread& thread);
  void interrupt() { is_on_ = false; }

  bool has_proven = false;  // at the last step. Clear it, and call yield_in_spin.

 private:
  struct State {
    uint64_t changes;  // a hash of how memory differs from what it was when the watch began
    std::array<uint64_t, sizeof(Registers) / sizeof(uint64_t)> registers;

    bool operator==(const State&) const = default;
  };

  struct Written {
    contract::Region place;
    uint64_t hash;  // before the step
  };

  void will_touch(contract::Region place, bool writes);
  void search(const Registers& registers);

  bool is_on_ = false;
  uint64_t work_left_ = 0;  // in steps
  uint64_t changes_ = 0;
  Written written_[16]{};  // by the present step, perhaps
  size_t written_count_ = 0;

  // Brent's search for a cycle. Steps count from the mark.
  std::optional<State> mark_;
  uint64_t vectors_at_mark_ = 0;
  uint64_t steps_ = 0, steps_to_next_mark_ = 0;
  uint64_t point_ = 0, lot_of_point_ = 0;  // the step with the least lot, of those at which it may pause
  bool is_closed_ = false;                 // the round has come back to the mark
};

// Drawn from the time and the registers, but for the flags, which CPUs set differently.
uint64_t lot_of(Registers registers);

// The running thread's. The first is of the pages that are there: a mask may keep an access from others.
uint64_t hash_at(contract::Region place);
uint64_t hash_of_resident_state();

}  // namespace slowlight::runtime
