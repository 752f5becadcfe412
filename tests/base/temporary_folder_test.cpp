#include "base/temporary_folder.hpp"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/scratch_folder.hpp"

namespace slowlight {
namespace {

TEST(TemporaryFolder, is_removed_if_a_signal_ends_its_process_group) {
  const ScratchFolder place;
  ASSERT_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
  const pid_t owner = fork();
  if (owner == 0) {
    setpgid(0, 0);
    const TemporaryFolder folder(place.path() / "copies");
    replace_file(folder.path() / "a", "");
    kill(0, SIGTERM);
    _exit(0);
  }
  int status = 0;
  ASSERT_EQ(waitpid(owner, &status, 0), owner);
  EXPECT_TRUE(WIFSIGNALED(status));
  waitpid(-owner, nullptr, 0);
  prctl(PR_SET_CHILD_SUBREAPER, 0);
  EXPECT_TRUE(is_empty(place.path()));
}

}  // namespace
}  // namespace slowlight
