// Waiting for children, and what processes have used.
#include <sys/times.h>
#include <sys/wait.h>

#include <cerrno>

#include "runtime/process/lifecycle.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/sched/start_up.hpp"
#include "runtime/signal/signals.hpp"
#include "runtime/time/clocks.hpp"

namespace slowlight::runtime {
namespace {

constexpr int kThreadOptions = __WNOTHREAD | __WALL | __WCLONE;

struct Change {
  int status = 0;
  siginfo_t info = make_signal(0, 0);  // si_pid is 0 if nothing has changed
  LongDuration cpu_time{};
};

// All of it counts as user time.
bool write_usage(GuestPtr<rusage> guest_usage, LongDuration cpu_time) {
  if (guest_usage) note_time_shown();
  return !guest_usage || write_guest(guest_usage, rusage{.ru_utime = to_timeval(long_timespec(cpu_time))});
}

bool is_selected(const Process& child, idtype_t type, int id, int options) {
  if (child.parent != &this_process()) return false;
  if ((options & __WNOTHREAD) && child.parent_thread != this_thread().tid) return false;
  if (!(options & __WALL) && (child.exit_signal != SIGCHLD) != ((options & __WCLONE) != 0)) return false;
  return type == P_ALL || id == (type == P_PID ? child.pid : child.group);
}

bool take_change(Process& child, int options, Change& change) {
  const bool ended = child.state == Process::State::kZombie;
  const int status = ended ? child.status : child.unreported_change;
  const int needed = ended ? WEXITED : WIFCONTINUED(status) ? WCONTINUED : WIFSTOPPED(status) ? WSTOPPED : 0;
  if (!(options & needed)) return false;
  change = {status, describe_child(child, status),
            by_own_clock(cpu_time_of(child)) + child.children_cpu_time};
  if (options & WNOWAIT) return true;
  child.unreported_change = 0;
  if (ended) {
    this_process().children_cpu_time += change.cpu_time;
    reap(child);
  }
  return true;
}

long wait_for_change(idtype_t type, int id, int options, Change& change) {
  if (type == P_PGID && id == 0) id = this_process().group;
  for (bool interrupted = false;;) {
    bool any = false;
    for (Process& child : this_host().processes) {
      if (!is_selected(child, type, id, options)) continue;
      if (take_change(child, options, change)) return 0;
      any |= child.state != Process::State::kZombie;  // which can change no more
    }
    if (!any) return -ECHILD;
    if (options & WNOHANG) return 0;
    if (interrupted) return kRestartable;
    interrupted = wait(this_process().children_changed) == Wake::kSignal;
  }
}

long sys_wait4(int pid, GuestPtr<int> guest_status, int options, GuestPtr<rusage> guest_usage) {
  if (options & ~(WNOHANG | WUNTRACED | WCONTINUED | kThreadOptions)) return -EINVAL;
  if (pid == INT32_MIN) return -ESRCH;
  Change change;
  const idtype_t type = pid == -1 ? P_ALL : pid > 0 ? P_PID : P_PGID;
  if (const long error = wait_for_change(type, pid > 0 ? pid : -pid, options | WEXITED, change)) return error;
  if (change.info.si_pid == 0) return 0;
  if (guest_status && !write_guest(guest_status, change.status)) return -EFAULT;
  return write_usage(guest_usage, change.cpu_time) ? change.info.si_pid : -EFAULT;
}

long sys_waitid(int type, int id, GuestPtr<siginfo_t> guest_info, int options, GuestPtr<rusage> guest_usage) {
  constexpr int kChanges = WEXITED | WSTOPPED | WCONTINUED;
  if (!(options & kChanges) || (options & ~(kChanges | WNOHANG | WNOWAIT | kThreadOptions))) return -EINVAL;
  if (type == P_PIDFD) note_unsupported("waitid P_PIDFD");
  if (type != P_ALL && !(type == P_PID && id > 0) && !(type == P_PGID && id >= 0)) return -EINVAL;
  Change change;
  if (const long error = wait_for_change(static_cast<idtype_t>(type), id, options, change)) return error;
  if (guest_info && !write_guest(guest_info, change.info)) return -EFAULT;
  return write_usage(guest_usage, change.cpu_time) ? 0 : -EFAULT;
}

long sys_getrusage(int who, GuestPtr<rusage> guest_usage) {
  if (who != RUSAGE_SELF && who != RUSAGE_CHILDREN && who != RUSAGE_THREAD) return -EINVAL;
  const LongDuration used = who == RUSAGE_SELF     ? by_own_clock(cpu_time_of(this_process()))
                            : who == RUSAGE_THREAD ? by_own_clock(cpu_time_of(this_thread()))
                                                   : this_process().children_cpu_time;
  return guest_usage && write_usage(guest_usage, used) ? 0 : -EFAULT;
}

long sys_times(GuestPtr<tms> guest_times) {
  const tms used{.tms_utime = static_cast<clock_t>(by_own_clock(cpu_time_of(this_process())) / kClockTick),
                 .tms_cutime = static_cast<clock_t>(this_process().children_cpu_time / kClockTick)};
  return !guest_times || write_guest(guest_times, used) ? since_boot() / kClockTick : -EFAULT;
}

}  // namespace

POLLING_SYSCALL(wait4, sys_wait4);
POLLING_SYSCALL(waitid, sys_waitid);
POLLING_SYSCALL(getrusage, sys_getrusage);
POLLING_SYSCALL(times, sys_times);

}  // namespace slowlight::runtime
