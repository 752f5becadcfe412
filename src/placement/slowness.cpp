#include "placement/slowness.hpp"

#include <algorithm>

namespace slowlight::placement {
namespace {

// 1 where there is no evidence.
std::vector<double> relative_cost(std::span<const double> work, std::span<const double> done) {
  std::vector<double> known, costs(work.size(), 1);
  const auto is_known = [&](size_t id) { return work[id] > 0 && done[id] > 0; };
  for (size_t id = 0; id < work.size(); ++id) {
    if (is_known(id)) known.push_back(work[id] / done[id]);
  }
  const double usual = known.empty() ? 1 : lower_median(known);
  for (size_t id = 0; id < work.size(); ++id) {
    if (is_known(id)) costs[id] = work[id] / done[id] / usual;
  }
  return costs;
}

}  // namespace

std::vector<double> infer_slowness(std::span<const double> work, std::span<const double> expected_load,
                                   std::span<const double> packets) {
  std::vector<double> slowness = relative_cost(work, expected_load);
  std::ranges::transform(
      slowness, relative_cost(work, packets), slowness.begin(),
      [](double one, double other) { return std::clamp(1.0, std::min(one, other), std::max(one, other)); });
  return slowness;
}

}  // namespace slowlight::placement
