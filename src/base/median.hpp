// The middle of some measurements, which a stalled or disturbed one cannot sway.
#pragma once

#include <algorithm>
#include <vector>

namespace slowlight {

// The value that has this share of all below it, which is less than 1. There is at least one value.
inline double quantile(std::vector<double> values, double share) {
  const auto place = values.begin() + static_cast<ptrdiff_t>(share * static_cast<double>(values.size()));
  std::ranges::nth_element(values, place);
  return *place;
}

// The upper of two.
inline double median(std::vector<double> values) { return quantile(std::move(values), 0.5); }

}  // namespace slowlight
