#include "runtime/exec/slices.hpp"

#include <bit>

#include "runtime/debug/report.hpp"
#include "runtime/exec/rehearsal.hpp"
#include "runtime/exec/spin_watch.hpp"
#include "runtime/link/link.hpp"
#include "runtime/sched/computing.hpp"

namespace slowlight::runtime {
namespace {

// A watch that proves nothing costs a third of a turn.
constexpr uint32_t kTurnsPerWatch = 16;

// A step takes as long as a few hundred instructions, so long watches add about a tenth to a computation.
constexpr uint64_t kInstructionsPerStep = 4096;

// A count of 32 bits that doubles has a loop make this many instructions, at least, before it overflows.
constexpr uint64_t kInstructionsToOverflow = 1 << 30;
constexpr uint32_t kGrowthsMin = 4;

bool has_overflowed(const Thread& thread) {
  return thread.timed.growths >= kGrowthsMin && thread.timed.instructions >= kInstructionsToOverflow;
}

void note_end_of_computation(Thread& thread) {
  const uint64_t made = thread.stalled_instructions + std::exchange(thread.skipped_instructions, 0);
  if (made == 0) return;
  const bool has_grown = made >= thread.timed.instructions * 3 / 2;
  if (!has_overflowed(thread)) thread.timed = {has_grown ? thread.timed.growths + 1 : 0, made, now()};
  if (!has_overflowed(thread)) return;
  Rehearsal::ask(
      thread, Rehearsal::Question::kTimesItself,
      [](Thread& asked, const Rehearsal::Answer& answer) { asked.timed.is_in_vain = answer.is_yes; });
}

VirtualTime start_of_oldest_computation(const Thread& running) {
  VirtualTime start = running.computing_since;
  for (const Thread& other : this_core().runnable) {
    if (other.stalled_at == kNever) start = std::min(start, other.computing_since);
  }
  return start;
}

// Brent's search for a cycle, with a bound on the distance between marks. True at most once for each mark.
bool has_recurred(Stall& stall, const Registers& registers) {
  constexpr uint64_t kMarkDistanceMax = 1024;
  const uint64_t lot = lot_of(registers);
  const bool recurs = lot == stall.mark;
  if (recurs) stall.mark = 0;
  if (std::has_single_bit(stall.turn_slices) || stall.turn_slices % kMarkDistanceMax == 0) stall.mark = lot;
  return recurs;
}

// A rebuilt program may also have a new wait, so a replay extends no turn for ever.
bool ends_long_turn(Stall& stall) {
  constexpr uint64_t kSilentSlicesMax = 2 * kTurnSlices, kExtendedSlicesMax = 4096 * kTurnSlices;
  if (!stall.is_extended && this_host().port->config.reports_turns)
    stall.is_extended = debug::report(DebugEvent::Kind::kLongTurn);
  if (stall.is_extended && ++stall.silent_slices <= kSilentSlicesMax &&
      stall.turn_slices <= kExtendedSlicesMax)
    return false;
  stall.is_extended = false;
  return true;
}

[[noreturn]] void fail_as_overdue(Thread& thread) {
  gregset_t registers{};
  thread.registers.store(registers);
  link::port().overdue = true;
  link::fail({}, registers);
}

}  // namespace

void fail_if_timing_in_vain(const Thread& thread, Duration patience) {
  if (!has_overflowed(thread) || !thread.timed.is_in_vain || now() - thread.timed.end < patience) return;
  fail_host(
      "a thread timed ever longer computations, and has done nothing since but read the clock. Computation "
      "takes no time, so a loop that waits for its own work to take some never ends. Set host.cpu: counted");
}

void count_instructions(int64_t instructions) {
  int64_t& count = translation::state().count;
  count = (count + kSliceInstructions + instructions) % kSliceInstructions - kSliceInstructions;
}

int64_t instructions_left_in_turn() {
  const auto whole_slices = static_cast<int64_t>(kTurnSlices - this_host().stall.turn_slices);
  return whole_slices * kSliceInstructions - translation::state().count;
}

void skip_instructions(Thread& thread, int64_t instructions) {
  const int64_t slices =
      (translation::state().count + kSliceInstructions + instructions) / kSliceInstructions;
  count_instructions(instructions);
  this_host().stall.turn_slices += slices;
  thread.skipped_instructions += slices * kSliceInstructions;
}

AfterSlice end_slice(Thread& thread) {
  const uint64_t slices = 1 + translation::state().count / kSliceInstructions;  // more after a long copy
  count_instructions(0);
  Host& host = this_host();
  Stall& stall = host.stall;
  ++host.port->slices;
  note_slice_beside_computing();
  if (stall.time != now()) stall = {now()};
  if (std::exchange(stall.turn, host.core.turns()) != host.core.turns())
    stall = {now(), stall.turn, stall.mark};
  const bool has_stalled = std::exchange(thread.stalled_at, now()) == now();
  if (!has_stalled) {
    note_end_of_computation(thread);
    fail_if_timing_in_vain(thread, 1s);
    thread.next_long_watch = 2 * SpinWatch::kStepsMin * kInstructionsPerStep;
    thread.computing_since = now();
  }
  if (host.cores) host.port->computing_since = start_of_oldest_computation(thread);
  thread.stalled_instructions = has_stalled ? thread.stalled_instructions + slices * kSliceInstructions
                                            : (slices - 1) * kSliceInstructions;
  const uint64_t stalled_ns = thread.stalled_instructions / kInstructionsPerNs;
  if (has_stalled && (stalled_ns > static_cast<uint64_t>(to_ns(host.port->config.watchdog)) ||
                      now() >= host.port->in_vain_from))
    fail_as_overdue(thread);
  const bool recurs = has_recurred(stall, thread.registers);
  const bool has_rival = !host.core.runnable.empty();
  if (++stall.turn_slices > kTurnSlices && has_rival && !is_in_restartable_sequence(thread) &&
      ends_long_turn(stall))
    return {AfterSlice::kYield};
  if (thread.stalled_instructions >= thread.next_long_watch) {
    thread.next_long_watch = 2 * thread.stalled_instructions;
    return {AfterSlice::kWatch,
            std::max(thread.stalled_instructions / kInstructionsPerStep, SpinWatch::kStepsMin)};
  }
  // A long round may not recur within a turn, and would then hold the clock as if it computed.
  const bool is_suspect =
      stall.turn_slices == kTurnSlices && has_rival && thread.long_turns++ % kTurnsPerWatch == 0;
  return {recurs || is_suspect ? AfterSlice::kWatch : AfterSlice::kGoOn, SpinWatch::kStepsMin};
}

}  // namespace slowlight::runtime
