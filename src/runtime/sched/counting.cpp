#include "runtime/sched/counting.hpp"

#include "runtime/memory/address_space.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/sched/start_up.hpp"
#include "runtime/sched/starving.hpp"

namespace slowlight::runtime {
namespace {

// Of CPU time. The first is for a thread whose memory another core can see: a few trips of a cache line.
constexpr Duration kShortQuantum = 250ns, kLongQuantum = 2us;

constexpr int64_t kGrantMax = 1 << 22;

// It idles for 65 to 140 cycles.
constexpr int64_t kPauseInstructions = 200;

// Those that the thread begins before then.
int64_t instructions_until(const Thread& thread, VirtualTime end) {
  const Duration each = this_host().instruction_cost;
  const Duration left = this_host().cores->cost_of_lasting(thread, end - now()) - thread.owed;
  return std::clamp<int64_t>((left + each - Duration{1}) / each, 0, kGrantMax);
}

VirtualTime draw_deadline(Thread& thread, VirtualTime after) {
  const Duration quantum = thread.drawn.quantum;
  for (int64_t number = after.time_since_epoch() / quantum;; ++number) {
    thread.drawn.time = kTimeZero + number * quantum + Duration(draw_for(thread, number) % to_ps(quantum));
    if (thread.drawn.time > after) return thread.drawn.time;
  }
}

}  // namespace

Duration quantum_of(const Thread& thread) {
  const Host& host = this_host();
  const int64_t sharers = host.cores->sharers(thread);
  const bool is_seen = thread.process->space->is_ordered() || host.rdma;
  return host.cores->stretch(thread,
                             is_seen && host.cores->running() > sharers ? kShortQuantum : kLongQuantum);
}

// After the run's end a thread may be cut off at any stop, so none may be for a horizon.
VirtualTime deadline_of(Thread& thread) {
  Host& host = this_host();
  if (host.core.runnable.empty() && !host.terminated)
    return std::min(host.next_event(), host.skipping.is_on ? kNever : host.skipping.next_look);
  const Duration quantum = quantum_of(thread);
  if (std::exchange(thread.drawn.quantum, quantum) == quantum && thread.drawn.time > now())
    return thread.drawn.time;
  return draw_deadline(thread, now());
}

[[gnu::noinline]] void grant_instructions(Thread& thread) {
  const StartUp& start_up = thread.process->start_up;
  thread.granted = start_up.lasts ? std::clamp<int64_t>(start_up.credit, 0, kGrantMax)
                                  : instructions_until(thread, deadline_of(thread));
  translation::state().count = -thread.granted;
  translation::state().access_lead =
      current.space->is_ordered() && !start_up.lasts
          ? thread.granted - instructions_until(thread, end_of_free_accesses(thread))
          : 0;
}

[[gnu::noinline]] void collect_instructions(Thread& thread) {
  owe_instructions(thread, translation::state().count + thread.granted);
  this_host().has_unpaid_code = thread.owed > Duration{};
}

uint64_t repetitions_beyond_grant(const Thread& thread, const Effect& effect) {
  const Operand& target = effect.operands[0];
  if (!effect.repeats || !target.is_written || target.is_short) return 0;
  const unsigned shift = target.bytes == 1 ? translation::kBytesShift : 0;
  const uint64_t all = thread.registers.rcx, granted = thread.granted - translation::state().access_lead;
  if (all >> shift <= granted) return 0;
  return std::min(((all >> shift) - granted) << shift, all - 1) / translation::kCopyPart *
         translation::kCopyPart;
}

void owe_instructions(Thread& thread, int64_t instructions) {
  if (StartUp& start_up = thread.process->start_up; start_up.lasts) [[unlikely]] {
    start_up.credit -= instructions;
  } else {
    thread.owed += this_host().instruction_cost * instructions;
    if (this_host().terminated) thread.after_end.instructions += instructions;
  }
}

// A part of an instruction, which differs between threads, keeps a waiter's tries from meeting a lock's
// holder at the same place for ever.
void owe_for_idling(Thread& thread) {
  thread.idleness += CallMeter::kIdlenessOfCountedRead;
  owe_instructions(thread, kPauseInstructions - 1);
  if (current.space->is_ordered() && !thread.process->start_up.lasts)
    thread.owed +=
        Duration(1 + draw_for(thread, 0) % std::max<int64_t>(to_ps(this_host().instruction_cost) - 1, 1));
}

void owe_for_kernel(int64_t instructions) {
  Host& host = this_host();
  Thread* thread = current.thread;
  if (host.is_dying) return;
  if (is_acting(thread)) return owe_instructions(*thread, instructions);
  host.meter.add_interrupt(instructions * host.instruction_cost);
  host.cores->interrupt(instructions * host.instruction_cost);
}

void pay_for_instructions() {
  if (this_host().is_counted) pay_until(time_reached(this_thread()));
}

void pay_if_due(Thread& thread) {
  Host& host = this_host();
  ++host.port->slices;
  if (const StartUp& start_up = thread.process->start_up; start_up.lasts) {
    if (start_up.credit <= 0) end_start_up(thread);
    return;
  }
  if (time_reached(thread) < deadline_of(thread) || may_not_wait(thread)) return;
  if (thread.uses_sockets && !host.core.runnable.empty() &&
      thread.stops.add_and_find(hash_of(thread.registers)))
    thread.idleness = CallMeter::kIdle;
  // Nothing happens before then that it could meet.
  if (time_reached(thread) < host.foresight.free_until)
    return void(draw_deadline(thread, time_reached(thread)));
  pay_in_code(thread);
  if (host.terminated) bound_instructions_after_end();
}

void pay_in_code(Thread& thread) {
  thread.order.waits_in_code = true;
  thread.order.waits_in_sequence = is_in_restartable_sequence(thread);
  pay_until(time_reached(thread));
  thread.order.waits_in_code = false;
  thread.order.waits_in_sequence &= thread.attention;
}

Price price_of_call(uint64_t number) {
  if (number == __NR_gettimeofday) return Price::kTimeOfDay;
  const bool is_of_vdso = number == __NR_clock_gettime || number == __NR_time ||
                          number == __NR_clock_getres || number == __NR_getcpu;
  return is_of_vdso ? Price::kClock : Price::kCall;
}

// On a real host only kCall enters the kernel.
Duration cost_of(Price price) {
  constexpr Duration kCounterCost = 8ns, kClockCost = 20ns;
  const Host& host = this_host();
  if (!host.is_counted || price == Price::kCall) return host.call_cost;
  return std::min(host.call_cost, price == Price::kVerb      ? host.port->config.rdma_poll_cost
                                  : price == Price::kCounter ? kCounterCost
                                                             : kClockCost);
}

[[gnu::noinline]] void spend_on_packets(uint32_t count, size_t from, size_t to) {
  constexpr size_t kOffloadBytes = 64 << 10;  // a real card cuts and joins these, so its host has one packet
  const auto offloaded = [](size_t bytes) { return (bytes + kOffloadBytes - 1) / kOffloadBytes; };
  if (this_host().is_counted && to != 0) count = offloaded(to) - offloaded(from);
  Duration cost = this_host().port->config.net.cost_of(count, static_cast<int64_t>(to - from));
  if (nic::Draws* draws = this_host().devices[0].nic.draws()) cost += draws->packets_cost(count);
  if (cost == Duration{}) return;
  this_thread().pays_for_packets = true;
  spend(cost);
  this_thread().pays_for_packets = false;
}

VirtualTime end_of_call(const Thread& thread, Price price) {
  if (thread.process->start_up.lasts) return time_reached(thread, kFruitlessCostMin);
  const VirtualTime end = time_reached(thread, cost_of(price));
  const Duration grain = grain_of(price);
  return grain == Duration{1} ? end : end + (grain - end.time_since_epoch() % grain) % grain;
}

}  // namespace slowlight::runtime
