#include "cluster/launch/launcher.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <asio/write.hpp>
#include <fstream>
#include <iterator>
#include <thread>

#include "base/error.hpp"
#include "cluster/monitor/machine_facts.hpp"
#include "cluster/net/event_loop.hpp"

namespace slowlight {
namespace {

constexpr uint32_t kFailuresMax = 3;
constexpr uint32_t kDoublingsMax = 10;
constexpr WallDuration kHealthyLife = 30s;
constexpr WallDuration kPauseMax = 10s;
constexpr WallDuration kOrphanPatience = 10s;

// More at once would only share the same NIC, and hold up the heartbeats.
constexpr size_t kUploadsMax = 32;

// A stock sshd, such as a jump host's, starts to refuse logins when ten are under way. One that takes longer
// than this is stuck, and is not to hold up the others.
constexpr size_t kLoginsMax = 8;
constexpr WallDuration kLoginPatience = 10s;

// More than a pipe holds, so the far end is reading.
constexpr size_t kLoggedInBytes = 2 << 20;

constexpr WallDuration kStartingPerTick = 50ms;

void add_pointers(const std::vector<std::string>& words, std::vector<char*>& pointers) {
  for (const std::string& word : words) pointers.push_back(const_cast<char*>(word.c_str()));
}

pid_t spawn(const Recipe& recipe, const Fd& input) {
  std::vector<char*> argv;
  std::vector<char*> environment;
  add_pointers(recipe.argv, argv);
  add_pointers(recipe.environment, environment);
  for (char** variable = environ; *variable; ++variable) environment.push_back(*variable);
  argv.push_back(nullptr);
  environment.push_back(nullptr);
  const pid_t parent = getpid();

  // A fork would copy this process's page tables for each worker. posix_spawn cannot set a death signal.
  // NOLINTBEGIN(clang-analyzer-*fork)
  const pid_t pid = vfork();
  if (pid != 0) return pid;
  setsid();
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() == parent && dup2(input.get(), STDIN_FILENO) >= 0) {
    execve(recipe.program.c_str(), argv.data(), environment.data());
  }
  _exit(127);
  // NOLINTEND(clang-analyzer-*fork)
}

}  // namespace

Launcher::Launcher(asio::io_context& io, std::vector<Recipe> recipes) : io_(io) {
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  for (Recipe& recipe : recipes) {
    const WallDuration first_start = wall_now() + recipe.delay;
    children_.push_back({.recipe = std::move(recipe), .next_start = first_start});
  }
  tick();
}

void Launcher::kill_all() {
  for (Child& child : children_) {
    if (child.pid != 0) kill(child.pid, SIGKILL);
    child.end_probe();
  }
}

// A shell leaves its children to the program that replaces it, such as the tee of `> >(tee log)`.
bool Launcher::has_only_inherited_children() const {
  std::ifstream list("/proc/thread-self/children");
  const std::istream_iterator<pid_t> first(list), end;
  return first != end && std::none_of(first, end, [&](pid_t pid) { return sessions_.contains(getsid(pid)); });
}

Launcher::~Launcher() {
  kill_all();
  const bool all_local =
      std::ranges::none_of(children_, [](const Child& child) { return child.recipe.input != nullptr; });
  // ssh may leave a connection-sharing process, which is not ours to wait for.
  const WallDuration deadline = wall_now() + kOrphanPatience;
  for (pid_t pid = 0; pid >= 0 && (all_local || running() > 0) && wall_now() < deadline;) {
    pid = waitpid(-1, nullptr, WNOHANG | __WALL);
    if (pid == 0 && running() == 0 && has_only_inherited_children()) break;
    if (pid == 0) std::this_thread::sleep_for(2ms);
    if (const auto child = std::ranges::find(children_, pid, &Child::pid); child != children_.end())
      child->pid = 0;
  }
  prctl(PR_SET_CHILD_SUBREAPER, 0);
}

void Launcher::tick() {
  reap();
  const WallDuration now = wall_now();
  size_t logins = 0;
  size_t uploads = 0;
  for (Child& child : children_) {
    logins += child.is_logging_in() && now - child.started < kLoginPatience;
    uploads += child.is_receiving() && !child.is_logging_in();
    if (child.pid != 0 && child.left && now - *child.left > child.recipe.patience) kill(-child.pid, SIGKILL);
    if (child.stands_still(now)) {
      kill(-child.pid, SIGKILL);
      child.upload->is_over = true;
      ++child.stalls;
      start_probe(child);
    }
  }
  for (Child& child : children_) {
    if (!restarts_ || logins >= kLoginsMax || logins + uploads >= kUploadsMax) return;
    if (wall_now() - now > kStartingPerTick) return;
    if (child.pid != 0 || now < child.next_start || (child.is_adopted && child.joined > 0)) continue;
    start(child);
    logins += child.is_logging_in();
  }
}

