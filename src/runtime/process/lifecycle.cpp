#include "runtime/process/lifecycle.hpp"

#include <sys/wait.h>

#include "runtime/cyclic_id.hpp"
#include "runtime/debug/report.hpp"
#include "runtime/fs/file_system.hpp"
#include "runtime/fs/mapped_files.hpp"
#include "runtime/fs/proc_folders.hpp"
#include "runtime/link/link.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/process/futex.hpp"
#include "runtime/process/limits.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/sched/computing.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/signal/signals.hpp"
#include "runtime/starts.hpp"
#include "runtime/time/signal_timer.hpp"

namespace slowlight::runtime {
namespace {

using State = Process::State;

constexpr int kPidAfterWrap = 300;
static_assert(kLauncherPid < kPidAfterWrap);

void kill(Thread& thread) {
  thread.killed = thread.attention = true;
  wake(thread, Wake::kSignal);
}

// Called in the process itself, while its memory can still give a backtrace. A child's end is its parent's
// business, but the crash of a daemon, which has no parent, must not pass in silence. Nor must one after the
// final SIGTERM, when a parent's exit status no longer counts.
void report_end(Process& process) {
  const bool crashed = WIFSIGNALED(process.status) && is_crash(WTERMSIG(process.status));
  const bool is_unheeded = !process.parent || this_host().terminated;
  if (std::exchange(process.end_reported, true) || !(process.is_program || (crashed && is_unheeded))) return;
  flush_mapped_files();
  gregset_t registers = {};
  this_thread().registers.store(registers);
  link::program_ended(process.program, process.status, registers,
                      process.is_program ? "" : process.threads.front()->name,
                      ignores_starts(process.program));
}

// A group or a session keeps its number after its leader has gone.
bool is_pid_taken(int pid) {
  for (const Process& process : this_host().processes) {
    if (pid == process.pid || pid == process.group || pid == process.session) return true;
  }
  return find_thread(pid) != nullptr;
}

void signal_parents_death(Process& child) {
  if (child.parent_death_signal != 0) send_signal(child, make_signal(child.parent_death_signal, SI_USER));
}

// As in Linux, a child belongs to the thread that made it, and then to the oldest that is left.
void hand_over_children(Process& parent, int gone_tid) {
  for (Process& child : this_host().processes) {
    if (child.parent != &parent || child.parent_thread != gone_tid) continue;
    child.parent_thread = parent.threads.front()->tid;
    signal_parents_death(child);
    parent.children_changed.notify();
  }
}

// Whether its parent could continue its group, as a shell does.
bool is_under_job_control(const Process& process) {
  if (!process.parent) return process.is_program && process.session == kInitPid;
  return process.parent->group != process.group && process.parent->session == process.session;
}

void hang_up_if_stranded(int group) {
  bool is_stopped = false;
  for (const Process& member : this_host().processes)
    is_stopped |= member.group == group && member.state == State::kStopped;
  if (!is_stopped || !is_orphaned(group)) return;
  for (const int signal : {SIGHUP, SIGCONT}) {
    for (Process& member : this_host().processes) {
      if (member.group == group) send_signal(member, make_signal(signal, SI_KERNEL));
    }
  }
}

void orphan_children(Process& parent) {
  for (Process& child : this_host().processes) {
    if (child.parent != &parent) continue;
    const bool was_controlled = is_under_job_control(child);
    child.parent = nullptr;
    if (child.state == State::kZombie) {
      reap(child);
    } else {
      signal_parents_death(child);
      if (was_controlled) hang_up_if_stranded(child.group);
    }
  }
}

bool is_awaited(Process& process) {
  if (!process.parent) return false;
  const SignalAction& action = process.parent->action(SIGCHLD);
  return process.exit_signal != SIGCHLD || !(action.ignores() || (action.flags & SA_NOCLDWAIT));
}

void release_process(Process& process) {
  delete_all_timers(process);
  std::exchange(process.space, nullptr)->remove_user();
  release_vfork_parent(process);
  orphan_children(process);
  process.state = State::kZombie;
  if (is_under_job_control(process)) hang_up_if_stranded(process.group);
  if (--this_host().programs_alive == 0 && !this_host().terminated) require_starts_opened(now());
  this_host().port->last_exit = now();
  notify_parent(process, process.status);
  if (!is_awaited(process)) reap(process);
}

long sys_exit_group(int code) {
  pay_before_exit(this_thread());
  if (this_thread().killed) exit_thread();
  end_process(this_process(), W_EXITCODE(code & 0xff, 0));
  exit_thread();
}

long sys_exit(int code) {
  pay_before_exit(this_thread());
  const Process& process = this_process();
  if (process.threads.front() == process.threads.back()) sys_exit_group(code);
  exit_thread();
}

}  // namespace

int allocate_pid() {
  Host& host = this_host();
  return host.last_pid = next_cyclic_id(host.last_pid, kPidAfterWrap, kPidsMax - 1, is_pid_taken);
}

bool is_orphaned(int group) {
  for (const Process& member : this_host().processes) {
    if (member.group == group && member.state != State::kZombie && is_under_job_control(member)) return false;
  }
  return true;
}

Process::Process(int pid) : ProcessCommon{pid, &own_files}, group(pid) {}

Process& create_process(AddressSpace& space) {
  Process& process = *arena().create<Process>(allocate_pid());
  process.space = &space;
  this_host().processes.push_back(process);
  ++this_host().programs_alive;
  return process;
}

void end_process(Process& process, int status) {
  if (process.state == State::kExiting || process.state == State::kZombie) return;
  if (this_host().debugged && WIFSIGNALED(status) && current.thread && current.thread->process == &process) {
    debug::report(DebugEvent::Kind::kFatalSignal, WTERMSIG(status));
  }
  process.state = State::kExiting;
  process.status = status;
  while (Thread* thread = process.parked.pop_front()) make_runnable(*thread);
  for (Thread& thread : process.threads) kill(thread);
  if (&process == current.process) report_end(process);
}

bool end_other_threads() {
  Thread& self = this_thread();
  Process& process = this_process();
  for (Thread& thread : process.threads) {
    if (&thread != &self) kill(thread);
  }
  const DeferredSignals deferred;
  while (!self.killed && process.threads.front() != process.threads.back()) wait(process.thread_exited);
  return !self.killed;
}

void exit_thread() {
  Thread& thread = this_thread();
  Process& process = this_process();
  const bool last = process.threads.front() == process.threads.back();
  release_futexes(thread);
  if (last) {
    end_process(process, 0);
    report_end(process);
    process.files->exit();
  }
  process.cpu_time += cpu_time_of(thread);
  process.threads.remove(thread);
  bequeath_deferred_costs(thread);
  note_useful_call();
  if (last) {
    release_process(process);
  } else {
    hand_over_children(process, thread.tid);
    redirect_pending_signals(process);
    process.thread_exited.notify();
  }
  retire_thread();
}

void release_vfork_parent(Process& child) {
  if (std::exchange(child.holds_parent, false) && child.parent) child.parent->children_changed.notify();
}

void reap(Process& process) {
  forget_folder_of(process.pid);
  arena().destroy(&process);
}

SYSCALL(exit, sys_exit);
SYSCALL(exit_group, sys_exit_group);

Process* find_ancestor(int pid) {
  if (!is_ancestor(pid)) return nullptr;
  for (Process& known : this_host().ancestors) {
    if (known.pid == pid) return &known;
  }
  Process& process = *arena().create<Process>(pid);
  this_host().ancestors.push_back(process);
  set_initial_limits(process);
  const std::string_view name = pid == kInitPid ? "init" : "slowlight";
  process.files->command_line = {name.data(), name.size() + 1};
  process.files->root = process.files->folder = file_system().root;
  Thread& thread = create_thread(process, pid, nullptr);
  name.copy(thread.name, name.size());
  thread.blocked = true;
  return &process;
}

}  // namespace slowlight::runtime
