// How threads find and run their tasks.
#include "engine/bands.hpp"

#include <utility>

#include "base/check.hpp"
#include "engine/group_run.hpp"

#include "base/lab.hpp"
namespace slowlight {
namespace {

// A thread that has had no task for so long goes back to the pool, where it may trade cores or sleep.
constexpr auto kLeaveAfter = 100us;

// Each look at the other desks costs their threads a cache miss.
constexpr auto kLookPeriod = 4us;

void lower_atomically(VirtualTime& earliest, VirtualTime time) {
  const std::atomic_ref shared(earliest);
  for (VirtualTime known = shared.load(); time < known && !shared.compare_exchange_weak(known, time);) {
  }
}

}  // namespace

Bands::Bands(Partition& partition, ThreadPool& pool)
    : PartitionJob(partition, pool), threads_(pool.size()), regrouper_(partition) {
  adopt_groups();
}

void Bands::run(VirtualTime cap) {
  const auto lab_start = Clock::now();
  static long lab_windows = lab::shift;
  if (lab::variants) lab::variant = ++lab_windows % lab::variants;
  while (partition_.next() < cap) {
    std::ranges::transform(bands_, nexts_.begin(), [&](const Band& band) { return next_of(band); });
    horizons_->begin(cap, {});
    is_over_ = has_begun_ = false;
    pool_.run(*this);
    if (!regrouper_.is_due()) continue;
    regrouper_.regroup();
    adopt_groups();
  }
  long arrivals = 0;
  for (Thread& thread : threads_) arrivals += std::exchange(thread.lab_arrivals, 0);
  if (lab::variants && to_ns(cap) > 3000000) lab::block(to_ns(cap) / 35000000, (Clock::now() - lab_start).count() * 1e-9, arrivals * 1e-9);
}

ThreadPool::Clock::duration Bands::idle_time() const {
  Clock::duration sum{};
  for (const Thread& thread : threads_) sum += thread.idle_time;
  return sum;
}

bool Bands::has_waiting() const {
  return std::ranges::any_of(threads_, [](const Thread& thread) { return !thread.desk.is_empty(); });
}

bool Bands::take(unsigned thread) {
  if (is_over_ || (taking_part_ != 0 && threads_[thread].desk.is_empty() && !has_waiting())) return false;
  ++taking_part_;
  return true;
}

void Bands::perform(unsigned thread) {
  threads_[thread].is_here = true;
  try {
    take_part(thread);
  } catch (...) {
    is_over_ = true;
    throw;
  }
  threads_[thread].is_here = false;
}

// Whoever has handed out tasks stays until all are taken, so none is left behind.
void Bands::take_part(unsigned thread) {
  Thread& own = threads_[thread];
  Clock::time_point last_task = own.now = Clock::now();
  own.desk.note_busy_until(own.now);
  if (!has_begun_ && !has_begun_.exchange(true)) go_on(thread);
  while (!is_over_) {
    std::optional<Task> task = own.desk.take(own.now);
    if (!task && (task = take_from_others(own.now)))
      own.desk.note_busy_until(own.now + std::chrono::nanoseconds(task->cost_ns));
    if (task) {
      run_tasks(*task, thread);
      last_task = own.now;
      continue;
    }
    if (own.now - last_task > kLeaveAfter && !has_waiting()) return;
    const Clock::time_point start = own.now;
    do {
      for (int i = 0; i < 8 && own.desk.is_empty(); ++i) _mm_pause();
      own.now = Clock::now();
    } while (own.desk.is_empty() && own.now - start < (lab::variant == 3 ? 1us : kLookPeriod));
    own.idle_time += own.now - start;
  }
}

std::optional<Bands::Task> Bands::take_from_others(Clock::time_point now) {
  TaskDesk* best = nullptr;
  int64_t best_ns = 0;
  for (Thread& other : threads_) {
    const int64_t gain_ns = other.desk.gain_ns(now);
    if (gain_ns <= best_ns) continue;
    best = &other.desk;
    best_ns = gain_ns;
  }
  return best != nullptr ? best->steal(now) : std::nullopt;
}

// With those of the same band that follow it, so that what they send gathers in few, full bundles.
void Bands::run_tasks(Task first, unsigned thread) {
  Thread& own = threads_[thread];
  const UnitId id = band_of_[first.group];
  Band& band = bands_[id];
  uint32_t count = 0;
  for (std::optional<Task> task = first; task; task = own.desk.take(own.now, band.first, band.end), ++count)
    run_task(*task, thread);
  send_mail(band, thread);
  if (band.unfinished.fetch_sub(count) == count) {
    own.ended.push_back(id);
    go_on(thread);
  }
  own.now = Clock::now();
}

void Bands::run_task(Task task, unsigned thread) {
  Thread& own = threads_[thread];
  ThreadState& state = partition_.threads[thread];
  Load& load = loads_[task.group];
  partition_.collect_mail(task.group);
  run_group(partition_, task.group, bands_[band_of_[task.group]].horizon, state);
  lower_atomically(partition_.nexts[task.group], partition_.groups[task.group].own_next());
  const uint64_t took_ns = account_for_run(partition_, task.group, state, own.now);
  own.lab_arrivals += state.agenda.arrival_count();
  load.usual_ns = usual_after(load.usual_ns, took_ns);
  load.recent_ns += std::min<uint64_t>(took_ns, 2 * uint64_t{load.usual_ns});  // a stall is no work
}

void Bands::send_mail(Band& band, unsigned thread) {
  ThreadState& state = partition_.threads[thread];
  partition_.deliver(close_outbox(partition_, state), state.new_mail);
  for (const NewMail& mail : state.new_mail) {
    prefetch_line(&partition_.nexts[mail.group]);
    prefetch_line(&bands_[band_of_[mail.group]]);
  }
  for (const NewMail& mail : state.new_mail) {
    const UnitId to = band_of_[mail.group];
    CHECK(mail.earliest >= bands_[to].horizon.load());  // no packet arrives in an element's past
    lower_atomically(partition_.nexts[mail.group], mail.earliest);
    lower_atomically(band.sent[to], mail.earliest);
  }
  state.new_mail.clear();
}

}  // namespace slowlight
