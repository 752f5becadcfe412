#include "supervisor/host_runner.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "supervisor/process/machine.hpp"
#include "supervisor/process/raw.hpp"
#include "supervisor/watchdog.hpp"

namespace slowlight::supervisor {
namespace {

// Staged packets should still be in the second-level cache when their host reads them.
constexpr uint32_t kWaveBytes = 640 << 10;
static_assert(kWaveBytes + Staging::kHostBytesMax + rdma::Events::kListBytesMax <=
              contract::staging::kThreadBytes);

// How far into a thread's area a host may still begin.
uint32_t wave_bytes(const Context& context) {
  constexpr uint32_t kRoom = contract::staging::kThreadBytes - rdma::Events::kListBytesMax;
  static_assert(Staging::kInstantBytesMax <= kRoom);
  return std::min(kWaveBytes, kRoom - context.topology.host_nics() * staged_bytes(context.topology.mtu()));
}

// A pack is split when threads have waited this long for it within one period, which is several times what a
// split costs. Waits as the engine changes its groups add up to less.
constexpr auto kWaitMax = std::chrono::milliseconds(10);
constexpr auto kWaitPeriod = std::chrono::milliseconds(200);

void lock_and_count_wait(Pack& pack) {
  if (pack.mutex.try_lock()) return;
  const auto start = std::chrono::steady_clock::now();
  pack.mutex.lock();
  if (start - pack.waited_since > kWaitPeriod) {
    pack.waited_since = start;
    pack.waited = {};
  }
  pack.waited += std::chrono::steady_clock::now() - start;
}

// A refusal costs speed only.
void pin(pid_t pid, int core) {
  cpu_set_t only{};
  CPU_SET(core, &only);
  sched_setaffinity(pid, sizeof only, &only);
}

}  // namespace

void place(const Host& host) {
  std::atomic<int>& placed = host.pack().core;
  const int core = sched_getcpu();
  if (placed.load(std::memory_order_relaxed) == core || placed.exchange(Pack::kMoving) == Pack::kMoving)
    return;
  for (const auto& [slot, pid] : host.processes()) pin(pid, core);
  placed = core;
}

HostRunner::HostRunner(Context& context, std::span<const std::unique_ptr<Host>> hosts, unsigned number,
                       char* staging)
    : context_(context), hosts_(hosts), number_(number), staging_{staging} {}

void HostRunner::run(std::span<Activation> batch) {
  if (!core_) adopt_thread();
  for (const Activation& activation : batch) hosts_[activation.host]->prefetch();
  // They are given up whatever happens, or other threads would never learn of an error.
  const std::unique_ptr<HostRunner, void (*)(HostRunner*)> unlock(
      this, [](HostRunner* self) { self->locks_.clear(); });
  lock_packs(batch);
  split_contended_packs(batch);
  if (jobs_.size() < batch.size()) jobs_.resize(batch.size());
  unfinished_.clear();
  for (size_t i = 0; i < batch.size(); ++i) {
    Job& job = jobs_[i];
    job.host = hosts_[batch[i].host].get();
    job.arrivals = batch[i].arrivals;
    job.horizon = batch[i].horizon;
    job.departures.clear();
    unfinished_.push_back(&job);
  }
  for (const Job* job : unfinished_) job->host->prefetch_port(job->arrivals);
  while (!unfinished_.empty()) run_wave();
  for (size_t i = 0; i < batch.size(); ++i) {
    batch[i].departures = jobs_[i].departures;
    batch[i].wake = jobs_[i].host->wake();
    note_activity(*jobs_[i].host);
    jobs_[i].host->trim_pool();
  }
}

// One activation each, of as many hosts as the staging area has room for.
void HostRunner::run_wave() {
  staging_.offset = number_ * contract::staging::kThreadBytes;
  const uint32_t full = staging_.offset + wave_bytes(context_);
  running_.clear();
  std::erase_if(unfinished_, [&](Job* job) {
    if (staging_.offset > full) return false;
    staging_.upcoming = job != unfinished_.back() ? job[1].arrivals : std::span<const Delivery>{};
    if (stage(*job)) running_.push_back(job);
    return job->host->horizon() == job->horizon;
  });
  while (!running_.empty()) {
    woken_.clear();
    for (const Job* job : running_) woken_.push_back(job->host);
    run_to_pauses(contract::Command::kRun);
    for (const Host* host : woken_) host->prefetch_departures();
    std::erase_if(running_, [](Job* job) { return job->host->collect(job->departures); });
    for (const Job* job : running_) {
      Pack& pack = job->host->pack();
      if (!job->host->wants_to_leave() || pack.hosts.size() == 1) continue;
      const size_t index = std::ranges::find(pack.hosts, job->host) - pack.hosts.begin();
      split(pack, index, index + 1);
    }
    std::erase_if(running_, [](const Job* job) { return job->host->has_failed(); });
  }
}

// A pack's hosts usually belong to one thread, but need not. Locking in order avoids a deadlock.
void HostRunner::lock_packs(std::span<const Activation> batch) {
  const auto find_packs = [&] {
    packs_.clear();
    for (const Activation& activation : batch) {
      Pack* pack = &hosts_[activation.host]->pack();
      if (packs_.empty() || packs_.back() != pack) packs_.push_back(pack);
    }
    std::ranges::sort(packs_);
    packs_.erase(std::unique(packs_.begin(), packs_.end()), packs_.end());
  };
  const auto is_locked = [](const Pack* pack, const auto& lock) { return &pack->mutex == lock.mutex(); };
  find_packs();
  do {  // again if another thread has split one meanwhile
    locks_.clear();
    for (Pack* pack : packs_) {
      lock_and_count_wait(*pack);
      locks_.emplace_back(pack->mutex, std::adopt_lock);
    }
    find_packs();
  } while (!std::ranges::equal(packs_, locks_, is_locked));
}

// The engine's groups are runs of hosts. So the cut goes at this batch's end that faces the last one.
void HostRunner::split_contended_packs(std::span<const Activation> batch) {
  for (Pack* pack : packs_) {
    uint32_t low = UINT32_MAX, high = 0;
    for (const Activation& activation : batch) {
      if (&hosts_[activation.host]->pack() != pack) continue;
      low = std::min<uint32_t>(low, activation.host);
      high = std::max<uint32_t>(high, activation.host);
    }
    const uint32_t cut = std::exchange(pack->last_run, low) < low ? low : high + 1;
    if (pack->waited < kWaitMax) continue;
    const size_t index = std::ranges::lower_bound(pack->hosts, cut, {},
                                                  [](const Host* host) -> uint32_t { return host->id(); }) -
                         pack->hosts.begin();
    if (index != 0 && index != pack->hosts.size()) split(*pack, index, pack->hosts.size());
  }
}

// Moves some hosts of a locked pack, none of which is running, to a new one that is locked too.
void HostRunner::split(Pack& pack, size_t begin, size_t end) {
  const std::vector<Host*> leaving(&pack.hosts[begin], pack.hosts.data() + end);
  Host& asked = *leaving.front();
  if (asked.has_failed()) return;
  const contract::protocol::Split request{(~uint64_t{0} >> (64 - leaving.size())) << begin};
  contract::Port& port = asked.block().port();
  memcpy(asked.block().at(contract::block::kMessage.offset), &request, sizeof request);
  woken_ = {&asked};
  run_to_pauses(contract::Command::kSplit);
  if (asked.has_failed()) return;
  const pid_t pid = port.processes[0].pid;
  if (pid < 0) throw_exhausted(fmt::format("make a process for h{}", asked.id()), -pid);
  if (!context_.processes.owns(pid)) throw Error("a process of h{} died as it started", asked.id());
  context_.processes.note(pid);
  for (Host* host : leaving) host->note_process(0, pid);

  Pack& fresh = context_.new_pack();
  locks_.emplace_back(fresh.mutex);
  fresh.assign(leaving);
  std::vector<Host*> staying;
  std::ranges::copy_if(pack.hosts, back_inserter(staying),
                       [&](const Host* host) { return &host->pack() == &pack; });
  pack.assign(std::move(staying));
}

// A run of them is first split off, unless it is all that is left.
void HostRunner::dismiss(Pack& pack, const std::function<bool(const Host*)>& leaves) {
  for (auto first = pack.hosts.end();
       (first = std::ranges::find_if(pack.hosts, leaves)) != pack.hosts.end();) {
    const Host& host = **first;
    const size_t begin = first - pack.hosts.begin();
    const size_t end = std::find_if_not(first, pack.hosts.end(), leaves) - pack.hosts.begin();
    if (end - begin < pack.hosts.size()) split(pack, begin, end);
    locks_.clear();
    if (host.has_failed()) throw Error("h{} failed as it was leaving this worker", host.id());
    for (const auto& [slot, pid] : host.processes()) context_.processes.end(pid);
    host.pack().first = nullptr;
    host.pack().hosts.clear();
  }
}

// False if the host has reached the job's horizon without running.
bool HostRunner::stage(Job& job) {
  Host& host = *job.host;
  if (host.doze(job.arrivals, job.horizon, staging_, job.departures)) return false;
  while (!host.stage(job.arrivals, job.horizon, staging_)) {
    if (host.horizon() == job.horizon) return false;
  }
  host.runner = number_;
  return true;
}

void HostRunner::adopt_thread() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  core_ = CPU_COUNT(&allowed) == 1 ? sched_getcpu() : Pack::kAnyCore;
  // Or a host's ring would preempt it before it is asleep, and it would need another turn for that.
  const sched_param priority{};
  sched_setscheduler(0, SCHED_BATCH, &priority);
}

