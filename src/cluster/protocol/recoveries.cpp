#include "cluster/protocol/recoveries.hpp"

#include <algorithm>

#include "base/seconds.hpp"

namespace slowlight {

Recoveries::Recoveries(const History& history, const Executor& clock)
    : history_(history),
      clock_(clock),
      count_(history.epochs.empty() ? 0 : history.epochs.back().timing.recoveries) {}

void Recoveries::on_resumed(uint32_t known, WallDuration stopped) {
  count_ = std::max(count_, known) + 1;
  stopped_ = std::max<WallDuration>(stopped, 0s);
  on_failure({}, true);
}

void Recoveries::on_failure(WallDuration unnoticed, bool ends_an_attempt) {
  const WallDuration now = clock_.now();
  const WallDuration failed = now - unnoticed;
  if (!present_ || ends_an_attempt) {
    present_ = {present_ ? present_->first_failed : failed, failed, now};
  } else if (failed < present_->failed) {  // what was seen first was only a sign of this
    present_ = {std::min(present_->first_failed, failed), failed, now};
  }
}

void Recoveries::on_short_cut() {
  if (present_) present_->failed = present_->noticed = clock_.now();
}

std::string Recoveries::on_progress(WallDuration assigned, double restore_s) {
  const Recovery recovery = std::exchange(present_, std::nullopt).value();
  const WallDuration now = clock_.now();
  const double earlier_s = to_seconds(recovery.failed - recovery.first_failed);

  // All the wall time between the last two commits' epochs, which counts work that had to be done again.
  const Epochs& epochs = history_.epochs;
  const Manifest& last = epochs.back();
  const double before_s = epochs.size() > 1 ? epochs[epochs.size() - 2].spent.wall_s : 0;
  const double stopped_s = to_seconds(std::exchange(stopped_, {}));
  return fmt::format(
      "new progress after {:.2f} s: {}{:.2f} s to detect, {:.2f} s to gather workers, {:.2f} s to restore, "
      "{:.2f} s to replay. Since the last commit {:.2f} s were lost{}",
      to_seconds(now - recovery.first_failed),
      earlier_s > 0 ? fmt::format("{:.2f} s in earlier attempts, ", earlier_s) : "",
      to_seconds(recovery.noticed - recovery.failed), to_seconds(assigned - recovery.noticed), restore_s,
      to_seconds(now - assigned) - restore_s,
      stopped_s + std::max(0.0, last.spent.wall_s - last.timing.wall_s - before_s),
      stopped_s > 0 ? fmt::format(", {:.2f} s of them before the resume", stopped_s) : "");
}

}  // namespace slowlight
