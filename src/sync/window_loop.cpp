#include "sync/window_loop.hpp"

#include "results/measurements.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kWindowWall = pacing::Stride::kWindowWall;

// Timing an empty round takes two, so it waits for as many windows as there have been, or for this many.
constexpr uint64_t kWindowsPerTiming = 256;

window::Synchronizer::Rules rules_of(const PartitionPlan& plan, VirtualTime cut) {
  const Experiment& experiment = plan.experiment;
  return {std::min(experiment.stop, cut),
          plan.skew_bound,
          placement::settle_time(plan.topology),
          experiment.traffic.has_value(),
          !kernel_files(experiment.host).empty() || experiment.switches.has_timers(),
          receive_lag(experiment.host)};
}

}  // namespace

WindowLoop::WindowLoop(const PartitionPlan& plan, transport::Carrier& carrier, ExchangeDriver& driver,
                       Engine& engine, const supervisor::HostPool& hosts, PublishedTimes& times,
                       VirtualTime start, VirtualTime cut)
    : plan_(plan),
      carrier_(carrier),
      driver_(driver),
      engine_(engine),
      hosts_(hosts),
      times_(times),
      stride_(plan.skew_bound),
      gait_(plan.self == 0 && plan.layout.cut() == Cut::kPlanes && plan.layout.whole_tors()),
      synchronizer_(rules_of(plan, cut), start, first_total()),
      forms_(plan.changes_form() ? std::make_unique<FormKeeper>(plan, driver, engine) : nullptr) {}

window::Share WindowLoop::hosts_share(VirtualTime earliest) const {
  const supervisor::HostsStatus status = hosts_.status();
  window::Share share{earliest, status.first_failure, status.last_report, status.last_activity,
                      status.last_exit};
  if (status.programs_alive > 0) share.flags |= window::Share::kProgramsAlive;
  if (status.flows_outstanding > 0) share.flags |= window::Share::kFlowsOutstanding;
  return share;
}

window::Share WindowLoop::local_share() const {
  window::Share share = hosts_share(engine_.next());
  share.last_activity = std::max(share.last_activity, engine_.last_drop());
  return share;
}

window::Share WindowLoop::first_total() {
  const window::Share share = local_share();
  times_.next_ns = to_ns(next_ = share.next);
  return driver_.first_round(share);
}

void WindowLoop::pace(transport::WallClock::time_point until, EpochCosts& costs) {
  const auto start = transport::WallClock::now();
  if (until <= start) return;
  carrier_.sleep_until(until);
  costs.pacing_s += to_seconds(transport::WallClock::now() - start);
}

// A change of form may bring packets here, none of them earlier than the floor.
VirtualTime WindowLoop::limit_of_form() {
  const std::optional<VirtualTime> floor = synchronizer_.next_floor();
  if (!forms_ || !floor) return kNever;
  times_.next_ns = to_ns(*floor);
  return forms_->limit(*floor);
}

void WindowLoop::join_switches() {
  if (!forms_) return;
  times_.next_ns = to_ns(synchronizer_.epoch_end());
  forms_->join();
}

std::optional<RunningWindow> WindowLoop::open(const pacing::Pacer& pacer, EpochCosts& costs) {
  // Steps differ by partition.
  const Duration gain = plan_.alone() ? engine_.in_whole_steps(stride_.get()) : stride_.get();
  const auto window = synchronizer_.next_window(std::min(gain, pacer.stride()), limit_of_form());
  if (!window) return std::nullopt;
  pace(pacer.window_start(window->floor), costs);
  const auto due = transport::WallClock::now();
  carrier_.send_prompt_frames();  // of the last round
  auto now = transport::WallClock::now();
  for (; !pacer.has_lease(now); now = transport::WallClock::now()) {
    carrier_.sleep_until(now + 2ms);
    carrier_.poll();  // throws if the door has closed
  }
  costs.exchange_s += to_seconds(now - due);
  times_.clock_ns = to_ns(window->cap);
  return RunningWindow{*window, now, now - due};
}

void WindowLoop::note_computed(RunningWindow& window) const {
  window.computed_at = transport::WallClock::now();
  window.own = local_share();
  gait_.tell(window.own);
  window.own.compute_us = (window.compute_time() + untold_time_) / 1us;
}

void WindowLoop::judge_gait(const RunningWindow& window) {
  const bool counts = engine_.form().cut() == Cut::kPlanes && !driver_.exchange().has_match();
  const WallDuration took = transport::WallClock::now() - window.opened_at;
  gait_.on_window(window, window.total, counts ? std::optional(took) : std::nullopt);
}

