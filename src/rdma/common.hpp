// What all the RDMA NICs of a worker share.
#pragma once

#include <functional>

#include "base/addresses.hpp"
#include "base/random.hpp"
#include "base/rate.hpp"
#include "rdma/frames.hpp"
#include "rdma/transport.hpp"

namespace slowlight::rdma {

// Room for the least path MTU, behind the longest headers.
inline constexpr uint32_t kMtuMin = 512;

// By value. GCC makes a loop over memory of std::min's list, and loads the constants that it refers to.
constexpr VirtualTime earliest(VirtualTime first, auto... others) {
  int64_t least = to_ps(first);
  ((least = to_ps(others) < least ? to_ps(others) : least), ...);
  return time_from_ps(least);
}
constexpr VirtualTime latest(VirtualTime first, VirtualTime second) {
  return time_from_ps(to_ps(first) > to_ps(second) ? to_ps(first) : to_ps(second));
}

// A full packet and its reply.
struct Exchange {
  NicId from, to;
  uint32_t ip_bytes, reply_ip_bytes;
  std::optional<uint16_t> port, reply_port;  // their sources, or any
  uint16_t service_port;
};

// See nic_connection.
struct PathTimes {
  std::optional<Duration> round_trip;  // none while faults leave no path
  Duration slowest_round_trip{};       // may be 0 if the paths are the usual ones
  VirtualTime until = kNever;          // routes change
  bool ways_differ = false;
};

struct Common {
  std::unique_ptr<Transport> transport;
  Parameters parameters;
  Duration bus_delay{};
  Duration round_trip{};
  Rate internal_rate;
  uint32_t mtu = 0;
  uint64_t seed = 0;
  std::function<bool(NicId from, NicId to)> reaches;  // `to` may be any number
  std::function<PathTimes(const Exchange&, VirtualTime now)> survey;
  std::function<RateSpell(NicId, VirtualTime)> sending_rate;  // empty if no fault can slow a NIC
  std::function<Duration(NicId, uint32_t ip_bytes, VirtualTime start)>
      sending_time;                         // across a change of that
  std::function<Rate(NicId)> slowest_peer;  // see nic_device::slowest_mbps

  // Which of two NICs of a host comes first, if packets reach them in the same picosecond.
  std::function<bool(NicId, NicId, VirtualTime)> wins_tie = [](NicId first, NicId second, VirtualTime) {
    return index_of(first) < index_of(second);
  };
  Frames frames;

  uint16_t first_path(NicId nic, uint32_t pair, uint16_t chosen_port) const {
    return chosen_port != 0 ? chosen_port : mix(seed, nic.number, pair);
  }

  PathTimes path(const Exchange& exchange, VirtualTime now) const {
    if (host_of(exchange.from) == host_of(exchange.to) || !reaches(exchange.from, exchange.to))
      return {round_trip};
    return survey(exchange, now);
  }

  TransportInstance start_transport(NicId nic, Rate rate, AskedParameters* asked = nullptr) const {
    return {*transport,
            parameters,
            {.rate = static_cast<int64_t>(rate.bits_per_second),
             .round_trip = to_ps(round_trip),
             .seed = mix(seed, nic_address(nic)),
             .address = nic_address(nic),
             .mtu = mtu,
             .slowest_mbps = static_cast<uint32_t>((slowest_peer ? slowest_peer(nic) : rate).bits_per_second /
                                                   1'000'000)},
            asked};
  }
};

}  // namespace slowlight::rdma
