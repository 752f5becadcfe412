#include "runtime/sched/starving.hpp"

#include <bit>

#include "runtime/cpu/operand_address.hpp"
#include "runtime/exec/code_pages.hpp"
#include "runtime/exec/spin_watch.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/sched/computing.hpp"
#include "runtime/sched/counting.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kVainTurnsMin = 16;

// A try steps through so many calls, or instructions. That may cost as much as thousands of calls, so many
// pass between two tries.
constexpr int64_t kCallsOfTry = 32, kCallsBetweenTries = 4096;
constexpr uint32_t kStepsOfTry = 1 << 15;

constexpr uint64_t kWordBytes = 4;

Duration time_of_calls(int64_t calls) {
  return calls * std::max(this_host().port->config.call_cost, kFruitlessCostMin);
}

// Each doubling is half as likely, which keeps the mean low and leaves no distance out of reach.
uint32_t doubled_by_lot(uint32_t steps, uint64_t lot) {
  constexpr uint32_t kDoublingsMax = 10;
  return steps << std::countr_zero(lot | 1 << kDoublingsMax);
}

uint64_t lot_for_now(const Thread& thread) { return draw_for(thread, now().time_since_epoch().count()); }

// Of the running process. Shared memory may have several addresses, which agree within the page.
uint64_t key_of(uint64_t address) {
  const Mapping* mapping = current.space->find(address);
  const uint64_t word = address / kWordBytes;
  return mapping && mapping->shared ? word % (kPageBytes / kWordBytes) : mix(word, this_process().pid);
}

uint64_t value_at(Region place) {
  place.bytes = std::min<uint64_t>(place.bytes, 8);
  uint64_t value = 0;
  if (place.bytes == 8 ? read_guest(value, GuestPtr<const void>(place.offset))
                       : copy_from_guest(&value, GuestPtr<const void>(place.offset), place.bytes))
    return mix(value, place.bytes);
  return hash_at(place);
}

// One that spins stops at every point of its round in time.
Thread* draw_rival(const Thread& waiter) {
  uint64_t drawn = lot_for_now(waiter) % this_core().runnable.count();
  for (Thread& rival : this_core().runnable) {
    if (drawn-- == 0 && !rival.spinning.is_waiting) return &rival;
  }
  return nullptr;
}

const TimedSleep* sleep_that_ends_soon() {
  const TimedSleep* first = this_host().timed_sleeps.front();
  return first && first->deadline <= now() + time_of_calls(1) ? first : nullptr;
}

}  // namespace

TimedSleep::TimedSleep(Thread& thread, VirtualTime deadline) : thread(thread), deadline(deadline) {
  if (deadline >= kNever) return;
  List<TimedSleep>& all = this_host().timed_sleeps;
  TimedSleep* next = nullptr;
  for (TimedSleep* other = all.back(); other && other->deadline > deadline; other = all.before(*other))
    next = other;
  next ? all.insert_before(*next, *this) : all.push_back(*this);
}

void Starving::begin_steps(Thread& self, uint32_t steps, bool learns) {
  steps_left_ = steps;
  learns_ = learns;
  has_looked_ = false;
  first_step_ = kNever;
  store_count_ = coins_ = 0;
  if (!this_host().cores) self.attention = true;
}

// Tries grow rarer while they show nothing, and with the number of threads that may make them.
[[gnu::noinline]] void Starving::try_rescue(Thread& self, Thread* rival) {
  constexpr uint32_t kMissesPerDelay = 4, kDelaysMax = 64, kThreadsPerDelay = 8, kStepsMin = kStepsOfTry / 2;
  if (is_clock_held() || this_host().is_counted || self.process->state != Process::State::kRunning) return;
  const int64_t threads = std::max(self.process->threads.count(), this_core().runnable.count());
  const int64_t delays =
      std::min(1 + misses_++ / kMissesPerDelay, kDelaysMax) * (1 + threads / kThreadsPerDelay);
  next_try_ = now() + time_of_calls(delays * kCallsBetweenTries);
  begin_steps(self, kStepsOfTry, true);
  if (rival && !this_host().cores && word_count_ != 0)
    rival->starving.begin_steps(*rival, doubled_by_lot(kStepsMin, lot_for_now(*rival)), false);
}

[[gnu::noinline]] void Starving::note_vain_turn(Thread& self) {
  if (++vain_turns_ >= kVainTurnsMin && now() >= next_try_) try_rescue(self, draw_rival(self));
}

