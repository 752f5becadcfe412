// Names the file that holds a launch up. Loading an experiment and pinning its files makes calls in many
// places, and any may meet a mount that hangs. So a second thread asks the kernel which call the first is in.
#pragma once

#include <functional>
#include <string>
#include <thread>

#include "base/time.hpp"

namespace slowlight {

// Watches the thread that makes it, for as long as it lives.
class LaunchWatch {
 public:
  using Notify = std::function<void(const std::string&)>;

  // `notify` is called on the other thread: once one file has been awaited for `patience`, and with an empty
  // text if that ends before the watch does.
  explicit LaunchWatch(WallDuration patience, Notify notify = print);

  static void print(const std::string& text);

 private:
  std::jthread thread_;
};

}  // namespace slowlight
