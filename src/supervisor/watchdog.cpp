#include "supervisor/watchdog.hpp"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <map>

#include "base/seconds.hpp"
#include "base/system.hpp"
#include "experiment/units.hpp"
#include "supervisor/process/machine.hpp"

namespace slowlight::supervisor {
namespace {

// A host whose processes hand the turn to each other can seem asleep at one look, but not at so many.
constexpr unsigned kLooksAsleepMax = 20;

// CPU time in which the runtime must answer SIGXCPU.
constexpr double kAnswerSeconds = 1;

// A trap takes less than this, and the time is not the program's. But an endless loop of traps must end too.
constexpr double kTrapSecondsMax = 20e-6;
constexpr double kOwnShareMin = 0.05;

// What has been passed once is no endless loop, unless the program is not deterministic.
constexpr double kSlowerMax = 20;

// The count may take hours to run out, if each instruction misses the cache. This machine gives up after
// kSlowerMax times the watchdog, but never before a time that any user will wait.
constexpr double kPatienceSecondsMin = 60;

// While slices end, the runtime's own watchdog counts the instructions, whatever time they take here.
double programs_share(double used_s, uint32_t traps, uint32_t slices) {
  const double traps_s = std::min(traps * kTrapSecondsMax, used_s);
  return traps_s * kOwnShareMin + (slices == 0 ? used_s - traps_s : 0);
}

bool is_asleep(const Host& host) {
  return std::ranges::all_of(host.processes(),
                             [](auto process) { return process_state(process.second).value_or('S') == 'S'; });
}

// A program cannot send a real signal. It can only fault, make a forbidden call, or bring on the watchdog.
bool is_own_doing(int signal) {
  return signal == SIGSEGV || signal == SIGBUS || signal == SIGILL || signal == SIGFPE || signal == SIGTRAP ||
         signal == SIGSYS || signal == SIGXCPU;
}

void put_down(Host& host, std::string reason) {
  for (const auto& [slot, pid] : host.processes()) kill(pid, SIGKILL);
  host.fail(std::move(reason));
  for (Host* neighbour : host.pack().hosts) neighbour->abandon();
}

void examine(Host& host, Context& context) {
  if (has_lost_process(host, context)) return put_down(host, overwritten(host.id(), "runtime"));

  Host::Watch& watch = host.watch;
  const VirtualTime clock = host.block().port().now;
  const uint32_t traps = host.block().port().traps, slices = host.block().port().slices;
  // The process's time is the pack's. A look vouches for who has used it only since the one before.
  const double cpu_s = cpu_seconds_of(host);
  const double used_s = cpu_s - std::exchange(host.pack().cpu_s, cpu_s);
  const VirtualTime since = host.block().port().computing_since;
  if (clock != watch.clock) {
    const bool goes_on = since != kTimeZero && since == watch.computing_since;
    watch = {clock, traps, goes_on ? watch.slices : slices, 0, goes_on ? watch.counted_s : 0, since};
    if (slices == watch.slices) return;
  }
  const double slack = clock < context.passed_until ? kSlowerMax : 1;
  const double limit_s = to_seconds(context.experiment.host.of(host.id()).watchdog) * slack;
  if (slices != watch.slices) watch.counted_s += std::clamp(used_s, 0.0, to_seconds(kWatchdogPeriod));
  if (watch.counted_s > limit_s * kSlowerMax &&
      (watch.counted_s > kPatienceSecondsMin || !may_use("patience"))) {
    throw Error(
        "h{} has computed for {:.0f} s of this machine's time without a call, which is over {} times "
        "host.watchdog. If that is no endless loop, raise host.watchdog, or resume on a faster machine",
        host.id(), watch.counted_s, kSlowerMax);
  }
  watch.cpu_s +=
      programs_share(std::clamp(used_s, 0.0, to_seconds(kWatchdogPeriod)),
                     traps - std::exchange(watch.traps, traps), slices - std::exchange(watch.slices, slices));
  const bool asleep = used_s == 0 && is_asleep(host) && host.is_running();
  watch.looks_asleep = asleep ? watch.looks_asleep + 1 : 0;
  if (watch.looks_asleep == kLooksAsleepMax) return put_down(host, overwritten(host.id(), "runtime"));

  if (watch.fired && watch.cpu_s > watch.fired_cpu_s + kAnswerSeconds)
    return put_down(host, spinning(host.id(), context.experiment));
  if (watch.cpu_s <= limit_s) return;
  for (const auto& [slot, pid] : host.processes()) {
    if (process_state(pid) != 'R') continue;
    if (!std::exchange(watch.fired, true)) watch.fired_cpu_s = watch.cpu_s;
    host.block().port().overdue = true;
    kill(pid, SIGXCPU);
    break;
  }
}

// Only the first failure is reported, so no host need loop until its own watchdog to add a later one. A host
// that has met the watchdog is not collected until the others have paused.
void tell_of_first_failure(std::span<Host* const> hosts, const Context& context) {
  std::pair first(kNever, HostId{0});
  if (const auto failure = context.progress.failure()) first = {failure->time, failure->host};
  for (const Host* host : hosts) {
    const contract::Port& port = host->block().port();
    if (!host->is_running() && port.pause == contract::Pause::kFailed && port.overdue)
      first = std::min(first, {port.now, host->id()});
  }
  if (first.first == kNever) return;
  for (const Host* host : hosts)
    host->block().port().in_vain_from = first.first + Duration{host->id() < first.second ? 1 : 0};
}

}  // namespace

void examine(std::span<Host* const> hosts, Context& context) {
  tell_of_first_failure(hosts, context);
  // The hosts of a pack wait for one another. If it has started none, any will do to look at its process.
  std::map<const Pack*, Host*> suspects;
  for (Host* host : hosts) {
    if (!host->is_running() || host->has_failed()) continue;
    Host*& suspect = suspects[&host->pack()];
    if (!suspect || !host->waits_in_line()) suspect = host;
  }
  for (const auto& [pack, host] : suspects) examine(*host, context);
}

bool has_lost_process(const Host& host, const Context& context) {
  if (context.given_up && *context.given_up) throw Error("h{} is no longer waited for", host.id());
  for (pid_t pid : host.claimed_pids()) {
    const std::optional<int> status = context.processes.death_of(pid);
    if (!status) continue;
    if (WIFEXITED(*status) && WEXITSTATUS(*status) == contract::protocol::kCannotStart) {
      throw Error("a process of h{} could not map its memory: this machine may have too little", host.id());
    }
    const int signal = WIFSIGNALED(*status) ? WTERMSIG(*status) : 0;
    if (signal != 0 && !is_own_doing(signal)) {
      throw Error("a process of h{} was killed from outside, by SIG{}{}", host.id(),
                  sigabbrev_np(signal) ?: "RT",
                  signal == SIGKILL ? ": this machine may have run out of memory" : "");
    }
    return true;
  }
  return false;
}

std::string spinning(HostId host, const Experiment& experiment) {
  return fmt::format(
      "h{} used {} of CPU time without a system call or a look at the clock, so virtual time "
      "could not advance. If it waits for time to pass, set host.cpu: counted, under which any loop takes "
      "time. "
      "If that is no endless loop, raise host.watchdog",
      host, format_duration(experiment.host.of(host).watchdog));
}

double cpu_seconds_of(const Host& host) {
  double seconds = 0;
  for (const auto& [slot, pid] : host.processes()) {
    const clockid_t clock = ~pid * 8 + 2;  // clock_getcpuclockid() would make a system call to check it
    timespec used{};
    if (clock_gettime(clock, &used) != 0) continue;
    seconds += static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) / 1e9;
  }
  return seconds;
}

}  // namespace slowlight::supervisor
