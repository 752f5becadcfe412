// Whose datagrams arrive at a host. Inside a player's, only it can tell a flow's new bytes from headers,
// answers and repeats, while those of other programs count whole.
//
// An arrival does not name its socket on both stacks. So it is for the program that holds its UDP port, or
// else for those with a socket of its protocol. If that could be a player or another, it is unknown.
#pragma once

#include "contract/goodput.hpp"
#include "contract/headers.hpp"
#include "freestanding/vector.hpp"

namespace slowlight::nic {

class DatagramOwners {
 public:
  // Of a program that drives the card, or uses a module, whose packets need not have its sockets' protocol.
  static constexpr uint32_t kAnyProtocol = 256;

  explicit DatagramOwners(Arena& arena)
      : protocols_(arena), ports_(arena), players_(arena), reporters_(arena), senders_(arena) {}

  // Returns whether that is a player's first.
  bool note_socket(uint32_t program, bool plays, uint32_t protocol) {
    add(protocols_, key(protocol, plays));
    return plays && add(players_, program);
  }
  void note_reporter(uint32_t program) { add(reporters_, program); }

  // Returns whether that is news.
  bool note_sender(uint32_t program) { return add(senders_, program); }

  void take_port(uint16_t port, bool plays) {
    ports_.insert(place(ports_, key(port, plays)), key(port, plays));
  }
  void free_port(uint16_t port, bool plays) {
    if (has(ports_, key(port, plays))) ports_.erase(place(ports_, key(port, plays)));
  }

  bool is_players_port(uint16_t port) const { return has(ports_, key(port, true)); }

  contract::GoodputBasis basis_of(const contract::FlowKey& flow) const {
    using enum contract::GoodputBasis;
    Users users = flow.protocol == contract::kProtocolUdp ? users_of(ports_, flow.destination_port) : Users{};
    if (!users.any()) users = users_of(protocols_, flow.protocol);
    if (!users.any()) users = users_of(protocols_, kAnyProtocol);
    if (users.players)
      return !users.others && std::ranges::includes(reporters_, players_) ? kAwaitsReport : kUnknown;
    // No stack has put these in order.
    constexpr uint8_t kProtocolSctp = 132;
    return flow.protocol == contract::kProtocolTcp || flow.protocol == kProtocolSctp ? kUnknown : kStack;
  }

 private:
  using Set = Vector<uint32_t>;  // ascending

  struct Users {
    bool any() const { return players || others; }

    bool players = false, others = false;
  };

  static uint32_t key(uint32_t number, bool plays) { return 2 * number + plays; }
  static size_t place(const Set& set, uint32_t item) {
    return std::ranges::lower_bound(set, item) - set.begin();
  }
  static bool has(const Set& set, uint32_t item) { return std::ranges::binary_search(set, item); }
  static Users users_of(const Set& set, uint32_t number) {
    return {has(set, key(number, true)), has(set, key(number, false))};
  }

  static bool add(Set& set, uint32_t item) {
    if (has(set, item)) return false;
    set.insert(place(set, item), item);
    return true;
  }

  Set protocols_, ports_;  // by key(); a port is there once for each socket
  Set players_, reporters_, senders_;
};

}  // namespace slowlight::nic
