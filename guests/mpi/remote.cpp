#include "mpi/remote.hpp"

#include <netdb.h>
#include <poll.h>
#include <spawn.h>
#include <sys/signalfd.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <map>
#include <utility>

#include "common/addresses.hpp"

namespace guest {
namespace {

constexpr Nanos kPatience = 10'000'000'000;  // for a host to start
constexpr int kKilled = 128;                 // plus the signal, as in a shell

constexpr std::string_view kGreeting = "\n";  // and then the follower's name

sigset_t only(int signal) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal);
  return signals;
}

bool is_ended_within(Nanos pause) {
  const sigset_t end = only(SIGTERM);
  const timespec span = timespec_of(pause);
  sigset_t before;
  must(sigprocmask(SIG_BLOCK, &end, &before), "sigprocmask");
  const bool is_ended = sigtimedwait(&end, nullptr, &span) == SIGTERM;
  must(sigprocmask(SIG_SETMASK, &before, nullptr), "sigprocmask");
  return is_ended;
}

std::optional<int> connect_to(const std::string& host, bool may_have_gone) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), std::to_string(port()).c_str(), &hints, &found) != 0)
    die("there is no host %s", host.c_str());
  for (Nanos pause = 100'000;; pause *= 2) {
    const int link = must(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket");
    if (connect(link, found->ai_addr, found->ai_addrlen) == 0) {
      freeaddrinfo(found);
      return link;
    }
    const int error = errno;
    close(link);
    if (error == ECONNREFUSED && pause <= kPatience && !is_ended_within(pause)) continue;
    if (error != ECONNREFUSED || !may_have_gone)
      die("cannot reach mpi on %s: %s. Each of the job's hosts must run it", host.c_str(), strerror(error));
    freeaddrinfo(found);
    return std::nullopt;
  }
}

std::string read_all(int link) {
  std::string text;
  std::array<char, 4096> part{};
  while (const int bytes = must(static_cast<int>(read(link, part.data(), part.size())), "read"))
    text.append(part.data(), bytes);
  return text;
}

int send_request(int link, const std::string& command) {
  must(dprintf(link, "%s", command.c_str()), "write");
  must(shutdown(link, SHUT_WR), "shutdown");
  return link;
}

// Until `child` ends, or else until the host is dismissed. Gathers the ties of those who greet.
int serve_commands(int listener, pid_t child, int own_tie, std::map<std::string, int>& ties) {
  const sigset_t signals = only(SIGCHLD);
  const int ends = must(signalfd(-1, &signals, SFD_CLOEXEC), "signalfd");
  std::map<pid_t, int> askers;
  for (;;) {
    std::array<pollfd, 3> ready{{{listener, POLLIN}, {ends, POLLIN}, {own_tie, POLLIN}}};
    must(poll(ready.data(), ready.size(), -1), "poll");
    if (ready[2].revents != 0) return 0;
    if (ready[0].revents != 0) {
      const int link = must(accept4(listener, nullptr, nullptr, SOCK_CLOEXEC), "accept");
      std::string shell = "/bin/sh", option = "-c", command = read_all(link);
      if (command.empty()) return 0;
      if (command.starts_with(kGreeting)) {
        const auto [tie, is_new] = ties.try_emplace(command.substr(kGreeting.size()), link);
        if (!is_new) close(std::exchange(tie->second, link));
        continue;
      }
      askers[spawn(std::array<char*, 4>{shell.data(), option.data(), command.data()}.data())] = link;
    }
    if (ready[1].revents == 0) continue;
    signalfd_siginfo told{};
    must(static_cast<int>(read(ends, &told, sizeof told)), "read");
    int how = 0;
    for (pid_t ended = 0; (ended = waitpid(-1, &how, WNOHANG)) > 0;) {
      const auto status = static_cast<uint8_t>(WIFEXITED(how) ? WEXITSTATUS(how) : kKilled + WTERMSIG(how));
      if (ended == child) return status;
      const auto asker = askers.extract(ended);
      if (!asker) continue;  // a child from before this program's exec
      const int link = asker.mapped();
      send(link, &status, 1, MSG_NOSIGNAL);  // mpirun may have ended the asker
      close(link);
    }
  }
}

}  // namespace

uint16_t port() {
  const char* const text = std::getenv("SLOWLIGHT_MPI_PORT");
  if (text == nullptr) return 2222;
  char* end = nullptr;
  const long number = std::strtol(text, &end, 10);
  if (*end != 0 || number < 1 || number > UINT16_MAX) die("SLOWLIGHT_MPI_PORT must be from 1 to 65535");
  return static_cast<uint16_t>(number);
}

int listen_for_commands() {
  const sigset_t signals = only(SIGCHLD);
  must(sigprocmask(SIG_BLOCK, &signals, nullptr), "sigprocmask");
  const int listener = must(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket");
  const int on = 1;
  must(setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on), "setsockopt");
  const sockaddr_in address = socket_address(INADDR_ANY, port());
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    die("port %u is taken. Give each job on a host its own SLOWLIGHT_MPI_PORT", port());
  must(listen(listener, SOMAXCONN), "listen");
  return listener;
}

pid_t spawn(char* const* argv) {
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  pid_t child = 0;
  if (const int error = posix_spawnp(&child, argv[0], nullptr, &attributes, argv, environ))
    die("cannot start %s: %s", argv[0], strerror(error));
  posix_spawnattr_destroy(&attributes);
  return child;
}

int run_on(const std::string& host, const std::string& command) {
  const std::string answer = read_all(send_request(*connect_to(host, false), command));
  return answer.empty() ? 0 : static_cast<uint8_t>(answer[0]);  // none if the job has ended
}

// A follower that has yet to greet may be late, or may not run this program at all.
int lead(int listener, pid_t child, std::span<const std::string> followers) {
  std::map<std::string, int> ties;
  const int status = serve_commands(listener, child, -1, ties);
  for (const auto& [name, tie] : ties) close(tie);
  for (const std::string& host : followers) {
    if (!ties.contains(host)) close(send_request(*connect_to(host, false), ""));
  }
  return status;
}

void follow(int listener, int tie) {
  std::map<std::string, int> none;
  serve_commands(listener, 0, tie, none);
}

std::optional<int> greet(const std::string& leader, const std::string& own_name, bool was_there) {
  const std::optional<int> link = connect_to(leader, was_there);
  if (link) send_request(*link, std::string(kGreeting) + own_name);
  return link;
}

}  // namespace guest
