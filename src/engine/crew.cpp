#include "engine/crew.hpp"

#include <algorithm>
#include <utility>

namespace slowlight {
namespace {

// Of span. A crew grows after one period, and shrinks only after several, since hosts then have to move.
constexpr uint64_t kCrewPeriodNs = 10'000'000;
constexpr unsigned kPeriodsToShrink = 4;

}  // namespace

void Crew::note_finished(uint64_t ready_at_ns, uint64_t cost_ns) {
  span_ns_ = std::max(span_ns_, ready_at_ns + cost_ns);
  work_ns_ += cost_ns;
  if (span_ns_ - period_from_ns_ < kCrewPeriodNs) return;
  const uint64_t period_ns = span_ns_ - std::exchange(period_from_ns_, span_ns_);
  // Work comes in bursts, so there are two threads for each further one that would be busy on average.
  const uint64_t halves = 2 * std::exchange(work_ns_, 0) / period_ns;
  const auto wanted = static_cast<unsigned>(std::clamp<uint64_t>(halves, 2, threads_ + 1) - 1);
  size_ = std::max(size_, wanted);
  wanted_max_ = std::max(wanted_max_, wanted);
  if (++periods_ % kPeriodsToShrink == 0) size_ = std::exchange(wanted_max_, 1);
}

}  // namespace slowlight
