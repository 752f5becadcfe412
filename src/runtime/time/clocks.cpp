#include "runtime/time/clocks.hpp"

#include <cerrno>

#include "runtime/sched/cores.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {
namespace {

// Linux names a CPU-time clock by the complement of an id, above three bits that say what is counted.
constexpr int kCpuClockBits = 3;
constexpr int kPerThread = 4;
constexpr int kScheduledTime = 2;
constexpr int kDeviceClock = 3;

clockid_t cpu_clock(int id, int scope) { return ~id << kCpuClockBits | scope | kScheduledTime; }
int owner_of(clockid_t clock) { return ~(clock >> kCpuClockBits); }

// How much of a core the thread uses now, in a unit that only serves to compare.
uint64_t present_share(const Thread& thread) {
  constexpr uint64_t kWhole = 1 << 20;
  Host& host = this_host();
  if (host.cores) return thread.blocked ? 0 : host.cores->share_of(thread, Duration{kWhole}).count();
  if (host.joint_wait.spinners != 0 && thread.spinning.is_waiting) return kWhole;
  if (current.thread && !current.thread->blocked) return &thread == current.thread ? kWhole : 0;
  const auto* poller = static_cast<const ThreadWaiter*>(host.backing_off.first());
  return poller && poller->thread == &thread ? kWhole : 0;
}

bool advances(const Thread& thread, clockid_t clock) {
  return owner_of(clock) == (clock & kPerThread ? thread.tid : thread.process->pid);
}

[[gnu::noinline]] long show_cpu_clock(clockid_t clock, GuestPtr<timespec> guest_time) {
  const std::optional<LongDuration> used = read_cpu_clock(clock);
  if (!used) return -EINVAL;
  return write_guest(guest_time, long_timespec(*used)) ? 0 : -EFAULT;
}

long sys_clock_getres(clockid_t clock, GuestPtr<timespec> guest_resolution) {
  const ClockKind kind = kind_of_clock(clock);
  if (kind == ClockKind::kInvalid || (kind == ClockKind::kCpuTime && !read_cpu_clock(clock))) return -EINVAL;
  return !guest_resolution || write_guest(guest_resolution, timespec{0, 1}) ? 0 : -EFAULT;
}

long sys_gettimeofday(GuestPtr<timeval> guest_time, GuestPtr<struct timezone> guest_zone) {
  this_thread().calibration.note(this_thread(), CalibrationWatch::Read::kTimeOfDay, now());
  const timeval time = to_timeval(realtime_at(now()));
  if (guest_time && !write_guest(guest_time, time)) return -EFAULT;
  const struct timezone utc {};
  return !guest_zone || write_guest(guest_zone, utc) ? 0 : -EFAULT;
}

long sys_time(GuestPtr<time_t> guest_time) {
  const time_t seconds = realtime_at(now()).tv_sec;
  return !guest_time || write_guest(guest_time, seconds) ? seconds : -EFAULT;
}

long refuse_to_set_clock() {
  note_unsupported("setting the clock");
  return -EPERM;
}

long sys_clock_nanosleep(clockid_t clock, int flags, GuestPtr<const timespec> guest_time,
                         GuestPtr<timespec> guest_left) {
  const ClockKind kind = kind_of_clock(clock);
  if (kind == ClockKind::kInvalid) return -EINVAL;
  if (kind == ClockKind::kCpuTime) {
    note_unsupported("clock_nanosleep on a CPU-time clock");
    return -EOPNOTSUPP;
  }
  timespec time;
  if (!read_guest(time, guest_time)) return -EFAULT;
  if (!is_valid(time)) return -EINVAL;
  const bool absolute = (flags & TIMER_ABSTIME) != 0;
  const Duration start = own_time();
  const VirtualTime deadline = absolute ? time_when(clock, time) : deadline_after(to_duration(time));
  while (now() < deadline) {
    if (block_thread(deadline) != Wake::kSignal || now() >= deadline) continue;
    if (absolute || !guest_left) return -EINTR;
    return write_guest(guest_left, long_timespec(to_long_duration(time) - (own_time() - start))) ? -EINTR
                                                                                                 : -EFAULT;
  }
  return 0;
}

long sys_nanosleep(GuestPtr<const timespec> time, GuestPtr<timespec> left) {
  return sys_clock_nanosleep(CLOCK_MONOTONIC, 0, time, left);
}

}  // namespace