void WindowLoop::note_sent(const RunningWindow& window, EpochCosts& costs) {
  const auto now = transport::WallClock::now();
  costs.sending_s += to_seconds(now - window.computed_at);
  if (costs.laps.empty()) first_opened_at_ = window.opened_at;
  const auto since = [this](auto time) { return static_cast<float>(to_seconds(time - first_opened_at_)); };
  if (costs.laps.size() < EpochCosts::kLapsMax)
    costs.laps.push_back({since(window.opened_at), since(window.computed_at), since(now)});
}

void WindowLoop::close(const RunningWindow& window, EpochResult& result) {
  synchronizer_.on_total(window.total);
  EpochCosts& costs = result.costs;
  const TraceSettings& trace = plan_.experiment.trace;
  if (trace.windows && window.cap > trace.from && window.floor < trace.to)
    result.segment.windows.push_back(
        {static_cast<uint32_t>(costs.windows), plan_.self, window.cap, window.own.next});
  ++costs.windows;
  costs.compute_s += to_seconds(window.compute_time());
  const WallDuration took = transport::WallClock::now() - window.opened_at + window.held_time;
  costs.longest_s = std::max(costs.longest_s, to_seconds(took));
}

// True if work is left for the round.
bool WindowLoop::compute(const RunningWindow& window) {
  const Engine::Imports imports = driver_.open(window, engine_);
  engine_.give_head_starts(!gait_.holds_hosts());
  return engine_.advance_border(window.cap, window.floor, imports);
}

void WindowLoop::compute_rest(RunningWindow& window) {
  const auto start = transport::WallClock::now();
  engine_.advance(window.cap, window.floor);
  window.overlap_time = transport::WallClock::now() - start;
  ++overlaps_;
}

// It is computed, shipped, and ended by a round.
void WindowLoop::run_window(RunningWindow& window, const pacing::Pacer& pacer, EpochResult& result,
                            const std::function<void()>& add_votes) {
  const bool has_rest = compute(window);
  note_computed(window);
  add_votes();
  driver_.end_sending(window, engine_);
  skew_->add_window(window.floor, window.cap, std::min(next_, window.earliest_imported));
  times_.next_ns = to_ns(next_ = window.own.next);

  if (forms_) forms_->send_census();
  driver_.post_round(window, engine_);
  note_sent(window, result.costs);
  if (has_rest) compute_rest(window);
  untold_time_ = window.overlap_time;
  driver_.finish_round(window, engine_, [this] {
    if (forms_) forms_->hear_arrivals();
  });
  if (forms_) forms_->hear_census(window.total.next);
  // None of what has come is earlier than the next window's floor.
  if (driver_.has_imports()) times_.next_ns = to_ns(window.total.next);
  judge_gait(window);
  stride_.on_window(window.total.compute_us * 1us, pacer.is_paced());
  result.costs.critical_s += window.total.compute_us * 1e-6;
  result.costs.exchange_s +=
      to_seconds(transport::WallClock::now() - window.computed_at - window.overlap_time);
  close(window, result);
}

void WindowLoop::run_together(const pacing::Pacer& pacer, EpochResult& result) {
  driver_.begin_windows(engine_, pacer.is_paced());
  while (auto window = open(pacer, result.costs)) {
    run_window(*window, pacer, result, [&] {
      if (pacer.over_budget(window->cap, window->computed_at))
        window->own.flags |= window::Share::kOverBudget;
    });
  }
  driver_.end_windows(engine_);
}

// Once all have the order, the spell of windows simply goes on in run_epoch().
WallDuration WindowLoop::run_on(const pacing::Pacer& pacer, const std::function<bool()>& has_order,
                                EpochResult& result) {
  const auto start = transport::WallClock::now();
  begin_epoch(pacer, result);
  driver_.begin_windows(engine_, /*is_paced=*/false);
  while (auto window = open(pacer, result.costs)) {
    run_window(*window, pacer, result, [&] {
      if (!has_order()) window->own.flags |= window::Share::kLacksOrder;
      if (pacer.over_budget(window->cap, window->computed_at)) window->own.flags |= window::Share::kHasRunOn;
    });
    has_run_on_ = window->total.has(window::Share::kHasRunOn);
    if (!window->total.has(window::Share::kLacksOrder)) return transport::WallClock::now() - start;
    if (has_run_on_) break;
  }
  driver_.end_windows(engine_);
  return transport::WallClock::now() - start;
}

