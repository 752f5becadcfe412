// What the handler of a system call can ask of the runtime: the time, blocking, signals and randomness.
//
// A handler runs on its thread's own runtime stack, in the host's block, so it simply blocks where it must,
// and other processes of the host can reach the waiters on that stack. Nothing else runs on the host between
// two blocking points, so there are no locks.
//
// libc's headers may be used for types and constants. Of its functions only memcpy, memmove, memset, memcmp,
// memchr, strlen and strcmp exist. Globals need constant initializers.
#pragma once

#include <cstddef>
#include <cstdint>
#include <ctime>
#include <string_view>

#include "base/check.hpp"
#include "base/host_clock.hpp"
#include "base/time.hpp"
#include "freestanding/arena.hpp"
#include "freestanding/timers.hpp"
#include "freestanding/wait_queue.hpp"
#include "runtime/guest_memory.hpp"
#include "runtime/syscall_table.hpp"

namespace slowlight::runtime {

class AddressSpace;
class NetworkStack;
class Rdma;
class Starts;
struct Thread;
struct HostFiles;
struct ProcessFiles;

inline constexpr size_t kRuntimeStackBytes = 64 * 1024;  // a thread's; only touched pages cost memory

// The part of a host's state that every family of calls uses.
struct HostCommon {
  Timers timers;
  Port* port;       // holds the clock
  Duration uptime;  // at time zero, with the clock's offset
  HostClock clock;
  NetworkStack* stack;
  Rdma* rdma;
  Starts* starts;        // null unless some flow of the run waits
  bool in_kernel;        // the code that runs is Linux's, or was called by it
  bool has_unpaid_code;  // see check_paid
  HostFiles* files;
  Arena arena;
};

struct ProcessCommon {
  int pid;
  ProcessFiles* files;  // descriptors, working folder and umask
};

// What this real process is running. Hosts that share a process swap it, so no other global may last across a
// wait.
struct Current {
  HostCommon* host;
  ProcessCommon* process;
  Thread* thread;
  AddressSpace* space;
  Thread* retired;       // has exited, and is yet to be freed
  void* dispatch_stack;  // its top: see dispatch_threads
};
extern Current current asm("slowlight_current");  // cpu/thread.inc reads it

inline VirtualTime now() { return current.host->port->now; }
inline Arena& arena() { return current.host->arena; }
inline Timers& timers() { return current.host->timers; }

// Guests run as root of their own host, so that raw sockets and low ports need no set-up.
inline constexpr uint32_t kGuestUid = 0;
inline constexpr uint32_t kGuestGid = 0;

// ---- Blocking ----

enum class Wake { kReady, kTimeout, kSignal, kStop };

// Wakes the thread that made it. Put any number on queues, then block_thread().
struct ThreadWaiter : Waiter {
  explicit ThreadWaiter(uint32_t interest = ~0u);
  Thread* thread;
};

// Runs other threads and events until this thread is woken. kReady is a hint: check again, in a loop.
// After kSignal, clean up and return kRestartable or -EINTR: that is also how a killed thread unwinds.
Wake block_thread(VirtualTime deadline = kNever);

inline Wake wait(WaitQueue& queue, VirtualTime deadline = kNever, uint32_t interest = ~0u) {
  ThreadWaiter waiter(interest);
  queue.add(waiter);
  return block_thread(deadline);
}

// For the calls that Linux ends with EINTR when their process is stopped. After kStop, return kNeverRestart.
Wake wait_unless_stopped(WaitQueue& queue, VirtualTime deadline, uint32_t interest = ~0u);

// Either of those: see File::await.
Wake wait_for_file(WaitQueue& queue, VirtualTime deadline, uint32_t interest, bool is_partly_done);

// Advances the clock by host.call_cost. Events, and other threads, may run meanwhile.
void charge_call();

// Advances the clock by time that the calling thread spends on the CPU. Events run meanwhile. So do other
// threads, but only on a host with several cores or a counted CPU.
void spend(Duration cost);

// Likewise for its counted instructions so far. Anything but a call must do this before it shows the time.
void pay_for_instructions();

// Until it has, now() may be a horizon, and other threads may lie behind it. So whatever shows the time,
// draws a random number, writes a record or lets another act begins with this.
inline void check_paid() { CHECK(!current.host->has_unpaid_code); }

// Spends host.packet_cost for so many packets, and host.byte_cost for a message's bytes between two places.
void spend_on_packets(uint32_t count, size_t from, size_t to);

// ---- Time as guests write it ----

// CLOCK_REALTIME at virtual time zero, without an offset: 2030-01-01 00:00:00 UTC.
inline constexpr int64_t kRealtimeStartSeconds = 1'893'456'000;

inline int64_t realtime_start_ns() {
  return kRealtimeStartSeconds * 1'000'000'000 + to_ns(current.host->clock.offset);
}

constexpr bool is_valid(const timespec& time) {
  return time.tv_sec >= 0 && time.tv_nsec >= 0 && time.tv_nsec < 1'000'000'000;
}

// Saturates, so that now() plus the result cannot overflow. A deadline at or after kNever never comes.
constexpr Duration to_duration(const timespec& time) {
  if (time.tv_sec >= to_ns(kNever) / 1'000'000'000) return kNever.time_since_epoch();
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

constexpr timespec to_timespec(Duration duration) {
  const uint64_t ns = to_ns(duration);
  return {static_cast<time_t>(ns / 1'000'000'000), static_cast<long>(ns % 1'000'000'000)};
}

constexpr timeval to_timeval(const timespec& time) { return {time.tv_sec, time.tv_nsec / 1000}; }
constexpr timeval to_timeval(Duration duration) { return to_timeval(to_timespec(duration)); }

// How far the host's own clock has moved since time zero. All lengths that a guest gives or gets are on that.
inline Duration own_time(VirtualTime time) { return current.host->clock.elapsed_at(time); }
inline Duration own_time() {
  check_paid();
  return own_time(now());
}
inline VirtualTime deadline_after(Duration length) { return current.host->clock.time_after(now(), length); }

// What CLOCK_REALTIME shows at `time`, but for whole seconds. It is not negative.
inline Duration phase_of_realtime(VirtualTime time) {
  return HostClock::kOffsetMax + current.host->clock.offset + own_time(time);
}

inline timespec realtime_at(VirtualTime time) {
  check_paid();
  timespec shown = to_timespec(phase_of_realtime(time));
  shown.tv_sec += kRealtimeStartSeconds - HostClock::kOffsetMax / 1s;
  return shown;
}

// What CLOCK_MONOTONIC shows now. Only what a guest reads or writes has the uptime in it.
inline Duration since_boot() { return current.host->uptime + own_time(); }

// When a real-time or monotonic clock shows `shown`; time zero if that is earlier, and kNever at the latest.
VirtualTime time_when(clockid_t clock, const timespec& shown);

// ---- Signals ----

// Sends the calling thread a signal, such as SIGPIPE. It is delivered when the call returns.
void raise_signal(int signal);

// For ppoll, pselect and epoll_pwait: blocks the guest's `mask` instead, until this call has returned.
// Does nothing for null. Returns 0, -EFAULT or -EINVAL.
long use_signal_mask_during_call(GuestPtr<const void> mask, size_t mask_bytes);

// ---- The rest ----

// From the host's seeded stream. `to` is the runtime's memory, or checked.
uint64_t draw_random();
void fill_random(void* to, size_t bytes);

// Lists something that a guest asked for and we lack, such as "ioctl 0x5412", in the summary. A number that
// is not negative is appended. The caller still returns Linux's error.
void note_unsupported(std::string_view what, long number = -1);

// Fails the run, naming this host and the time.
[[noreturn]] void fail_host(std::string_view reason);

}  // namespace slowlight::runtime
