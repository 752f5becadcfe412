#include "engine/thread_pool.hpp"

#include <immintrin.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "base/system.hpp"

namespace slowlight {
namespace {

using namespace std::chrono_literals;

// About as long as sleeping and waking would take.
constexpr std::chrono::nanoseconds kSpinTime = 100us;

// Longer than a step of a small experiment, whose threads would otherwise fall asleep in each.
constexpr std::chrono::nanoseconds kStepSpinTime = 1ms;

// Twice what waking takes on an idle core of a virtual machine, and a small part of the kernel's time slice.
constexpr std::chrono::nanoseconds kPatience = 150us;

// A task is overdue this long after it should have ended, with a part of its own length for its spread.
constexpr std::chrono::nanoseconds kGrace = 300us;
constexpr int kSpreadParts = 2;

// One thread looks in this often, even if nobody wakes it: a job may use fewer threads than it comes to need.
constexpr unsigned kLookout = 1;
constexpr std::chrono::nanoseconds kLookoutPeriod = 10ms;

// Beyond this many doublings, a wait is as good as endless.
constexpr unsigned kTimeoutsMax = 20;

std::exception_ptr thrown_by(const auto& work) try {
  work();
  return nullptr;
} catch (...) {
  return std::current_exception();
}

class Loop final : public ThreadPool::Job {
 public:
  Loop(ThreadPool& pool, size_t count, const std::function<void(unsigned, size_t)>& body)
      : pool_(pool), count_(count), body_(body), taken_(pool.size()) {}

  bool take(unsigned thread) override {
    if (next_ == count_) return false;
    for (unsigned other = 1; next_ == 0 && other < std::min<size_t>(count_, pool_.size()); ++other) {
      pool_.wake(other);
    }
    const size_t share = (count_ - next_) / (2 * pool_.size()) + 1;
    taken_[thread] = {next_, next_ + share};
    next_ += share;
    return true;
  }
  void perform(unsigned thread) override {
    for (size_t i = taken_[thread].first; i < taken_[thread].second; ++i) body_(thread, i);
  }
  void finish(unsigned /*thread*/) override {}
  bool has_tasks() const override { return next_ < count_; }

 private:
  ThreadPool& pool_;
  size_t count_;
  const std::function<void(unsigned, size_t)>& body_;
  size_t next_ = 0;
  std::vector<std::pair<size_t, size_t>> taken_;  // by thread
};

}  // namespace

void ThreadPool::Wakeup::send() {
  if (state_.exchange(kSent) == kAsleep) syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, 1);
}

bool ThreadPool::Wakeup::wait(Clock::time_point until) {
  const Clock::duration limit = until - Clock::now();
  uint32_t quiet = kQuiet;
  if (limit > 0s && state_.compare_exchange_strong(quiet, kAsleep)) {
    const timespec time{.tv_sec = limit / 1s, .tv_nsec = (limit % 1s) / 1ns};
    syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, kAsleep, until == kResting ? nullptr : &time);
  }
  return state_.exchange(kQuiet) == kSent;
}

void ThreadPool::Wakeup::spin(Clock::time_point until) const {
  for (auto yield_at = Clock::now() + kSpinTime; state_.load(std::memory_order_relaxed) != kSent;
       _mm_pause()) {
    const auto now = Clock::now();
    if (now >= until) return;
    if (now < yield_at) continue;
    sched_yield();
    yield_at = now + kSpinTime / 4;
  }
}

ThreadPool::ThreadPool(unsigned threads, bool pin)
    : cores_(pin ? threads : 0),
      threads_(threads),
      dues_(threads, kResting),
      deadlines_(threads, kResting),
      core_of_(cores_.chosen()),
      trades_(threads) {
  keep_awake({});
  try {
    for (unsigned thread = 1; thread < threads; ++thread) {
      threads_[thread].owner = std::thread(&ThreadPool::serve, this, thread);
    }
  } catch (const std::system_error& error) {
    stop();
    throw Error("cannot start {} threads: {}.\nLower --threads, or raise `ulimit -u`.", threads,
                error.what());
  }
}

