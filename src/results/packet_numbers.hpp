// Packets and records carry the low 32 bits of a packet's number. The tables give all of it, which follows
// from how many its sender has sent by the epoch's end: no packet is under way while 2^32 later ones are
// sent.
#pragma once

#include <vector>

#include "experiment/experiment.hpp"
#include "results/measurements.hpp"

namespace slowlight {

class PacketNumbers {
 public:
  explicit PacketNumbers(const Experiment& experiment)
      : first_(experiment.host.first_seq), next_(experiment.topology.hosts(), first_) {}

  void add_epoch(const Segment& records) {
    for (const HostTotals& totals : records.hosts) next_.at(totals.host) = first_ + totals.sent;
    for (const SwitchTotals& totals : measurements_of<SwitchTotals>(records)) {
      if (totals.node >= next_.size() && totals.node < kHostsMax) next_.resize(totals.node + 1, first_);
      next_.at(totals.node) = first_ + totals.sent;
    }
  }

  uint64_t of(HostId source, uint32_t sequence) const {
    const uint64_t last = next_.at(source) - 1;
    return last - static_cast<uint32_t>(last - sequence);
  }

 private:
  uint64_t first_;
  std::vector<uint64_t> next_;  // by node
};

}  // namespace slowlight
