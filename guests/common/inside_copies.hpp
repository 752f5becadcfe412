// Carries the flows between two NICs of this host. Nothing is lost or congested there, so they need no
// protocol. Each NIC keeps a few large datagrams under way, and its flows take turns.
#pragma once

#include <netinet/in.h>

#include "common/flow_player.hpp"

namespace guest {

class InsideCopies {
 public:
  explicit InsideCopies(FlowPlayer& player);

  int descriptor() const { return socket_; }

  void start(const Flow& flow);

  // Reads one datagram, if there is one.
  void receive(Nanos now);

 private:
  struct Copy {
    const Flow* flow;
    uint64_t unsent, unread;
  };

  struct Sender {
    std::deque<Copy*> turns;
    uint32_t under_way = 0;
  };

  void send(Sender& sender);

  FlowPlayer& player_;
  int socket_;
  sockaddr_in own_{.sin_family = AF_INET};
  std::unordered_map<uint32_t, Copy> copies_;  // by flow
  std::vector<Sender> senders_;                // by NIC
  std::vector<char> datagram_;                 // a flow's id, and then its bytes
};

}  // namespace guest
