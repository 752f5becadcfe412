#include "runtime/exec/slices.hpp"

#include <bit>

#include "runtime/exec/spin_watch.hpp"
#include "runtime/link/link.hpp"
#include "runtime/sched/starving.hpp"

namespace slowlight::runtime {
namespace {

// A watch that proves nothing costs a third of a turn.
constexpr uint32_t kTurnsPerWatch = 16;

// Brent's search for a cycle, with a bound on the distance between marks. True at most once for each mark.
bool has_recurred(Stall& stall, const Registers& registers) {
  constexpr uint64_t kMarkDistanceMax = 1024;
  const uint64_t lot = lot_of(registers);
  const bool recurs = lot == stall.mark;
  if (recurs) stall.mark = 0;
  if (std::has_single_bit(stall.turn_slices) || stall.turn_slices % kMarkDistanceMax == 0) stall.mark = lot;
  return recurs;
}

[[noreturn]] void fail_as_overdue(Thread& thread) {
  gregset_t registers{};
  thread.registers.store(registers);
  link::port().overdue = true;
  link::fail({}, registers);
}

}  // namespace

void count_instructions(int64_t instructions) {
  int64_t& count = translation::state().count;
  count = (count + kSliceInstructions + instructions) % kSliceInstructions - kSliceInstructions;
}

AfterSlice end_slice(Thread& thread) {
  const uint64_t slices = 1 + translation::state().count / kSliceInstructions;  // more after a long copy
  count_instructions(0);
  Host& host = this_host();
  Stall& stall = host.stall;
  ++host.port->slices;
  if (stall.time != now()) stall = {now()};
  if (std::exchange(stall.turn, host.core.turns()) != host.core.turns()) stall.turn_slices = 0;
  const bool has_stalled = std::exchange(thread.stalled_at, now()) == now();
  thread.stalled_instructions = has_stalled ? thread.stalled_instructions + slices * kSliceInstructions
                                            : (slices - 1) * kSliceInstructions;
  const uint64_t stalled_ns = thread.stalled_instructions / kInstructionsPerNs;
  if (has_stalled && (stalled_ns > static_cast<uint64_t>(to_ns(host.port->config.watchdog)) ||
                      now() >= host.port->in_vain_from))
    fail_as_overdue(thread);
  const bool recurs = has_recurred(stall, thread.registers);
  const bool has_rival = !host.core.runnable.empty();
  if (++stall.turn_slices > kTurnSlices && has_rival && !is_in_restartable_sequence(thread))
    return AfterSlice::kYield;
  // A long round may not recur within a turn, and would then hold the clock as if it computed.
  const bool is_suspect =
      stall.turn_slices == kTurnSlices && has_rival && thread.long_turns++ % kTurnsPerWatch == 0;
  return recurs || is_suspect ? AfterSlice::kWatch : AfterSlice::kGoOn;
}

}  // namespace slowlight::runtime
