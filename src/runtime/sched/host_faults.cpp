#include "runtime/sched/host_faults.hpp"

#include "runtime/fs/file_system.hpp"
#include "runtime/fs/mapped_files.hpp"
#include "runtime/network_stack.hpp"
#include "runtime/process/lifecycle.hpp"
#include "runtime/process/programs.hpp"
#include "runtime/sched/cores.hpp"
#include "runtime/sched/events.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {

static SchedulerCounts counts_of_all_lives() {
  const Host& host = this_host();
  return {host.cores ? host.cores->admissions() : host.core.turns(), host.threads_created};
}

SchedulerCounts HostFaults::counts_since_boot() {
  const SchedulerCounts all = counts_of_all_lives();
  const SchedulerCounts before = this_host().faults ? this_host().faults->before_restart_ : SchedulerCounts{};
  return {all.switches - before.switches, all.threads - before.threads};
}

HostFaults::HostFaults(const contract::Outages& outages)
    : pauses_(outages.pauses), crashes_(outages.crashes) {
  timers().set_pauses(pauses_);
  if (!pauses_.empty()) timers().arm(pause_timer_, pauses_.front().from);
  await_crash();
}

void HostFaults::pause(VirtualTime from) {
  Host& host = this_host();
  VirtualTime until = pauses_.front().to;
  pauses_ = pauses_.subspan(1);
  if (!pauses_.empty()) timers().arm(pause_timer_, pauses_.front().from);

  note_useful_call();
  const bool was_working = !host.meter.rests();
  const bool was_in_turn = current.thread && !current.thread->blocked;
  host.meter.rest(from);
  if (host.cores) host.cores->freeze();
  is_pausing_ = true;
  while (!host.terminated && step(host, until)) {
  }
  is_pausing_ = false;
  if (host.terminated) until = now();
  host.core.advance_to(until);
  host.paused += until - from;
  if (host.cores) {
    host.cores->thaw();
  } else if (was_in_turn) {
    host.core.leave_out_of_turn(until - from);
    host.joint_wait.start += until - from;
  }
  if (was_working) host.meter.resume(until);
}

void HostFaults::await_crash() {
  Host& host = this_host();
  timers().arm(crash_timer_, crashes_.empty() ? kNever : crashes_.front().from);
  host.programs_alive -= will_start_programs_;
  will_start_programs_ =
      !crashes_.empty() && crashes_.front().to != kNever && host.port->config.program_count != 0;
  host.programs_alive += will_start_programs_;
}

void HostFaults::on_crash_timer(VirtualTime) {
  if (!is_off_) crash();
  settle();
}

void HostFaults::crash() {
  Host& host = this_host();
  is_off_ = host.is_dying = true;
  timers().arm(crash_timer_, crashes_.front().to);
  host.devices[0].nic.mute(true);
  if (host.programs_waiting != 0) host.port->last_exit = now();
  cancel_launches();
  flush_mapped_files();
  for (Process& process : host.processes) {
    process.end_reported = true;
    end_process(process, SIGKILL);
  }
  if (host.cores) host.cores->cancel_work();
}

void HostFaults::settle() {
  const Host& host = this_host();
  if (host.is_dying && host.processes.empty()) wipe();
  if (is_off_ && !host.is_dying && !crashes_.empty() && crashes_.front().to <= now()) restart();
  if (host.programs_alive == 0) timers().cancel(pause_timer_);  // or it would keep the run going
}

void HostFaults::wipe() {
  Host& host = this_host();
  close_files_in_flight();
  empty_temporary_folders();
  remove_shared_segments();
  if (host.rdma) host.rdma->wipe();
  host.devices[0].nic.discard_waiting();
  host.is_dying = false;
  host.stack->wipe();
  host.devices[0].receiver = host.stack;
  if (host.programs_alive == 0) host.stack->note_programs_ended();
}

void HostFaults::restart() {
  is_off_ = false;
  crashes_ = crashes_.subspan(1);
  await_crash();
  nic::Nic& nic = this_host().devices[0].nic;
  nic.discard_waiting();
  nic.reset_totals();
  nic.mute(false);
  before_restart_ = counts_of_all_lives();
  if (Rdma* rdma = this_host().rdma) rdma->reset_counts();
  schedule_programs();
}

void HostFaults::end() {
  crashes_ = {};
  await_crash();
  timers().cancel(pause_timer_);
  timers().set_pauses({});
}

}  // namespace slowlight::runtime