[[gnu::noinline]] void Starving::note_timeout(Thread& self) {
  Host& host = this_host();
  host.last_timeout = now();
  const bool has_rival = host.cores ? host.cores->running() != 0 : current.thread && !current.thread->blocked;
  if (has_rival && now() >= next_try_) try_rescue(self, current.thread);
}

[[gnu::noinline]] void Starving::draw_steps(Thread& self) {
  constexpr uint32_t kCallsPerDraw = 32, kStepsMin = 16, kStepsAtTimeout = 256, kReadsAfterTimeout = 4;
  const Host& host = this_host();
  if (!host.is_counted && !host.core.runnable.empty()) note_vain_turn(self);
  if (learns_ && is_on()) return;
  steps_left_ = 0;
  if (self.process->start_up.lasts) return;
  const bool has_other = !host.core.runnable.empty();
  if (sleep_that_ends_soon() ||
      (has_other && now() - host.last_timeout <= kReadsAfterTimeout * cost_of(Price::kClock))) {
    begin_steps(self, doubled_by_lot(kStepsAtTimeout, lot_for_now(self)), false);
  } else if (const uint64_t lot = has_other ? lot_for_now(self) : 1; lot % kCallsPerDraw == 0) {
    begin_steps(self, doubled_by_lot(kStepsMin, lot / kCallsPerDraw), false);
  }
}

// Where it is, or belongs.
Starving::Word& Starving::place_of(uint64_t key) const {
  for (uint64_t at = key;; ++at) {
    if (Word& word = words_[at & (words_.size() - 1)]; !word.is_used || word.key == key) return word;
  }
}

bool Starving::wants(uint64_t key) const {
  if (word_count_ == 0) return false;
  const Word& word = place_of(key);
  return word.is_used && !word.is_changed;
}

void Starving::add_word(uint64_t key) {
  constexpr size_t kPlacesMin = 256;
  if (2 * word_count_ >= words_.size()) {
    Vector<Word> known(arena());
    known.append(words_.data(), words_.size());
    words_.clear();
    words_.resize(std::max(2 * known.size(), kPlacesMin));
    for (const Word& word : known) {
      if (word.is_used) place_of(word.key) = word;
    }
  }
  Word& word = place_of(key);
  word.key = key;
  word_count_ += !std::exchange(word.is_used, true);
}

void Starving::learn(Region place, bool writes) {
  constexpr size_t kWordsMax = 4096;
  constexpr uint64_t kBytesMax = 16;
  for (uint64_t at = 0; at < std::min(place.bytes, kBytesMax) && word_count_ < kWordsMax; at += kWordBytes)
    add_word(key_of(place.offset + at));
  stored_at_ = now();
  if (writes) stores_[store_count_++] = {place, value_at(place)};
}

Thread* Starving::thread_that_wants(Region place) const {
  const uint64_t key = key_of(place.offset);
  const auto wants = [key](const Thread& thread) {
    return thread.starving.wants(key) && thread.process->state == Process::State::kRunning;
  };
  for (Thread& thread : this_core().runnable) {
    if (wants(thread)) return &thread;
  }
  const TimedSleep* sleep = sleep_that_ends_soon();
  return sleep && wants(sleep->thread) ? &sleep->thread : nullptr;
}

bool Starving::overwrites_hidden_value(Region place) {
  if (!this_host().cores && std::exchange(stored_at_, now()) != now()) store_count_ = 0;
  const uint64_t value = value_at(place);
  for (Store& store : std::span(stores_, std::min<size_t>(store_count_, std::size(stores_)))) {
    if (store.place.offset == place.offset) return std::exchange(store.before, value) != value;
  }
  stores_[store_count_++ % std::size(stores_)] = {place, value};
  return false;
}

// The first hidden value may not be the one that is awaited, so a coin decides.
bool Starving::show(Thread& self, Thread* waiter) {
  if (waiter) {
    waiter->starving.misses_ = 0;
    waiter->starving.next_try_ =
        std::min(waiter->starving.next_try_, now() + time_of_calls(kCallsBetweenTries));
  }
  const uint64_t key = mix(time_reached(self).time_since_epoch().count(), ++coins_);
  if (draw_for(self, key) % 2 == 0 || is_in_restartable_sequence(self)) return false;
  steps_left_ = 0;
  if (this_host().cores) {
    const Duration ahead = cost_of(Price::kCounter);  // no call costs less
    pay_until(time_reached(self, ahead));
    self.owed = -ahead;
  } else {
    yield_to(*waiter);
  }
  return true;
}

