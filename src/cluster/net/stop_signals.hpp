// Ctrl-C, SIGTERM and SIGHUP, the first of which asks for an orderly end.
//
// More of them change nothing, since `timeout`, batch systems and closing terminals send two for one. Only
// another Ctrl-C at the terminal means haste. It ends the process at once, which is as safe, but leaves the
// summary saying "running".
#pragma once

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <functional>
#include <string>

namespace slowlight {

class StopSignals {
 public:
  explicit StopSignals(asio::io_context& io);

  // Called once, in the thread of `io`.
  void await(std::function<void(const std::string& reason)> on_stop);

 private:
  asio::signal_set signals_;
};

}  // namespace slowlight
