#include "runtime/sched/atomics.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

#include "runtime/cpu/operand_address.hpp"
#include "runtime/exec/rehearsal.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/sched/counting.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/sched/starving.hpp"

namespace slowlight::runtime {
namespace {

// From an atomic instruction to the second round of a wait that follows it, in code that is not optimized.
constexpr uint32_t kStepsToWait = 32;

Atomics::Value value_at(Region place) {
  Atomics::Value value{};
  static_cast<void>(
      copy_from_guest(&value, GuestPtr<const void>(place.offset), std::min(place.bytes, sizeof value)));
  return value;
}

constexpr Atomics::Value kZero{};

// Compilers aim their fences there.
bool is_at_top_of_stack(const Thread& thread, uint64_t address) {
  constexpr uint64_t kBytes = 128;  // on either side of the stack pointer
  return address + kBytes - thread.registers.rsp <= 2 * kBytes;
}

// Code that is not optimized makes all its atomic accesses in one function.
uint64_t site_of(const Thread& thread) { return mix(thread.registers.rip, thread.registers.rsp); }

// Moves the item with that key to the front. If there is none, a new one takes the place of the last.
auto& put_first(auto& items, uint64_t key, auto key_of, auto make) {
  auto* old = std::ranges::find(items, key, key_of);
  if (old == std::end(items)) *--old = make();
  std::rotate(items, old, old + 1);
  return items[0];
}

constexpr auto kAddressOf = [](const auto& word) { return word.place.offset; };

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

void Atomics::for_stores_ahead(const Thread& thread, Region place, auto visit) {
  const Word& awaited = thread.atomics.awaited_;
  if (awaited.place.offset == place.offset && awaited.stored_by > now()) visit(awaited, awaited.stored_by);
  for (const Thread& other : this_core().runnable) {
    const auto consider = [&](const Word& word) {
      if (word.stored_by > now() && may_be_same(thread, place, other, word.place))
        visit(word, std::min(word.stored_by, other.due));
    };
    std::ranges::for_each(other.atomics.words_, consider);
    std::ranges::for_each(other.atomics.loads_, consider);
    std::ranges::for_each(other.atomics.successors_, consider);
  }
}

VirtualTime Atomics::latest_store(const Thread& thread, Region place) {
  VirtualTime latest = kTimeZero;
  for_stores_ahead(thread, place, [&](const Word&, VirtualTime time) { latest = std::max(latest, time); });
  return latest;
}

void Atomics::raise_doubt(Thread& thread, Region place, VirtualTime stored_by) {
  place.bytes = std::min(place.bytes, sizeof(Value));
  constexpr uint32_t kDoubtsToRetry = 256;
  const bool is_likely = ++doubts_ % kDoubtsToRetry == 0 || last_site_ == slow_site_ ||
                         std::ranges::count(idle_loads_, site_of(thread)) == 0;
  doubt_ = {place, value_at(place), stored_by, is_likely};
  const Value present = doubt_.old;
  for_stores_ahead(thread, place, [&](const Word& word, VirtualTime) {
    for (size_t i = 0; i < place.bytes; ++i) {
      const uint64_t at = (place.offset + i - word.place.offset) % kPageBytes;
      if (at >= std::min(word.place.bytes, sizeof(Value))) continue;
      const Value byte = Value{0xff} << 8 * i, old = word.old >> 8 * at << 8 * i & byte;
      if (old != (present & byte)) doubt_.old = (doubt_.old & ~byte) | old;
    }
  });
  Rehearsal::ask(thread, Rehearsal::Question::kAwaitsStore,
                 [](Thread& asked, const Rehearsal::Answer& answer) {
                   asked.atomics.settle_doubt(asked, answer.steps_of_round, answer.is_yes);
                 });
}

void Atomics::settle_doubt(const Thread& thread, int64_t steps_of_round, bool waits) {
  if (waits && steps_of_round > kStepsToWait / 2) {
    slow_steps_ = std::max<int64_t>(steps_to_wait(), kStepsToWait + steps_of_round);
    slow_site_ = last_site_;
  }
  doubt_.waits = waits;
  const uint64_t site = site_of(thread);
  waiting_site_ = waits ? site : 0;
  put_first(idle_loads_, site, std::identity(), [&] { return site; }) = waits ? 0 : site;
}

uint32_t Atomics::steps_to_wait() const {
  return slow_steps_ != 0 && last_site_ == slow_site_ ? slow_steps_ : kStepsToWait;
}

bool Atomics::orders_loads(const Thread& thread) const {
  return steps_left_ != 0 ||
         (awaited_.stored_by > now() &&
          thread.owed < (steps_to_wait() + kPauseInstructions) * this_host().instruction_cost);
}

Atomics::Load& Atomics::load_of(Region place) {
  return put_first(loads_, place.offset, kAddressOf, [&] { return Load{{place, value_at(place)}}; });
}

void Atomics::follow_trail(Region place, uint64_t rip) {
  const uint64_t key = mix(words_[0].place.offset, rip), address = place.offset;
  Trail& trail = put_first(this_host().cores->trails, key, &Trail::key, [&] {
    return Trail{key, address, address};
  });
  if (address > trail.last) trail.stride = std::gcd(trail.stride, address - trail.last);
  trail.last = address;
  trail.lowest = std::min(trail.lowest, address);
  if (trail.stride == 0 || trail.stride > kPageBytes) return;
  for (const Region next : {Region{address + trail.stride, place.bytes}, Region{trail.lowest, place.bytes}})
    if (may_read(GuestPtr<const void>(next.offset), next.bytes))
      put_first(successors_, next.offset, kAddressOf, [&] { return Word{next, value_at(next)}; });
}

void Atomics::note_load(Region place, uint64_t rip) {
  Load& load = load_of(place);
  const Value value = value_at(place);
  if (load.rip == rip && load.seen == value && awaited_.place.offset != place.offset) awaited_ = {place};
  load.rip = rip;
  load.seen = value;
  if (load.is_handed_over && load.stored_by != kTimeZero && held_ == 0) held_ = place.offset;
}

// The steps outlast a delay on rdtsc, but not the margin that a skipped loop leaves (exec/joint_skipper.hpp).
void Atomics::note_counter_read(const Thread& thread) {
  if (steps_left_ == 0 || std::exchange(counter_site_, site_of(thread)) != site_of(thread)) return;
  if (awaited_.place.bytes == 0 && time_reached(thread) < changed_at_ + 2 * quantum_of(thread))
    steps_left_ = std::max(steps_left_, kStepsToWait);
}

bool Atomics::await_loads(Thread& thread, const Effect& effect, uint64_t next_rip) {
  if (has_looked_ || effect.kind == Effect::Kind::kCall || !orders_loads(thread)) return false;
  for (const Operand& operand : effect.operands) {
    if (!operand.is_memory() || operand.is_written || effect.kind == Effect::Kind::kAddress) continue;
    const Region place = operand_reach(effect, operand, next_rip, thread.registers);
    if (const VirtualTime due = latest_store(thread, place);
        due > time_reached(thread) && !is_in_restartable_sequence(thread)) {
      if (doubt_.place.offset != place.offset ||
          (doubt_.stored_by != due && waiting_site_ != site_of(thread))) {
        raise_doubt(thread, place, due);
        return true;
      }
      if (doubt_.waits) {
        load_of(place).is_handed_over = true;
        if (awaited_.place.offset != place.offset) awaited_ = {place};
        pay_until(due);
        return true;
      }
    }
    if (steps_left_ == 0) continue;
    note_load(place, next_rip);
    if (!is_at_top_of_stack(thread, place.offset)) follow_trail(place, next_rip);
  }
  if (effect.kind == Effect::Kind::kReadCounter) note_counter_read(thread);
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

bool Atomics::is_back_at_atomic(const Thread& thread) const { return site_of(thread) == last_site_; }

void Atomics::before_step(const Thread& thread, Region place) {
  stepped_ = {place, value_at(place)};
  stepped_site_ = site_of(thread);
}

void Atomics::after_step(Thread& thread) {
  Word word = stepped_;
  forget_step();
  const uint64_t address = word.place.offset;
  if (word.place.bytes == 0) return;
  const Value before = std::exchange(word.value, value_at(word.place));
  if (before == word.value) {
    if (!is_at_top_of_stack(thread, address)) owe_instructions(thread, kPauseInstructions - 1);
    return;
  }
  Word* old = std::ranges::find(words_, address, kAddressOf);
  word.may_be_held = before == kZero || word.value == kZero;
  awaited_ = {};
  last_site_ = stepped_site_;
  waiting_site_ = counter_site_ = 0;
  changed_at_ = time_reached(thread);
  steps_left_ = word.may_be_held || this_core().runnable.empty() ? 0 : steps_to_wait();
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
  std::ranges::for_each(successors_, refresh);
  for (Thread& other : this_core().runnable) {
    if (other.process->space == current.space) refresh(other.atomics.awaited_);
  }
}

void Atomics::note_store(Word& word, const Thread& thread) {
  if (word.place.bytes == 0 || word.value == value_at(word.place)) return;
  word.old = word.value;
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
  for (Word& word : successors_) note_store(word, thread);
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