void Launcher::on_joined(uint64_t family) {
  const auto child = std::ranges::find(children_, family, &Child::family);
  if (child == children_.end()) return;
  ++child->joined;
  child->left.reset();
  child->stalls = 0;
  child->starts_unshared = false;
  child->end_probe();
  if (child->upload) child->upload->is_over = true;
}

void Launcher::on_left(uint64_t family, bool may_be_cut_off) {
  const auto child = std::ranges::find(children_, family, &Child::family);
  if (child != children_.end() && --child->joined == 0 && may_be_cut_off) child->left = wall_now();
}

void Launcher::adopt(const std::string& machine, uint64_t family) {
  for (Child& child : children_) {
    if (child.recipe.kind != Recipe::Kind::kInherited || child.recipe.machine != machine ||
        child.family == family || is_orphan(family))
      continue;
    if (child.pid != 0 || (child.is_adopted && child.joined > 0)) return void(ended_.insert(family));
    child.family = family;
    child.joined = 0;
    child.is_adopted = true;
  }
}

void Launcher::note_standby(bool is_here) {
  const Child& child = children_.back();
  if (child.recipe.kind != Recipe::Kind::kStandby || is_here == (child.joined > 0)) return;
  is_here ? on_joined(child.family) : on_left(child.family, true);
}

size_t Launcher::size() const {
  return std::ranges::count(children_, Recipe::Kind::kWorker,
                            [](const Child& child) { return child.recipe.kind; });
}

bool Launcher::Child::is_logging_in() const { return is_receiving() && upload->sent < kLoggedInBytes; }

// After a cut, its connection would back off for up to two minutes, where a new one starts at once. And ssh
// sends nothing while it awaits the answer to a login, so it would not notice a machine that has restarted.
// A machine that is only slow gets twice as long each time.
bool Launcher::Child::stands_still(WallDuration now) const {
  if (pid == 0 || !upload || upload->is_over) return false;
  // ssh still holds the last megabytes, which take less time than all before them.
  const WallDuration rest = is_receiving() ? WallDuration{} : upload->moved - started;
  const WallDuration patience = is_logging_in() ? recipe.login_patience : recipe.patience;
  return now - upload->moved > rest + patience * (1 << std::min(stalls, kDoublingsMax));
}

void Launcher::start(Child& child) {
  child.started = wall_now();
  child.family = random_word();
  child.joined = 0;
  child.is_adopted = false;
  child.left.reset();
  Recipe recipe = child.recipe;
  if (std::exchange(child.starts_unshared, false)) recipe.argv = recipe.unshared_argv;
  if (std::string& script = recipe.argv.back(); recipe.input)
    script.replace(script.find(kFamilyMark), kFamilyMark.size(), fmt::format("--family {}", child.family));
  std::array<int, 2> ends{-1, -1};
  const bool piped = pipe2(ends.data(), O_CLOEXEC) == 0;
  const Fd read_end(ends[0]);
  Fd write_end(ends[1]);
  const pid_t pid = piped ? spawn(recipe, read_end) : -1;
  if (pid < 0) {
    return note_failure(child,
                        fmt::format("{}. Check `ulimit -u`, `ulimit -n` and kernel.pid_max",
                                    std::generic_category().message(errno)),
                        false);
  }
  child.pid = pid;
  sessions_.insert(pid);
  child.input = std::make_shared<asio::posix::stream_descriptor>(io_, write_end.release());
  if (!child.recipe.input) return;
  child.upload = std::make_shared<Upload>(Upload{.moved = child.started});
  const auto note = [upload = child.upload](size_t sent) {
    if (std::exchange(upload->sent, sent) < sent) upload->moved = wall_now();
  };
  asio::async_write(
      *child.input, asio::buffer(*child.recipe.input),
      [note](asio::error_code error, size_t so_far) {
        note(so_far);
        return asio::transfer_all()(error, so_far);
      },
      [note, stream = child.input, bytes = child.recipe.input](asio::error_code, size_t all) { note(all); });
}

