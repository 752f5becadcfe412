// When faults make the round trips of this host's flows longer, as the file of SLOWLIGHT_DETOURS tells.
//
// On a counted CPU any instruction moves the flows, and a fault that strikes no packet must not. So the rows
// are kept off the heap, and a look-up takes the same instructions whatever they are.
#pragma once

#include <span>

#include "common/flow_list.hpp"

namespace guest {

class Detours {
 public:
  // The first reads the file. Make it before any socket, while start-up is free.
  explicit Detours(const Settings& settings);

  // On an empty network.
  struct RoundTrip {
    Nanos time;
    Nanos until;  // it next changes
  };
  RoundTrip round_trip(const Flow& flow, Nanos now) const;

  // The most by which any is ever longer than usual.
  Nanos longest() const;

 private:
  struct Row {
    int64_t peers = 0;  // the NIC, the peers' NIC, and the last of them
    Nanos from = 0, longer = 0;
    uint32_t first_host = 0;
  };

  static std::span<const Row> read_rows();
  const Row* last_up_to(int64_t peers, Nanos time) const;

  const Settings& settings_;
  std::span<const Row> rows_;  // by peers and time, between two that are no host's
};

}  // namespace guest
