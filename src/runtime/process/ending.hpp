// The SIGTERM that ends the run, and how long its host runs on. Every limit is in virtual time or in turns.
//
// A process that outlasts its grace may be slow to finish, or may serve for ever, and only running it tells
// which. So it gets overtime, on trial: what the host writes then counts only once such a process has ended,
// or its program has come to rest. A thread that is still in its handler is known to be finishing. It needs
// no trial, and fails the run if overtime is not enough. Each is judged by its own threads, not by the
// host's.
#pragma once

#include "base/time.hpp"

namespace slowlight::runtime {

struct Thread;

void terminate_programs();

// At the start of a call by the running thread.
void note_call_after_end(Thread& thread);

// At a horizon after that. If not, it names the processes that are cut off.
bool needs_more_time(VirtualTime next_work);

}  // namespace slowlight::runtime
