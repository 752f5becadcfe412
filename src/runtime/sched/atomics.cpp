#include "runtime/sched/atomics.hpp"

#include <algorithm>
#include <bit>

#include "runtime/cpu/operand_address.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/sched/counting.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/sched/starving.hpp"

namespace slowlight::runtime {
namespace {

// From an atomic instruction to the second round of a wait that follows it, in code that is not optimized.
constexpr uint32_t kStepsToWait = 32;

// A hash, since it may have 16 bytes.
uint64_t value_at(Region place) {
  uint64_t halves[2] = {};
  static_cast<void>(
      copy_from_guest(halves, GuestPtr<const void>(place.offset), std::min(place.bytes, sizeof halves)));
  return halves[0] + mix(halves[1], 0);
}

constexpr uint64_t kZero = mix(0, 0);  // as that gives it

bool is_in_shared_memory(const Thread& thread, Region place) {
  const Mapping* mapping = thread.process->space ? thread.process->space->find(place.offset) : nullptr;
  return mapping && mapping->shared;
}

// Shared memory may have several addresses, which agree within the page.
bool may_be_same(const Thread& thread, Region place, const Thread& other, Region others) {
  if ((place.offset ^ others.offset) % kPageBytes >= std::max(place.bytes, others.bytes)) return false;
  return (thread.process->space == other.process->space &&
          page_floor(place.offset) == page_floor(others.offset)) ||
         (is_in_shared_memory(thread, place) && is_in_shared_memory(other, others));
}

}  // namespace

VirtualTime Atomics::latest_store(const Thread& thread, Region place) {
  const Word& awaited = thread.atomics.awaited_;
  VirtualTime latest = awaited.place.offset == place.offset ? awaited.stored_by : kTimeZero;
  for (const Thread& other : this_core().runnable) {
    const auto consider = [&](const Word& word) {
      if (word.stored_by > now() && may_be_same(thread, place, other, word.place))
        latest = std::max(latest, std::min(word.stored_by, other.due));
    };
    std::ranges::for_each(other.atomics.words_, consider);
    std::ranges::for_each(other.atomics.loads_, consider);
  }
  return latest;
}

bool Atomics::orders_loads(const Thread& thread) const {
  return steps_left_ != 0 ||
         (awaited_.stored_by > now() &&
          thread.owed < (kStepsToWait + kPauseInstructions) * this_host().instruction_cost);
}

Atomics::Load& Atomics::load_of(Region place) {
  Load* old = std::ranges::find(loads_, place.offset, [](const Load& one) { return one.place.offset; });
  if (old == std::end(loads_)) *--old = {{place, value_at(place)}};
  std::rotate(loads_, old, old + 1);
  return loads_[0];
}

void Atomics::note_load(Region place, uint64_t rip) {
  Load& load = load_of(place);
  const uint64_t value = value_at(place);
  if (load.rip == rip && load.seen == value && awaited_.place.offset != place.offset) awaited_ = {place};
  load.rip = rip;
  load.seen = value;
  if (load.is_handed_over && load.stored_by != kTimeZero && held_ == 0) held_ = place.offset;
}

bool Atomics::await_loads(Thread& thread, const Effect& effect, uint64_t next_rip) {
  if (has_looked_ || effect.kind == Effect::Kind::kCall || !orders_loads(thread)) return false;
  for (const Operand& operand : effect.operands) {
    if (!operand.is_memory() || operand.is_written || effect.kind == Effect::Kind::kAddress) continue;
    const Region place = operand_reach(effect, operand, next_rip, thread.registers);
    if (const VirtualTime due = latest_store(thread, place);
        due > time_reached(thread) && !is_in_restartable_sequence(thread)) {
      load_of(place).is_handed_over = true;
      pay_until(due);
      return true;
    }
    if (steps_left_ != 0) note_load(place, next_rip);
  }
  steps_left_ -= steps_left_ != 0;
  has_looked_ = true;
  return false;
}

bool Atomics::await_order(Thread& thread, Region place) {
  const VirtualTime due = time_reached(thread) > now() ? time_reached(thread) : latest_store(thread, place);
  if (due <= now() || is_in_restartable_sequence(thread)) return false;
  pay_until(due);
  return true;
}

void Atomics::before_step(Region place) { stepped_ = {place, value_at(place)}; }

void Atomics::after_step(Thread& thread) {
  constexpr uint64_t kFenceBytes = 128;  // on either side of the stack pointer, where compilers aim theirs
  Word word = stepped_;
  forget_step();
  const uint64_t address = word.place.offset;
  if (word.place.bytes == 0) return;
  const uint64_t before = std::exchange(word.value, value_at(word.place));
  if (before == word.value) {
    if (address + kFenceBytes - thread.registers.rsp > 2 * kFenceBytes)
      owe_instructions(thread, kPauseInstructions - 1);
    return;
  }
  Word* old = std::ranges::find(words_, address, [](const Word& one) { return one.place.offset; });
  word.may_be_held = before == kZero || word.value == kZero;
  awaited_ = {};
  steps_left_ = word.may_be_held || this_core().runnable.empty() ? 0 : kStepsToWait;
  for (Load& load : loads_) load.rip = 0;
  if (uint64_t node = 0; steps_left_ != 0 && word.place.bytes == sizeof node &&
                         read_guest(node, GuestPtr<const uint64_t>(address)) && current.space->find(node))
    load_of({node, 2 * sizeof node});  // a queue lock's, which the next in line will await
  if (held_ == 0) held_since_ = now();
  if (old == std::end(words_)) {
    const auto worth = [](const Word& one) { return std::pair(one.may_be_held, one.stored_by != kTimeZero); };
    old = &*std::ranges::min_element(std::rbegin(words_), std::rend(words_), {}, worth);
  } else {
    word.stored_by = old->stored_by;
    word.may_be_held = word.stored_by != kTimeZero || (word.may_be_held && !old->may_be_held);
  }
  std::copy_backward(words_, old, old + 1);
  words_[0] = word;
  if (word.stored_by == kTimeZero) return;
  held_ = address;
  held_since_ = now();
}

void Atomics::resume() {
  if (std::exchange(is_running_, true)) return;
  const auto refresh = [](Word& word) {
    if (word.place.bytes != 0) word.value = value_at(word.place);
  };
  std::ranges::for_each(words_, refresh);
  std::ranges::for_each(loads_, refresh);
  for (Thread& other : this_core().runnable) {
    if (other.process->space == current.space) refresh(other.atomics.awaited_);
  }
}

void Atomics::note_store(Word& word, const Thread& thread) {
  if (word.place.bytes == 0 || word.value == value_at(word.place)) return;
  word.stored_by = time_reached(thread);
  word.may_be_held = false;
  if (word.place.offset == held_) held_ = 0;
}

// A lone thread also stops for horizons, which must leave no trace.
void Atomics::suspend(const Thread& thread) {
  if (!std::exchange(is_running_, false)) return;
  if (this_core().runnable.empty()) {
    held_ = 0;
    awaited_ = {};
    return;
  }
  for (Word& word : words_) note_store(word, thread);
  for (Load& load : loads_) note_store(load, thread);
  for (Thread& other : this_core().runnable) {
    if (other.process->space == current.space) note_store(other.atomics.awaited_, thread);
  }
}

// About a sixteenth of the time so far apart.
VirtualTime Atomics::next_stop() const {
  constexpr int64_t kInstructionsMin = 32, kParts = 16;
  if ((held_ == 0 && awaited_.place.bytes == 0) || this_core().runnable.empty()) return kNever;
  const Duration held = now() - held_since_;
  const Duration step(std::bit_floor<uint64_t>(
      to_ps(std::max(held / kParts, kInstructionsMin * this_host().instruction_cost))));
  return held_since_ + (held / step + 1) * step;
}

}  // namespace slowlight::runtime
