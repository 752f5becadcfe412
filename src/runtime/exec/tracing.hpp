// Steps for a debugger, or for a trap flag that the program has set itself. Translated code never runs with
// the real one, so the flag is added wherever the program could see it.
#pragma once

#include "runtime/exec/observers.hpp"

namespace slowlight::runtime {

// One thread's part.
struct Tracing {
  bool is_on() const { return for_debugger || for_program; }
  bool before_step(Thread& thread, const NextStep& step);
  void after_step(Thread&) {}  // it traps only once the thread has paid or yielded: see stop_if_traced
  void interrupt() { traps = false; }

  bool for_debugger = false;
  bool for_program = false;                       // its own trap flag, which its registers lack
  bool traps = false;                             // that was set as the present step began
  bool pushes_flags = false, pops_flags = false;  // that step does
};

}  // namespace slowlight::runtime
