#include "supervisor/process/process_group.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <optional>
#include <thread>

#include "supervisor/process/block.hpp"

namespace slowlight::supervisor {
namespace {

pid_t find_child(const ProcessGroup& group) {
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    std::ifstream children(thread.path() / "children");
    for (pid_t pid = 0; children >> pid;) {
      if (group.owns(pid)) return pid;
    }
  }
  return 0;
}

// The thread that asked for a process may be slower than its killer and its reaper.
TEST(ProcessGroup, a_death_stands_if_the_process_is_noted_afterwards) {
  const Fd memory = make_shared_memory("common", 4096);
  ProcessGroup group(std::filesystem::temp_directory_path(), {memory, memory}, 1, 1, 1);
  group.dismiss_zygotes();
  const pid_t pid = find_child(group);
  ASSERT_GT(pid, 0);
  kill(pid, SIGKILL);
  while (!group.death_of(pid)) std::this_thread::yield();

  group.note(pid);
  EXPECT_EQ(group.death_of(pid), std::optional(W_EXITCODE(0, SIGKILL)));
  EXPECT_FALSE(group.owns(pid));
}

}  // namespace
}  // namespace slowlight::supervisor
