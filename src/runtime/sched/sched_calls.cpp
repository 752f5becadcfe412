// The sched_* calls, for a host with one scheduling policy.
#include <sched.h>

#include <algorithm>
#include <bit>
#include <cerrno>

#include "runtime/sched/cores.hpp"
#include "runtime/sched/polling.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/sched/starving.hpp"

namespace slowlight::runtime {
namespace {

long check_thread(int tid) { return tid < 0 ? -EINVAL : tid == 0 || find_thread(tid) ? 0 : -ESRCH; }

bool is_realtime(int policy) { return policy == SCHED_FIFO || policy == SCHED_RR; }
bool is_ordinary(int policy) {
  return policy == SCHED_OTHER || policy == SCHED_BATCH || policy == SCHED_IDLE;
}

long sys_sched_yield() {
  yield_after_poll(this_thread());
  return note_repeatable(0, 0);
}

Thread& named_thread(int tid) { return tid == 0 ? this_thread() : *find_thread(tid); }

long sys_sched_getaffinity(int tid, uint32_t bytes, GuestPtr<uint64_t> guest_mask) {
  if (bytes == 0 || bytes % sizeof(uint64_t) != 0) return -EINVAL;
  if (check_thread(tid) != 0) return -ESRCH;
  return write_guest(guest_mask, affinity_of(named_thread(tid))) ? sizeof(uint64_t) : -EFAULT;
}

long sys_sched_setaffinity(int tid, uint32_t bytes, GuestPtr<const void> guest_mask) {
  uint64_t mask = 0;
  if (!copy_from_guest(&mask, guest_mask, std::min(bytes, (core_count() + 7) / 8))) return -EFAULT;
  if (std::countr_zero(mask) >= static_cast<int>(core_count())) {
    note_unsupported(core_count() == 1 ? "sched_setaffinity without CPU 0"
                                       : "sched_setaffinity with none of host.cores");
    return -EINVAL;
  }
  if (check_thread(tid) != 0) return -ESRCH;
  named_thread(tid).affinity = mask;
  if (Cores* cores = this_host().cores) cores->confine(named_thread(tid));
  return 0;
}

long sys_sched_getscheduler(int tid) { return check_thread(tid); }  // SCHED_OTHER is 0

long sys_sched_getparam(int tid, GuestPtr<sched_param> guest_parameters) {
  if (const long error = check_thread(tid)) return error;
  return write_guest(guest_parameters, sched_param{}) ? 0 : -EFAULT;
}

long sys_sched_setscheduler(int tid, int policy, GuestPtr<const sched_param> guest_parameters) {
  sched_param parameters;
  if (!guest_parameters) return -EINVAL;
  if (!read_guest(parameters, guest_parameters)) return -EFAULT;
  if (policy & SCHED_RESET_ON_FORK) note_unsupported("SCHED_RESET_ON_FORK (has no effect)");
  policy &= ~SCHED_RESET_ON_FORK;
  if (policy == SCHED_OTHER) return parameters.sched_priority == 0 ? check_thread(tid) : -EINVAL;
  if (!is_realtime(policy) && !is_ordinary(policy)) return -EINVAL;
  note_unsupported("scheduling policy", policy);
  return -EPERM;
}

long sys_sched_setparam(int tid, GuestPtr<const sched_param> parameters) {
  return sys_sched_setscheduler(tid, SCHED_OTHER, parameters);
}

template <int kRealtimePriority>
long priority_bound(int policy) {
  return is_realtime(policy) ? kRealtimePriority : is_ordinary(policy) ? 0 : -EINVAL;
}

long sys_sched_rr_get_interval(int tid, GuestPtr<timespec> guest_turn) {
  if (const long error = check_thread(tid)) return error;
  return write_guest(guest_turn, to_timespec(kTurn)) ? 0 : -EFAULT;
}

long for_each_named_thread(int which, int who, const auto& visit) {
  if (which < PRIO_PROCESS || which > PRIO_USER) return -EINVAL;
  const int own[] = {this_thread().tid, this_process().group,
                     static_cast<int>(this_process().credentials.user.real)};
  long result = -ESRCH;
  for (Process& process : this_host().processes) {
    for (Thread& thread : process.threads) {
      const int names[] = {thread.tid, process.group, static_cast<int>(process.credentials.user.real)};
      if (names[which] != (who == 0 ? own[which] : who)) continue;
      visit(thread);
      result = 0;
    }
  }
  return result;
}

long sys_getpriority(int which, int who) {
  int least = PRIO_MAX;
  const long error = for_each_named_thread(
      which, who, [&](const Thread& thread) { least = std::min<int>(least, thread.nice); });
  return error != 0 ? error : PRIO_MAX - least;
}

long sys_setpriority(int which, int who, int wanted) {
  const auto nice = static_cast<int8_t>(std::clamp(wanted, PRIO_MIN, PRIO_MAX - 1));
  this_host().has_niceness |= nice != 0;
  Cores* cores = this_host().cores;
  return for_each_named_thread(
      which, who, [&](Thread& thread) { cores ? cores->renice(thread, nice) : void(thread.nice = nice); });
}

}  // namespace

YIELDING_SYSCALL(sched_yield, sys_sched_yield);
SYSCALL(sched_getaffinity, sys_sched_getaffinity);
SYSCALL(sched_setaffinity, sys_sched_setaffinity);
SYSCALL(sched_getscheduler, sys_sched_getscheduler);
SYSCALL(sched_setscheduler, sys_sched_setscheduler);
SYSCALL(sched_getparam, sys_sched_getparam);
SYSCALL(sched_setparam, sys_sched_setparam);
SYSCALL(sched_get_priority_min, priority_bound<1>);
SYSCALL(sched_get_priority_max, priority_bound<99>);
SYSCALL(sched_rr_get_interval, sys_sched_rr_get_interval);
SYSCALL(getpriority, sys_getpriority);
SYSCALL(setpriority, sys_setpriority);

}  // namespace slowlight::runtime
