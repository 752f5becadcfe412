#include "runtime/exec/poll_skipper.hpp"

#include "contract/translation.hpp"
#include "runtime/cpu/fixed_cpu.hpp"
#include "runtime/exec/slices.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/sched/scheduler.hpp"
#include "runtime/time/clocks.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kRoundStepsMax = 2048;
constexpr uint32_t kLongRoundStepsMax = 8192;  // of a whole microsecond, or of polling many queues
constexpr int64_t kPollsBeforeProof = 512;

// A round may pass its first instruction several times, as in a function that it calls twice. Tries take
// turns.
constexpr uint32_t kVisitsMax = 4;
constexpr uint32_t kDoublingsMax = 12;

// A host with RDMA that is awake is activated about once a microsecond, which costs as much as 100 steps of a
// proof.
constexpr Duration kSkipMinForStep = 10ns;
constexpr uint32_t kPollsToPassMin = 8, kPollDoublingsMax = 10;

// See Slopes::advance.
constexpr uint64_t kRealRounds = 2;
constexpr Duration kSkipMax = 3600s;

// By their numbers in instructions.
constexpr unsigned kNumberRegister = 0, kArgumentRegisters[] = {7, 6, 2, 10, 8, 9};

bool has_polled(int64_t calls) {
  const Host& host = this_host();
  return host.spin.calls >= calls && polls_plainly(this_thread()) && !host.terminated;
}

}  // namespace

bool PollSkipper::is_polling(const void* queue) {
  return has_polled(queue ? 1 : kPollsBeforeProof) && this_host().port->config.skips_polling;
}

void PollSkipper::consider(Thread& thread, const void* queue) {
  if (is_on() || (!queue && slices_to_pass_-- != 0)) return;
  // Unless it succeeds.
  if (queue) {
    this_host().spin.polls_to_pass = kPollsToPassMin << std::min(poll_failures_++ / 2, kPollDoublingsMax);
  } else {
    slices_to_pass_ = 1 << std::min(++failures_ / 2, kDoublingsMax);
  }
  const bool is_known = std::exchange(has_proven_, false) && queue && queue == queue_ &&
                        rip_ == thread.registers.rip && rsp_ == thread.registers.rsp;
  rip_ = thread.registers.rip;
  rsp_ = thread.registers.rsp;
  queue_ = last_queue_ = queue;
  if (is_known) {
    phase_ = Phase::kSecondRound;
    slopes_.assume_again(thread.registers);
  } else {
    phase_ = Phase::kFirstRound;
    period_ = {};
    reads_microseconds_ = false;
    slopes_.begin(thread.registers);
  }
  begin_round(thread);
}

void PollSkipper::begin_round(const Thread& thread) {
  visits_left_ = queue_ ? 1 : (failures_ - 1) % kVisitsMax + 1;
  steps_ = polls_ = 0;
  page_ = ~0ULL;
  start_ = {now(), this_host().spin.calls, thread.pauses};
}

// Any event and any useful call restart the count of fruitless ones. Other threads must find the proof ended.
void PollSkipper::unless_disturbed(const auto& action) {
  const Phase phase = std::exchange(phase_, Phase::kOff);
  const uint64_t turn = this_core().turns();
  action();
  if (this_core().turns() == turn && has_polled(start_.fruitless_calls)) phase_ = phase;
}

void PollSkipper::before_clock_read(const Registers& registers) {
  constexpr uint64_t kSecondNs = 1'000'000'000;
  const ClockKind kind = kind_of_clock(static_cast<clockid_t>(registers.arguments[0]));
  const Duration shown =
      this_host().call_cost + (kind == ClockKind::kMonotonic ? since_boot() : now().time_since_epoch());
  slopes_.require((kind == ClockKind::kMonotonic || kind == ClockKind::kRealtime) &&
                  period_ % 1ns == Duration{});
  slopes_.require_steady(kArgumentRegisters[0]);
  slopes_.require_steady(kArgumentRegisters[1]);
  slopes_.will_store(registers.arguments[1] + offsetof(timespec, tv_sec), 0, 0, 1);
  slopes_.will_store(registers.arguments[1] + offsetof(timespec, tv_nsec), to_ns(shown) % kSecondNs,
                     to_ns(period_), kSecondNs);
}

