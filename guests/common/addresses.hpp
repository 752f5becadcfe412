// Where a flow player listens and sends.
#pragma once

#include <netinet/in.h>

#include "common/flow_player.hpp"

namespace guest {

inline sockaddr_in socket_address(uint32_t address, uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {address}};
}

// A run on one machine's loopback must not listen on its other interfaces.
inline sockaddr_in own_address(const Settings& settings, const FlowPlayer& player) {
  if (settings.nic_address != 0)
    return socket_address(settings.nic_address, settings.port_of(settings.index));
  uint32_t address = htonl(INADDR_LOOPBACK);
  for (FlowList::Cursor flows = player.list().begin(); const std::optional<Flow> flow = flows.next();) {
    if (ntohl(flow->dst_address) >> 24 != IN_LOOPBACKNET)
      return socket_address(INADDR_ANY, settings.port_of(settings.index));
    if (flow->dst == settings.index) address = flow->dst_address;
  }
  return socket_address(address, settings.port_of(settings.index));
}

// For a player whose sockets have no address, and so send by the NIC with the destination's index.
inline void require_equal_nics(const Flow& flow) {
  if (flow.src_nic != flow.dst_nic)
    die("flow %u goes from NIC %u to NIC %u, but this program needs them equal; use tcp or transport",
        flow.id, flow.src_nic, flow.dst_nic);
}

}  // namespace guest
