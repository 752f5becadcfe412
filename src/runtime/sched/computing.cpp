#include "runtime/sched/computing.hpp"

#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kCallsBesideComputing = 256;  // about those of an ordinary turn

Computing& computing_in_this_turn() {
  Computing& computing = this_host().computing;
  if (std::exchange(computing.turn, this_core().turns()) != this_core().turns())
    computing.calls = computing.polls = 0;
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

void defer_cost_of_call(Thread& thread) {
  ++thread.unpaid_calls;
  thread.attention = true;
  thread.gives_way |= ++computing_in_this_turn().calls >= kCallsBesideComputing;
}

void waive_cost_of_call(Thread& thread) {
  thread.unpaid_calls -= thread.unpaid_calls != 0;
  if (++computing_in_this_turn().polls < kPollsFree) return;
  thread.unpaid_calls = 0;
  thread.gives_way = thread.attention = true;
}

void pay_deferred_costs(Thread& thread) {
  while (thread.unpaid_calls != 0 && !is_clock_held() && !thread.killed) {
    --thread.unpaid_calls;
    charge_call();
  }
}

}  // namespace slowlight::runtime
