#include "translate/effect.hpp"

#include <algorithm>
#include <span>

#include "translate/decoder.hpp"
#include "translate/detail.hpp"

namespace slowlight::translate {
namespace {

using contract::Effect, contract::Operand;

constexpr Operand constant(int64_t number) {
  return {.kind = Operand::Kind::kConstant, .bytes = 8, .number = number};
}

uint8_t number_of(ZydisRegister name) {
  const Register found = decoder().registers[name];
  return found == kRip          ? Operand::kRip
         : found == kNoRegister ? Operand::kNoRegister
                                : static_cast<uint8_t>(found);
}

class Describer {
 public:
  Describer(const ZydisDecodedInstruction& found, const ZydisDecodedOperand* operands)
      : found_(found), operands_(operands, found.operand_count) {}

  Effect effect() const {
    using Kind = Effect::Kind;
    if (is(ZYDIS_MNEMONIC_SYSCALL)) return {Kind::kCall};
    if (is(ZYDIS_MNEMONIC_NOP, ZYDIS_MNEMONIC_ENDBR64, ZYDIS_MNEMONIC_PAUSE, ZYDIS_MNEMONIC_LFENCE,
           ZYDIS_MNEMONIC_MFENCE, ZYDIS_MNEMONIC_SFENCE) ||
        is_in(ZYDIS_CATEGORY_PREFETCH))
      return {Kind::kOther};
    if (is(ZYDIS_MNEMONIC_RDTSC, ZYDIS_MNEMONIC_RDTSCP)) return with_all_operands(Kind::kReadCounter);
    if (!is_known()) return opaque();
    if (is_in(ZYDIS_CATEGORY_CMOV))
      return {Kind::kChoose, static_cast<uint8_t>(found_.opcode & 15), {at(0), at(0), at(1)}};
    switch (found_.mnemonic) {
      case ZYDIS_MNEMONIC_MOV:
        if (at(0).kind == Operand::Kind::kNone) return {};  // a segment's selector
        [[fallthrough]];
      case ZYDIS_MNEMONIC_MOVZX:
        return {Kind::kMove, 0, {at(0), at(1)}};
      case ZYDIS_MNEMONIC_PUSH:
        return {Kind::kMove, 0, {at(2), at(0)}};
      case ZYDIS_MNEMONIC_POP:
        return at(0).kind == Operand::Kind::kRegister ? Effect{Kind::kMove, 0, {at(0), at(2)}} : Effect{};
      case ZYDIS_MNEMONIC_MOVSX:
      case ZYDIS_MNEMONIC_MOVSXD:
      case ZYDIS_MNEMONIC_CDQE:
        return {Kind::kExtendSign, 0, {at(0), at(1)}};
      case ZYDIS_MNEMONIC_LEA:
        return {Kind::kAddress, 0, {at(0), at(1)}};
      default:
        return arithmetic();
    }
  }

 private:
  bool is(auto... mnemonics) const { return ((found_.mnemonic == mnemonics) || ...); }
  bool is_in(auto... categories) const { return ((found_.meta.category == categories) || ...); }

  Operand at(size_t index) const {
    Operand operand = describe(operands_[index]);
    operand.is_short = found_.address_width == 32;
    return operand;
  }

  bool names_one_register_twice() const {
    return operands_[0].type == ZYDIS_OPERAND_TYPE_REGISTER &&
           operands_[1].type == ZYDIS_OPERAND_TYPE_REGISTER &&
           operands_[0].reg.value == operands_[1].reg.value;
  }

  bool numbers_bit() const {
    return is(ZYDIS_MNEMONIC_BT, ZYDIS_MNEMONIC_BTC, ZYDIS_MNEMONIC_BTR, ZYDIS_MNEMONIC_BTS) &&
           operands_[0].type == ZYDIS_OPERAND_TYPE_MEMORY && operands_[1].type == ZYDIS_OPERAND_TYPE_REGISTER;
  }

