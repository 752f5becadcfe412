// The part of Slopes that follows curves and the lanes of vectors, and describes a proof that is kept.
#include <algorithm>
#include <bit>

#include "runtime/exec/slopes.hpp"

namespace slowlight::runtime {
namespace {

using Formula = Effect::Formula;
using Step = Curves::Step;

constexpr uint64_t kLaneBytes = 8;

}  // namespace

#define EACH_XMM(move) ".irp i, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15; " move "; .endr"

void Slopes::save_lanes() {
  asm volatile(EACH_XMM("movups %%xmm\\i, 16 * \\i(%0)") : : "r"(lanes_) : "memory");
}

void Slopes::load_lanes() {
  asm volatile(EACH_XMM("movups 16 * \\i(%0), %%xmm\\i") : : "r"(lanes_) : "memory");
}

#undef EACH_XMM

VectorState Slopes::present_vectors(bool without_lanes) {
  VectorState vectors{};
  vectors.save();
  vectors.normalize();
  if (without_lanes) std::ranges::fill(vectors.legacy._xmm, _libc_xmmreg{});
  return vectors;
}

Slopes::Value Slopes::held(Value value) {
  if (value.curve != 0) keep_within(value, value.now, value.now);
  return {value.now, value.slope};
}

// A double's bits are in its order too, as long as it keeps its sign.
Slopes::Value Slopes::bend(Value value, Step step, uint64_t number) {
  if (value.curve == 0) value = with_steady_sign(value, 64);
  require(is_alone_ && curves_.has_room() && Curves::is_quiet(step, value.now));
  if (has_failed()) return {};
  if (value.curve == 0) value.curve = curves_.add_line(value.now, value.slope);
  Value bent{.curve = curves_.add_step(value.curve, step, number)};
  bent.now = curves_.at(bent.curve, 0);
  if (step == Step::kToDouble && value.now < Curves::kExactMax) keep_within(value, 0, Curves::kExactMax - 1);
  require(bent.now != Curves::kBroken);
  bent = with_steady_sign(bent, 64);
  return bent.curve != 0 && curves_.at(bent.curve, rounds_) == bent.now ? held(bent) : bent;
}

// At most one of them may go on varying. The result is not yet cut to its width.
Slopes::Value Slopes::bend_either(Value first, Value second, Step step, Step swapped) {
  if (!first.is_steady() && !second.is_steady()) second = held(second);
  if (!second.is_steady()) first = held(first);
  require(first.is_steady() || second.is_steady());
  if (first.is_steady() && second.is_steady()) return {};
  return second.is_steady() ? bend(first, step, second.now) : bend(second, swapped, first.now);
}

// One is a curve, and the other has a source.
Slopes::Value Slopes::compare_with_word(Value first, Value second) {
  const uint16_t source = first.source | second.source;
  const Value difference = bend_either(first, second, Step::kSubtract, Step::kSubtractFrom);
  if (has_failed()) return {};
  curves_.note_source(read_words_[source - 1].place);
  add_uses(source, -1);
  return difference;
}

// One is a curve, the other is steady, and both are extended by their signs.
std::optional<Slopes::Value> Slopes::combine_with_curve(Effect::Kind kind, Value first, Value second) {
  if (kind == Effect::Kind::kAdd) return bend_either(first, second, Step::kAdd, Step::kAdd);
  if (kind == Effect::Kind::kSubtract)
    return bend_either(first, second, Step::kSubtract, Step::kSubtractFrom);
  if (kind == Effect::Kind::kMultiply) return bend_either(first, second, Step::kMultiply, Step::kMultiply);
  if (second.curve != 0) std::swap(first, second);
  if (kind != Effect::Kind::kAnd || (second.now & (second.now + 1)) != 0) return std::nullopt;
  return low_bits(first, std::countr_one(second.now));
}

// For lea, where one at least is a curve.
std::optional<Slopes::Value> Slopes::sum_with_curve(Value base, Value index, const Operand& operand) {
  const auto scaled = [&](Value value, uint64_t factor, uint64_t more) {
    if (factor != 1) value = bend(value, Step::kMultiply, factor);
    return value.curve == 0 ? Value{value.now + more} : bend(value, Step::kAdd, more);
  };
  if (base.curve == index.curve) return scaled(base, 1 + operand.scale, operand.number);
  if (index.is_steady()) return scaled(base, 1, index.now * operand.scale + operand.number);
  if (base.is_steady()) return scaled(index, operand.scale, base.now + operand.number);
  return std::nullopt;
}

// Of a shift or a wide product or quotient. False if all that it reads is steady, or must be.
bool Slopes::follow_integers(const Effect& effect) {
  const Operand* operands = effect.operands;
  const Formula formula = effect.detail.low;
  const unsigned bits = operands[0].bytes * 8;
  const bool is_shift = formula == Formula::kShiftRight || formula == Formula::kShiftRightSigned;
  Value first = read(operands[is_shift ? 0 : 1]);
  Value second = is_shift || formula == Formula::kSignOf ? Value{} : read(operands[0]);
  if ((formula == Formula::kMultiplyHigh || formula == Formula::kMultiplyHighSigned) && first.is_steady())
    std::swap(first, second);
  if (first.is_steady() || !second.is_steady()) return false;
  first = with_steady_sign(first, bits);
  if (first.is_steady() || static_cast<int64_t>(first.now) < 0) return false;
  if (formula == Formula::kSignOf) return write(operands[0], {}), true;
  if (is_shift) {
    write(operands[0], bend(first, Step::kShiftRight, effect.detail.second));
  } else if (formula == Formula::kDivide) {
    const Value high = read(operands[2]);
    if (!high.is_steady() || high.now != 0 || second.now - 1 >= INT32_MAX) return false;
    write(operands[1], bend(first, Step::kDivide, second.now));
    spoil(operands[2]);
  } else {
    const bool is_signed = formula == Formula::kMultiplyHighSigned;
    write(operands[2], bend(first, is_signed ? Step::kMultiplyHighSigned : Step::kMultiplyHigh, second.now));
    spoil(operands[1]);
  }
  are_flags_spoilt_ = true;
  return true;
}

Slopes::Value Slopes::read_lane(const Effect& effect, uint8_t source, unsigned lane) {
  if (source != Effect::Detail::kOperand) return read_cell(lane_cell(source, lane), 0, 64);
  const Operand& operand = effect.operands[0];
  return operand.bytes > kLaneBytes ? load(place_of(operand) + lane * kLaneBytes, kLaneBytes) : read(operand);
}

Slopes::Value Slopes::compute_lane(const Effect& effect, Formula formula, unsigned lane) {
  if (formula == Formula::kZero) return {};
  const Effect::Detail& detail = effect.detail;
  if (formula == Formula::kFirst) return read_lane(effect, detail.first, lane);
  const Value second = read_lane(effect, detail.second, formula == Formula::kSecondLow ? 0 : lane);
  if (formula == Formula::kSecond || formula == Formula::kSecondLow) return second;
  if (formula == Formula::kToDouble || formula == Formula::kTruncate) {
    const unsigned bits = effect.operands[0].bytes * 8;
    const Value value = formula == Formula::kToDouble ? with_steady_sign(second, bits) : second;
    if (value.is_steady()) return {};
    if (formula == Formula::kToDouble) return bend(value, Step::kToDouble, 0);
    require(value.slope == 0);
    const Value whole = bend(value, Step::kTruncate, 0);
    require(static_cast<int64_t>(whole.now) >> (bits - 1) == static_cast<int64_t>(whole.now) >> 63);
    return with_steady_sign(whole, bits);
  }
  const Value first = read_lane(effect, detail.first, lane);
  if (formula == Formula::kAddLanes) return {0, held(first).slope + held(second).slope};
  if (formula == Formula::kSubtractLanes) return {0, held(first).slope - held(second).slope};
  require(first.slope == 0 && second.slope == 0);
  if (formula == Formula::kAddDouble) return bend_either(first, second, Step::kAddDouble, Step::kAddDouble);
  if (formula == Formula::kSubtractDouble)
    return bend_either(first, second, Step::kSubtractDouble, Step::kSubtractDoubleFrom);
  if (formula == Formula::kMultiplyDouble)
    return bend_either(first, second, Step::kMultiplyDouble, Step::kMultiplyDouble);
  if (formula == Formula::kDivideDouble)
    return bend_either(first, second, Step::kDivideDouble, Step::kDivideDoubleInto);
  return bend_either(first, second, Step::kCompareDouble, Step::kCompareDouble);
}

void Slopes::follow_lanes(const Effect& effect) {
  const Effect::Detail& detail = effect.detail;
  const Formula formulas[] = {detail.low, detail.high};
  Value values[2];
  for (const unsigned lane : {0, 1}) {
    if (formulas[lane] != Formula::kNone) values[lane] = compute_lane(effect, formulas[lane], lane);
  }
  for (const unsigned lane : {0, 1}) {
    if (formulas[lane] == Formula::kNone || formulas[lane] == Formula::kCompareDouble) continue;
    const Operand& operand = effect.operands[0];
    if (detail.target != Effect::Detail::kOperand) {
      write_cell(lane_cell(detail.target, lane), 0, 64, values[lane]);
    } else if (operand.bytes > kLaneBytes) {
      store(place_of(operand) + lane * kLaneBytes, kLaneBytes, values[lane]);
    } else {
      write(operand, values[lane]);
    }
  }
}

// False if it is left to the rule for any instruction.
bool Slopes::follow_detail(const Effect& effect) {
  if (effect.detail.low != Formula::kNone && effect.detail.low < Formula::kZero)
    return follow_integers(effect);
  if ((effect.vectors_read | effect.vectors_written) == 0) return false;
  save_lanes();
  if (effect.detail.low != Formula::kNone || effect.detail.high != Formula::kNone)
    return follow_lanes(effect), true;
  for (unsigned lane = 0; lane < kLanes; ++lane) {
    Cell& cell = lane_cell(lane / 2, lane % 2);
    if (effect.vectors_read >> lane / 2 & 1) require_steady(read_cell(cell, 0, 64));
    if (effect.vectors_written >> lane / 2 & 1) write_cell(cell, 0, 64, {});
  }
  return false;
}

uint16_t Slopes::note_read(uint64_t address) {
  const auto* place = reinterpret_cast<const uint64_t*>(address & -sizeof(uint64_t));
  const size_t at = std::ranges::find(read_words_, place, &ReadWord::place) - read_words_.begin();
  if (at == read_words_.size()) read_words_.push_back({place, 0});
  ++read_words_[at].uses;
  return at < UINT16_MAX ? at + 1 : 0;
}

void Slopes::add_uses(uint16_t source, int uses) {
  if (source != 0) read_words_[source - 1].uses += uses;
}

bool Slopes::can_be_kept() const {
  return is_alone_ && notes_reads_ && curves_.has_all_ranges() && changes_nothing_live();
}

void Slopes::describe(Vector<Input>& inputs, Vector<const uint64_t*>& written, Curves& curves) {
  for (const Cell& cell : cells().subspan(kFixed)) written.push_back(cell.place);
  for (const Cell& cell : cells().subspan(sourced_cells_)) {
    if (cell.is_live) inputs.push_back({cell.place, *cell.place});
  }
  for (size_t index = 0; index < read_words_.size(); ++index) {
    const auto& [place, uses] = read_words_[index];
    if (index >= sourced_cells_ || cells_[index].is_live) inputs.push_back({place, *place, uses == 0});
    if (uses != 0) curves_.forget_source(place);
  }
  curves = curves_;
}

void Slopes::will_store_quotient(uint64_t address, uint64_t value, uint64_t slope, uint64_t limit,
                                 uint64_t divisor) {
  keep_within({value, slope}, 0, limit - 1);
  store(address, sizeof value, slope == 0 ? Value{} : bend({value, slope}, Step::kDivide, divisor));
}

}  // namespace slowlight::runtime
