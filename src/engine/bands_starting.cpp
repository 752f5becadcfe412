// What happens when a band has ended.
#include <mutex>
#include <utility>

#include "engine/bands.hpp"
#include "engine/group_run.hpp"
#include "engine/homes.hpp"

#include "base/lab.hpp"
namespace slowlight {
namespace {

// More would pass through the lock more often, and gain no slack.
constexpr size_t kBandsPerStageMax = 16;

// Switches with less to do are not worth handing over; nor, with less than the second, waking a thread for.
constexpr uint64_t kShareNsMin = 8'000, kWakeNs = 30'000;

// Homes follow the work of this long, and of at least so many steps. With 4 ms they followed chance too.
constexpr auto kHomesPeriod = 30ms;
constexpr uint64_t kHomesPasses = 4;

}  // namespace

void Bands::adopt_groups() {
  const Grouping& groups = *partition_.grouping;
  grouping_.emplace(*partition_.network.form, groups, std::min(kBandsPerStageMax, 2 * threads_.size() - 1));
  nexts_.assign(grouping_->size(), kNever);
  horizons_.emplace(*grouping_, nexts_);
  bands_ = std::vector<Band>(grouping_->size());
  loads_ = std::vector<Load>(groups.size());
  band_of_.clear();
  for (GroupId id = 0; id < groups.size(); ++id) {
    Band& band = bands_[band_of_.emplace_back(grouping_->positions()[groups[id].elements.front()].group)];
    if (band.end == 0) band.first = id;
    band.end = id + 1;
    loads_[id].home = groups.units()[groups[id].unit].home;
    if (groups[id].stage == Stage::kHost) host_groups_ = id + 1;
  }
  for (Band& band : bands_) band.sent.assign(bands_.size(), kNever);
  reviewed_at_ = Clock::now();
}

// Handing out counts as one more task, so a band may end in that too.
void Bands::go_on(unsigned thread) {
  Thread& own = threads_[thread];
  do {
    if (threads_.size() > 1 && !own.ended.empty()) horizons_->prefetch(own.ended.front());
    {
      const std::lock_guard lock(lock_);
      for (const UnitId id : own.ended) end_band(id);
      start_ready(own);
    }
    own.ended.clear();
    for (const UnitId id : own.started) hand_out(id, thread);
    own.started.clear();
    if (!own.called.empty()) pool_.wake_from_task(thread, own.called);
    own.called.clear();
  } while (!own.ended.empty());
}

VirtualTime Bands::next_of(const Band& band) const {
  int64_t least_ps = to_ps(kNever);  // as numbers, or GCC branches
  for (GroupId id = band.first; id < band.end; ++id)
    least_ps = std::min(least_ps, to_ps(std::atomic_ref(partition_.nexts[id]).load()));
  return time_from_ps(least_ps);
}

void Bands::end_band(UnitId id) {
  for (UnitId to = 0; VirtualTime & earliest : bands_[id].sent) {
    if (earliest != kNever) horizons_->post(to, std::exchange(earliest, kNever));
    ++to;
  }
  const VirtualTime next = next_of(bands_[id]);
  horizons_->finish(id, {&next, 1});
  --running_;
}

void Bands::start_ready(Thread& own) {
  if (passes_ >= kHomesPasses && own.now - reviewed_at_ >= (lab::variant == 4 ? 30ms : kHomesPeriod)) review(own.now);
  if (!regrouper_.is_due()) {
    for (const UnitId id : horizons_->ready()) {
      const VirtualTime horizon = regrouper_.jitter(horizons_->due(id), horizons_->start(id));
      bands_[id].horizon = horizon;
      partition_.clock = std::max(partition_.clock, horizon);
      own.started.push_back(id);
      ++running_;
      if (bands_[id].first >= host_groups_ || horizon <= front_ + steps().short_step() / 2) continue;
      front_ = horizon;
      ++passes_;
      regrouper_.note(0, horizon, 0, own.now);  // so that the tuner counts a pass too
    }
  }
  horizons_->forget_ready();
  if (running_ == 0) is_over_ = true;
}

// Whoever runs a group posts its next work anew, which covers any mail that is announced meanwhile.
void Bands::hand_out(UnitId id, unsigned thread) {
  Thread& own = threads_[thread];
  Band& band = bands_[id];
  const bool has_hosts = band.first < host_groups_;
  const VirtualTime horizon = band.horizon;
  // Others wait for switches sooner.
  const VirtualTime due = has_hosts && lab::variant != 5 ? horizon + steps().short_step() : horizon;
  uint64_t all_ns = 0;
  own.tasks.clear();
  for (GroupId group = band.first; group < band.end; ++group) {
    const std::atomic_ref next(partition_.nexts[group]);
    if (next.load() >= horizon) continue;
    next = kNever;
    const uint32_t cost_ns = loads_[group].usual_ns ?: has_hosts ? 2 * kWakeNs : 1;
    own.tasks.push_back({due, cost_ns, static_cast<uint16_t>(group), has_hosts});
    all_ns += cost_ns;
  }
  band.unfinished = own.tasks.size() + 1;
  const auto home_of = [&](const Task& task) -> unsigned {
    const unsigned home = loads_[task.group].home.load(std::memory_order_relaxed);
    return has_hosts || all_ns >= kWakeNs || (all_ns >= kShareNsMin && threads_[home].is_here) ? home
                                                                                               : thread;
  };
  uint64_t waiting_ns = 0;
  for (auto first = own.tasks.begin(), end = first; first != own.tasks.end(); first = end) {
    const unsigned home = home_of(*first);
    end = std::find_if(first + 1, own.tasks.end(), [&](const Task& task) { return home_of(task) != home; });
    waiting_ns += threads_[home].desk.add({first, end}, own.now);
    if (!threads_[home].is_here) own.called.push_back(home);
  }
  call_helpers(thread, std::min(waiting_ns, 2 * all_ns));
  if (band.unfinished.fetch_sub(1) == 1) own.ended.push_back(id);
}

void Bands::call_helpers(unsigned thread, uint64_t waiting_ns) {
  Thread& own = threads_[thread];
  for (unsigned other = 0; other < threads_.size() && waiting_ns >= kWakeNs; ++other) {
    if (!threads_[other].desk.is_empty()) continue;
    if (!threads_[other].is_here) own.called.push_back(other);
    waiting_ns /= 3;
  }
}

// Homes go to about twice the threads that have been busy.
void Bands::review(Clock::time_point now) {
  const Grouping& groups = *partition_.grouping;
  std::vector<GroupLoad> loads(groups.size());
  uint64_t all_ns = 0;
  for (GroupId id = 0; id < groups.size(); ++id) {
    const uint64_t recent_ns = loads_[id].recent_ns == 0 ? 0 : loads_[id].recent_ns.exchange(0);
    loads[id] = {recent_ns, move_cost_ns(id < host_groups_, recent_ns / passes_), groups[id].stage,
                 loads_[id].home};
    all_ns += recent_ns;
    if (id < host_groups_) regrouper_.note(id, kTimeZero, recent_ns, {});
  }
  const uint64_t period_ns = (now - std::exchange(reviewed_at_, now)) / 1ns;
  passes_ = 0;
  find_homes(loads, std::clamp<uint64_t>(5 * all_ns / (2 * period_ns), 1, threads_.size()));
  for (GroupId id = 0; id < groups.size(); ++id) {
    if (loads_[id].home != loads[id].home) loads_[id].home.store(loads[id].home, std::memory_order_relaxed);
  }
}

}  // namespace slowlight