ThreadPool::~ThreadPool() {
  stop();
  unpin_caller();
}

void ThreadPool::stop() {
  {
    const auto held = lock();
    stopping_ = true;
  }
  for (Thread& state : threads_) state.wakeup.send();
  for (Thread& state : threads_) {
    if (state.owner.joinable()) state.owner.join();
  }
}

void ThreadPool::keep_awake(Clock::duration time) {
  const Held held = lock();
  spin_time_ = cores_.are_own() ? std::max(time, kStepSpinTime) : kSpinTime;
}

void ThreadPool::unpin_caller() {
  if (std::exchange(caller_pinned_, false)) cores_.unpin();
}

void ThreadPool::wake(unsigned thread) {
  if (!is_resting(thread)) return;
  dues_[thread] = now_ + kPatience;
  woken_.push_back(thread);
}

void ThreadPool::wake_from_task(unsigned thread, std::span<const unsigned> others) {
  auto held = lock();
  now_ = Clock::now();
  for (const unsigned other : others) wake(other);
  unlock_and_wake(thread, held);
}

void ThreadPool::unlock_and_wake(unsigned thread, Held& held) {
  std::vector<unsigned>& to_wake = threads_[thread].to_wake;
  if (!woken_.empty()) to_wake.swap(woken_);
  held.unlock();
  for (const unsigned other : to_wake) threads_[other].wakeup.send();
  to_wake.clear();
}

void ThreadPool::work(unsigned thread, Held& held) {
  for (std::optional<Clock::time_point> task_start;;) {
    go_to_core(thread, held);
    dues_[thread] = kWorking;
    deadlines_[thread] = kResting;
    now_ = Clock::now();
    busy_time_ += now_ - std::exchange(task_start, std::nullopt).value_or(now_);
    if (job_ == nullptr || error_) break;
    if (help_overdue(thread, held)) continue;
    if (!job_->take(thread)) break;
    task_start = now_;
    perform(thread, held);
  }
  dues_[thread] = kResting;
}

void ThreadPool::perform(unsigned thread, Held& held) {
  Job& job = *job_;
  ++performing_;
  threads_[thread].timeouts = 0;
  if (const auto expected = job.expected(thread))
    watch(thread, kGrace + *expected + *expected / kSpreadParts);
  unlock_and_wake(thread, held);
  const std::exception_ptr error = thrown_by([&] { job.perform(thread); });
  held = lock();
  deadlines_[thread] = kResting;
  --performing_;
  if (!error_) error_ = error;
  if (!error_) job.finish(thread);
}

void ThreadPool::watch(unsigned thread, Clock::duration allowance) {
  if (core_of_.empty()) return;
  threads_[thread].allowance = allowance;
  deadlines_[thread] = now_ + allowance;
}

// The helper counts as performing until the other has moved, so that the job and its tasks outlast that.
bool ThreadPool::help_overdue(unsigned thread, Held& held) {
  if (!trades_.allows(now_)) return false;
  Job& job = *job_;
  const auto is_overdue = [&](unsigned other) {
    if (deadlines_[other] > now_ || threads_[other].is_helped) return false;
    const Clock::time_point deadline = job.expected_end(other) + kGrace;
    if (deadline <= now_) return true;
    threads_[other].allowance = kGrace;
    deadlines_[other] = deadline;
    return false;
  };
  unsigned stalled = 0;
  while (stalled < size() && !is_overdue(stalled)) ++stalled;
  if (stalled == size()) return false;
  watch(stalled, 2 * threads_[stalled].allowance);
  std::swap(core_of_[thread], core_of_[stalled]);
  const int core = core_of_[stalled];
  dues_[thread] = Clock::time_point::min();
  threads_[stalled].is_helped = true;
  job.trade(thread, stalled);
  const Clock::time_point began = now_;
  ++performing_;
  unlock_and_wake(thread, held);
  const uint64_t slept = thread_switches().slept;
  Cores::pin(threads_[stalled].handle, core);
  job.attract(stalled);
  const bool was_running = thread_switches().slept != slept;  // the kernel moves any other without a wait
  held = lock();
  threads_[stalled].is_helped = false;
  if (was_running) trades_.on_trade_in_vain(began, Clock::now());
  --performing_;
  return true;
}

