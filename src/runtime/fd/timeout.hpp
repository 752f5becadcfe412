// The three ways in which calls take a timeout.
#pragma once

#include <cerrno>

#include "runtime/kernel.hpp"

namespace slowlight::runtime {

inline VirtualTime deadline_in_ms(int timeout_ms) {
  return timeout_ms < 0 ? kNever : deadline_after(std::chrono::milliseconds(timeout_ms));
}

// Null means never. Returns 0, -EFAULT or -EINVAL.
inline long read_deadline(GuestPtr<const timespec> guest, VirtualTime& deadline) {
  deadline = kNever;
  if (guest == nullptr) return 0;
  timespec timeout;
  if (!read_guest(timeout, guest)) return -EFAULT;
  if (!is_valid(timeout)) return -EINVAL;
  deadline = deadline_after(to_duration(timeout));
  return 0;
}

inline long read_deadline(GuestPtr<const timeval> guest, VirtualTime& deadline) {
  deadline = kNever;
  if (guest == nullptr) return 0;
  timeval timeout;
  if (!read_guest(timeout, guest)) return -EFAULT;
  if (timeout.tv_sec < 0 || timeout.tv_usec < 0) return -EINVAL;
  const time_t seconds = std::min<time_t>(timeout.tv_sec, INT32_MAX) + timeout.tv_usec / 1'000'000;
  deadline = deadline_after(to_duration({seconds, timeout.tv_usec % 1'000'000 * 1000}));
  return 0;
}

[[gnu::noinline]] inline bool write_time_left(GuestPtr<timespec> guest, VirtualTime deadline) {
  return write_guest(guest, to_timespec(std::max(own_time(deadline) - own_time(), Duration{})));
}

}  // namespace slowlight::runtime
