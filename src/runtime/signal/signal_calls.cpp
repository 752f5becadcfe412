// The calls that install, block, send and await signals.
#include <cerrno>

#include "runtime/fd/timeout.hpp"
#include "runtime/signal/signals.hpp"

namespace slowlight::runtime {
namespace {

// Linux clears the others, which is how a program learns that it lacks one.
constexpr uint64_t kRestorer = 0x400'0000, kExposeTagBits = 0x800;
constexpr uint64_t kActionFlags = SA_NOCLDSTOP | SA_NOCLDWAIT | SA_SIGINFO | SA_ONSTACK | SA_RESTART |
                                  SA_NODEFER | uint32_t{SA_RESETHAND} | kRestorer | kExposeTagBits;

long sys_rt_sigaction(int signal, GuestPtr<const SignalAction> guest_new, GuestPtr<SignalAction> guest_old,
                      size_t set_bytes) {
  if (set_bytes != sizeof(SignalSet) || !is_signal(signal)) return -EINVAL;
  Process& process = this_process();
  const SignalAction old = process.action(signal);
  if (guest_new) {
    if (set_of(signal) & kUnblockable) return -EINVAL;
    if (!read_guest(process.action(signal), guest_new)) return -EFAULT;
    process.action(signal).mask &= ~kUnblockable;
    process.action(signal).flags &= kActionFlags;
    if (is_ignored(process, signal)) discard_signals(process, set_of(signal));
  }
  return !guest_old || write_guest(guest_old, old) ? 0 : -EFAULT;
}

long sys_rt_sigprocmask(int how, GuestPtr<const SignalSet> guest_new, GuestPtr<SignalSet> guest_old,
                        size_t set_bytes) {
  if (set_bytes != sizeof(SignalSet)) return -EINVAL;
  const SignalSet old = this_thread().signal_mask;
  if (guest_new) {
    SignalSet set;
    if (!read_guest(set, guest_new)) return -EFAULT;
    if (how != SIG_BLOCK && how != SIG_UNBLOCK && how != SIG_SETMASK) return -EINVAL;
    set_signal_mask(this_thread(), how == SIG_BLOCK ? old | set : how == SIG_UNBLOCK ? old & ~set : set);
  }
  return !guest_old || write_guest(guest_old, old) ? 0 : -EFAULT;
}

long sys_rt_sigpending(GuestPtr<void> guest_set, size_t set_bytes) {
  if (set_bytes > sizeof(SignalSet)) return -EINVAL;
  const SignalSet pending = pending_for(this_thread()) & this_thread().signal_mask;
  return copy_to_guest(guest_set, &pending, set_bytes) ? 0 : -EFAULT;
}

long sys_pause() {
  while (block_thread() != Wake::kSignal) {
  }
  return -EINTR;
}

long sys_rt_sigsuspend(GuestPtr<const SignalSet> mask, size_t set_bytes) {
  if (!mask) return -EFAULT;
  const long error = use_signal_mask_during_call(mask, set_bytes);
  return error != 0 ? error : sys_pause();
}

long sys_rt_sigtimedwait(GuestPtr<const SignalSet> guest_set, GuestPtr<siginfo_t> guest_info,
                         GuestPtr<const timespec> guest_timeout, size_t set_bytes) {
  if (set_bytes != sizeof(SignalSet)) return -EINVAL;
  SignalSet wanted;
  if (!read_guest(wanted, guest_set)) return -EFAULT;
  VirtualTime deadline;
  if (const long error = read_deadline(guest_timeout, deadline)) return error;
  siginfo_t info;
  for (Wake woken = Wake::kReady; !take_signal(this_thread(), wanted & ~kUnblockable, info);) {
    if (woken != Wake::kReady) return woken == Wake::kTimeout ? -EAGAIN : -EINTR;
    woken = wait_unless_stopped(this_host().signal_arrived, deadline);
    if (woken == Wake::kStop) return kNeverRestart;
  }
  return !guest_info || write_guest(guest_info, info) ? info.si_signo : -EFAULT;
}

bool may_signal(const Process& target, int signal) {
  const Process& caller = this_process();
  const Credentials::Ids &from = caller.credentials.user, &to = target.credentials.user;
  const auto owns = [&](uint32_t user) { return user == to.real || user == to.saved; };
  return &target == &caller || owns(from.real) || owns(from.effective) ||
         (caller.credentials.capabilities[0].effective >> CAP_KILL & 1) ||
         (signal == SIGCONT && caller.session == target.session);
}

bool may_signal(const Thread& target, int signal) { return may_signal(*target.process, signal); }

// Signal 0 only asks whether the receiver exists.
long send_to(auto* receiver, const siginfo_t& info) {
  if (info.si_signo != 0 && !is_signal(info.si_signo)) return -EINVAL;
  if (!receiver) return -ESRCH;
  if (!may_signal(*receiver, info.si_signo)) return -EPERM;
  return info.si_signo == 0 || send_signal(*receiver, info) ? 0 : -EAGAIN;
}

siginfo_t signal_from_caller(int signal, int code) {
  siginfo_t info = make_signal(signal, code);
  info.si_pid = this_process().pid;
  info.si_uid = this_process().credentials.user.real;
  return info;
}

// The id of any of its threads stands for a process.
Process* process_of(int id) {
  const Thread* thread = find_thread(id);
  return thread ? thread->process : find_process(id);
}

long sys_kill(int pid, int signal) {
  const siginfo_t info = signal_from_caller(signal, SI_USER);
  if (pid > 0) return send_to(process_of(pid), info);
  if (pid == INT32_MIN) return -ESRCH;
  const int group = pid == 0 ? this_process().group : -pid;
  long result = -ESRCH;
  for (Process& process : this_host().processes) {
    if (pid == -1 ? &process == &this_process() : process.group != group) continue;
    const long sent = send_to(&process, info);
    if (result != 0) result = pid == -1 && sent == -EPERM ? 0 : sent;
  }
  return result;
}

Thread* find_thread_of(int pid, int tid) {
  Thread* thread = find_thread(tid);
  return thread && thread->process->pid == pid ? thread : nullptr;
}

long sys_tkill(int tid, int signal) {
  return tid <= 0 ? -EINVAL : send_to(find_thread(tid), signal_from_caller(signal, SI_TKILL));
}

long sys_tgkill(int pid, int tid, int signal) {
  return pid <= 0 || tid <= 0 ? -EINVAL
                              : send_to(find_thread_of(pid, tid), signal_from_caller(signal, SI_TKILL));
}

long queue_to(auto* receiver, int pid, int signal, GuestPtr<const siginfo_t> guest_info) {
  siginfo_t info;
  if (!read_guest(info, guest_info)) return -EFAULT;
  if ((info.si_code >= 0 || info.si_code == SI_TKILL) && pid != this_process().pid) return -EPERM;
  info.si_signo = signal;
  return send_to(receiver, info);
}

long sys_rt_sigqueueinfo(int pid, int signal, GuestPtr<const siginfo_t> info) {
  return queue_to(process_of(pid), pid, signal, info);
}

long sys_rt_tgsigqueueinfo(int pid, int tid, int signal, GuestPtr<const siginfo_t> info) {
  return pid <= 0 || tid <= 0 ? -EINVAL : queue_to(find_thread_of(pid, tid), pid, signal, info);
}

}  // namespace

SYSCALL(rt_sigaction, sys_rt_sigaction);
POLLING_SYSCALL(rt_sigprocmask, sys_rt_sigprocmask);
POLLING_SYSCALL(rt_sigpending, sys_rt_sigpending);
SYSCALL(pause, sys_pause);
SYSCALL(rt_sigsuspend, sys_rt_sigsuspend);
SYSCALL(rt_sigtimedwait, sys_rt_sigtimedwait);
SYSCALL(kill, sys_kill);
SYSCALL(tkill, sys_tkill);
SYSCALL(tgkill, sys_tgkill);
SYSCALL(rt_sigqueueinfo, sys_rt_sigqueueinfo);
SYSCALL(rt_tgsigqueueinfo, sys_rt_tgsigqueueinfo);

}  // namespace slowlight::runtime
