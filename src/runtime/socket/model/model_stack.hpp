// The model as a host's stack. This folder puts netstack/ behind sockets and files, and only vfio/ uses it
// too.
#pragma once

#include <netinet/in.h>

#include "netstack/stack.hpp"
#include "runtime/kernel.hpp"
#include "runtime/network_stack.hpp"
#include "runtime/socket/socket.hpp"

namespace slowlight::runtime {

using namespace netstack;

struct ModelStack final : NetworkStack {
  explicit ModelStack(nic::Nic& nic) : layers(nic) {}

  [[gnu::hot]] void begin_activation() override { layers.begin_activation(); }
  [[gnu::hot, gnu::flatten]] void receive(const Arrival& arrival) override { layers.receive(arrival); }
  [[gnu::hot]] void end_activation() override { layers.end_activation(); }
  bool holds_unsent() override { return timers().has_any_to_hold(); }
  void wipe() override { layers.wipe(); }
  void note_programs_ended() override { layers.reassembly().stop_timer(); }
  long make_socket(int domain, int type, int protocol, File*& made) override;
  long ioctl(uint32_t request, uintptr_t argument) override;
  std::span<const Builtin> files() const override;

  Stack layers;
};

inline Stack& stack() { return static_cast<ModelStack*>(current.host->stack)->layers; }

// `domain` is AF_INET or AF_INET6.
Socket* make_udp_socket(int domain);
Socket* make_tcp_socket(int domain);
Socket* make_ping_socket(int domain, int protocol);
Socket* make_raw_socket(int domain, int protocol);

Socket* make_packet_socket(int type, uint16_t protocol);
Socket* make_netlink_socket(int type, int protocol);

}  // namespace slowlight::runtime
