#include "engine/cores.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <list>

#include "base/scratch_folder.hpp"

namespace slowlight {
namespace {

// Claims one core, and stops.
class PausedClaimant {
 public:
  explicit PausedClaimant(const Path& folder) : pid_(fork()) {
    CHECK(pid_ >= 0);
    if (pid_ == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      closefrom(STDERR_FILENO + 1);  // the parent's locks
      const Cores cores(1, folder);
      _exit(raise(SIGSTOP));
    }
    int status = 0;
    CHECK(waitpid(pid_, &status, WUNTRACED) == pid_ && WIFSTOPPED(status));
  }
  PausedClaimant(const PausedClaimant&) = delete;
  PausedClaimant& operator=(const PausedClaimant&) = delete;
  ~PausedClaimant() {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

 private:
  pid_t pid_;
};

// Entries of its own for two of the allowed cores, since other tests claim those in sysfs.
class TwoCores : public testing::Test {
 protected:
  void SetUp() override {
    cpu_set_t allowed{};
    ASSERT_EQ(sched_getaffinity(0, sizeof allowed, &allowed), 0);
    if (CPU_COUNT(&allowed) < 2) GTEST_SKIP() << "needs two cores";
    for (int core = 0, made = 0; made < 2; ++core) {
      if (!CPU_ISSET(core, &allowed)) continue;
      for (const char* entry : {"topology/core_id", "topology/core_siblings", "uevent"})
        create_directories(folder_ / fmt::format("cpu{}", core) / entry);
      ++made;
    }
  }

  ScratchFolder folder_;
};

TEST_F(TwoCores, a_replacement_takes_the_core_of_paused_workers_and_not_a_live_ones) {
  const Cores live(1, folder_.path());
  std::list<PausedClaimant> paused;
  while (paused.size() < 4) {
    paused.emplace_back(folder_.path());
    const Cores replacement(1, folder_.path());
    EXPECT_NE(replacement.chosen(), live.chosen());
    EXPECT_TRUE(replacement.are_own());
    EXPECT_FALSE(Cores(1, folder_.path()).are_own());
  }
}

TEST_F(TwoCores, a_free_core_is_taken_before_that_of_a_paused_worker) {
  std::optional<Cores> other(std::in_place, 1, folder_.path());
  const std::vector<int> free = other->chosen();
  const PausedClaimant paused(folder_.path());
  {  // The search begins where the caller runs.
    const Cores visit(1, folder_.path());
    Cores::pin(pthread_self(), visit.chosen().front());
    visit.unpin();
  }
  other.reset();
  EXPECT_EQ(Cores(1, folder_.path()).chosen(), free);
}

}  // namespace
}  // namespace slowlight
