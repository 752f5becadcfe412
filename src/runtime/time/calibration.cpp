#include "runtime/time/calibration.hpp"

#include "runtime/exec/slices.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/sched/polling.hpp"

namespace slowlight::runtime {

[[gnu::noinline]] void CalibrationWatch::follow(const Thread& thread, Read before, VirtualTime time) {
  constexpr int64_t kPrecision = 1000;  // a rate may be off by one part in so many, as on a real machine
  if (last_ == Read::kCounter) instruction_ = thread.registers.rip;
  const Duration cost = std::max(this_host().port->config.call_cost, kFruitlessCostMin);
  const Duration gap = calls_ == 0 ? cost : time - last_at_;
  const bool is_pair = before != Read::kNone && (before == Read::kCounter) != (last_ == Read::kCounter) &&
                       gap <= (kCallsInPairMax + 1) * cost;
  const bool has_stalled = thread.stalled_instructions >= kSliceInstructions &&
                           thread.stalled_at >= paired_at_ && thread.stalled_at <= time;
  if (has_pair_ && !has_computed_ && has_stalled) {
    has_computed_ = true;
    was_long_ = thread.stalled_instructions >= 16 * kSliceInstructions;
    return;
  }
  // Nobody times a short computation with calls amid the reads. UCX's ids and Open MPI's event loop look so.
  if (std::exchange(has_computed_, false) && is_pair && (was_long_ || std::max(gap_, gap) <= cost)) {
    const bool is_nested = (first_ == Read::kCounter) == (last_ == Read::kCounter);
    Duration error = is_nested ? gap_ + gap : std::chrono::abs(gap_ - gap);
    if (first_ == Read::kTimeOfDay || second_ == Read::kTimeOfDay) error += 1us;
    if (time - paired_at_ < kPrecision * error) {
      fail_host(
          "a thread timed a computation by both rdtsc and a clock. Computation takes no time, so it would "
          "find a wrong rate of rdtsc, and report wrong times. Set host.cpu: counted");
    }
  }
  has_pair_ = is_pair && thread.process->space->paired_reads.count(instruction_);
  first_ = before;
  second_ = last_;
  paired_at_ = time;
  gap_ = gap;
}

}  // namespace slowlight::runtime
