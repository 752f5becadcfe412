#include "runtime/sched/starving.hpp"

#include <linux/rseq.h>

#include <bit>

#include "contract/suspects.hpp"
#include "runtime/memory/address_space.hpp"
#include "runtime/memory/code_guard.hpp"
#include "runtime/sched/scheduler.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kVainYieldsMin = 16;
constexpr uint8_t kBreakpoint = 0xcc;  // a debugger will put back what it hides

// A step costs as much as a hundred calls, so this many pass between two tries.
constexpr int kCallsBetweenRescues = 4096;

// What a waiter may do in a turn that is lent to it.
constexpr uint32_t kLentCalls = 8, kLentStepsAfterCall = 256;

bool is_turn_lent() { return this_host().turns == this_host().lent.turn; }

bool is_starved(const Thread& thread) {
  return std::max(thread.vain_yields, thread.bare_sleeps) >= kVainYieldsMin &&
         thread.process->state == Process::State::kRunning;
}

Thread* draw_waiter(Host& host) {
  Thread* drawn = nullptr;
  uint64_t waiters = 0;
  for (Thread& thread : host.runnable) {
    if (is_starved(thread) && host.luck.below(++waiters) == 0) drawn = &thread;
  }
  return drawn;
}

void lend_turn(Host& host) {
  Thread* waiter = draw_waiter(host);
  if (!waiter) return;
  waiter->steps.left = 0;
  waiter->attention = true;
  host.lent = {host.turns + 1, kLentCalls};
  yield_to(*waiter);
}

// The lender is first in line.
void give_turn_back(Host& host) {
  if (!host.runnable.empty()) yield_to(*host.runnable.front());
}

// Each doubling of the range is half as likely, which keeps the mean low and leaves no distance out of reach.
uint32_t draw_steps(Host& host) {
  constexpr uint32_t kRangeMin = 8, kDoublingsMax = 14;
  return 1 + host.luck.below(kRangeMin << std::countr_zero(host.luck.next() | 1 << kDoublingsMax));
}

void cut_short(Host& host, Thread& rival) {
  host.next_rescue = now() + kCallsBetweenRescues * std::max(host.call_cost, kFruitlessCostMin);
  rival.steps.left = draw_steps(host);
  rival.steps.last = 0;
  rival.attention = true;
}

void rescue(Host& host) {
  uint64_t drawn = host.luck.below(host.runnable.count());
  for (Thread& rival : host.runnable) {
    if (drawn-- == 0) cut_short(host, rival);
  }
}

bool is_in_restartable_sequence(const Thread& thread) {
  uint64_t address = 0;
  rseq_cs sequence;
  return thread.restartable_sequence && read_guest(address, thread.restartable_sequence) && address != 0 &&
         read_guest(sequence, GuestPtr<const rseq_cs>(address)) &&
         thread.registers.rip - sequence.start_ip < sequence.post_commit_offset;
}

// True if the turn ends here.
bool count_step(Thread& thread) {
  const uint64_t rip = thread.registers.rip;
  const abi::CodeBytes code = code_at(rip);  // a stub is no mapping, and has none
  // An instruction that is repeated, or tried again after a fault, traps more often on some machines.
  if (thread.steps.last == 0 || thread.steps.last == rip || code.bytes.empty() || code[0] == kBreakpoint ||
      page_floor(rip) == layout::vdso() || is_in_restartable_sequence(thread))
    return false;
  thread.steps.left -= rip != thread.steps.next;
  if (!is_turn_lent() && abi::is_atomic(code) && this_host().luck.below(2) == 0) thread.steps.left = 0;
  return thread.steps.left == 0;
}

}  // namespace

void yield_while_waiting() {
  Host& host = this_host();
  if (host.runnable.empty()) return;
  if (++this_thread().vain_yields >= kVainYieldsMin && now() >= host.next_rescue) rescue(host);
  yield_thread();
}

void note_waking_waiter(const Thread& waiter) {
  Host& host = this_host();
  Thread* rival = current.thread;
  if (waiter.bare_sleeps >= kVainYieldsMin && rival && !rival->blocked && now() >= host.next_rescue)
    cut_short(host, *rival);
}

void end_turn_if_due(Thread& thread) {
  Host& host = this_host();
  if (thread.steps.left != 0 && count_step(thread)) is_turn_lent() ? give_turn_back(host) : lend_turn(host);
  if (thread.steps.left == 0 && is_turn_lent() && host.lent.calls_left-- == 0) give_turn_back(host);
}

void step_if_turn_is_lent(Thread& thread) {
  if (!is_turn_lent()) return;
  if (thread.steps.left == 0) thread.steps.left = kLentStepsAfterCall;
  thread.attention = true;
}

bool prepare_step(Thread& thread) {
  constexpr uint64_t kRepeatsMax = 4096;
  constexpr uint8_t kJump = 0xe9;
  const uint64_t rip = thread.registers.rip;
  const bool is_in_stub = !current.space->find(rip) && probe_pages<false>(rip, rip);
  const size_t stub_bytes = is_in_stub && probe_pages<false>(rip, rip + abi::kInstructionBytesMax)
                                ? abi::kInstructionBytesMax
                                : kPageBytes - rip % kPageBytes;
  const abi::CodeBytes code =
      is_in_stub ? abi::CodeBytes{{reinterpret_cast<const char*>(rip), stub_bytes}} : code_at(rip);
  if (code[0] == kBreakpoint) return true;
  thread.steps.last = rip;
  thread.steps.next =
      rip + (is_in_stub && code[0] == kJump ? abi::target_of(code, 0, false) : abi::instruction_length(code));
  const abi::Prefixes prefixes = abi::decode_prefixes(code);
  const uint8_t opcode = code[prefixes.bytes];
  const bool moves_flags = (opcode & 0xfe) == 0x9c,
             calls = opcode == 0x0f && code[prefixes.bytes + 1] == 0x05;
  const bool repeats = prefixes.bytes != 0 && opcode >= 0xa4 && opcode <= 0xaf && (opcode & 0xfe) != 0xa8;
  const bool runs_free = moves_flags || (repeats && thread.registers.rcx > kRepeatsMax);
  if (runs_free) this_host().lent = {};  // or a fault of this machine's would start the steps again
  return !runs_free && !calls;
}

}  // namespace slowlight::runtime
