#include "sync/pacing/scaling.hpp"

#include <cmath>

namespace slowlight::pacing {
namespace {

// The work of all machines grows by this power of their number, since every window has a price. A lone
// machine has no windows, and encodes nothing.
constexpr double kWorkExponent = 0.2;
constexpr double kLoneShare = 0.6;

// How far the slowest of the machines lies above their mean, relative to that mean, but for a constant.
double straggling(const Size& size) {
  return std::sqrt(std::log(size.machines) * size.machines / size.stride);
}

}  // namespace

Pace Pace::scaled(const Size& from, const Size& to, Tenancy tenancy) const {
  const double more = static_cast<double>(to.machines) / from.machines;
  const double work = from.threads / to.threads * std::pow(more, kWorkExponent);
  const double busiest = compute * work * to.imbalance / from.imbalance;
  if (from.machines == 1) return {to.machines == 1 ? busiest : busiest / kLoneShare};
  if (to.machines == 1) return {busiest * kLoneShare};
  const double crossings = crossing(to.machines) / crossing(from.machines);
  return {busiest, chance * (tenancy == Tenancy::kOwn ? work * straggling(to) / straggling(from) : crossings),
          latency * from.stride / to.stride * std::log(2.0 * to.machines) / std::log(2.0 * from.machines),
          bandwidth * crossings / more};
}

}  // namespace slowlight::pacing