void HostRunner::run_to_pauses(contract::Command command) {
  const std::unique_lock keep = context_.translations.keep_for(number_);
  for (Host* host : woken_) host->prepare(command);
  // The hosts count as running by now, so HostPool::attract() finds those that this puts on a lost core.
  if (core_ > Pack::kAnyCore) {
    core_ = sched_getcpu();
    for (const Host* host : woken_) place(*host);
  }
  for (uint32_t i = 0, due = 0; i < woken_.size(); ++i) {
    due |= contract::doorbell_bit(woken_[i]->id());
    if (i + 1 == woken_.size() || &woken_[i]->pack() != &woken_[i + 1]->pack())
      woken_[i]->pack().ring(std::exchange(due, 0));
  }
  // The last to be woken is the likeliest to be the last to run.
  for (size_t i = woken_.size(); i-- > 0;) {
    while (await_pause(*woken_[i])) examine(woken_, context_);
  }
}

// Returns early, with true, if it is time to see why the wait is so long.
bool HostRunner::await_pause(Host& host) {
  while (host.is_running() && !host.has_failed()) {
    host.listen(number_);
    if (host.is_running() && await_doorbell()) return true;
  }
  return false;
}

// True if nudged.
bool HostRunner::await_doorbell() {
  waiting_.store(true, std::memory_order_relaxed);
  context_.processes.await(number_);
  waiting_.store(false, std::memory_order_relaxed);
  return nudged_.load(std::memory_order_relaxed) && nudged_.exchange(false);
}

