#include "runtime/process/programs.hpp"

#include <algorithm>
#include <cerrno>
#include <string_view>

#include "runtime/memory/address_space.hpp"
#include "runtime/process/exec.hpp"
#include "runtime/process/lifecycle.hpp"
#include "runtime/process/limits.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/sched/start_up.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

std::span<const ProgramConfig> programs() {
  const HostConfig& config = this_host().port->config;
  return {config.programs, config.program_count};
}

std::string_view explain_exec_error(long error) {
  switch (-error) {
    case ENOENT:
      return "it, or the interpreter that it names, is not among the files that guests can see";
    case EACCES:
      return "it is not executable";
    case ENOEXEC:
    case ELIBBAD:
      return "it is neither an x86-64 Linux program nor a script that starts with #!";
    case E2BIG:
      return "its arguments and environment are too long";
    default:
      return "exec failed";
  }
}

[[noreturn]] void start_program() {
  Process& process = this_process();
  const ProgramConfig& program = programs()[process.program];
  process.files->start(process.program);
  // A path as the experiment wrote it does not depend on where the experiment's folder lies.
  const char* path = std::string_view(program.argv[0]).find('/') != std::string_view::npos
                         ? program.argv[0]
                         : program.executable;
  const auto list = [](const char* const* strings) { return GuestPtr(strings).as<const GuestString>(); };
  if (const StandIns stand_ins;
      const long error = exec(AT_FDCWD, GuestPtr(path), list(program.argv), list(program.envp), 0)) {
    fail_host((Text() << "cannot start " << path << ": " << explain_exec_error(error) << " (errno " << -error
                      << ")")
                  .view());
  }
  return_to_guest();
}

void launch(uint32_t index) {
  AddressSpace* space = AddressSpace::create();
  if (!space)
    fail_host(
        (Text() << "cannot start a program: the host has " << Port::kProcessesMax << " processes already")
            .view());
  Process& process = create_process(*space);
  process.program = index;
  process.is_program = true;
  begin_start_up(process, programs()[index].plays_flows);
  set_initial_limits(process);
  make_runnable(create_thread(process, process.pid, start_program));
}

VirtualTime start_of(const ProgramConfig& program) { return std::max(program.start, this_host().booted); }

void arm_for_programs_after(VirtualTime time) {
  VirtualTime next = kNever;
  for (const ProgramConfig& program : programs()) {
    if (start_of(program) > time) next = std::min(next, start_of(program));
  }
  timers().arm(this_host().launch_timer, next);
}

}  // namespace

void schedule_programs() {
  Host& host = this_host();
  host.booted = now();
  host.programs_waiting = programs().size();
  host.programs_alive += host.programs_waiting;
  arm_for_programs_after(VirtualTime::min());
}

void launch_due_programs() {
  for (uint32_t index = 0; index < programs().size(); ++index) {
    if (start_of(programs()[index]) != now()) continue;
    --this_host().programs_waiting;
    --this_host().programs_alive;
    launch(index);
  }
  arm_for_programs_after(now());
}

void cancel_launches() {
  Host& host = this_host();
  host.timers.cancel(host.launch_timer);
  host.programs_alive -= std::exchange(host.programs_waiting, 0);
}

}  // namespace slowlight::runtime
