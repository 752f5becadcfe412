// Addresses as users write them: NAME:PORT, 10.0.0.1:PORT or [::1]:PORT.
#pragma once

#include <asio/ip/tcp.hpp>
#include <string>
#include <vector>

namespace slowlight::transport {

using Tcp = asio::ip::tcp;

struct NetAddress {
  std::string host;
  uint16_t port = 0;

  // Throws InputError.
  static NetAddress parse(const std::string& text);

  static bool has_port(const std::string& text);  // or is only a name, or an address of either family

  std::string text() const;
  bool is_wildcard() const { return host == "0.0.0.0" || host == "::"; }
  bool is_loopback() const;  // as written, with no lookup
};

// Every address of this machine: of both families, or of IPv4 where there is no IPv6.
inline constexpr const char* kEveryAddress = "::";

// An IPv4 address as such, though an IPv6 socket has reported it.
Tcp::endpoint unmapped(const Tcp::endpoint& endpoint);

// May block on a name server. IPv4 comes first. Throws Error if the name is unknown.
std::vector<Tcp::endpoint> resolve(const NetAddress& address);

// Of this machine, as far as others could use them: none of loopback, and none that is link-local.
std::vector<std::string> own_addresses();

// Whether a program of this machine listens at that port on all its addresses, and not on loopback alone.
bool is_served_widely(uint16_t port);

// Port 0 lets the kernel choose. Throws InputError.
Tcp::acceptor listen_at(asio::io_context& io, const NetAddress& address);

}  // namespace slowlight::transport
