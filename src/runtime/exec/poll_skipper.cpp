#include "runtime/exec/poll_skipper.hpp"

#include <bit>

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
// Over fewer, a curve may seem steady, and the proof then holds for that value alone.
constexpr int64_t kRoundsToKeepMin = 64;
constexpr uint32_t kKeptInVainMax = 16;

// So many real rounds cost half as much as a proof.
constexpr uint32_t kIdleStopsToPassMin = 6;

constexpr uint32_t kPollsToPassMin = 8, kPollDoublingsMax = 10;

bool is_left_alone() { return runs_plainly(this_thread()) && !this_host().terminated; }

// A NIC may store a packet in every round. That matters only where the loop looks, which a proof watches.
uint64_t loud_happenings(const Host& host) {
  return host.happenings - (host.rdma ? host.rdma->quiet_happenings() : 0);
}

}  // namespace

bool PollSkipper::is_polling(const void* queue) {
  const Host& host = this_host();
  return (queue || host.spin.calls >= kPollsBeforeProof) && is_left_alone() &&
         host.port->config.skips_polling;
}

bool PollSkipper::holds_up_rival(const Thread& thread) {
  return !this_core().runnable.empty() && thread.stalled_instructions != 0 &&
         instructions_left_in_turn() > kSliceInstructions;
}

void PollSkipper::consider(Thread& thread, const void* queue) {
  Tries& tries = holds_up_rival(thread) ? in_turns_ : in_polling_;
  if (is_on() || (!queue && tries.slices_to_pass-- != 0)) return;
  const bool idles = queue && follows_idle_call(thread);
  if ((queue && recalls(thread)) || (idles && idle_stops_to_pass_-- != 0)) return;
  // Unless it succeeds.
  if (idles) {
    idle_stops_to_pass_ = kIdleStopsToPassMin << std::min(poll_failures_++ / 2, kPollDoublingsMax);
  } else if (queue) {
    this_host().spin.polls_to_pass = kPollsToPassMin << std::min(poll_failures_++ / 2, kPollDoublingsMax);
  } else {
    tries.slices_to_pass = 1 << std::min(++tries.failures / 2, kDoublingsMax);
  }
  const bool is_known = std::exchange(has_proven_, false) && queue && queue == queue_ &&
                        rip_ == thread.registers.rip && rsp_ == thread.registers.rsp;
  if (Rdma* rdma = this_host().rdma) rdma->begin_watch();
  awaits_call_ = !queue && &tries == &in_polling_;
  aim(thread, queue, queue ? 1 : (tries.failures - 1) % kVisitsMax + 1);
  // Such a proof costs more, so a poller whose inputs never recur makes ever fewer.
  const bool may_keep = std::exchange(was_still_, false) && queue;
  const bool keeps =
      idles || (may_keep && (++kept_in_vain_ <= kKeptInVainMax || std::has_single_bit(kept_in_vain_)));
  if (is_known) return begin_later_round(thread, keeps);
  begin_first_round(thread, (queue ? poll_failures_ : tries.failures) / (kVisitsMax + 1) % 2 == 0, keeps);
}

