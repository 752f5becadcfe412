#include "runtime/sched/memory_order.hpp"

#include <algorithm>

#include "runtime/cpu/operand_address.hpp"
#include "runtime/exec/joint_skipper.hpp"
#include "runtime/exec/spin_watch.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/sched/counting.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {
namespace {

// Compilers aim their fences there.
bool is_at_top_of_stack(const Registers& registers, uint64_t address) {
  constexpr uint64_t kBytes = 128;  // on either side of the stack pointer
  return address + kBytes - registers.rsp <= 2 * kBytes;
}

// A proof would skip the deadlines at which it slips.
bool is_proving_beside_others(const Thread& thread) {
  return thread.skipper && thread.skipper->is_on() && !this_core().runnable.empty();
}

bool has_shared_part(Region place) {
  const std::span<const Mapping> all = current.space->mappings();
  for (auto mapping = std::ranges::upper_bound(all, place.offset, {}, &Mapping::end);
       mapping != all.end() && mapping->begin < place.end(); ++mapping) {
    if (mapping->is_view) return true;
  }
  return false;
}

bool is_seen(Thread& thread, const NextStep& step) {
  const Effect& effect = step.effect;
  if (shares_all_memory(thread)) return true;
  if (effect.kind == Effect::Kind::kUnknown || effect.indices.count != 0)
    return current.space->has_shared_view;
  return std::ranges::any_of(effect.operands, [&](const Operand& operand) {
    return operand.is_memory() &&
           has_shared_part(operand_reach(effect, operand, step.next_rip, thread.registers));
  });
}

// When something else may next happen. A try at skipping begins at an access that follows from the program.
VirtualTime next_of_others() {
  Host& host = this_host();
  if (!host.port->config.runs_ahead) return now();
  const Thread* next = host.core.runnable.front();
  return std::min({host.next_event(), next ? std::max(next->due, host.foresight.free_until) : kNever,
                   host.skipping.is_on ? kNever : host.skipping.next_look});
}

}  // namespace

bool shares_all_memory(const Thread& thread) {
  const Process& process = *thread.process;
  return process.threads.front() != process.threads.back() || process.space->has_other_users();
}

// A thread that has paid is the first of its instant.
VirtualTime end_of_free_accesses(Thread& thread) {
  const bool may_be_seen = shares_all_memory(thread) || current.space->has_shared_view;
  const VirtualTime spin = time_reached(thread) < thread.order.spin.from ? thread.order.spin.from : kNever;
  return std::max(now() + Duration{1},
                  std::min({deadline_of(thread), may_be_seen ? next_of_others() : kNever, spin}));
}

void skip_foreseen_rounds(Thread& thread) {
  MemoryOrder::Spin& spin = thread.order.spin;
  const Host& host = this_host();
  const VirtualTime reached = time_reached(thread);
  if (reached >= host.foresight.free_until) spin = {};
  if (reached < spin.from) return;
  const VirtualTime end = std::min(host.foresight.free_until, deadline_of(thread));
  const int64_t rounds = std::max(end - Duration{1} - reached, Duration{}) / spin.period;
  thread.owed += host.cores->share_of(thread, rounds * spin.period);
  thread.idleness += rounds * spin.idleness;
}

bool await_order(Thread& thread, bool is_seen) {
  const VirtualTime reached = time_reached(thread);
  if (reached <= now() || thread.process->start_up.lasts) return false;
  const bool is_due = reached >= deadline_of(thread);
  if (!(is_due || (is_seen && reached >= next_of_others())) || may_not_wait(thread)) return false;
  const int64_t rest = is_due ? 0 : this_host().cores->rest_of(thread);
  thread.order.samples |= is_due && !this_core().runnable.empty();
  is_due ? pay_if_due(thread) : pay_in_code(thread);
  thread.carried = rest;
  if (rest != 0) thread.carried %= weight_of_niceness(thread.nice);  // which may have changed
  return true;
}

bool await_order(Thread& thread, const NextStep& step) {
  return step.effect.accesses_memory && await_order(thread, is_seen(thread, step));
}

bool MemoryOrder::is_on() { return current.space->is_ordered(); }

bool MemoryOrder::wants_steps() const { return samples || !this_host().port->config.runs_ahead; }

bool MemoryOrder::before_step(Thread& thread, const NextStep& step) {
  if (await_order(thread, step)) return false;
  interrupt();
  if (!step.effect.is_atomic || !(samples || is_proving_beside_others(thread))) return true;
  atomic_place = operand_reach(step.effect, step.effect.operands[0], step.next_rip, thread.registers);
  if (is_at_top_of_stack(thread.registers, atomic_place.offset)) interrupt();
  hash_before = hash_at(atomic_place);
  return true;
}

void MemoryOrder::after_step(Thread& thread) {
  const bool was_sampled = std::exchange(samples, false);
  const Region place = std::exchange(atomic_place, {});
  if (place.bytes == 0 || hash_at(place) != hash_before) return;
  if (is_proving_beside_others(thread)) thread.skipper->interrupt();
  if (!was_sampled) return;
  owe_instructions(thread, 1);
  if (spin.from != kNever) spin.from += this_host().cores->stretch(thread, this_host().instruction_cost);
}

}  // namespace slowlight::runtime
