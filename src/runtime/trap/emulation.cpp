#include "runtime/trap/emulation.hpp"

#include <array>
#include <cstring>

#include "runtime/cpu/estimates.hpp"
#include "runtime/cpu/fixed_cpu.hpp"
#include "runtime/sched/calls.hpp"
#include "runtime/signal/signals.hpp"
#include "runtime/text.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint64_t kZeroFlag = 0x40;

// What Linux makes up for a program on a CPU that hides the true values.
constexpr uint64_t kGlobalTable = 0xffff'ffff'fffe'0000, kInterruptTable = 0xffff'ffff'ffff'0000;
constexpr uint64_t kMachineStatus = 0x8005'0033, kTaskSelector = 0x40;

// The operands of an instruction with a ModRM byte. The registers' rip is already past it.
class Operands {
 public:
  Operands(const abi::Prefixes& prefixes, uint8_t modrm_at, uint8_t length, Registers& registers)
      : prefixes_(prefixes),
        length_(length),
        registers_(registers),
        modrm_(reinterpret_cast<const uint8_t*>(registers.rip - length) + modrm_at) {}

  bool is_register() const { return modrm_[0] >= 0xc0; }
  unsigned first_number() const { return (modrm_[0] & 7) | (prefixes_.rex & 1) << 3; }
  unsigned second_number() const { return (modrm_[0] >> 3 & 7) | (prefixes_.rex & 4) << 1; }
  uint64_t& first() const { return registers_.encoded(first_number()); }
  uint64_t& second() const { return registers_.encoded(second_number()); }

  void set(uint64_t& destination, uint64_t value) const {
    const unsigned bytes = prefixes_.operand_bytes();
    destination = bytes == 8   ? value
                  : bytes == 4 ? static_cast<uint32_t>(value)
                               : destination >> 16 << 16 | (value & 0xffff);
  }

  void* address() const {
    const uint64_t offset =
        prefixes_.short_address ? static_cast<uint32_t>(effective_address()) : effective_address();
    uint64_t base = 0;
    if (prefixes_.segment == abi::Prefixes::kFs) asm volatile("rdfsbase %0" : "=r"(base));
    if (prefixes_.segment == abi::Prefixes::kGs) asm volatile("rdgsbase %0" : "=r"(base));
    return reinterpret_cast<void*>(base + offset);
  }

  void store(const void* bytes, size_t count) const {
    if (!copy_to_guest(GuestPtr(address()), bytes, count)) fault(SIGSEGV, SEGV_MAPERR, address());
  }

  // In memory it takes two bytes, whatever the prefixes say.
  void store_word(uint64_t value) const { is_register() ? set(first(), value) : store(&value, 2); }

  void store_table(uint64_t base) const {
    uint8_t limit_and_base[10] = {};
    memcpy(limit_and_base + 2, &base, sizeof base);
    store(limit_and_base, sizeof limit_and_base);
  }

  void fault(int signal, int code, void* address) const {
    registers_.rip -= length_;
    force_signal(signal, code, address);
  }

 private:
  uint64_t effective_address() const {
    const auto* end = reinterpret_cast<const uint8_t*>(registers_.rip);
    const bool has_sib = (modrm_[0] & 7) == 4;
    const uint8_t* displacement = modrm_ + 1 + has_sib;
    int32_t offset = end - displacement == 1 ? displacement[0] - (displacement[0] >> 7 << 8) : 0;
    if (end - displacement == sizeof offset) memcpy(&offset, displacement, sizeof offset);

    uint64_t address = int64_t{offset};
    const unsigned base = modrm_[has_sib] & 7;
    if (modrm_[0] >> 6 != 0 || base != 5) {
      address += registers_.encoded(base | (prefixes_.rex & 1) << 3);
    } else if (!has_sib) {
      address += registers_.rip;
    }
    const unsigned index = has_sib ? (modrm_[1] >> 3 & 7) | (prefixes_.rex & 2) << 2 : 4;
    return index == 4 ? address : address + (registers_.encoded(index) << (modrm_[1] >> 6));
  }

  const abi::Prefixes& prefixes_;
  uint8_t length_;
  Registers& registers_;
  const uint8_t* modrm_;
};

// The real instruction would tell the CPU's maker, and glibc's lazy binding leaves what it wrote on the
// stack.
void save_legacy_state(const Operands& operands) {
  if (reinterpret_cast<uint64_t>(operands.address()) % 16 != 0)
    return operands.fault(SIGSEGV, SI_KERNEL, nullptr);
  VectorState state{};
  state.save();
  state.normalize();
  operands.store(&state.legacy, offsetof(_libc_fpstate, _xmm) + sizeof state.legacy._xmm);
}

// Linux keeps the number of the CPU in the limit of one segment. A program can see three others.
void load_segment_limit(const Operands& operands, Registers& registers) {
  constexpr uint16_t kCode32 = 0x23, kData = 0x2b, kCode = 0x33, kCpuNumber = 0x7b, kPrivilege = 3;
  auto selector = static_cast<uint16_t>(operands.first());
  if (!operands.is_register() && !read_guest(selector, GuestPtr(operands.address())))
    return operands.fault(SIGSEGV, SEGV_MAPERR, operands.address());
  selector |= kPrivilege;
  registers.flags &= ~kZeroFlag;
  if (selector != kCode32 && selector != kData && selector != kCode && selector != kCpuNumber) return;
  registers.flags |= kZeroFlag;
  operands.set(operands.second(), selector == kCpuNumber ? 0 : UINT32_MAX);
}

