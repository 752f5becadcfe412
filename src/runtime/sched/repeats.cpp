#include "runtime/sched/repeats.hpp"

#include "runtime/sched/host.hpp"

namespace slowlight::runtime {

[[gnu::noinline]] void Repeats::note(const contract::Registers& registers, long result, uint32_t arguments,
                                     const msghdr* header, const timespec* timeout) {
  is_noted_ = true;
  this_host().spin.trail.note(now(), registers.rax, result);
  if (count_ == kCallsMax || (header && header->msg_iovlen > std::size(calls_[0].vectors))) return;
  if (!calls_) calls_ = static_cast<Call*>(arena().allocate(kCallsMax * sizeof(Call)));
  Call& call = calls_[count_++];
  call.number = registers.rax;
  call.result = static_cast<int>(result);
  call.argument_count = arguments;
  __builtin_memcpy(call.arguments, registers.arguments, sizeof call.arguments);
  call.guest_header = header;
  call.guest_timeout = timeout;
  if (timeout) call.timeout = *timeout;
  if (!header) return;
  call.header = *header;
  for (size_t i = 0; i < header->msg_iovlen; ++i) call.vectors[i] = header->msg_iov[i];
}

}  // namespace slowlight::runtime
