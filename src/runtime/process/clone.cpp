// New threads and processes. A thread is a fiber. A forked process is a real fork, and a vforked one borrows
// its parent's real process until it calls exec.
#include <linux/sched.h>

#include <algorithm>
#include <cerrno>

#include "runtime/memory/address_space.hpp"
#include "runtime/memory/lent_pages.hpp"
#include "runtime/process/lifecycle.hpp"
#include "runtime/process/limits.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/sched/start_up.hpp"
#include "runtime/signal/signals.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint64_t kAnyClone = uint64_t{CLONE_VM} | CLONE_VFORK | CLONE_SETTLS | CLONE_PARENT_SETTID |
                               CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID | CLONE_SYSVSEM | CLONE_DETACHED |
                               CLONE_UNTRACED | CLONE_IO;
constexpr uint64_t kThreadSharing = CLONE_THREAD | CLONE_VM | CLONE_SIGHAND | CLONE_FS | CLONE_FILES;

// A thread shares everything with its process, and a new process at most its memory.
bool is_supported(uint64_t flags) {
  if (!(flags & CLONE_THREAD)) return (flags & ~(kAnyClone | CLONE_CLEAR_SIGHAND)) == 0;
  return (flags & kThreadSharing) == kThreadSharing && (flags & ~(kAnyClone | kThreadSharing)) == 0 &&
         !(flags & CLONE_VFORK);
}

bool has_room_for_thread() {
  uint32_t count = 0;
  for (const Process& process : this_host().processes) count += process.threads.count();
  return count < kThreadsMax;
}

[[noreturn]] void start_clone() {
  Thread& thread = this_thread();
  if (thread.set_tid)
    static_cast<void>(write_guest(thread.set_tid, thread.tid));  // Linux ignores a fault too
  return_to_guest();
}

Process* fork_process(const clone_args& request) {
  Process& parent = this_process();
  AddressSpace* space = request.flags & CLONE_VM ? parent.space : fork_own_space();
  if (!space) return nullptr;
  if (space == parent.space) space->add_user();
  Process& child = create_process(*space);
  child.files->fork_from(*parent.files);
  child.program = parent.program;
  child.parent = &parent;
  child.parent_thread = this_thread().tid;
  child.group = parent.group;
  child.session = parent.session;
  child.exit_signal = request.exit_signal;
  child.holds_parent = (request.flags & CLONE_VFORK) != 0;
  child.arguments_begin = parent.arguments_begin;
  child.arguments_end = parent.arguments_end;
  child.environment_end = parent.environment_end;
  child.start_up = parent.start_up;
  child.without_huge_pages = parent.without_huge_pages;
  child.credentials = parent.credentials;
  std::ranges::copy(parent.limits, child.limits);
  std::ranges::copy(parent.actions, child.actions);
  if (request.flags & CLONE_CLEAR_SIGHAND) reset_signal_handlers(child);
  return &child;
}

void copy_thread(Thread& thread, const clone_args& request) {
  const Thread& parent = this_thread();
  thread.registers = parent.registers;
  thread.registers.rax = 0;
  thread.steps.for_program = parent.steps.for_program;
  if (request.stack != 0) thread.registers.rsp = request.stack + request.stack_size;
  thread.resident.save();
  if (!(request.flags & CLONE_VM)) thread.restartable_sequence = this_thread().restartable_sequence;
  if (request.flags & CLONE_SETTLS) thread.resident.fs_base = request.tls;
  if (request.flags & CLONE_CHILD_SETTID) thread.set_tid = GuestPtr<int>(request.child_tid);
  if (request.flags & CLONE_CHILD_CLEARTID) thread.clear_tid = GuestPtr<int>(request.child_tid);
  if ((request.flags & (CLONE_VM | CLONE_VFORK)) != CLONE_VM) thread.signal_stack = parent.signal_stack;
  thread.affinity = parent.affinity;
  thread.core = parent.core;
  thread.has_moved = thread.attention = parent.has_moved;  // then its memory names another core
  thread.nice = parent.nice;
  thread.memory_policy = parent.memory_policy;
  thread.signal_mask = parent.signal_mask;
  std::ranges::copy(parent.name, thread.name);
}

