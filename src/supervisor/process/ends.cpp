#include "supervisor/process/ends.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstring>

namespace slowlight::supervisor {

std::string describe_end(int status) {
  if (!WIFSIGNALED(status)) return fmt::format("exited with status {}", WEXITSTATUS(status));
  const char* name = sigabbrev_np(WTERMSIG(status));
  return name ? fmt::format("was killed by SIG{} ({})", name, sigdescr_np(WTERMSIG(status)))
              : fmt::format("was killed by signal {}", WTERMSIG(status));
}

bool is_crash(int status) {
  constexpr int kCrashes[] = {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGSYS, SIGABRT, SIGXCPU, SIGXFSZ};
  return WIFSIGNALED(status) && std::ranges::count(kCrashes, WTERMSIG(status)) != 0;
}

}  // namespace slowlight::supervisor
