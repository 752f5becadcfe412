// Puts one element's arrivals in the order in which it handles them: by time, and then by draws::tie().
//
// A comparison sort spends its time on branches that cannot be predicted. So pointers to the packets are
// first dealt into as many buckets of time, without any. Then they are dealt out to their ports, by
// insertion. Two packets of one bucket seldom share a port, so that moves few.
#pragma once

#include <span>
#include <vector>

#include "base/period.hpp"
#include "fabric/network.hpp"
#include "fabric/piles.hpp"

namespace slowlight {

class Precedes {
 public:
  explicit Precedes(const Network& network) : network_(network) {}

  bool operator()(const Packet* a, const Packet* b) const {
    return to_ps(a->time) <= to_ps(b->time) && (a->time != b->time || wins_tie(*a, *b));
  }

 private:
  bool wins_tie(const Packet& a, const Packet& b) const;

  const Network& network_;
};

// The shortest that covers them. It means nothing if there are none.
inline Period period_of(std::span<const Packet> packets) {
  int64_t first_ps = to_ps(kNever), last_ps = 0;
  for (const Packet& packet : packets) {
    first_ps = std::min(first_ps, to_ps(packet.time));
    last_ps = std::max(last_ps, to_ps(packet.time));
  }
  return {time_from_ps(first_ps), time_from_ps(last_ps + 1)};
}

inline constexpr uint32_t kNoPort = UINT32_MAX;

// Some arrivals of one port, in order.
using PortArrivals = std::span<Packet* const>;

// Each result lasts until the next sort.
class ArrivalSorter {
 public:
  PortArrivals sort(std::span<Packet> packets, Precedes precedes);

  // `find_port` is asked once about each packet, in no set order, and may say kNoPort.
  void sort_by_port(std::span<Packet> packets, Period during, uint32_t ports, Precedes precedes,
                    auto find_port) {
    by_port_.reset(ports, packets.size());
    for (Packet* packet : order_roughly(packets, during)) {
      const uint32_t port = find_port(*packet);
      if (port == kNoPort) [[unlikely]]
        continue;
      Packet** const place = &by_port_.add(port, packet);
      if (to_ps(packet->time) <= to_ps(place[-1]->time)) [[unlikely]]
        move_forward(place, precedes);
    }
    if (moves_left_ < 0) [[unlikely]]
      sort_bunched(ports, precedes);
  }
  PortArrivals of(uint32_t port) const { return by_port_[port]; }

 private:
  PortArrivals order_roughly(std::span<Packet> packets, Period during);
  void move_forward(Packet** place, Precedes precedes);
  void sort_bunched(uint32_t ports, Precedes precedes);

  static inline Packet earliest_{.time = time_from_ps(-1)};  // never changed

  std::vector<uint32_t> buckets_;
  std::vector<Packet*> rough_;
  Piles<Packet*> by_port_{&earliest_};
  int64_t moves_left_ = 0;  // until insertion gives up, because the times bunch
};

}  // namespace slowlight
