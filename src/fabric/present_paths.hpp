// How long a UDP packet takes on the empty network, by the way that the switches give it at some time. That
// follows from its ports and the faults alone, so every partition agrees on it.
#pragma once

#include <mutex>

#include "experiment/experiment.hpp"
#include "experiment/round_trips.hpp"
#include "fabric/detour_cache.hpp"

namespace slowlight {

// Safe to call from any thread. What it is made from must outlive it.
class PresentPaths {
 public:
  struct Datagram {
    NicId from, to;  // they are connected
    uint32_t ip_bytes;
    std::optional<uint16_t> source_port;  // or any
    uint16_t destination_port;
  };

  PresentPaths(const Experiment& experiment, const Topology& topology)
      : experiment_(experiment), topology_(topology), faults_(experiment.faults, topology, experiment.seed) {}

  uint32_t mtu() const { return topology_.mtu(); }
  const FaultPlan& faults() const { return faults_; }

  // Nothing while faults leave it no path.
  std::optional<Crossings> crossings(const Datagram& datagram, uint32_t period);

 private:
  bool has_usual_length(const Datagram& datagram, uint32_t period);

  const Experiment& experiment_;
  const Topology& topology_;
  const FaultPlan faults_;
  std::mutex mutex_;  // guards the next
  DetourCache detours_;
};

}  // namespace slowlight