// Any useful call restarts the count of fruitless ones, an idle one too. Other threads must find the proof
// ended.
void PollSkipper::unless_disturbed(Thread& thread, void (*action)(Thread&)) {
  const Phase phase = std::exchange(phase_, Phase::kOff);
  Host& host = this_host();
  const uint64_t turn = host.core.turns(), happenings = loud_happenings(host);
  const int64_t calls = host.spin.calls;
  const VirtualTime worked_at = thread.worked_at;
  const Duration polling = host.meter.times().polling;
  host.spin.idle.read = {};
  action(thread);
  const bool is_idle = host.spin.idle.read.bytes != 0 && host.meter.times().polling == polling;
  if (host.core.turns() == turn && loud_happenings(host) == happenings && is_left_alone() &&
      (is_idle || (host.spin.calls >= calls && thread.worked_at == worked_at)))
    phase_ = phase;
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

// Moves the host on, but not the thread's registers and memory. Returns by how many rounds.
int64_t PollSkipper::skip(Thread& thread, int64_t proven, Duration period, uint32_t steps, bool idles) {
  Host& host = this_host();
  const VirtualTime start = now() - period;
  const OnlyWatchedAccesses only_watched;
  const int64_t rounds = (look_ahead(now() + proven * period) - now()) / period - kRealRounds - 1;
  if (rounds <= 0) return 0;
  if (thread.last_pause >= start && thread.last_pause <= now()) thread.last_pause += rounds * period;
  if (idles) {
    for (VirtualTime* time : {&thread.worked_at, &host.spin.since, &host.spin.idle.last})
      *time += rounds * period;
  }
  host.core.advance_to(now() + rounds * period);
  count_instructions(rounds % kSliceInstructions * steps);
  return rounds;
}

// After an idle call or an empty poll. True if it has skipped a known round, or awaits the end of one.
bool PollSkipper::recalls(Thread& thread) {
  Host& host = this_host();
  const auto [found, happenings, turn, calls, polling] = std::exchange(awaited_, {});
  const Trail trail = std::exchange(host.spin.trail, {});
  if (const KnownRound* round = found.round;
      round && trail.from == round->start && now() == round->start + round->period &&
      trail.hash == round->trail && (round->idles || host.spin.calls == calls + round->fruitless_calls) &&
      thread.registers.rip == round->rip && loud_happenings(host) == happenings &&
      host.core.turns() == turn && host.meter.times().polling == polling &&
      !(host.rdma && host.rdma->has_touched_watched())) {
    const int64_t rounds = skip(thread, std::min<uint64_t>(found.rounds, kSkipMax / round->period),
                                round->period, round->steps, round->idles);
    host.spin.calls += rounds * round->fruitless_calls;
    host.spin.polls_to_pass = (kRealRounds + 1) * round->polls;
    kept_in_vain_ = 0;
    if (found.rounds >= kRoundsToKeepMin)
      idle_stops_to_pass_ = std::max(idle_stops_to_pass_, kIdleStopsToPassMin);
    return true;
  }
  awaited_ = {known_.find(thread, slopes_), loud_happenings(host), host.core.turns(), host.spin.calls,
              host.meter.times().polling};
  const KnownRound* round = awaited_.found.round;
  if (round) host.spin.trail = {now()};
  host.spin.polls_to_pass = round ? round->polls - 1 : kPollsToPassMin;
  return round != nullptr;
}

void PollSkipper::keep(const Thread& thread, int64_t fruitless_calls) {
  awaited_ = {};
  KnownRound* round = known_.add(thread, slopes_);
  if (!round) return;
  round->start = start_.time;
  round->period = period_;
  round->steps = steps_;
  round->polls = polls_;
  round->idles = idles_;
  round->fruitless_calls = fruitless_calls;
  round->trail = this_host().spin.trail.hash;
}

void PollSkipper::end_later_round(Thread& thread) {
  interrupt();
  if (period_ == Duration{}) return skip_rest_of_turn(thread);
  Host& host = this_host();
  const int64_t calls = host.spin.calls - start_.fruitless_calls;
  slopes_.require(!idles_ || calls == 0);
  const int64_t proven = conclude(thread);
  has_proven_ = proven != 0;
  was_still_ = has_proven_ && slopes_.changes_nothing_live();
  if (keeps_ && is_lasting_ && (idles_ ? polls_ == 1 : polls_ != 0) && proven >= kRoundsToKeepMin)
    keep(thread, calls);
  host.spin.trail = {};
  const int64_t rounds = skip(thread, proven, period_, steps_, idles_);
  if (rounds == 0) return;
  slopes_.advance(rounds);
  host.spin.calls += rounds * calls;
  if (rounds >= kSliceInstructions / steps_) in_polling_ = {};
  if (polls_ == 0 || rounds * period_ < (idles_ ? kRoundsToKeepMin * period_ : steps_ * kSkipMinForStep))
    return;
  poll_failures_ = 0;
  idle_stops_to_pass_ = kIdleStopsToPassMin;
  in_polling_ = {};
  host.spin.polls_to_pass = (kRealRounds + 2) * polls_;  // those that are left before the event
}

}  // namespace slowlight::runtime
