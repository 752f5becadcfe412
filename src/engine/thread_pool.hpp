// A set of threads that work through one job at a time. The caller is thread 0.
//
// A job hands out its tasks under one lock and wakes just the threads that it needs, so a job with little to
// do costs little however many threads there are. It ends when its work does, and waits for no idle thread:
// one that the kernel has put aside delays nothing but its own tasks.
//
// Threads are pinned, so the kernel cannot move a task whose core another program has taken, and it stands
// still for one time slice or many. Soon all the others wait for it. So the next thread that comes for work
// and finds a task overdue trades cores with it. See also trade_rule.hpp.
#pragma once

#include <atomic>
#include <chrono>
#include <exception>
#include <functional>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "base/spin_lock.hpp"
#include "engine/cores.hpp"
#include "engine/trade_rule.hpp"

namespace slowlight {

class ThreadPool {
 public:
  using Clock = std::chrono::steady_clock;

  // All but perform() and attract() are called under the lock.
  class Job {
   public:
    virtual ~Job() = default;
    virtual bool take(unsigned thread) = 0;  // false if there is no task for this thread now
    virtual void perform(unsigned thread) = 0;
    virtual void finish(unsigned thread) = 0;
    virtual bool has_tasks() const = 0;  // that nobody has taken

    // How long the task that the thread has just taken should last, if that is known.
    virtual std::optional<Clock::duration> expected(unsigned /*thread*/) const { return std::nullopt; }

    // For a task of many parts, which is overdue only if this is long past too.
    virtual Clock::time_point expected_end(unsigned /*thread*/) const { return {}; }

    // `helper` has no task, and is trading cores with `stalled`. It counts as late until it has moved.
    virtual void trade(unsigned /*helper*/, unsigned /*stalled*/) {}

    // Then, from `helper` on its old core: brings there whatever else the stalled task runs on.
    virtual void attract(unsigned /*helper*/) {}
  };

  ThreadPool(unsigned threads, bool pin);
  ~ThreadPool();

  // Between windows, waking a sleeper would delay every partition. So threads whose cores are their own now
  // spin this long for the next job, and let any other program go first. Zero for the usual time.
  void keep_awake(Clock::duration time);

  unsigned size() const { return threads_.size(); }
  bool has_own_cores() const { return cores_.are_own(); }

  // Returns when no task is left, or throws what one threw. No thread touches the job afterwards.
  // The caller first does `meanwhile`, if there is one, while the others begin.
  void run(Job& job, const std::function<void()>& meanwhile = {});

  void parallel_for(size_t count, const std::function<void(unsigned, size_t)>& body,
                    const std::function<void()>& meanwhile = {});

  // Spent on tasks by all threads together.
  Clock::duration busy_time() {
    const Held held = lock();
    return busy_time_;
  }

  // For Job::take(). A resting thread takes no task until it is woken.
  bool is_resting(unsigned thread) const { return dues_[thread] == kResting; }
  void wake(unsigned thread);
  Clock::time_point now() const { return now_; }

  // The same from Job::perform().
  void wake_from_task(unsigned thread, std::span<const unsigned> others);

  // The thread was woken a good while ago and has not come: its core is busy with something else. A thread
  // that leaves tasks to others looks again after that long, in case one of them is late.
  bool is_late(unsigned thread) const { return dues_[thread] < now_; }
  bool is_coming(unsigned thread) const { return now_ <= dues_[thread] && dues_[thread] < kWorking; }

  // The caller is pinned from its next run() on, and so is any thread that it starts. This undoes that.
  void unpin_caller();

 private:
  using Held = std::unique_lock<SpinLock>;

  static constexpr Clock::time_point kResting = Clock::time_point::max();
  static constexpr Clock::time_point kWorking = kResting - Clock::duration(1);

  class Wakeup {
   public:
    void send();
    void spin(Clock::time_point until) const;  // or until one is sent
    bool wait(Clock::time_point until);        // true if one was sent

   private:
    enum State : uint32_t { kQuiet, kSent, kAsleep };
    std::atomic<uint32_t> state_ = kQuiet;
  };

  struct alignas(64) Thread {
    Wakeup wakeup;
    alignas(64) std::vector<unsigned> to_wake;  // once this thread has let go of the lock
    std::thread owner;
    pthread_t handle{};
    unsigned timeouts = 0;  // since it was last woken or had a task
    bool is_helped = false;
    Clock::time_point spin_end;
    Clock::duration allowance{};  // for its task, before it is overdue; doubles with each trade
  };

  Held lock() { return Held(lock_); }
  void serve(unsigned thread);
  void work(unsigned thread, Held& held);
  void perform(unsigned thread, Held& held);
  void leave_to_others(const std::function<void()>& meanwhile, Held& held);
  bool help_overdue(unsigned thread, Held& held);
  void watch(unsigned thread, Clock::duration allowance);
  void wake_caller_if_finished();
  void go_to_core(unsigned thread, Held& held);
  void unlock_and_wake(unsigned thread, Held& held);
  bool is_finished() const { return performing_ == 0 && (error_ || !job_->has_tasks()); }
  void rest(unsigned thread, Held& held);
  void stop();

  Cores cores_;
  bool caller_pinned_ = false;
  std::vector<Thread> threads_;

  alignas(64) SpinLock lock_;                        // guards the rest
  alignas(64) std::vector<Clock::time_point> dues_;  // by thread: when one that was woken should have come
  std::vector<Clock::time_point> deadlines_;         // by thread: when it is overdue
  std::vector<int> core_of_;                         // by thread; empty if none is pinned
  Clock::time_point now_;                            // as of the last call of Job::take()
  Clock::duration busy_time_{};
  Clock::duration spin_time_{};
  TradeRule trades_;
  Clock::time_point lab_from_;
  Job* job_ = nullptr;
  unsigned performing_ = 0;
  std::vector<unsigned> woken_;  // whose wakeups are not yet sent
  std::exception_ptr error_;
  bool stopping_ = false;
};

}  // namespace slowlight
