#include "runtime/time/signal_timer.hpp"

#include <algorithm>
#include <cerrno>
#include <climits>

#include "runtime/cyclic_id.hpp"
#include "runtime/sched/cores.hpp"
#include "runtime/sched/host_faults.hpp"
#include "runtime/signal/signals.hpp"

namespace slowlight::runtime {
namespace {

// A timer on a CPU-time clock expires once in Linux's tick at most. The clock stands still while its owner
// sleeps, and is then looked at no more often than that.
constexpr Duration kCpuClockTick = 1ms, kCpuClockLookMin = 1us;

SignalTimer* find_timer(Process& process, int id) {
  for (SignalTimer& timer : process.timers) {
    if (timer.id == id) return &timer;
  }
  return nullptr;
}

SignalTimer* find_posix_timer(int id) { return id < 0 ? nullptr : find_timer(this_process(), id); }

// An armed timer never shows less than `resolution`.
LongDuration time_left(const SignalTimer& timer, LongDuration resolution) {
  const std::optional<LongDuration> reading = timer.reading();
  return timer.expiry && reading ? std::max(*timer.expiry - *reading, resolution) : LongDuration{};
}

void set(SignalTimer& timer, const itimerspec& setting, bool absolute) {
  const bool disarms = setting.it_value.tv_sec == 0 && setting.it_value.tv_nsec == 0;
  timer.interval = disarms ? LongDuration{} : to_long_duration(setting.it_interval);
  timer.expiry = absolute ? since_time_zero(timer.clock, setting.it_value)
                          : timer.reading().value_or(Duration{}) + to_long_duration(setting.it_value);
  if (disarms) timer.expiry.reset();
  timer.overrun = 0;
  timer.arm();
}

long sys_timer_create(clockid_t clock, GuestPtr<const sigevent> guest_event, GuestPtr<int> guest_id) {
  Process& process = this_process();
  const int id = next_cyclic_id(process.last_timer_id, 0, INT_MAX, find_posix_timer);
  sigevent event{.sigev_signo = SIGALRM, .sigev_notify = SIGEV_SIGNAL};
  event.sigev_value.sival_int = id;
  if (guest_event && !read_guest(event, guest_event)) return -EFAULT;
  if (kind_of_clock(clock) == ClockKind::kInvalid) return -EINVAL;
  if (event.sigev_notify == SIGEV_THREAD_ID) {
    const Thread* thread = find_thread(event._sigev_un._tid);
    if (!thread || thread->process != &process) return -EINVAL;
  } else if (event.sigev_notify != SIGEV_SIGNAL && event.sigev_notify != SIGEV_THREAD &&
             event.sigev_notify != SIGEV_NONE) {
    return -EINVAL;
  }
  if (event.sigev_notify != SIGEV_NONE && !is_signal(event.sigev_signo)) return -EINVAL;
  if (!write_guest(guest_id, id)) return -EFAULT;
  arena().create<SignalTimer>(process, process.last_timer_id = id, clock, event);
  return 0;
}

long sys_timer_gettime(int id, GuestPtr<itimerspec> guest_setting) {
  const SignalTimer* timer = find_posix_timer(id);
  if (!timer) return -EINVAL;
  return write_guest(guest_setting,
                     itimerspec{long_timespec(timer->interval), long_timespec(time_left(*timer, 1ns))})
             ? 0
             : -EFAULT;
}

long sys_timer_settime(int id, int flags, GuestPtr<const itimerspec> guest_new,
                       GuestPtr<itimerspec> guest_old) {
  SignalTimer* timer = find_posix_timer(id);
  itimerspec setting;
  if (!timer || !guest_new) return -EINVAL;
  if (!read_guest(setting, guest_new)) return -EFAULT;
  if (!is_valid(setting.it_value) || !is_valid(setting.it_interval)) return -EINVAL;
  const long result = guest_old ? sys_timer_gettime(id, guest_old) : 0;
  set(*timer, setting, (flags & TIMER_ABSTIME) != 0);
  return result;
}

long sys_timer_getoverrun(int id) {
  const SignalTimer* timer = find_posix_timer(id);
  return timer ? timer->overrun : -EINVAL;
}

long sys_timer_delete(int id) {
  SignalTimer* timer = find_posix_timer(id);
  arena().destroy(timer);
  return timer ? 0 : -EINVAL;
}

// Made on first use. Null if there is no such kind.
SignalTimer* interval_timer(int which) {
  constexpr int kSignalOf[] = {SIGALRM, SIGVTALRM, SIGPROF};
  if (which < ITIMER_REAL || which > ITIMER_PROF) return nullptr;
  if (SignalTimer* timer = find_timer(this_process(), ~which)) return timer;
  return arena().create<SignalTimer>(this_process(), ~which,
                                     which == ITIMER_REAL ? CLOCK_MONOTONIC : CLOCK_PROCESS_CPUTIME_ID,
                                     sigevent{.sigev_signo = kSignalOf[which], .sigev_notify = SIGEV_SIGNAL});
}

long sys_getitimer(int which, GuestPtr<itimerval> guest_setting) {
  const SignalTimer* timer = interval_timer(which);
  if (!timer) return -EINVAL;
  return write_guest(guest_setting, itimerval{to_timeval(long_timespec(timer->interval)),
                                              to_timeval(long_timespec(time_left(*timer, 1us)))})
             ? 0
             : -EFAULT;
}

long sys_setitimer(int which, GuestPtr<const itimerval> guest_new, GuestPtr<itimerval> guest_old) {
  SignalTimer* timer = interval_timer(which);
  itimerval wanted{};
  if (guest_new && !read_guest(wanted, guest_new)) return -EFAULT;
  const auto exact = [](const timeval& time) {
    return timespec{time.tv_sec, std::clamp(time.tv_usec, -1L, 1'000'000L) * 1000};
  };
  const itimerspec setting{exact(wanted.it_interval), exact(wanted.it_value)};
  if (!timer || !is_valid(setting.it_value) || !is_valid(setting.it_interval)) return -EINVAL;
  const long result = guest_old ? sys_getitimer(which, guest_old) : 0;
  set(*timer, setting, false);
  return result;
}

long sys_alarm(uint32_t seconds) {
  SignalTimer& timer = *interval_timer(ITIMER_REAL);
  const LongDuration left = time_left(timer, 1s);
  set(timer, {.it_value = {seconds, 0}}, false);
  return static_cast<long>((left + 500ms) / 1s);
}

}  // namespace

SignalTimer::SignalTimer(Process& process, int id, clockid_t clock, const sigevent& event)
    : process(process), id(id), clock(pinned_clock(clock)), event(event) {
  process.timers.push_back(*this);
}

std::optional<LongDuration> SignalTimer::reading() const {
  return kind_of_clock(clock) == ClockKind::kCpuTime ? read_cpu_clock(clock) : own_time();
}

void SignalTimer::arm() {
  const std::optional<LongDuration> shown = reading();
  if (!expiry || !shown) return timers().cancel(timer);
  LongDuration wait = std::max(*expiry, next_tick) - *shown;
  if (kind_of_clock(clock) == ClockKind::kCpuTime) {  // which all cores may advance at once
    rests = !is_advancing(clock, process);
    this_host().has_cpu_timers = true;
    wait = std::max<LongDuration>(wait / core_count(), rests ? kCpuClockTick : kCpuClockLookMin);
  }
  timers().arm(timer, bounded_time(own_time() + std::max(wait, LongDuration{})));
}

void SignalTimer::expire(VirtualTime) {
  const Host& host = this_host();
  if (host.faults && host.faults->is_pausing() && kind_of_clock(clock) == ClockKind::kCpuTime)
    return timers().arm(timer, host.devices[0].nic.awake_from(now()) + Duration{1});
  const std::optional<LongDuration> shown = reading();
  if (shown && expiry && *shown >= std::max(*expiry, next_tick)) {
    if (kind_of_clock(clock) == ClockKind::kCpuTime) next_tick = (*shown / kCpuClockTick + 1) * kCpuClockTick;
    const bool repeats = interval != Duration{};
    const __int128 missed = repeats ? (*shown - *expiry) / interval : 0;
    expiry = repeats ? std::optional(*expiry + (missed + 1) * interval) : std::nullopt;
    if (event.sigev_notify != SIGEV_NONE) send(static_cast<int>(std::min<__int128>(missed, INT_MAX)));
  }
  arm();
}

void SignalTimer::send(int missed) {
  siginfo_t info = make_signal(event.sigev_signo, id < 0 ? SI_KERNEL : SI_TIMER);
  const bool to_thread = event.sigev_notify == SIGEV_THREAD_ID;
  Thread* thread = to_thread ? find_thread(event._sigev_un._tid) : nullptr;
  if (to_thread && !thread) return;
  if (id >= 0) {
    if (siginfo_t* queued = (thread ? thread->pending : process.pending).find_timer(id)) {
      queued->si_overrun = std::min<int64_t>(int64_t{missed} + queued->si_overrun + 1, INT_MAX);
      return;
    }
    info.si_timerid = id;
    info.si_overrun = missed;
    info.si_value = event.sigev_value;
  }
  thread ? send_signal(*thread, info) : send_signal(process, info, user_of_clock(clock, process));
}

[[gnu::cold, gnu::noinline]] void resume_cpu_timers(Process& process) {
  for (SignalTimer& timer : process.timers) {
    if (timer.rests && is_advancing(timer.clock, process)) timer.arm();
  }
}

void note_timer_signal_taken(Process& process, const siginfo_t& info) {
  if (SignalTimer* timer = find_timer(process, info.si_timerid)) timer->overrun = info.si_overrun;
}

void delete_posix_timers(Process& process) {
  for (SignalTimer& timer : process.timers) {
    if (timer.id >= 0) arena().destroy(&timer);
  }
}

void delete_all_timers(Process& process) {
  while (SignalTimer* timer = process.timers.front()) arena().destroy(timer);
}

SYSCALL(timer_create, sys_timer_create);
SYSCALL(timer_settime, sys_timer_settime);
POLLING_SYSCALL(timer_gettime, sys_timer_gettime);
SYSCALL(timer_getoverrun, sys_timer_getoverrun);
SYSCALL(timer_delete, sys_timer_delete);
POLLING_SYSCALL(getitimer, sys_getitimer);
SYSCALL(setitimer, sys_setitimer);
SYSCALL(alarm, sys_alarm);

}  // namespace slowlight::runtime
