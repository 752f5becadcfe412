#include "sync/partition_run.hpp"

#include <numeric>

namespace slowlight {

// Up to this many partitions all connect at start-up. Beyond it, those that exchange only bodies dial when
// they first do, since many pairs never will.
constexpr uint32_t kFullMeshUpTo = 256;

PartitionRun::PartitionRun(const Experiment& experiment, transport::Carrier& carrier, PublishedTimes& times,
                           placement::Placement placed, PartitionId self, unsigned threads, VirtualTime start)
    : experiment(experiment),
      carrier(carrier),
      times(times),
      threads(threads),
      start_time(start),
      placement(std::move(placed)),
      topology(experiment.topology),
      layout(experiment, topology),
      skew_bound(alone() ? placement::settle_time(topology)
                         : placement::skew_bound(experiment, topology, placement)),
      elements(placement.elements_of(self)),
      host_ids(placement.hosts_of(self, topology.hosts())),
      mesh(carrier, self, placement.partitions),
      exchange(mesh),
      boundary(mesh, exchange, layout, placement, experiment.sync == SyncMode::kCausal, threads),
      bodies(mesh, topology, placement, skew_bound, threads),
      skew{self, placement.partitions} {
  times.clock_ns = times.next_ns = to_ns(start);
  bodies.begin_window(start);
  std::vector<PartitionId> peers = boundary.neighbours();
  if (placement.partitions <= kFullMeshUpTo) {
    peers.resize(placement.partitions);
    std::iota(peers.begin(), peers.end(), 0);
    std::erase(peers, self);
  }
  carrier.connect(peers);
  exchange.use(window::make_schedule(window::candidate_shapes(placement.partitions, 0).front(), self,
                                     placement.partitions));
}

void PartitionRun::begin(std::unique_ptr<supervisor::HostPool> pool, const SavedPartition& saved,
                         bool pin_threads) {
  hosts = std::move(pool);
  if (pin_threads) carrier.allow_spinning();
  const bool is_strict = !alone() && experiment.sync == SyncMode::kStrict;
  engine.emplace(experiment, layout, *hosts, bodies,
                 EngineOptions{.owners = alone() ? Owners() : placement.owners,
                               .self = mesh.self(),
                               .threads = threads,
                               .pin = pin_threads,
                               .window_max = is_strict ? skew_bound : Duration::max(),
                               .exporter = std::bind_front(&window::Boundary::send, &boundary)});
  for (const SavedPartition::Bodies& list : saved.bodies) {
    SavedBodies::Reader reader(list.bytes, *saved.pages);
    for (const auto& [key, bytes] : list.keys) bodies.restore(key, reader.next(bytes));
  }
  for (size_t i = 0; i < saved.elements.size(); ++i)
    engine->restore(elements[i], saved.elements[i], *saved.pages);
  mesh.flush_due(kNever);

  const window::Share share = local_share();
  times.next_ns = to_ns(next = share.next);
  const window::Synchronizer::Rules rules{experiment.stop,
                                          skew_bound,
                                          placement::settle_time(topology),
                                          experiment.traffic.has_value(),
                                          !kernel_files(experiment.host).empty(),
                                          receive_lag(experiment.host)};
  synchronizer.emplace(rules, start_time, exchange.round(share));
  if (!alone()) {
    const uint32_t row = placement::grid_row(topology, placement.partitions);
    exchange.tune(window::candidate_shapes(placement.partitions, row), boundary.targets());
  }
  carrier.frames_sent = carrier.bytes_sent = carrier.bytes_received = 0;  // they were no epoch's
  epoch_wall_start = transport::WallClock::now();
}

window::Share PartitionRun::hosts_share(VirtualTime earliest) const {
  const supervisor::HostsStatus status = hosts->status();
  window::Share share{earliest, status.first_failure, status.last_report, status.last_activity,
                      status.last_exit};
  if (status.programs_alive > 0) share.flags |= window::Share::kProgramsAlive;
  if (status.flows_outstanding > 0) share.flags |= window::Share::kFlowsOutstanding;
  return share;
}

window::Share PartitionRun::local_share() const {
  window::Share share = hosts_share(engine->next());
  share.last_activity = std::max(share.last_activity, engine->last_drop());
  return share;
}

void PartitionRun::pace(transport::WallClock::time_point until, EpochCosts& costs) {
  const auto start = transport::WallClock::now();
  if (until <= start) return;
  carrier.sleep_until(until);
  costs.pacing_s += to_seconds(transport::WallClock::now() - start);
}

std::optional<window::Window> PartitionRun::open_window(const pacing::Pacer& pacer, EpochCosts& costs) {
  const Duration gain =
      alone() ? engine->in_whole_steps(stride.get()) : stride.get();  // steps differ by partition
  const auto window = synchronizer->next_window(std::min(gain, pacer.stride()));
  if (!window) return std::nullopt;
  pace(pacer.window_start(window->floor), costs);
  times.clock_ns = to_ns(window->cap);
  return window;
}

void PartitionRun::record_window(const window::Window& window, const window::Share& share,
                                 transport::WallClock::time_point start, EpochResult& result) const {
  const TraceSettings& trace = experiment.trace;
  if (trace.windows && window.cap > trace.from && window.floor < trace.to) {
    result.segment.windows.push_back(
        {static_cast<uint32_t>(result.costs.windows), mesh.self(), window.cap, share.next});
  }
  ++result.costs.windows;
  result.costs.longest_s = std::max(result.costs.longest_s, to_seconds(transport::WallClock::now() - start));
}

}  // namespace slowlight