  bool is_usual() const {
    return is(ZYDIS_MNEMONIC_LEA, ZYDIS_MNEMONIC_LEAVE) ||
           is_in(ZYDIS_CATEGORY_DATAXFER, ZYDIS_CATEGORY_BINARY, ZYDIS_CATEGORY_LOGICAL,
                 ZYDIS_CATEGORY_LOGICAL_FP, ZYDIS_CATEGORY_SHIFT, ZYDIS_CATEGORY_ROTATE,
                 ZYDIS_CATEGORY_BITBYTE, ZYDIS_CATEGORY_BMI1, ZYDIS_CATEGORY_BMI2, ZYDIS_CATEGORY_LZCNT,
                 ZYDIS_CATEGORY_CMOV, ZYDIS_CATEGORY_SETCC, ZYDIS_CATEGORY_CONVERT, ZYDIS_CATEGORY_SEMAPHORE,
                 ZYDIS_CATEGORY_PUSH, ZYDIS_CATEGORY_POP, ZYDIS_CATEGORY_CALL, ZYDIS_CATEGORY_RET,
                 ZYDIS_CATEGORY_COND_BR, ZYDIS_CATEGORY_UNCOND_BR, ZYDIS_CATEGORY_SSE, ZYDIS_CATEGORY_AVX,
                 ZYDIS_CATEGORY_AVX2, ZYDIS_CATEGORY_BROADCAST, ZYDIS_CATEGORY_VFMA, ZYDIS_CATEGORY_STTNI,
                 ZYDIS_CATEGORY_AES, ZYDIS_CATEGORY_PCLMULQDQ);
  }

  bool is_of_fixed_cpu() const {
    return found_.encoding == ZYDIS_INSTRUCTION_ENCODING_LEGACY ||
           found_.encoding == ZYDIS_INSTRUCTION_ENCODING_VEX;
  }

  Effect opaque() const {
    if (is_in(ZYDIS_CATEGORY_RDRAND, ZYDIS_CATEGORY_RDSEED, ZYDIS_CATEGORY_CLZERO, ZYDIS_CATEGORY_PKU) ||
        is(ZYDIS_MNEMONIC_ENTER))
      return {};
    if (numbers_bit())
      return {.kind = Effect::Kind::kOpaque, .operands = {at(0), at(1)}, .numbers_bit = true};
    Effect effect{Effect::Kind::kOpaque};
    effect.repeats =
        found_.attributes & (ZYDIS_ATTRIB_HAS_REP | ZYDIS_ATTRIB_HAS_REPE | ZYDIS_ATTRIB_HAS_REPNE);
    const bool compares = found_.cpu_flags->modified & ZYDIS_CPUFLAG_ZF;
    effect.ends_if_equal = compares && found_.attributes & ZYDIS_ATTRIB_HAS_REPNE;
    effect.ends_if_unequal = compares && found_.attributes & ZYDIS_ATTRIB_HAS_REPE;
    size_t count = 0;
    for (size_t i = 0; i < operands_.size(); ++i) {
      const ZydisDecodedOperand& operand = operands_[i];
      if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY || operand.mem.type == ZYDIS_MEMOP_TYPE_AGEN) continue;
      effect.operands[count++] = at(i);
      effect.holds_state |= operand.size / 8 > UINT8_MAX;
      if (operand.mem.type != ZYDIS_MEMOP_TYPE_VSIB) continue;
      const Indices lanes = lanes_of(found_, operands_.data(), operand);
      effect.indices = {lanes.source, lanes.bytes, lanes.count};
    }
    return effect;
  }

