// Tells a slow machine from a busy one, since only a slow one's hosts would be cheaper elsewhere.
//
// There are two witnesses, and each can be fooled. Time over the expected load mistakes an unforeseen hot
// spot for slowness. Time over packets mistakes idle hosts for it, since they are dearer by the packet. So a
// machine counts as slow, or fast, only as far as both say so. Costly programs on all its hosts still fool
// both; the machines that take them over then seem slow in turn, and hand some on.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

namespace slowlight::placement {

// Of two machines the quicker is the usual one. There is at least one value.
inline double lower_median(std::vector<double> values) {
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

// By partition: how many times as long as the usual machine it takes for the same. `work` is its time,
// multiplied by the capacity that it claims.
std::vector<double> infer_slowness(std::span<const double> work, std::span<const double> expected_load,
                                   std::span<const double> packets);

}  // namespace slowlight::placement