// A connection that the user shares backs off too, and is not ours to end. It may also be the only way in, so
// logins keep to it until another is known to work.
void Launcher::start_probe(Child& child) {
  child.end_probe();
  if (child.recipe.probe_argv.empty() || child.was_probe_refused) return;
  const Fd nothing(open("/dev/null", O_RDONLY | O_CLOEXEC));
  child.probe =
      std::max(spawn({.program = child.recipe.program, .argv = child.recipe.probe_argv}, nothing), 0);
}

void Launcher::Child::end_probe() {
  if (probe != 0) kill(-std::exchange(probe, 0), SIGKILL);
}

void Launcher::note_probe_end(Child& child, int status) {
  child.probe = 0;
  child.was_probe_refused = WIFEXITED(status) && WEXITSTATUS(status) == kProbeRefused;
  if (status != 0) return;
  if (child.pid != 0 && !child.upload->is_over && !child.is_logging_in()) return;  // it has been answered
  child.starts_unshared = true;
  if (child.pid != 0) kill(-child.pid, SIGKILL);
}

void Launcher::drop_unstarted() {
  for (const Child& child : children_) {
    if (child.is_receiving()) kill(-child.pid, SIGTERM);
  }
}

void Launcher::reap() {
  int status = 0;
  pid_t pid = 0;
  while ((pid = waitpid(-1, &status, WNOHANG | __WALL)) > 0) {
    if (const auto probed = std::ranges::find(children_, pid, &Child::probe); probed != children_.end())
      note_probe_end(*probed, status);
    const auto child = std::ranges::find(children_, pid, &Child::pid);
    if (child == children_.end()) continue;
    child->pid = 0;
    if (child->recipe.input) ended_.insert(child->family);
    std::exchange(child->input, nullptr)->close();
    if (WIFEXITED(status)) {
      if (WEXITSTATUS(status) == 0 && (child->joined > 0 || child->left)) child->failures = 0;  // on notice
      note_failure(*child, fmt::format("it exited with status {}", WEXITSTATUS(status)),
                   WEXITSTATUS(status) == 2);
    } else {
      // Killed from outside: that says nothing against starting it again.
      if (WTERMSIG(status) == SIGKILL) child->failures = 0;
      note_failure(*child, fmt::format("it was ended by SIG{}", sigabbrev_np(WTERMSIG(status)) ?: "RT"),
                   false);
    }
  }
}

void Launcher::note_failure(Child& child, std::string end, bool is_final) {
  if (wall_now() - child.started > kHealthyLife) child.failures = 0;
  child.next_start = wall_now() + std::min<WallDuration>(child.failures * child.failures * 250ms, kPauseMax);
  child.failures += is_final ? kFailuresMax : 1;
  // It has been reached, and the cut may still last.
  if (child.stalls > 0 && !is_final) child.failures = std::min(child.failures, kFailuresMax - 1);
  child.end = std::move(end);
}

std::vector<std::string> Launcher::hopeless(Recipe::Kind kind) const {
  std::vector<std::string> lines;
  for (const Child& child : children_) {
    if (child.failures >= kFailuresMax && child.recipe.kind == kind)
      lines.push_back(fmt::format("cannot start {}: {}", child.recipe.name, child.end));
  }
  return lines;
}

std::vector<std::string> Launcher::missing(const std::set<std::string>& joined, WallDuration patience) const {
  std::vector<std::string> lines;
  for (const Child& child : children_) {
    if (!child.recipe.input || child.recipe.kind != Recipe::Kind::kWorker ||
        joined.contains(child.recipe.machine))
      continue;
    if (child.pid == 0 && child.failures > 0 && child.failures < kFailuresMax && patience == 0s)
      lines.push_back(fmt::format("cannot start {}: {}", child.recipe.name, child.end));
    if (child.pid == 0 || child.failures >= kFailuresMax || wall_now() - child.started < patience) continue;
    lines.push_back(fmt::format("{} has not joined: {}", child.recipe.name,
                                child.is_logging_in() ? "the login has not been answered"
                                : child.is_receiving()
                                    ? "it is still being sent the program"
                                    : "it has not connected back; check --listen and any firewall"));
  }
  return lines;
}

size_t Launcher::running() const {
  return std::ranges::count_if(children_, [](const Child& child) { return child.pid != 0; });
}

}  // namespace slowlight
