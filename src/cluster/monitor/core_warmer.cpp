#include "cluster/monitor/core_warmer.hpp"

#include <cpuid.h>
#include <sched.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/lab.hpp"
#include "base/seconds.hpp"
#include "base/system.hpp"
#include "cluster/monitor/machine_facts.hpp"
#include "engine/cores.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kLookEvery = 20ms;

// Cooling is tried once warm cores have lost this much of a core for so long.
constexpr double kLossMin = 0.04, kWarmSecondsMin = 1;
// A frozen machine loses all its cores at once, but a window is late by the time that any one is missing. So
// cooling ends once it has lost so much more than this part of the warm cores' loss.
constexpr double kOfWarmLoss = 0.6, kExcessSecondsMax = 0.05;
// Unless it had lasted for so long, it is then tried ever more rarely.
constexpr double kLastingSeconds = 3, kRestSecondsMax = 30;

// A rival gets half of the core or more, in whole time slices. A network's tunnel takes less, and more
// briefly.
constexpr WallDuration kJudgeEvery = 100ms, kSliceMin = 700us, kGiveWayMax = 3s;
constexpr double kRivalsShareMin = 0.4;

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

void CoolingRule::observe(double stolen_s, double wall_s) {
  spell_s_ += wall_s;
  spell_stolen_s_ =
      std::max(0.0, spell_stolen_s_ + stolen_s - (cools_ ? kOfWarmLoss * warm_loss_ * wall_s : 0));
  if (cools_ ? spell_stolen_s_ < kExcessSecondsMax : spell_s_ < kWarmSecondsMin + rest_s_) return;
  if (cools_) {
    rest_s_ = spell_s_ > kLastingSeconds ? 0 : std::min(3 * rest_s_ + kWarmSecondsMin, kRestSecondsMax);
  } else {
    warm_loss_ = spell_stolen_s_ / spell_s_;
  }
  cools_ = !cools_ && warm_loss_ > kLossMin;
  spell_s_ = spell_stolen_s_ = 0;
}

WallDuration GivingWay::observe(WallDuration idle, bool is_lost) {
  idle_ += idle;
  if (is_lost) lost_ += idle;
  if (idle_ < kJudgeEvery) return 0s;
  rest_ = lost_ > kRivalsShareMin * idle_ ? std::clamp(3 * rest_, kJudgeEvery, kGiveWayMax) : 0s;
  idle_ = lost_ = 0s;
  return rest_;
}

CoreWarmer::CoreWarmer(bool allowed) {
  const cpu_set_t cores = allowed_cores();
  for (int core = 0; allowed && core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) cores_.push_back(core);
  }
}

void CoreWarmer::keep_for(WallDuration time) {
  until_ = steady_time() + time;
  try {
    while (time > 0s && threads_.size() < cores_.size())
      threads_.emplace_back(
          [this, place = threads_.size()](const std::stop_token& stop) { warm(stop, place); });
  } catch (const std::system_error&) {  // It only costs speed, and is tried again.
    return;
  }
}

void CoreWarmer::tick(WallDuration elapsed) {
  if (threads_.empty() || steady_time() > until_.load()) return stolen_s_.reset();
  const double stolen_s = core_times().stolen_s;
  static int nice = 0;
  (void)nice;
  static size_t last = 0;
  if (std::exchange(last, lab::index()) != lab::index()) fprintf(lab::log(), "S %.3f %zu %.2f\n", lab::now(), last, stolen_s), fflush(lab::log());
  if (const auto before_s = std::exchange(stolen_s_, stolen_s); before_s && lab::get().warm && lab::get().cool < 0)
    rule_.observe(stolen_s - *before_s, to_seconds(elapsed));
  cools_ = rule_.cools();
}

// It yields, since a thread that spins by yielding would otherwise lose its core for a whole time slice.
// The first core runs the rounds, and the last ones often have the interrupts.
void CoreWarmer::warm(const std::stop_token& stop, size_t place) const {
  Cores::pin(pthread_self(), cores_[place]);
  if (const sched_param priority{}; sched_setscheduler(0, SCHED_IDLE, &priority) != 0) return;
  const bool may_cool = cores_.size() == 1 || (place > 0 && place <= (cores_.size() + 3) / 4);
  GivingWay giving_way;
  WallDuration rests_until{}, idle = idle_clock_.read();
  uint64_t displaced = 0;
  while (!stop.stop_requested()) {
    const WallDuration now = steady_time();
    const bool is_wanted = now >= rests_until && now < until_.load() && lab::get().warm &&
 (lab::get().cool < 0 ? !(may_cool && cools_) : !(place > 0 && (int)place <= lab::get().cool));
    is_wanted ? void(sched_yield()) : std::this_thread::sleep_for(kLookEvery);
    const WallDuration idle_before = std::exchange(idle, idle_clock_.read()), took = idle - idle_before;
    const uint64_t displaced_before = std::exchange(displaced, thread_switches().displaced);
    if (is_wanted)
      rests_until =
          steady_time() + giving_way.observe(took, took > kSliceMin && displaced != displaced_before);
  }
}

}  // namespace slowlight
