#include "runtime/exec/joint_skipper.hpp"

#include "runtime/memory/address_space.hpp"
#include "runtime/sched/counting.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kSpinnersMax = 2 * contract::CpuSettings::kCoresMax;

// The calm before a try doubles with every second one in a row that has not paid.
constexpr Duration kCalmMin = 4us;
constexpr uint32_t kCalmDoublingsMax = 13;

// A single step takes about as long as translated code does for this much of a thread's time.
constexpr Duration kWorthOfStep = 50ns;

void await_calm(Host& host) {
  host.spin.is_calm = true;
  host.skipping.next_look =
      time_reached(this_thread()) + kCalmMin * (1 << std::min(host.skipping.failures / 2, kCalmDoublingsMax));
}

void end_try(Host& host, Duration skipped) {
  Skipping& skipping = host.skipping;
  skipping.is_on = false;
  skipping.failures = skipped * skipping.joined > skipping.steps * kWorthOfStep ? 0 : skipping.failures + 1;
  await_calm(host);
  skipping.next_look += skipped;
}

bool may_try(const Host& host) { return host.spin.is_calm && host.cores->running() <= kSpinnersMax; }

}  // namespace

void JointSkipper::consider(Thread& thread) {
  Host& host = this_host();
  Skipping& skipping = host.skipping;
  JointSkipper*& own = thread.skipper;
  if (skipping.is_on) {
    if (!may_try(host) || (own && own->is_in_try() && !own->is_on())) end_try(host, {});
  } else if (now() >= skipping.next_look && may_try(host)) {
    skipping = {skipping.next_look, skipping.tries + 1, skipping.failures, true};
    if (host.rdma) host.rdma->begin_watch();
  } else if (now() >= skipping.next_look) {
    await_calm(host);
  }
  if (skipping.is_on && !own) own = arena().create<JointSkipper>(thread);
  if (own && !own->is_in_try()) skipping.is_on ? own->join_try() : own->interrupt();
}

void JointSkipper::join_try() {
  Skipping& skipping = this_host().skipping;
  try_ = skipping.tries;
  ++skipping.joined;
  began_after_all_ = skipping.joined == this_host().cores->running();
  proven_until_ = kTimeZero;
  // Threads may need different numbers of visits, so every fifth try suits them all.
  constexpr uint32_t kVisits[kVisitsMax + 1] = {1, 2, 3, 4, 12};
  aim(thread_, thread_.last_polled_queue, kVisits[skipping.failures % std::size(kVisits)]);
  begin_first_round(thread_, skipping.failures / std::size(kVisits) % 2 == 0);
  slopes_.require(!thread_.process->start_up.lasts && this_host().cores->shares_evenly(thread_));
  if (this_host().cores->running() > 1) slopes_.note_reads();
}

bool JointSkipper::is_in_try() const {
  return this_host().skipping.is_on && try_ == this_host().skipping.tries;
}

bool JointSkipper::is_ready() const {
  return is_in_try() && is_on() && !slopes_.has_failed() && proven_until_ != kTimeZero;
}

void JointSkipper::unless_disturbed(Thread& thread, void (*action)(Thread&)) {
  action(thread);
  if (!is_in_try() || !this_host().spin.is_calm || thread.attention) interrupt();
}

VirtualTime JointSkipper::position() const {
  return &thread_ == current.thread ? time_reached(thread_) : thread_.due;
}

// No other thread acts before then, unless memory is ordered. This only spares steps. If the clock has moved
// in this round, others may have changed what the proof has read.
void JointSkipper::hurry_to_deadline(int64_t proven) {
  const int64_t rounds = std::min(proven, (deadline_of(thread_) - position()) / period_) - kRealRounds - 1;
  if (current.space->is_ordered() || now() != start_.clock || rounds <= 0) return;
  slopes_.advance(rounds);
  thread_.owed += this_host().cores->share_of(thread_, rounds * period_);
}

void JointSkipper::end_later_round(Thread& thread) {
  Host& host = this_host();
  host.skipping.steps += steps_;
  slopes_.require(pays_ ? !host.terminated : !thread.starving.is_on());  // after the end, calls back off
  const int64_t proven = conclude(thread);
  if (proven == 0) return interrupt();
  if (began_after_all_) proven_until_ = position() + proven * period_;
  began_after_all_ = host.skipping.joined == host.cores->running();
  slopes_.assume();

  JointSkipper* ready[kSpinnersMax];
  size_t count = 0;
  if (is_ready()) ready[count++] = this;
  for (const Thread& other : host.core.runnable) {
    if (other.skipper && other.skipper->is_ready()) ready[count++] = other.skipper;
  }
  if (count == host.cores->running()) return skip({ready, count});
  hurry_to_deadline(proven);
  begin_round(thread);
}

// The others are in the middle of a round, where each value has its slope too.
void JointSkipper::skip(std::span<JointSkipper* const> all) {
  Host& host = this_host();
  bool is_sound = host.spin.is_calm && !(host.rdma && host.rdma->has_touched_watched());
  VirtualTime end = kNever, latest = kTimeZero;
  Duration margin{};
  for (const JointSkipper* one : all) {
    for (const JointSkipper* other : all) {
      if (other != one && other->thread_.process->space == one->thread_.process->space)
        is_sound = is_sound && !one->slopes_.writes_what_is_used_by(other->slopes_);
    }
    end = std::min(end, one->proven_until_);
    latest = std::max(latest, one->position());
    margin = std::max(margin, (kRealRounds + 2) * one->period_ +
                                  (all.size() > 1 ? 2 * quantum_of(one->thread_) : Duration{}));
  }
  if (!is_sound) return end_try(host, {});

  // A thread runs ahead of the clock, and so may leave its loop a margin before its time.
  const VirtualTime goal = [&] {
    const OnlyWatchedAccesses only_watched;
    for (JointSkipper* one : all) one->thread_.waited_at = kNever;
    return look_ahead(end - margin) - margin;
  }();
  for (JointSkipper* one : all) one->thread_.waited_at = std::max(goal, now());
  if (goal <= latest) return end_try(host, {});
  host.spin.reads_amid_work = 0;  // it is proven to wait
  VirtualTime own_due;
  for (JointSkipper* one : all) {
    one->thread_.idleness = CallMeter::kIdle;
    const int64_t rounds = (goal - one->position()) / one->period_;
    const VirtualTime due = one->position() + rounds * one->period_;
    one->thread_.free_call_began += rounds * one->period_;
    run_in(*one->thread_.process->space, [one, rounds] { one->slopes_.advance(rounds); });
    &one->thread_ == current.thread ? void(own_due = due) : Cores::enqueue(one->thread_, due);
  }
  end_try(host, goal + margin - time_reached(this_thread()));
  pay_until(own_due);
}

}  // namespace slowlight::runtime
