// Calls that achieve nothing: those that fail, and those that only look at a clock or at some state.
//
// By default such a call costs what any other does, because a loop of them may as well be working as waiting.
// It takes at least kFruitlessCostMin, so that a wait ends even if calls are free. Long spells of them are
// counted, so that the summary can say why a run is slow.
//
// host.poll_backoff opts in to a guess. After kPollsFree fruitless calls in a row, each further one gives up
// the CPU, and lasts the time spent polling so far over that number, if that is more than a call's cost. Any
// event, or any useful call, ends such sleeps at that very instant and restarts the count. So a wait costs
// the logarithm of its length, and overshoots a time by that fraction. The time that this adds is counted
// too.
#pragma once

#include "runtime/process/ending.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

inline constexpr Duration kFruitlessCostMin = 1ns;
inline constexpr uint32_t kPollsFree = 16;

// What a fruitless call says of its thread, and so how far it may back off.
enum class Intent {
  kWaiting,  // EAGAIN or sched_yield: without limit
  kUnknown,  // a clock read, or a look for input between two jobs: the nth in a row lasts n ns at most
  kWorking,  // any other: not at all
};

// Whether a result of 0 from this call shows no more than that nothing has happened yet.
bool only_asks(uint64_t number);

// Whether a positive result from this call, which is of CallKind::kPolling, is something that has happened.
bool reports_events(uint64_t number);

// Whether the thread's present call sends, receives or connects through a socket.
bool is_call_on_socket(const Thread& thread);

void back_off(Intent intent);
void back_off_until(VirtualTime end);

// Of a fruitless call that is not the first in a row. True if the spell has become long.
inline bool count_fruitless_call(Host& host) {
  this_thread().idleness += host.is_counted && this_thread().price >= Price::kCounter
                                ? CallMeter::kIdlenessOfCountedRead
                                : CallMeter::kIdlenessOfCall;
  if (++host.spin.calls <= kPollsFree) return false;
  ++host.port->polling.calls;
  return true;
}

// May sleep.
inline void note_fruitless_call(Intent intent) {
  Host& host = this_host();
  if (host.terminated) [[unlikely]]
    return note_poll_after_end();
  if (host.spin.calls == 0) host.spin.since = host.core.now();
  if (count_fruitless_call(host) && host.poll_backoff != 0) back_off(intent);
}

// For a handler that has found nothing, without waiting or changing anything. It gives the same result until
// something happens on the host, if its first so many arguments are the same; and so are the header, if
// it has read one, its vectors and the timeout. See repeats.hpp.
inline long note_repeatable(long result, uint32_t arguments, GuestPtr<const msghdr> header = {},
                            GuestPtr<const timespec> timeout = {}) {
  Host& host = this_host();
  if (host.spin.calls != 0)  // or it is no loop yet
    host.repeats.note(this_thread().registers, result, arguments,
                      reinterpret_cast<const msghdr*>(header.address()),
                      reinterpret_cast<const timespec*>(timeout.address()));
  return result;
}

// For the write() that has found an RDMA completion queue empty. Now and then the thread stops, for a proof
// that its loop can be skipped (exec/poll_skipper.hpp).
inline void note_empty_poll(const void* queue) {
  constexpr uint32_t kCallsOfLoopMin = 6, kPollsBetweenStops = 64;
  Spin& spin = this_host().spin;
  Thread& thread = this_thread();
  thread.polled_in_vain = true;
  if (this_host().is_counted) return void(thread.last_polled_queue = queue);
  spin.trail.note(now(), thread.registers.rax, 0);
  if (spin.calls < kCallsOfLoopMin || spin.polls_to_pass-- != 0) return;
  spin.polls_to_pass = kPollsBetweenStops;
  thread.polled_queue = queue;
  thread.attention = true;
}

// For a handler that has succeeded, and so is useful, but is *idle*: it has left `file` as it was, and would
// do so again if its first four arguments and what it has `read` were the same. libevent sets a timer so in
// every round. Now and then the thread stops, as for an empty completion queue.
void note_idle_call(const void* file, Region read);

// After any call or rdtsc. A spell's first reads of a clock are no sign that the host is waiting.
inline void note_counted_call(Spin& spin, Price price) {
  if (spin.calls <= 1) spin.reads_amid_work = 0;
  if (price >= Price::kCounter && spin.calls <= CallMeter::kReadsAmidWorkMax) ++spin.reads_amid_work;
}

void meter_spell_of_polling(Host& host);

inline void end_spell_of_polling(Host& host) {
  host.spin.is_calm = false;
  if (std::exchange(host.spin.calls, 0) >= CallMeter::kCallsOfPollingMin + host.spin.reads_amid_work)
      [[unlikely]]
    meter_spell_of_polling(host);
}

inline void note_useful_call() {
  Host& host = this_host();
  if (host.spin.calls > kPollsFree) host.backing_off.notify();
  end_spell_of_polling(host);
}

// At the end of a call, if host.call_cost is below kFruitlessCostMin.
void keep_time_moving(bool was_fruitless);

}  // namespace slowlight::runtime