[[gnu::hot, gnu::flatten]] long sys_clock_gettime(clockid_t clock, GuestPtr<timespec> guest_time) {
  this_thread().calibration.note(this_thread(), CalibrationWatch::Read::kClock, now());
  timespec time;
  switch (kind_of_clock(clock)) {
    case ClockKind::kMonotonic:
      time = to_timespec(since_boot());
      break;
    case ClockKind::kRealtime:
      time = realtime_at(now());
      break;
    case ClockKind::kCpuTime:
      return show_cpu_clock(clock, guest_time);
    default:
      return -EINVAL;
  }
  return write_guest(guest_time, time) ? 0 : -EFAULT;
}

[[gnu::hot]] ClockKind kind_of_clock(clockid_t clock) {
  switch (clock) {
    case CLOCK_MONOTONIC:
    case CLOCK_MONOTONIC_RAW:
    case CLOCK_MONOTONIC_COARSE:
    case CLOCK_BOOTTIME:
    case CLOCK_BOOTTIME_ALARM:
      return ClockKind::kMonotonic;
    case CLOCK_REALTIME:
    case CLOCK_REALTIME_COARSE:
    case CLOCK_REALTIME_ALARM:
    case CLOCK_TAI:
      return ClockKind::kRealtime;
    case CLOCK_PROCESS_CPUTIME_ID:
    case CLOCK_THREAD_CPUTIME_ID:
      return ClockKind::kCpuTime;
    default:
      return clock < 0 && (clock & kDeviceClock) != kDeviceClock ? ClockKind::kCpuTime : ClockKind::kInvalid;
  }
}

clockid_t pinned_clock(clockid_t clock) {
  if (kind_of_clock(clock) != ClockKind::kCpuTime || (clock < 0 && owner_of(clock) != 0)) return clock;
  const bool per_thread = clock < 0 ? (clock & kPerThread) != 0 : clock == CLOCK_THREAD_CPUTIME_ID;
  return per_thread ? cpu_clock(this_thread().tid, kPerThread) : cpu_clock(this_process().pid, 0);
}

[[gnu::noinline]] std::optional<LongDuration> read_cpu_clock(clockid_t clock) {
  clock = pinned_clock(clock);
  if (clock & kPerThread) {
    if (const Thread* thread = find_thread(owner_of(clock))) return by_own_clock(cpu_time_of(*thread));
  } else if (const Process* process = find_process(owner_of(clock))) {
    return by_own_clock(cpu_time_of(*process));
  }
  return std::nullopt;
}

Thread* user_of_clock(clockid_t clock, Process& process) {
  if (kind_of_clock(clock) != ClockKind::kCpuTime) return nullptr;
  Thread* user = nullptr;
  uint64_t shares = 0;
  Duration recent_max{};
  for (Thread& thread : process.threads) {
    if (!advances(thread, clock)) continue;
    const uint64_t share = present_share(thread);
    shares += share;
    const Duration recent = cpu_time_of(thread) - thread.old_cpu_time;
    thread.old_cpu_time += recent / 2;  // not all, since another timer may be due now
    recent_max = std::max(recent_max, recent);
    if (shares != 0 ? draw_for(thread, to_ns(now())) % shares < share : recent == recent_max) user = &thread;
  }
  return user;
}

bool is_advancing(clockid_t clock, const Process& process) {
  for (const Thread& thread : process.threads) {
    if (advances(thread, clock) && !thread.blocked) return process.state == Process::State::kRunning;
  }
  return false;
}

LongDuration since_time_zero(clockid_t clock, const timespec& shown) {
  switch (kind_of_clock(clock)) {
    case ClockKind::kMonotonic:
      return to_long_duration(shown) - current.host->uptime;
    case ClockKind::kRealtime:
      return to_long_duration(shown) - std::chrono::seconds(kRealtimeStartSeconds) -
             current.host->clock.offset;
    default:
      return to_long_duration(shown);
  }
}

VirtualTime time_when(clockid_t clock, const timespec& shown) {
  return bounded_time(since_time_zero(clock, shown));
}

POLLING_SYSCALL(clock_gettime, sys_clock_gettime);
POLLING_SYSCALL(clock_getres, sys_clock_getres);
POLLING_SYSCALL(gettimeofday, sys_gettimeofday);
POLLING_SYSCALL(time, sys_time);
SYSCALL(clock_settime, refuse_to_set_clock);
SYSCALL(settimeofday, refuse_to_set_clock);
SYSCALL(clock_nanosleep, sys_clock_nanosleep);
SYSCALL(nanosleep, sys_nanosleep);

}  // namespace slowlight::runtime
