// How processes and threads begin and end.
//
// No thread is ever torn down from outside. It is marked as killed and woken, its call unwinds and lets go of
// whatever it holds, and it then exits by itself. The last thread to go releases the process.
#pragma once

#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

inline constexpr int kPidsMax = 4 << 20;  // above every id

// Shared by processes and threads.
int allocate_pid();

// Whether no member of the process group has a parent in another group of its session.
bool is_orphaned(int group);

// With no threads yet, as the leader of its own group. Takes over one use of `space`.
Process& create_process(AddressSpace& space);

// Kills all its threads, unless it is ending already. `status` is as from wait(). May be called from a timer.
void end_process(Process& process, int status);

// For exec. False if the calling thread was killed meanwhile.
bool end_other_threads();

[[noreturn]] void exit_thread();

void release_vfork_parent(Process& child);

// Forgets a zombie.
void reap(Process& process);

// The two processes above a host's programs: init, and the launcher, which stands for the shell that would
// have started them. They can be asked about, but never run, and no signal moves them. Each is made when a
// guest first asks.
inline constexpr int kAncestorPids[] = {kInitPid, kLauncherPid};

constexpr bool is_ancestor(int pid) { return pid == kInitPid || pid == kLauncherPid; }

// Null for any other number.
Process* find_ancestor(int pid);

}  // namespace slowlight::runtime
