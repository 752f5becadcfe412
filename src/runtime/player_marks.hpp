// Tells the run which of a host's programs has done what, where neither its files nor its packets say so.
#pragma once

#include <cstdint>
#include <string_view>

namespace slowlight::runtime {

struct Node;

// The running program has opened a file for writing, or writes these bytes to it.
void mark_opener(const Node& file);
void mark_writer(const Node& file, std::string_view bytes);

// It has opened something that receives this IP protocol, and whose repeats no stack can see. With 0, that is
// no socket.
void mark_datagram_user(uint8_t protocol);

// It binds a UDP socket to this port, or connects one to it.
void mark_udp_port(uint16_t port, bool is_peers);

}  // namespace slowlight::runtime
