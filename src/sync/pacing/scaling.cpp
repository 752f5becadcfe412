#include "sync/pacing/scaling.hpp"

#include <algorithm>
#include <cmath>

namespace slowlight::pacing {
namespace {

// The work of all machines grows by this power of their number, since every window has a price. A lone
// machine has no windows, and encodes nothing.
constexpr double kWorkExponent = 0.2;
constexpr double kLoneShare = 0.6;

// Working ahead (window/slicer.hpp) multiplies the compute. Only its second slice hides the exchange.
constexpr double kAheadCost = 1.2;
constexpr double kHidingShare = 1.0 / 3;

// How far the slowest of the machines lies above their mean, relative to that mean, but for a constant.
double straggling(const Size& size) {
  return std::sqrt(std::log(size.machines) * size.machines / size.stride);
}

}  // namespace

Pace Pace::without_working_ahead(double empty_exchanges) const {
  return {compute / kAheadCost, chance / kAheadCost, std::max(latency, empty_exchanges), bandwidth};
}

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

Pace Pace::at_best(const Size& size) const {
  const double exchange = latency + bandwidth;
  if (!size.can_work_ahead || exchange <= 0) return *this;
  const double left = std::max(0.0, 1 - kHidingShare * kAheadCost * (compute + chance) / exchange);
  const Pace ahead{kAheadCost * compute, kAheadCost * chance, left * latency, left * bandwidth};
  return ahead.dilation() < dilation() ? ahead : *this;
}

}  // namespace slowlight::pacing
