#include "base/side_by_side.hpp"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <ctime>
#include <vector>

namespace slowlight {
namespace {

constexpr int kBusyThreadsMax = 16;

thread_local double helpers_cpu_s = 0;

}  // namespace

size_t busy_threads() {
  cpu_set_t mask;
  if (sched_getaffinity(0, sizeof mask, &mask) < 0) return kBusyThreadsMax;
  return std::min(CPU_COUNT(&mask), kBusyThreadsMax);
}

void Aside::start(std::function<void()> work) {
  cpu_s_ = on_thread_or_later([work = std::move(work)] {
    const double before_s = thread_cpu_seconds();
    work();
    return thread_cpu_seconds() - before_s;
  });
}

void Aside::join() {
  if (cpu_s_.valid()) helpers_cpu_s += cpu_s_.get();
}

void side_by_side(size_t count, const std::function<void(size_t)>& work, size_t threads) {
  std::vector<std::exception_ptr> errors(count);
  std::atomic<size_t> next = 1;
  const auto take_turns_from = [&](size_t first) {
    for (size_t index = first; index < count; index = next++) {
      try {
        work(index);
      } catch (...) {
        errors[index] = std::current_exception();
        next = count;
      }
    }
  };
  std::vector<Aside> helpers;
  while (helpers.size() + 1 < std::min(threads, count) && next < count)
    helpers.emplace_back().start([&] { take_turns_from(next++); });
  take_turns_from(0);
  for (Aside& helper : helpers) helper.join();
  for (const std::exception_ptr& error : errors) {
    if (error) std::rethrow_exception(error);
  }
}

double thread_cpu_seconds() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return static_cast<double>(used.tv_sec) + static_cast<double>(used.tv_nsec) * 1e-9 + helpers_cpu_s;
}

}  // namespace slowlight