// Before the last of them. No other touches memory.
void Starving::take_steps(int64_t steps) {
  if (first_step_ == kNever) {
    first_step_ = now();
    if (learns_) {
      std::ranges::fill(words_, Word{});
      word_count_ = 0;
    }
  }
  for (; learns_ && store_count_ != 0; --store_count_) {
    const auto& [place, before] = stores_[store_count_ - 1];
    if (word_count_ == 0) continue;
    if (Word& word = place_of(key_of(place.offset)); word.is_used && !word.is_changed)
      word.is_changed = now() == stored_at_ && before != value_at(place);
  }
  const bool is_over =
      steps >= steps_left_ || (!this_host().is_counted && now() - first_step_ > time_of_calls(kCallsOfTry));
  steps_left_ = is_over ? 0 : steps_left_ - steps;
}

bool Starving::wants_steps() const {
  const Host& host = this_host();
  return host.is_counted || has_looked_ || (learns_ && store_count_ != 0) || !host.port->config.runs_ahead;
}

void Starving::begin_notes() { looked_until_ = translation::state().count; }

void Starving::take_steps_up_to(int64_t count) {
  if (count > looked_until_ && is_on()) take_steps(count - std::exchange(looked_until_, count));
}

bool Starving::take_note(Thread& self, const translation::Note& note) {
  const int64_t count = translation::state().count;
  Region places[std::size(note.operands)];
  for (size_t i = 0; i < note.count; ++i) {
    const Operand& operand = note.operands[i];
    if (!learns_ && !operand.is_written) continue;
    places[i] = {operand_address(operand, self.registers.rip + note.length, self.registers), operand.bytes};
    if (learns_ ? operand.is_written && !is_at_hand(places[i]) : thread_that_wants(places[i]) != nullptr)
      return false;
  }
  take_steps_up_to(count + 1);
  for (size_t i = 0; learns_ && is_on() && i < note.count; ++i) learn(places[i], note.operands[i].is_written);
  return is_on();
}

void Starving::end_notes(bool is_amid) {
  const int64_t count = translation::state().count;
  take_steps_up_to(count + is_amid);
  has_looked_ = looked_until_ > count;
}

bool Starving::before_step(Thread& self, const NextStep& step) {
  const auto& [effect, next_rip, may_pause] = step;
  constexpr uint64_t kOwnStackBytes = 1024;  // on either side of its pointer
  if (std::exchange(has_looked_, true)) return true;
  const bool is_counted = this_host().is_counted;
  take_steps(1);
  if (!is_on()) return true;
  for (const Operand& operand : effect.operands) {
    if (!operand.is_memory() || effect.kind == Effect::Kind::kAddress) continue;
    const Region place = operand_reach(effect, operand, next_rip, self.registers);
    if (learns_) {
      learn(place, operand.is_written);
    } else if (operand.is_written && may_pause && is_counted) {
      const bool is_own = place.offset + kOwnStackBytes - self.registers.rsp < 2 * kOwnStackBytes;
      return !(effect.is_atomic || (!is_own && overwrites_hidden_value(place))) || !show(self, nullptr);
    } else if (operand.is_written && may_pause) {
      Thread* waiter = thread_that_wants(place);
      return !waiter || !overwrites_hidden_value(place) || !show(self, waiter);
    }
  }
  return true;
}

void yield_while_waiting() {
  Host& host = this_host();
  if (host.core.runnable.empty() || host.cores) return;
  if (is_clock_held()) defer_cost_of_poll(this_thread());  // now, since the call ends in another turn
  this_thread().starving.note_vain_turn(this_thread());
  yield_thread();
}

void yield_after_poll(Thread& self) {
  Host& host = this_host();
  const VirtualTime polled = now();
  yield_while_waiting();
  if (!host.has_niceness || host.cores) return;
  const Duration poll = std::max(host.port->config.call_cost, kFruitlessCostMin);
  Duration waited = now() - polled + self.overdue_poll;
  while (!self.attention && !is_clock_held()) {
    int64_t weights = 0;
    bool is_outweighed = false;
    for (const Thread& rival : host.core.runnable) {
      weights += weight_of_niceness(rival.nice);
      is_outweighed |= rival.nice < self.nice;
    }
    if (!is_outweighed) return;
    const Duration due = poll * weights / weight_of_niceness(self.nice);
    if (waited >= due) return void(self.overdue_poll = std::min(waited - due, poll));
    const VirtualTime before = now();
    yield_thread();
    waited += std::max(now() - before, kFruitlessCostMin);  // the others' calls may be free
  }
}

}  // namespace slowlight::runtime
