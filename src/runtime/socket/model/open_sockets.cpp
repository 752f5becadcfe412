#include "runtime/socket/model/open_sockets.hpp"

#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "runtime/sched/host.hpp"
#include "runtime/socket/model/datagram_socket.hpp"
#include "runtime/socket/model/tcp_socket.hpp"

namespace slowlight::runtime {
namespace {

OpenSocket::Name name_of(const SocketAddress& address) {
  const auto ipv4 = address.as<sockaddr_in>();
  OpenSocket::Name name{{ipv4.sin_addr.s_addr}, ipv4.sin_port};
  if (address.family() == AF_INET6)
    std::ranges::copy(address.as<sockaddr_in6>().sin6_addr.s6_addr32, name.words);
  return name;
}

OpenSocket describe(Socket& socket) {
  SocketAddress local;
  SocketAddress peer;
  socket.local_name(local);
  const tcp::State state = socket.peer_name(peer) == 0 ? tcp::State::kEstablished : tcp::State::kClosed;
  struct stat status {};
  socket.stat(status);
  OpenSocket open{&socket, static_cast<uint32_t>(status.st_ino), name_of(local), name_of(peer),
                  static_cast<uint8_t>(state)};
  const StandIns stand_ins;
  OptionReply first_field{GuestPtr(&open.state), sizeof open.state};
  if (socket.protocol == IPPROTO_TCP) socket.get_option(IPPROTO_TCP, TCP_INFO, first_field);
  socket.ioctl(FIONREAD, reinterpret_cast<uintptr_t>(&open.unread_bytes));
  socket.ioctl(TIOCOUTQ, reinterpret_cast<uintptr_t>(&open.unacknowledged_bytes));
  if (socket.protocol == IPPROTO_UDP) {
    const DatagramEndpoint& endpoint = static_cast<DatagramSocket&>(socket).endpoint();
    open.unread_bytes = endpoint.queued_bytes();
    open.drops = endpoint.drops;
  } else if (const tcp::Listener& listener = static_cast<TcpSocket&>(socket).listener(); listener.receiving) {
    open.unread_bytes = listener.waiting_count();
    open.backlog = listener.backlog();
  }
  return open;
}

OpenSocket::Name name_of(Address address, int domain) {
  OpenSocket::Name name{{}, __builtin_bswap16(address.port)};
  if (is_ipv6(address.ip)) {
    std::memcpy(name.words, ipv6_address_of(address.ip).data(), sizeof name.words);
    return name;
  }
  name.words[domain == AF_INET ? 0 : 3] = __builtin_bswap32(address.ip);
  if (domain == AF_INET6) name.words[2] = __builtin_bswap32(0xffff);
  return name;
}

void add_those_without_socket(int domain, Vector<OpenSocket>& found) {
  stack().tcp().for_each_without_socket([&](const tcp::Entry& entry, const tcp::Connection* connection) {
    if ((is_ipv6(entry.local.ip) || entry.hold->ipv6) != (domain == AF_INET6)) return;
    OpenSocket open{nullptr, 0, name_of(entry.local, domain), name_of(entry.remote, domain), TCP_TIME_WAIT};
    if (connection) {
      open.state = static_cast<uint8_t>(connection->state());
      open.unread_bytes = connection->received().readable_bytes();
      open.unacknowledged_bytes = connection->board().end() - connection->board().acknowledged();
    }
    found.push_back(open);
  });
}

}  // namespace

void find_sockets(int domain, int protocol, Vector<Socket*>& found) {
  for (const Process& process : this_host().processes) {
    for (uint32_t fd = 0; fd < process.files->descriptors.capacity(); ++fd) {
      File* file = process.files->descriptors.find(fd);
      Socket* socket = file != nullptr ? Socket::of(file) : nullptr;
      if (socket != nullptr && socket->domain == domain && socket->protocol == protocol)
        found.push_back(socket);
    }
  }
}

void find_open_sockets(int domain, int protocol, Vector<OpenSocket>& found) {
  Vector<Socket*> sockets(arena());
  find_sockets(domain, protocol, sockets);
  for (Socket* socket : sockets) {
    if (socket->type == SOCK_RAW) continue;
    if (const OpenSocket open = describe(*socket); open.local.port != 0) found.push_back(open);
  }
  std::ranges::sort(found, {}, &OpenSocket::inode);
  const auto same = [](const OpenSocket& first, const OpenSocket& second) {
    return first.inode == second.inode;
  };
  found.resize(std::unique(found.begin(), found.end(), same) - found.begin());
  if (protocol == IPPROTO_TCP) add_those_without_socket(domain, found);
}

}  // namespace slowlight::runtime