void store_environment(const Operands& operands) {
  struct {
    uint32_t control, status, tags, pointers[4];
  } environment;
  if (!may_write(GuestPtr(operands.address()), sizeof environment))
    return operands.fault(SIGSEGV, SEGV_MAPERR, operands.address());
  asm volatile("fnstenv %0" : "=m"(environment));
  constexpr uint32_t kUnused = 0xffff'0000;
  environment = {environment.control | kUnused,
                 environment.status | kUnused,
                 environment.tags | kUnused,
                 {0, 0, 0, kUnused}};
  operands.store(&environment, sizeof environment);
}

using Floats = std::array<uint32_t, 8>;
constexpr size_t kHalfBytes = sizeof(Floats) / 2;

Floats vector_register(const VectorState& state, unsigned number) {
  Floats floats;
  memcpy(&floats[0], &state.legacy._xmm[number], kHalfBytes);
  memcpy(&floats[4], &state.upper_halves[2 * size_t{number}], kHalfBytes);
  return floats;
}

void estimate_vector(const abi::Estimate& instruction, const Operands& operands, VectorState& state) {
  const size_t bytes = instruction.floats * sizeof(uint32_t);
  Floats values = vector_register(state, operands.first_number());
  if (!operands.is_register()) {
    if (!instruction.has_vex && reinterpret_cast<uint64_t>(operands.address()) % kHalfBytes != 0 &&
        bytes == kHalfBytes)
      return operands.fault(SIGSEGV, SI_KERNEL, nullptr);
    if (!copy_from_guest(values.data(), GuestPtr(operands.address()), bytes))
      return operands.fault(SIGSEGV, SEGV_MAPERR, operands.address());
  }
  estimate_floats(instruction.function, values.data(), instruction.floats);

  const size_t target = operands.second_number();
  Floats result = vector_register(state, instruction.has_vex ? instruction.vex_register : target);
  if (instruction.has_vex) memset(&result[4], 0, kHalfBytes);
  memcpy(result.data(), values.data(), bytes);
  memcpy(&state.legacy._xmm[target], &result[0], kHalfBytes);
  memcpy(&state.upper_halves[2 * target], &result[4], kHalfBytes);
  if (!instruction.has_vex) return;
  WideState wide;
  wide.save();
  if (wide.features == 0) return;
  wide.clear_upper_half(target);
  wide.load();
}

}  // namespace

void emulate(const abi::Estimate& instruction, Thread& thread) {
  thread.registers.rip += instruction.length;
  const Operands operands(instruction.prefixes, instruction.modrm_at, instruction.length, thread.registers);
  if (instruction.function == abi::Estimate::Function::kFnstenv) return store_environment(operands);
  VectorState state{};
  state.save();
  if (instruction.floats == 0) {
    estimate_on_stack(instruction.function, state);
  } else {
    estimate_vector(instruction, operands, state);
  }
  state.normalize();
  state.load();
}

void emulate(const abi::Trapped& instruction, Thread& thread) {
  using Kind = abi::Trapped::Kind;
  Registers& registers = thread.registers;
  void* const place = reinterpret_cast<void*>(registers.rip);
  registers.rip += instruction.length;
  const Operands operands(instruction.prefixes, instruction.prefixes.bytes + 2, instruction.length,
                          registers);
  switch (instruction.kind) {
    case Kind::kCpuid:
      return identify_cpu(thread);
    case Kind::kXgetbv:
      registers.rax = kVectorFeatures;
      registers.rdx() = 0;
      return;
    case Kind::kRdtscp:
      registers.rcx = 0;
      [[fallthrough]];
    case Kind::kRdtsc:
      return read_tsc(thread);
    case Kind::kRdrand:
    case Kind::kRdseed:
      operands.set(operands.first(), this_host().random.next());
      registers.flags = (registers.flags & ~kArithmeticFlags) | kCarryFlag;
      return;
    case Kind::kRdpid:
      operands.first() = 0;
      return;
    case Kind::kFxsave:
      return save_legacy_state(operands);
    case Kind::kLsl:
      return load_segment_limit(operands, registers);
    case Kind::kSldt:
      return operands.store_word(0);
    case Kind::kStr:
      return operands.store_word(kTaskSelector);
    case Kind::kSmsw:
      return operands.store_word(kMachineStatus);
    case Kind::kSgdt:
      return operands.store_table(kGlobalTable);
    case Kind::kSidt:
      return operands.store_table(kInterruptTable);
    case Kind::kRdpmc:  // as on Linux, for a program that has opened no counter
      note_unsupported("the instruction rdpmc");
      return operands.fault(SIGSEGV, SI_KERNEL, nullptr);
    case Kind::kRdpru:  // the fixed CPU lacks these
    case Kind::kRdpkru:
      note_unsupported((Text() << "the instruction " << instruction.name()).view());
      return operands.fault(SIGILL, ILL_ILLOPN, place);
    case Kind::kNone:
      return;
  }
}

}  // namespace slowlight::runtime
