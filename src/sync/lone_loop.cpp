// The windows of a partition that owns all. It needs none, and stops only to look at its budget and its door.
#include "sync/partition_run.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kWindowWall = pacing::Stride::kWindowWall;

// Windows that pass quickly run into each other, without a stop between them. Returns the last one's cap.
VirtualTime advance(PartitionRun& run, const window::Window& window, const pacing::Pacer& pacer) {
  const auto start = transport::WallClock::now();
  auto last_start = start;
  VirtualTime cap = window.cap;
  const bool may_slide = run.stride.is_longest() && !pacer.is_paced() && !run.experiment.trace.windows;
  run.engine->advance_alone(cap, window.floor, [&](VirtualTime floor) {
    const auto now = transport::WallClock::now();
    if (!may_slide || now - last_start > kWindowWall / 2 || now - start > 4 * kWindowWall ||
        pacer.over_budget(cap, now))
      return cap;
    last_start = now;
    run.synchronizer->on_total(run.hosts_share(floor));
    if (const auto next = run.synchronizer->next_window(run.stride.get())) cap = std::max(cap, next->cap);
    run.times.next_ns = to_ns(floor);
    run.times.clock_ns = to_ns(cap);
    return cap;
  });
  run.stride.on_window(transport::WallClock::now() - last_start, pacer.is_paced());
  return cap;
}

}  // namespace

void run_windows_alone(PartitionRun& run, const pacing::Pacer& pacer, EpochResult& result) {
  while (const auto window = run.open_window(pacer, result.costs)) {
    run.carrier.poll();  // throws if the door has closed
    const auto start = transport::WallClock::now();
    const VirtualTime reached = advance(run, *window, pacer);
    const auto computed = transport::WallClock::now();
    window::Share share = run.local_share();
    if (pacer.over_budget(reached, computed)) share.flags |= window::Share::kOverBudget;
    run.times.next_ns = to_ns(share.next);
    run.synchronizer->on_total(share);
    result.costs.critical_s = result.costs.compute_s += to_seconds(computed - start);
    run.record_window(*window, share, start, result);
  }
}

}  // namespace slowlight
