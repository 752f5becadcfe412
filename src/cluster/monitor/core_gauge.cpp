#include "cluster/monitor/core_gauge.hpp"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <fstream>

#include "base/seconds.hpp"
#include "cluster/monitor/machine_facts.hpp"
#include "engine/cores.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kWatchesFor = 2s;
constexpr WallDuration kProbeEvery = 100ms, kFirstProbesEvery = 25ms;
constexpr double kHurriedSeconds = 1;
constexpr size_t kProbesMax = 4;

// A sleep that ends later than the first has met a stop. One long pause counts only as the second.
constexpr WallDuration kWatchEvery = 10ms, kStopMin = 5ms, kStopMax = 100ms;

// The threads also queue behind their own guests, commits and network, as they would anywhere.
constexpr double kOwnQueueing = 0.25;
constexpr double kSampleRobbedMax = 4;
constexpr double kRanSecondsMin = 0.01;

WallDuration steady_now() { return std::chrono::steady_clock::now().time_since_epoch(); }

}  // namespace

void CoreGauge::Forecast::add(const Counts& since_last) {
  const auto& [stolen, busy, queued, ran, stopped, wall] = since_last;
  if (ran < kRanSecondsMin) return;
  const double lost = stolen / std::max(busy, ran) + std::max(0.0, queued / ran - kOwnQueueing);
  const double robbed = std::min(std::max(lost, stopped / std::max(wall - stopped, 1e-3)), kSampleRobbedMax);
  watched_s_ += wall;
  for (Mean& mean : means_) {
    const double kept = std::exp(-wall / mean.memory_s);
    mean.sum = kept * mean.sum + wall * robbed;
    mean.weight = kept * mean.weight + wall;
  }
}

CoreGauge::Reading CoreGauge::Forecast::get() const {
  if (watched_s_ == 0) return {};
  return {(means_[0].sum / means_[0].weight + means_[1].sum / means_[1].weight) / 2, watched_s_};
}

// What the kernel does not tell counts as nothing.
CoreGauge::Counts CoreGauge::count() {
  std::map<int, std::pair<double, double>> threads;
  std::error_code gone;
  for (std::filesystem::directory_iterator task("/proc/self/task", gone), end; !gone && task != end;
       task.increment(gone)) {
    const int id = std::stoi(task->path().filename());
    double ran_ns = 0, queued_ns = 0;
    if (sched_getscheduler(id) != SCHED_BATCH ||
        !(std::ifstream(task->path() / "schedstat") >> ran_ns >> queued_ns))
      continue;
    const auto& now = threads[id] = {queued_ns * 1e-9, ran_ns * 1e-9};
    of_threads_.queued += std::max(0.0, now.first - by_thread_[id].first);
    of_threads_.ran += std::max(0.0, now.second - by_thread_[id].second);
  }
  by_thread_ = std::move(threads);

  Counts counts = of_threads_;
  counts.stopped = stopped_s_;
  counts.wall = to_seconds(steady_now());
  const CoreTimes times = core_times();
  counts.busy = times.busy_s;
  counts.stolen = times.stolen_s;
  return counts;
}

CoreGauge::Reading CoreGauge::read(bool probes, bool skips) {
  const bool has_rested = steady_now() > watches_until_.exchange(steady_now() + kWatchesFor);
  probes_until_ = probes ? steady_now() + kProbesFor : WallDuration{};
  if (!watcher_.joinable()) watcher_ = std::jthread(std::bind_front(&CoreGauge::watch, this));
  if (probes && probes_.empty()) {
    const cpu_set_t cores = allowed_cores();
    const size_t count = std::min<size_t>(threads_, kProbesMax);
    const bool covers_all = std::cmp_less_equal(CPU_COUNT(&cores), count);
    for (int core = 0; core < CPU_SETSIZE && probes_.size() < count; ++core) {
      if (CPU_ISSET(core, &cores))
        probes_.emplace_back([this, own = covers_all ? core : -1](const auto& stop) { probe(stop, own); });
    }
  }
  const Counts now = count(), last = std::exchange(last_, now).value_or(now);
  if (!has_rested && !skips) {
    forecast_.add({now.stolen - last.stolen, now.busy - last.busy, now.queued - last.queued,
                   now.ran - last.ran, now.stopped - last.stopped, now.wall - last.wall});
  }
  Reading reading = forecast_.get();
  if (bursts_ > 0) reading.speed = speeds_ / bursts_;
  is_hurried_ = reading.watched_s < kHurriedSeconds;
  return reading;
}

void CoreGauge::watch(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const WallDuration start = steady_now();
    const WallDuration length = start < watches_until_.load() ? kWatchEvery : kProbeEvery;
    std::this_thread::sleep_for(length);
    if (const WallDuration late = steady_now() - start - length; late > kStopMin)
      stopped_s_ = stopped_s_ + to_seconds(std::min(late, kStopMax));
  }
}

// `core` is negative for any.
void CoreGauge::probe(const std::stop_token& stop, int core) {
  const sched_param priority{};
  sched_setscheduler(0, SCHED_BATCH, &priority);
  if (core >= 0) Cores::pin(pthread_self(), core);
  while (!stop.stop_requested()) {
    const WallDuration every = is_hurried_ ? kFirstProbesEvery : kProbeEvery;
    if (steady_now() < probes_until_.load()) {
      const IdleClock::Work at_work(told_);
      speeds_ += speed_of_this_thread();
      bursts_ += 1;
    }
    std::this_thread::sleep_for(every - steady_now() % every);
  }
}

}  // namespace slowlight
