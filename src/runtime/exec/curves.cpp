#include "runtime/exec/curves.hpp"

#include <algorithm>
#include <span>

#include "base/check.hpp"

namespace slowlight::runtime {
namespace {

using Step = Curves::Step;

uint32_t present_control() {
  uint32_t control = 0;
  asm volatile("stmxcsr %0" : "=m"(control));
  return control;
}

// The guest's registers are in the CPU, so this borrows one, and MXCSR.
#define WITH_XMM0(code)                                            \
  asm volatile("movups %%xmm0, %[kept]; ldmxcsr %[control]; " code \
               "; movups %[kept], %%xmm0; ldmxcsr %[present]"      \
               : [value] "+r"(value), [kept] "=m"(kept)            \
               : [other] "m"(other), [control] "m"(control), [present] "m"(present))
#define ON_DOUBLES(name) WITH_XMM0("movq %[value], %%xmm0; " name " %[other], %%xmm0; movq %%xmm0, %[value]")

uint64_t on_doubles(Step step, uint64_t first, uint64_t second, uint32_t control) {
  const bool swaps = step == Step::kSubtractDoubleFrom || step == Step::kDivideDoubleInto;
  uint64_t value = swaps ? second : first, kept[2];
  const uint64_t other = swaps ? first : second;
  const uint32_t present = present_control();
  if (step == Step::kTruncate) {
    WITH_XMM0("movq %[value], %%xmm0; cvttsd2si %%xmm0, %[value]");
    return value;
  }
  if (step == Step::kToDouble) {
    WITH_XMM0("cvtsi2sd %[value], %%xmm0; movq %%xmm0, %[value]");
  } else if (step == Step::kAddDouble) {
    ON_DOUBLES("addsd");
  } else if (step == Step::kMultiplyDouble) {
    ON_DOUBLES("mulsd");
  } else if (step >= Step::kDivideDouble) {
    ON_DOUBLES("divsd");
  } else {
    ON_DOUBLES("subsd");
  }
  // Well within the normal numbers, whichever way it was rounded. A product of zero may have underflowed.
  constexpr uint64_t kExponentMax = 0x7ff;
  const uint64_t exponent = value >> 52 & kExponentMax;
  const bool is_sound =
      value == 0 ? step < Step::kMultiplyDouble : exponent > 1 && exponent < kExponentMax - 1;
  return is_sound ? value : Curves::kBroken;
}

#undef ON_DOUBLES
#undef WITH_XMM0

uint64_t apply(Step step, uint64_t value, uint64_t number, uint32_t control) {
  const __int128 first = static_cast<int64_t>(value), second = static_cast<int64_t>(number);
  const auto fitted = [](__int128 result) {
    return result == static_cast<int64_t>(result) ? static_cast<uint64_t>(result) : Curves::kBroken;
  };
  switch (step) {
    case Step::kAdd:
      return fitted(first + second);
    case Step::kSubtract:
      return fitted(first - second);
    case Step::kSubtractFrom:
      return fitted(second - first);
    case Step::kMultiply:
      return fitted(first * second);
    case Step::kShiftRight:
      return static_cast<int64_t>(value) >> number;
    case Step::kMultiplyHigh:
      return fitted(first * __int128{number} >> 64);
    case Step::kMultiplyHighSigned:
      return fitted(first * second >> 64);
    case Step::kDivide:
      return static_cast<int64_t>(value) / static_cast<int64_t>(number);
    default:
      return on_doubles(step, value, number, control);
  }
}

}  // namespace

// Only an inexact result can come and go between two that are normal.
bool Curves::is_quiet(Step step, uint64_t value) {
  constexpr uint32_t kInexact = 0x20, kMasks = 0x1f80, kFlushes = 0x8040;
  if (step < Step::kToDouble) return true;
  const uint32_t control = present_control();
  const bool is_exact = step == Step::kCompareDouble || (step == Step::kToDouble && value < kExactMax);
  return (control & (kMasks | kFlushes)) == kMasks && (is_exact || (control & kInexact));
}

Curves::Id Curves::add_step(Id from, Step step, uint64_t number) {
  return add({from, step, present_control(), number});
}

uint64_t Curves::at(Id curve, uint64_t rounds) const {
  CHECK(curve != 0 && curve < count_);
  const Node& node = nodes_[curve];
  return node.from == 0 ? node.number + rounds * node.slope
                        : apply(node.step, at(node.from, rounds), node.number, node.control);
}

uint64_t Curves::rounds_within(Id curve, uint64_t rounds, uint64_t least, uint64_t most) const {
  const auto is_within = [&](uint64_t round) { return at(curve, round) - least <= most - least; };
  if (is_within(rounds)) return rounds;
  uint64_t within = 0;
  while (rounds - within > 1) {
    const uint64_t middle = within + (rounds - within) / 2;
    (is_within(middle) ? within : rounds) = middle;
  }
  return within;
}

void Curves::note_range(Id curve, uint64_t least, uint64_t most) {
  for (const Range& range : std::span(ranges_, std::min(range_count_, kRangesMax))) {
    if (range.curve == curve && range.least >= least && range.most <= most) return;
  }
  if (range_count_++ < kRangesMax) ranges_[range_count_ - 1] = {curve, least, most};
}

void Curves::forget_source(const uint64_t* place) {
  for (Node& node : std::span(nodes_, count_).subspan(1)) {
    if (node.source == place) node.source = nullptr;
  }
}

uint64_t Curves::rounds_again(uint64_t later, uint64_t limit) {
  uint64_t rounds = UINT64_MAX;
  for (Node& node : std::span(nodes_, count_).subspan(1)) {
    if (node.source) node.number = *node.source;
    if (node.from != 0) continue;
    node.number += later;
    rounds = node.number < limit ? std::min(rounds, (limit - 1 - node.number) / node.slope) : 0;
  }
  for (const auto& [curve, least, most] : std::span(ranges_, range_count_)) {
    if (rounds == 0 || at(curve, 0) - least > most - least) return 0;
    rounds = rounds_within(curve, rounds, least, most);
  }
  return rounds;
}

}  // namespace slowlight::runtime
