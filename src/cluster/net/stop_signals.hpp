// Ctrl-C, SIGTERM and SIGHUP, the first of which asks for an orderly end.
//
// More of them change nothing for as long as the process lasts, since `timeout`, batch systems and closing
// terminals send two for one. Only another Ctrl-C at the terminal means haste. It ends the process at once,
// which is as safe, but leaves the summary saying "running".
#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <functional>
#include <string>
#include <vector>

namespace slowlight {

class StopSignals {
 public:
  explicit StopSignals(asio::io_context& io);
  ~StopSignals();

  // Called once, in the thread of `io`.
  void await(std::function<void(const std::string& reason)> on_stop);

  // Blocks until `fd` can be read. Throws Error if a signal has asked for the end.
  static void await_input(int fd);

 private:
  asio::posix::stream_descriptor bell_;
  std::vector<int> caught_;
};

}  // namespace slowlight
