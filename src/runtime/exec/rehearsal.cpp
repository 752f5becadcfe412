#include "runtime/exec/rehearsal.hpp"

#include <bit>

#include "contract/translation.hpp"
#include "runtime/cpu/fixed_cpu.hpp"
#include "runtime/cpu/operand_address.hpp"
#include "runtime/debug/report.hpp"
#include "runtime/exec/pieces.hpp"
#include "runtime/exec/spin_watch.hpp"
#include "runtime/sched/polling.hpp"
#include "runtime/time/clocks.hpp"

namespace slowlight::runtime {
namespace {

constexpr int64_t kCallsOfShortTake = 120;                                // whole rounds of most loops
constexpr int64_t kStepsOfLongRounds = 1 << 16, kCallsOfLongRounds = 16;  // as an interpreter has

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
  thread.attention = true;
}

void Rehearsal::begin() {
  tell_debugger(DebugEvent::Kind::kHideBreakpoints);
  has_begun_ = true;
  registers_ = thread_.registers;
  count_ = translation::state().count;
  thread_.resident.save();
}

bool Rehearsal::is_over() const {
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

bool Rehearsal::before_step(const Effect& effect, uint64_t next_rip) {
  Registers& registers = thread_.registers;
  ++steps_;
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
  if (question_ == Question::kEndsInLead) steps_max_ = steps_ + kStepsOfLongRounds;
  if (take_ == 0 && state) first_clock_reads_ = answer_.clock_reads;
  steady_pairs_ += take_++ % 2 == 1 && state && state == last_state_;
  last_state_ = state;
  answer_.instructions += std::exchange(steps_, 0);
  calls_ = 0;
}

}  // namespace slowlight::runtime
