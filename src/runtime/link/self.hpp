// What the files of this folder share: the state of this real process.
#pragma once

#include <span>

#include "contract/protocol.hpp"
#include "runtime/link/link.hpp"

namespace slowlight::runtime::link {

struct Self {
  Port* port;        // of the host that runs
  uint32_t threads;  // of the worker
  ProcessId process;
  int worker_pid;
  bool streams;
  bool use_dispatch;
};
extern constinit Self self;

// For a process that was just made: what the kernel does not pass on to a child.
void adopt_process();

// Maps a host's block and its runtime's stack.
Port& attach_host(const protocol::Spawn::Member& member, int blocks_fd);

// Tells the port why the host pauses, and wakes the worker if it is waiting for that.
void announce(Pause why);

// Runs these hosts whenever they are due. `fds` are the file of their blocks, and perhaps a restore plan.
[[noreturn]] void serve_pack(const protocol::Spawn& spawn, std::span<const int> fds);

// Each leaves the host's stack for the process's own, and returns when the host goes on in this process or in
// one that replaces it. In between, the turn is the worker's, or another process's of the host.
void park(Pause why);
void park_for_turn(ProcessId next);  // which gets the turn, unless it is kNoProcess

// On the process's own stack: gives the turn to `next` as above, and sleeps until it comes back.
void await_turn(ProcessId next);

// Gives the worker the turn, and a message in one or two parts. Returns its reply.
std::string_view pause(Pause why, std::string_view message, std::string_view more = {});

template <class T>
std::string_view bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// What the worker has sent with its command.
template <class T>
T request() {
  return *reinterpret_cast<const T*>(self.port->at(block::kMessage.offset));
}

// Copies at least one cache line, with stores that bypass the cache and need an SFENCE.
void stream_lines(void* to, const void* from, uint64_t lines) asm("slowlight_stream_lines");

// Answer Command::kCopyMemory: the first in the process that was rung, the second in the one that is meant.
void route_copy_request();
void copy_requested_memory();

// Maps and fills memory as a restore plan says. It also returns in each process that the plan forks.
void carry_out_plan(int plan_fd);

// Returns in the child, and in the parent once the child has released it. Never, if there is no child.
void fork_to_restore(ProcessId child);
void release_forker(ProcessId forker);

[[noreturn]] inline void exit_process(int status) {
  for (;;) real_syscall(SYS_exit_group, status);
}

}  // namespace slowlight::runtime::link
