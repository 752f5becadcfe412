// The real processes of one host, which shares none of them. They pass the turn among themselves by futexes
// in the port, and park before they sleep, so a checkpoint need not wake them.
#include <linux/futex.h>

#include "runtime/link/self.hpp"

namespace slowlight::runtime::link {
namespace {

struct Birth {
  void (*entry)(void*);
  void* argument;
  ProcessId parent;
  void* stack;
};

// A global, because the parent's stack may be shared memory, which the child must not touch.
Birth birth;

void wake(ProcessId next, ProcessSlot::Turn purpose) {
  uint32_t* turn = &self.port->processes[next].turn;
  __atomic_store_n(turn, purpose, __ATOMIC_RELEASE);
  real_syscall(SYS_futex, turn, FUTEX_WAKE, 1);
}

void give_turn(ProcessId next, ProcessSlot::Turn purpose) {
  asm volatile("sfence" ::: "memory");  // for stream_lines
  if (purpose == ProcessSlot::kRun) self.port->holder = next;
  wake(next, purpose);
}

void run_child(ProcessId slot) {
  const Birth own = birth;
  self.process = slot;
  adopt_process();
  clear_lookup();  // the parent may revise its pieces
  switch_to(own.parent);
  own.entry(own.argument);
}

// The child leaves the caller's stack without having written to it.
long clone_into(ProcessId slot) {
  long result = SYS_clone;
  register uint64_t argument asm("r8") = slot;
  asm volatile("syscall; test %%rax, %%rax; jnz 1f; mov %2, %%rdi; xor %%ebp, %%ebp; call *%1; 1:"
               : "+a"(result)
               : "b"(run_child), "r"(argument), "D"(protocol::kCloneFlags), "S"(birth.stack),
                 "d"(&self.port->processes[slot].pid)
               : "rcx", "r11", "memory");
  return result;
}

}  // namespace

void await_turn(ProcessId next) {
  if (next != kNoProcess) give_turn(next, ProcessSlot::kRun);
  uint32_t* turn = &self.port->processes[self.process].turn;
  for (;;) {
    const uint32_t purpose = __atomic_exchange_n(turn, ProcessSlot::kWait, __ATOMIC_ACQUIRE);
    if (purpose == ProcessSlot::kRun) return;
    if (purpose == ProcessSlot::kCopyMemory) route_copy_request();
    real_syscall(SYS_futex, turn, FUTEX_WAIT, ProcessSlot::kWait, nullptr);
  }
}

ProcessId this_process() { return self.process; }

ProcessId fork(void (*entry)(void*), void* argument) {
  take_own_process();
  const ProcessSlot* slots = self.port->processes;
  ProcessId child = 0;
  while (slots[child].pid != 0) {
    if (++child == Port::kProcessesMax) return kNoProcess;
  }
  if (child > self.port->last_slot) self.port->last_slot = child;
  birth = {entry, argument, self.process, own_stack_top()};
  const long pid = clone_into(child);
  if (pid < 0) exhausted("make a process", static_cast<int>(-pid));
  park_for_turn(kNoProcess);
  return child;
}

void fork_to_restore(ProcessId child) {
  int32_t& pid = self.port->processes[child].pid;
  const long result = real_syscall(SYS_clone, protocol::kCloneFlags, 0, &pid);
  if (result < 0) pid = static_cast<int32_t>(result);
  if (result != 0) return await_turn(kNoProcess);
  self.process = child;
  adopt_process();
}

void release_forker(ProcessId forker) { wake(forker, ProcessSlot::kRun); }

void switch_to(ProcessId next) { park_for_turn(next); }

void route_copy_request() {
  const ProcessId meant = request<protocol::CopyRequest>().process;
  if (meant != self.process) return give_turn(meant, ProcessSlot::kCopyMemory);
  copy_requested_memory();
  announce(Pause::kDone);
}

void exit_to(ProcessId next) {
  // The next process may reuse this stack at once, so no call returns from here on.
  ProcessSlot* slots = self.port->processes;
  slots[self.process].pid = 0;
  self.port->holder = next;
  asm volatile("sfence; movl $1, (%%rdi); syscall; mov %0, %%eax; xor %%edi, %%edi; syscall"
               :
               : "i"(SYS_exit_group), "a"(SYS_futex), "D"(&slots[next].turn), "S"(FUTEX_WAKE), "d"(1)
               : "memory");
  __builtin_unreachable();
}

}  // namespace slowlight::runtime::link
