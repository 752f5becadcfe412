#include "files/mounts.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/utsname.h>
#include <sys/wait.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <map>
#include <mutex>
#include <sstream>

#include "base/error.hpp"
#include "base/fd.hpp"

namespace slowlight {
namespace {

// A mount that is only slow loses nothing but the launch's precautions.
constexpr int kPatienceMs = 2000;

constexpr std::string_view kServedTypes[] = {"nfs",  "nfs4", "lustre", "gpfs",   "beegfs",        "ceph",
                                             "cifs", "smb3", "panfs",  "wekafs", "fuse.glusterfs"};

constexpr std::string_view kLocalTypes[] = {"ext4", "xfs", "btrfs", "zfs", "f2fs", "overlay", "tmpfs"};

uint64_t hash_of_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

// Machines that boot one image share their id.
std::string id_of_machine() {
  std::string id;
  std::ifstream("/etc/machine-id") >> id;
  return id;
}

Path tokens_file() { return fmt::format("/var/tmp/slowlight-{}.launches", geteuid()); }

// None unless it is this user's own, since anyone may put something there.
Fd open_tokens(int flags) {
  Fd file(open(tokens_file().c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
  struct stat status {};
  const bool is_own = file && fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) &&
                      status.st_uid == geteuid() && status.st_nlink == 1;
  return is_own ? std::move(file) : Fd();
}

bool has_token(int64_t launch_ns) {
  const Fd file = open_tokens(O_RDONLY);
  std::array<int64_t, 4096> tokens{};
  for (ssize_t bytes = 0; file && (bytes = read(file.get(), tokens.data(), sizeof tokens)) > 0;) {
    if (std::count(tokens.begin(), tokens.begin() + bytes / sizeof launch_ns, launch_ns) > 0) return true;
  }
  return false;
}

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

// The table leaves out the root of a chroot.
Mounts::Mounts() : points_{{"/", {}}} {
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line, id, device, root, point, type, source, options; std::getline(table, line);) {
    std::istringstream(line) >> id >> id >> device >> root >> point;
    std::istringstream(line.substr(line.find(" - ") + 3)) >> type >> source >> options;
    if (type == "tmpfs") source = device;
    if (type == "overlay") source = options;  // which name a container's layers
    points_[unescaped(point)] = {type, source.append(" ").append(root)};
  }
}

std::string Mounts::name_by_host() {
  utsname system{};
  uname(&system);
  return id_of_machine() + system.nodename;
}

bool Mounts::is_local(const Path& path) const {
  std::error_code absent;
  Path point = canonical(path, absent);
  if (absent) return false;
  while (!points_.contains(point)) point = point.parent_path();
  return std::ranges::count(kLocalTypes, points_.at(point).type) > 0;
}

void Mounts::leave_token(int64_t launch_ns) {
  if (has_token(launch_ns)) return;  // a sweep's runs share theirs
  const Fd file = open_tokens(O_WRONLY | O_APPEND | O_CREAT);
  if (file && write(file.get(), &launch_ns, sizeof launch_ns) > 0) fdatasync(file.get());
}

std::string Mounts::name_by_token(int64_t launch_ns) const {
  return is_local(tokens_file()) && has_token(launch_ns) ? fmt::format("{} {}", id_of_machine(), launch_ns)
                                                         : "";
}

std::string Mounts::name_by_folder(const Path& folder) const {
  struct statx facts {};
  if (!is_local(folder) || statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &facts) != 0 ||
      (facts.stx_mask & STATX_BTIME) == 0 || facts.stx_btime.tv_sec == 0)
    return "";
  return fmt::format("{} {} {} {}", id_of_machine(), facts.stx_ino, facts.stx_btime.tv_sec,
                     facts.stx_btime.tv_nsec);
}

uint64_t Mounts::mark_of(const Mount& mount, const std::string& machine) {
  return hash_of_text(mount.origin + (std::ranges::count(kServedTypes, mount.type) > 0 ? "" : machine));
}

Mounts::Marks Mounts::marks(const std::string& machine) const {
  Marks marks;
  for (const auto& [point, mount] : points_) marks[hash_of_text(point.native())] = mark_of(mount, machine);
  return marks;
}

bool Mounts::is_as_in(const Marks& then, const std::string& machine, Path path) const {
  for (bool is_covered = false;; path = path.parent_path()) {
    const auto now = points_.find(path);
    if (const auto mark = then.find(hash_of_text(path.native())); mark != then.end()) {
      return now != points_.end() && mark_of(now->second, machine) == mark->second &&
             (!is_covered || now->second.type == "autofs");
    }
    is_covered |= now != points_.end();
    if (!path.has_filename()) return false;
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
  return std::ranges::any_of(points_, [&](const auto& mount) {
    return mount.first.parent_path() == folder && is_silent(mount.first);
  });
}

}  // namespace slowlight
