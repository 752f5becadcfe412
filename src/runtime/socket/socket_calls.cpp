// The calls that make, name, connect and configure sockets.
#include <netinet/in.h>

#include "runtime/bpf.hpp"
#include "runtime/fd/descriptors.hpp"
#include "runtime/kernel.hpp"
#include "runtime/link/link.hpp"
#include "runtime/network_stack.hpp"
#include "runtime/player_marks.hpp"
#include "runtime/sched/host.hpp"
#include "runtime/socket/socket.hpp"

namespace slowlight::runtime {

namespace {

constexpr int kTypeFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

long make_socket(int domain, int type, int protocol, File*& made) {
  if (domain == AF_XDP) return make_xdp_socket(type, protocol, made);
  if (domain != AF_UNIX) return current.host->stack->make_socket(domain, type, protocol, made);
  Socket* socket = nullptr;
  const long error = make_unix_socket(type, protocol, socket);
  made = socket;
  return error;
}

bool is_valid_type(int type) { return static_cast<uint32_t>(type & ~kTypeFlags) <= SOCK_PACKET; }

// Of an Internet socket whose arrivals count as they come, or else 0.
int opaque_protocol(int domain, int type, int protocol) {
  if ((domain != AF_INET && domain != AF_INET6) || contract::is_icmp(protocol)) return 0;
  if (protocol == 0) return type == SOCK_DGRAM ? IPPROTO_UDP : 0;
  const bool is_stream = protocol == IPPROTO_TCP || protocol == IPPROTO_MPTCP || protocol == IPPROTO_SCTP;
  if (type == SOCK_RAW || protocol == IPPROTO_UDP || protocol == IPPROTO_UDPLITE) return protocol;
  return is_stream ? 0 : nic::DatagramOwners::kAnyProtocol;
}

// Whether the stack counts all that such a socket repeats, or nothing of it is a transport's.
bool needs_no_report(int domain, int type, int protocol) {
  if (domain != AF_INET && domain != AF_INET6) return domain == AF_UNIX || domain == AF_NETLINK;
  return contract::is_icmp(protocol) ||
         (type == SOCK_STREAM && (protocol == 0 || protocol == IPPROTO_TCP || protocol == IPPROTO_MPTCP));
}

long sys_socket(int domain, int type, int protocol) {
  if (!is_valid_type(type)) return -EINVAL;
  File* made = nullptr;
  if (const long error = make_socket(domain, type & ~kTypeFlags, protocol, made)) return error;
  made->flags |= type & SOCK_NONBLOCK;
  if (!needs_no_report(domain, type & ~kTypeFlags, protocol)) mark_uncounted_sender();
  const int opaque = opaque_protocol(domain, type & ~kTypeFlags, protocol);
  if (opaque != 0 && mark_datagram_user(opaque, made->kind == FileKind::kLinuxSocket) &&
      opaque == IPPROTO_UDP && (type & ~kTypeFlags) != SOCK_RAW) {
    const bool plays = link::port().config.programs[this_process().program].plays_flows;
    made->port_owner = plays ? File::PortOwner::kPlayer : File::PortOwner::kOther;
  }
  const bool is_stream =
      opaque == 0 && (domain == AF_INET || domain == AF_INET6) && !contract::is_icmp(protocol);
  if (is_stream && mark_stream_user()) made->port_owner = File::PortOwner::kStream;
  return descriptors().install(made, type & SOCK_CLOEXEC);
}

long sys_socketpair(int domain, int type, int protocol, GuestPtr<int> guest_fds) {
  if (!is_valid_type(type)) return -EINVAL;
  Socket* first = nullptr;
  Socket* second = nullptr;
  if (domain != AF_UNIX) {
    File* made = nullptr;
    if (const long error = make_socket(domain, type & ~kTypeFlags, protocol, made)) return error;
    const FileRef unwanted(made);
    return -EOPNOTSUPP;
  }
  if (const long error = make_unix_socket_pair(type & ~kTypeFlags, protocol, first, second)) return error;
  for (Socket* socket : {first, second}) socket->flags |= type & SOCK_NONBLOCK;
  return descriptors().install_pair(first, second, type & SOCK_CLOEXEC, guest_fds);
}

template <long (Socket::*kMethod)(const SocketAddress&)>
long sys_with_address(int fd, GuestPtr<const void> guest_address, int bytes) {
  BindingSocketRef socket(/*may_unbind=*/true);
  SocketAddress address;
  if (!socket.find(fd)) return socket.pass_on();
  if (const long error = address.read_from(guest_address, bytes)) return error;
  return (*socket.*kMethod)(address);
}

constexpr auto sys_bind = sys_with_address<&Socket::bind>;
constexpr auto sys_connect = sys_with_address<&Socket::connect>;

template <long (Socket::*kMethod)(SocketAddress&)>
long sys_name(int fd, GuestPtr<void> guest_address, GuestPtr<socklen_t> guest_bytes) {
  SocketRef socket;
  SocketAddress address;
  if (!socket.find(fd)) return socket.pass_on();
  if (const long error = (*socket.*kMethod)(address)) return error;
  return address.write_to(guest_address, guest_bytes);
}

long sys_listen(int fd, int backlog) {
  BindingSocketRef socket;
  if (!socket.find(fd)) return socket.pass_on();
  return socket->listen(std::min<uint32_t>(backlog, kBacklogMax));
}

long accept_as(uint32_t new_fd, Socket& listener, GuestPtr<void> guest_address,
               GuestPtr<socklen_t> guest_bytes, int flags) {
  Socket* accepted = nullptr;
  if (const long error = listener.accept(accepted)) return error;
  const FileRef hold(accepted);
  if (guest_address) {
    SocketAddress address;
    if (accepted->accepted_name(address) != 0) return -ECONNABORTED;
    if (const long error = address.write_to(guest_address, guest_bytes)) return error;
  }
  accepted->flags |= flags & SOCK_NONBLOCK;
  return descriptors().install_aside(accepted, flags & SOCK_CLOEXEC, new_fd);
}

// The number comes first, so that a server which has none left leaves its clients waiting.
long sys_accept4(int fd, GuestPtr<void> guest_address, GuestPtr<socklen_t> guest_bytes, int flags) {
  SocketRef socket;
  if (flags & ~kTypeFlags) return -EINVAL;
  if (!socket.find(fd)) return socket.pass_on();
  const long new_fd = descriptors().set_aside();
  if (new_fd < 0) return new_fd;
  const long result = accept_as(new_fd, *socket, guest_address, guest_bytes, flags);
  if (result < 0) descriptors().give_back(new_fd);
  return result;
}

long sys_accept(int fd, GuestPtr<void> guest_address, GuestPtr<socklen_t> guest_bytes) {
  return sys_accept4(fd, guest_address, guest_bytes, 0);
}

long sys_shutdown(int fd, int how) {
  SocketRef socket;
  if (!socket.find(fd)) return socket.pass_on();
  return how < SHUT_RD || how > SHUT_RDWR ? -EINVAL : socket->shutdown(how);
}

long sys_setsockopt(int fd, int level, int name, GuestPtr<const char> guest_value, int bytes) {
  SocketRef socket;
  if (!socket.find(fd)) return socket.pass_on();
  if (bytes < 0) return -EINVAL;
  const auto value = guest_readable(guest_value, bytes);
  if (!value) return -EFAULT;
  return socket->set_option(level, name, {{value.data, static_cast<size_t>(bytes)}});
}

long sys_getsockopt(int fd, int level, int name, GuestPtr<void> guest_value,
                    GuestPtr<socklen_t> guest_bytes) {
  SocketRef socket;
  int room = 0;
  if (!socket.find(fd)) return socket.pass_on();
  if (!read_guest(room, guest_bytes.as<int>())) return -EFAULT;
  if (room < 0) return -EINVAL;
  OptionReply reply{guest_value, static_cast<uint32_t>(room)};
  if (const long error = socket->get_option(level, name, reply)) return error;
  return write_guest(guest_bytes, reply.bytes) ? 0 : -EFAULT;
}

}  // namespace

SYSCALL(socket, sys_socket);
SYSCALL(socketpair, sys_socketpair);
SYSCALL(bind, sys_bind);
SYSCALL(connect, sys_connect);
SYSCALL(getsockname, sys_name<&Socket::local_name>);
SYSCALL(getpeername, sys_name<&Socket::peer_name>);
SYSCALL(listen, sys_listen);
SYSCALL(accept, sys_accept);
SYSCALL(accept4, sys_accept4);
SYSCALL(shutdown, sys_shutdown);
SYSCALL(setsockopt, sys_setsockopt);
SYSCALL(getsockopt, sys_getsockopt);

}  // namespace slowlight::runtime
