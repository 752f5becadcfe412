#include "runtime/sched/computing.hpp"

#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kCallsBesideComputing = 256;  // about those of an ordinary turn

Computing& computing_in_this_turn() {
  Computing& computing = this_host().computing;
  if (computing.turn != this_core().turns())
    computing = {computing.threads, this_core().turns(), 0, 0, this_thread().unpaid};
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
    spend(std::max(host.call_cost, kFruitlessCostMin));
    this_thread().stalled_at = now();  // for the watchdog, the clock has not moved
    return;
  }
  if (computing_in_this_turn().calls != 0) return yield_thread();  // they just could not move the clock
  this_thread().is_computing = true;
  this_thread().computed_at = cpu_time_of(this_thread());
  ++host.computing.threads;
  host.call_cost = {};
  yield_thread();
  end_computing(this_thread());
}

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
  computing_in_this_turn().unpaid_before = thread.unpaid;
  if (thread.computed_at == cpu_time_of(thread)) return std::max(cost, kFruitlessCostMin);
  defer_cost(cost);
  thread.gives_way |= ++computing_in_this_turn().calls >= kCallsBesideComputing;
  return {};
}

void waive_cost_of_call(Thread& thread) {
  thread.unpaid = computing_in_this_turn().unpaid_before;
  if (++computing_in_this_turn().polls < kPollsFree) return;
  thread.unpaid = {};
  thread.gives_way = thread.attention = true;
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
