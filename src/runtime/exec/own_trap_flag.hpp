// A trap flag that the program has set itself. Translated code never runs with the real one, so the thread
// goes by single steps, and the flag is added wherever the program could see it.
#pragma once

#include "contract/effect.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime::own_trap_flag {

inline void before_step(Thread& thread, const Effect& effect) {
  auto& steps = thread.steps;
  steps.traps = steps.for_program;
  if (!steps.traps) return;
  steps.pushes_flags = effect.pushes_flags;
  steps.pops_flags = effect.pops_flags;
  if (effect.kind != Effect::Kind::kCall) return;
  // A call does not trap, but must come back to the executor.
  thread.attention = true;
  this_host().repeats.forget();
}

// The flags that it has just popped have it.
inline void note_popped(Thread& thread) {
  thread.steps.for_program = true;
  thread.steps.pops_flags = false;
}

inline bool traps_after_step(Thread& thread) {
  auto& steps = thread.steps;
  if (!std::exchange(steps.traps, false)) return false;
  if (steps.pushes_flags) *reinterpret_cast<uint16_t*>(thread.registers.rsp) |= kTrapFlag;
  if (steps.pops_flags) steps.for_program = false;
  return true;
}

}  // namespace slowlight::runtime::own_trap_flag
