#include "runtime/trap/emulation.hpp"

#include <cstring>

#include "runtime/cpu/fixed_cpu.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/trap/vector_emulation.hpp"

namespace slowlight::runtime {
namespace {

using Kind = contract::Emulated::Kind;

constexpr uint64_t kZeroFlag = 0x40;

// What Linux makes up for a program on a CPU that hides the true values.
constexpr uint64_t kGlobalTable = 0xffff'ffff'fffe'0000, kInterruptTable = 0xffff'ffff'ffff'0000;
constexpr uint64_t kMachineStatus = 0x8005'0033, kTaskSelector = 0x40;

// The segments that a program can see. Linux keeps the number of the CPU in the limit of the last.
constexpr uint16_t kCode32 = 0x23, kData = 0x2b, kCode = 0x33, kCpuNumber = 0x7b, kPrivilege = 3;

bool is_visible(uint16_t selector) {
  selector |= kPrivilege;
  return selector == kCode32 || selector == kData || selector == kCode || selector == kCpuNumber;
}

// In memory it takes two bytes, whatever the prefixes say.
void store_word(const Operands& operands, uint64_t value) {
  if (!operands.instruction.first.is_memory()) return operands.set_first(value);
  operands.store(operands.address(), &value, 2);
}

void store_table(const Operands& operands, uint64_t base) {
  uint8_t limit_and_base[10] = {};
  memcpy(limit_and_base + 2, &base, sizeof base);
  operands.store(operands.address(), limit_and_base, sizeof limit_and_base);
}

void load_segment_limit(const Operands& operands) {
  uint16_t selector = 0;
  if (!operands.load_selector(selector)) return;
  operands.registers.flags &= ~kZeroFlag;
  if (!is_visible(selector)) return;
  operands.registers.flags |= kZeroFlag;
  operands.set_first((selector | kPrivilege) == kCpuNumber ? this_thread().core : UINT32_MAX);
}

// By mov or pop. Every segment starts at 0, and the selector itself is not kept.
bool select_segment(const Operands& operands) {
  const auto& [instruction, registers] = operands;
  const bool pops = instruction.second.kind == contract::Operand::Kind::kNone;
  uint16_t selector = 0;
  if (!(pops ? operands.load(&selector, registers.rsp, sizeof selector) : operands.load_selector(selector)))
    return false;
  if (selector > kPrivilege && !is_visible(selector)) return operands.fault(SIGSEGV, SI_KERNEL, 0);
  if (pops) registers.rsp += instruction.word_bytes;
  if (instruction.kind == Kind::kSelectGs) {
    set_guest_gs_base(0);
  } else {
    asm volatile("wrfsbase %0" : : "r"(uint64_t{0}));
  }
  return true;
}

// Some runtimes use these to serialize, or to set rip, rsp and the flags at once.
bool transfer_far(const Operands& operands) {
  enum { kRip, kCodeSelector, kFlags, kRsp, kStackSelector, kWords };
  const auto& [instruction, registers] = operands;
  const bool is_whole = instruction.kind == Kind::kInterruptReturn;
  const size_t bytes = instruction.word_bytes;
  const uint64_t from = instruction.first.is_memory() ? operands.address() : registers.rsp;
  uint64_t words[kWords] = {};
  for (size_t i = 0; i < (is_whole ? kWords : kFlags); ++i) {
    if (!operands.load(&words[i], from + i * bytes, i == kCodeSelector || i == kStackSelector ? 2 : bytes))
      return false;
  }
  if (words[kCodeSelector] == kCode32) return operands.refuse("a far jump to 32-bit code");
  if (words[kCodeSelector] != kCode || (is_whole && words[kStackSelector] != kData))
    return operands.fault(SIGSEGV, SI_KERNEL, 0);
  if (instruction.kind == Kind::kFarCall) {
    if (!operands.store(registers.rsp - bytes, &words[kCodeSelector], bytes) ||
        !operands.store(registers.rsp - 2 * bytes, &registers.rip, bytes))
      return false;
    registers.rsp -= 2 * bytes;
  } else if (instruction.kind == Kind::kFarReturn) {
    registers.rsp += 2 * bytes + instruction.first.number;
  } else if (is_whole) {
    registers.rsp = words[kRsp];
    registers.flags =
        kInitialFlags | (words[kFlags] & (kArithmeticFlags | kDirectionFlag | kAlignmentCheckFlag));
    this_thread().steps.for_program = words[kFlags] & kTrapFlag;
  }
  registers.rip = words[kRip];
  return true;
}

}  // namespace

void emulate(const contract::Emulated& instruction, Thread& thread) {
  Registers& registers = thread.registers;
  registers.rip += instruction.length;
  const Operands operands{instruction, registers};
  switch (instruction.kind) {
    case Kind::kCpuid:
      return identify_cpu(thread);
    case Kind::kXgetbv:
      registers.rax = kVectorFeatures;
      registers.rdx() = 0;
      return;
    case Kind::kRdtscp:
      read_tsc(thread);
      registers.rcx = thread.core;
      return;
    case Kind::kRdtsc:
      return read_tsc(thread);
    case Kind::kRandom:  // all threads draw from one stream, in the order of their times
      pay_for_instructions();
      registers.flags = (registers.flags & ~kArithmeticFlags) | kCarryFlag;
      return operands.set_first(draw_random());
    case Kind::kRdpid:
      return operands.set_first(thread.core);
    case Kind::kLsl:
      return load_segment_limit(operands);
    case Kind::kSldt:
      return store_word(operands, 0);
    case Kind::kStr:
      return store_word(operands, kTaskSelector);
    case Kind::kSmsw:
      return store_word(operands, kMachineStatus);
    case Kind::kSgdt:
      return store_table(operands, kGlobalTable);
    case Kind::kSidt:
      return store_table(operands, kInterruptTable);
    case Kind::kRdpmc:  // as on Linux, for a program that has opened no counter
      pay_for_instructions();
      note_unsupported("the instruction rdpmc");
      operands.fault(SIGSEGV, SI_KERNEL, 0);
      return;
    case Kind::kRdpru:  // the fixed CPU lacks these
    case Kind::kRdpkru:
      operands.refuse(instruction.kind == Kind::kRdpru ? "the instruction rdpru" : "the instruction rdpkru");
      return;
    case Kind::kXsave:
    case Kind::kXsavec:
      save_chosen_state(operands);
      return;
    case Kind::kXrstor:
      load_chosen_state(operands);
      return;
    case Kind::kFxsave:
      save_legacy_state(operands);
      return;
    case Kind::kFnstenv:
    case Kind::kFnsave:
      store_environment(operands);
      return;
    case Kind::kXbegin:
      registers.rax = 0;  // not worth another try
      registers.rip += instruction.first.number;
      return;
    case Kind::kXtest:
      registers.flags = (registers.flags & ~kArithmeticFlags) | kZeroFlag;
      return;
    case Kind::kInterruptReturn:
    case Kind::kFarReturn:
    case Kind::kFarJump:
    case Kind::kFarCall:
      transfer_far(operands);
      return;
    case Kind::kSelectFs:
    case Kind::kSelectGs:
      select_segment(operands);
      return;
    default:
      estimate(operands);
  }
}

}  // namespace slowlight::runtime
