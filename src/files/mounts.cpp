#include "files/mounts.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/statfs.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <map>
#include <mutex>
#include <sstream>

#include "base/fd.hpp"

namespace slowlight {
namespace {

// A mount that is only slow loses nothing but the launch's precautions.
constexpr int kPatienceMs = 2000;

// The kernel writes a space, and the like, as a backslash and three octal digits.
std::string unescaped(std::string text) {
  for (size_t at = 0; (at = text.find('\\', at)) != text.npos; ++at)
    text.replace(at, 4, 1, static_cast<char>(std::stoi(text.substr(at + 1, 3), nullptr, 8)));
  return text;
}

// No cache answers statfs. A process asks, since a thread that hangs there can keep its own from exiting.
bool answers(const Path& point) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) < 0) return true;
  const Fd read_end(ends[0]), write_end(ends[1]);
  const pid_t pid = fork();
  if (pid < 0) return true;
  if (pid == 0) {
    dup2(ends[1], 0);
    closefrom(1);
    struct statfs facts {};
    statfs(point.c_str(), &facts);
    _exit(write(0, "", 1) < 0);
  }
  pollfd answer{read_end.get(), POLLIN};
  const bool has_answered = TEMP_FAILURE_RETRY(poll(&answer, 1, kPatienceMs)) != 0;
  if (!has_answered) kill(pid, SIGKILL);
  waitpid(pid, nullptr, has_answered ? 0 : WNOHANG);
  return has_answered;
}

}  // namespace

Mounts::Mounts() {
  std::ifstream table("/proc/self/mounts");
  for (std::string line, source, point; std::getline(table, line);) {
    if (std::istringstream(line) >> source >> point) points_.insert(unescaped(point));
  }
}

bool Mounts::is_silent(const Path& path) const {
  if (!points_.contains(path)) return false;
  static std::mutex mutex;
  static std::map<Path, bool> verdicts;
  const std::lock_guard lock(mutex);
  const auto [verdict, is_new] = verdicts.try_emplace(path);
  if (is_new) verdict->second = !answers(path);
  return verdict->second;
}

bool Mounts::holds_silent(const Path& folder) const {
  return std::ranges::any_of(
      points_, [&](const Path& point) { return point.parent_path() == folder && is_silent(point); });
}

}  // namespace slowlight
