#include "runtime/sched/start_up.hpp"

#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "runtime/memory/address_space.hpp"
#include "runtime/sched/polling.hpp"

namespace slowlight::runtime {
namespace {

// What a call takes from StartUp::credit.
constexpr int64_t kInstructionsPerCall = 1000;

using FreeUntil = contract::CpuSettings::FreeUntil;

FreeUntil free_until() { return this_host().port->config.cpu.free_until; }

void cut_start_up(uint32_t program, bool may_last) {
  Host& host = this_host();
  host.may_be_timeless = false;
  for (Process& process : host.processes) {
    if (process.program == program) {
      process.start_up.lasts &= may_last;
      process.start_up.is_timeless = false;
    }
    host.may_be_timeless |= process.start_up.is_timeless;
  }
}

bool has_live_child(const Process& parent) {
  for (const Process& process : this_host().processes) {
    if (process.parent == &parent && process.state != Process::State::kZombie) return true;
  }
  return false;
}

// A polling loop may hold these calls, but they wait for nothing that takes time, and shells make them.
bool only_prepares(const Thread& thread) {
  const Registers& registers = thread.registers;
  switch (registers.rax) {
    case SYS_getpid:
    case SYS_getppid:
    case SYS_gettid:
    case SYS_getcpu:
    case SYS_clock_getres:
    case SYS_rt_sigprocmask:
      return true;
    case SYS_wait4:
      return !(registers.arguments[2] & WNOHANG) || !has_live_child(*thread.process);
    case SYS_waitid:
      return !(registers.arguments[3] & WNOHANG) || !has_live_child(*thread.process);
    default:
      return false;
  }
}

}  // namespace

void begin_start_up(Process& process, bool plays_flows) {
  process.start_up.lasts = plays_flows || (this_host().is_counted && free_until() != FreeUntil::kStart);
  process.start_up.is_timeless = plays_flows;
  this_host().may_be_timeless |= plays_flows;
}

[[gnu::noinline]] void end_programs_start_up(uint32_t program) { cut_start_up(program, false); }

[[gnu::noinline]] void end_timeless_calls(Thread& thread) {
  cut_start_up(thread.process->program, this_host().is_counted);
}

[[gnu::noinline]] void note_call_in_start_up(Thread& thread, bool polls) {
  StartUp& start_up = thread.process->start_up;
  // libnl draws numbers from the first, qsort asks the second for the memory, and no flow is timed in whole
  // seconds.
  const bool only_seeds =
      start_up.is_timeless && (thread.registers.rax == SYS_time || thread.registers.rax == SYS_sysinfo);
  const bool may_wait = polls && !only_seeds && !only_prepares(thread);
  if (start_up.is_timeless && (may_wait || std::exchange(start_up.called_at, now()) < now()))
    end_timeless_calls(thread);
  if ((start_up.credit -= kInstructionsPerCall) <= 0) return end_start_up(thread);
  const auto first = static_cast<int>(thread.registers.arguments[0]);
  switch (thread.registers.rax) {
    case SYS_time:
    case SYS_sysinfo:
      return only_seeds ? void() : note_look_at_clock(thread);
    case SYS_clock_gettime:
    case SYS_gettimeofday:
    case SYS_getrusage:
    case SYS_times:
      return note_look_at_clock(thread);
    case SYS_utimensat:  // without times, it stamps a file with the present one
      return thread.registers.arguments[2] == 0 ? note_look_at_clock(thread) : void();
    case SYS_alarm:
    case SYS_setitimer:
    case SYS_timer_settime:
    case SYS_timerfd_settime:
    case SYS_nanosleep:
    case SYS_clock_nanosleep:
    case SYS_sched_yield:
      return end_start_up(thread);
    case SYS_exit_group:  // a run that fails at time zero would keep none of the program's output
      return thread.process->parent ? void() : end_timeless_calls(thread);
    case SYS_tgkill:
      return end_timeless_calls(thread);
    case SYS_socket:  // libraries use other kinds to learn about the machine
      start_up.has_network_socket |= first == AF_INET || first == AF_INET6 || first == AF_PACKET;
      break;
    default:
      if (start_up.has_network_socket && is_call_on_socket(thread)) end_start_up(thread);
  }
}

[[gnu::noinline]] void note_wait_in_start_up(Thread& thread) {
  constexpr uint64_t kWaitsForChild[] = {SYS_wait4, SYS_waitid, SYS_vfork, SYS_clone, SYS_clone3};
  if (std::ranges::count(kWaitsForChild, thread.registers.rax) == 0) end_start_up(thread);
}

void note_look_at_clock(Thread& thread) {
  free_until() == FreeUntil::kNetwork ? end_timeless_calls(thread) : end_start_up(thread);
}

bool is_in_loader(const Thread& thread) {
  const Mapping* loader = current.space->find(thread.process->start_up.loader_entry);
  return loader && loader == current.space->find(thread.registers.rip);
}

void note_rdtsc_in_start_up(Thread& thread) {
  if (!is_in_loader(thread)) note_look_at_clock(thread);
}

}  // namespace slowlight::runtime
