// Runs the worker's translations of one address space's code. See contract/translation.hpp.
//
// Running does not return. When the thread stops, its registers are exactly the guest's, and the executor
// says why by calling one of these at the top of the thread's runtime stack:
//
//   a system call                    slowlight_handle_syscall   sched/calls.hpp
//   an instruction that we emulate   emulate, pause_in_loop     trap/emulation.hpp, sched/calls.hpp
//   a fault                          raise_fault                trap/traps.hpp
//   nothing but the budget           return_to_guest            sched/calls.hpp
//
// A stop that only the state of the cache has caused ends in go_on(). Any other may end in return_to_guest(),
// where turns end and signals arrive.
#pragma once

#include <signal.h>
#include <ucontext.h>

#include "runtime/kernel.hpp"

namespace slowlight::runtime {

class LoopProof;
class PollSkipper;
class SpinWatch;

// Bits of a page fault's error code.
inline constexpr uint32_t kWriteFault = 2, kFetchFault = 16;

struct Fault {
  int signal;
  int code;
  void* address;
  uint32_t trap, error;  // the CPU's
};

class Executor {
 public:
  ~Executor();

  // Continues the guest from the thread's registers. Abandons the runtime stack.
  [[noreturn]] void run(Thread& thread);

  // Likewise, but it interrupts no observer.
  [[noreturn]] void go_on(Thread& thread);

  // Translated code has jumped to State::on_stop.
  [[noreturn]] void handle_stop(Thread& thread);

  // Before any of its code is unmapped or protected anew.
  void forget_proofs();

  // ---- Real signals. These run within on_trap, and so must not wait.

  // True if the signal was the executor's own doing, and the code can go on from `registers`.
  static bool absorb_signal(int signal, const siginfo_t& info, greg_t* registers);

  // Guest code has faulted. Changes `registers` so that the thread stops once the kernel's frame is gone.
  static void stop_at_fault(const Fault& fault, greg_t* registers);

 private:
  [[noreturn]] void after_instruction(Thread& thread, bool ends_slice);
  [[noreturn]] void stop_amid_copy(Thread& thread);
  [[noreturn]] void handle_fault(Thread& thread);
  auto observers_of(Thread& thread) const;
  void try_step(Thread& thread);
  void carry_out(Thread& thread, void (*instruction)(Thread&));
  void consider_skipping(Thread& thread, const void* polled_queue);
  void begin_watch(uint64_t steps, bool is_resumed);
  bool is_watching() const;
  bool is_proving() const;
  LoopProof* proof() const;

  SpinWatch* watch_ = nullptr;
  PollSkipper* skipper_ = nullptr;
};

}  // namespace slowlight::runtime
