// Restartable sequences (rseq). Mostly no other thread acts during one, so it needs no restart.
//
// But a thread that has one of several counted cores to itself waits there as anywhere else, so that its
// accesses take effect at their times. If it then needs `attention`, the sequence is *aborted*, as by Linux.
#pragma once

namespace slowlight::runtime {

struct Thread;

bool is_in_restartable_sequence(const Thread& thread);

// In translated code on a counted CPU: whether it is in one in which no other thread may act.
bool may_not_wait(const Thread& thread);

// A thread has joined its core, or has asked for that barrier.
void disturb_sequence(Thread& thread);

// Before the acting thread goes on after such a wait, or meets a signal.
void abort_sequence_if_due(Thread& thread);

}  // namespace slowlight::runtime
