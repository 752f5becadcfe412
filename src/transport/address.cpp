#include "transport/address.hpp"

#include <fcntl.h>
#include <ifaddrs.h>
#include <nss.h>

#include <algorithm>
#include <asio/io_context.hpp>
#include <asio/ip/v6_only.hpp>
#include <charconv>
#include <cstring>
#include <mutex>

#include "base/error.hpp"

namespace slowlight::transport {

NetAddress NetAddress::parse(const std::string& text) {
  const size_t colon = text.rfind(':');
  NetAddress address{.host = text.substr(0, colon)};
  const char* end = text.data() + text.size();
  const auto port = std::from_chars(colon == std::string::npos ? end : &text[colon + 1], end, address.port);
  if (port.ec != std::errc{} || port.ptr != end || address.host.empty()) {
    throw InputError("'{}' is not an address. Write ADDR:PORT, such as 0.0.0.0:7000 or head:7000.", text);
  }
  if (address.host.starts_with('[') && address.host.ends_with(']')) {
    address.host = address.host.substr(1, address.host.size() - 2);
  }
  return address;
}

bool NetAddress::has_port(const std::string& text) {
  return std::ranges::count(text, ':') == 1 || text.starts_with('[');
}

std::string NetAddress::text() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

bool NetAddress::is_loopback() const {
  asio::error_code error;
  return host.starts_with("localhost") || host.ends_with("localhost") ||
         unmapped({asio::ip::make_address(host, error), 0}).address().is_loopback();
}

Tcp::endpoint unmapped(const Tcp::endpoint& endpoint) {
  const asio::ip::address address = endpoint.address();
  if (!address.is_v6() || !address.to_v6().is_v4_mapped()) return endpoint;
  return {asio::ip::make_address_v4(asio::ip::v4_mapped, address.to_v6()), endpoint.port()};
}

std::vector<Tcp::endpoint> resolve(const NetAddress& address) {
  asio::error_code error;
  if (const auto numeric = asio::ip::make_address(address.host, error); !error)
    return {{numeric, address.port}};

  // A static program must not load the machine's name-service libraries.
  static std::once_flag configured;
  std::call_once(configured, [] { __nss_configure_lookup("hosts", "files dns"); });
  asio::io_context io;
  const auto found = Tcp::resolver(io).resolve(address.host, std::to_string(address.port),
                                               Tcp::resolver::numeric_service, error);
  if (error) throw Error("cannot find the machine '{}': {}", address.host, error.message());
  std::vector<Tcp::endpoint> endpoints(found.begin(), found.end());
  std::stable_partition(endpoints.begin(), endpoints.end(),
                        [](const Tcp::endpoint& each) { return each.address().is_v4(); });
  return endpoints;
}

std::vector<std::string> own_addresses() {
  std::vector<std::string> found;
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) < 0) return found;
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  for (const ifaddrs* each = first; each; each = each->ifa_next) {
    const int family = each->ifa_addr ? each->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && family != AF_INET6) continue;
    Tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), each->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    const asio::ip::address address = endpoint.address();
    if (!address.is_loopback() && !(address.is_v6() && address.to_v6().is_link_local()))
      found.push_back(address.to_string());
  }
  return found;
}

// Only such a listener keeps others from an address of loopback that nobody uses.
bool is_served_widely(uint16_t port) {
  asio::io_context io;
  Tcp::acceptor probe(io, Tcp::v4());
  probe.set_option(Tcp::acceptor::reuse_address(true));
  asio::error_code error;
  probe.bind({asio::ip::make_address("127.255.255.254"), port}, error);
  return error == asio::error::address_in_use;
}

Tcp::acceptor listen_at(asio::io_context& io, const NetAddress& address) {
  try {
    Tcp::endpoint endpoint = resolve(address).front();
    // Debian gives a machine's own name the address 127.0.1.1, and others reach it by that name all the same.
    if (endpoint.address().is_loopback() && !address.is_loopback())
      endpoint.address(asio::ip::address_v6::any());
    Tcp::acceptor acceptor(io);
    asio::error_code error;
    if (endpoint.address() == asio::ip::address_v6::any()) {
      acceptor.open(Tcp::v6(), error);
      error ? endpoint.address(asio::ip::address_v4::any()) : acceptor.set_option(asio::ip::v6_only(false));
    }
    if (!acceptor.is_open()) acceptor.open(endpoint.protocol());
    acceptor.set_option(Tcp::acceptor::reuse_address(true));
    acceptor.bind(endpoint);
    acceptor.listen();
    fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    return acceptor;
  } catch (const std::exception& error) {
    throw InputError("cannot listen at {} ({}). Choose an address of this machine, and a free port.",
                     address.text(), error.what());
  }
}

}  // namespace slowlight::transport
