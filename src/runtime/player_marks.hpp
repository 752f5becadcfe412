// Tells the run which of a host's programs has done what, where neither its files nor its packets say so.
#pragma once

#include <cstdint>
#include <string_view>

namespace slowlight::runtime {

class File;
struct Node;

// The running program has opened a file for writing, or writes these bytes to it.
void mark_opener(const Node& file);
void mark_writer(const Node& file, std::string_view bytes);

// It has opened something that receives this IP protocol, and whose repeats no stack can see. With 0, that is
// no socket. Returns whether the ports of such sockets matter: the host has players, and other programs or
// Linux's stack.
bool mark_datagram_user(uint32_t protocol, bool is_linuxs = false);

// It has opened a socket of TCP or SCTP. Returns whether its port matters: see nic::StreamOwners.
bool mark_stream_user();

// It has opened something that can send what neither TCP nor an RDMA NIC counts the repeats of.
void mark_uncounted_sender();

// After a call that may have given such a socket a port, or taken it away; and when it closes.
void mark_port(File& socket, uint16_t port);

// A call has taken one message from a player's UDP socket of Linux's, or bytes from any stream.
void mark_datagram_read(const File& socket, uint64_t bytes);
void mark_stream_read(uint16_t port, uint64_t bytes);

// The running thread counts its new bytes there, for as long as the file is open. See contract::NewBytesRing.
void watch_new_bytes(const File& file, uintptr_t ring);
void forget_new_bytes(const File& file);

// Before each call, if the host has any to watch. So the player does the same whether or not it has, and
// holds nothing back that a crash could lose.
void take_new_bytes();

}  // namespace slowlight::runtime
