#include "fabric/form_rule.hpp"

#include <algorithm>

#include "experiment/experiment.hpp"

namespace slowlight {
namespace {

// Patience grows while surveys are in vain, so that a lasting storm pays for few of them. It doubles at
// first. Then it grows by one part in so many, and the switches stay joined for at most that part of a storm
// too long.
constexpr uint32_t kPatienceMin = 2, kPatienceDoubledTo = 32, kPatienceParts = 8, kPatienceMax = 256;

// Splitting and joining again cost about as much as this many split windows save.
constexpr uint32_t kWorthwhileWindows = 8;

}  // namespace

FormRule::FormRule(const Experiment& experiment, const Layout& layout, Duration skew_bound)
    : layout_(layout),
      skew_bound_(skew_bound),
      promiser_(experiment.switches, layout),
      routing_changes_(routing_changes(experiment.faults)) {
  routing_changes_.push_back(kNever);
  const Topology& topology = layout.topology();
  for (LinkId link = topology.first_switch_port(); link < topology.links().size(); ++link) {
    if (topology.link(link).to < topology.hosts()) continue;
    delay_min_ = std::min({delay_min_, layout.delay(link), skew_bound / 2});
    delay_max_ = std::max(delay_max_, layout.delay(link));
  }
}

VirtualTime FormRule::promise(const Census& census, VirtualTime floor) {
  if (!layout_.has_promises()) return kNever;
  // An export that its receiver took in early is counted twice, which does no harm.
  if (is_split_ && static_cast<int64_t>(census.uncounted) > 0)
    throw BrokenSwitchPromise("a census", "missed packets", floor);
  if (census.needs_joined) return floor;
  promiser_.consider(census, floor);
  const VirtualTime until = promiser_.promise(std::min(routing_until_, floor + skew_bound_));
  promiser_.verify(until);
  return until;
}

// Any promise is as good as a joined window, but only one of twice that is worth a change.
void FormRule::on_survey(const Census& census, VirtualTime floor) {
  routing_until_ = *std::ranges::upper_bound(routing_changes_, floor);
  const VirtualTime until = promise(census, floor);
  const bool was_split = is_split_;
  is_split_ = was_split ? until > floor : until >= floor + 2 * delay_min_;
  if (is_split_) {
    limit_ = until;
  } else {
    if (was_split && windows_ >= kWorthwhileWindows) patience_ = 0;
    const uint32_t more = patience_ < kPatienceDoubledTo ? patience_ : patience_ / kPatienceParts;
    patience_ = std::clamp(patience_ + more, kPatienceMin, kPatienceMax);
  }
  if (!was_split || !is_split_) windows_ = 0;
}

void FormRule::on_census(const Census& census, VirtualTime floor) {
  if (floor < routing_until_) limit_ = std::max(limit_, promise(census, floor));
}

// Joined switches need no limit. But all must stand at one time for the next survey.
VirtualTime FormRule::open_window(VirtualTime floor) {
  if (!is_split_ && windows_ < patience_)
    limit_ = std::max(limit_, floor + (patience_ - windows_) * delay_max_);
  windows_ = std::min(windows_ + 1, kPatienceMax);
  return limit_;
}

void FormRule::join() {
  if (!std::exchange(is_split_, false)) return;
  limit_ = kTimeZero;
  patience_ = 0;
}

}  // namespace slowlight
