#include "runtime/process/ending.hpp"

#include "runtime/link/link.hpp"
#include "runtime/process/programs.hpp"
#include "runtime/sched/polling.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/signal/frame.hpp"
#include "runtime/signal/signals.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

// For a program that works on regardless, so that the run ends in reasonable wall time.
constexpr uint64_t kGraceTurnsMax = 100'000, kOvertimeTurnsMax = 1'000'000;
constexpr int64_t kUsefulCallsMax = 10'000'000;
constexpr Duration kCpuTimeMax = 1s;
constexpr uint32_t kOvertimeBackoff = 128;

bool is_awaited(const Process& process) { return !process.threads.empty() && !process.ignored_the_end; }

bool has_grace_left(Host& host) {
  if (host.port->horizon - host.port->terminate >= Port::kGraceMax ||
      host.turns - host.ending.turns >= kGraceTurnsMax)
    return false;
  for (const Process& process : host.processes) {
    if (is_awaited(process) && cpu_time_of(process) - process.cpu_time_at_end < kCpuTimeMax) return true;
  }
  return false;
}

Duration busy_time(const Host& host) { return host.pauses.busy_time(now()); }

// Judged by the time that they took.
int64_t useful_calls(const Host& host) {
  return busy_time(host) / std::max(host.call_cost, kFruitlessCostMin) -
         static_cast<int64_t>(host.port->polling.calls);
}

void begin_overtime(Host& host) {
  host.ending.is_in_overtime = true;
  host.ending.turns = host.turns;
  host.ending.busy_time = busy_time(host);
  if (host.poll_backoff == 0) host.poll_backoff = kOvertimeBackoff;
  host.repeats.forget();
}

bool has_overtime_left(const Host& host) {
  return host.port->horizon - host.port->terminate < Port::kOvertimeMax &&
         host.turns - host.ending.turns < kOvertimeTurnsMax &&
         useful_calls(host) - host.ending.useful_calls < kUsefulCallsMax &&
         busy_time(host) - host.ending.busy_time < kCpuTimeMax;
}

struct Survivors {
  bool are_awaited = false;
  uint32_t signalled = 0;  // of the awaited, those that are older than the signal
  bool are_in_handler = false;
  bool are_active = false;  // a thread runs, polls or sleeps for a time
};

Survivors look_at_survivors(Host& host) {
  Survivors found{.are_active = !host.backing_off.empty()};
  for (Process& process : host.processes) {
    found.are_awaited |= is_awaited(process);
    found.signalled += is_awaited(process) && process.got_the_end;
    for (Thread& thread : process.threads) {
      forget_left_handler(thread);
      found.are_in_handler |= is_awaited(process) && thread.final_frame != 0;
      found.are_active |= !thread.blocked || thread.timeout.armed();
    }
  }
  return found;
}

void end_trial(Port& port, bool has_passed) {
  if (port.trial != Trial::kRunning) return;
  if (has_passed) port.trial = Trial::kPassed;
  link::flush();
  port.trial = Trial::kNone;
}

// A handler on a host where all wait for ever has written all that it would on Linux.
void cut_off(Host& host, bool could_go_on) {
  for (const Process& process : host.processes) {
    for (const Thread& thread : process.threads) {
      if (could_go_on && is_awaited(process) && thread.final_frame != 0)
        link::program_ended(process.program, ProgramEnd::kCutOff, nullptr,
                            process.is_program ? "" : process.threads.front()->name);
    }
    if (const Thread* first = process.threads.front())
      note_unsupported((Text() << first->name << kOutlasting).view());
  }
}

}  // namespace

void terminate_programs() {
  Host& host = this_host();
  cancel_launches();
  host.ending.useful_calls = useful_calls(host);
  host.ending.turns = host.turns;
  for (Process& process : host.processes) {
    process.cpu_time_at_end = cpu_time_of(process);
    process.got_the_end = true;
    process.ignored_the_end = process.action(SIGTERM).ignores();
    send_signal(process, make_signal(SIGTERM, SI_USER));
    if (process.state == Process::State::kStopped) send_signal(process, make_signal(SIGCONT, SI_USER));
  }
}

bool needs_more_time(VirtualTime next_work) {
  Host& host = this_host();
  Port& port = *host.port;
  const Survivors survivors = look_at_survivors(host);
  if (!host.ending.is_in_overtime) {
    if (has_grace_left(host)) return true;
    begin_overtime(host);
  }
  const bool is_over = !survivors.are_awaited || next_work >= kNever;
  const bool one_has_ended = survivors.signalled < std::exchange(host.ending.signalled, survivors.signalled);
  if (is_over || one_has_ended || survivors.are_in_handler) end_trial(port, true);
  if (is_over || !has_overtime_left(host)) {
    end_trial(port, false);
    cut_off(host, survivors.are_active);
    return false;
  }
  if (port.trial == Trial::kNone && !survivors.are_in_handler) {
    link::flush();
    port.trial = Trial::kRunning;
  }
  return true;
}

}  // namespace slowlight::runtime
