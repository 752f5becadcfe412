#include "runtime/signal/signals.hpp"

#include <sys/wait.h>

#include <cerrno>
#include <cstring>

#include "runtime/debug/report.hpp"
#include "runtime/network_stack.hpp"
#include "runtime/process/lifecycle.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/signal/frame.hpp"
#include "runtime/time/signal_timer.hpp"

namespace slowlight::runtime {
namespace {

using State = Process::State;

// By their default action. All others end the process.
constexpr SignalSet kHarmless = set_of(SIGCHLD, SIGCONT, SIGURG, SIGWINCH);
constexpr SignalSet kStopping = set_of(SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU);
constexpr SignalSet kCrashes = kFaultSignals | set_of(SIGQUIT, SIGABRT, SIGXCPU, SIGXFSZ);

constexpr uint64_t kSyscallInstructionBytes = 2;

void alert(Thread& thread) {
  thread.attention = true;
  wake(thread, Wake::kSignal);
}

void change_state(Process& process, State state, int status) {
  process.state = state;
  process.unreported_change = status;
  notify_parent(process, status);
}

// Its threads stay where they are, inside their calls, and are no longer chosen. Only Linux's calls are left,
// those that are moving packets, and the waits that a stop ends.
void stop(Process& process, int signal) {
  if (process.state != State::kRunning) return;
  for (Thread& thread : process.threads) thread.attention = thread.was_stopped = true;
  change_state(process, State::kStopped, W_STOPCODE(signal));
  for (Thread& thread : process.threads) {
    if (thread.linux_call) this_host().stack->interrupt(thread.linux_call);
    if (thread.wakes_at_stop) wake(thread, Wake::kStop);
  }
}

void resume(Process& process) {
  discard_signals(process, kStopping);
  if (process.state != State::kStopped) return;
  while (Thread* thread = process.parked.pop_front()) make_runnable(*thread);
  change_state(process, State::kRunning, __W_CONTINUED);
}

void take_default_action(Process& process, int signal) {
  if (set_of(signal) & kStopping) {
    if (signal == SIGSTOP || !is_orphaned(process.group)) stop(process, signal);
  } else if (!(set_of(signal) & kHarmless)) {
    end_process(process, signal);
  }
}

bool accepts(const Thread& thread, int signal) {
  return !thread.killed && !(thread.signal_mask & set_of(signal));
}

// The oldest thread that does not block the signal, or null.
Thread* receiver_of(Process& process, int signal) {
  for (Thread& thread : process.threads) {
    if (accepts(thread, signal)) return &thread;
  }
  return nullptr;
}

// `receiver` is null if the signal is blocked.
bool post(Process& process, PendingSignals& queue, Thread* receiver, const siginfo_t& info) {
  const int signal = info.si_signo;
  if (process.state == State::kExiting || process.state == State::kZombie) return true;
  if (is_ancestor(process.pid)) {
    if (process.pid == kLauncherPid) note_unsupported("signal to a program's parent (has no effect)");
    return true;
  }
  if (signal == SIGCONT) resume(process);
  if (set_of(signal) & kStopping) discard_signals(process, set_of(SIGCONT));
  if (receiver && is_ignored(process, signal)) return true;
  // A crash waits for its thread, whose registers give the backtrace.
  const bool immediate = signal == SIGKILL || (process.state == State::kRunning && !is_crash(signal));
  if (receiver && immediate && process.action(signal).is_default()) {
    take_default_action(process, signal);
    return true;
  }
  if (!queue.add(info)) return false;
  if (receiver) alert(*receiver);
  this_host().signal_arrived.notify();
  return true;
}

void restart(Registers& registers, long call) {
  registers.rax = call;
  registers.rip -= kSyscallInstructionBytes;
}

void run_handler(Thread& thread, const siginfo_t& info) {
  if (this_host().debugged) debug::report(DebugEvent::Kind::kSignal, info.si_signo);
  SignalAction& installed = thread.process->action(info.si_signo);
  const SignalAction action = installed;
  if (action.flags & SA_RESETHAND) installed.handler = 0;
  const SignalSet mask_after = thread.has_call_mask ? thread.mask_before_call : thread.signal_mask;
  if (!push_signal_frame(thread, action, info, mask_after)) return end_process(*thread.process, SIGSEGV);
  thread.has_call_mask = false;
  set_signal_mask(thread,
                  thread.signal_mask | action.mask | (action.flags & SA_NODEFER ? 0 : set_of(info.si_signo)));
}

}  // namespace

siginfo_t make_signal(int signal, int code) {
  siginfo_t info;
  memset(&info, 0, sizeof info);
  info.si_signo = signal;
  info.si_code = code;
  return info;
}

void discard_signals(Process& process, SignalSet signals) {
  process.pending.discard(signals);
  for (Thread& thread : process.threads) thread.pending.discard(signals);
}

void reset_signal_handlers(Process& process) {
  for (SignalAction& action : process.actions) action = {.handler = action.ignores() ? action.handler : 0};
}

bool is_crash(int signal) { return (set_of(signal) & kCrashes) != 0; }

bool is_ignored(Process& process, int signal) {
  const SignalAction& action = process.action(signal);
  return action.ignores() || (action.is_default() && (set_of(signal) & kHarmless));
}

bool send_signal(Process& process, const siginfo_t& info, Thread* preferred) {
  const int signal = info.si_signo;
  return post(process, process.pending,
              preferred && accepts(*preferred, signal) ? preferred : receiver_of(process, signal), info);
}

bool send_signal(Thread& thread, const siginfo_t& info) {
  return post(*thread.process, thread.pending, thread.signal_mask & set_of(info.si_signo) ? nullptr : &thread,
              info);
}

void raise_signal(int signal) {
  siginfo_t info = make_signal(signal, SI_USER);
  info.si_pid = this_process().pid;
  send_signal(this_thread(), info);
}

void force_signal(int signal, int code, void* address) {
  Thread& thread = this_thread();
  pay_for_instructions();
  if ((thread.signal_mask & set_of(signal)) || thread.process->action(signal).ignores()) {
    return end_process(*thread.process, signal);
  }
  siginfo_t info = make_signal(signal, code);
  info.si_addr = address;
  send_signal(thread, info);
}

bool take_signal(Thread& thread, SignalSet wanted, siginfo_t& info) {
  if (!thread.pending.take(wanted, info) && !thread.process->pending.take(wanted, info)) return false;
  if (info.si_code == SI_TIMER) note_timer_signal_taken(*thread.process, info);
  return true;
}

void set_signal_mask(Thread& thread, SignalSet mask) {
  thread.signal_mask = mask & ~kUnblockable;
  if (pending_for(thread) == 0) return;
  thread.attention = true;
  redirect_pending_signals(*thread.process);
}

void redirect_pending_signals(Process& process) {
  for (SignalSet left = process.pending.set(); left != 0; left &= left - 1) {
    if (Thread* receiver = receiver_of(process, __builtin_ctzll(left) + 1)) alert(*receiver);
  }
}

[[gnu::hot]] long use_signal_mask_during_call(GuestPtr<const void> mask, size_t mask_bytes) {
  if (!mask) return 0;
  if (mask_bytes != sizeof(SignalSet)) return -EINVAL;
  SignalSet blocked;
  if (!read_guest(blocked, mask)) return -EFAULT;
  Thread& thread = this_thread();
  if (blocked == thread.signal_mask) return 0;
  thread.mask_before_call = thread.signal_mask;
  thread.has_call_mask = thread.attention = true;
  set_signal_mask(thread, blocked);
  return 0;
}

void deliver_signals(long interrupted_call) {
  Thread& thread = this_thread();
  const auto restore_mask = [&] {
    if (std::exchange(thread.has_call_mask, false)) set_signal_mask(thread, thread.mask_before_call);
  };
  if (interrupted_call == kNoCall) restore_mask();
  for (siginfo_t info; !thread.killed && take_signal(thread, ~thread.signal_mask, info);) {
    const SignalAction& action = thread.process->action(info.si_signo);
    if (action.ignores()) continue;
    if (action.is_default()) {
      take_default_action(*thread.process, info.si_signo);
      continue;
    }
    if (const long call = std::exchange(interrupted_call, kNoCall); call != kNoCall) {
      const long result = std::exchange(thread.registers.rax, -EINTR);
      if (result == kAlwaysRestart || (result == kRestartable && (action.flags & SA_RESTART)))
        restart(thread.registers, call);
    }
    run_handler(thread, info);
  }
  // No handler ran, so the guest must not notice the interruption.
  if (interrupted_call != kNoCall && static_cast<long>(thread.registers.rax) == kNeverRestart) {
    thread.registers.rax = -EINTR;
  } else if (interrupted_call != kNoCall) {
    restart(thread.registers, interrupted_call);
  }
  restore_mask();
}

siginfo_t describe_child(const Process& child, int status) {
  siginfo_t info = make_signal(SIGCHLD, WIFEXITED(status)      ? CLD_EXITED
                                        : WIFCONTINUED(status) ? CLD_CONTINUED
                                        : WIFSTOPPED(status)   ? CLD_STOPPED
                                                               : CLD_KILLED);
  info.si_pid = child.pid;
  info.si_uid = child.credentials.user.real;
  info.si_status = WIFCONTINUED(status)  ? SIGCONT
                   : WIFSIGNALED(status) ? WTERMSIG(status)
                                         : WEXITSTATUS(status);
  return info;
}

void notify_parent(Process& child, int status) {
  if (!child.parent) return;
  Process& parent = *child.parent;
  parent.children_changed.notify();
  siginfo_t info = describe_child(child, status);
  if (child.state == State::kZombie) {
    info.si_signo = child.exit_signal;
  } else if (parent.action(SIGCHLD).flags & SA_NOCLDSTOP) {
    return;
  }
  if (info.si_signo != 0 && !parent.action(info.si_signo).ignores()) send_signal(parent, info);
}

}  // namespace slowlight::runtime
