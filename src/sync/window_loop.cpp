// The windows of a partition that has peers: each is computed, shipped, and ended by a round of the exchange.
#include "sync/partition_run.hpp"

namespace slowlight {
namespace {

// Only after the round's last message, which would otherwise queue behind them. They then keep the links busy
// during the next window.
void send_parked(PartitionRun& run) {
  const std::vector<PartitionId> peers = run.mesh.stop_parking();
  if (peers.empty()) return;
  run.engine->parallel_for(peers.size(), [&](unsigned, size_t i) { run.mesh.flush(peers[i]); });
}

void read_bodies(PartitionRun& run, const std::function<void()>& meanwhile = {}) {
  auto& lanes = run.bodies.lanes();
  lanes.list_arrivals();
  if (lanes.parts() > 0) {
    const auto read = [&](unsigned, size_t part) { lanes.read_part(part, [](const auto&) {}); };
    run.engine->parallel_for(lanes.parts(), read, meanwhile);
  } else if (meanwhile) {
    meanwhile();
  }
}

}  // namespace

void run_windows_together(PartitionRun& run, const pacing::Pacer& pacer, EpochResult& result) {
  Engine& engine = *run.engine;
  const bool causal = run.experiment.sync == SyncMode::kCausal;
  window::Exchange::Spread spread;
  if (run.threads > 1) {
    spread = [&](size_t count, const auto& job) {
      engine.parallel_for(count, [&](unsigned, size_t i) { job(i); });
    };
  }
  run.carrier.keeps_polling(true);
  while (const auto window = run.open_window(pacer, result.costs)) {
    const auto start = transport::WallClock::now();
    run.bodies.begin_window(window->floor);
    // A body leaves a whole window before the one that may need it, so that its journey is hidden.
    const VirtualTime bodies_due = window->cap + (causal ? 1 : 2) * run.skew_bound;
    if (run.exchange.parks_bodies()) run.mesh.start_parking(bodies_due);
    engine.advance(window->cap, window->floor, run.boundary.imports(engine));
    const auto computed = transport::WallClock::now();
    run.skew.add_window(window->floor, window->cap, std::min(run.next, run.boundary.earliest_imported()));

    const VirtualTime earliest_sent = run.boundary.end_sending(engine);
    window::Share share = window::Synchronizer::share(run.local_share(), earliest_sent);
    share.compute_us = (computed - start) / 1us;
    if (pacer.over_budget(window->cap, computed)) share.flags |= window::Share::kOverBudget;
    run.times.next_ns = to_ns(share.next);
    run.exchange.post(share, bodies_due, spread);
    if (run.exchange.has_one_step()) send_parked(run);

    // Under strict sync no host needs a round's bodies in the next window, so they are decoded in the next
    // wait.
    window::Share total;
    read_bodies(run, [&] { total = run.exchange.finish(); });
    send_parked(run);
    if (causal) read_bodies(run);
    // What has come is decoded in the next window. None of it is earlier than that one's floor.
    run.next = share.next;
    if (run.boundary.has_imports()) run.times.next_ns = to_ns(total.next);
    run.synchronizer->on_total(total);
    run.stride.on_window(total.compute_us * 1us, pacer.is_paced());

    result.costs.compute_s += to_seconds(computed - start);
    result.costs.critical_s += total.compute_us * 1e-6;
    result.costs.exchange_s += to_seconds(transport::WallClock::now() - computed);
    run.record_window(*window, share, start, result);
  }
  run.carrier.keeps_polling(false);  // A round follows.
  engine.take(run.boundary.imports(engine));
}

}  // namespace slowlight