// Windows that pass quickly run into each other, without a stop between them. Returns the last one's cap.
VirtualTime WindowLoop::advance_alone(const RunningWindow& window, const pacing::Pacer& pacer) {
  const auto start = window.opened_at;
  auto last_start = start;
  VirtualTime cap = window.cap;
  const bool may_slide = stride_.is_longest() && !pacer.is_paced() && !plan_.experiment.trace.windows;
  engine_.advance_alone(cap, window.floor, [&](VirtualTime floor) {
    const auto now = transport::WallClock::now();
    if (!may_slide || now - last_start > kWindowWall / 2 || now - start > 4 * kWindowWall ||
        pacer.over_budget(cap, now) || !pacer.has_lease(now))
      return cap;
    last_start = now;
    synchronizer_.on_total(hosts_share(floor));
    if (const auto next = synchronizer_.next_window(stride_.get())) cap = std::max(cap, next->cap);
    times_.next_ns = to_ns(floor);
    times_.clock_ns = to_ns(cap);
    return cap;
  });
  stride_.on_window(transport::WallClock::now() - last_start, pacer.is_paced());
  return cap;
}

// A partition that owns all needs no windows, and stops only to look at its budget and its door.
void WindowLoop::run_alone(const pacing::Pacer& pacer, EpochResult& result) {
  while (auto opened = open(pacer, result.costs)) {
    RunningWindow& window = *opened;
    carrier_.poll();  // throws if the door has closed
    const VirtualTime reached = advance_alone(window, pacer);
    note_computed(window);
    if (pacer.over_budget(reached, window.computed_at)) window.own.flags |= window::Share::kOverBudget;
    times_.next_ns = to_ns(window.own.next);
    window.total = window.own;
    result.costs.critical_s += to_seconds(window.compute_time());
    close(window, result);
  }
}

// The round also flushes out the bodies that are still on their way, so that the next is bare.
bool WindowLoop::agree_to_go_on(const pacing::Pacer& pacer) {
  const VirtualTime end = synchronizer_.epoch_end();
  const auto now = transport::WallClock::now();
  window::Share vote;
  if (pacer.should_go_on(end, synchronizer_.latest_run_end(), now)) vote.flags |= window::Share::kGoOn;
  if (pacer.over_budget(end, now)) vote.flags |= window::Share::kOverBudget;
  const window::Share total = driver_.round(vote);
  return total.has(window::Share::kGoOn) && !total.has(window::Share::kOverBudget) &&
         synchronizer_.ending() == Ending::kNone;
}

// Without another window, which may be as long as the whole budget.
void WindowLoop::end_if_over_budget(const pacing::Pacer& pacer) {
  window::Share vote;
  if (pacer.over_budget(synchronizer_.cap(), transport::WallClock::now()))
    vote.flags = window::Share::kOverBudget;
  if (driver_.round(vote).has(window::Share::kOverBudget)) synchronizer_.end_at_cap();
}

void WindowLoop::time_round() {
  const auto start = transport::WallClock::now();
  driver_.round();
  latency_s_ = to_seconds(transport::WallClock::now() - start);
  next_timing_ = windows_ + std::min(windows_, kWindowsPerTiming);
}

void WindowLoop::begin_epoch(const pacing::Pacer& pacer, EpochResult& result) {
  driver_.begin_epoch(result.segment.start = synchronizer_.epoch_end());
  synchronizer_.begin_epoch(pacer.first_end());
  skew_ = {plan_.self, plan_.placement.partitions};
}

// An unpaced epoch ends with its last window's round, unless an empty one is to be timed.
void WindowLoop::run_epoch(const pacing::Pacer& pacer, EpochResult& result) {
  if (!skew_) begin_epoch(pacer, result);
  if (std::exchange(has_run_on_, false)) end_if_over_budget(pacer);
  for (;; synchronizer_.begin_epoch(pacer.further_end(synchronizer_.epoch_end()))) {
    plan_.alone() ? run_alone(pacer, result) : run_together(pacer, result);
    if (!pacer.is_paced() || !agree_to_go_on(pacer)) break;
  }
  add_measurement(result.segment, *std::exchange(skew_, std::nullopt));
  if (plan_.alone()) return;
  windows_ += result.costs.windows;
  if (pacer.is_paced()) {
    time_round();
  } else if (windows_ >= next_timing_) {
    driver_.round();  // flushes out the bodies that are still on their way
    time_round();
  }
  result.costs.latency_s = latency_s_;
}

// All end the epoch together, or a partition that was delayed would stay behind the others' pace. They meet a
// little early, since a round after a sleep is slower than the one that was timed.
void WindowLoop::wait_out(const pacing::Pacer& pacer, EpochCosts& costs) {
  constexpr double kColdRound = 5;
  const VirtualTime end = synchronizer_.epoch_end();
  costs.on_pace = pacer.is_on_pace(end, transport::WallClock::now());
  pace(pacer.epoch_finish(end, kColdRound * costs.latency_s), costs);
  driver_.round();
  costs.on_pace &= !pacer.over_budget(end, transport::WallClock::now());
  pace(pacer.epoch_finish(end), costs);
}

}  // namespace slowlight
