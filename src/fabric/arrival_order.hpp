// Puts one element's arrivals in the order in which it handles them: by time, and then by draws::tie().
//
// Only the order within a port matters, and most ports get nothing, or what one link has sent in order. So
// pointers to the packets are first dealt out to their ports, which costs nothing for an idle one. A
// comparison sort would then spend its time on branches that cannot be predicted. Instead, a packet's place
// is the number of earlier ones, counted in a column of times, eight at once. A long pile, or one
// with a tie, is dealt into buckets of time.
#pragma once

#include <span>
#include <vector>

#include "fabric/network.hpp"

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

inline constexpr uint32_t kNoPort = UINT32_MAX;

// Some arrivals of one port, in order.
using PortArrivals = std::span<Packet* const>;

// Each result lasts until the next call. It needs AVX2, which every worker has.
class ArrivalSorter {
 public:
  PortArrivals sort(std::span<Packet> packets, Precedes precedes);

  // `find_port` is asked once about each packet, in no set order, and may say kNoPort. `on_busy` is told of
  // each port that gets any.
  void deal(std::span<Packet> packets, uint32_t ports, auto find_port, auto on_busy) {
    begin(packets.size(), ports);
    Pile* const piles = piles_.data();
    for (Packet& packet : packets) {
      const uint32_t port = find_port(packet);
      if (port == kNoPort) [[unlikely]]
        continue;
      Pile& pile = piles[port];
      if (pile.next == pile.end) [[unlikely]] {
        if (pile.first == nullptr) on_busy(port);
        make_room(port);
      }
      *pile.next++ = &packet;
    }
  }

  // After deal().
  std::span<const uint32_t> busy_ports() const { return busy_; }
  bool is_busy(uint32_t port) const { return piles_[port].first != nullptr; }
  PortArrivals sorted(uint32_t port, Precedes precedes) {
    const std::span<Packet*> pile(piles_[port].first, piles_[port].next);
    return pile.size() < 2 ? pile : sort_pile(pile, precedes);
  }

 private:
  struct Pile {
    Packet** first = nullptr;
    Packet** next = nullptr;
    Packet** end = nullptr;
  };

  void begin(size_t packets, uint32_t ports);
  void make_room(uint32_t port);
  PortArrivals sort_pile(std::span<Packet*> pile, Precedes precedes);
  void order_by_buckets(PortArrivals pile, int64_t first_ps, int64_t span_ps);

  std::vector<Pile> piles_;  // by port
  std::vector<uint32_t> busy_;
  std::vector<Packet*> room_;  // for the piles
  size_t room_used_ = 0;
  size_t first_room_ = 0;  // of each pile
  std::vector<uint32_t> buckets_;
  std::vector<Packet*> ordered_;
};

}  // namespace slowlight
