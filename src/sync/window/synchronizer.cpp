#include "sync/window/synchronizer.hpp"

#include "base/check.hpp"

namespace slowlight::window {
namespace {

// Epochs and runs end on whole nanoseconds, which is how the results state them.
VirtualTime round_up(VirtualTime time) { return std::chrono::ceil<std::chrono::nanoseconds>(time); }

}  // namespace

Synchronizer::Synchronizer(const Rules& rules, VirtualTime start, const Share& total)
    : rules_(rules), total_(total), epoch_start_(start), epoch_limit_(start), cap_(start) {
  CHECK(rules.skew_bound > Duration::zero() && total.next >= start);
}

void Synchronizer::begin_epoch(VirtualTime latest_end) {
  cap_ = epoch_start_ = epoch_end();
  CHECK(latest_end >= epoch_start_);
  epoch_limit_ = std::min(round_up(latest_end), rules_.stop);
}

// The earliest end that is known so far. A flow that is still to be reported is reported at the floor or
// later, and no cap lies more than `settle` beyond the floor, so no element passes an end learned later.
// The same holds for a program that is still to exit.
Synchronizer::End Synchronizer::run_end() const {
  End end{kNever, Ending::kNone};
  const auto consider = [&](VirtualTime time, Ending why) {
    if (time < end.time) end = {time, why};
  };
  consider(total_.first_failure + Duration{1}, Ending::kGuestFailed);
  if (rules_.never_rests && !total_.has(Share::kProgramsAlive)) {
    consider(round_up(total_.last_exit + rules_.settle + rules_.receive_lag), Ending::kProgramsExited);
  } else if (total_.next == kNever && !total_.has(Share::kProgramsAlive)) {
    consider(std::max(epoch_start_, round_up(total_.last_activity + Duration{1})), Ending::kProgramsExited);
  }
  if (rules_.has_traffic && !total_.has(Share::kFlowsOutstanding)) {
    consider(round_up(total_.last_report + rules_.settle), Ending::kFlowsReported);
  }
  consider(rules_.stop, Ending::kStop);
  return end;
}

VirtualTime Synchronizer::epoch_end() const { return std::min(epoch_limit_, run_end().time); }

Ending Synchronizer::ending() const {
  const End end = run_end();
  return end.time <= epoch_limit_ ? end.why : Ending::kNone;
}

std::optional<Window> Synchronizer::next_window(Duration stride, VirtualTime limit) {
  const VirtualTime floor = total_.next;
  const VirtualTime end = epoch_end();
  if (floor >= end) return std::nullopt;
  stride = std::min(stride, rules_.skew_bound);
  VirtualTime cap = std::min({floor + rules_.skew_bound, std::max(floor, cap_) + stride, limit});
  if (const VirtualTime whole = std::chrono::floor<std::chrono::nanoseconds>(cap); whole > floor) cap = whole;
  cap_ = std::max(cap_, cap);
  return Window{floor, cap_ = std::min(cap_, end)};
}

Share Synchronizer::share(Share local, VirtualTime earliest_sent) {
  local.next = std::min(local.next, earliest_sent);
  return local;
}

void Synchronizer::on_total(const Share& total) {
  CHECK(total.next >= total_.next);
  total_ = total;
  if (total.has(Share::kOverBudget)) end_at_cap();
}

void Synchronizer::end_at_cap() { epoch_limit_ = std::min(epoch_limit_, round_up(cap_)); }

}  // namespace slowlight::window
