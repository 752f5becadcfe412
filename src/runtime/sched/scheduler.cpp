#include "runtime/sched/scheduler.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "runtime/exec/joint_skipper.hpp"
#include "runtime/exec/rehearsal.hpp"
#include "runtime/link/link.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/network_stack.hpp"
#include "runtime/sched/computing.hpp"
#include "runtime/sched/counting.hpp"
#include "runtime/sched/events.hpp"
#include "runtime/sched/host_faults.hpp"
#include "runtime/sched/start_up.hpp"
#include "runtime/signal/signals.hpp"
#include "runtime/time/signal_timer.hpp"

namespace slowlight::runtime {
namespace {

// Returns `until`, put off by any pauses on the way.
[[gnu::hot, gnu::flatten, gnu::noinline]] VirtualTime run_events(Host& host, VirtualTime until) {
  host.repeats.forget();
  const VirtualTime unpaused = until - host.paused;
  while (!host.is_dying && step(host, unpaused + host.paused)) {
  }
  return host.is_dying ? host.core.now() : unpaused + host.paused;
}

[[gnu::always_inline]] inline void pass_time(Host& host, Duration cost) {
  if (host.is_dying) [[unlikely]]
    return;
  const VirtualTime until = host.core.now() + cost;
  host.core.advance_to(host.next_event() <= until ? run_events(host, until) : until);
}

// Runs events until a thread is runnable. One that backs off meanwhile is polling, and so uses the CPU.
[[gnu::always_inline]] inline void await_runnable(Host& host) {
  const VirtualTime start = host.core.now();
  const Duration paused_before = host.paused;
  const Waiter* poller = host.backing_off.first();
  if (host.core.runnable.empty()) {
    host.meter.rest(start);
    while (host.core.runnable.empty()) step(host, kNever);
    host.meter.resume(host.core.now());
  }
  const Duration passed = host.core.now() - start;
  const Duration polled = poller ? passed - (host.paused - paused_before) : Duration{};
  if (poller) static_cast<const ThreadWaiter*>(poller)->thread->cpu_time += polled;
  host.core.idle_time += passed - polled;
  if (host.load.is_due(host.core.now())) [[unlikely]] {
    host.load.sample(start, start == host.core.now() ? host.core.runnable.count() : 1);
    host.load.sample(host.core.now(), poller ? 1 : 0);
  }
}

bool must_park(const Thread& thread) {
  return thread.process->state == Process::State::kStopped && !thread.linux_call && !thread.pays_for_packets;
}

// Runs events until a thread is due.
[[gnu::noinline, gnu::flatten]] Thread& choose_on_cores(Host& host) {
  auto& queue = host.core.runnable;
  check_paid();
  host.repeats.forget();
  for (;;) {
    if (queue.empty()) {
      host.meter.rest(host.core.now());
      while (queue.empty()) step(host, kNever);
      host.meter.resume(host.core.now());
    }
    while (step(host, queue.front()->due)) {
    }
    Thread& thread = *queue.pop_front();
    host.core.advance_to(thread.due);
    if (&thread != current.thread) host.core.begin_turn();
    if (!must_park(thread)) return thread;
    host.cores->release(thread);
    thread.process->parked.push_back(thread);
  }
}

[[gnu::hot]] Thread& choose_thread(Host& host) {
  if (host.cores) [[unlikely]]
    return choose_on_cores(host);
  host.repeats.forget();
  for (;;) {
    await_runnable(host);
    Thread& thread = *host.core.runnable.pop_front();
    if (thread.is_computing && must_rest(thread)) [[unlikely]] {
      host.core.runnable.push_back(thread);
      continue;
    }
    if (!must_park(thread)) {
      if (host.rdma) host.rdma->make_due_accesses();
      host.core.begin_turn();
      return thread;
    }
    end_computing(thread);
    thread.process->parked.push_back(thread);
  }
}

bool is_local(const Thread& thread) { return thread.process->space->real_process() == link::this_process(); }

// Returns when the caller's stack is switched back to.
void enter(Thread& thread, void** saved) {
  current.thread = &thread;
  current.process = thread.process;
  thread.resident.load();
  if (thread.stack_pointer) {
    slowlight_switch_stack(saved, thread.stack_pointer);
  } else {
    slowlight_start_on_stack(saved, &thread, thread.start);
  }
}

void leave_for_dispatch(void** saved) {
  slowlight_start_on_stack(saved, current.dispatch_stack, dispatch_threads);
}

[[gnu::noinline]] void switch_to(Thread& next, Thread& self) {
  self.resident.save();
  if (is_local(next)) return enter(next, &self.stack_pointer);
  this_host().chosen = &next;
  leave_for_dispatch(&self.stack_pointer);
}

// The caller is blocked or queued. Returns on its next turn.
[[gnu::hot]] void end_turn(Host& host, Thread& self) {
  host.happenings += !self.spinning.is_waiting;
  if (!host.cores) [[likely]] {
    self.cpu_time += host.core.turn_so_far();
  } else if (self.blocked) {
    host.cores->release(self);
  }
  Thread& next = choose_thread(host);
  if (&next != &self) switch_to(next, self);
}

[[gnu::hot]] void on_waiter_called(Waiter& waiter, uint32_t) {
  wake(*static_cast<ThreadWaiter&>(waiter).thread, Wake::kReady);
}

[[gnu::hot]] void on_timeout(void* thread, VirtualTime) {
  Thread& sleeper = *static_cast<Thread*>(thread);
  if (sleeper.blocked) sleeper.starving.note_timeout(sleeper);
  wake(sleeper, Wake::kTimeout);
}

bool toss(Host& host) { return host.luck.below(2) != 0; }

// On cores an event has no waker: the current thread is then only the last that happened to wait.
[[gnu::noinline]] void may_give_way(Host& host, Thread* waker) {
  if ((host.cores ? is_acting(waker) : waker && !waker->blocked) && toss(host))
    waker->gives_way = waker->attention = true;
}

// Puts a woken thread anywhere among those that were woken at this instant.
[[gnu::noinline]] void line_up(Host& host, Thread& thread) {
  constexpr uint64_t kRivalsMax = 256;  // or a broadcast would cost the square of its waiters
  Thread* next = nullptr;
  uint64_t places = 1;
  for (Thread* rival = host.core.runnable.back();
       rival && rival->woken_at == thread.woken_at && places <= kRivalsMax;
       rival = host.core.runnable.before(*rival)) {
    if (host.luck.below(++places) == 0) next = rival;
  }
  next ? host.core.runnable.insert_before(*next, thread) : host.core.runnable.push_back(thread);
}

// Niceness only counts against that of the threads that wait, so none has more than kTurn.
Duration turn_of(Host& host, const Thread& self) {
  if (!host.has_niceness) return kTurn;
  int8_t least = self.nice;
  for (const Thread& rival : host.core.runnable) least = std::min(least, rival.nice);
  return kTurn * weight_of_niceness(self.nice) / weight_of_niceness(least);
}

[[gnu::noinline]] void maybe_preempt(Host& host, Thread& self) {
  if (is_clock_held()) return pass_time(host, defer_cost_of_call(self));
  const Duration used = cpu_time_of(self);
  if (used - self.turn_from < turn_of(host, self) || !toss(host)) return;
  self.turn_from = used;
  self.starving.note_vain_turn(self);
  yield_thread();
}

[[gnu::noinline]] Wake sleep_off_core(Thread& self, VirtualTime deadline) {
  if (self.process->start_up.lasts) note_wait_in_start_up(self);
  const TimedSleep listed(self, deadline);
  return sleep_with(self.timeout, deadline);
}

[[gnu::noinline]] void charge_call_on_cores() { pay_until(end_of_call(this_thread(), this_thread().price)); }

void* stack_of(Thread& thread) { return reinterpret_cast<char*>(&thread + 1) - kRuntimeStackBytes; }

}  // namespace

Thread::Thread(Process& process, int tid, void (*start)())
    : process(&process), timeout(on_timeout, this, Timer::InPause::kGoesOn), start(start), tid(tid) {}

Thread::~Thread() {
  if (skipper) arena().destroy(skipper);
  if (rehearsal) arena().destroy(rehearsal);
}

Thread& create_thread(Process& process, int tid, void (*start)()) {
  char* stack = static_cast<char*>(arena().allocate(kRuntimeStackBytes));
  Thread& thread = *new (stack + kRuntimeStackBytes - sizeof(Thread)) Thread(process, tid, start);
  CHECK(static_cast<void*>(&thread.registers) == &thread);
  process.threads.push_back(thread);
  ++this_host().threads_created;
  return thread;
}

void make_runnable(Thread& thread) {
  if (Cores* cores = this_host().cores) return cores->admit(thread);
  thread.woken_at = kNever;
  this_core().runnable.push_back(thread);
}

[[gnu::hot]] void wake(Thread& thread, Wake reason) {
  if (!thread.blocked) return;
  Host& host = this_host();
  const bool again = std::exchange(thread.woke_in_vain, reason == Wake::kReady) && reason == Wake::kReady;
  if (again) may_give_way(host, current.thread);
  thread.blocked = false;
  thread.woken_by = reason;
  thread.waited_at = host.core.now();
  if (host.has_cpu_timers) [[unlikely]]
    resume_cpu_timers(*thread.process);
  if (host.cores) [[unlikely]]
    return host.cores->admit(thread);
  thread.woken_at = host.core.now();
  host.core.runnable.empty() || reason == Wake::kSignal ? host.core.runnable.push_back(thread)
                                                        : line_up(host, thread);
}

[[gnu::hot, gnu::flatten, gnu::noinline]] Wake sleep_with(Timer& timer, VirtualTime deadline) {
  Host& host = this_host();
  Thread& self = this_thread();
  host.timers.arm(timer, deadline);
  self.blocked = true;
  end_turn(host, self);
  host.timers.cancel(timer);
  self.turn_from = self.cpu_time;
  return self.killed ? Wake::kSignal : self.woken_by;
}

[[gnu::hot]] ThreadWaiter::ThreadWaiter(uint32_t interest)
    : Waiter(on_waiter_called, interest), thread(current.thread) {}

[[gnu::hot]] Wake block_thread(VirtualTime deadline) {
  Host& host = this_host();
  Thread& self = this_thread();
  if (self.attention && is_interrupted(self)) return Wake::kSignal;
  if (deadline <= now()) return Wake::kTimeout;
  // Going to sleep is no news to a thread that backs off, but it does end this thread's own polling.
  if (host.backing_off.empty()) end_spell_of_polling(host);
  self.idleness = 0;
  const Wake woken = host.cores ? sleep_off_core(self, deadline) : sleep_with(self.timeout, deadline);
  // Another thread may have taken the signal since. The call then goes on, with its deadline.
  return woken == Wake::kSignal && !is_interrupted(self) ? Wake::kReady : woken;
}

[[gnu::hot]] Wake wait_unless_stopped(WaitQueue& queue, VirtualTime deadline, uint32_t interest) {
  Thread& self = this_thread();
  self.wakes_at_stop = true;
  const Wake woken = wait(queue, deadline, interest);
  self.wakes_at_stop = false;
  return woken;
}

[[gnu::hot]] Wake wait_for_file(WaitQueue& queue, VirtualTime deadline, uint32_t interest,
                                bool is_partly_done) {
  Thread& self = this_thread();
  if (is_partly_done) return self.was_stopped ? Wake::kStop : wait_unless_stopped(queue, deadline, interest);
  const Wake woken =
      deadline < kNever ? wait_unless_stopped(queue, deadline, interest) : wait(queue, deadline, interest);
  self.was_stopped = false;  // Linux would have begun the call again
  return woken;
}

[[gnu::noinline]] void yield_thread() {
  this_host().cores ? Cores::enqueue(this_thread(), now() + Duration{1}) : make_runnable(this_thread());
  end_turn(this_host(), this_thread());
}

void yield_to(Thread& next) {
  Host& host = this_host();
  Thread& self = this_thread();
  self.woken_at = kNever;
  host.core.runnable.insert_before(*host.core.runnable.front(), self);
  host.core.runnable.remove(next);
  host.core.runnable.insert_before(self, next);
  end_turn(host, self);
}

void move_to_own_process() { switch_to(this_thread(), this_thread()); }

[[gnu::noinline]] void pay_until(VirtualTime due) {
  Host& host = this_host();
  Thread& self = this_thread();
  host.has_unpaid_code = false;
  if (due < now()) return;  // it has paid ahead
  self.owed = {};
  self.carried = 0;
  if (host.is_dying) return;
  const Thread* next = host.core.runnable.front();
  if (due < host.next_event() && (!next || due < next->due)) return host.core.advance_to(due);
  Cores::enqueue(self, due);
  Thread& chosen = choose_on_cores(host);
  if (&chosen == &self) return;  // perhaps after a mere horizon, which is no happening
  host.happenings += !self.spinning.is_waiting;
  switch_to(chosen, self);
}

[[gnu::hot]] void spend(Duration cost) {
  if (this_host().cores) [[unlikely]]
    return pay_until(time_reached(this_thread(), cost));
  cost != Duration{} && is_clock_held() ? defer_cost(cost) : pass_time(this_host(), cost);
}

[[gnu::hot]] void charge(Duration cost) {
  Host& host = this_host();
  pass_time(host, cost);
  if (!host.core.runnable.empty()) maybe_preempt(host, this_thread());
}

[[gnu::hot]] void charge_call() {
  if (is_timeless(this_thread())) return;
  this_host().cores ? charge_call_on_cores() : charge(this_host().call_cost);
}

void charge_verb(Duration least) {
  Duration paid = this_host().port->config.call_cost;
  if (this_host().is_counted) {
    this_thread().price = Price::kVerb;
    paid = cost_of(Price::kVerb);
  }
  charge_call();
  if (least != Duration{}) spend(std::max(least - paid, Duration{}));
}

void send_errand(AddressSpace& space, void (*run)(const void*), const void* action) {
  this_host().errand = {run, action, link::this_process()};
  link::switch_to(space.real_process());
}

void hand_over(AddressSpace& space, void (*run)(const void*)) {
  this_host().errand = {run, &space};
  slowlight_start_on_stack(&this_thread().stack_pointer, current.dispatch_stack, [] {
    link::switch_to(static_cast<const AddressSpace*>(this_host().errand.action)->real_process());
    dispatch_threads();
  });
  __builtin_unreachable();
}

void retire_thread() {
  ++this_host().happenings;
  if (Cores* cores = this_host().cores) cores->release(this_thread());
  current.retired = current.thread;
  leave_for_dispatch(&current.retired->stack_pointer);
  __builtin_unreachable();
}

void dispatch_threads() {
  Host& host = this_host();
  current.thread = nullptr;
  current.process = nullptr;
  if (Thread* thread = std::exchange(current.retired, nullptr)) {
    thread->~Thread();
    arena().free(stack_of(*thread), kRuntimeStackBytes);
  }
  for (;;) {
    while (const auto run = std::exchange(host.errand.run, nullptr)) {
      run(host.errand.action);
      link::switch_to(host.errand.sender);
    }
    AddressSpace::leave_if_abandoned();
    if (host.faults) host.faults->settle();
    if (host.programs_alive == 0) host.stack->note_programs_ended();
    if (host.programs_alive == 0 && host.port->config.drains && !host.has_drained) drain(host);
    if (!host.chosen) host.chosen = &choose_thread(host);
    if (is_local(*host.chosen)) break;
    link::switch_to(host.chosen->process->space->real_process());
  }
  current.space->catch_up();
  if (host.rdma) host.rdma->catch_up();
  void* never_resumed = nullptr;
  enter(*std::exchange(host.chosen, nullptr), &never_resumed);
  __builtin_unreachable();
}

}  // namespace slowlight::runtime
