#include "sync/partition_run.hpp"

namespace slowlight {
namespace {

// Before connecting, so that no peer gets ahead while those of an earlier incarnation stand.
PublishedTimes& published_from(PublishedTimes& times, VirtualTime start) {
  times.clock_ns = times.next_ns = to_ns(start);
  return times;
}

}  // namespace

PartitionRun::PartitionRun(const Experiment& experiment, transport::Carrier& carrier, PublishedTimes& times,
                           placement::Placement placement, PartitionId self, unsigned threads,
                           VirtualTime start)
    : plan_(experiment, std::move(placement), self),
      carrier_(carrier),
      times_(published_from(times, start)),
      start_(start),
      driver_(plan_, carrier, threads, start) {}

void PartitionRun::begin(std::unique_ptr<supervisor::HostPool> pool, const SavedPartition& saved,
                         unsigned threads, bool pin_threads) {
  hosts_ = std::move(pool);
  if (pin_threads) carrier_.allow_spinning();
  const bool is_strict = !plan_.alone() && !plan_.is_causal();
  engine_ = std::make_unique<Engine>(
      plan_.experiment, plan_.layout, *hosts_, driver_.bodies(),
      EngineOptions{.owners = plan_.alone() ? Owners() : plan_.layout.with_rack_parts(plan_.placement.owners),
                    .self = plan_.self,
                    .threads = threads,
                    .pin = pin_threads,
                    .window_max = is_strict ? plan_.skew_bound : Duration::max(),
                    .exporter = driver_.exporter()});
  restore(saved);
  windows_ = std::make_unique<WindowLoop>(plan_, carrier_, driver_, *engine_, *hosts_, times_, start_);
  costs_ = std::make_unique<CostMeter>(plan_, carrier_, *engine_, *hosts_);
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
    if ((result.ending == Ending::kStop && signals_at_stop_) || result.ending == Ending::kFlowsReported) {
      hosts_->finish(end);
      result.failure = hosts_->failure();
      if (result.failure) result.segment.measurements[Segment::kFailedAtEnd] = "yes";
    }
  }
  hosts_->close_epoch(result.segment);
  unchanged_hosts_.remove_from(result.segment);
}

EpochResult PartitionRun::run_epoch(const EpochOrder& order, PageStore* pages) {
  EpochResult result;
  result.segment.start = windows_->synchronizer().epoch_end();
  const pacing::Pacer pacer(order, result.segment.start, costs_->epoch_start(), transport::WallClock::now());
  windows_->run_epoch(pacer, result);
  if (order.checkpoint && windows_->synchronizer().ending() == Ending::kNone) windows_->join_switches();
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
  // Otherwise they have just met, and the next order waits for all of them anyway.
  if (pacer.is_paced() || order.checkpoint || result.ending != Ending::kNone)
    windows_->wait_out(pacer, result.costs);
  costs_->end_epoch(result.segment, result.costs);
  result.costs.is_raised = order.dilation > plan_.experiment.dilation.value_or(0);
  result.costs.shape = exchange().shape_name();
  result.costs.parks_bodies = exchange().parks_bodies();
  return result;
}

}  // namespace slowlight
