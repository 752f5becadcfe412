#include "runtime/trap/traps.hpp"

#include <cerrno>

#include "contract/translation_faults.hpp"
#include "runtime/debug/report.hpp"
#include "runtime/link/link.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/memory/real_memory.hpp"
#include "runtime/network_stack.hpp"
#include "runtime/signal/signals.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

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

void pass_on(const Fault& fault, int signal, int code) {
  constexpr uint64_t kVsyscallPage = 0xffff'ffff'ff60'0000;
  if (page_floor(this_thread().registers.rip) == kVsyscallPage) {
    pay_for_instructions();
    note_unsupported("a call of the vsyscall page");
  }
  this_thread().last_fault = {fault.trap, error_code_of(fault)};
  force_signal(signal, code, fault.address);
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

// Only a page beyond a mapped file's end is the guest's own doing. Any other is one that the machine could
// not read, be it of an input or of the kernel.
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
[[noreturn]] void answer_watchdog(greg_t* registers) {
  if (is_in_kernel()) current.host->stack->fail_in_kernel("The loop is in its kernel", registers);
  if (translation::is_translated_code(registers[REG_RIP])) translation::recover(registers);
  link::fail({}, registers);
}

}  // namespace

void leave_for(void (*handler)(), greg_t* registers) {
  this_thread().registers.load(registers);
  registers[REG_RIP] = reinterpret_cast<greg_t>(handler);
  registers[REG_RSP] = reinterpret_cast<greg_t>(current.thread) - sizeof(void*);  // as after a call
  registers[REG_EFL] = kInitialFlags;
}

bool fill_hole(const Fault& fault) {
  if (!is_in_hole(fault)) return false;
  current.space->show_made(reinterpret_cast<uint64_t>(fault.address));
  return may_read(GuestPtr(fault.address), 1);
}

void raise_fault(const Fault& fault) {
  if (fault.signal == SIGSYS) {
    pay_for_instructions();
    note_unsupported("32-bit call (int 0x80)");
    this_thread().registers.rax = -ENOSYS;
  } else if (is_in_hole(fault)) {
    pass_on(fault, SIGBUS, BUS_ADRERR);
  } else if (fault.signal != SIGTRAP || !this_host().debugged ||
             !debug::report(DebugEvent::Kind::kTrap, fault.code)) {
    pass_on(fault, fault.signal, fault.code);
  }
}

void on_trap(int signal, siginfo_t& info, ucontext_t& context) {
  greg_t* registers = context.uc_mcontext.gregs;
  const bool is_in_runtime = abi::is_in_runtime(registers[REG_RIP]);
  if (signal == SIGXCPU) {
    if (link::is_overdue()) answer_watchdog(registers);
    return;
  }
  if (is_machines_fault(signal, info)) link::exhausted("read a file in the worker's state folder", EIO);
  if (signal == SIGSEGV && current.host && current.host->stack &&
      current.host->stack->mend_fault(info.si_addr))
    return;
  if (is_in_kernel() && !is_in_runtime) return on_kernel_fault(signal, info, registers);
  if (current.host && signal != SIGSYS) ++current.host->port->traps;
  if (current.space && Executor::absorb_signal(signal, info, registers)) return;
  if (is_in_runtime || !current.thread) return on_runtime_fault(signal, info, registers);
  Executor::stop_at_fault({signal, info.si_code, info.si_addr, static_cast<uint32_t>(registers[REG_TRAPNO]),
                           static_cast<uint32_t>(registers[REG_ERR])},
                          registers);
}

}  // namespace slowlight::runtime