// Its result has a slope only over whole microseconds, so a round is as many turns of the loop as that takes.
void PollSkipper::before_time_of_day(const Registers& registers) {
  constexpr uint64_t kSecondUs = 1'000'000;
  reads_microseconds_ = true;
  slopes_.require(registers.arguments[1] == 0 && period_ % 1us == Duration{});
  slopes_.require_steady(kArgumentRegisters[0]);
  slopes_.require_steady(kArgumentRegisters[1]);
  slopes_.will_store(registers.arguments[0] + offsetof(timeval, tv_sec), 0, 0, 1);
  slopes_.will_store(registers.arguments[0] + offsetof(timeval, tv_usec),
                     (now().time_since_epoch() + this_host().call_cost) / 1us % kSecondUs, period_ / 1us,
                     kSecondUs);
}

// Returns whether the call polls a completion queue. If it finds something, it is useful and ends the proof.
bool PollSkipper::before_poll(const Registers& registers) {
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

void PollSkipper::after_other_call(const Registers& before) {
  const Repeats::Call* call = this_host().repeats.find(before);
  if (!call) return end();
  for (const unsigned number : std::span(kArgumentRegisters).first(call->argument_count))
    slopes_.require_steady(number);
  if (!call->guest_header) return;
  slopes_.require_steady(reinterpret_cast<uint64_t>(call->guest_header), sizeof(msghdr));
  slopes_.require_steady(reinterpret_cast<uint64_t>(call->header.msg_iov),
                         call->header.msg_iovlen * sizeof(iovec));
}

void PollSkipper::make_call(Thread& thread, uint64_t next_rip) {
  Registers& registers = thread.registers;
  registers.rcx = registers.rip = next_rip;
  registers.r11 = registers.flags =
      kInitialFlags | (registers.flags & (kArithmeticFlags | kAlignmentCheckFlag));
  ++translation::state().count;
  const Registers before = registers;
  const bool reads_clock = registers.rax == __NR_clock_gettime || registers.rax == __NR_gettimeofday;
  slopes_.require_steady(kNumberRegister);
  slopes_.after_call();
  if (registers.rax == __NR_clock_gettime) before_clock_read(registers);
  if (registers.rax == __NR_gettimeofday) before_time_of_day(registers);
  const bool polls = before_poll(registers);
  this_host().repeats.forget();  // what it has noted depends on horizons
  unless_disturbed([&] { slowlight_handle_syscall(thread); });
  if (is_on() && !reads_clock && !polls) after_other_call(before);
}

void PollSkipper::emulate(Thread& thread, void (*instruction)(Thread&)) {
  unless_disturbed([&] { instruction(thread); });
  if (!is_on() || !reads_counter_) return;
  slopes_.require(period_ % kTscTick == Duration{});
  slopes_.has_counter_in_eax(period_ / kTscTick);
}

void PollSkipper::after_step(Thread& thread) {
  if (slopes_.has_failed() ||
      ++steps_ > (reads_microseconds_ || queue_ ? kLongRoundStepsMax : kRoundStepsMax))
    return end();
  if (reads_microseconds_ && (now() - start_.time) % 1us != Duration{}) return;
  if (thread.registers.rip != rip_ || thread.registers.rsp != rsp_ || last_queue_ != queue_ ||
      (reads_microseconds_ ? now() == start_.time : --visits_left_ != 0))
    return;
  if (phase_ == Phase::kSecondRound) return skip(thread);
  phase_ = Phase::kSecondRound;
  period_ = now() - start_.time;
  slopes_.require(period_ != Duration{});
  slopes_.assume();
  begin_round(thread);
}

void PollSkipper::skip(Thread& thread) {
  end();
  slopes_.require(now() - start_.time == period_ && thread.pauses == start_.pauses);
  const int64_t proven = std::min<uint64_t>(slopes_.conclude(), kSkipMax / period_);
  has_proven_ = proven != 0;
  const OnlyWatchedAccesses only_watched;
  const int64_t rounds = (look_ahead(now() + proven * period_) - now()) / period_ - int64_t{kRealRounds} - 1;
  if (rounds <= 0) return;

  Host& host = this_host();
  slopes_.advance(rounds);
  if (thread.last_pause >= start_.time && thread.last_pause <= now()) thread.last_pause += rounds * period_;
  host.spin.calls += rounds * (host.spin.calls - start_.fruitless_calls);
  host.core.advance_to(now() + rounds * period_);
  count_instructions(rounds % kSliceInstructions * steps_);
  if (rounds >= kSliceInstructions / steps_) failures_ = slices_to_pass_ = 0;
  if (polls_ == 0 || rounds * period_ < steps_ * kSkipMinForStep) return;
  poll_failures_ = failures_ = slices_to_pass_ = 0;
  host.spin.polls_to_pass = (kRealRounds + 2) * polls_;  // those that are left before the event
}

}  // namespace slowlight::runtime
