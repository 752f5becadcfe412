// Runs one thread's batches of hosts that have RDMA NICs. The NICs run on the thread itself, and the hosts
// that they need a turn of are given to its HostRunner, together.
#pragma once

#include "supervisor/host_runner.hpp"

namespace slowlight::supervisor {

class alignas(64) RdmaRunner {
 public:
  void run(std::span<Activation> batch, std::span<const std::unique_ptr<Host>> hosts, HostRunner& runner);

 private:
  std::vector<HostRdma::Run> runs_;
  std::vector<Host*> unfinished_;
  std::vector<Activation> turns_;
};

}  // namespace slowlight::supervisor
