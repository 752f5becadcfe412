#include "runtime/exec/loop_proof.hpp"

#include "contract/translation.hpp"
#include "runtime/cpu/fixed_cpu.hpp"
#include "runtime/exec/pieces.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/sched/counting.hpp"
#include "runtime/time/clocks.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kRoundStepsMax = 2048;
constexpr uint32_t kLongRoundStepsMax = 8192;  // of a whole microsecond, or of polling many queues

// By their numbers in instructions.
constexpr unsigned kNumberRegister = 0, kArgumentRegisters[] = {7, 6, 2, 10, 8, 9};

}  // namespace

bool LoopProof::follows_idle_call(const Thread& thread) {
  const IdleCalls& idle = this_host().spin.idle;
  return idle.in_a_row != 0 && idle.last == now() && thread.worked_at == now();
}

void LoopProof::aim(const Thread& thread, const void* queue, uint32_t visits) {
  rip_ = thread.registers.rip;
  rsp_ = thread.registers.rsp;
  queue_ = last_queue_ = queue;
  visits_ = visits;
}

void LoopProof::begin_first_round(Thread& thread, bool bends, bool keeps) {
  const bool is_alone = this_core().runnable.empty();
  bends_ = bends && is_alone && this_host().clock.drift_ppb == 0;
  phase_ = Phase::kFirstRound;
  period_ = {};
  reads_microseconds_ = false;
  slopes_.begin(thread.registers, is_alone);
  keeps_ = bends_ && keeps;
  if (keeps_) slopes_.note_reads();
  begin_round(thread);
}

void LoopProof::begin_later_round(Thread& thread, bool keeps) {
  phase_ = Phase::kLaterRound;
  keeps_ = bends_ && keeps;
  slopes_.assume_again(thread.registers, keeps_);
  begin_round(thread);
}

void LoopProof::begin_round(const Thread& thread) {
  this_host().spin.trail = {keeps_ ? now() : kNever};
  visits_left_ = visits_;
  steps_ = polls_ = 0;
  pays_ = idles_ = false;
  is_lasting_ = true;
  steady_for_ = kSkipMax;
  page_ = lasting_page_ = ~0ULL;
  start_ = {time_reached(thread), now(), this_host().spin.calls, thread.pauses};
}

// A clock that drifts has the slope of virtual time only until it gains or loses a whole grain.
void LoopProof::note_reading(Duration shown, Duration grain) {
  steady_for_ = std::min(steady_for_, this_host().clock.time_to_slip(shown % grain, grain));
}

void LoopProof::before_clock_read(const Thread& thread) {
  constexpr uint64_t kSecondNs = 1'000'000'000;
  const Registers& registers = thread.registers;
  const ClockKind kind = kind_of_clock(static_cast<clockid_t>(registers.arguments[0]));
  const VirtualTime end = end_of_call(thread, Price::kClock);
  const Duration shown =
      kind == ClockKind::kMonotonic ? this_host().uptime + own_time(end) : phase_of_realtime(end);
  note_reading(shown, 1ns);
  slopes_.require((kind == ClockKind::kMonotonic || kind == ClockKind::kRealtime) &&
                  period_ % std::max<Duration>(1ns, grain_of(Price::kClock)) == Duration{});
  slopes_.require_steady(kArgumentRegisters[0]);
  slopes_.require_steady(kArgumentRegisters[1]);
  slopes_.will_store(registers.arguments[1] + offsetof(timespec, tv_sec), 0, 0, 1);
  const uint64_t nanoseconds = registers.arguments[1] + offsetof(timespec, tv_nsec);
  keeps_ ? slopes_.will_store_quotient(nanoseconds, to_ps(shown % 1s), to_ps(period_), to_ps(1s), to_ps(1ns))
         : slopes_.will_store(nanoseconds, to_ns(shown) % kSecondNs, to_ns(period_), kSecondNs);
}

// Its result has a slope only over whole microseconds, and then a round is as many turns of the loop as that
// takes.
void LoopProof::before_time_of_day(const Thread& thread) {
  constexpr uint64_t kSecondUs = 1'000'000;
  const SyscallArguments& words = thread.registers.arguments;
  const Duration shown = phase_of_realtime(end_of_call(thread, Price::kTimeOfDay)) % 1s;
  note_reading(shown, 1us);
  reads_microseconds_ = !bends_;
  slopes_.require(period_ % (bends_ ? grain_of(Price::kTimeOfDay) : Duration{1us}) == Duration{});
  slopes_.require_steady(kArgumentRegisters[0]);
  slopes_.require_steady(kArgumentRegisters[1]);
  const uint64_t microseconds = words[0] + offsetof(timeval, tv_usec);
  slopes_.will_store(words[0] + offsetof(timeval, tv_sec), 0, 0, 1);
  bends_ ? slopes_.will_store_quotient(microseconds, to_ps(shown), to_ps(period_), to_ps(1s), to_ps(1us))
         : slopes_.will_store(microseconds, shown / 1us, period_ / 1us, kSecondUs);
  if (words[1] != 0) slopes_.will_store(words[1], 0, 0, 1);  // the time zone
}

