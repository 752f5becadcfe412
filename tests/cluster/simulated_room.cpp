#include "cluster/simulated_room.hpp"

#include <ucontext.h>

#include <array>
#include <utility>

// Null without AddressSanitizer, which must be told of each change of stack.
// NOLINTBEGIN
extern "C" [[gnu::weak]] void __sanitizer_start_switch_fiber(void**, const void*, size_t);
extern "C" [[gnu::weak]] void __sanitizer_finish_switch_fiber(void*, const void**, size_t*);
// NOLINTEND

namespace slowlight {

class SimulatedRoom::Job {
 public:
  explicit Job(std::function<void()> work) : work_(std::move(work)) {
    getcontext(&inside_);
    inside_.uc_stack = {.ss_sp = stack_->data(), .ss_size = stack_->size()};
    makecontext(&inside_, &Job::begin, 0);
    inside_.uc_stack = {};  // or the sanitizer would clear its marks at each change
  }

  void resume() {
    resumed_ = this;
    change(outside_, inside_);
  }
  void suspend() { change(inside_, outside_); }

  bool has_ended = false;
  std::exception_ptr error;

 private:
  using Stack = std::array<char, 1 << 20>;

  static void begin() {
    Job& job = *resumed_;
    job.on_changed(nullptr);
    try {
      job.work_();
    } catch (...) {
      job.error = std::current_exception();
    }
    job.has_ended = true;
    job.suspend();
  }

  void change(ucontext_t& from, const ucontext_t& to) {
    void* saved = nullptr;
    if (__sanitizer_start_switch_fiber != nullptr)
      __sanitizer_start_switch_fiber(has_ended ? nullptr : &saved, other_stack_, other_bytes_);
    swapcontext(&from, &to);
    on_changed(saved);
  }

  void on_changed(void* saved) {
    if (__sanitizer_finish_switch_fiber != nullptr)
      __sanitizer_finish_switch_fiber(saved, &other_stack_, &other_bytes_);
  }

  static inline Job* resumed_ = nullptr;
  std::function<void()> work_;
  std::unique_ptr<Stack> stack_ = std::make_unique_for_overwrite<Stack>();
  const void* other_stack_ = stack_->data();
  size_t other_bytes_ = stack_->size();
  ucontext_t inside_{};
  ucontext_t outside_{};
};

SimulatedRoom::SimulatedRoom(SimulatedDisk& disk) : disk_(disk) {
  disk.await_room = [this] {
    if (!may_wait_ || running_ == nullptr || RoomWait::Optional::is_on()) return false;
    ++refusals_;
    running_->suspend();
    successes_ += may_wait_ && !disk_.is_full;
    return may_wait_;
  };
}

bool SimulatedRoom::advance(size_t queue, const std::function<void()>& work) {
  if (!jobs_.contains(queue) && !disk_.is_full && !disk_.on_append) return work(), true;
  if (!jobs_.contains(queue)) jobs_[queue] = std::make_shared<Job>(work);
  const std::shared_ptr<Job> job = jobs_[queue];
  running_ = job.get();
  job->resume();
  running_ = nullptr;
  if (!job->has_ended) return false;
  jobs_.erase(queue);
  if (job->error) std::rethrow_exception(job->error);
  return true;
}

void SimulatedRoom::abandon() {
  may_wait_ = false;
  for (const auto& [queue, job] : std::exchange(jobs_, {})) {
    disk_.stop_after(0);
    job->resume();
  }
  disk_.await_room = nullptr;
}

}  // namespace slowlight
