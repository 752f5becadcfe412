#include "runtime/sched/polling.hpp"

#include <sys/syscall.h>

#include <algorithm>

#include "runtime/fd/descriptors.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/sched/computing.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {
namespace {

// A loop can also wait with calls that succeed, such as peeking at half a message. No real work comes near so
// many at one instant.
constexpr uint32_t kCallsPerInstantMax = 1 << 20;

void end_back_off(void* thread, VirtualTime) {
  this_host().event_was_quiet = true;
  wake(*static_cast<Thread*>(thread), Wake::kTimeout);
}

}  // namespace

void back_off_until(VirtualTime end) {
  ThreadWaiter waiter;
  this_host().backing_off.add(waiter);
  Timer timer(end_back_off, &this_thread(), Timer::InPause::kGoesOn);
  const bool woke_in_vain = this_thread().woke_in_vain;
  sleep_with(timer, end);
  this_thread().woke_in_vain = woke_in_vain;  // to the thread this was no sleep
}

[[gnu::hot]] bool only_asks(uint64_t number) {
  switch (number) {
    case SYS_read:
    case SYS_readv:
    case SYS_pread64:
    case SYS_ioctl:
    case SYS_getsockopt:
    case SYS_getpeername:
    case SYS_stat:
    case SYS_lstat:
    case SYS_fstat:
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_access:
    case SYS_faccessat:
    case SYS_faccessat2:
    case SYS_getdents64:
    case SYS_kill:
    case SYS_futex:
    case SYS_nanosleep:
    case SYS_clock_nanosleep:
    case SYS_timerfd_gettime:
    case SYS_sysinfo:
      return true;
    default:
      return false;
  }
}

// The stop leaves out a draw of Starving's, which comes to nothing unless a timeout is near.
void note_idle_call(const void* file, Region read) {
  constexpr uint32_t kCallsOfLoopMin = 2, kCallsBetweenStops = 64;
  Host& host = this_host();
  Thread& thread = this_thread();
  IdleCalls& idle = host.spin.idle;
  const bool is_followed = idle.is_followed;
  idle = {thread.worked_at == idle.last ? idle.in_a_row + 1 : 1, now(), read};
  if (is_followed || idle.in_a_row < kCallsOfLoopMin || host.is_counted || !host.port->config.skips_polling ||
      !runs_plainly(thread) || host.terminated || host.call_cost < kFruitlessCostMin ||
      thread.starving.is_on() || host.timers.next_time() <= now() + host.call_cost ||
      host.spin.polls_to_pass-- != 0)
    return;
  host.spin.polls_to_pass = kCallsBetweenStops;
  thread.polled_queue = file;
  thread.attention = true;
}

bool reports_events(uint64_t number) {
  constexpr uint64_t kCalls[] = {SYS_poll,       SYS_ppoll,       SYS_select,       SYS_pselect6,
                                 SYS_epoll_wait, SYS_epoll_pwait, SYS_epoll_pwait2, SYS_wait4};
  return std::ranges::count(kCalls, number) != 0;
}

bool is_call_on_socket(const Thread& thread) {
  switch (thread.registers.rax) {
    case SYS_read:
    case SYS_readv:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_recvmmsg:
    case SYS_write:
    case SYS_writev:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
    case SYS_sendfile:
    case SYS_connect:
    case SYS_accept:
    case SYS_accept4: {
      const File* file = descriptors().find(static_cast<int>(thread.registers.arguments[0]));
      return file && file->is_socket();
    }
    default:
      return false;
  }
}

[[gnu::noinline]] void meter_spell_of_polling(Host& host) {
  const auto had_work = [](const Thread& thread) {
    return thread.uses_sockets && !thread.blocked && thread.idleness < CallMeter::kIdle &&
           thread.waited_at < now() &&
           now() - std::max(thread.worked_at, thread.waited_at) < CallMeter::kWorkMax;
  };
  for (const Thread& thread : host.core.runnable) {
    if (had_work(thread)) return;
  }
  if (!current.thread || !had_work(*current.thread)) host.meter.end_polling(host.spin.since, now());
}

[[gnu::noinline]] void back_off(Intent intent) {
  Host& host = this_host();
  if (intent == Intent::kWorking || this_thread().attention) return;
  const VirtualTime start = now();
  Duration whole_cost = std::max((start - host.spin.since) / host.poll_backoff, kFruitlessCostMin);
  if (intent == Intent::kUnknown) whole_cost = std::min(whole_cost, host.spin.calls * Duration{1ns});
  const VirtualTime end = start + std::max(whole_cost - host.call_cost, Duration{});
  back_off_until(end);
  // Threads that back off together add that time once.
  const VirtualTime from = std::max(start, host.spin.added_until);
  host.spin.added_until = std::max(from, std::min(now(), end));
  host.port->polling.added += host.spin.added_until - from;
}

[[gnu::noinline]] void keep_time_moving(bool was_fruitless) {
  if (is_clock_held())
    return was_fruitless ? defer_cost_of_poll(this_thread()) : note_deferred_work(this_thread());
  Spin& spin = this_host().spin;
  const VirtualTime start = this_thread().free_call_began;
  if (was_fruitless || start != spin.last_free_call) spin.free_calls = 0;
  spin.free_calls += spin.free_calls < kCallsPerInstantMax;
  const bool must_move = was_fruitless || spin.free_calls == kCallsPerInstantMax;
  if (must_move && now() < start + kFruitlessCostMin)
    this_host().repeats.keep_note_across([&] { spend(start + kFruitlessCostMin - now()); });
  spin.last_free_call = now();
}

}  // namespace slowlight::runtime
