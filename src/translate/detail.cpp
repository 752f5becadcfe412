#include "translate/detail.hpp"

#include <algorithm>

#include "translate/decoder.hpp"

namespace slowlight::translate {
namespace {

using contract::Effect;
using Detail = Effect::Detail;
using Formula = Effect::Formula;

bool is_vector(const ZydisDecodedOperand& operand) {
  return operand.type == ZYDIS_OPERAND_TYPE_REGISTER && operand.reg.value >= ZYDIS_REGISTER_XMM0 &&
         operand.reg.value <= ZYDIS_REGISTER_ZMM31;
}

Detail of_integers(const ZydisDecodedInstruction& found, std::span<const ZydisDecodedOperand> operands) {
  if (found.operand_width < 32) return {};
  const bool is_wide = found.operand_width == 64;
  switch (found.mnemonic) {
    case ZYDIS_MNEMONIC_SHR:
    case ZYDIS_MNEMONIC_SAR:
      if (operands[1].type != ZYDIS_OPERAND_TYPE_IMMEDIATE) return {};
      return {.low = found.mnemonic == ZYDIS_MNEMONIC_SHR ? Formula::kShiftRight : Formula::kShiftRightSigned,
              .second = static_cast<uint8_t>(operands[1].imm.value.u % found.operand_width)};
    case ZYDIS_MNEMONIC_CDQ:
    case ZYDIS_MNEMONIC_CQO:
      return {Formula::kSignOf};
    case ZYDIS_MNEMONIC_MUL:
      return {is_wide ? Formula::kMultiplyHigh : Formula::kNone};
    case ZYDIS_MNEMONIC_IMUL:
      return {is_wide ? Formula::kMultiplyHighSigned : Formula::kNone};
    case ZYDIS_MNEMONIC_DIV:
    case ZYDIS_MNEMONIC_IDIV:
      return {Formula::kDivide};
    default:
      return {};
  }
}

// What it leaves in the two lanes of its first operand, from its last two.
std::pair<Formula, Formula> formulas_of(ZydisMnemonic mnemonic, std::span<const ZydisDecodedOperand> named) {
#define BOTH(name)            \
  case ZYDIS_MNEMONIC_##name: \
  case ZYDIS_MNEMONIC_V##name
  const bool to_vector = is_vector(named.front()), from_vector = is_vector(named.back());
  const ZydisDecodedOperand& first = named[named.size() - 2];
  // clang-format off
  switch (mnemonic) {
    BOTH(MOVAPS): BOTH(MOVAPD): BOTH(MOVUPS): BOTH(MOVUPD): BOTH(MOVDQA): BOTH(MOVDQU):
      return {Formula::kSecond, Formula::kSecond};
    BOTH(MOVSD):
      if (to_vector && from_vector) return {Formula::kSecond, Formula::kFirst};
      [[fallthrough]];
    BOTH(MOVQ):
      return {Formula::kSecond, to_vector ? Formula::kZero : Formula::kNone};
    BOTH(PUNPCKLQDQ): BOTH(UNPCKLPD): BOTH(MOVLHPS): BOTH(MOVHPS): BOTH(MOVHPD):
      if (!to_vector) return {};
      return {Formula::kFirst, Formula::kSecondLow};
    BOTH(PXOR): BOTH(XORPS): BOTH(XORPD):
      if (!from_vector || first.reg.value != named.back().reg.value) return {};
      return {Formula::kZero, Formula::kZero};
    BOTH(PADDQ): return {Formula::kAddLanes, Formula::kAddLanes};
    BOTH(PSUBQ): return {Formula::kSubtractLanes, Formula::kSubtractLanes};
    BOTH(ADDSD): return {Formula::kAddDouble, Formula::kFirst};
    BOTH(SUBSD): return {Formula::kSubtractDouble, Formula::kFirst};
    BOTH(MULSD): return {Formula::kMultiplyDouble, Formula::kFirst};
    BOTH(DIVSD): return {Formula::kDivideDouble, Formula::kFirst};
    BOTH(CVTSI2SD): return {Formula::kToDouble, Formula::kFirst};
    BOTH(CVTTSD2SI):
      if (!from_vector) return {};
      return {Formula::kTruncate, Formula::kNone};
    BOTH(COMISD): BOTH(UCOMISD): return {Formula::kCompareDouble, Formula::kNone};
    default: return {};
  }
    // clang-format on
#undef BOTH
}

Detail of_lanes(ZydisMnemonic mnemonic, std::span<const ZydisDecodedOperand> named) {
  const auto is_followed = [](const ZydisDecodedOperand& operand) {
    if (operand.type != ZYDIS_OPERAND_TYPE_REGISTER)
      return operand.type == ZYDIS_OPERAND_TYPE_MEMORY && operand.size <= 128;
    return (operand.reg.value >= ZYDIS_REGISTER_XMM0 && operand.reg.value <= ZYDIS_REGISTER_XMM15) ||
           decoder().registers[operand.reg.value] < kRegisterCount;
  };
  if (named.size() < 2 || !std::ranges::all_of(named, is_followed)) return {};
  const auto number_of = [](const ZydisDecodedOperand& operand) {
    return is_vector(operand) ? vector_number(operand.reg.value) : Detail::kOperand;
  };
  const auto [low, high] = formulas_of(mnemonic, named);
  Detail detail{low, high, number_of(named.front()), number_of(named[named.size() - 2]),
                number_of(named.back())};
  for (Formula* formula : {&detail.low, &detail.high}) {
    if (*formula == Formula::kFirst && detail.first == detail.target) *formula = Formula::kNone;
  }
  return detail;
}

}  // namespace

void add_detail(const ZydisDecodedInstruction& found, std::span<const ZydisDecodedOperand> operands,
                Effect& effect) {
  if (found.mnemonic == ZYDIS_MNEMONIC_VZEROALL) effect.vectors_written = UINT16_MAX;
  for (const ZydisDecodedOperand& operand : operands) {
    if (!is_vector(operand)) continue;
    const uint16_t bit = 1 << vector_number(operand.reg.value);
    if (operand.actions != ZYDIS_OPERAND_ACTION_WRITE || operand.size < 128) effect.vectors_read |= bit;
    if (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) effect.vectors_written |= bit;
  }
  effect.detail = (effect.vectors_read | effect.vectors_written) != 0
                      ? of_lanes(found.mnemonic, operands.first(found.operand_count_visible))
                      : of_integers(found, operands);
}

}  // namespace slowlight::translate
