#include "runtime/signal/frame.hpp"

#include <cerrno>
#include <cstring>

#include "runtime/cpu/fixed_cpu.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/signal/signals.hpp"

namespace slowlight::runtime {
namespace {

// The kernel's ucontext, of which libc's is an extension.
struct Context {
  uint64_t flags;
  uint64_t link;
  stack_t stack;
  mcontext_t machine;
  SignalSet mask;
};

struct Frame {
  uint64_t return_address;
  Context context;
  siginfo_t info;
};

constexpr uint64_t kRedZoneBytes = 128;
constexpr int kAutoDisarm = 1 << 31;               // SS_AUTODISARM
constexpr uint64_t kContextFlags = 7;              // has extended state, and a valid stack segment
constexpr greg_t kSegments = 0x2b'0000'0000'0033;  // cs and ss
constexpr greg_t kPageFaultTrap = 14;
constexpr size_t kSignalStackBytesMin = 2048;

// A WideState lies above the frame's vectors, but only if it is in use: the frame's place must not depend on
// the real CPU. Its address is kept among the bytes that XSAVE leaves to software.
GuestPtr<WideState>& wide_state_of(VectorState& vectors) {
  return reinterpret_cast<GuestPtr<WideState>*>(&vectors.legacy + 1)[-1];
}

// Tells a handler that AVX state follows the legacy area.
void describe_extension(VectorState& vectors) {
  const _fpx_sw_bytes description{.magic1 = FP_XSTATE_MAGIC1,
                                  .extended_size = sizeof vectors + FP_XSTATE_MAGIC2_SIZE,
                                  .xstate_bv = kVectorFeatures,
                                  .xstate_size = sizeof vectors};
  memcpy(reinterpret_cast<char*>(&vectors.legacy + 1) - sizeof description, &description, sizeof description);
}

bool on_signal_stack(const Thread& thread, uint64_t address) {
  const stack_t& stack = thread.signal_stack;
  return address - reinterpret_cast<uint64_t>(stack.ss_sp) - 1 < stack.ss_size;
}

bool on_signal_stack(const Thread& thread) { return on_signal_stack(thread, thread.registers.rsp); }

// Field by field, because the structure has padding.
void describe_signal_stack(const Thread& thread, stack_t& zeroed) {
  zeroed.ss_sp = thread.signal_stack.ss_sp;
  zeroed.ss_size = thread.signal_stack.ss_size;
  zeroed.ss_flags = thread.signal_stack.ss_flags | (on_signal_stack(thread) ? SS_ONSTACK : 0);
}

long set_signal_stack(Thread& thread, const stack_t& wanted) {
  if (on_signal_stack(thread)) return -EPERM;
  const int mode = wanted.ss_flags & ~kAutoDisarm;
  if (mode != 0 && mode != SS_ONSTACK && mode != SS_DISABLE) return -EINVAL;
  if (mode != SS_DISABLE && wanted.ss_size < kSignalStackBytesMin) return -ENOMEM;
  thread.signal_stack = mode == SS_DISABLE
                            ? stack_t{.ss_flags = SS_DISABLE}
                            : stack_t{wanted.ss_sp, wanted.ss_flags & kAutoDisarm, wanted.ss_size};
  return 0;
}

long sys_sigaltstack(GuestPtr<const stack_t> guest_new, GuestPtr<stack_t> guest_old) {
  stack_t wanted, old;
  memset(&old, 0, sizeof old);
  describe_signal_stack(this_thread(), old);
  if (guest_new) {
    if (!read_guest(wanted, guest_new)) return -EFAULT;
    if (const long error = set_signal_stack(this_thread(), wanted)) return error;
  }
  return !guest_old || write_guest(guest_old, old) ? 0 : -EFAULT;
}

long sys_rt_sigreturn() {
  Thread& thread = this_thread();
  Context context;
  VectorState vectors = VectorState::initial();
  WideState wide;
  if (read_guest(context, GuestPtr<void>(thread.registers.rsp)) &&
      (!context.machine.fpregs || read_guest(vectors, GuestPtr<void>(context.machine.fpregs))) &&
      (!wide_state_of(vectors) || read_guest(wide, wide_state_of(vectors)))) {
    thread.registers.load(context.machine.gregs);
    thread.steps.for_program = context.machine.gregs[REG_EFL] & kTrapFlag;
    vectors.normalize();
    vectors.load();
    wide.load();
    set_signal_mask(thread, context.mask);
    set_signal_stack(thread, context.stack);
  } else {
    force_signal(SIGSEGV, SI_KERNEL, nullptr);
  }
  return_to_guest();
}

}  // namespace

bool push_signal_frame(Thread& thread, const SignalAction& action, const siginfo_t& info,
                       SignalSet mask_after) {
  Registers& registers = thread.registers;
  const stack_t stack = thread.signal_stack;
  const bool changes_stack = (action.flags & SA_ONSTACK) && stack.ss_size != 0 && !on_signal_stack(thread);
  const uint64_t top =
      changes_stack ? reinterpret_cast<uint64_t>(stack.ss_sp) + stack.ss_size : registers.rsp - kRedZoneBytes;
  WideState wide{};
  wide.save();
  const uint64_t below_wide = wide.features != 0 ? (top - sizeof wide) & -64 : top;
  const GuestPtr<VectorState> guest_vectors((below_wide - sizeof(VectorState) - FP_XSTATE_MAGIC2_SIZE) & -64);
  const uint64_t address = ((guest_vectors.address() - sizeof(Frame)) & -16) - sizeof(void*);
  if (on_signal_stack(thread) && address < reinterpret_cast<uint64_t>(stack.ss_sp)) return false;

  VectorState vectors = VectorState::initial();
  vectors.save();
  vectors.normalize();
  describe_extension(vectors);
  if (wide.features != 0) {
    wide_state_of(vectors) = GuestPtr<WideState>(below_wide);
    if (!write_guest(wide_state_of(vectors), wide)) return false;
  }

  Frame frame;
  memset(&frame, 0, sizeof frame);
  frame.return_address = action.restorer;
  frame.info = info;
  frame.context.flags = kContextFlags;
  frame.context.mask = mask_after;
  describe_signal_stack(thread, frame.context.stack);
  mcontext_t& machine = frame.context.machine;
  registers.store(machine.gregs);
  if (std::exchange(thread.steps.for_program, false)) machine.gregs[REG_EFL] |= kTrapFlag;
  machine.gregs[REG_CSGSFS] = kSegments;
  const auto [trap, error] = std::exchange(thread.last_fault, {});
  machine.gregs[REG_TRAPNO] = trap;
  machine.gregs[REG_ERR] = error;
  if (trap == kPageFaultTrap ||
      (info.si_signo == SIGSEGV && (info.si_code == SEGV_MAPERR || info.si_code == SEGV_ACCERR))) {
    machine.gregs[REG_TRAPNO] = kPageFaultTrap;
    machine.gregs[REG_CR2] = reinterpret_cast<greg_t>(info.si_addr);
  }
  machine.fpregs = reinterpret_cast<fpregset_t>(guest_vectors.address());
  if (!write_guest(guest_vectors, vectors) ||
      !write_guest((guest_vectors + 1).as<uint32_t>(), uint32_t{FP_XSTATE_MAGIC2}) ||
      !write_guest(GuestPtr<void>(address), frame)) {
    return false;
  }

  if (stack.ss_flags & kAutoDisarm) thread.signal_stack = {.ss_flags = SS_DISABLE};
  VectorState::initial().load();
  WideState::clear();
  registers.rip = action.handler;
  registers.rsp = address;
  registers.rax = 0;
  registers.flags &= ~kDirectionFlag;
  registers.arguments[0] = info.si_signo;
  registers.arguments[1] = address + offsetof(Frame, info);
  registers.arguments[2] = address + offsetof(Frame, context);
  return true;
}

SYSCALL(sigaltstack, sys_sigaltstack);
SYSCALL(rt_sigreturn, sys_rt_sigreturn);

}  // namespace slowlight::runtime
