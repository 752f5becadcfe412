// One protocol's table of local ports: who may bind where, and who gets a packet. The rules are Linux's.
#pragma once

#include <utility>

#include "freestanding/chain_table.hpp"
#include "netstack/ip.hpp"

namespace slowlight::netstack {

// What decides whether two users of one port conflict, besides their addresses.
struct Sharing {
  bool operator==(const Sharing&) const = default;
  bool takes_family_of(uint32_t ip) const { return is_ipv6(ip) ? ipv6 : !ipv6_only; }

  uint8_t interface = 0;       // the only one that it uses, or 0
  bool ipv6_only = false;      // it holds the IPv6 port alone
  bool ipv6 = false;           // it holds the IPv6 port, perhaps with the IPv4 one
  bool reuse_address = false;  // SO_REUSEADDR
  bool reuse_port = false;     // SO_REUSEPORT
};

struct Binding : Sharing {
  uint32_t hash() const { return local.port; }
  bool bound() const { return serial != 0; }
  bool reaches(uint32_t ip) const { return interface == 0 || interface == interface_of(ip); }
  bool may_send_to(uint32_t ip) const {
    return interface == 0 || (interface == kLoopbackIndex) == is_loopback(ip);
  }

  bool is_of_ipv6_socket = false;  // even if it binds a mapped address
  bool receiving = true;           // false for a TCP socket that does not listen
  Binding* chained = nullptr;
  Address local;
  Address remote;       // with an address, it takes only that peer's packets
  uint64_t serial = 0;  // its place in the order of binding, or of listening, from 1
};

// Keeps bind() from the address of TCP connections, those in TIME-WAIT too. One stands for all that are
// alike, so a server's port costs the same however many clients it has.
struct PortHold : Sharing {
  uint32_t hash() const { return local.port; }

  PortHold* chained = nullptr;
  Address local;
  uint32_t count = 0;
};

class Bindings {
 public:
  // Linux's default range for ports that a program leaves to the system.
  static constexpr uint32_t kEphemeralFirst = 32768;
  static constexpr uint32_t kEphemeralCount = 28232;

  // With `listeners`, SO_REUSEADDR does not allow sharing a port with a socket that is receiving.
  explicit Bindings(bool listeners) : listeners_(listeners) {}

  // Before it goes.
  void release_tables(Arena& arena) {
    table_.release(arena);
    holds_.release(arena);
  }

  // Port 0 chooses a free one. Returns 0 or -EADDRINUSE.
  int bind(Ip& ip, Binding& binding, Address local);
  void unbind(Binding& binding);
  void begin_listening(Binding& binding);

  PortHold* hold(Arena& arena, Address local, const Sharing& sharing);
  void release(Arena& arena, PortHold* hold);

  // Whether another socket or a connection keeps `binding` from this address.
  bool conflicts(const Binding& binding, Address local) const;
  bool in_use(uint16_t port) const;  // by a bound socket

  // Who gets such a packet, or null. Equals that share by SO_REUSEPORT each get their own flows.
  Binding* find(Address local, Address remote) const {
    Binding* found = nullptr;
    for (Binding* binding = table_.chain(local.port); binding; binding = binding->chained)
      if (matches(*binding, local, remote) && std::exchange(found, binding)) return choose(local, remote);
    return found;
  }

  // Tries the ephemeral ports from a random start, and gives the first that is `usable`, or 0.
  static uint16_t choose_port(Random& random, auto usable) {
    const uint32_t start = random.below(kEphemeralCount);
    for (uint32_t i = 0; i < kEphemeralCount; ++i) {
      const uint16_t port = kEphemeralFirst + (start + i) % kEphemeralCount;
      if (usable(port)) return port;
    }
    return 0;
  }

 private:
  static bool matches(const Binding& binding, Address local, Address remote) {
    if (binding.local.port != local.port || !binding.receiving) return false;
    if (binding.local.ip != 0 ? binding.local.ip != local.ip : !binding.takes_family_of(local.ip))
      return false;
    if (!binding.reaches(local.ip)) return false;
    if (binding.remote.ip == 0) return true;
    return binding.remote.ip == remote.ip && (binding.remote.port == 0 || binding.remote.port == remote.port);
  }
  Binding* choose(Address local, Address remote) const;
  Binding* first_above(const Binding* best, Address local, Address remote) const;

  ChainTable<Binding> table_;
  ChainTable<PortHold> holds_;
  uint64_t serials_ = 0;
  const bool listeners_;
};

}  // namespace slowlight::netstack
