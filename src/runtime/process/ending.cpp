#include "runtime/process/ending.hpp"

#include "runtime/exec/rehearsal.hpp"
#include "runtime/exec/slices.hpp"
#include "runtime/fs/mapped_files.hpp"
#include "runtime/link/link.hpp"
#include "runtime/process/programs.hpp"
#include "runtime/sched/host_faults.hpp"
#include "runtime/sched/polling.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/signal/signals.hpp"
#include "runtime/starts.hpp"
#include "runtime/text.hpp"
#include "runtime/time/signal_timer.hpp"

namespace slowlight::runtime {
namespace {

// Work is priced at what it takes on a real host. Output and threads are dearer, so that 1 GB or 20,000 meet
// the bound. journal/end-of-a-program.md has the reasons.
constexpr Duration kWorkMax = 60s;
constexpr Duration kCallWork = 320ns, kPacketWork = 1500ns, kOutputByteWork = 60ns, kThreadWork = 3ms;
constexpr Duration kClockWork = 20ns, kInstructionWork{135};

// Past so many, each vain poll of a thread sleeps a step longer than its last.
constexpr int64_t kExactPollsMax = 5'000'000;
constexpr Duration kBackOffStep = 100ns;
constexpr int64_t kPollsBetweenRehearsalsMin = 1024;

// So much of its program's work, or of its own instructions, shows that one poll was not in vain.
constexpr Duration kWorkPerPoll = kCallWork / 10;
constexpr int64_t kInstructionsPerPoll = 1500;

Duration work_beside_calls(const Host& host) {
  int64_t packets = 0;
  for (uint32_t index = 0; index < host.port->config.nics; ++index)
    packets += host.devices[0].nic.handed_over(index).packets;
  return packets * kPacketWork + static_cast<int64_t>(host.port->output_bytes) * kOutputByteWork +
         static_cast<int64_t>(host.threads_created) * kThreadWork;
}

void forgive_polls_unless_overdue(Thread& thread, const Rehearsal::Answer& answer) {
  if (answer.is_yes) return;
  auto& own = thread.after_end;
  own.work_of_polls += own.work_of_vain_polls;
  own.vain_polls = own.late_polls = own.next_rehearsal = 0;
}

// One that repeats is no deadline.
bool has_alarm_by(const Process& process, VirtualTime time) {
  for (const SignalTimer& alarm : process.timers) {
    if (alarm.interval == LongDuration{} && alarm.timer.when() <= time) return true;
  }
  return false;
}

// Unless the loop's time would be up by now on a real host. A counted CPU keeps that pace anyway.
void forgive_polls_that_count(Thread& thread, const Rehearsal::Answer& answer) {
  if (!answer.is_yes) return;
  const int64_t calls = answer.clock_reads + answer.other_calls;
  const Duration work = answer.clock_reads * kClockWork + answer.other_calls * kCallWork +
                        answer.instructions * kInstructionWork;
  auto& own = thread.after_end;
  own.work_of_vain_polls = own.vain_polls * (calls != 0 ? work / calls : kCallWork);
  own.lead = own.work_of_polls + own.work_of_vain_polls - own.time_of_polls;
  if (this_host().is_counted || own.lead <= Duration{}) return forgive_polls_unless_overdue(thread, {});
  if (has_alarm_by(*thread.process, now() + own.lead)) return;
  Rehearsal::ask(thread, Rehearsal::Question::kEndsInLead, forgive_polls_unless_overdue);
}

void name_survivor(const Process& process) {
  if (const Thread* first = process.threads.front())
    note_unsupported((Text() << first->name << " outlasting the final SIGTERM (is cut off)").view());
}

void cut_off(Host& host, const Process& culprit) {
  flush_mapped_files();
  link::program_ended(culprit.program, ProgramEnd::kCutOff, nullptr,
                      culprit.is_program ? "" : culprit.threads.front()->name);
  for (Process& process : host.processes) {
    if (process.program != culprit.program) continue;
    name_survivor(process);
    send_signal(process, make_signal(SIGKILL, SI_USER));
  }
}

// A server that just happens to be awake is not.
bool is_working(const Thread& thread) {
  return !thread.blocked && !thread.killed && thread.process->state == Process::State::kRunning &&
         thread.after_end.vain_polls <= kPollsFree && !thread.spinning.is_waiting &&
         thread.waited_at < now() - 1s;
}

}  // namespace

void terminate_programs() {
  Host& host = this_host();
  cancel_launches();
  if (host.faults) host.faults->end();
  require_starts_opened(now() - Duration{1});
  for (const Process& process : host.processes) {
    for (const Thread& thread : process.threads) fail_if_timing_in_vain(thread, 1us);
  }
  if (host.is_counted) host.skipping = {now(), host.skipping.tries};
  host.ending.work.resize(host.port->config.program_count);
  host.ending.beside_calls = work_beside_calls(host);
  for (Process& process : host.processes) {
    send_signal(process, make_signal(SIGTERM, SI_USER));
    if (process.state == Process::State::kStopped) send_signal(process, make_signal(SIGCONT, SI_USER));
  }
}

[[gnu::noinline]] void note_work_after_end() {
  Host& host = this_host();
  Duration& work = host.ending.work[this_process().program];
  const bool was_within_bound = work <= kWorkMax;
  const Duration beside_calls = work_beside_calls(host);
  work += kCallWork + beside_calls - std::exchange(host.ending.beside_calls, beside_calls);
  if (was_within_bound && work > kWorkMax) cut_off(host, this_process());
}

[[gnu::noinline]] void note_poll_after_end() {
  Thread& thread = this_thread();
  auto& own = thread.after_end;
  const int64_t earned = this_host().ending.work[this_process().program] / kWorkPerPoll +
                         own.instructions / kInstructionsPerPoll;
  own.vain_polls =
      std::max<int64_t>(own.vain_polls + 1 - (earned - std::exchange(own.earned_polls, earned)), 0);
  own.time_of_polls += this_host().call_cost;
  if (own.vain_polls <= kExactPollsMax) return;
  if (own.late_polls++ == own.next_rehearsal && own.work_of_polls < kWorkMax) {
    own.next_rehearsal +=
        kPollsBetweenRehearsalsMin + own.next_rehearsal / 2;  // it may go on to another loop
    Rehearsal::ask(thread, Rehearsal::Question::kCounts, forgive_polls_that_count);
  }
  if (thread.attention) return;
  const VirtualTime start = now();
  back_off_until(start + (own.vain_polls - kExactPollsMax) * kBackOffStep);
  own.time_of_polls += now() - start;
}

void bound_instructions_after_end() {
  if (this_thread().after_end.instructions * kInstructionWork > kWorkMax && !this_thread().killed)
    cut_off(this_host(), this_process());
}

bool needs_more_time(VirtualTime next_work) {
  Host& host = this_host();
  const bool has_grace_left = host.port->horizon - host.port->terminate < Port::kGrace;
  if (host.programs_alive != 0 && next_work < kNever && has_grace_left) return true;
  for (Process& process : host.processes) {
    name_survivor(process);
    for (const Thread& thread : process.threads) {
      if (!has_grace_left && is_working(thread)) cut_off(host, process);
    }
  }
  return false;
}

}  // namespace slowlight::runtime
