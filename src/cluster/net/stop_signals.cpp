#include "cluster/net/stop_signals.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

namespace slowlight {
namespace {

// As nohup leaves SIGHUP.
bool is_ignored(int signal) {
  struct sigaction action {};
  return sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

void heed_only_ctrl_c() {
  struct sigaction action {};
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  action.sa_sigaction = [](int, siginfo_t* info, void*) {
    if (info->si_code == SI_KERNEL) _exit(1);
  };
  sigaction(SIGINT, &action, nullptr);
  for (const int signal : {SIGTERM, SIGHUP}) std::signal(signal, SIG_IGN);
}

}  // namespace

StopSignals::StopSignals(asio::io_context& io) : signals_(io, SIGINT, SIGTERM) {
  if (!is_ignored(SIGHUP)) signals_.add(SIGHUP);
}

void StopSignals::await(std::function<void(const std::string& reason)> on_stop) {
  signals_.async_wait([on_stop = std::move(on_stop)](asio::error_code cancelled, int signal) {
    if (cancelled) return;
    heed_only_ctrl_c();
    on_stop(fmt::format("interrupted by SIG{}", sigabbrev_np(signal)));
  });
}

}  // namespace slowlight
