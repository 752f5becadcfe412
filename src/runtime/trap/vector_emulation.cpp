#include "runtime/trap/vector_emulation.hpp"

#include <algorithm>
#include <array>
#include <cstring>

#include "runtime/cpu/estimates.hpp"
#include "runtime/cpu/fixed_cpu.hpp"

namespace slowlight::runtime {
namespace {

using contract::Emulated;

// Without what would tell the CPU's maker. glibc's lazy binding leaves what it saved on the stack.
VectorState fixed_state() {
  VectorState state{};
  state.save();
  state.normalize();
  return state;
}

// The fixed CPU lacks these registers, so unless they are packed they have no place but the real one's.
bool save_wide_state(const Operands& operands, uint64_t wanted, uint64_t& saved) {
  WideState wide;
  wide.save();
  saved = wide.features & wanted;
  size_t offset = sizeof(VectorState);
  for (size_t index = 0; index < std::size(WideState::kParts); ++index) {
    const WideState::Part& part = WideState::kParts[index];
    if (!(saved >> part.feature & 1)) continue;
    if (operands.instruction.kind == Emulated::Kind::kXsave) {
      pay_for_instructions();
      note_unsupported("xsave of AVX-512 or APX registers (has the real CPU's layout)");
      offset = WideState::real_offset(index);
    }
    const size_t bytes = part.words * sizeof(uint64_t);
    if (!operands.store(operands.address() + offset, wide.words + part.first_word, bytes)) return false;
    offset += bytes;
  }
  return true;
}

// The running thread's vector registers and masks, at their full width.
class VectorRegisters {
 public:
  using Value = std::array<char, 64>;

  explicit VectorRegisters(VectorState& state) : state_(state) { wide_.save(); }

  uint64_t mask(unsigned number) const { return wide_.words[WideState::kParts[0].first_word + number]; }

  Value get(unsigned number) {
    Value value;
    for (size_t at = 0; at < value.size(); at += kPartBytes)
      memcpy(&value[at], place(number, at), kPartBytes);
    return value;
  }

  // What the VectorState does not hold goes to the CPU at once.
  void set(unsigned number, const Value& value) {
    for (size_t at = 0; at < value.size(); at += kPartBytes)
      memcpy(place(number, at), &value[at], kPartBytes);
    if (std::any_of(value.begin() + (number < 16 ? 32 : 0), value.end(), std::identity()))
      wide_.features |= uint64_t{1} << WideState::kParts[number < 16 ? 1 : 2].feature;
    if (wide_.features != 0) wide_.load();
  }

 private:
  static constexpr size_t kPartBytes = 16;

  void* place(size_t number, size_t at) {
    if (number >= 16) return wide_.words + WideState::kParts[2].first_word + 8 * (number - 16) + at / 8;
    if (at >= 32) return wide_.words + WideState::kParts[1].first_word + 4 * number + (at - 32) / 8;
    if (at != 0) return &state_.upper_halves[2 * number];
    return &state_.legacy._xmm[number];
  }

  VectorState& state_;
  WideState wide_{};
};

bool estimate_vector(const Operands& operands, VectorState& state) {
  using enum Emulated::Vectors::Encoding;
  constexpr size_t kXmmBytes = 16;
  const Emulated::Vectors& form = operands.instruction.vectors;
  const size_t lane_bytes = form.lane_bytes;
  VectorRegisters registers(state);
  VectorRegisters::Value values = registers.get(form.source);
  const uint64_t chosen = form.mask == 0 ? UINT64_MAX : registers.mask(form.mask);
  if (operands.instruction.second.is_memory()) {
    if (form.encoding == kSse && form.lanes > 1 && !operands.is_aligned(kXmmBytes)) return false;
    for (size_t lane = 0, at = 0; lane < form.lanes; ++lane, at += lane_bytes) {
      if ((chosen >> lane & 1) &&
          !operands.load(&values[at], operands.address() + (form.broadcasts ? 0 : at), lane_bytes))
        return false;
    }
  }
  estimate_lanes(operands.instruction, values.data(), state.legacy.mxcsr);

  const VectorRegisters::Value left_out = form.zeroes ? VectorRegisters::Value{} : registers.get(form.target);
  VectorRegisters::Value result = registers.get(form.rest);
  if (form.encoding != kSse) std::fill(result.begin() + kXmmBytes, result.end(), 0);
  for (size_t lane = 0, at = 0; lane < form.lanes; ++lane, at += lane_bytes) {
    memcpy(&result[at], chosen >> lane & 1 ? &values[at] : &left_out[at], lane_bytes);
  }
  registers.set(form.target, result);
  return true;
}

}  // namespace

bool save_legacy_state(const Operands& operands) {
  const VectorState state = fixed_state();
  return operands.is_aligned(16) && operands.store(operands.address(), &state.legacy,
                                                   offsetof(_libc_fpstate, _xmm) + sizeof state.legacy._xmm);
}

bool save_chosen_state(const Operands& operands) {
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
  constexpr uint64_t kIsPacked = uint64_t{1} << 63;
  const bool packs = operands.instruction.kind == Emulated::Kind::kXsavec;
  const uint64_t area = operands.address();
  const uint64_t wanted = operands.registers.rdx() << 32 | static_cast<uint32_t>(operands.registers.rax);
  uint64_t before = 0, wide = 0;
  if (!operands.is_aligned(alignof(VectorState)) ||
      (!packs && !operands.load(&before, area + kHeader, sizeof before)))
    return false;
  const VectorState state = fixed_state();
  for (const auto& [begin, end, features] : kParts) {
    if ((wanted & features) &&
        !operands.store(area + begin, reinterpret_cast<const char*>(&state) + begin, end - begin))
      return false;
  }
  if (!save_wide_state(operands, wanted, wide)) return false;
  const uint64_t header[] = {(before & ~wanted) | (state.features_in_use & wanted) | wide,
                             kIsPacked | (wanted & kVectorFeatures) | wide};
  return operands.store(area + kHeader, header, packs ? sizeof header : sizeof header[0]);
}

bool store_environment(const Operands& operands) {
  struct {
    struct {
      uint32_t control, status, tags, pointers[4];
    } environment;
    uint8_t registers[8][10];
  } saved;
  auto& environment = saved.environment;
  const bool has_registers = operands.instruction.kind == Emulated::Kind::kFnsave;
  const size_t bytes = has_registers ? sizeof saved : sizeof environment;
  if (!may_write(GuestPtr<void>(operands.address()), bytes))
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
  return operands.store(operands.address(), &saved, bytes);
}

bool estimate(const Operands& operands) {
  VectorState state{};
  state.save();
  if (operands.instruction.vectors.lanes == 0) {
    estimate_on_stack(operands.instruction.kind, state);
  } else if (!estimate_vector(operands, state)) {
    return false;
  }
  state.normalize();
  state.load();
  return true;
}

}  // namespace slowlight::runtime
