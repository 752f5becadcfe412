// One epoch of a partition: its windows, its records, its checkpoint, and the wait that holds the dilation.
#include <fstream>

#include "results/measurements.hpp"
#include "sync/partition_run.hpp"

namespace slowlight {
namespace {

// Of this process, less what it shares: its hosts' blocks count with them.
uint64_t resident_bytes() {
  uint64_t mapped = 0, resident = 0, shared = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident >> shared;
  return (resident - shared) * getpagesize();
}

// The round also flushes out the bodies that are still on their way, so that the next is bare.
bool agree_to_go_on(PartitionRun& run, const pacing::Pacer& pacer) {
  const VirtualTime end = run.synchronizer->epoch_end();
  const auto now = transport::WallClock::now();
  window::Share vote;
  if (pacer.should_go_on(end, run.synchronizer->latest_run_end(), now)) vote.flags |= window::Share::kGoOn;
  if (pacer.over_budget(end, now)) vote.flags |= window::Share::kOverBudget;
  const window::Share total = run.exchange.round(vote);
  return total.has(window::Share::kGoOn) && !total.has(window::Share::kOverBudget) &&
         run.synchronizer->ending() == Ending::kNone;
}

// All end the epoch together, or a partition that was delayed would stay behind the others' pace. They meet a
// little early, since a round after a sleep is slower than the one that was timed.
void wait_out(PartitionRun& run, const pacing::Pacer& pacer, VirtualTime end, EpochCosts& costs) {
  constexpr double kColdRound = 5;
  costs.on_pace = pacer.is_on_pace(end, transport::WallClock::now());
  run.pace(pacer.epoch_finish(end, kColdRound * costs.latency_s), costs);
  run.exchange.round();
  costs.on_pace &= !pacer.over_budget(end, transport::WallClock::now());
  run.pace(pacer.epoch_finish(end), costs);
}

void close_epoch(PartitionRun& run, EpochResult& result) {
  const VirtualTime end = result.segment.end = run.synchronizer->epoch_end();
  result.ending = run.synchronizer->ending();
  if (result.ending == Ending::kGuestFailed) {
    result.failure = run.hosts->failure();
    if (result.failure && result.failure->time != run.synchronizer->first_failure()) result.failure.reset();
  } else {
    run.times.next_ns = to_ns(run.engine->next());
    run.times.clock_ns = to_ns(end);
    run.engine->close_epoch(result.segment);
    if (result.ending == Ending::kStop || result.ending == Ending::kFlowsReported) {
      run.hosts->finish(end);
      result.failure = run.hosts->failure();
      if (result.failure) result.segment.measurements[Segment::kFailedAtEnd] = "yes";
    }
  }
  run.hosts->close_epoch(result.segment);
  add_measurement(result.segment, std::exchange(run.skew, {run.skew.partition, run.skew.partitions}));
}

void account(PartitionRun& run, const Segment& segment, EpochCosts& costs) {
  const auto now = transport::WallClock::now();
  costs.wall_s = to_seconds(now - std::exchange(run.epoch_wall_start, now));
  const std::chrono::nanoseconds busy = run.engine->busy_time();
  costs.busy =
      to_seconds(busy - std::exchange(run.busy_time, busy)) / run.threads / std::max(costs.wall_s, 1e-9);
  costs.frames_sent = run.carrier.frames_sent.exchange(0);
  costs.bytes_sent = run.carrier.bytes_sent.exchange(0);
  costs.bytes_received = run.carrier.bytes_received.exchange(0);
  for (const LinkAudit& audit : segment.links) {
    const Link& link = run.topology.link(LinkId(audit.link));
    if (link.from < run.topology.hosts()) costs.packets += audit.sent.packets;
    if (link.to < run.topology.hosts()) costs.packets += audit.received.packets;
  }
  costs.memory_bytes = resident_bytes() + run.hosts->memory_bytes();
  costs.shape = run.exchange.shape_name();
  const auto work_ns = run.engine->work_ns();
  for (size_t i = 0; i < run.elements.size(); ++i) {
    const uint64_t total_ns = work_ns[run.elements[i]];
    costs.element_s.push_back((total_ns - std::exchange(run.work_ns[i], total_ns)) * 1e-9);
  }
}

}  // namespace

EpochResult run_epoch(PartitionRun& run, const EpochOrder& order, PageStore* pages) {
  EpochResult result;
  result.segment.start = run.synchronizer->epoch_end();
  const pacing::Pacer pacer(order, result.segment.start, run.epoch_wall_start, transport::WallClock::now());
  VirtualTime latest_end = pacer.first_end();
  do {
    run.synchronizer->begin_epoch(latest_end);
    (run.alone() ? run_windows_alone : run_windows_together)(run, pacer, result);
    latest_end = pacer.further_end(run.synchronizer->epoch_end());
  } while (agree_to_go_on(run, pacer));
  if (!run.alone()) {
    const auto start = transport::WallClock::now();
    run.exchange.round();
    result.costs.latency_s = to_seconds(transport::WallClock::now() - start);
  }
  close_epoch(run, result);
  if (order.checkpoint && result.ending == Ending::kNone) {
    const auto start = transport::WallClock::now();
    try {
      result.checkpoint = save_partition(run, *pages);
    } catch (const supervisor::NoCheckpoint& problem) {
      result.checkpoint_problem = problem.what();
    }
    result.costs.checkpoint_s = to_seconds(transport::WallClock::now() - start);
  }
  wait_out(run, pacer, result.segment.end, result.costs);
  account(run, result.segment, result.costs);
  return result;
}

}  // namespace slowlight
