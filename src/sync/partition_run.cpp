#include "sync/partition_run.hpp"

#include "base/check.hpp"

namespace slowlight {
namespace {

// Before connecting, so that no peer gets ahead while those of an earlier incarnation stand.
PublishedTimes& published_from(PublishedTimes& times, VirtualTime start) {
  times.clock_ns = times.next_ns = to_ns(start);
  return times;
}

}  // namespace

PartitionRun::PartitionRun(const Experiment& experiment, transport::Carrier& carrier, PublishedTimes& times,
                           const placement::Placement& placement, PartitionId self, unsigned threads,
                           VirtualTime start)
    : plan_(experiment, placement, self),
      carrier_(carrier),
      times_(published_from(times, start)),
      reached_(start),
      lanes_(threads),
      switchboard_(carrier, placement.partitions),
      everybody_(switchboard_.everybody(), self, placement.partitions) {
  depend_on_team();
  join_team(/*is_new=*/true);
}

void PartitionRun::begin(std::unique_ptr<supervisor::HostPool> pool, const SavedPartition& saved,
                         unsigned threads, bool pin_threads) {
  hosts_ = std::move(pool);
  if (pin_threads) carrier_.allow_spinning();
  engine_options_ = {.threads = threads, .pin = pin_threads};
  if (plan_.sits_out()) return;
  make_engine();
  start_engine(saved, reached_);
}

void PartitionRun::make_engine() {
  EngineOptions options = engine_options_;
  options.self = plan_.self;
  if (!plan_.alone()) options.owners = plan_.layout.with_rack_parts(plan_.placement.owners);
  if (!plan_.alone() && !plan_.is_causal()) options.window_max = plan_.skew_bound;
  options.exporter = driver_->exporter();
  engine_ = std::make_unique<Engine>(plan_.experiment, plan_.layout, *hosts_, driver_->bodies(),
                                     std::move(options));
}

void PartitionRun::start_engine(const SavedPartition& saved, VirtualTime start) {
  restore(saved);
  if (start == kTimeZero) engine_->start_switches();
  windows_ = std::make_unique<WindowLoop>(plan_, carrier_, *driver_, *engine_, *hosts_, times_, start, cut_);
  costs_ = std::make_unique<CostMeter>(plan_, carrier_, *engine_, *hosts_);
  links_->exchange.take_awaited_s();  // they were no epoch's
}

void PartitionRun::close_epoch(EpochResult& result) {
  const window::Synchronizer& synchronizer = windows_->synchronizer();
  const VirtualTime end = result.segment.end = synchronizer.epoch_end();
  result.ending = synchronizer.ending();
  if (result.ending == Ending::kGuestFailed) {
    result.failure = hosts_->failure();
    if (result.failure && result.failure->time != synchronizer.first_failure()) result.failure.reset();
  } else {
    times_.next_ns = to_ns(engine_->next());
    times_.clock_ns = to_ns(end);
    engine_->close_epoch(result.segment);
    if ((result.ending == Ending::kStop && cut_ == kNever) || result.ending == Ending::kFlowsReported) {
      hosts_->finish(end);
      result.failure = hosts_->failure();
      if (result.failure) result.segment.measurements[Segment::kFailedAtEnd] = "yes";
    }
  }
  hosts_->close_epoch(result.segment);
  unchanged_hosts_.remove_from(result.segment);
}

void PartitionRun::run_on(const EpochOrder& last, const std::function<bool()>& has_order) {
  if (!last.next_end || plan_.sits_out() || plan_.alone() ||
      windows_->synchronizer().ending() != Ending::kNone)
    return;
  const EpochOrder order{
      .latest_end = *last.next_end, .wall_budget_s = last.run_on_s, .lease_end = last.lease_end};
  const pacing::Pacer pacer(order, reached_, costs_->epoch_start(), transport::WallClock::now());
  Begun& begun = begun_.emplace(Begun{order.latest_end});
  begun.took = windows_->run_on(pacer, has_order, begun.result);
  engine_->unpin_caller();
}

void PartitionRun::rest(const std::function<bool()>& has_order) {
  carrier_.wait_until([&] { return carrier_.has_sent_prompt_frames() || has_order(); },
                      transport::Wait::kAlone);
  try {
    carrier_.idle_until(has_order);
  } catch (const transport::PeerLost&) {  // It may have left because the run is over.
  }
}

EpochResult PartitionRun::play(const EpochOrder& order, PageStore* pages, bool may_shift) {
  CHECK(!begun_ || (begun_->latest_end == order.latest_end && order.dilation == 0));
  Begun begun = std::exchange(begun_, std::nullopt).value_or(Begun{});
  EpochResult result = std::move(begun.result);
  const pacing::Pacer pacer(order, reached_, costs_->epoch_start(), transport::WallClock::now() - begun.took);
  windows_->run_epoch(pacer, result);
  if ((order.checkpoint || may_shift) && windows_->synchronizer().ending() == Ending::kNone)
    windows_->join_switches();
  close_epoch(result);
  if (order.checkpoint && result.ending == Ending::kNone) {
    const auto start = transport::WallClock::now();
    try {
      result.checkpoint = save(*pages);
    } catch (const supervisor::NoCheckpoint& problem) {
      result.checkpoint_problem = problem.what();
    }
    result.costs.checkpoint_s = to_seconds(transport::WallClock::now() - start);
  }
  if (pacer.is_paced() || order.checkpoint || result.ending != Ending::kNone)
    windows_->wait_out(pacer, result.costs);
  costs_->end_epoch(result.segment, result.costs);
  result.costs.is_raised = order.dilation > plan_.experiment.dilation.value_or(0);
  result.costs.shape = exchange().shape_name();
  result.costs.parks_bodies = exchange().parks_bodies();
  const std::vector<float> awaited_s = links_->exchange.take_awaited_s();
  result.costs.awaited_s.resize(everybody_.mesh.partitions());
  for (size_t place = 0; place < awaited_s.size(); ++place)
    result.costs.awaited_s[plan_.team[place]] = awaited_s[place];
  return result;
}

EpochResult PartitionRun::run_epoch(const EpochOrder& order, PageStore* pages, const Shift* shift) {
  if (shift) meet(shift->placement);
  EpochResult result = plan_.sits_out() ? EpochResult{} : play(order, pages, shift != nullptr);
  end_epoch(result, shift);
  if (shift) depend_on_team();
  return result;
}

}  // namespace slowlight
