#include "runtime/exec/poll_skipper.hpp"

#include "runtime/exec/slices.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {
namespace {

constexpr int64_t kPollsBeforeProof = 512;
constexpr uint32_t kDoublingsMax = 12;

// A host with RDMA that is awake is activated about once a microsecond, which costs as much as 100 steps of a
// proof.
constexpr Duration kSkipMinForStep = 10ns;
constexpr uint32_t kPollsToPassMin = 8, kPollDoublingsMax = 10;

bool has_polled(int64_t calls) {
  const Host& host = this_host();
  return host.spin.calls >= calls && polls_plainly(this_thread()) && !host.terminated;
}

}  // namespace

bool PollSkipper::is_polling(const void* queue) {
  return has_polled(queue ? 1 : kPollsBeforeProof) && this_host().port->config.skips_polling;
}

bool PollSkipper::holds_up_rival(const Thread& thread) {
  return !this_core().runnable.empty() && thread.stalled_instructions != 0 &&
         instructions_left_in_turn() > kSliceInstructions;
}

void PollSkipper::consider(Thread& thread, const void* queue) {
  Tries& tries = holds_up_rival(thread) ? in_turns_ : in_polling_;
  if (is_on() || (!queue && tries.slices_to_pass-- != 0)) return;
  // Unless it succeeds.
  if (queue) {
    this_host().spin.polls_to_pass = kPollsToPassMin << std::min(poll_failures_++ / 2, kPollDoublingsMax);
  } else {
    tries.slices_to_pass = 1 << std::min(++tries.failures / 2, kDoublingsMax);
  }
  const bool is_known = std::exchange(has_proven_, false) && queue && queue == queue_ &&
                        rip_ == thread.registers.rip && rsp_ == thread.registers.rsp;
  if (Rdma* rdma = this_host().rdma) rdma->begin_watch();
  aim(thread, queue, queue ? 1 : (tries.failures - 1) % kVisitsMax + 1);
  if (!is_known) return begin_first_round(thread);
  phase_ = Phase::kLaterRound;
  slopes_.assume_again(thread.registers);
  begin_round(thread);
}

// Any event and any useful call restart the count of fruitless ones. Other threads must find the proof ended.
void PollSkipper::unless_disturbed(Thread& thread, void (*action)(Thread&)) {
  const Phase phase = std::exchange(phase_, Phase::kOff);
  const uint64_t turn = this_core().turns();
  action(thread);
  if (this_core().turns() == turn && has_polled(start_.fruitless_calls)) phase_ = phase;
}

// A round that changes nothing is left to the spin watch.
void PollSkipper::skip_rest_of_turn(Thread& thread) {
  const uint64_t proven = slopes_.conclude();
  const int64_t rounds = instructions_left_in_turn() / steps_ - kRealRounds - 1;
  if (rounds <= 0 || proven == UINT64_MAX || proven <= uint64_t(rounds + kRealRounds)) return;
  slopes_.advance(rounds);
  skip_instructions(thread, rounds * steps_);
  in_turns_ = {};
}

void PollSkipper::end_later_round(Thread& thread) {
  interrupt();
  if (period_ == Duration{}) return skip_rest_of_turn(thread);
  const int64_t proven = conclude(thread);
  has_proven_ = proven != 0;
  const OnlyWatchedAccesses only_watched;
  const int64_t rounds = (look_ahead(now() + proven * period_) - now()) / period_ - kRealRounds - 1;
  if (rounds <= 0) return;

  Host& host = this_host();
  slopes_.advance(rounds);
  if (thread.last_pause >= start_.time && thread.last_pause <= now()) thread.last_pause += rounds * period_;
  host.spin.calls += rounds * (host.spin.calls - start_.fruitless_calls);
  host.core.advance_to(now() + rounds * period_);
  count_instructions(rounds % kSliceInstructions * steps_);
  if (rounds >= kSliceInstructions / steps_) in_polling_ = {};
  if (polls_ == 0 || rounds * period_ < steps_ * kSkipMinForStep) return;
  poll_failures_ = 0;
  in_polling_ = {};
  host.spin.polls_to_pass = (kRealRounds + 2) * polls_;  // those that are left before the event
}

}  // namespace slowlight::runtime