  bool is_known() const {
    const auto is_plain = [&](const ZydisDecodedOperand& operand) {
      if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY || operand.mem.type == ZYDIS_MEMOP_TYPE_AGEN) return true;
      return operand.mem.type == ZYDIS_MEMOP_TYPE_MEM && operand.mem.segment != ZYDIS_REGISTER_GS &&
             operand.size != 0 && operand.size <= 256 && !numbers_bit();
    };
    const bool is_masked = is(ZYDIS_MNEMONIC_MASKMOVQ, ZYDIS_MNEMONIC_MASKMOVDQU, ZYDIS_MNEMONIC_VMASKMOVDQU,
                              ZYDIS_MNEMONIC_VMASKMOVPS, ZYDIS_MNEMONIC_VMASKMOVPD, ZYDIS_MNEMONIC_VPMASKMOVD,
                              ZYDIS_MNEMONIC_VPMASKMOVQ);
    return is_usual() && !is_masked && is_of_fixed_cpu() && found_.address_width == 64 &&
           std::ranges::all_of(operands_, is_plain) &&
           !is(ZYDIS_MNEMONIC_POPF, ZYDIS_MNEMONIC_POPFQ, ZYDIS_MNEMONIC_PUSHF, ZYDIS_MNEMONIC_PUSHFQ);
  }

  Effect arithmetic() const {
    using Kind = Effect::Kind;
    const auto in_place = [&](Kind kind, Operand other) { return Effect{kind, 0, {at(0), at(0), other}}; };
    if (is(ZYDIS_MNEMONIC_ADD)) return in_place(Kind::kAdd, at(1));
    if (is(ZYDIS_MNEMONIC_SUB)) return in_place(Kind::kSubtract, at(1));
    if (is(ZYDIS_MNEMONIC_INC)) return in_place(Kind::kAdd, constant(1));
    if (is(ZYDIS_MNEMONIC_DEC)) return in_place(Kind::kSubtract, constant(1));
    if (is(ZYDIS_MNEMONIC_AND)) return in_place(Kind::kAnd, at(1));
    if (is(ZYDIS_MNEMONIC_OR)) return in_place(Kind::kOr, at(1));
    if (is(ZYDIS_MNEMONIC_CMP)) return {Kind::kSubtract, 0, {{}, at(0), at(1)}};
    if (is(ZYDIS_MNEMONIC_TEST))
      return {Kind::kAnd, 0, {{}, at(0), names_one_register_twice() ? constant(-1) : at(1)}};
    if (is(ZYDIS_MNEMONIC_XOR) && names_one_register_twice()) return {Kind::kMove, 0, {at(0), constant(0)}};
    if (is(ZYDIS_MNEMONIC_SHL) && at(1).kind == Operand::Kind::kConstant && at(1).number > 0 &&
        at(1).number < found_.operand_width - 1)
      return in_place(Kind::kMultiply, constant(int64_t{1} << at(1).number));
    if (const size_t count = found_.operand_count_visible; is(ZYDIS_MNEMONIC_IMUL) && count > 1)
      return {Kind::kMultiply, 0, {at(0), at(count - 2), at(count - 1)}};
    return with_all_operands(Kind::kOther);
  }

  Effect with_all_operands(Effect::Kind kind) const {
    Effect effect{kind};
    size_t count = 0;
    for (const ZydisDecodedOperand& found : operands_) {
      Operand operand = describe(found);
      if (operand.kind == Operand::Kind::kNone || operand.kind == Operand::Kind::kConstant) continue;
      if (count == std::size(effect.operands)) return opaque();
      operand.is_read |= is(ZYDIS_MNEMONIC_BSF, ZYDIS_MNEMONIC_BSR);  // which leave their result alone for 0
      effect.operands[count++] = operand;
    }
    return effect;
  }

  const ZydisDecodedInstruction& found_;
  std::span<const ZydisDecodedOperand> operands_;
};

}  // namespace

