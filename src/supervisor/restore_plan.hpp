// The protocol::RestoreSteps for a new process, as a stream that it follows while the worker still reads the
// checkpoint. So a guest's memory never exists twice.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/file.hpp"

namespace slowlight::supervisor {

using SendSteps = std::function<void(ByteView)>;
// Gives `send` the steps for one host.
using RestoreSteps = std::function<void(const SendSteps& send)>;

// It forks its host's other processes.
struct RestoredProcess {
  uint32_t slot = 0;
  std::vector<RestoreSteps> steps;  // none for a new host
};

class RestorePlan {
 public:
  // Does nothing if there are none. They outlive it.
  explicit RestorePlan(std::span<const RestoreSteps> hosts);

  // For the process.
  int far_end() const { return far_.get(); }

  // Once the process has its end. If it dies meanwhile, this returns, and whoever awaits it learns why.
  // The death of one that it has forked leaves the stream open, so `check` is called while that stands still.
  void send(const std::function<void()>& check);

 private:
  std::span<const RestoreSteps> hosts_;
  Fd near_;
  Fd far_;
};

}  // namespace slowlight::supervisor
