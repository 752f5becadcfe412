// Turns and the watchdog, by counted instructions.
//
// Translated code stops after every *slice* of instructions, which an address space counts straight through
// calls and turns. Nearly always the clock has moved since the last such stop, and the thread just goes on.
// Otherwise the thread is computing, or waiting without a call, and these rules apply:
//
//   - If its registers are what they were at an earlier stop, it is watched. See spin_watch.hpp. So it is
//     whenever the length of that computation has doubled, and then for longer, so that no round is too long.
//   - After kTurnSlices, it lets any other runnable thread go first. See sched/computing.hpp. In a
//     rebuilt program's replay it does so only where the original did: see replay/recorded_turns.hpp.
//   - After host.watchdog, at kInstructionsPerNs, the run fails. Other threads' instructions do not count,
//     nor do those that are skipped.
//
// All of that follows from the program alone, so it is the same on every machine.
#pragma once

#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

inline constexpr int64_t kSliceInstructions = 1 << 16;
inline constexpr uint64_t kTurnSlices = 64;  // about half a millisecond of a real CPU

// What a current CPU does at its best, so that the watchdog seldom comes sooner than by a clock.
inline constexpr uint64_t kInstructionsPerNs = 10;

// What the watchdog adds for each emulated instruction. Or an endless loop of those would take hours to end.
// Estimates are plain computation, and count as one.
inline constexpr uint64_t kEmulationInstructions = 256;

struct AfterSlice {
  enum Action : uint8_t { kGoOn, kWatch, kYield } action = kGoOn;
  uint64_t steps = 0;  // of the watch
};

AfterSlice end_slice(Thread& thread);

// A loop that doubles its work until that takes some time meets the watchdog, unless its count overflows
// first. It then only reads the clock, for ever. If a rehearsal has shown that it is still in
// that loop, this fails the run once that has lasted so long.
void fail_if_timing_in_vain(const Thread& thread, Duration patience);

// Until the running thread lets a rival go first.
int64_t instructions_left_in_turn();

// Fewer than those, of a loop that is proven to go round so often.
void skip_instructions(Thread& thread, int64_t instructions);

// Leaves the count at its place in a slice, with no stop for those that have ended.
void count_instructions(int64_t instructions);

}  // namespace slowlight::runtime
