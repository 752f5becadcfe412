#include "runtime/sched/memory_order.hpp"

#include <algorithm>

#include "runtime/cpu/operand_address.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/sched/counting.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {
namespace {

unsigned __int128 value_at(Region place) {
  unsigned __int128 value = 0;
  static_cast<void>(
      copy_from_guest(&value, GuestPtr<const void>(place.offset), std::min(place.bytes, sizeof value)));
  return value;
}

// Compilers aim their fences there.
bool is_at_top_of_stack(const Thread& thread, uint64_t address) {
  constexpr uint64_t kBytes = 128;  // on either side of the stack pointer
  return address + kBytes - thread.registers.rsp <= 2 * kBytes;
}

bool has_shared_part(Region place) {
  const std::span<const Mapping> all = current.space->mappings();
  for (auto mapping = std::ranges::upper_bound(all, place.offset, {}, &Mapping::end);
       mapping != all.end() && mapping->begin < place.end(); ++mapping) {
    if (mapping->is_view) return true;
  }
  return false;
}

// When something else may next happen. A try at skipping begins at an access that follows from the program.
VirtualTime next_of_others() {
  Host& host = this_host();
  if (!host.port->config.runs_ahead) return now();
  const Thread* next = host.core.runnable.front();
  return std::min(
      {host.next_event(), next ? next->due : kNever, host.skipping.is_on ? kNever : host.skipping.next_look});
}

}  // namespace

bool shares_all_memory(const Thread& thread) {
  const Process& process = *thread.process;
  return process.threads.front() != process.threads.back() || process.space->has_other_users();
}

bool is_seen(Thread& thread, const Effect& effect, uint64_t next_rip) {
  if (shares_all_memory(thread)) return true;
  if (effect.kind == Effect::Kind::kUnknown || effect.indices.count != 0)
    return current.space->has_shared_view;
  return std::ranges::any_of(effect.operands, [&](const Operand& operand) {
    return operand.is_memory() && has_shared_part(operand_reach(effect, operand, next_rip, thread.registers));
  });
}

// A thread that has paid is the first of its instant.
VirtualTime end_of_free_accesses(Thread& thread) {
  const bool may_be_seen = shares_all_memory(thread) || current.space->has_shared_view;
  return std::max(now() + Duration{1},
                  std::min(deadline_of(thread), may_be_seen ? next_of_others() : kNever));
}

bool await_order(Thread& thread, bool is_seen) {
  const VirtualTime reached = time_reached(thread);
  if (reached <= now() || thread.process->start_up.lasts) return false;
  const bool is_due = reached >= deadline_of(thread);
  if (!(is_due || (is_seen && reached >= next_of_others())) || is_in_restartable_sequence(thread))
    return false;
  const int64_t rest = is_due ? 0 : this_host().cores->rest_of(thread);
  is_due ? pay_if_due(thread) : pay_until(reached);
  thread.carried = rest;
  if (rest != 0) thread.carried %= weight_of_niceness(thread.nice);  // which may have changed
  return true;
}

void AtomicInstruction::before_step(const Thread& thread, Region place) {
  place_ = is_at_top_of_stack(thread, place.offset) ? Region{} : place;
  before_ = value_at(place_);
}

void AtomicInstruction::after_step(Thread& thread) {
  if (place_.bytes != 0 && value_at(place_) == before_) owe_for_pause(thread);
  forget_step();
}

}  // namespace slowlight::runtime
