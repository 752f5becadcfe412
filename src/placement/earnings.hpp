// The one rule for when a change has paid. It is credited with what it would have saved, since that was last
// nothing. As with renting skis, it is made once that is its price, if it is likely to repay that twice more.
// Each one that is made raises the price for a while, so that a load which keeps changing, or a share that is
// slow anywhere, is chased ever more rarely.
#pragma once

#include <algorithm>
#include <cmath>

namespace slowlight::placement {

class Earnings {
 public:
  // What has passed counts for about as long as so many changes take, and a gain is taken to last as long.
  static constexpr double kMemoryCosts = 25;

  struct Price {
    double cost_s = 0;
    double left_s = 0;  // that the run is likely to go on as it is

    bool is_repaid_by(double gain) const {
      return gain * std::min(left_s, std::max(kLastsSecondsMin, kMemoryCosts * cost_s)) >= 2 * cost_s;
    }
  };

  explicit Earnings(double dearer_by) : dearer_by_(dearer_by) {}

  // An epoch would have been shorter by the share `gain`. Returns whether the change is due.
  bool add(double gain, double wall_s, Price price) {
    patience_ = std::max(1.0, patience_ * std::exp(-wall_s / (kMemoryCosts * price.cost_s)));
    const double due_s = patience_ * std::min(price.cost_s, kEvidenceSecondsMax);
    saved_s_ = price.left_s > 0 ? std::clamp(saved_s_ + (gain - kNoise) * wall_s, 0.0, due_s) : 0;
    return saved_s_ >= due_s && price.is_repaid_by(gain);
  }

  void forget() { saved_s_ = 0; }
  void spend() {
    forget();
    patience_ *= dearer_by_;
  }

 private:
  static constexpr double kNoise = 0.04;  // a smaller gain never adds up
  // A change among many machines takes long, but this much loss is as sure a sign there as among few.
  static constexpr double kEvidenceSecondsMax = 2;
  static constexpr double kLastsSecondsMin = 25;

  double dearer_by_;
  double saved_s_ = 0;
  double patience_ = 1;
};

}  // namespace slowlight::placement
