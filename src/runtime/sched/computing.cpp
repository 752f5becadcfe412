#include "runtime/sched/computing.hpp"

#include "runtime/exec/slices.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kCallsBesideComputing = 256;  // about those of an ordinary turn

// These take about as long here as a slice, and as a whole turn of them.
constexpr uint64_t kCallsPerSlice = 256, kRestCallsMax = kCallsPerSlice * kTurnSlices;

// On cores the rest is the computation's own time, so it is kept shorter.
constexpr uint64_t kCallsOfRestPerPaid = 16;

uint64_t calls_of_rest(const Thread& thread) {
  constexpr uint64_t kTurnsPerUnit = 64, kUnitsMax = 1 << 16;
  const uint64_t units =
      std::min(thread.stalled_instructions / (kTurnsPerUnit * kTurnSlices * kSliceInstructions), kUnitsMax);
  return std::min(units * units, kRestCallsMax);
}

Computing& computing_in_this_turn() {
  Computing& computing = this_host().computing;
  if (computing.turn != this_core().turns())
    computing = {computing.threads, computing.effort, this_core().turns(), 0, 0, this_thread().unpaid};
  return computing;
}

void deduct_idle_time(Thread& thread) {
  const Duration idle = this_core().idle_time - std::exchange(thread.idle_deducted, this_core().idle_time);
  thread.unpaid -= std::min(thread.unpaid, idle);
}

}  // namespace

void yield_while_computing() {
  Host& host = this_host();
  if (host.cores) {
    const int64_t calls = std::max<uint64_t>(calls_of_rest(this_thread()) / kCallsOfRestPerPaid, 1);
    this_thread().stalled_at = kNever;
    spend(calls * std::max(host.call_cost, kFruitlessCostMin));
    this_thread().stalled_at = now();  // for the watchdog, the clock has not moved
    return;
  }
  if (computing_in_this_turn().calls != 0) return yield_thread();  // they just could not move the clock
  this_thread().is_computing = true;
  this_thread().computed_at = cpu_time_of(this_thread());
  this_thread().rests_until = host.computing.effort + calls_of_rest(this_thread());
  ++host.computing.threads;
  host.call_cost = {};
  yield_thread();
  end_computing(this_thread());
}

[[gnu::noinline]] bool must_rest(const Thread& thread) {
  if (this_host().computing.effort >= thread.rests_until || thread.killed) return false;
  for (const Thread& other : this_core().runnable) {
    if (!other.is_computing && !other.spinning.is_waiting) return true;
  }
  return false;
}

void note_slice_beside_computing() { this_host().computing.effort += kCallsPerSlice; }

void end_computing(Thread& thread) {
  Host& host = this_host();
  if (std::exchange(thread.is_computing, false) && --host.computing.threads == 0)
    host.call_cost = host.port->config.call_cost;
}

void defer_cost(Duration cost) {
  deduct_idle_time(this_thread());
  this_thread().unpaid += cost;
  this_thread().attention = true;
}

Duration defer_cost_of_call(Thread& thread) {
  const Duration cost = this_host().port->config.call_cost;
  deduct_idle_time(thread);
  ++this_host().computing.effort;
  computing_in_this_turn().unpaid_before = thread.unpaid;
  if (thread.computed_at == cpu_time_of(thread)) return std::max(cost, kFruitlessCostMin);
  defer_cost(cost);
  thread.gives_way |= ++computing_in_this_turn().calls >= kCallsBesideComputing;
  return {};
}

void defer_cost_of_poll(Thread& thread) {
  Computing& computing = computing_in_this_turn();
  const Duration cost = std::exchange(thread.unpaid, computing.unpaid_before) - computing.unpaid_before;
  computing.cost_of_polls += cost;
  if (++computing.polls >= kPollsFree) thread.gives_way = thread.attention = true;
}

void note_deferred_work(Thread& thread) {
  Computing& computing = computing_in_this_turn();
  thread.unpaid += std::exchange(computing.cost_of_polls, {});
  computing.polls = 0;
}

void pay_before_exit(Thread& thread) {
  constexpr int64_t kTurnsPerCall = 4, kTurnsMax = 4096;
  const Duration call = std::max(this_host().port->config.call_cost, kFruitlessCostMin);
  int64_t turns = std::min(thread.unpaid / call * kTurnsPerCall, kTurnsMax);
  for (pay_deferred_costs(thread); thread.unpaid != Duration{} && !thread.killed && turns > 0; --turns) {
    thread.spinning.is_waiting = true;  // so no computation rests for it
    yield_thread();
    thread.spinning.is_waiting = false;
    pay_deferred_costs(thread);
  }
}

void bequeath_deferred_costs(Thread& thread) {
  deduct_idle_time(thread);
  if (thread.unpaid == Duration{}) return;
  for (Thread& heir : this_core().runnable) {
    if (!heir.is_computing) continue;
    deduct_idle_time(heir);
    heir.unpaid += thread.unpaid;
    heir.attention = true;
    return;
  }
}

void pay_deferred_costs(Thread& thread) {
  deduct_idle_time(thread);
  while (thread.unpaid != Duration{} && !is_clock_held() && !thread.killed) {
    const Duration part = std::min(thread.unpaid, std::max(this_host().call_cost, kFruitlessCostMin));
    thread.unpaid -= part;
    charge(part);
  }
}

}  // namespace slowlight::runtime