// Returns whether the call polls a completion queue. If it finds something, it is useful and ends the proof.
bool LoopProof::before_poll(const Registers& registers) {
  Rdma* rdma = this_host().rdma;
  const std::optional<Rdma::Poll> poll = rdma ? rdma->poll_in(registers) : std::nullopt;
  if (!poll) return false;
  for (const unsigned number : std::span(kArgumentRegisters).first(3)) slopes_.require_steady(number);
  slopes_.require_steady(registers.arguments[1], registers.arguments[2]);
  slopes_.will_store(poll->answer, 0, 0, 1);
  ++polls_;
  ++this_host().spin.polls_to_pass;  // or a stop would end the proof
  if (queue_) last_queue_ = poll->queue;
  return true;
}

void LoopProof::after_other_call(const Registers& before) {
  if (const Region read = this_host().spin.idle.read; read.bytes != 0) {
    for (const unsigned number : std::span(kArgumentRegisters).first(4)) slopes_.require_steady(number);
    idles_ = true;
    ++polls_;
    return slopes_.require_steady(read.offset, read.bytes);
  }
  const Repeats::Call* call = this_host().repeats.find(before);
  if (!call) return interrupt();
  for (const unsigned number : std::span(kArgumentRegisters).first(call->argument_count))
    slopes_.require_steady(number);
  if (call->guest_timeout)
    slopes_.require_steady(reinterpret_cast<uint64_t>(call->guest_timeout), sizeof(timespec));
  if (!call->guest_header) return;
  slopes_.require_steady(reinterpret_cast<uint64_t>(call->guest_header), sizeof(msghdr));
  slopes_.require_steady(reinterpret_cast<uint64_t>(call->header.msg_iov),
                         call->header.msg_iovlen * sizeof(iovec));
}

void LoopProof::make_call(Thread& thread, uint64_t next_rip) {
  Registers& registers = thread.registers;
  registers.rcx = registers.rip = next_rip;
  registers.r11 = registers.flags =
      kInitialFlags | (registers.flags & (kArithmeticFlags | kAlignmentCheckFlag));
  this_host().is_counted ? owe_instructions(thread, 1) : void(++translation::state().count);
  pays_ = true;
  const Registers before = registers;
  const bool reads_clock = registers.rax == __NR_clock_gettime || registers.rax == __NR_gettimeofday;
  slopes_.require_steady(kNumberRegister);
  slopes_.after_call();
  if (registers.rax == __NR_clock_gettime) before_clock_read(thread);
  if (registers.rax == __NR_gettimeofday) before_time_of_day(thread);
  const bool polls = before_poll(registers);
  this_host().repeats.forget();  // what it has noted depends on horizons
  this_host().spin.idle.read = {};
  this_host().spin.idle.is_followed = true;
  unless_disturbed(thread, carry_out_call);
  this_host().spin.idle.is_followed = false;
  if (is_on() && !reads_clock && !polls) after_other_call(before);
  if (is_on()) after_step(thread);
}

bool LoopProof::before_step(Thread& thread, const NextStep& step) {
  const bool is_call = step.effect.kind == Effect::Kind::kCall;
  if (keeps_ && page_floor(step.next_rip - 1) != std::exchange(lasting_page_, page_floor(step.next_rip - 1)))
    is_lasting_ =
        is_lasting_ && pieces::is_fixed(thread.registers.rip) && pieces::is_fixed(step.next_rip - 1);
  reads_counter_ = step.effect.kind == Effect::Kind::kReadCounter;
  is_call ? make_call(thread, step.next_rip) : slopes_.follow(step.effect, step.next_rip);
  return !is_call;
}

void LoopProof::emulate(Thread& thread, void (*instruction)(Thread&)) {
  is_lasting_ = false;
  unless_disturbed(thread, instruction);
  if (!is_on() || !reads_counter_) return;
  pays_ = true;
  slopes_.require(period_ % std::max(kTscTick, grain_of(Price::kCounter)) == Duration{});
  note_reading(since_boot(), kTscTick);
  slopes_.has_counter_in_eax(period_ / kTscTick);
}

void LoopProof::after_step(Thread& thread) {
  if (slopes_.has_failed() ||
      ++steps_ > (reads_microseconds_ || queue_ ? kLongRoundStepsMax : kRoundStepsMax))
    return interrupt();
  if (pays_ && phase_ == Phase::kFirstRound && std::exchange(awaits_call_, false)) {
    aim(thread, queue_, visits_);
    return begin_first_round(thread, bends_);
  }
  if (awaits_call_ && time_reached(thread) == start_.time) return;
  const Duration lasted = time_reached(thread) - start_.time;
  if (reads_microseconds_ && lasted % 1us != Duration{}) return;
  if (thread.registers.rip != rip_ || thread.registers.rsp != rsp_ || last_queue_ != queue_ ||
      (reads_microseconds_ ? lasted == Duration{} : --visits_left_ != 0))
    return;
  if (phase_ == Phase::kLaterRound) return end_later_round(thread);
  phase_ = Phase::kLaterRound;
  period_ = lasted;
  slopes_.require(period_ != Duration{} || !(this_host().is_counted || this_core().runnable.empty()));
  slopes_.assume();
  begin_round(thread);
}

int64_t LoopProof::conclude(const Thread& thread) {
  slopes_.require(time_reached(thread) - start_.time == period_ && thread.pauses == start_.pauses);
  return std::min<uint64_t>(slopes_.conclude(), steady_for_ / period_);
}

}  // namespace slowlight::runtime
