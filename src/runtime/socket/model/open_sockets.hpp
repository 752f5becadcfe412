// A host's IP sockets, as netstat and ss list them.
#pragma once

#include "freestanding/vector.hpp"
#include "runtime/socket/model/model_stack.hpp"

namespace slowlight::runtime {

struct OpenSocket {
  // In network byte order. An IPv4 address takes only the first word.
  struct Name {
    uint32_t words[4];
    uint16_t port;
  };

  Socket* socket;  // null if no process holds it: it is not yet accepted, or closed
  uint32_t inode;
  Name local;
  Name peer;
  uint8_t state;          // by the numbers of TCP_INFO
  uint32_t unread_bytes;  // of a listener, its connections that wait
  uint32_t unacknowledged_bytes;
  uint32_t backlog, drops;
};

// Adds those that have a port, each once: by inode, and then those without one. `protocol` is IPPROTO_TCP or
// IPPROTO_UDP.
void find_open_sockets(int domain, int protocol, Vector<OpenSocket>& found);

// One entry for each descriptor of the host that has such a socket.
void find_sockets(int domain, int protocol, Vector<Socket*>& found);

}  // namespace slowlight::runtime
