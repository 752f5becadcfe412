#include "sync/pacing/pacer.hpp"

#include <algorithm>

namespace slowlight::pacing {
namespace {

constexpr double kTolerance = 0.02;

// As shares of the budget.
constexpr double kLead = 1.0 / 3;    // windows run this far ahead of the wall clock
constexpr double kReserve = 0.1;     // an epoch that is less far ahead goes on
constexpr double kHopeless = 0.5;    // and one that is this far behind gives up
constexpr double kStretchMax = 4;    // as does one that would last longer than this, with its checkpoint
constexpr double kSavingMargin = 2;  // a checkpoint may take this many times what was expected

// An unpaced epoch gets no more overtime once it has lost this share of its whole length to the usual pace.
// Less would not pay for a shift.
constexpr double kSetback = 0.25;

constexpr int kStepsMin = 20;
constexpr Duration kStrideMin = 4us;  // Shorter windows would themselves raise the factor.

// Pacing cuts no window, and so no epoch, shorter than this many exchanges are worth. Otherwise a higher
// factor would make shorter windows, which need a higher factor.
constexpr double kExchangesMin = 4;

EpochOrder with_time_to_exchange(EpochOrder order) {
  if (order.dilation > 0 && order.wall_budget_s > 0)
    order.wall_budget_s = std::max(order.wall_budget_s, kExchangesMin * order.exchange_s);
  return order;
}

Duration paced_length(const EpochOrder& order) {
  const Duration forever = kNever - kTimeZero;
  if (order.dilation <= 0 || order.wall_budget_s <= 0) return forever;
  const double ps = std::clamp(order.wall_budget_s / order.dilation * 1e12, 1e3, to_ps(forever) / 2.0);
  return Duration{static_cast<int64_t>(ps)};
}

}  // namespace

Pacer::Pacer(const EpochOrder& order, VirtualTime start, WallTime wall_start, WallTime ordered)
    : order_(with_time_to_exchange(order)),
      start_(start),
      wall_start_(wall_start),
      ordered_(ordered),
      length_(paced_length(order_)),
      saved_s_(order.checkpoint ? kSavingMargin * order.checkpoint_s : 0) {}

VirtualTime Pacer::first_end() const { return std::min(order_.latest_end, start_ + length_); }

VirtualTime Pacer::further_end(VirtualTime end) const {
  return std::min(order_.latest_end, end + std::max<Duration>(length_ / 4, 1ns));
}

bool Pacer::should_go_on(VirtualTime end, VirtualTime run_end, WallTime now) const {
  return is_paced() && end < order_.latest_end &&
         scheduled_s(further_end(end)) <= kStretchMax * order_.wall_budget_s &&
         (ahead_s(end, now) < kReserve * order_.wall_budget_s + saved_s_ || run_end - end < length_ / 2);
}

Duration Pacer::stride() const {
  const Duration even = std::max<Duration>(length_ / kStepsMin, kStrideMin);
  if (!is_paced() || order_.exchange_s <= 0) return even;
  return std::max(
      even, paced_length({.wall_budget_s = kExchangesMin * order_.exchange_s, .dilation = order_.dilation}));
}

Pacer::WallTime Pacer::window_start(VirtualTime floor) const {
  return after(scheduled_s(floor) - kLead * order_.wall_budget_s - saved_s_);
}

Pacer::WallTime Pacer::epoch_finish(VirtualTime end, double earlier_s) const {
  return after(scheduled_s(end) - earlier_s);
}

bool Pacer::is_on_pace(VirtualTime end, WallTime now) const {
  return is_paced() && -ahead_s(end, now) <= kTolerance * scheduled_s(end);
}

bool Pacer::over_budget(VirtualTime reached, WallTime now) const {
  const double budget_s = order_.wall_budget_s, used_s = to_seconds(now - ordered_);
  if (budget_s <= 0 || used_s <= budget_s) return false;
  if (!is_paced()) {
    const double usual_s = to_seconds(reached - start_) * order_.usual_dilation;
    const double whole_s = budget_s + order_.overtime_s;
    return used_s > whole_s || used_s > usual_s + kSetback * whole_s;
  }
  return ahead_s(reached, now) < -kHopeless * budget_s ||
         used_s + saved_s_ / kSavingMargin > kStretchMax * budget_s;
}

double Pacer::scheduled_s(VirtualTime time) const { return to_seconds(time - start_) * order_.dilation; }

double Pacer::ahead_s(VirtualTime time, WallTime now) const {
  return scheduled_s(time) - to_seconds(now - wall_start_);
}

Pacer::WallTime Pacer::after(double seconds) const {
  return wall_start_ + std::chrono::ceil<WallTime::duration>(std::chrono::duration<double>(seconds));
}

}  // namespace slowlight::pacing
