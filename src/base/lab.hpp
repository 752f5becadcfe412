// Laboratory only: switches, marks and counters.
#pragma once
#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
namespace lab {
inline long env(const char* name, long otherwise = 0) {
  const char* text = getenv(name);
  return text ? atol(text) : otherwise;
}
inline void line(const char* kind, const char* name, double value) {
  static const int fd = getenv("LAB_LOG") ? open(getenv("LAB_LOG"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644) : -1;
  if (fd >= 0) dprintf(fd, "%s %s %.6f\n", kind, name, value);
}
inline void mark(const char* name, const char* kind = "w") {
  line(kind, name, std::chrono::steady_clock::now().time_since_epoch().count() * 1e-9);
}
#define LAB_COUNTERS(X) X(trades) X(vain) X(vain_ns) X(help_ns) X(regroups) X(host_ns) X(switch_ns) X(stall_ns) X(runs) X(moves) X(tasks) X(job_ns) X(caller_ns) X(jobs) X(thefts)
struct Counters {
#define X(n) std::atomic<long> n;
  LAB_COUNTERS(X)
#undef X
  void dump() {
#define X(n) line("n", #n, n.exchange(0));
    LAB_COUNTERS(X)
#undef X
  }
};
inline Counters counts;
inline std::atomic<int> variant;
inline std::atomic<long> arrivals;
inline const long variants = env("VARIANTS"), shift = env("SHIFT");
inline bool is_watched;
inline void block(long bucket, double wall_s, double work) {
  char name[40];
  snprintf(name, sizeof name, "%ld,%d,%.6f", bucket, variant.load(), work);
  line("b", name, wall_s);
}
}  // namespace lab
