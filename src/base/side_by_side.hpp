// Shares a loop among threads that last as long as it does.
#pragma once

#include <cstddef>
#include <functional>
#include <future>
#include <memory>

namespace slowlight {

// For work that keeps a core busy: one for each core that this thread may use, up to a number beyond which
// the serial parts dominate.
size_t busy_threads();

// Calls `work` once with each index below `count`, on up to `threads` threads. This one takes index 0, and
// all if the system allows no more threads. After an exception no higher index begins, and once all have
// ended, that of the lowest index is thrown: the same that a plain loop would throw.
void side_by_side(size_t count, const std::function<void(size_t)>& work, size_t threads = busy_threads());

// Runs `work` on another thread or, if the system allows no more, when its result is asked for. For that,
// std::async by itself would call what is left of `work` after a move, which has lost all that it owned.
template <class Work>
auto on_thread_or_later(Work work) {
  const auto call = [kept = std::make_shared<Work>(std::move(work))] { return (*kept)(); };
  return std::async(std::launch::async | std::launch::deferred, call);
}

// One piece of work at a time on another thread, or else within join(). Its destructor waits for that thread.
class Aside {
 public:
  void start(std::function<void()> work);

  // Throws what the work threw. Without any, it does nothing.
  void join();

 private:
  std::future<double> cpu_s_;
};

// Processor time of this thread, and of all that have worked side by side with it.
double thread_cpu_seconds();

}  // namespace slowlight
