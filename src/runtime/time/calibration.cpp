#include "runtime/time/calibration.hpp"

#include "contract/translation.hpp"
#include "runtime/exec/slices.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/sched/polling.hpp"
#include "runtime/sched/start_up.hpp"

namespace slowlight::runtime {

// Only differences mean anything, and only while nothing is skipped.
static int64_t instructions_so_far() {
  return static_cast<int64_t>(this_host().port->slices) * kSliceInstructions + translation::state().count;
}

CalibrationWatch::Length CalibrationWatch::computed_since_pair(const Thread& thread, VirtualTime time,
                                                               bool is_near) const {
  constexpr int64_t kBriefInstructionsMin = 4096;  // more than a round of any loop that is skipped
  if (thread.stalled_instructions >= kSliceInstructions && thread.stalled_at >= pair_.end &&
      thread.stalled_at <= time)
    return thread.stalled_instructions >= 16 * kSliceInstructions ? Length::kLong : Length::kSlice;
  const bool is_brief = is_near && !this_host().is_counted &&
                        instructions_so_far() - pair_.instructions >= kBriefInstructionsMin;
  return is_brief ? Length::kBrief : Length::kNone;
}

void CalibrationWatch::check_rate(const Pair& closing, Duration cost) const {
  constexpr int64_t kPrecision = 1000;  // a rate may be off by one part in so many, as on a real machine
  // Nobody times a short computation with calls amid the reads. UCX's ids and Open MPI's event loop look so.
  const bool is_timed =
      computed_ == Length::kLong || (computed_ == Length::kSlice && std::max(pair_.gap, closing.gap) <= cost);
  if (!pair_.is_suspected || !is_timed) return;
  const Duration error = std::chrono::abs(closing.distance - pair_.distance) + (pair_.is_coarse ? 1us : 0us);
  if (closing.end - pair_.end >= kPrecision * error) return;
  fail_host(
      "a thread timed a computation by both rdtsc and a clock. Computation takes no time, so it would "
      "find a wrong rate of rdtsc, and report wrong times. Set host.cpu: counted");
}

[[gnu::noinline]] Duration CalibrationWatch::follow(const Thread& thread, Read before, VirtualTime time) {
  const bool is_counter = last_ == Read::kCounter;
  if (is_counter && instruction_ == 0 && is_in_loader(thread)) {
    last_ = Read::kNone;
    return {};
  }
  const Duration cost = std::max(this_host().port->config.call_cost, kFruitlessCostMin);
  const Duration gap = calls_ == 0 && this_host().is_counted ? cost : time - last_at_;
  const bool is_near = before != Read::kNone && gap <= (kCallsInPairMax + 1) * cost;
  const bool is_pair = is_near && (before == Read::kCounter) != is_counter;
  const Length computed =
      stage_ == Stage::kPaired ? computed_since_pair(thread, time, is_near) : Length::kNone;
  const bool closes = stage_ == Stage::kComputed && is_pair;
  if (computed != Length::kNone) {
    computed_ = computed;
    keeps_distance_ = is_near && !pair_.is_of_three && !pair_.is_coarse && !this_host().is_counted;
  }
  if (is_counter) {
    instruction_ = thread.registers.rip;
    // The clock's read has just been made, or is to come as far from this one as in the first pair.
    const VirtualTime clock_at = closes ? last_at_ : time + pair_.gap;
    const bool is_moved = keeps_distance_ && (closes || computed != Length::kNone);
    counter_shown_ = is_moved ? clock_at + pair_.distance : time;
    if (Host& host = this_host(); !host.is_counted)
      host.counter_shown = counter_shown_ = std::max(counter_shown_, host.counter_shown);
  }
  if (computed != Length::kNone) {
    stage_ = Stage::kComputed;
  } else if (is_pair) {
    const Pair pair{.end = time,
                    .gap = gap,
                    .distance = counter_shown_ - (is_counter ? last_at_ : time),
                    .instructions = this_host().is_counted ? 0 : instructions_so_far(),
                    .is_coarse = before == Read::kTimeOfDay || last_ == Read::kTimeOfDay,
                    .is_of_three = stage_ == Stage::kPaired,
                    .is_suspected = thread.process->space->paired_reads.count(instruction_)};
    if (closes) check_rate(pair, cost);
    pair_ = pair;
    stage_ = Stage::kPaired;
  } else {
    stage_ = Stage::kNone;
  }
  return is_counter ? counter_shown_ - time : Duration{};
}

}  // namespace slowlight::runtime
