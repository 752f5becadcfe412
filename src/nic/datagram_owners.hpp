// Whose datagrams arrive at a host. Inside a player's, only it can tell a flow's new bytes from headers,
// answers and repeats, while those of other programs count whole.
//
// An arrival does not name its socket on both stacks. So all of a protocol for which a player has opened a
// socket is the players', but for the UDP ports that another program has bound or connected to.
#pragma once

#include "contract/goodput.hpp"
#include "contract/headers.hpp"
#include "freestanding/vector.hpp"

namespace slowlight::nic {

class DatagramOwners {
 public:
  explicit DatagramOwners(Arena& arena)
      : protocols_(arena), players_(arena), reporters_(arena), own_ports_(arena), peer_ports_(arena) {}

  // Returns whether that is the program's first.
  bool note_players_socket(uint32_t program, uint8_t protocol) {
    add(protocols_, protocol);
    return add(players_, program);
  }
  void note_reporter(uint32_t program) { add(reporters_, program); }
  void note_others_port(uint16_t port, bool is_peers) { add(is_peers ? peer_ports_ : own_ports_, port); }

  contract::GoodputBasis basis_of(const contract::FlowKey& flow) const {
    using enum contract::GoodputBasis;
    const bool is_others = flow.protocol == contract::kProtocolUdp &&
                           (has(own_ports_, flow.destination_port) || has(peer_ports_, flow.source_port));
    if (is_others || !has(protocols_, flow.protocol)) return kStack;
    return std::ranges::includes(reporters_, players_) ? kAwaitsReport : kUnknown;
  }

 private:
  using Set = Vector<uint32_t>;  // ascending

  static bool has(const Set& set, uint32_t item) { return std::ranges::binary_search(set, item); }

  static bool add(Set& set, uint32_t item) {
    if (has(set, item)) return false;
    set.insert(std::ranges::lower_bound(set, item) - set.begin(), item);
    return true;
  }

  Set protocols_, players_, reporters_, own_ports_, peer_ports_;
};

}  // namespace slowlight::nic
