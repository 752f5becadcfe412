#include "runtime/trap/emulation.hpp"

#include <array>
#include <cstring>
#include <optional>

#include "runtime/cpu/estimates.hpp"
#include "runtime/cpu/fixed_cpu.hpp"
#include "runtime/cpu/operand_address.hpp"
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

  void* address(size_t offset = 0) const {
    return reinterpret_cast<void*>(offset + operand_address(prefixes_, modrm_, registers_.rip, registers_));
  }

  // False if it has faulted.
  bool store(const void* bytes, size_t count, size_t offset = 0) const {
    if (copy_to_guest(GuestPtr(address(offset)), bytes, count)) return true;
    fault(SIGSEGV, SEGV_MAPERR, address(offset));
    return false;
  }

  // In memory it takes two bytes, whatever the prefixes say.
  void store_word(uint64_t value) const {
    if (is_register()) return set(first(), value);
    store(&value, 2);
  }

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

// The fixed CPU lacks these registers, so they have no place but the real one's. Returns their features.
std::optional<uint64_t> save_wide_state(const Operands& operands, uint64_t wanted) {
  WideState wide;
  wide.save();
  for (size_t index = 0; index < std::size(WideState::kParts); ++index) {
    const WideState::Part& part = WideState::kParts[index];
    if (!((wide.features & wanted) >> part.feature & 1)) continue;
    note_unsupported("xsave of AVX-512 or APX registers (has the real CPU's layout)");
    if (!operands.store(wide.words + part.first_word, part.words * sizeof(uint64_t),
                        WideState::real_offset(index)))
      return std::nullopt;
  }
  return wide.features & wanted;
}

void save_chosen_state(const Operands& operands, uint64_t wanted) {
  struct Part {
    size_t begin, end;
    uint64_t features;
  };
  constexpr size_t kStatus = offsetof(_libc_fpstate, mxcsr), kX87 = offsetof(_libc_fpstate, _st),
                   kSse = offsetof(_libc_fpstate, _xmm), kHeader = offsetof(VectorState, features_in_use);
  constexpr Part kParts[] = {{0, kStatus, 1},
                             {kStatus, kX87, 6},
                             {kX87, kSse, 1},
                             {kSse, kSse + sizeof(_libc_fpstate::_xmm), 2},
                             {offsetof(VectorState, upper_halves), sizeof(VectorState), 4}};
  if (reinterpret_cast<uint64_t>(operands.address()) % alignof(VectorState) != 0)
    return operands.fault(SIGSEGV, SI_KERNEL, nullptr);
  uint64_t in_use = 0;
  if (!read_guest(in_use, GuestPtr(operands.address(kHeader))))
    return operands.fault(SIGSEGV, SEGV_MAPERR, operands.address(kHeader));
  VectorState state{};
  state.save();
  state.normalize();
  for (const auto& [begin, end, features] : kParts) {
    if ((wanted & features) && !operands.store(reinterpret_cast<char*>(&state) + begin, end - begin, begin))
      return;
  }
  const std::optional<uint64_t> wide = save_wide_state(operands, wanted);
  if (!wide) return;
  in_use = (in_use & ~wanted) | (state.features_in_use & wanted) | *wide;
  operands.store(&in_use, sizeof in_use, kHeader);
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

// For fnstenv, or with the registers fnsave.
void store_environment(const Operands& operands, bool has_registers) {
  struct {
    struct {
      uint32_t control, status, tags, pointers[4];
    } environment;
    uint8_t registers[8][10];
  } saved;
  auto& environment = saved.environment;
  const size_t bytes = has_registers ? sizeof saved : sizeof environment;
  if (!may_write(GuestPtr(operands.address()), bytes))
    return operands.fault(SIGSEGV, SEGV_MAPERR, operands.address());
  if (has_registers) {
    asm volatile("fnsave %0" : "=m"(saved));
  } else {
    asm volatile("fnstenv %0" : "=m"(environment));
  }
  constexpr uint32_t kUnused = 0xffff'0000;
  environment = {environment.control | kUnused,
                 environment.status | kUnused,
                 environment.tags | kUnused,
                 {0, 0, 0, kUnused}};
  operands.store(&saved, bytes);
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
  if (instruction.stores_pointers())
    return store_environment(operands, instruction.function == abi::Estimate::Function::kFnsave);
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
    case Kind::kXsave:
      return save_chosen_state(operands, registers.rdx() << 32 | static_cast<uint32_t>(registers.rax));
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
