// poll and select. select is translated into a list of pollfds.
#include <sys/select.h>

#include <algorithm>
#include <array>

#include "runtime/fd/call_array.hpp"
#include "runtime/fd/descriptors.hpp"
#include "runtime/fd/timeout.hpp"
#include "runtime/time/clocks.hpp"

namespace slowlight::runtime {
namespace {

// `always` are the events that are reported unasked.
long scan(std::span<pollfd> entries, uint32_t always) {
  const Descriptors& table = descriptors();
  long count = 0;
  for (pollfd& entry : entries) {
    File* file = table.find(entry.fd);
    const uint32_t wanted = static_cast<uint16_t>(entry.events) | always;
    entry.revents = entry.fd < 0                                ? 0
                    : file == nullptr || (file->flags & O_PATH) ? POLLNVAL
                                                                : file->ready() & wanted;
    count += entry.revents != 0;
  }
  return count;
}

// Returns how many entries are ready, or -EINTR.
long wait_for(std::span<pollfd> entries, uint32_t always, VirtualTime deadline) {
  for (;;) {
    const long count = scan(entries, always);
    if (count != 0 || now() >= deadline) return count;
    CallArray<ThreadWaiter> waiters(entries.size());
    for (const pollfd& entry : entries) {
      File* file = descriptors().find(entry.fd);
      if (file != nullptr) file->waiters.add(waiters.emplace(interest_in(entry.events)));
    }
    if (block_thread(deadline) != Wake::kSignal) continue;
    const long late = scan(entries, always);
    return late != 0 ? late : -EINTR;
  }
}

long poll_entries(GuestPtr<pollfd> guest, uint32_t count, VirtualTime deadline) {
  if (count > descriptors().limit) return -EINVAL;
  const auto given = guest_readable(guest, count * sizeof(pollfd));
  if (!given) return -EFAULT;
  CallArray<pollfd> entries(count);
  for (const pollfd& entry : std::span(given.data, count)) entries.emplace(entry);
  const long result = wait_for(entries.items(), POLLERR | POLLHUP, deadline);
  const auto answers = guest_writable(guest, count * sizeof(pollfd));
  if (!answers) return -EFAULT;
  for (uint32_t i = 0; i < count; ++i) answers.data[i].revents = entries.items()[i].revents;
  return result;
}

// A single entry is a case of its own, in which the compiler drops every loop.
[[gnu::hot, gnu::flatten, gnu::noinline]] long poll_until(GuestPtr<pollfd> guest, uint32_t count,
                                                          VirtualTime deadline) {
  if (count == 1) [[likely]]
    return poll_entries(guest, 1, deadline);
  return poll_entries(guest, count, deadline);
}

// What makes a descriptor ready in the read, write and exception sets.
constexpr short kSetEvents[] = {POLLIN | POLLHUP | POLLERR, POLLOUT | POLLERR, POLLPRI};

using Sets = std::array<uint64_t*, 3>;

// Calls visit(fd, set) for each bit that is set.
void for_each_bit(const Sets& sets, uint32_t limit, const auto& visit) {
  for (size_t set = 0; set < sets.size(); ++set) {
    for (uint32_t base = 0; sets[set] != nullptr && base < limit; base += 64) {
      for (uint64_t bits = sets[set][base / 64]; bits != 0; bits &= bits - 1) {
        const uint32_t fd = base + __builtin_ctzll(bits);
        if (fd < limit) visit(static_cast<int>(fd), set);
      }
    }
  }
}

long select_until(int count, const std::array<GuestPtr<uint64_t>, 3>& guest_sets, VirtualTime deadline) {
  if (count < 0) return -EINVAL;
  const uint32_t limit = std::min<uint32_t>(count, std::max(descriptors().capacity(), 64U));
  const size_t set_bytes = (limit + 63) / 64 * sizeof(uint64_t);
  Sets sets{};
  const auto check_sets = [&] {
    for (size_t set = 0; set < sets.size(); ++set) {
      const auto words = guest_writable(guest_sets[set], guest_sets[set] ? set_bytes : 0);
      if (!words) return false;
      sets[set] = words.data;
    }
    return true;
  };
  if (!check_sets()) return -EFAULT;

  size_t bits = 0;
  bool all_open = true;
  for_each_bit(sets, limit, [&](int fd, size_t) {
    ++bits;
    all_open &= descriptors().find(fd) != nullptr;
  });
  if (!all_open) return -EBADF;
  CallArray<pollfd> entries(bits);
  for_each_bit(sets, limit, [&](int fd, size_t set) { entries.emplace(fd, kSetEvents[set], short{0}); });

  const long result = wait_for(entries.items(), 0, deadline);
  if (result < 0) return result;
  if (!check_sets()) return -EFAULT;
  for (size_t set = 0; set < sets.size(); ++set) {
    if (sets[set] == nullptr) continue;
    __builtin_memset(sets[set], 0, set_bytes);
    for (const pollfd& entry : entries.items()) {
      if (entry.events == kSetEvents[set] && entry.revents != 0)
        sets[set][entry.fd / 64] |= 1UL << entry.fd % 64;
    }
  }
  return result;
}

// These calls tell the guest how much of its timeout is left, and ignore a failure to. That comes from the
// timeout itself, since a deadline reaches no further than kNever.
template <class Time>
long count_down(GuestPtr<Time> timeout, auto wait) {
  Time given{};
  if (timeout != nullptr && !read_guest(given, timeout)) return -EFAULT;
  const Duration start = own_time();
  const long result = wait();
  if (timeout == nullptr) return result;
  const timespec left =
      long_timespec(std::max<LongDuration>(to_long_duration(given) - (own_time() - start), 0s));
  if constexpr (std::is_same_v<Time, timeval>) {
    (void)write_guest(timeout, to_timeval(left));
  } else {
    (void)write_guest(timeout, left);
  }
  return result;
}

long sys_poll(GuestPtr<pollfd> entries, uint32_t count, int timeout_ms) {
  return poll_until(entries, count, deadline_in_ms(timeout_ms));
}

[[gnu::hot, gnu::flatten]] long sys_ppoll(GuestPtr<pollfd> entries, uint32_t count,
                                          GuestPtr<timespec> timeout, GuestPtr<const void> mask,
                                          size_t mask_bytes) {
  VirtualTime deadline;
  if (const long error = read_deadline(timeout, deadline)) return error;
  if (const long error = use_signal_mask_during_call(mask, mask_bytes)) return error;
  return count_down(timeout, [&] { return poll_until(entries, count, deadline); });
}

long sys_select(int count, GuestPtr<uint64_t> reads, GuestPtr<uint64_t> writes, GuestPtr<uint64_t> exceptions,
                GuestPtr<timeval> timeout) {
  VirtualTime deadline;
  if (const long error = read_deadline(timeout, deadline)) return error;
  return count_down(timeout, [&] { return select_until(count, {reads, writes, exceptions}, deadline); });
}

long sys_pselect6(int count, GuestPtr<uint64_t> reads, GuestPtr<uint64_t> writes,
                  GuestPtr<uint64_t> exceptions, GuestPtr<timespec> timeout,
                  GuestPtr<const void> mask_pointer) {
  struct {
    GuestPtr<const void> mask;
    size_t bytes;
  } mask{};
  if (mask_pointer != nullptr && !read_guest(mask, mask_pointer)) return -EFAULT;
  VirtualTime deadline;
  if (const long error = read_deadline(timeout, deadline)) return error;
  if (const long error = use_signal_mask_during_call(mask.mask, mask.bytes)) return error;
  return count_down(timeout, [&] { return select_until(count, {reads, writes, exceptions}, deadline); });
}

}  // namespace

POLLING_SYSCALL(poll, sys_poll);
POLLING_SYSCALL(ppoll, sys_ppoll);
POLLING_SYSCALL(select, sys_select);
POLLING_SYSCALL(pselect6, sys_pselect6);

}  // namespace slowlight::runtime
