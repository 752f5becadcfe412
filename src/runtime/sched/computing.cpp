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

}  // namespace

void yield_while_computing() {
  Host& host = this_host();
  this_thread().is_computing = true;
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
  this_thread().unpaid += cost;
  this_thread().attention = true;
}

void defer_cost_of_call(Thread& thread) {
  computing_in_this_turn().unpaid_before = thread.unpaid;
  defer_cost(this_host().port->config.call_cost);
  thread.gives_way |= ++computing_in_this_turn().calls >= kCallsBesideComputing;
}

void waive_cost_of_call(Thread& thread) {
  thread.unpaid = computing_in_this_turn().unpaid_before;
  if (++computing_in_this_turn().polls < kPollsFree) return;
  thread.unpaid = {};
  thread.gives_way = thread.attention = true;
}

void pay_deferred_costs(Thread& thread) {
  while (thread.unpaid != Duration{} && !is_clock_held() && !thread.killed) {
    const Duration part = std::min(thread.unpaid, std::max(this_host().call_cost, kFruitlessCostMin));
    thread.unpaid -= part;
    charge(part);
  }
}

}  // namespace slowlight::runtime
