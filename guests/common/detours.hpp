// When faults make the round trips of this host's flows longer, as the file of SLOWLIGHT_DETOURS tells.
#pragma once

#include <map>
#include <tuple>

#include "common/flow_list.hpp"

namespace guest {

class Detours {
 public:
  explicit Detours(const Settings& settings);

  // On an empty network.
  struct RoundTrip {
    Nanos time;
    Nanos until;  // it next changes
  };
  RoundTrip round_trip(const Flow& flow, Nanos now) const;

  // The most by which any is ever longer than usual.
  Nanos longest() const { return longest_; }

 private:
  struct Peers {
    uint32_t first_host = 0;
    std::map<Nanos, Nanos> longer_from;
  };

  const Settings& settings_;
  std::map<std::tuple<uint8_t, uint8_t, uint32_t>, Peers>
      peers_;  // by NIC, the peers' NIC, and the last of them
  Nanos longest_ = 0;
};

}  // namespace guest
