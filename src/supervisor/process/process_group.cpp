#include "supervisor/process/process_group.hpp"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <cmath>
#include <csignal>

#include "supervisor/process/machine.hpp"

namespace slowlight::supervisor {
namespace {

uint64_t bit_of(pid_t pid) { return uint64_t{1} << pid % 64; }

double seconds(timeval time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

std::vector<Fd> make_doorbells(uint32_t count, uint32_t packs) {
  std::vector<Fd> doorbells;
  while (doorbells.size() < count) {
    if (!doorbells.emplace_back(eventfd(0, EFD_CLOEXEC))) throw_exhausted("make an eventfd", errno);
    // The kernel doubles a full table of descriptors, and waits some 10 ms each time. This makes it once,
    // with room for the hosts' blocks too.
    if (doorbells.size() == 1)
      Fd(fcntl(doorbells[0].get(), F_DUPFD_CLOEXEC, doorbells[0].get() + count + packs));
  }
  return doorbells;
}

}  // namespace

ProcessGroup::ProcessGroup(const Path& blob_folder, CommonMemory common, uint32_t threads, uint32_t hosts,
                           uint32_t packs)
    : doorbells_(make_doorbells(threads, packs)) {
  std::packaged_task<void()> start([=, this] {
    kit_.emplace(blob_folder, common, threads, hosts);
    // They start one after another, each in the time of about four forks, and then fork side by side.
    const auto zygotes = std::clamp(static_cast<uint32_t>(std::sqrt(packs / 4)), 1U, threads);
    while (zygotes_.size() < zygotes) {
      zygotes_.emplace_back(*kit_, id_);
      id_ = zygotes_.front().zygote.pid();
    }
  });
  started_ = start.get_future();
  parent_ = std::thread([this, start = std::move(start)]() mutable {
    start();
    if (id_ != 0) reap();
  });
}

ProcessGroup::~ProcessGroup() {
  kill_all();
  parent_.join();
}

void ProcessGroup::kill_all() {
  started_.wait();
  if (!stopping_.exchange(true) && id_ != 0 && !all_reaped_) kill(-id_, SIGKILL);
}

void ProcessGroup::end(pid_t pid) {
  const std::lock_guard lock(mutex_);
  if (!owns(pid)) return;
  ended_.insert(pid);
  kill(pid, SIGKILL);
}

void ProcessGroup::reap() {
  for (;;) {
    // A wait for the group searches all children, which takes most of a second when thousands die at once.
    pid_t wanted = -id_;
    if (const std::lock_guard lock(mutex_); stopping_ && !spawned_.empty()) {
      wanted = spawned_.back();
      spawned_.pop_back();
    }
    int status = 0;
    rusage usage{};
    const pid_t pid = wait4(wanted, &status, __WNOTHREAD, &usage);
    if (pid < 0 && (errno == EINTR || wanted > 0)) continue;
    if (pid < 0) break;
    reaped_cpu_s_ += seconds(usage.ru_utime) + seconds(usage.ru_stime);
    const std::lock_guard lock(mutex_);
    living_[pid / 64] &= ~bit_of(pid);
    if (ended_.erase(pid) == 0 && status != 0) deaths_[pid] = status;
  }
  all_reaped_ = true;
}

pid_t ProcessGroup::spawn(unsigned thread, const contract::protocol::Spawn& request,
                          std::span<const int> attached) {
  started_.get();
  SharedZygote& shared = zygotes_[thread % zygotes_.size()];
  const std::lock_guard turn(shared.mutex);
  if (!std::exchange(shared.is_set_up, true)) shared.zygote.set_up(*kit_, doorbells_);
  const pid_t pid = shared.zygote.spawn(request, attached);
  note(pid);
  return pid;
}

void ProcessGroup::note(pid_t pid) {
  const std::lock_guard lock(mutex_);
  if (getpgid(pid) != id_) return;  // it has been reaped already, and its death must stand
  living_[pid / 64] |= bit_of(pid);
  deaths_.erase(pid);  // of an earlier one with that id
  spawned_.push_back(pid);
}

bool ProcessGroup::owns(pid_t pid) const {
  return pid > 0 && pid < kPidLimit && ((living_[pid / 64] & bit_of(pid)) != 0 || getpgid(pid) == id_);
}

void ProcessGroup::ring(unsigned thread) const { eventfd_write(doorbells_[thread].get(), 1); }

void ProcessGroup::await(unsigned thread) const {
  eventfd_t rings = 0;
  eventfd_read(doorbells_[thread].get(), &rings);
}

std::optional<int> ProcessGroup::death_of(pid_t pid) const {
  const std::lock_guard lock(mutex_);
  const auto death = deaths_.find(pid);
  return death == deaths_.end() ? std::nullopt : std::optional(death->second);
}

}  // namespace slowlight::supervisor
