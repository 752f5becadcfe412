// What a shift would have saved, since that was last nothing. As with renting skis, it is made once that has
// paid for it. Each one that is made raises the price for a while, so that noise is chased ever more rarely.
#pragma once

#include <algorithm>
#include <cmath>

namespace slowlight::placement {

class Earnings {
 public:
  struct Terms {
    double noise = 0;      // a smaller gain never adds up
    double due = 1;        // the part of a shift's cost that must have been lost
    double dearer_by = 1;  // after each shift
  };

  explicit Earnings(Terms terms) : terms_(terms) {}

  // An epoch would have been shorter by the share `gain`. Returns whether the shift has now been paid for.
  bool add(double gain, double wall_s, double shift_s) {
    patience_ = std::max(1.0, patience_ * std::exp(-wall_s / (kPatienceLastsShifts * shift_s)));
    const double due_s = terms_.due * patience_ * shift_s;
    saved_s_ =
        std::clamp(saved_s_ + std::min((gain - terms_.noise) * wall_s, kOfDueAtOnce * due_s), 0.0, due_s);
    return saved_s_ >= due_s;
  }

  bool has_any() const { return saved_s_ > 0; }
  void forget() { saved_s_ = 0; }
  void spend() {
    forget();
    patience_ *= terms_.dearer_by;
  }

 private:
  static constexpr double kOfDueAtOnce = 0.7;  // so that one bad epoch moves nothing
  static constexpr double kPatienceLastsShifts = 20;

  Terms terms_;
  double saved_s_ = 0;
  double patience_ = 1;
};

}  // namespace slowlight::placement