void wait_for_vfork_child(int pid) {
  const DeferredSignals deferred;
  while (!this_thread().killed) {
    const Process* child = find_process(pid);
    if (!child || !child->holds_parent) return;
    wait(this_process().children_changed);
  }
}

long refuse_beyond(std::string_view what, long limit) {
  note_unsupported(what, limit);
  return -EAGAIN;
}

long clone(const clone_args& request) {
  if (!is_supported(request.flags)) {
    note_unsupported((Text() << "clone with flags ").hex(request.flags).view());
    return -EINVAL;
  }
  if (request.exit_signal > kSignals) return -EINVAL;
  if ((request.flags & CLONE_SETTLS) && request.tls >= layout::kTop) return -EPERM;
  if (request.flags & CLONE_SETTLS) current.space->admit_fs_base(request.tls);
  if (!has_room_for_thread()) return refuse_beyond("threads beyond a host's limit of", kThreadsMax);
  const bool is_thread = (request.flags & CLONE_THREAD) != 0;
  Process* process = is_thread ? &this_process() : fork_process(request);
  if (!process) return refuse_beyond("processes beyond a host's limit of", Port::kProcessesMax);
  if (is_thread) end_start_up(this_thread());
  if ((request.flags & (CLONE_VM | CLONE_VFORK)) == CLONE_VM) current.space->note_sharing();
  const int tid = is_thread ? allocate_pid() : process->pid;
  Thread& thread = create_thread(*process, tid, start_clone);
  copy_thread(thread, request);
  if (request.flags & CLONE_PARENT_SETTID)
    static_cast<void>(write_guest(GuestPtr<void>(request.parent_tid), tid));
  make_runnable(thread);
  if (request.flags & CLONE_VFORK) wait_for_vfork_child(tid);
  return tid;
}

long sys_clone(uint32_t flags, uint64_t stack, uint64_t parent_tid, uint64_t child_tid, uint64_t tls) {
  return clone({.flags = flags & ~uint32_t{CSIGNAL},
                .child_tid = child_tid,
                .parent_tid = parent_tid,
                .exit_signal = flags & CSIGNAL,
                .stack = stack,
                .tls = tls});
}

long sys_clone3(GuestPtr<const clone_args> guest_request, size_t bytes) {
  clone_args request{};
  if (bytes < CLONE_ARGS_SIZE_VER0) return -EINVAL;
  if (bytes > kPageBytes) return -E2BIG;
  if (!copy_from_guest(&request, guest_request, std::min(bytes, sizeof request))) return -EFAULT;
  for (size_t at = sizeof request; at < bytes; ++at) {
    char later_field = 0;
    if (!read_guest(later_field, guest_request.as<const void>(at))) return -EFAULT;
    if (later_field != 0) return -E2BIG;
  }
  if ((request.stack == 0) != (request.stack_size == 0) || (request.flags & CLONE_DETACHED)) return -EINVAL;
  if ((request.flags & CLONE_THREAD) && request.exit_signal != 0) return -EINVAL;
  if (request.set_tid_size == 0) return clone(request);
  note_unsupported("clone3 set_tid");
  return -EINVAL;
}

long sys_fork() { return clone({.exit_signal = SIGCHLD}); }

long sys_vfork() { return clone({.flags = CLONE_VM | CLONE_VFORK, .exit_signal = SIGCHLD}); }

}  // namespace

SYSCALL(clone, sys_clone);
SYSCALL(clone3, sys_clone3);
SYSCALL(fork, sys_fork);
SYSCALL(vfork, sys_vfork);

}  // namespace slowlight::runtime
