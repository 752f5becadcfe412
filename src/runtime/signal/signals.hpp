// Signals between guests. They are entirely virtual: sending one marks and wakes a thread, which builds the
// handler's frame itself on its way back to guest code. So a signal always arrives at the end of a call, a
// clock read or a faulting instruction, the same one in every run.
#pragma once

#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

// Zeroed but for these two fields.
siginfo_t make_signal(int signal, int code);

// These may be called from a timer. False if too many signals are queued. The `preferred` thread
// takes the process's signal unless it blocks it.
bool send_signal(Process& process, const siginfo_t& info, Thread* preferred = nullptr);
bool send_signal(Thread& thread, const siginfo_t& info);

// A fault of the calling thread: it kills the process unless a handler can run.
void force_signal(int signal, int code, void* address);

// Takes a pending signal, the thread's own first. False if none of `wanted` is pending.
bool take_signal(Thread& thread, SignalSet wanted, siginfo_t& info);

inline SignalSet pending_for(const Thread& thread) {
  return thread.pending.set() | thread.process->pending.set();
}

// Whether a blocking call must give way.
inline bool is_interrupted(const Thread& thread) {
  return thread.killed || (pending_for(thread) & ~thread.signal_mask) != 0;
}

void set_signal_mask(Thread& thread, SignalSet mask);

// For a wait that only being killed may end: blocks the calling thread's signals for a scope.
class DeferredSignals {
 public:
  DeferredSignals() : mask_(this_thread().signal_mask) { set_signal_mask(this_thread(), ~SignalSet{0}); }
  DeferredSignals(const DeferredSignals&) = delete;
  ~DeferredSignals() { set_signal_mask(this_thread(), mask_); }

 private:
  SignalSet mask_;
};

// Finds threads for the process's pending signals, after one has blocked them or exited.
void redirect_pending_signals(Process& process);

// Forgets pending signals of the process and of its threads.
void discard_signals(Process& process, SignalSet signals);

// As exec does: ignored signals stay ignored.
void reset_signal_handlers(Process& process);

// Whether delivering this signal would do nothing.
bool is_ignored(Process& process, int signal);

// Acts on the calling thread's deliverable signals. See return_to_guest for `interrupted_call`.
void deliver_signals(long interrupted_call);

// Sends SIGCHLD, or whatever the child was cloned with, about its wait() status.
void notify_parent(Process& child, int status);

// What waitid and SIGCHLD say about a wait() status.
siginfo_t describe_child(const Process& child, int status);

// Whether a signal's default action dumps core: a crash, as opposed to a request to end.
bool is_crash(int signal);

}  // namespace slowlight::runtime
