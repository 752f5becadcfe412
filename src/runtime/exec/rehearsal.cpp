#include "runtime/exec/rehearsal.hpp"

#include <bit>

#include "contract/translation.hpp"
#include "runtime/cpu/fixed_cpu.hpp"
#include "runtime/cpu/operand_address.hpp"
#include "runtime/debug/report.hpp"
#include "runtime/exec/pieces.hpp"
#include "runtime/exec/spin_watch.hpp"
#include "runtime/sched/counting.hpp"
#include "runtime/sched/polling.hpp"
#include "runtime/time/clocks.hpp"

namespace slowlight::runtime {
namespace {

constexpr int64_t kCallsOfShortTake = 120;                                // whole rounds of most loops
constexpr int64_t kStepsOfLongRounds = 1 << 16, kCallsOfLongRounds = 16;  // as an interpreter has

// A wait loads its word so often within so many steps, and within the last number unless it backs off.
constexpr int64_t kLoadsOfWait = 4, kStepsOfWaitMax = 1 << 14, kStepsOfTightWaitMax = 160;
constexpr int64_t kStepsOfBareRoundMax = 8;

// Each pair of takes has the leap before another of the first so many reads.
constexpr int64_t kLeaps = 6;
constexpr Duration kLeap = 3600s + 500ms;

// A debugger's breakpoints would end the takes.
void tell_debugger(DebugEvent::Kind kind) {
  if (pieces::are_files_distrusted()) debug::report(kind);
  if (std::exchange(debug::has_changed_code, false)) pieces::distrust_files();
}

}  // namespace

void Rehearsal::ask(Thread& thread, Question question, OnAnswer on_answer) {
  if (!thread.rehearsal) thread.rehearsal = arena().create<Rehearsal>(thread, question, on_answer);
  thread.attention |= question != Question::kAwaitsStore;
}

void Rehearsal::begin() {
  tell_debugger(DebugEvent::Kind::kHideBreakpoints);
  has_begun_ = true;
  registers_ = thread_.registers;
  count_ = translation::state().count;
  thread_.resident.save();
  if (question_ != Question::kAwaitsStore) return;
  const Atomics::Doubt& doubt = thread_.atomics.doubt();
  steps_max_ = doubt.is_likely ? kStepsOfWaitMax : kStepsOfTightWaitMax;
  if (!will_write(doubt.place) ||
      !copy_to_guest(GuestPtr<void>(doubt.place.offset), &doubt.old, doubt.place.bytes))
    end_take({});
}

bool Rehearsal::is_over() const {
  if (question_ == Question::kAwaitsStore) return take_ > (answer_.is_yes ? 1 : 0);
  if (question_ == Question::kCounts) return take_ == 1;
  return take_ == 2 * (question_ == Question::kTimesItself ? kLeaps : 1);
}

void Rehearsal::answer() {
  if (question_ == Question::kCounts) answer_.is_yes = !is_idle_;
  if (question_ == Question::kEndsInLead)
    answer_.is_yes = (last_state_ ? answer_.clock_reads : 0) < first_clock_reads_ * 3 / 2;
  if (question_ == Question::kTimesItself) answer_.is_yes = steady_pairs_ % kLeaps != 0;
  tell_debugger(DebugEvent::Kind::kShowBreakpoints);
  thread_.rehearsal = nullptr;  // the answer may raise another question
  on_answer_(thread_, answer_);
  arena().destroy(this);
}

int64_t Rehearsal::calls_of_take() const {
  if (question_ == Question::kTimesItself) return (1 + take_ % 2) * kCallsOfShortTake;
  return steps_ < kStepsOfLongRounds ? kCallsOfShortTake : kCallsOfLongRounds;
}

Duration Rehearsal::clock_ahead() const {
  if (question_ == Question::kAwaitsStore) return calls_ * cost_of(Price::kCounter);  // the least they take
  if (question_ == Question::kEndsInLead) return take_ * thread_.after_end.lead;
  if (question_ != Question::kTimesItself) return {};
  const Duration each = std::max(this_host().port->config.call_cost, kFruitlessCostMin);
  return calls_ < take_ / 2 ? (calls_ + 1) * each : kLeap + (calls_ - calls_of_take()) * each;
}

bool Rehearsal::will_write(Region place) {
  constexpr size_t kWordsMax = 1 << 14;
  if (words_.size() + place.bytes / 8 > kWordsMax || !may_write(GuestPtr<void>(place.offset), place.bytes))
    return false;
  for (uint64_t at = place.offset; at < place.end(); at += 8 - at % 8) {
    auto* word = reinterpret_cast<uint64_t*>(at - at % 8);
    const Word* next = std::ranges::lower_bound(words_, word, {}, &Word::place);
    if (next == words_.end() || next->place != word) words_.insert(next - words_.begin(), {word, *word});
  }
  return true;
}

bool Rehearsal::store(uint64_t address, const auto& value) {
  return will_write({address, sizeof value}) && write_guest(GuestPtr<void>(address), value);
}

bool Rehearsal::feign_call() {
  const SyscallArguments& words = thread_.registers.arguments;
  const bool would_block = thread_.registers.rax == __NR_read || is_call_on_socket(thread_);
  const uint64_t number = std::exchange(thread_.registers.rax, would_block ? -EAGAIN : 0);
  if (number == __NR_write && !would_block) thread_.registers.rax = words[2];
  const timespec real = realtime_at(now() + clock_ahead());
  if (number != __NR_clock_gettime && number != __NR_gettimeofday) {
    ++answer_.other_calls;
    return question_ != Question::kTimesItself;
  }
  ++answer_.clock_reads;
  if (number == __NR_gettimeofday) return store(words[0], timeval{real.tv_sec, real.tv_nsec / 1000});
  const auto clock = static_cast<clockid_t>(words[0]);
  const ClockKind kind = kind_of_clock(clock);
  const LongDuration shown =
      kind == ClockKind::kCpuTime ? read_cpu_clock(clock).value_or(0s) : LongDuration{since_boot()};
  return store(words[1], kind == ClockKind::kRealtime ? real : long_timespec(shown + clock_ahead()));
}

// False once that is settled. A thread has gone on if it writes the word, or comes back to its atomic
// instruction, unless that is all that it does between loads.
bool Rehearsal::may_be_waiting(const Effect& effect, uint64_t next_rip) {
  if (steps_ >= steps_max_) return false;
  if (take_ == 0 && effect.is_atomic && thread_.atomics.is_back_at_atomic(thread_)) {
    const uint64_t last = std::exchange(at_atomic_, hash_of(thread_.registers));
    if ((last != 0 && last != at_atomic_) || steps_ - loaded_at_ > kStepsOfBareRoundMax) return false;
  }
  const Region word = thread_.atomics.doubt().place;
  for (const Operand& operand : effect.operands) {
    if (!operand.is_memory() || effect.kind == Effect::Kind::kAddress) continue;
    const Region place = operand_reach(effect, operand, next_rip, thread_.registers);
    if (place.offset >= word.end() || word.offset >= place.end()) continue;
    if (operand.is_written) return false;
    if (++loads_ == kLoadsOfWait && take_ == 0) answer_.steps_of_round = steps_ - loaded_at_;
    loaded_at_ = steps_;
    calls_ = 0;  // so each round reads the same times
    if (take_ == 0 || loads_ < kLoadsOfWait - 1) break;
    const uint64_t last = std::exchange(mark_, hash_of_state());
    is_idle_ = last == mark_ && answer_.other_calls == 0;
    break;
  }
  return loads_ < kLoadsOfWait;
}

// For kAwaitsStore it has not been seen to go on, as when its first yield calls the dynamic linker.
void Rehearsal::give_up() {
  loads_ = kLoadsOfWait;
  end_take({});
}

bool Rehearsal::before_step(const Effect& effect, uint64_t next_rip) {
  Registers& registers = thread_.registers;
  ++steps_;
  if (question_ == Question::kAwaitsStore && !may_be_waiting(effect, next_rip)) {
    end_take({});
    return false;
  }
  bool goes_on = steps_ < steps_max_ && effect.kind != Effect::Kind::kUnknown && effect.indices.count == 0 &&
                 !effect.pops_flags;
  const bool is_call = effect.kind == Effect::Kind::kCall || effect.kind == Effect::Kind::kReadCounter;
  if (effect.kind == Effect::Kind::kReadCounter) {
    const uint64_t ticks = tsc_at(since_boot() + clock_ahead());
    registers.rax = static_cast<uint32_t>(ticks);
    registers.rdx() = ticks >> 32;
    ++answer_.clock_reads;
  } else if (is_call) {
    goes_on = goes_on && feign_call();
  }
  for (const Operand& operand : effect.operands) {
    if (operand.is_memory() && operand.is_written)
      goes_on = goes_on && will_write(operand_reach(effect, operand, next_rip, registers));
  }
  if (!goes_on) {
    give_up();
  } else if (is_call) {
    registers.rip = next_rip;
    ++calls_;
    if (question_ == Question::kCounts) {
      is_idle_ = calls_ > 1 && mark_ == hash_of_state();
      if (std::has_single_bit<uint64_t>(calls_)) mark_ = hash_of_state();
    }
    if (is_idle_ || calls_ >= calls_of_take()) end_take(hash_of_state());
  }
  return goes_on && !is_call;
}

uint64_t Rehearsal::hash_of_state() const {
  uint64_t hash = mix(hash_of(thread_.registers), hash_of_resident_state());
  for (const Word& word : words_) {
    if (*word.place != word.original) hash = mix(hash, reinterpret_cast<uint64_t>(word.place), *word.place);
  }
  return hash;
}

void Rehearsal::end_take(std::optional<uint64_t> state) {
  for (const Word& word : words_) *word.place = word.original;
  words_.clear();
  thread_.registers = registers_;
  translation::state().count = count_;
  thread_.resident.load();
  if (question_ == Question::kAwaitsStore) {  // the second take has the new value
    answer_.is_yes = (std::exchange(loads_, 0) == kLoadsOfWait) == (take_ == 0) || is_idle_;
    steps_max_ = 2 * steps_;
  }
  if (question_ == Question::kEndsInLead) steps_max_ = steps_ + kStepsOfLongRounds;
  if (take_ == 0 && state) first_clock_reads_ = answer_.clock_reads;
  steady_pairs_ += take_++ % 2 == 1 && state && state == last_state_;
  last_state_ = state;
  answer_.instructions += std::exchange(steps_, 0);
  calls_ = 0;
}

}  // namespace slowlight::runtime
