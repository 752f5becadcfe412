// What waits at each of the players' UDP ports, for a stack that does not say when a datagram leaves its
// socket. A port's datagrams are read in order, so sums are enough.
//
// A read may cut a datagram short, or join several. So both bytes and datagrams are counted, and the last
// datagram takes what was cut off.
#pragma once

#include <algorithm>

#include "freestanding/vector.hpp"

namespace slowlight::nic {

class UnreadDatagrams {
 public:
  // Of those that came before the load's period, and in it.
  struct Bytes {
    uint64_t early = 0, inside = 0;
  };

  explicit UnreadDatagrams(Arena& arena) : ports_(arena) {}

  // A later fragment is no datagram.
  void add(uint16_t port, bool is_early, uint32_t bytes, bool is_datagram) {
    const size_t place = place_of(port);
    if (!is_at(place, port)) ports_.insert(place, {port});
    Sums& sums = is_early ? ports_[place].early : ports_[place].inside;
    sums.bytes += bytes;
    sums.datagrams += is_datagram;
  }

  // One message of so many bytes leaves the port.
  Bytes take(uint16_t port, uint64_t bytes) {
    const size_t place = place_of(port);
    if (!is_at(place, port)) return {};
    Port& found = ports_[place];
    const bool has_early = found.early.datagrams != 0;
    Bytes taken{.early = found.early.take(bytes)};
    if (!has_early || taken.early < bytes) taken.inside = found.inside.take(bytes - taken.early);
    if (found.early.datagrams + found.inside.datagrams == 0) ports_.erase(place);
    return taken;
  }

 private:
  struct Sums {
    uint64_t bytes = 0, datagrams = 0;

    uint64_t take(uint64_t most) {
      const uint64_t taken = datagrams <= 1 ? bytes : std::min(most, bytes);
      if ((bytes -= taken) == 0) {
        *this = {};
      } else {
        --datagrams;
      }
      return taken;
    }
  };
  struct Port {
    uint16_t port;
    Sums early{}, inside{};
  };

  size_t place_of(uint16_t port) const {
    return std::ranges::lower_bound(ports_, port, {}, &Port::port) - ports_.begin();
  }
  bool is_at(size_t place, uint16_t port) const {
    return place != ports_.size() && ports_[place].port == port;
  }

  Vector<Port> ports_;  // ascending
};

}  // namespace slowlight::nic
