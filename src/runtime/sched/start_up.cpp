#include "runtime/sched/start_up.hpp"

#include <sys/socket.h>
#include <sys/syscall.h>

#include "runtime/fd/descriptors.hpp"
#include "runtime/memory/address_space.hpp"

namespace slowlight::runtime {
namespace {

// In instructions. journal/counted-cpu.md has what programs need.
constexpr int64_t kCreditForFile = 4'000'000, kCreditMax = 20'000'000;

// All that is free, since a loop may wait with nothing that ends start-up.
constexpr int64_t kFreeInstructionsMax = 1'000'000'000, kInstructionsPerCall = 1000;

void settle(StartUp& start_up) {
  start_up.free_until =
      std::min(start_up.has_looked ? start_up.loads_until : INT64_MAX, kFreeInstructionsMax);
  start_up.is_free = start_up.credit() > 0;
}

void note_look_at_clock(StartUp& start_up) {
  start_up.has_looked = true;
  start_up.since_look = {};
  settle(start_up);
}

void note_opened_file(StartUp& start_up) {
  start_up.loads_until = std::min(std::max(start_up.loads_until, start_up.instructions) + kCreditForFile,
                                  start_up.instructions + kCreditMax);
  settle(start_up);
}

// The dynamic loader opens files and times itself, which says nothing of the program.
bool is_in_loader(const Thread& thread) {
  const Mapping* loader = current.space->find(thread.process->start_up.loader_entry);
  return loader && loader == current.space->find(thread.registers.rip);
}

}  // namespace

void note_exec_in_start_up(Thread& thread, uint64_t loader_entry) {
  StartUp& start_up = thread.process->start_up;
  start_up.loader_entry = loader_entry;
  start_up.has_looked = false;
  start_up.loads_until = 0;
  settle(start_up);
}

void check_credit(Thread& thread) {
  StartUp& start_up = thread.process->start_up;
  settle(start_up);
  if (!start_up.is_free && start_up.has_looked) thread.owed += std::exchange(start_up.since_look, {});
}

[[gnu::noinline]] void note_call_in_start_up(Thread& thread) {
  StartUp& start_up = thread.process->start_up;
  if (start_up.is_free) {
    start_up.instructions += kInstructionsPerCall;
    check_credit(thread);
  }
  const auto first = static_cast<int>(thread.registers.arguments[0]);
  switch (thread.registers.rax) {
    case SYS_clock_gettime:
    case SYS_gettimeofday:
    case SYS_getrusage:
      return note_look_at_clock(start_up);
    case SYS_open:
    case SYS_openat:
      if (!is_in_loader(thread)) note_opened_file(start_up);
      break;
    case SYS_alarm:
    case SYS_setitimer:
    case SYS_timer_settime:
    case SYS_timerfd_settime:
    case SYS_sched_yield:
      return end_start_up(thread);
    case SYS_socket:  // libraries use other kinds to learn about the machine
      start_up.has_network_socket |= first == AF_INET || first == AF_INET6 || first == AF_PACKET;
      break;
    case SYS_read:
    case SYS_readv:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_recvmmsg:
    case SYS_write:
    case SYS_writev:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
    case SYS_sendfile:
    case SYS_accept:
    case SYS_accept4:
      if (const File* file = descriptors().find(first);
          file && file->is_socket() && start_up.has_network_socket)
        return end_start_up(thread);
      break;
    default:
      break;
  }
  if (start_up.is_free) start_up.since_look += this_host().call_cost;
}

[[gnu::noinline]] void note_wait_in_start_up(Thread& thread) {
  constexpr uint64_t kWaitsForChild[] = {SYS_wait4, SYS_waitid, SYS_vfork, SYS_clone, SYS_clone3};
  if (std::ranges::count(kWaitsForChild, thread.registers.rax) == 0) end_start_up(thread);
}

void note_rdtsc_in_start_up(Thread& thread) {
  if (!is_in_loader(thread)) note_look_at_clock(thread.process->start_up);
}

}  // namespace slowlight::runtime
