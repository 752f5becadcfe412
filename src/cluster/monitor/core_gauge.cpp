#include "cluster/monitor/core_gauge.hpp"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <utility>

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

struct ThreadTimes {
  double ran_s = 0, queued_s = 0;
};

std::optional<ThreadTimes> times_of(const std::filesystem::path& task) {
  double ran_ns = 0, queued_ns = 0;
  if (!(std::ifstream(task / "schedstat") >> ran_ns >> queued_ns)) return std::nullopt;
  return ThreadTimes{ran_ns * 1e-9, queued_ns * 1e-9};
}

// Stands still while the calling thread waits for a core.
WallDuration unqueued_now() {
  while (true) {
    const auto queued_s = [] { return times_of("/proc/thread-self").value_or(ThreadTimes{}).queued_s; };
    const double before_s = queued_s();
    const WallDuration now = steady_now();
    if (queued_s() == before_s) return now - from_seconds(before_s);
  }
}

}  // namespace

void CoreGauge::Forecast::Loss::add(double sample, double wall_s) {
  for (Mean& mean : means_) {
    const double kept = std::exp(-wall_s / mean.memory_s);
    mean.sum = kept * mean.sum + wall_s * std::min(sample, kSampleRobbedMax);
    mean.weight = kept * mean.weight + wall_s;
  }
}

double CoreGauge::Forecast::Loss::get() const {
  if (means_[0].weight == 0) return 0;
  return (means_[0].sum / means_[0].weight + means_[1].sum / means_[1].weight) / 2;
}

// Threads that are stopped or starved run little, so that must not keep them from being judged.
void CoreGauge::Forecast::add(const Counts& since_last) {
  if (since_last.ran == 0) return;
  to_stops_.add(since_last.stopped / std::max(since_last.wall - since_last.stopped, 1e-3), since_last.wall);
  for (const auto count : {&Counts::stolen, &Counts::busy, &Counts::queued, &Counts::ran, &Counts::wall})
    gathered_.*count += since_last.*count;
  if (gathered_.ran < kRanSecondsMin) return;
  const auto [stolen, busy, queued, ran, stopped, wall] = std::exchange(gathered_, {});
  to_others_.add(stolen / std::max(busy, ran) + std::max(0.0, queued / ran - kOwnQueueing), wall);
  watched_s_ += wall;
}

CoreGauge::Reading CoreGauge::Forecast::get() const {
  return {std::max(to_others_.get(), to_stops_.get()), to_stops_.get(), watched_s_};
}

// What the kernel does not tell counts as nothing.
CoreGauge::Counts CoreGauge::count() {
  std::map<int, std::pair<double, double>> threads;
  std::error_code gone;
  for (std::filesystem::directory_iterator task("/proc/self/task", gone), end; !gone && task != end;
       task.increment(gone)) {
    const int id = std::stoi(task->path().filename());
    const auto times = sched_getscheduler(id) == SCHED_BATCH ? times_of(task->path()) : std::nullopt;
    if (!times) continue;
    const auto& now = threads[id] = {times->queued_s, times->ran_s};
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
  for (WallDuration woke = unqueued_now(); !stop.stop_requested();) {
    const WallDuration length = steady_now() < watches_until_.load() ? kWatchEvery : kProbeEvery;
    std::this_thread::sleep_for(length);
    const WallDuration start = std::exchange(woke, unqueued_now());
    if (const WallDuration late = woke - start - length; late > kStopMin)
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
