// The clocks that guests can name. All follow the host's one clock; a CPU-time clock counts the virtual time
// that its thread or process has spent in calls and in polling.
#pragma once

#include <sys/time.h>

#include <algorithm>
#include <optional>

#include "runtime/kernel.hpp"

namespace slowlight::runtime {

struct Process;

inline constexpr int kClockTicksPerSecond = 100;  // for times() and /proc
inline constexpr Duration kClockTick = Duration{1s} / kClockTicksPerSecond;

enum class ClockKind { kInvalid, kMonotonic, kRealtime, kCpuTime };

ClockKind kind_of_clock(clockid_t clock);

long sys_clock_gettime(clockid_t clock, GuestPtr<timespec> guest_time);

// For times that a guest sets and may read back. They can lie centuries ahead, or before the run began.
// Also for the CPU time of several cores.
using LongDuration = std::chrono::duration<__int128, std::pico>;

constexpr LongDuration to_long_duration(const timespec& time) {
  return LongDuration{std::chrono::seconds(time.tv_sec)} + std::chrono::nanoseconds(time.tv_nsec);
}

constexpr LongDuration to_long_duration(const timeval& time) {
  return LongDuration{std::chrono::seconds(time.tv_sec)} + std::chrono::microseconds(time.tv_usec);
}

// `duration` is not negative.
constexpr timespec long_timespec(LongDuration duration) {
  if (duration < kNever.time_since_epoch()) return to_timespec(Duration{duration});  // spares a wide division
  return {static_cast<time_t>(duration / 1s), static_cast<long>(duration % 1s / 1ns)};
}

// When the host's clock has moved so far; but neither before time zero, nor after kNever.
inline VirtualTime bounded_time(LongDuration since_zero) {
  const Duration elapsed{std::clamp<LongDuration>(since_zero, 0s, kNever.time_since_epoch())};
  return std::min(current.host->clock.time_after(elapsed), kNever);
}

// How far `shown` lies after what the clock showed at time zero.
LongDuration since_time_zero(clockid_t clock, const timespec& shown);

// Empty if the clock's thread or process is gone.
std::optional<LongDuration> read_cpu_clock(clockid_t clock);

// The thread of `process` that advances this pinned clock: one of those that use the CPU, drawn by their
// shares, or else the one that used most of late. Null if it is no CPU-time clock of that process.
Thread* user_of_clock(clockid_t clock, Process& process);

// Whether a thread of `process` that advances this pinned CPU-time clock is awake.
bool is_advancing(clockid_t clock, const Process& process);

// The same clock, by a name that does not depend on who asks.
clockid_t pinned_clock(clockid_t clock);

}  // namespace slowlight::runtime