// After a trade. Two trades at once may also leave a thread on the wrong core, until it comes here. A thread
// may be long in getting its core, so none goes there while the caller still has to be told of the end.
void ThreadPool::go_to_core(unsigned thread, Held& held) {
  if (core_of_.empty() || sched_getcpu() == core_of_[thread]) return;
  const int core = core_of_[thread];
  wake_caller_if_finished();
  unlock_and_wake(thread, held);
  Cores::pin(pthread_self(), core);
  held = lock();
}

void ThreadPool::wake_caller_if_finished() {
  if (job_ == nullptr || !is_finished() || dues_[0] == kWorking) return;
  wake(0);
  if (deadlines_[0] == kResting) watch(0, kGrace);
}

// While a job lasts, a thread looks now and then for others that are late or overdue, but ever more rarely.
void ThreadPool::rest(unsigned thread, Held& held) {
  Thread& state = threads_[thread];
  std::optional<Clock::duration> limit;
  if (job_ != nullptr && !core_of_.empty()) limit = kGrace * (1 << std::min(state.timeouts, kTimeoutsMax));
  if (job_ != nullptr && job_->has_tasks() && std::ranges::min(dues_) < kWorking) limit = kPatience;
  if (thread == kLookout) limit = std::min(limit.value_or(kLookoutPeriod), kLookoutPeriod);
  const Clock::time_point until = limit ? now_ + kSpinTime + *limit : kResting;
  if (state.timeouts == 0) state.spin_end = now_ + spin_time_;
  unlock_and_wake(thread, held);
  state.wakeup.spin(std::min(state.spin_end, until));
  state.timeouts = state.wakeup.wait(until) ? 0 : state.timeouts + 1;
  held = lock();
}

void ThreadPool::serve(unsigned thread) {
  threads_[thread].handle = pthread_self();
  if (!core_of_.empty()) Cores::pin(pthread_self(), core_of_[thread]);  // no other thread changes it yet
  for (auto held = lock(); !stopping_; rest(thread, held)) {
    work(thread, held);
    wake_caller_if_finished();
  }
}

void ThreadPool::leave_to_others(const std::function<void()>& meanwhile, Held& held) {
  now_ = Clock::now();
  dues_[0] = kWorking;
  if (size() > 1) wake(1);
  unlock_and_wake(0, held);
  const std::exception_ptr error = thrown_by(meanwhile);
  held = lock();
  if (!error_) error_ = error;
}

void ThreadPool::run(Job& job, const std::function<void()>& meanwhile) {
  if (!core_of_.empty() && !std::exchange(caller_pinned_, true)) Cores::pin(pthread_self(), core_of_[0]);
  auto held = lock();
  threads_[0].handle = pthread_self();
  job_ = &job;
  if (meanwhile) leave_to_others(meanwhile, held);
  for (work(0, held); !is_finished(); work(0, held)) rest(0, held);
  job_ = nullptr;
  const std::exception_ptr error = std::exchange(error_, nullptr);
  unlock_and_wake(0, held);
  if (error) std::rethrow_exception(error);
}

void ThreadPool::parallel_for(size_t count, const std::function<void(unsigned, size_t)>& body,
                              const std::function<void()>& meanwhile) {
  Loop loop(*this, count, body);
  run(loop, meanwhile);
}

}  // namespace slowlight