void HostRunner::nudge() {
  if (!waiting_.load(std::memory_order_relaxed)) return;
  nudged_ = true;
  context_.processes.ring(number_);
}

void HostRunner::spawn(const Pack& pack, uint32_t slot, std::span<const RestoreSteps> steps) {
  const std::vector<Host*>& hosts = pack.hosts;
  const Host& host = *hosts.front();
  contract::protocol::Spawn request{slot,
                                    hosts.size() > 1 && needs_key(context_.experiment.host.of(host.id()))};
  for (Host* member : hosts) {
    request.members.at(request.count++) = {member->id(), member->block().place()};
    member->expect_process();
  }
  RestorePlan plan(steps);
  const int attached[] = {host.block().file().fd().get(), plan.far_end()};
  const pid_t pid =
      context_.processes.spawn(number_, request, std::span(attached).first(steps.empty() ? 1 : 2));
  for (Host* member : hosts) member->note_process(slot, pid);
  const auto check = [&] {
    if (const pid_t error = std::ranges::min(host.claimed_pids()); error < 0)
      throw_exhausted(fmt::format("make a process for h{}", host.id()), -error);
    if (has_lost_process(host, context_)) throw Error("a process of h{} died as it started", host.id());
  };
  plan.send(check);
  while (await_pause(*hosts.back())) check();
  for (const Host* member : hosts) note_activity(*member);
}

void HostRunner::ask(Host& host, contract::Command command) {
  const std::lock_guard lock(host.pack().mutex);
  woken_ = {&host};
  run_to_pauses(command);
}

void HostRunner::stand_in() const {
  if (core_ > Pack::kAnyCore) pin(0, *core_);
}

void HostRunner::note_activity(const Host& host) {
  if (host.clock() > last_activity()) last_activity_.store(host.clock(), std::memory_order_relaxed);
}

}  // namespace slowlight::supervisor
