// The table of system calls. Each family's file defines ordinary functions, with the call's own parameter
// types, that return a result or a negated errno, and registers them:
//
//   long sys_close(int fd) { ... }
//   SYSCALL(close, sys_close);
//
// A call that nobody registers returns ENOSYS and is listed in the run's summary.
#pragma once

#include <asm/unistd.h>

#include <cstddef>
#include <cstdint>
#include <type_traits>

#include "runtime/guest_ptr.hpp"

namespace slowlight::runtime {

// What happens between the guest's call and the handler. sched/polling.hpp has the model.
enum class CallKind : uint32_t {
  kOrdinary,      // charged host.call_cost. Counts as fruitless polling if it fails with EAGAIN.
  kPolling,       // charged, and counts as polling unless it blocks: clock reads, poll, select
  kYielding,      // likewise, but like EAGAIN it shows that the guest is waiting: sched_yield
  kSelfCharging,  // not charged: the handler calls charge_call() first, unless this call is free
};

// Returned by a handler that a signal interrupted before it did anything, if SA_RESTART applies to the call.
// The guest sees EINTR or a restart. A call that never restarts (poll, a sleep) returns -EINTR itself.
inline constexpr long kRestartable = -512;

// The same, for a call that restarts even without SA_RESTART.
inline constexpr long kAlwaysRestart = -513;

// The guest sees EINTR even if no handler runs.
inline constexpr long kNeverRestart = -517;

// Every handler is called with six words, with no adapter between. The x86-64 ABI passes each in a register,
// so a handler that declares fewer, or narrower ones, just reads less.
using SyscallHandler = long (*)(uint64_t, uint64_t, uint64_t, uint64_t, uint64_t, uint64_t);

struct SyscallEntry {
  SyscallHandler handler;
  CallKind kind;
};

// What a handler may take: no ordinary pointer, which it could follow unchecked.
template <class T>
inline constexpr bool kIsWord = std::is_integral_v<T> && sizeof(T) >= 4;
template <class T>
inline constexpr bool kIsWord<GuestPtr<T>> = std::is_trivially_copyable_v<GuestPtr<T>>;

template <class... Parameters>
constexpr bool takes_words(long (*)(Parameters...)) {
  return sizeof...(Parameters) <= 6 && (kIsWord<Parameters> && ...);
}

}  // namespace slowlight::runtime

// The linker fills the table (syscall_table.S) from these names, so all guests share one read-only copy.
#define SYSCALL_ENTRY_NAME(number) slowlight_syscall_##number
#define SYSCALL_NUMBERED(number, handler, kind)                                                    \
  static_assert(::slowlight::runtime::takes_words(handler));                                       \
  extern "C" const ::slowlight::runtime::SyscallEntry SYSCALL_ENTRY_NAME(number) {                 \
    reinterpret_cast<::slowlight::runtime::SyscallHandler>(reinterpret_cast<void (*)()>(handler)), \
        ::slowlight::runtime::CallKind::kind                                                       \
  }
#define SYSCALL(name, handler) SYSCALL_NUMBERED(__NR_##name, handler, kOrdinary)
#define POLLING_SYSCALL(name, handler) SYSCALL_NUMBERED(__NR_##name, handler, kPolling)
#define YIELDING_SYSCALL(name, handler) SYSCALL_NUMBERED(__NR_##name, handler, kYielding)
#define SELF_CHARGING_SYSCALL(name, handler) SYSCALL_NUMBERED(__NR_##name, handler, kSelfCharging)
