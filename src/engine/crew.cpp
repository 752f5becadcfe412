#include "engine/crew.hpp"

#include <algorithm>
#include <utility>

namespace slowlight {
namespace {

// Of span. A crew grows after one period, and shrinks only after several, since hosts then have to move.
constexpr uint64_t kCrewPeriodNs = 10'000'000;
constexpr unsigned kPeriodsToShrink = 4;

// For each that would be busy beside the span, on average. Work comes in bursts, and with half as many a
// service at low load took 7% longer.
constexpr uint64_t kThreadsPerBusy = 4;

}  // namespace

void Crew::note_held_up(uint64_t overdue_ns) {
  if (overdue_ns >= kCrewPeriodNs) size_ = wanted_max_ = threads_;
}

void Crew::note_finished(uint64_t ready_at_ns, uint64_t cost_ns) {
  span_ns_ = std::max(span_ns_, ready_at_ns + cost_ns);
  work_ns_ += cost_ns;
  if (span_ns_ - period_from_ns_ < kCrewPeriodNs) return;
  const uint64_t period_ns = span_ns_ - std::exchange(period_from_ns_, span_ns_);
  const uint64_t beside_ns = std::max(std::exchange(work_ns_, 0), period_ns) - period_ns;
  const auto wanted =
      static_cast<unsigned>(std::clamp<uint64_t>(kThreadsPerBusy * beside_ns / period_ns, 1, threads_));
  size_ = std::max(size_, wanted);
  wanted_max_ = std::max(wanted_max_, wanted);
  if (++periods_ % kPeriodsToShrink == 0) size_ = std::exchange(wanted_max_, 1);
}

}  // namespace slowlight
