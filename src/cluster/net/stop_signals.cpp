#include "cluster/net/stop_signals.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

#include "base/error.hpp"
#include "base/stop_signal.hpp"

namespace slowlight {
namespace {

// asio's signal_set does not say who sent a signal, and gives up its handlers when it goes.
int bell = -1;  // readable from then on
pid_t owner = 0;

void on_signal(int signal, siginfo_t* info, void* /*context*/) {
  if (getpid() != owner) _exit(1);  // a child, before its exec
  if (int none = 0; stop_signal.compare_exchange_strong(none, signal)) return void(eventfd_write(bell, 1));
  if (signal == SIGINT && info->si_code == SI_KERNEL) _exit(1);
}

std::string reason() { return fmt::format("interrupted by SIG{}", sigabbrev_np(stop_signal)); }

// As nohup leaves SIGHUP.
bool is_ignored(int signal) {
  struct sigaction action {};
  return sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

}  // namespace

StopSignals::StopSignals(asio::io_context& io) : bell_(io), caught_{SIGINT, SIGTERM} {
  owner = getpid();
  if (bell < 0) bell = or_throw(eventfd(0, EFD_CLOEXEC), "wait for signals");
  bell_.assign(or_throw(fcntl(bell, F_DUPFD_CLOEXEC, 0), "wait for signals"));
  if (!is_ignored(SIGHUP)) caught_.push_back(SIGHUP);
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  action.sa_sigaction = on_signal;
  for (const int signal : caught_) sigaction(signal, &action, nullptr);
}

StopSignals::~StopSignals() {
  if (stop_signal != 0) return;
  for (const int signal : caught_) std::signal(signal, SIG_DFL);
}

void StopSignals::await(std::function<void(const std::string& reason)> on_stop) {
  bell_.async_wait(asio::posix::stream_descriptor::wait_read,
                   [on_stop = std::move(on_stop)](asio::error_code cancelled) {
                     if (!cancelled) on_stop(reason());
                   });
}

void StopSignals::await_input(int fd) {
  std::array<pollfd, 2> either{{{fd, POLLIN, 0}, {bell, POLLIN, 0}}};
  while (poll(either.data(), either.size(), -1) < 0 && errno == EINTR) continue;
  if (stop_signal != 0) throw Error("{}", reason());
}

}  // namespace slowlight
