#include "runtime/process/futex.hpp"

#include <linux/futex.h>

#include <cerrno>

#include "runtime/memory/real_memory.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {
namespace {

FutexKey key_of(GuestPtr<const void> word, int operation) {
  const AddressSpace* space = this_process().space;
  const uint64_t address = word.address();
  const Mapping* mapping = operation & FUTEX_PRIVATE_FLAG ? nullptr : space->find(address);
  const bool is_shared = mapping && mapping->shared && may_read(word, 1);  // which fills a hole
  const char* page = is_shared ? backing_at(*mapping, address).memory : nullptr;
  if (!page) return {space, address, (operation & FUTEX_PRIVATE_FLAG) != 0};
  return {nullptr, reinterpret_cast<uint64_t>(page) + address % kPageBytes};
}

List<FutexWaiter>& bucket_of(const FutexKey& key) {
  return this_host().futex_waiters[(key.address * kGoldenRatio >> 32) % Host::kFutexBuckets];
}

void wake_waiter(FutexWaiter& waiter) {
  waiter.unlink();
  wake(*waiter.thread, Wake::kReady);
}

int wake_waiters(const FutexKey& key, int count, uint32_t bits = FUTEX_BITSET_MATCH_ANY) {
  int woken = 0;
  for (FutexWaiter& waiter : bucket_of(key)) {
    if (waiter.key != key || !(waiter.bits & bits)) continue;
    wake_waiter(waiter);
    if (++woken >= count) break;
  }
  return woken;
}

FutexWaiter* first_waiter(const FutexKey& key) {
  for (FutexWaiter& waiter : bucket_of(key)) {
    if (waiter.key == key) return &waiter;
  }
  return nullptr;
}

long sleep_on(const FutexKey& key, uint32_t bits, VirtualTime deadline) {
  FutexWaiter waiter;
  waiter.key = key;
  waiter.bits = bits;
  waiter.thread = current.thread;
  bucket_of(key).push_back(waiter);
  Wake woken = Wake::kReady;
  while (woken == Wake::kReady && waiter.linked()) woken = block_thread(deadline);
  if (!waiter.linked()) return 0;
  return woken == Wake::kTimeout ? -ETIMEDOUT : deadline == kNever ? kRestartable : -EINTR;
}

long compare(GuestPtr<const uint32_t> word, uint32_t expected) {
  uint32_t value;
  if (!read_guest(value, word)) return -EFAULT;
  return value == expected ? 0 : -EAGAIN;
}

long requeue(const FutexKey& from, const FutexKey& to, int wake_count, int move_count) {
  if (wake_count < 0 || move_count < 0) return -EINVAL;
  long done = wake_count > 0 ? wake_waiters(from, wake_count) : 0;
  for (; move_count > 0 && from != to; --move_count, ++done) {
    FutexWaiter* waiter = first_waiter(from);
    if (!waiter) break;
    waiter->unlink();
    waiter->key = to;
    bucket_of(to).push_back(*waiter);
  }
  return done;
}

// FUTEX_WAKE_OP's change to the second word. 1 if its comparison holds, or 0, or a negated errno.
long change_and_compare(GuestPtr<int32_t> guest_word, uint32_t encoded) {
  const auto [word, passed] = guest_writable(guest_word);
  if (!passed) return -EFAULT;
  const uint32_t change = encoded >> 28 & 7, comparison = encoded >> 24 & 15;
  int32_t operand = static_cast<int32_t>(encoded << 8) >> 20;
  const int32_t other = static_cast<int32_t>(encoded << 20) >> 20, old = *word;
  if (encoded >> 28 & FUTEX_OP_OPARG_SHIFT) operand = 1 << (operand & 31);
  if (change > FUTEX_OP_XOR || comparison > FUTEX_OP_CMP_GE) return -ENOSYS;
  const int32_t results[] = {operand, static_cast<int32_t>(int64_t{old} + operand), old | operand,
                             old & ~operand, old ^ operand};
  const bool outcomes[] = {old == other, old != other, old < other, old <= other, other < old, old >= other};
  *word = results[change];
  return outcomes[comparison];
}

// All threads have one priority, so a priority-inheriting lock is just a lock that the kernel hands over.
long lock(GuestPtr<uint32_t> guest_word, const FutexKey& key, VirtualTime deadline, bool only_try) {
  const uint32_t tid = this_thread().tid;
  for (bool waited = false;; waited = true) {
    const auto [word, passed] = guest_writable(guest_word);
    if (!passed) return -EFAULT;
    const uint32_t owner = *word & FUTEX_TID_MASK;
    if (owner == tid) return waited ? 0 : -EDEADLK;
    if (owner == 0) {
      *word = tid | (*word & FUTEX_OWNER_DIED) | (first_waiter(key) ? FUTEX_WAITERS : 0);
      return 0;
    }
    if (only_try) return -EAGAIN;
    if (!find_thread(owner)) return -ESRCH;
    *word |= FUTEX_WAITERS;
    if (const long error = sleep_on(key, FUTEX_BITSET_MATCH_ANY, deadline))
      return error == -ETIMEDOUT ? error : kAlwaysRestart;
  }
}

long unlock(GuestPtr<uint32_t> guest_word, const FutexKey& key) {
  const auto [word, passed] = guest_writable(guest_word);
  if (!passed) return -EFAULT;
  if ((*word & FUTEX_TID_MASK) != static_cast<uint32_t>(this_thread().tid)) return -EPERM;
  FutexWaiter* next = first_waiter(key);
  *word = next ? next->thread->tid | FUTEX_WAITERS : 0;
  if (next) wake_waiter(*next);
  return 0;
}

long read_deadline(int operation, GuestPtr<const timespec> guest_timeout, VirtualTime& deadline) {
  const int command = operation & FUTEX_CMD_MASK;
  const bool timed = command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET || command == FUTEX_LOCK_PI ||
                     command == FUTEX_LOCK_PI2;
  if (!timed || !guest_timeout) return 0;
  timespec timeout;
  if (!read_guest(timeout, guest_timeout)) return -EFAULT;
  if (!is_valid(timeout)) return -EINVAL;
  const bool realtime = (operation & FUTEX_CLOCK_REALTIME) || command == FUTEX_LOCK_PI;
  deadline = command == FUTEX_WAIT ? deadline_after(to_duration(timeout))
                                   : time_when(realtime ? CLOCK_REALTIME : CLOCK_MONOTONIC, timeout);
  return 0;
}

long sys_futex(GuestPtr<uint32_t> word, int operation, int value, uint64_t timeout_or_count,
               GuestPtr<int32_t> second, uint32_t extra) {
  VirtualTime deadline = kNever;
  if (const long error = read_deadline(operation, GuestPtr<timespec>(timeout_or_count), deadline))
    return error;
  if (word.address() % sizeof(uint32_t) != 0) return -EINVAL;
  const FutexKey key = key_of(word, operation);
  const int command = operation & FUTEX_CMD_MASK;
  const uint32_t bits = command == FUTEX_WAIT || command == FUTEX_WAKE ? FUTEX_BITSET_MATCH_ANY : extra;
  switch (command) {
    case FUTEX_WAIT:
    case FUTEX_WAIT_BITSET:
      if (const long error = bits == 0 ? -EINVAL : compare(word, value)) return error;
      return sleep_on(key, bits, deadline);
    case FUTEX_WAKE:
    case FUTEX_WAKE_BITSET:
      return bits == 0 ? -EINVAL : wake_waiters(key, value, bits);
    case FUTEX_CMP_REQUEUE:
      if (const long error = compare(word, extra)) return error;
      [[fallthrough]];
    case FUTEX_REQUEUE:
      return requeue(key, key_of(second, operation), value, timeout_or_count);
    case FUTEX_WAKE_OP: {
      const long holds = change_and_compare(second, extra);
      if (holds < 0) return holds;
      const int woken = wake_waiters(key, value);
      return woken + (holds != 0 ? wake_waiters(key_of(second, operation), timeout_or_count) : 0);
    }
    case FUTEX_LOCK_PI:
    case FUTEX_LOCK_PI2:
    case FUTEX_TRYLOCK_PI:
      return lock(word, key, deadline, command == FUTEX_TRYLOCK_PI);
    case FUTEX_UNLOCK_PI:
      return unlock(word, key);
    default:
      note_unsupported("futex operation", command);
      return -ENOSYS;
  }
}

// The lowest bit of an entry's address marks a priority-inheriting lock.
void abandon_robust_mutex(const Thread& thread, uint64_t entry, long offset) {
  if (entry == 0) return;
  const GuestPtr<uint32_t> guest_word((entry & ~uint64_t{1}) + offset);
  const auto [word, passed] = guest_writable(guest_word);
  if (!passed || (*word & FUTEX_TID_MASK) != static_cast<uint32_t>(thread.tid)) return;
  *word = (*word & FUTEX_WAITERS) | FUTEX_OWNER_DIED;
  wake_waiters(key_of(guest_word, 0), 1);
}

void abandon_robust_list(const Thread& thread, GuestPtr<void> list) {
  robust_list_head head;
  if (!list || !read_guest(head, list)) return;
  auto entry = reinterpret_cast<uint64_t>(head.list.next);
  for (int count = 0; entry != list.address() && count < ROBUST_LIST_LIMIT; ++count) {
    abandon_robust_mutex(thread, entry, head.futex_offset);
    if (!read_guest(entry, GuestPtr<void>(entry & ~uint64_t{1}))) break;
  }
  abandon_robust_mutex(thread, reinterpret_cast<uint64_t>(head.list_op_pending), head.futex_offset);
}

long sys_set_robust_list(GuestPtr<void> head, size_t bytes) {
  if (bytes != sizeof(robust_list_head)) return -EINVAL;
  this_thread().robust_list = head;
  return 0;
}

long sys_get_robust_list(int tid, GuestPtr<GuestPtr<void>> guest_head, GuestPtr<size_t> guest_bytes) {
  const Thread* thread = tid == 0 ? current.thread : find_thread(tid);
  if (!thread) return -ESRCH;
  return write_guest(guest_head, thread->robust_list) && write_guest(guest_bytes, sizeof(robust_list_head))
             ? 0
             : -EFAULT;
}

long sys_set_tid_address(GuestPtr<int> word) {
  this_thread().clear_tid = word;
  return this_thread().tid;
}

}  // namespace

void release_futexes(Thread& thread) {
  abandon_robust_list(thread, std::exchange(thread.robust_list, nullptr));
  const GuestPtr<int> word = std::exchange(thread.clear_tid, nullptr);
  if (word && write_guest(word, 0)) wake_waiters(key_of(word, 0), 1);
}

SYSCALL(futex, sys_futex);
SYSCALL(set_robust_list, sys_set_robust_list);
SYSCALL(get_robust_list, sys_get_robust_list);
SYSCALL(set_tid_address, sys_set_tid_address);

}  // namespace slowlight::runtime
