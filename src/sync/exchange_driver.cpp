#include "sync/exchange_driver.hpp"

#include <numeric>

#include "transport/spinner.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kBriefSpin = 5ms;

}  // namespace

ExchangeDriver::ExchangeDriver(const PartitionPlan& plan, PeerLinks& links, unsigned threads,
                               VirtualTime start)
    : plan_(plan),
      mesh_(links.mesh),
      exchange_(links.exchange),
      letters_(links.letters),
      boundary_(mesh_, exchange_, plan.layout, plan.placement, plan.is_causal(), threads),
      bodies_(mesh_, plan.topology, plan.placement, plan.skew_bound, threads) {
  const uint32_t partitions = plan.placement.partitions;
  bodies_.begin_window(start);
  std::vector<PartitionId> peers = boundary_.neighbours();
  // Otherwise those that exchange only bodies dial when they first do, since many pairs never will.
  if (partitions <= window::kFullMeshUpTo || plan.changes_form()) {
    peers.resize(partitions);
    std::iota(peers.begin(), peers.end(), 0);
    std::erase(peers, plan.self);
  }
  mesh_.carrier().connect(peers);
  if (!exchange_.shape_name().empty()) return;  // it goes on after a shift
  exchange_.use(
      window::make_schedule(window::candidate_shapes(partitions, 0).front(), plan.self, partitions));
}

window::Share ExchangeDriver::first_round(const window::Share& share) {
  exchange_.round();  // One that is still connecting reads frames, but has no routes to relay them by.
  exchange_.post(share, /*bodies_due=*/kNever);
  const window::Share total = exchange_.finish();
  if (!plan_.alone() && exchange_.shape_name().empty()) {
    const uint32_t row = placement::grid_row(plan_.topology, plan_.placement.partitions);
    const std::vector<window::Shape> shapes = window::candidate_shapes(plan_.placement.partitions, row);
    const auto kept = window::nearest_shape(shapes, kept_shape_);
    !kept ? exchange_.tune(shapes, boundary_.targets()) : exchange_.keep(shapes, *kept, kept_parking_);
  }
  return total;
}

// A paced run has time to spare.
void ExchangeDriver::begin_windows(Engine& engine, bool is_paced) {
  mesh_.carrier().keeps_polling(true);
  if (plan_.alone() || plan_.has_warm_cores) return engine.keep_awake({});
  engine.keep_awake(is_paced ? kBriefSpin : std::max(kBriefSpin, transport::Spinner::round_spin_max()));
}

// A body leaves a whole window before the one that may need it, so that its journey is hidden.
VirtualTime ExchangeDriver::bodies_due(const RunningWindow& window) const {
  return window.cap + (plan_.is_causal() ? 1 : 2) * plan_.skew_bound;
}

Engine::Imports ExchangeDriver::open(const RunningWindow& window, Engine& engine) {
  bodies_.begin_window(window.floor);
  if (exchange_.parks_bodies()) mesh_.start_parking(bodies_due(window));
  return boundary_.imports(engine);
}

void ExchangeDriver::end_sending(RunningWindow& window, const Engine& engine) {
  window.earliest_imported = boundary_.earliest_imported();
  window.own = window::Synchronizer::share(window.own, boundary_.end_sending(engine));
}

void ExchangeDriver::post_round(const RunningWindow& window, Engine& engine) {
  window::Exchange::Spread spread;
  if (engine.threads() > 1) {
    spread = [&](size_t count, const auto& job) {
      engine.parallel_for(count, [&](unsigned, size_t i) { job(i); });
    };
  }
  exchange_.post(window.own, bodies_due(window), spread);
  exchange_.has_one_step() ? send_parked(engine) : mesh_.needs_attending(true);
}

// Under causal sync the next window needs a round's bodies, so they are decoded as they come. Under strict
// sync it does not, and they are left to the next wait.
void ExchangeDriver::finish_round(RunningWindow& window, Engine& engine,
                                  const std::function<void()>& meanwhile) {
  mesh_.needs_attending(false);
  if (plan_.is_causal()) {
    window.total = exchange_.await_total([&] {
      read_bodies(engine);
      meanwhile();
    });
  } else {
    read_bodies(engine, [&] { window.total = exchange_.await_total(); });
  }
  send_parked(engine);
  if (plan_.is_causal()) read_bodies(engine);
  exchange_.on_window(transport::WallClock::now() - window.opened_at);
}

void ExchangeDriver::end_windows(Engine& engine) {
  mesh_.carrier().keeps_polling(false);
  take_imports(engine);
}

// Only after the round's last message, which would otherwise queue behind them. They then keep the links busy
// during the next window.
void ExchangeDriver::send_parked(Engine& engine) {
  const std::vector<PartitionId> peers = mesh_.stop_parking();
  if (peers.empty()) return;
  engine.parallel_for(peers.size(), [&](unsigned, size_t i) { mesh_.flush(peers[i]); });
}

void ExchangeDriver::read_bodies(Engine& engine, const std::function<void()>& meanwhile) {
  auto& lanes = bodies_.lanes();
  lanes.list_arrivals();
  if (lanes.parts() > 0) {
    const auto read = [&](unsigned, size_t part) { lanes.read_part(part, [](const auto&) {}); };
    engine.parallel_for(lanes.parts(), read, meanwhile);
  } else if (meanwhile) {
    meanwhile();
  }
}

}  // namespace slowlight
