// A partition's clock: it opens each window, has the engine compute it, and agrees with the peers on the
// next.
#pragma once

#include "results/skew_record.hpp"
#include "sync/epoch_result.hpp"
#include "sync/exchange_driver.hpp"
#include "sync/form_keeper.hpp"
#include "sync/pacing/pacer.hpp"
#include "sync/pacing/stride.hpp"
#include "sync/window/gait.hpp"

namespace slowlight {

class WindowLoop {
 public:
  // All partitions at once, and it returns on all at about the same time. The references outlive it.
  WindowLoop(const PartitionPlan& plan, transport::Carrier& carrier, ExchangeDriver& driver, Engine& engine,
             const supervisor::HostPool& hosts, PublishedTimes& times, VirtualTime start, VirtualTime cut);

  // All partitions at once: runs an epoch's windows. The synchronizer then tells how and when it ended.
  void run_epoch(const pacing::Pacer& pacer, EpochResult& result);

  // Before that, or not at all: runs its first windows, until every partition `has_order` or any is over the
  // pacer's budget. Returns the time for which it worked.
  WallDuration run_on(const pacing::Pacer& pacer, const std::function<bool()>& has_order,
                      EpochResult& result);

  const window::Synchronizer& synchronizer() const { return synchronizer_; }

  // The windows so far that were partly computed during their rounds.
  uint64_t overlaps() const { return overlaps_; }
  // And those during whose rounds the next was begun.

  // All partitions at once, after an epoch that ends in a checkpoint.
  void join_switches();
  const FormKeeper* forms() const { return forms_.get(); }

  // Likewise: waits out what is left of the epoch's wall time, which holds the dilation.
  void wait_out(const pacing::Pacer& pacer, EpochCosts& costs);

 private:
  window::Share hosts_share(VirtualTime earliest) const;
  window::Share local_share() const;
  window::Share first_total();
  void pace(transport::WallClock::time_point until, EpochCosts& costs);

  VirtualTime limit_of_form();

  // The steps of a window. The first waits for its wall time, and publishes its cap.
  std::optional<RunningWindow> open(const pacing::Pacer& pacer, EpochCosts& costs);
  bool compute(const RunningWindow& window);
  void compute_rest(RunningWindow& window);
  void note_computed(RunningWindow& window) const;
  void judge_gait(const RunningWindow& window);
  void note_sent(const RunningWindow& window, EpochCosts& costs);
  void close(const RunningWindow& window, EpochResult& result);

  void begin_epoch(const pacing::Pacer& pacer, EpochResult& result);
  // `add_votes` gets each window once it is computed.
  void run_window(RunningWindow& window, const pacing::Pacer& pacer, EpochResult& result,
                  const std::function<void()>& add_votes);
  void run_together(const pacing::Pacer& pacer, EpochResult& result);
  void run_alone(const pacing::Pacer& pacer, EpochResult& result);
  VirtualTime advance_alone(const RunningWindow& window, const pacing::Pacer& pacer);
  bool agree_to_go_on(const pacing::Pacer& pacer);
  void end_if_over_budget(const pacing::Pacer& pacer);
  void time_round();

  const PartitionPlan& plan_;
  transport::Carrier& carrier_;
  ExchangeDriver& driver_;
  Engine& engine_;
  const supervisor::HostPool& hosts_;
  PublishedTimes& times_;
  pacing::Stride stride_;
  window::Gait gait_;
  VirtualTime next_ = kNever;                     // as published when the last window had ended
  transport::WallClock::duration untold_time_{};  // computed since the last share, so it counts in the next
  transport::WallClock::time_point first_opened_at_;  // of the epoch's windows
  uint64_t overlaps_ = 0;
  std::optional<SkewRecord> skew_;          // of the epoch that has been begun
  uint64_t windows_ = 0, next_timing_ = 0;  // of an empty round, after so many windows
  double latency_s_ = 0;
  bool has_run_on_ = false;  // for all the time that it might
  window::Synchronizer synchronizer_;
  std::unique_ptr<FormKeeper> forms_;  // null unless the plan changes_form()
};

}  // namespace slowlight
