// From a guest's call to its handler and back.
#include "runtime/sched/calls.hpp"

#include <algorithm>
#include <cerrno>

#include "runtime/cpu/fixed_cpu.hpp"
#include "runtime/debug/report.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/player_marks.hpp"
#include "runtime/process/ending.hpp"
#include "runtime/process/lifecycle.hpp"
#include "runtime/sched/computing.hpp"
#include "runtime/sched/counting.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/sched/start_up.hpp"
#include "runtime/signal/signals.hpp"
#include "runtime/starts.hpp"
#include "runtime/time/clocks.hpp"

namespace slowlight::runtime {

inline constexpr uint64_t kSyscallNumbers = 512;
extern "C" const SyscallEntry* const slowlight_syscall_table[kSyscallNumbers];

namespace {

struct SyscallName {
  uint64_t number;
  const char* name;
};

constexpr SyscallName kSyscallNames[] = {
#include "syscall_names.inc"
};

// Empty if Linux has no such call.
std::string_view name_of_call(uint64_t number) {
  const SyscallName* known = std::ranges::find(kSyscallNames, number, &SyscallName::number);
  return known != std::end(kSyscallNames) ? known->name : "";
}

[[gnu::always_inline]] inline bool calls_are_nearly_free() {
  return __builtin_expect(this_host().call_cost < kFruitlessCostMin, 0) != 0;
}

[[gnu::cold, gnu::noinline]] void pay_before_free_call() {
  pay_for_instructions();
  this_thread().free_call_began = now();
}

// Only keep_time_moving() needs it exactly, and until the thread has paid, now() may be a horizon.
[[gnu::always_inline]] inline VirtualTime start_of_call() {
  if (calls_are_nearly_free()) pay_before_free_call();
  return now();
}

[[gnu::noinline]] long unknown_call(uint64_t number) {
  charge_fruitless_call(Intent::kWorking);
  if (const std::string_view name = name_of_call(number); !name.empty()) {
    note_unsupported(name);
  } else {
    note_unsupported("system call", static_cast<uint32_t>(number));
  }
  return -ENOSYS;
}

[[gnu::always_inline]] inline long run_call(Thread& thread, uint64_t number, const SyscallEntry& entry) {
  const VirtualTime start = start_of_call();
  if (entry.kind != CallKind::kSelfCharging) charge_call();
  const bool only_looks = entry.kind == CallKind::kPolling || entry.kind == CallKind::kYielding;
  if (only_looks)
    note_fruitless_call(entry.kind == CallKind::kYielding ? Intent::kWaiting : Intent::kUnknown);
  if (thread.killed) [[unlikely]]
    return -EINTR;
  check_paid();
  const SyscallArguments& words = thread.registers.arguments;
  const long result = entry.handler(words[0], words[1], words[2], words[3], words[4], words[5]);

  bool is_fruitless = true;
  if (only_looks) {
    if (!calls_are_nearly_free()) return result;
    is_fruitless = result <= 0 || !reports_events(number);
  } else if (result < 0 || (result == 0 && only_asks(number))) {
    if (result == -EAGAIN && is_timeless(thread)) end_timeless_calls(thread);
    note_fruitless_call(result == -EAGAIN ? Intent::kWaiting : Intent::kWorking);
  } else if (thread.polled_in_vain) [[unlikely]] {
    thread.polled_in_vain = false;
    note_fruitless_call(Intent::kWaiting);
  } else if (entry.kind == CallKind::kOrdinary || now() != start || thread.unpaid != Duration{}) {
    is_fruitless = false;
    note_useful_call();
    if (this_host().terminated) [[unlikely]]
      note_work_after_end();
    thread.idleness = 0;
    thread.worked_at = now();
    thread.stops.count = 0;
    thread.starving.note_useful_call();
    if (!thread.uses_sockets) [[unlikely]]
      thread.uses_sockets = is_call_on_socket(thread);
    if (number != __NR_futex) thread.woke_in_vain = false;  // waking others is a part of waiting for a lock
  } else {
    if (this_host().terminated) [[unlikely]]
      note_work_after_end();
    this_host().stall.silent_slices = 0;
    return result;  // a write to a file, which is always free
  }
  if (calls_are_nearly_free()) keep_time_moving(is_fruitless);
  return result;
}

const SyscallEntry* entry_of_call(const Thread& thread) {
  const uint64_t number = thread.registers.rax;
  if (this_host().starts != nullptr) [[unlikely]] {
    if (const SyscallEntry* own = free_read(number, thread.registers.arguments[0])) return own;
  }
  return number < kSyscallNumbers ? slowlight_syscall_table[number] : nullptr;
}

[[gnu::noinline]] void note_early_call(Thread& thread) {
  const SyscallEntry* entry = entry_of_call(thread);
  note_call_in_start_up(thread, entry && entry->kind == CallKind::kPolling);
}

// See Repeats::calm_until.
[[gnu::always_inline]] inline VirtualTime find_calm(Host& host, const Thread& thread) {
  return host.spin.calls != 0 && runs_plainly(thread) && !calls_are_nearly_free() ? host.next_event()
                                                                                  : kTimeZero;
}

[[gnu::hot, gnu::flatten, gnu::noinline]] void call_handler(Thread& thread) {
  const uint64_t number = thread.registers.rax;
  const SyscallEntry* entry = entry_of_call(thread);
  if (number != __NR_clock_gettime && number != __NR_gettimeofday) {
    thread.timed.growths = 0;
    thread.calibration.note_other_call();
  }
  if (this_host().debugged) debug::report(DebugEvent::Kind::kCall, number, name_of_call(number));
  if (this_host().new_bytes) [[unlikely]]
    take_new_bytes();
  this_host().repeats.begin_call();
  const long result = entry ? run_call(thread, number, *entry) : unknown_call(number);
  this_host().repeats.end_call(find_calm(this_host(), thread));
  thread.registers.rax = result;
  if (this_host().debugged) debug::report(DebugEvent::Kind::kReturn);
  if (result == kRestartable || result == kAlwaysRestart || result == kNeverRestart || result == -EINTR)
      [[unlikely]]
    return_to_guest(number);
  // Only the slow way back restores every register that a debugger may have set. On cores, a draw that
  // decides the order of threads comes before that.
  if (thread.attention || (this_host().debugged && !this_host().cores)) return_to_guest();
}

[[gnu::hot, gnu::flatten, gnu::noinline]] void read_clock(Registers& registers) {
  const SyscallArguments& words = registers.arguments;
  registers.rax = sys_clock_gettime(static_cast<clockid_t>(words[0]), GuestPtr<timespec>(words[1]));
}

// The calls that a loop makes in the calm between two events end here, where no register is yet saved.
[[gnu::always_inline]] inline bool answer_in_calm(Thread& thread, VirtualTime end) {
  Host& host = this_host();
  if (end >= host.repeats.calm_until()) return false;
  const bool reads_clock = thread.registers.rax == __NR_clock_gettime;
  const Repeats::Call* repeated = reads_clock ? nullptr : host.repeats.find(thread.registers);
  if (!reads_clock && !repeated) return false;
  host.core.advance_to(end);
  host.has_unpaid_code = false;
  count_fruitless_call(host);
  if (repeated) {
    thread.calibration.note_other_call();
    host.spin.trail.note(end, thread.registers.rax, repeated->result);
  }
  reads_clock ? read_clock(thread.registers) : void(thread.registers.rax = repeated->result);
  return true;
}

[[gnu::always_inline]] inline void call_on_cores(Thread& thread) {
  const uint64_t number = thread.registers.rax;
  if (thread.process->start_up.lasts) note_early_call(thread);
  thread.price = price_of_call(number);
  if (answer_in_calm(thread, end_of_call(thread, thread.price))) {
    thread.owed = {};
    thread.carried = 0;
  } else {
    // Even a free call comes after its instructions.
    if (const SyscallEntry* entry = entry_of_call(thread); entry && entry->kind == CallKind::kSelfCharging)
      pay_for_instructions();
    call_handler(thread);
  }
  if (this_host().is_counted) note_counted_call(this_host().spin, thread.price);
  thread.starving.draw_steps(thread);
}

[[gnu::noinline, gnu::flatten]] void handle_call_on_cores(Thread& thread) {
  const Host& host = this_host();
  if (host.is_counted) collect_instructions(thread);
  call_on_cores(thread);
  if (thread.starving.is_on() || !host.port->config.runs_ahead || now() >= host.skipping.next_look ||
      host.debugged)
    return_to_guest();
  if (host.is_counted) grant_instructions(thread);
}

}  // namespace

bool runs_plainly(const Thread& thread) {
  const Host& host = this_host();
  return host.core.runnable.empty() && host.poll_backoff == 0 && !host.debugged && !thread.attention &&
         !is_timeless(thread);
}

void charge_fruitless_call(Intent intent) {
  if (intent == Intent::kWaiting && is_timeless(this_thread())) end_timeless_calls(this_thread());
  start_of_call();
  charge_call();
  note_fruitless_call(intent);
  if (calls_are_nearly_free()) keep_time_moving(true);
}

extern "C" [[gnu::hot, gnu::flatten]] void slowlight_handle_syscall(Thread& thread) {
  Host& host = this_host();
  if (host.cores) [[unlikely]]
    return handle_call_on_cores(thread);
  if (is_timeless(thread)) note_early_call(thread);
  if (!answer_in_calm(thread, host.core.now() + host.call_cost)) call_handler(thread);
}

void carry_out_call(Thread& thread) {
  this_host().cores ? call_on_cores(thread) : slowlight_handle_syscall(thread);
}

void pause_in_loop(Thread& thread) {
  constexpr uint32_t kPausesFree = 256;
  if (this_host().is_counted) {
    end_start_up(thread);
    return owe_for_idling(thread);
  }
  if (thread.last_pause != now()) thread.pauses = 0;
  if (thread.pauses < kPausesFree) {
    ++thread.pauses;
  } else {
    charge_fruitless_call(Intent::kWaiting);
    yield_after_poll(thread);
  }
  thread.last_pause = now();
}

void read_tsc(Thread& thread) {
  if (thread.process->start_up.lasts) note_rdtsc_in_start_up(thread);
  thread.price = Price::kCounter;
  charge_fruitless_call(Intent::kUnknown);
  if (this_host().is_counted) note_counted_call(this_host().spin, thread.price);
  if (this_host().cores) thread.starving.draw_steps(thread);
  const Duration lead = thread.calibration.note(thread, CalibrationWatch::Read::kCounter, now());
  const uint64_t ticks = tsc_at(since_boot() + lead);
  thread.registers.rax = static_cast<uint32_t>(ticks);
  thread.registers.rdx() = ticks >> 32;
  if (this_host().debugged) debug::report(DebugEvent::Kind::kReturn);
}

void identify_cpu(Thread& thread) {
  Registers& registers = thread.registers;
  const CpuidResult result = fixed_cpuid(registers.rax, registers.rcx, thread.core, core_count());
  registers.rax = result.eax;
  registers.rbx = result.ebx;
  registers.rcx = result.ecx;
  registers.rdx() = result.edx;
  if (this_host().debugged) debug::report(DebugEvent::Kind::kReturn);
}

[[gnu::noinline]] void return_to_guest(long interrupted_call) {
  Thread& thread = this_thread();
  if (thread.order.waits_in_sequence) abort_sequence_if_due(thread);
  while (thread.attention || interrupted_call != kNoCall) {
    // Not before the signal that has interrupted the call is taken, or another thread might take it.
    if (interrupted_call == kNoCall && std::exchange(thread.gives_way, false)) yield_thread();
    if (interrupted_call == kNoCall) pay_deferred_costs(thread);
    while (thread.process->state == Process::State::kStopped) yield_thread();
    if (thread.killed) exit_thread();
    if (std::exchange(thread.has_moved, false)) publish_core(thread);
    thread.attention = thread.gives_way;
    thread.was_stopped = false;
    deliver_signals(std::exchange(interrupted_call, kNoCall));
  }
  thread.attention |= thread.unpaid != Duration{};
  thread.attention |= thread.starving.is_on() && !this_host().cores;  // so that its calls come back here
  thread.process->space->executor().run(thread);
  __builtin_unreachable();
}

}  // namespace slowlight::runtime
