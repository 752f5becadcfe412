#include "cluster/monitor/launch_watch.hpp"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <fstream>
#include <mutex>

#include "base/file.hpp"
#include "base/terminal.hpp"
#include "cluster/net/event_loop.hpp"

namespace slowlight {
namespace {

constexpr WallDuration kLookInterval = 250ms;

constexpr std::array kCallsOnPath{SYS_open, SYS_stat, SYS_lstat, SYS_access, SYS_readlink, SYS_statfs};
constexpr std::array kCallsInFolder{SYS_openat,    SYS_newfstatat, SYS_statx,
                                    SYS_faccessat, SYS_faccessat2, SYS_readlinkat};
constexpr std::array kCallsOnFile{SYS_read, SYS_pread64, SYS_getdents64, SYS_fstat, SYS_close};

// Not read directly, since the call may have returned by now.
Path path_at(uint64_t address) {
  std::string path;
  std::getline(std::ifstream("/proc/self/mem").seekg(static_cast<std::streamoff>(address)), path, '\0');
  return path;
}

// Empty for a pipe, and the like.
Path path_of(int fd) {
  std::error_code ignored;
  const Path path =
      fs::read_symlink(fd < 0 ? "/proc/self/cwd" : fmt::format("/proc/self/fd/{}", fd), ignored);
  return path.is_absolute() ? path : Path();
}

// Empty unless the thread sleeps in a call on a file.
Path awaited_by(pid_t thread) {
  int call = 0;
  uint64_t first = 0, second = 0;
  if (!(std::ifstream(fmt::format("/proc/self/task/{}/syscall", thread)) >> call >> std::hex >> first >>
        second))
    return {};
  if (std::ranges::count(kCallsOnPath, call) > 0) return path_at(first);
  if (std::ranges::count(kCallsOnFile, call) > 0) return path_of(static_cast<int>(first));
  if (std::ranges::count(kCallsInFolder, call) == 0) return {};
  const Path folder = path_of(static_cast<int>(first)), rest = path_at(second);
  return rest.empty() ? folder : folder / rest;
}

void watch(const std::stop_token& stop, pid_t thread, WallDuration patience,
           const LaunchWatch::Notify& notify) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  Path awaited;
  WallDuration since{};
  bool is_named = false;
  while (!stopped.wait_for(lock, stop, kLookInterval, [&] { return stop.stop_requested(); })) {
    if (Path now = awaited_by(thread); now != awaited) {
      awaited = std::move(now);
      since = wall_now();
      if (std::exchange(is_named, false)) notify("");
    } else if (!awaited.empty() && wall_now() - since >= patience && !std::exchange(is_named, true)) {
      notify(fmt::format("the launch waits for {}, whose file system is slow or hangs", awaited.string()));
    }
  }
}

}  // namespace

LaunchWatch::LaunchWatch(WallDuration patience, Notify notify) {
  try {
    thread_ = std::jthread(watch, gettid(), patience, std::move(notify));
  } catch (const std::system_error&) {  // The machine has no thread to spare.
  }
}

void LaunchWatch::print(const std::string& text) {
  if (!text.empty()) print_remark("slowlight: {}\n", text);
}

}  // namespace slowlight
