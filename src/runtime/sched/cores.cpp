#include "runtime/sched/cores.hpp"

#include <linux/rseq.h>

#include <algorithm>
#include <bit>
#include <memory>

namespace slowlight::runtime {
namespace {

constexpr int64_t kInterruptsWeight = 1;  // only breaks ties, even among the nicest threads

bool is_due_before(const Thread& first, const Thread& second) {
  if (first.due != second.due) return first.due < second.due;
  const uint64_t key = first.due.time_since_epoch().count();
  return draw_for(first, key) < draw_for(second, key);
}

// Puts it behind `last`, or as much further ahead as it belongs.
void insert_in_order(Thread& thread, Thread* last) {
  auto& queue = this_core().runnable;
  while (last && is_due_before(thread, *last)) last = queue.before(*last);
  Thread* next = last ? queue.after(*last) : queue.front();
  next ? queue.insert_before(*next, thread) : queue.push_back(thread);
}

void restore_order() {
  auto& queue = this_core().runnable;
  for (Thread& thread : queue) {
    Thread* last = queue.before(thread);
    queue.remove(thread);
    insert_in_order(thread, last);
  }
}

bool is_on_a_core(const Thread& thread) { return static_cast<const ListNode<CoreTag>&>(thread).linked(); }

}  // namespace

Cores::Cores(uint32_t count) : cores_(static_cast<One*>(arena().allocate(count * sizeof(One))), count) {
  std::ranges::uninitialized_value_construct(cores_);
}

void Cores::enqueue(Thread& thread, VirtualTime due) {
  this_core().runnable.remove(thread);
  thread.due = due;
  insert_in_order(thread, this_core().runnable.back());
}

int64_t Cores::weight_of(const One& core) const {
  return core.weight + (has_interrupts_ && &core == &cores_.back() ? kInterruptsWeight : 0);
}

// It stays where it was, if that is as good as any.
uint32_t Cores::best_for(const Thread& thread) const {
  const uint64_t allowed = affinity_of(thread);
  uint32_t best = allowed >> thread.core & 1 ? thread.core : std::countr_zero(allowed);
  for (uint32_t core = 0; core < cores_.size() && weight_of(cores_[best]) != 0; ++core) {
    if (allowed >> core & 1 && weight_of(cores_[core]) < weight_of(cores_[best])) best = core;
  }
  return best;
}

VirtualTime Cores::free_from(const One& core) const {
  return &core == &cores_.back() ? std::max(present(), interrupted_until_) : present();
}

void Cores::interrupt(Duration cost) {
  book(cores_.back());
  interrupted_until_ = free_from(cores_.back()) + cost;
  for (Thread& thread : cores_.back().threads) thread.due += cost;
  restore_order();
}

Duration Cores::unbooked_busy_time(const One& core) const {
  if (core.load != 0) return present() - core.since;
  return &core == &cores_.back() ? std::clamp(interrupted_until_, core.since, present()) - core.since
                                 : Duration{};
}

void Cores::book(One& core) {
  core.busy += unbooked_busy_time(core);
  const Duration passed = present() - std::exchange(core.since, present());
  for (Thread& thread : core.threads) thread.cpu_time += share_of(thread, passed);
}

void Cores::thaw() {
  const Duration pause = now() - std::exchange(frozen_at_, kNever);
  interrupted_until_ += pause;
  for (One& core : cores_) {
    core.since += pause;
    for (Thread& thread : core.threads) thread.due += pause;
  }
  restore_order();
}

void Cores::cancel_work() {
  book(cores_.back());
  interrupted_until_ = std::min(interrupted_until_, present());
  for (Thread& thread : this_core().runnable) thread.due = present();
  restore_order();
}

void Cores::change_load(One& core, const Thread& changed, int change) {
  book(core);
  const VirtualTime from = free_from(core);
  const int64_t weight = core.weight + change * weight_of_niceness(changed.nice);
  bool has_moved_any = false;
  for (Thread& thread : core.threads) {
    if (thread.due <= from) continue;
    thread.due = from + weighed(share_of(thread, thread.due - from), weight, weight_of_niceness(thread.nice));
    has_moved_any = true;
  }
  core.load += change;
  core.weight = weight;
  if (has_moved_any) restore_order();
  this_host().spin.is_calm = false;
}

void Cores::join(Thread& thread, uint32_t core) {
  change_load(cores_[core], thread, 1);
  for (Thread& other : cores_[core].threads) disturb_sequence(other);
  if (!cores_[core].threads.empty()) disturb_sequence(thread);
  cores_[core].threads.push_back(thread);
  if (std::exchange(thread.core, core) != core) thread.has_moved = thread.attention = true;
}

void Cores::leave(Thread& thread) {
  change_load(cores_[thread.core], thread, -1);
  List<Thread, CoreTag>::remove(thread);
}

bool Cores::move_one() {
  const int64_t least = std::ranges::min_element(cores_, {}, &One::weight)->weight;
  for (const One& core : cores_) {
    if (weight_of(core) - (this_host().has_niceness ? kLeastWeight : kUsualWeight) <= least) continue;
    for (Thread& thread : core.threads) {
      if (weight_of(core) - weight_of_niceness(thread.nice) <= weight_of(cores_[best_for(thread)])) continue;
      move(thread, thread.nice);
      return true;
    }
  }
  return false;
}

void Cores::move(Thread& thread, int8_t nice) {
  const Duration left = share_of(thread, std::max(thread.due - free_from(cores_[thread.core]), Duration{}));
  leave(thread);
  thread.nice = nice;
  join(thread, best_for(thread));
  if (List<Thread, RunQueueTag>::is_linked(thread))
    enqueue(thread, free_from(cores_[thread.core]) + stretch(thread, left));
}

void Cores::even_out() {
  while ((running_ > 1 || has_interrupts_) && move_one()) {
  }
}

[[gnu::noinline]] void Cores::admit(Thread& thread) {
  this_host().load.sample(now(), running_++);
  this_core().begin_turn();
  ++admissions_;
  join(thread, best_for(thread));
  enqueue(thread, free_from(cores_[thread.core]));
  even_out();
}

[[gnu::noinline]] void Cores::release(Thread& thread) {
  this_host().load.sample(now(), running_--);
  leave(thread);
  even_out();
}

void Cores::confine(Thread& thread) {
  if (is_on_a_core(thread)) move(thread, thread.nice);
  even_out();
}

void Cores::renice(Thread& thread, int8_t nice) {
  if (nice == thread.nice) return;
  is_on_a_core(thread) ? move(thread, nice) : void(thread.nice = nice);
  even_out();
}

Duration Cores::busy_time(uint32_t core) const {
  return cores_[core].busy + unbooked_busy_time(cores_[core]);
}

[[gnu::noinline]] Duration unbooked_cpu_time(const Thread& thread) {
  const Cores& cores = *this_host().cores;
  return is_on_a_core(thread) ? cores.share_of(thread, cores.present() - cores.cores_[thread.core].since)
                              : Duration{};
}

void publish_core(Thread& thread) {
  if (!thread.restartable_sequence) return;
  const uint32_t start_and_cpu[] = {thread.core, thread.core};
  const GuestPtr<uint32_t> area(thread.restartable_sequence.address() - offsetof(struct rseq, rseq_cs));
  static_cast<void>(write_guest(area, start_and_cpu));
}

}  // namespace slowlight::runtime
