#include "engine/cores.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <algorithm>
#include <array>

#include "base/random.hpp"
#include "base/system.hpp"

namespace slowlight {
namespace {

// A core's entries, in the order in which they are claimed. There are more than levels, for paused processes.
constexpr std::array kCoreEntries{".",
                                  "topology",
                                  "topology/core_id",
                                  "uevent",
                                  "topology/core_siblings",
                                  "topology/core_siblings_list",
                                  "topology/thread_siblings",
                                  "topology/thread_siblings_list"};
constexpr int kClaimLevels = 4;

Fd open_entry(const Path& folder, int core, size_t entry) {
  return Fd(open((folder / fmt::format("cpu{}", core) / kCoreEntries[entry]).c_str(), O_RDONLY | O_CLOEXEC));
}

// Only flock() is exclusive without the right to write, and only a record lock names its holder.
bool lock_entry(const Fd& entry) {
  if (flock(entry.get(), LOCK_EX | LOCK_NB) != 0) return false;
  const struct flock name { .l_type = F_RDLCK };
  fcntl(entry.get(), F_SETLK, &name);
  return true;
}

bool holder_is_paused(const Fd& entry) {
  struct flock name {
    .l_type = F_WRLCK
  };
  return fcntl(entry.get(), F_GETLK, &name) == 0 && process_state(name.l_pid) == 'T';
}

// Tries a core's entry `next`, and further ones for as long as paused processes hold them.
Fd lock_next_entry(const Path& folder, int core, size_t& next) {
  while (next < kCoreEntries.size()) {
    Fd entry = open_entry(folder, core, next++);
    if (!entry || lock_entry(entry)) return entry;
    if (!holder_is_paused(entry)) break;
  }
  return {};
}

}  // namespace

Cores::Cores(unsigned count, const Path& folder) {
  if (sched_getaffinity(0, sizeof allowed_, &allowed_) != 0) return;
  std::vector<int> cores;
  const int first = std::max(sched_getcpu(), 0);  // the kernel's choice is likely to be an idle one
  for (int step = 0; step < CPU_SETSIZE; ++step) {
    if (CPU_ISSET((first + step) % CPU_SETSIZE, &allowed_)) cores.push_back((first + step) % CPU_SETSIZE);
  }
  const auto prefer_unused = [&] {
    std::ranges::stable_sort(cores, {},
                             [&](int core) { return std::ranges::count(claims_, core, &Claim::core); });
  };
  std::stable_partition(cores.begin(), cores.end(),
                        [&](int core) { return !holder_is_paused(open_entry(folder, core, 0)); });
  std::vector<size_t> next(CPU_SETSIZE);  // by core
  for (int level = 0; level < kClaimLevels; ++level) {
    for (size_t i = 0; i < cores.size() && claims_.size() < count; ++i) {
      if (Fd lock = lock_next_entry(folder, cores[i], next[cores[i]]))
        claims_.push_back({cores[i], std::move(lock)});
    }
    if (level == 0) are_own_ = count > 0 && claims_.size() == count;
    prefer_unused();
  }
  std::rotate(cores.begin(), cores.begin() + mix(getpid()) % cores.size(), cores.end());
  prefer_unused();
  for (size_t i = 0; claims_.size() < count; ++i) claims_.push_back({cores[i % cores.size()]});
  std::ranges::sort(claims_, {}, &Claim::core);  // neighbours in the network then tend to share a cache
}

std::vector<int> Cores::chosen() const {
  std::vector<int> cores(claims_.size());
  std::ranges::transform(claims_, cores.begin(), &Claim::core);
  return cores;
}

// A refusal costs speed only, so neither of these reports one.
void Cores::pin(pthread_t thread, int core) {
  cpu_set_t only{};
  CPU_SET(core, &only);
  pthread_setaffinity_np(thread, sizeof only, &only);
}

void Cores::unpin() const {
  if (!claims_.empty()) sched_setaffinity(0, sizeof allowed_, &allowed_);
}

}  // namespace slowlight
