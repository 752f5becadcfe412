#include "cluster/monitor/core_warmer.hpp"

#include <cpuid.h>
#include <sched.h>

#include <system_error>

#include "base/system.hpp"
#include "cluster/monitor/machine_facts.hpp"
#include "engine/cores.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kLookEvery = 50ms;

WallDuration steady_time() { return std::chrono::steady_clock::now().time_since_epoch(); }

bool is_virtual() {
  constexpr unsigned kHypervisorBit = 1U << 31;
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;
  return __get_cpuid(1, &eax, &ebx, &ecx, &edx) != 0 && (ecx & kHypervisorBit) != 0;
}

}  // namespace

bool CoreWarmer::suits(uint32_t threads) {
  return is_virtual() && threads == usable_cores() && read_cgroup_limits().cores_group.empty();
}

CoreWarmer::CoreWarmer(bool allowed) {
  cpu_set_t cores{};
  if (!allowed || sched_getaffinity(0, sizeof cores, &cores) != 0) return;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) cores_.push_back(core);
  }
}

void CoreWarmer::keep_for(WallDuration time) {
  until_ = steady_time() + time;
  try {
    for (; time > 0s && !cores_.empty(); cores_.pop_back())
      threads_.emplace_back([this, core = cores_.back()](const std::stop_token& stop) { warm(stop, core); });
  } catch (const std::system_error&) {  // The run needs the threads that are left more.
    cores_.clear();
  }
}

// It yields, since a thread that spins by yielding would otherwise lose its core for a whole time slice.
void CoreWarmer::warm(const std::stop_token& stop, int core) const {
  Cores::pin(pthread_self(), core);
  if (const sched_param priority{}; sched_setscheduler(0, SCHED_IDLE, &priority) != 0) return;
  while (!stop.stop_requested())
    steady_time() < until_.load() ? void(sched_yield()) : std::this_thread::sleep_for(kLookEvery);
}

}  // namespace slowlight