Operand describe(const ZydisDecodedOperand& found) {
  Operand operand{.bytes = static_cast<uint8_t>(found.size / 8),
                  .is_read = (found.actions & ~ZYDIS_OPERAND_ACTION_WRITE) != 0,
                  .is_written = (found.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0};
  if (found.type == ZYDIS_OPERAND_TYPE_IMMEDIATE) return constant(found.imm.value.s);
  if (found.type == ZYDIS_OPERAND_TYPE_REGISTER && number_of(found.reg.value) < Operand::kRip) {
    const bool is_high = found.reg.value >= ZYDIS_REGISTER_AH && found.reg.value <= ZYDIS_REGISTER_BH;
    operand.kind = is_high ? Operand::Kind::kHighByte : Operand::Kind::kRegister;
    operand.base = number_of(found.reg.value);
  } else if (found.type == ZYDIS_OPERAND_TYPE_MEMORY) {
    const bool is_pushed = found.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN && operand.is_written &&
                           found.mem.base == ZYDIS_REGISTER_RSP;
    operand.kind = found.mem.segment == ZYDIS_REGISTER_FS   ? Operand::Kind::kFsMemory
                   : found.mem.segment == ZYDIS_REGISTER_GS ? Operand::Kind::kGsMemory
                                                            : Operand::Kind::kMemory;
    operand.base = number_of(found.mem.base);
    operand.index = number_of(found.mem.index);
    operand.scale = found.mem.scale;
    operand.number = is_pushed ? -int64_t{operand.bytes} : found.mem.disp.value;
  }
  return operand;
}

Indices lanes_of(const ZydisDecodedInstruction& found, const ZydisDecodedOperand* operands,
                 const ZydisDecodedOperand& operand) {
  const bool is_vex = found.encoding == ZYDIS_INSTRUCTION_ENCODING_VEX;
  const uint8_t index_bytes = found.opcode % 2 != 0 ? 8 : 4;
  const uint8_t element_bytes = (is_vex ? found.raw.vex.W : found.raw.evex.W) ? 8 : 4;
  return {is_vex ? Indices::Kind::kVex : Indices::Kind::kEvex,
          vector_number(operand.mem.index),
          index_bytes,
          static_cast<uint8_t>(found.avx.vector_length / 8 / std::max(index_bytes, element_bytes)),
          is_vex ? vector_number(operands[2].reg.value) : found.raw.evex.aaa,
          element_bytes};
}

Effect effect_of(ByteView text) {
  ZydisDecodedInstruction found;
  ZydisDecodedOperand operands[ZYDIS_MAX_OPERAND_COUNT];
  if (ZYAN_FAILED(zydis().decode_full(&decoder().settings, text.data(), text.size(), &found, operands)))
    return {};
  Effect effect = Describer(found, operands).effect();
  effect.tests_parity = found.cpu_flags->tested & (ZYDIS_CPUFLAG_PF | ZYDIS_CPUFLAG_AF);
  effect.pushes_flags = found.mnemonic == ZYDIS_MNEMONIC_PUSHF || found.mnemonic == ZYDIS_MNEMONIC_PUSHFQ;
  effect.pops_flags = found.mnemonic == ZYDIS_MNEMONIC_POPF || found.mnemonic == ZYDIS_MNEMONIC_POPFQ;
  constexpr uint32_t kMainFlags = ZYDIS_CPUFLAG_CF | ZYDIS_CPUFLAG_ZF | ZYDIS_CPUFLAG_SF | ZYDIS_CPUFLAG_OF;
  const ZydisAccessedFlags& flags = *found.cpu_flags;
  effect.tests_flags = flags.tested & kMainFlags;
  // A shift by nothing leaves them all.
  effect.replaces_flags = ((flags.modified | flags.set_0 | flags.set_1) & kMainFlags) == kMainFlags &&
                          found.meta.category != ZYDIS_CATEGORY_SHIFT;
  if (effect.kind == Effect::Kind::kOther) add_detail(found, {operands, found.operand_count}, effect);
  effect.is_atomic = (found.attributes & ZYDIS_ATTRIB_HAS_LOCK) ||
                     (found.mnemonic == ZYDIS_MNEMONIC_XCHG && operands[0].type == ZYDIS_OPERAND_TYPE_MEMORY);
  return effect;
}

}  // namespace slowlight::translate
