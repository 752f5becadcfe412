// Values of a loop that only rise or only fall from round to round, but not evenly: a time in microseconds,
// or as a floating-point number. Each *curve* is a line (slopes.hpp) that has gone through some monotone
// steps, so its value in any round can be worked out, and bisection finds the first in which it leaves a
// range.
#pragma once

#include <cstdint>

namespace slowlight::runtime {

class Curves {
 public:
  // Each takes a signed number or a double, which keeps its sign, and a constant.
  enum class Step : uint8_t {
    kAdd,
    kSubtract,
    kSubtractFrom,
    kMultiply,
    kShiftRight,    // with its sign
    kMultiplyHigh,  // by an unsigned constant
    kMultiplyHighSigned,
    kDivide,  // by a positive constant
    // The rest use the guest's MXCSR, as it is when they are added.
    kToDouble,
    kCompareDouble,
    kTruncate,
    kAddDouble,
    kSubtractDouble,
    kSubtractDoubleFrom,
    kMultiplyDouble,
    kDivideDouble,
    kDivideDoubleInto,
  };

  using Id = uint8_t;  // 0 is none

  // What a step gives if it overflows, or gives a double that is not normal or zero.
  static constexpr uint64_t kBroken = uint64_t{1} << 63;

  static constexpr uint64_t kExactMax = uint64_t{1} << 52;  // as a double

  // Whether the step would change the guest's MXCSR in no round, and keeps the order of its inputs.
  static bool is_quiet(Step step, uint64_t value);

  void clear() {
    count_ = 1;
    range_count_ = 0;
  }
  bool has_room() const { return count_ + 2 <= kMax; }

  Id add_line(uint64_t now, uint64_t slope) { return add({.number = now, .slope = slope}); }
  Id add_step(Id from, Step step, uint64_t number);

  // So many rounds after the present one.
  uint64_t at(Id curve, uint64_t rounds) const;

  // The last of so many rounds up to which it stays in the range, where it is now.
  uint64_t rounds_within(Id curve, uint64_t rounds, uint64_t least, uint64_t most) const;

  // ---- For a proof that is kept (known_rounds.hpp).

  // The proof holds only while the curve is in that range.
  void note_range(Id curve, uint64_t least, uint64_t most);
  bool has_all_ranges() const { return range_count_ <= kRangesMax; }

  // The constant of the step that was added last is the word there.
  void note_source(const uint64_t* place) { nodes_[count_ - 1].source = place; }
  void forget_source(const uint64_t* place);

  // Moves all lines on, and reads the constants again. Returns for how many rounds after the present one all
  // curves are in their ranges and all lines below `limit`.
  uint64_t rounds_again(uint64_t later, uint64_t limit);

 private:
  struct Node {
    Id from;  // none, for a line
    Step step;
    uint32_t control;  // MXCSR, which the rest of the round may change
    uint64_t number, slope;
    const uint64_t* source;
  };

  struct Range {
    Id curve;
    uint64_t least, most;
  };

  Id add(Node node) {
    nodes_[count_] = node;
    return count_++;
  }

  static constexpr int kMax = 64, kRangesMax = 96;

  Id count_ = 1;
  int range_count_ = 0;
  Node nodes_[kMax] = {};
  Range ranges_[kRangesMax] = {};
};

}  // namespace slowlight::runtime
