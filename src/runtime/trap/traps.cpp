// What the real kernel reports by signal: a call that was not patched, an instruction that we emulate, a bad
// pointer that we were checking, or a fault of the guest's own.
#include <linux/audit.h>

#include <cerrno>

#include "runtime/debug/report.hpp"
#include "runtime/link/link.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/memory/code_guard.hpp"
#include "runtime/memory/real_memory.hpp"
#include "runtime/network_stack.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/sched/pure_spin.hpp"
#include "runtime/signal/signals.hpp"
#include "runtime/text.hpp"
#include "runtime/trap/emulation.hpp"

namespace slowlight::runtime {
namespace {

// Left by on_trap for handle_fault, with nothing in between.
struct Fault {
  int signal;
  int code;
  void* address;
  uint32_t trap, error;  // the CPU's
};
Fault last_fault;

// No bytes, unless it is a fault that an instruction which we emulate would give.
abi::CodeBytes trapping_code(const Fault& fault, uint64_t rip) {
  return fault.signal == SIGSEGV && fault.code == SI_KERNEL ? code_at(rip) : abi::CodeBytes{};
}

// See AddressSpace::fill_holes. Any other page of such a mapping can be read.
bool is_in_hole(const Fault& fault) {
  if (fault.signal != SIGSEGV || fault.code != SEGV_ACCERR) return false;
  const auto address = reinterpret_cast<uint64_t>(fault.address);
  const Mapping* mapping = current.space->find(address);
  const int needed = fault.error & kWriteFault ? PROT_WRITE : fault.error & kFetchFault ? PROT_EXEC : 0;
  return mapping && mapping->may_have_holes() && (mapping->protection & needed) == needed &&
         !probe_pages<false>(address, address);
}

// Whether a page was really present depends on the machine, so one counts as that if it is accessible at all.
uint32_t error_code_of(const Fault& fault) {
  constexpr uint32_t kPageFault = 14, kPresent = 1, kUser = 4;
  if (fault.trap != kPageFault) return 0;
  const Mapping* mapping = current.space->find(reinterpret_cast<uint64_t>(fault.address));
  const bool is_present =
      mapping && mapping->protection != PROT_NONE && fault.signal == SIGSEGV && !is_in_hole(fault);
  return (fault.error & (kWriteFault | kUser | kFetchFault)) | (is_present ? kPresent : 0);
}

// The guard cannot patch shared code.
abi::Estimate estimate_at(abi::CodeBytes code) {
  const abi::Estimate patched = abi::decode_estimate(code, &abi::Escape::patched);
  return patched ? patched : abi::decode_estimate(code, &abi::Escape::original);
}

void pass_on(const Fault& fault, int signal, int code) {
  this_thread().last_fault = {fault.trap, error_code_of(fault)};
  force_signal(signal, code, fault.address);
}

// On the thread's runtime stack, once the kernel's frame is gone.
[[noreturn]] void handle_fault() {
  const Fault fault = last_fault;
  Thread& thread = this_thread();
  const abi::CodeBytes code = trapping_code(fault, thread.registers.rip);
  if (!code.bytes.empty()) thread.steps.left = 0;  // as when a stub enters the runtime
  if (const abi::Trapped instruction = abi::decode_trapped(code); instruction.length != 0) {
    emulate(instruction, thread);
  } else if (const abi::Estimate estimate = estimate_at(code)) {
    emulate(estimate, thread);
  } else if (code.bytes.starts_with(abi::kPatchedPause)) {
    thread.registers.rip += abi::kPatchedPause.size();
    pause_in_loop(thread);
  } else if (fault.signal == SIGTRAP && fault.code == TRAP_TRACE && thread.steps.left != 0 &&
             !thread.steps.for_debugger) {
    // return_to_guest counts the step
  } else if (fault.signal == SIGSYS) {
    note_unsupported("32-bit call (int 0x80)");
    thread.registers.rax = -ENOSYS;
  } else if (is_in_hole(fault)) {
    if (!may_read(GuestPtr(fault.address), 1)) pass_on(fault, SIGBUS, BUS_ADRERR);
  } else if (fault.signal != SIGTRAP || !this_host().debugged ||
             !debug::report(DebugEvent::Kind::kTrap, fault.code)) {
    pass_on(fault, fault.signal, fault.code);
  }
  return_to_guest();
}

void on_runtime_fault(int signal, const siginfo_t& info, greg_t* registers) {
  if (const uint64_t way_on = way_on_from_probe(registers[REG_RIP])) {
    registers[REG_RIP] = static_cast<greg_t>(way_on);
    return;
  }
  if (signal == SIGSEGV && current.space &&
      current.space->restore_view(reinterpret_cast<uint64_t>(info.si_addr)))
    return;
  Text text;
  text << "its state is damaged, by a stray write of a guest or by a bug in Slowlight: signal " << signal
       << " at ";
  text.hex(registers[REG_RIP]) << ", touching ";
  link::fail(text.hex(reinterpret_cast<uint64_t>(info.si_addr)).view(), registers);
}

[[noreturn]] void handle_spin() {
  yield_in_spin();
  return_to_guest();
}

// Once the kernel's frame is gone, goes on there, on the thread's runtime stack.
void leave_for(void (*handler)(), greg_t* registers) {
  this_thread().registers.load(registers);
  registers[REG_RIP] = reinterpret_cast<greg_t>(handler);
  registers[REG_RSP] = reinterpret_cast<greg_t>(current.thread) - sizeof(void*);  // as after a call
  registers[REG_EFL] = kInitialFlags;
}

// Only a page beyond a mapped file's end is the guest's own doing. Any other is one that the machine could
// not read, be it of an input, of patched code or of the kernel.
bool is_machines_fault(int signal, const siginfo_t& info) {
  if (signal != SIGBUS || info.si_code < BUS_ADRERR || info.si_code == SI_KERNEL) return false;
  const auto address = reinterpret_cast<uint64_t>(info.si_addr);
  const Mapping* mapping = current.space ? current.space->find(address) : nullptr;
  if (!mapping || !mapping->file) return true;
  const Backing backing = backing_at(*mapping, address);
  return !backing.blob || mapping->offset + (page_floor(address) - mapping->begin) < backing.blob_bytes;
}

bool is_in_kernel() { return current.host && current.host->in_kernel; }

// A replayed host is never moved, so it may wait here, in the real kernel's frame. The registers must lie in
// the block, since the debugger may be looking at another of the host's processes.
bool debugger_takes_kernel_fault(int signal, int code, greg_t* registers) {
  Registers* shown = arena().create<Registers>();
  shown->load(registers);
  const bool is_trap = signal == SIGTRAP;
  const bool taken =
      debug::report_of_kernel(is_trap ? DebugEvent::Kind::kKernelTrap : DebugEvent::Kind::kKernelOops,
                              is_trap ? code : signal, reinterpret_cast<uint64_t>(shown));
  if (taken) shown->store(registers);
  arena().destroy(shown);
  return taken;
}

void on_kernel_fault(int signal, const siginfo_t& info, greg_t* registers) {
  if (this_host().debugged && debugger_takes_kernel_fault(signal, info.si_code, registers)) return;
  Text text;
  text << "kernel oops: ";
  if (signal == SIGSEGV || signal == SIGBUS) {
    (text << "bad access to address ").hex(reinterpret_cast<uint64_t>(info.si_addr));
  } else {
    text << (signal == SIGFPE ? "division error" : "invalid instruction");
  }
  current.host->stack->fail_in_kernel(text.view(), registers);
}

// The worker says what the watchdog found. This only adds to that.
[[noreturn]] void answer_watchdog(const greg_t* registers) {
  if (is_in_kernel()) current.host->stack->fail_in_kernel("The loop is in its kernel", registers);
  Text text;
  if (const std::string_view suspect = suspect_being_stepped(); !suspect.empty())
    text << "The loop runs by single steps, because its page may hold the instruction " << suspect
         << " outside any known function. Build it with unwind tables";
  link::fail(text.view(), registers);
}

void look_for_spin(greg_t* registers) {
  if (abi::is_in_runtime(registers[REG_RIP]) || is_in_kernel() || !current.thread ||
      (registers[REG_EFL] & kTrapFlag))
    return;
  Registers found{};
  found.load(registers);
  if (watch_for_spin(found)) registers[REG_EFL] |= kTrapFlag;
}

}  // namespace

extern "C" [[noreturn]] void slowlight_handle_patched_copy(Thread& thread) {
  ++this_host().port->traps;
  const uint64_t resumption = thread.registers.rip;
  const uint64_t copy = resumption - sizeof(int32_t) - abi::kCopiedBytes;
  if (const abi::Estimate estimate =
          estimate_at({{reinterpret_cast<const char*>(copy), abi::kCopiedBytes}})) {
    thread.registers.rip = copy;
    emulate(estimate, thread);
    thread.registers.rip = resumption;
  } else {
    pause_in_loop(thread);
  }
  if (this_host().debugged) debug::report(DebugEvent::Kind::kReturn);
  return_to_stub(thread);
}

void on_trap(int signal, siginfo_t& info, ucontext_t& context) {
  greg_t* registers = context.uc_mcontext.gregs;
  if (signal == SIGXCPU) return link::is_overdue() ? answer_watchdog(registers) : look_for_spin(registers);
  if (const Spinning spinning = follow_spin(signal, info, context.uc_mcontext);
      spinning != Spinning::kUnwatched) {
    ++this_host().port->traps;
    if (spinning == Spinning::kProven) leave_for(handle_spin, registers);
    return;
  }
  if (is_machines_fault(signal, info)) link::exhausted("read a file in the worker's state folder", EIO);
  if (is_in_kernel() && !abi::is_in_runtime(registers[REG_RIP]))
    return on_kernel_fault(signal, info, registers);
  if (current.host && signal != SIGSYS) ++current.host->port->traps;
  if (guard_code(signal, info, registers)) return;
  if (signal == SIGTRAP && info.si_code == TRAP_TRACE && abi::is_in_runtime(registers[REG_RIP])) {
    registers[REG_EFL] &= ~kTrapFlag;  // a single step into a call ends when the call does
    if (current.thread) current.thread->steps.left = 0;
    return;
  }
  if (abi::is_in_runtime(registers[REG_RIP]) || !current.thread)
    return on_runtime_fault(signal, info, registers);
  if (signal == SIGSYS && info.si_arch == AUDIT_ARCH_X86_64) {  // from here on it is like a patched call
    registers[REG_RAX] = info.si_syscall;
    registers[REG_RCX] = registers[REG_RIP];
    registers[REG_RIP] = reinterpret_cast<greg_t>(slowlight_syscall_entry);
    return;
  }
  last_fault = {signal, info.si_code, info.si_addr, static_cast<uint32_t>(registers[REG_TRAPNO]),
                static_cast<uint32_t>(registers[REG_ERR])};
  leave_for(handle_fault, registers);
}

}  // namespace slowlight::runtime
