#include "runtime/sched/restartable.hpp"

#include <linux/rseq.h>

#include "runtime/memory/address_space.hpp"
#include "runtime/sched/cores.hpp"

namespace slowlight::runtime {
namespace {

std::optional<rseq_cs> present_sequence(const Thread& thread) {
  uint64_t address = 0;
  rseq_cs sequence;
  const bool is_in_one = thread.restartable_sequence && read_guest(address, thread.restartable_sequence) &&
                         address != 0 && read_guest(sequence, GuestPtr<const rseq_cs>(address)) &&
                         thread.registers.rip - sequence.start_ip < sequence.post_commit_offset;
  return is_in_one ? std::optional(sequence) : std::nullopt;
}

}  // namespace

bool is_in_restartable_sequence(const Thread& thread) { return present_sequence(thread).has_value(); }

// Threads that share a core would abort each other for ever.
bool may_not_wait(const Thread& thread) {
  return (!thread.process->space->is_ordered() || this_host().cores->sharers(thread) > 1) &&
         is_in_restartable_sequence(thread);
}

void disturb_sequence(Thread& thread) { thread.attention |= thread.order.waits_in_sequence; }

void abort_sequence_if_due(Thread& thread) {
  thread.order.waits_in_sequence = false;
  const std::optional<rseq_cs> sequence = present_sequence(thread);
  if (!sequence) return;
  thread.registers.rip = sequence->abort_ip;
  static_cast<void>(write_guest(GuestPtr<uint64_t>(thread.restartable_sequence.address()), uint64_t{0}));
}

}  // namespace slowlight::runtime
