#include "runtime/sched/spinning.hpp"

#include <algorithm>

#include "runtime/memory/address_space.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/sched/cores.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {
namespace {

bool may_disturb(const Thread& thread, const Thread& other) {
  return thread.spinning.may_disturb(other.spinning, thread.process->space == other.process->space);
}

void note_proof(Host& host, Thread& self) {
  bool is_news = !self.spinning.is_resumed;
  for (const Thread& other : host.core.runnable) {
    if (is_news) break;
    is_news = other.spinning.is_waiting && (may_disturb(self, other) || may_disturb(other, self));
  }
  host.happenings += is_news;
  self.spinning.proven_at = host.happenings;
}

bool do_all_spin(Host& host) {
  for (const Thread& other : host.core.runnable) {
    if (!other.spinning.is_waiting || other.spinning.proven_at != host.happenings || other.attention)
      return false;
  }
  return !this_thread().attention;
}

void await_event(Host& host) {
  host.repeats.forget();
  const VirtualTime start = now();
  for (bool has_run = false; !has_run && do_all_spin(host);) {
    has_run = host.next_event() < host.limit;
    step(host, kNever);
  }
  if (now() != start) host.meter.end_polling(host.spin.calls != 0 ? host.spin.since : start, now());
}

Duration share_of(const JointWait& wait, const Thread& runnable) {
  return runnable.spinning.is_waiting ? (now() - wait.start) / wait.spinners : Duration{};
}

// The others have spun for as long.
void await_event_together(Host& host, Thread& self) {
  if (!do_all_spin(host)) return;
  if (host.cores) {
    await_event(host);
    while (host.core.runnable.front()->due < now()) Cores::enqueue(*host.core.runnable.front(), now());
    return;
  }
  host.joint_wait = {now(), static_cast<int64_t>(host.core.runnable.count()) + 1};
  await_event(host);
  for (Thread& other : host.core.runnable) other.cpu_time += share_of(host.joint_wait, other);
  self.cpu_time += unbooked_spin_time(self);
  host.joint_wait = {};
}

}  // namespace

void Spinning::Ranges::add(Region place) {
  const auto gap = [&](const Range& range) {
    return std::max(range.begin, place.end()) - place.end() + std::max(place.offset, range.end) - range.end;
  };
  Range* nearest = std::ranges::min_element(ranges_, ranges_ + count_, {}, gap);
  if (count_ == 0 || (count_ < std::size(ranges_) && gap(*nearest) != 0)) {
    ranges_[count_++] = {place.offset, place.end()};
  } else {
    *nearest = {std::min(nearest->begin, place.offset), std::max(nearest->end, place.end())};
  }
}

bool Spinning::Ranges::overlap(const Ranges& others) const {
  for (const Range& one : std::span(ranges_, count_)) {
    for (const Range& other : std::span(others.ranges_, others.count_)) {
      if (one.begin < other.end && other.begin < one.end) return true;
    }
  }
  return false;
}

void Spinning::forget_memory() {
  used_.clear();
  changed_.clear();
  changes_shared_memory_ = false;
}

void Spinning::note_change(Region place) {
  changed_.add(place);
  const Mapping* mapping = current.space->find(place.offset);
  changes_shared_memory_ |= mapping && mapping->shared;
}

bool Spinning::may_disturb(const Spinning& other, bool shares_space) const {
  return changes_shared_memory_ || (shares_space && changed_.overlap(other.used_));
}

[[gnu::noinline]] Duration unbooked_spin_time(const Thread& thread) {
  Host& host = this_host();
  Duration shares{};
  for (const Thread& other : host.core.runnable) {
    if (&other == &thread) return share_of(host.joint_wait, other);
    shares += share_of(host.joint_wait, other);
  }
  return &thread == current.thread ? -shares : Duration{};
}

void yield_in_spin() {
  Host& host = this_host();
  Thread& self = this_thread();
  note_proof(host, self);
  self.spinning.is_waiting = true;
  self.waited_at = kNever;
  if (host.core.runnable.empty()) {
    const OnlyWatchedAccesses only_watched;
    await_event(host);
  } else {
    await_event_together(host, self);
  }
  self.waited_at = now();
  charge_fruitless_call(Intent::kWaiting);
  yield_while_waiting();
  self.spinning.is_waiting = false;
  self.may_spin = true;
  self.long_turns = 0;
}

}  // namespace slowlight::runtime
