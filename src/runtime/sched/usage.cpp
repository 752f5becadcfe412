// What threads and processes have used of their host's cores.
#include "runtime/sched/cores.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {

Duration cpu_time_of(const Thread& thread) {
  if (this_host().cores) [[unlikely]]
    return thread.cpu_time + unbooked_cpu_time(thread);
  const Duration used =
      thread.cpu_time +
      (&thread == current.thread && !thread.blocked ? this_core().turn_so_far() : Duration{});
  if (this_host().joint_wait.spinners != 0) [[unlikely]]
    return used + unbooked_spin_time(thread);
  return used;
}

LongDuration cpu_time_of(const Process& process) {
  LongDuration total = process.cpu_time;
  for (const Thread& thread : process.threads) total += cpu_time_of(thread);
  return total;
}

LongDuration by_own_clock(LongDuration length) {
  const int64_t drift_ppb = this_host().clock.drift_ppb;
  return drift_ppb == 0 ? length : length + length * drift_ppb / HostClock::kBillion;
}

const LoadAverage& load_average() {
  Host& host = this_host();
  host.load.sample(now(), host.core.runnable.count() + 1);
  return host.load;
}

}  // namespace slowlight::runtime
