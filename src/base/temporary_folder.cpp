#include "base/temporary_folder.hpp"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>

#include "base/error.hpp"

namespace slowlight {

// Signals wait until the remover is there. It keeps them blocked, since a terminal's or a job's reach it too.
TemporaryFolder::TemporaryFolder(const Path& stem) {
  std::array<int, 2> ends{};
  or_throw(pipe2(ends.data(), O_CLOEXEC), "make a pipe");
  const Fd watched(ends[0]);
  lifeline_ = Fd(ends[1]);
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::string name = stem.string() + "-XXXXXX";
  const bool is_made = mkdtemp(name.data()) != nullptr;
  if (is_made && (remover_ = fork()) == 0) {
    dup2(watched.get(), 0);
    closefrom(1);
    char byte = 0;
    std::error_code ignored;
    if (read(0, &byte, 1) == 0) fs::remove_all(name, ignored);
    _exit(0);
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  or_throw(is_made ? 0 : -1, "make the folder " + name);
  path_ = name;
}

TemporaryFolder::~TemporaryFolder() {
  std::error_code ignored;
  remove_all(path_, ignored);
  if (remover_ > 0 && kill(remover_, SIGKILL) == 0) waitpid(remover_, nullptr, 0);
}

}  // namespace slowlight
