#include "runtime/exec/executor.hpp"

#include "contract/translation_faults.hpp"
#include "runtime/debug/report.hpp"
#include "runtime/exec/code_pages.hpp"
#include "runtime/exec/faults.hpp"
#include "runtime/exec/foresight.hpp"
#include "runtime/exec/joint_skipper.hpp"
#include "runtime/exec/noting.hpp"
#include "runtime/exec/pieces.hpp"
#include "runtime/exec/poll_skipper.hpp"
#include "runtime/exec/rehearsal.hpp"
#include "runtime/exec/slices.hpp"
#include "runtime/exec/spin_watch.hpp"
#include "runtime/fs/blobs.hpp"
#include "runtime/link/window.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/sched/computing.hpp"
#include "runtime/sched/counting.hpp"
#include "runtime/trap/device_stores.hpp"
#include "runtime/trap/emulation.hpp"
#include "runtime/trap/traps.hpp"

namespace slowlight::runtime {

extern "C" void slowlight_translated_syscall();
extern "C" void slowlight_translated_stop();

namespace {

using translation::Cause, translation::state, translation::Stop;

static_assert(translation::kEnterAtRcx == 0x7000'8000'0000 + 512, "as in entry.S and link/runtime.ld");
[[gnu::section(".data.translation_state"), gnu::used]] constinit translation::State room_for_state{};

// Left by stop_at_fault for handle_fault, with nothing in between.
Fault last_fault;
translation::Fault last_cause;

// While a step makes only a part of a copy.
struct {
  uint64_t rip, repetitions;
  bool ends_if_equal, ends_if_unequal;
} rest_of_copy;

// During a step that borrows the FS base.
std::optional<uint64_t> lent_fs_base;

bool is_amid_copy(const Thread& thread) {
  constexpr uint64_t kZeroFlag = 0x40;
  return rest_of_copy.repetitions != 0 &&
         !(thread.registers.flags & kZeroFlag ? rest_of_copy.ends_if_equal : rest_of_copy.ends_if_unequal);
}

[[noreturn]] void enter_code(Thread& thread, uint64_t entry, const Effect* stepped = nullptr) {
  if (this_host().is_counted && !is_rehearsing(thread)) {
    grant_instructions(thread);
    rest_of_copy = {thread.registers.rip, stepped ? repetitions_beyond_grant(thread, *stepped) : 0};
  }
  if (thread.steps.traps && stepped && stepped->repeats && !stepped->operands[0].is_short &&
      thread.registers.rcx != 0)
    rest_of_copy = {thread.registers.rip, thread.registers.rcx - 1, stepped->ends_if_equal,
                    stepped->ends_if_unequal};
  thread.registers.rcx -= rest_of_copy.repetitions;
  slowlight_resume(thread.registers, entry);
}

// The thread, once it has left translated code, perhaps amid an instruction that has faulted.
Thread& with_count_taken(Thread& thread, bool is_amid = false) {
  if (noting::is_on()) noting::end(thread, is_amid);
  if (const auto base = std::exchange(lent_fs_base, std::nullopt)) asm volatile("wrfsbase %0" : : "r"(*base));
  if (this_host().is_counted && !is_rehearsing(thread)) collect_instructions(thread);
  thread.registers.rcx += std::exchange(rest_of_copy.repetitions, 0);
  return thread;
}

[[noreturn]] void rehearse(Thread& thread, bool gives_up = false);

[[noreturn]] void stop_with(const Fault& fault) {
  if (is_rehearsing(this_thread())) rehearse(this_thread(), true);
  state().count =
      std::min<int64_t>(state().count, INT32_MAX);  // a string instruction may have been cut short
  raise_fault(fault);
  return_to_guest();
}

void stop_if_traced(Thread& thread) {
  Tracing& steps = thread.steps;
  const bool traps = std::exchange(steps.traps, false);
  if (traps && steps.pushes_flags) *reinterpret_cast<uint16_t*>(thread.registers.rsp) |= kTrapFlag;
  if (traps && steps.pops_flags) steps.for_program = false;
  if (traps || steps.for_debugger)
    stop_with({SIGTRAP, TRAP_TRACE, pointer_to(thread.registers.rip), kDebugTrap});
}

pieces::Step fetch_step(uint64_t rip) {
  if (!pieces::is_executable(rip)) stop_with(fault_of_fetch(rip));
  const pieces::Step step = pieces::step_at(rip);
  if (step.length == 0) stop_with(fault_of_fetch(page_floor(rip) + kPageBytes));
  return step;
}

[[noreturn]] void take_step(Thread& thread, const pieces::Step& step) {
  if (step.effect.borrows_fs) [[unlikely]] {
    if (!translation::is_canonical(guest_gs_base())) stop_with(kNotCanonical);
    asm volatile("rdfsbase %0; wrfsbase %1" : "=&r"(lent_fs_base.emplace()) : "r"(guest_gs_base()));
  }
  state().rip = thread.registers.rip;
  state().step = translation::kCacheAddress + step.entry;
  enter_code(thread, translation::kEnterStep, &step.effect);
}

// It is undone, so no observer sees its steps.
void rehearse(Thread& thread, bool gives_up) {
  Rehearsal& rehearsal = *thread.rehearsal;
  if (!rehearsal.has_begun()) rehearsal.begin();
  if (gives_up) rehearsal.give_up();
  while (!rehearsal.is_over()) {
    const pieces::Step step = fetch_step(thread.registers.rip);
    if (rehearsal.before_step(step.effect, thread.registers.rip + step.length)) take_step(thread, step);
  }
  rehearsal.answer();
  current.space->executor().run(thread);
}

// For one that the observers have seen already.
[[noreturn]] void take_step(Thread& thread) { take_step(thread, fetch_step(thread.registers.rip)); }

[[noreturn]] void finish_store_to_device(Thread& thread, const Fault& fault) {
  if (is_rehearsing(thread)) rehearse(thread, true);
  const pieces::Step step = fetch_step(thread.registers.rip);
  if (!store_to_device(fault, step.effect, step.length)) stop_with(fault);
  stop_if_traced(thread);
  return_to_guest();
}

void emulate_instruction(Thread& thread) {
  Emulated instruction;  // a copy, since the cache may be emptied while it waits
  __builtin_memcpy(&instruction, pointer_to(translation::kCacheAddress + state().emulated),
                   sizeof instruction);
  if (instruction.kind < Emulated::Kind::kReciprocal) thread.stalled_instructions += kEmulationInstructions;
  if (current.space->is_ordered() && (instruction.first.is_memory() || instruction.second.is_memory()))
    await_order(thread, true);
  emulate(instruction, thread);
}

// If the instruction beneath a debugger's breakpoint would wait for other threads, it does so before the
// stop. Then nobody runs while the debugger has the breakpoint lifted.
void await_order_at_breakpoint(Thread& thread) {
  const uint64_t place = --thread.registers.rip;
  debug::report(DebugEvent::Kind::kHideBreakpoints);
  const pieces::Step step = pieces::step_at(place);
  debug::report(DebugEvent::Kind::kShowBreakpoints);
  const bool is_int3 = *static_cast<const uint8_t*>(pointer_to(place)) == 0xcc;
  if (is_int3 && await_order(thread, NextStep{step.effect, place + step.length, true})) return_to_guest();
  ++thread.registers.rip;
}

}  // namespace

bool Tracing::before_step(Thread& thread, const NextStep& step) {
  traps = for_program;
  pushes_flags = step.effect.pushes_flags;
  pops_flags = step.effect.pops_flags;
  if (!traps || step.effect.kind != Effect::Kind::kCall) return true;
  thread.attention = true;  // a call does not trap, but must come back here
  this_host().repeats.forget();
  return true;
}

auto Executor::observers_of(Thread& thread) const {
  return Observers(&thread.starving, &thread.order, proof(), watch_, &thread.steps);
}

Executor::~Executor() {
  if (watch_) arena().destroy(watch_);
  if (skipper_) arena().destroy(skipper_);
}

void Executor::forget_proofs() {
  if (skipper_) skipper_->forget();
}

bool Executor::is_watching() const { return watch_ && watch_->is_on(); }

LoopProof* Executor::proof() const {
  return this_host().is_counted ? static_cast<LoopProof*>(this_thread().skipper) : skipper_;
}

bool Executor::is_proving() const { return proof() && proof()->is_on(); }

void Executor::begin_watch(uint64_t steps, bool is_resumed) {
  if (!watch_) watch_ = arena().create<SpinWatch>();
  this_thread().spinning.is_resumed = is_resumed;
  watch_->begin(steps);
}

void Executor::consider_skipping(Thread& thread, const void* polled_queue) {
  if (thread.starving.is_on() || is_watching() || thread.steps.is_on() ||
      !(PollSkipper::is_polling(polled_queue) || (!polled_queue && PollSkipper::holds_up_rival(thread))))
    return;
  if (!skipper_) skipper_ = arena().create<PollSkipper>();
  skipper_->consider(thread, polled_queue);
}

void Executor::run(Thread& thread) {
  if (std::exchange(debug::has_changed_code, false)) pieces::distrust_files();
  observers_of(thread).interrupt();
  if (thread.rehearsal) rehearse(thread);
  thread.steps.for_debugger = thread.registers.flags & kTrapFlag;
  thread.registers.flags &= ~kTrapFlag;
  if (std::exchange(thread.may_spin, false)) begin_watch(SpinWatch::kStepsMin, true);
  if (const void* queue = std::exchange(thread.polled_queue, nullptr)) consider_skipping(thread, queue);
  go_on(thread);
}

[[gnu::noinline]] void Executor::go_on(Thread& thread) {
  if (!translation::is_canonical(thread.registers.rip)) stop_with(kNotCanonical);
  for (;; try_step(thread)) {
    if (this_host().is_counted && !thread.steps.is_on()) JointSkipper::consider(thread);
    if (observers_of(thread).want_steps()) continue;
    if (!thread.starving.is_on() || noting::begin(thread)) break;
  }
  if (thread.order.spin.from != kNever) skip_foreseen_rounds(thread);
  state().rip = thread.registers.rip;
  enter_code(thread, translation::kEnter);
}

// Returns if an observer has had the thread wait, or has carried out the step.
void Executor::try_step(Thread& thread) {
  const uint64_t rip = thread.registers.rip;
  const pieces::Step step =
      is_proving() && proof()->stays_in_page(rip) ? pieces::step_at(rip) : fetch_step(rip);
  if (observers_of(thread).before_step(thread, {step.effect, rip + step.length, !is_watching()}))
    take_step(thread, step);
  if (thread.attention) return_to_guest();
}

// An instruction is complete, which was a step or has ended a slice.
void Executor::after_instruction(Thread& thread, bool ends_slice) {
  const bool is_counted = this_host().is_counted, was_watching = is_watching();
  const AfterSlice next = ends_slice && !is_counted ? end_slice(thread) : AfterSlice{};
  observers_of(thread).after_step(thread);
  const bool spins = was_watching && std::exchange(watch_->has_proven, false);
  const bool yields = next.action == AfterSlice::kYield && !is_watching();
  if (ends_slice && is_counted) {
    pay_if_due(thread);
  } else if (spins || yields) {
    spins ? yield_in_spin() : yield_while_computing();
  } else if (next.action == AfterSlice::kWatch && !is_watching() && !is_proving()) {
    begin_watch(next.steps, false);
  } else if (ends_slice && next.action == AfterSlice::kGoOn && !was_watching) {
    consider_skipping(thread, nullptr);
  }
  stop_if_traced(thread);
  if (is_counted ? thread.attention : spins || yields) return_to_guest();
  go_on(thread);
}

// Returns unless the thread goes on with a proof.
void Executor::carry_out(Thread& thread, void (*instruction)(Thread&)) {
  if (!is_proving()) return instruction(thread);
  proof()->emulate(thread, instruction);
  if (is_proving()) after_instruction(thread, false);
}

bool Executor::absorb_signal(int signal, const siginfo_t& info, greg_t* registers) {
  const auto address = reinterpret_cast<uint64_t>(info.si_addr);
  if (signal != SIGSEGV || info.si_code != SEGV_ACCERR || !(registers[REG_ERR] & kWriteFault) ||
      !allows(address, PROT_WRITE) || current.space->find(address)->is_of_device())
    return false;
  if (current.space->zeros.unseal(address, address + 1)) return true;
  if (pieces::allow_write(page_floor(address), state().origin) &&
      translation::is_translated_code(registers[REG_RIP])) {
    translation::recover(registers);
    leave_for([] { take_step(with_count_taken(this_thread(), true)); }, registers);
  }
  return true;
}

void Executor::stop_at_fault(const Fault& fault, greg_t* registers) {
  if (!translation::is_translated_code(registers[REG_RIP]))
    link::fail("its state is damaged, by a stray write of a guest or by a bug in Slowlight", registers);
  const bool is_of_code = fault.address == pointer_to(registers[REG_RIP]);
  last_cause = translation::recover(registers);
  last_fault = fault;
  if (is_of_code) last_fault.address = pointer_to(registers[REG_RIP]);
  leave_for([] { current.space->executor().handle_fault(this_thread()); }, registers);
}

void Executor::handle_fault(Thread& thread) {
  if (foresight::is_looking()) foresight::handle_fault(thread);
  const Fault fault = last_fault;
  const translation::Fault found = last_cause;
  with_count_taken(thread, found.cause != Cause::kReturn && found.cause != Cause::kStrayStack);
  if (found.cause == Cause::kInstruction) {
    if (is_store_to_device(fault)) finish_store_to_device(thread, fault);
    if (!fill_hole(fault)) stop_with(fault);
  } else if (found.cause == Cause::kTrapFlag) {
    thread.steps.for_program = true;
    thread.steps.pops_flags = false;
    stop_if_traced(thread);
    run(thread);
  } else if (found.cause == Cause::kStrayStack) {
    if (!link::window::widen()) try_step(thread);
  } else if (found.cause != Cause::kReturn && !link::window::widen()) {
    if (found.cause != Cause::kStrayFsBase) stop_with(fault_of_stray(found));
    current.space->note_stray_fs_base();
  }
  if (is_proving() || is_rehearsing(thread)) take_step(thread);  // it has been followed already
  go_on(thread);
}

void Executor::stop_amid_copy(Thread& thread) {
  --state().count;  // the instruction itself counts once it is complete
  with_count_taken(thread).registers.rip = rest_of_copy.rip;
  if (is_proving()) proof()->interrupt();
  if (this_host().is_counted) pay_if_due(thread);
  if (thread.steps.traps) stop_if_traced(thread);
  if (thread.attention && thread.steps.for_debugger) thread.registers.flags |= kTrapFlag;
  if (thread.attention) return_to_guest();
  go_on(thread);
}

[[gnu::noinline]] void Executor::handle_stop(Thread& thread) {
  if (foresight::is_looking()) foresight::handle_stop(thread);
  if (is_rehearsing(thread)) [[unlikely]] {
    with_count_taken(thread).registers.rip = state().rip;
    rehearse(thread, state().stop > Stop::kPause);
  }
  if (is_amid_copy(thread)) stop_amid_copy(thread);
  if (!translation::is_canonical(state().rip)) [[unlikely]] {
    translation::undo_transfer(thread.registers.rsp);
    with_count_taken(thread, true).registers.rip = state().rip;
    stop_with(kNotCanonical);
  }
  if (state().stop == Stop::kBreakpoint) --state().count;  // or a debugger's would move the ends of slices
  const bool has_noted = noting::is_on();
  const uint64_t rip = with_count_taken(thread).registers.rip = state().rip;
  switch (const Stop stop = state().stop) {
    case Stop::kMiss:
      if (has_noted || (pieces::is_executable(rip) && pieces::provide(rip))) go_on(thread);
      [[fallthrough]];
    case Stop::kToStep:
    case Stop::kCutOff:
      if (stop == Stop::kToStep && current.space->is_ordered()) foresight::consider(thread);
      try_step(thread);
      go_on(thread);
    case Stop::kAccess:
      if (!has_noted) foresight::consider(thread);
      if (has_noted || !shares_all_memory(thread) || !await_order(thread, true)) try_step(thread);
      if (thread.attention && !has_noted) return_to_guest();
      go_on(thread);
    case Stop::kBudget:
    case Stop::kStepped:
      after_instruction(thread, stop == Stop::kBudget);
    case Stop::kPause:
    case Stop::kEmulate:
      if (stop == Stop::kPause && watch_) watch_->interrupt();
      if (stop == Stop::kPause) thread.stalled_instructions += kEmulationInstructions;
      carry_out(thread, stop == Stop::kPause ? pause_in_loop : emulate_instruction);
      if (thread.steps.traps && (stop == Stop::kPause || thread.registers.rip != rip)) stop_if_traced(thread);
      if (thread.steps.for_debugger && this_host().debugged && !(thread.registers.flags & kTrapFlag))
        debug::report(DebugEvent::Kind::kReturn);
      if (is_watching() && !thread.attention && !thread.steps.is_on()) after_instruction(thread, false);
      return_to_guest();
    case Stop::kBreakpoint:
      if (this_host().debugged && current.space->is_ordered()) await_order_at_breakpoint(thread);
      stop_with({SIGTRAP, SI_KERNEL, nullptr, kBreakpointTrap});
    case Stop::kDebugTrap:
      stop_with({SIGTRAP, TRAP_BRKPT, pointer_to(rip), kDebugTrap});
    case Stop::kOverflow:
      stop_with({SIGSEGV, SI_KERNEL, nullptr, kOverflowTrap});
    case Stop::kLegacyCall:
      stop_with({SIGSYS});
    case Stop::kUnsupported:
      pay_for_instructions();
      note_unsupported("an instruction that cannot be translated");
      stop_with({SIGILL, ILL_ILLOPN, pointer_to(rip), kOpcodeTrap});
  }
  __builtin_trap();
}

extern "C" [[noreturn]] void slowlight_handle_stop(Thread& thread) {
  current.space->executor().handle_stop(thread);
}

// In the zygote, and so for a process that is restored too.
[[gnu::constructor]] void lead_translated_code_here() {
  state().on_syscall = reinterpret_cast<uint64_t>(slowlight_translated_syscall);
  state().on_stop = reinterpret_cast<uint64_t>(slowlight_translated_stop);
}

}  // namespace slowlight::runtime
