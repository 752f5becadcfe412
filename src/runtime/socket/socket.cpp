#include "runtime/socket/socket.hpp"

#include <netinet/in.h>
#include <sys/time.h>

#include "runtime/fd/descriptors.hpp"
#include "runtime/kernel.hpp"
#include "runtime/network_stack.hpp"
#include "runtime/player_marks.hpp"
#include "runtime/sched/host.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kSendBytesMin = 4608;
constexpr uint32_t kReceiveBytesMin = 2304;
long read_timeout(OptionValue value, LongDuration& timeout) {
  timeval given;
  if (!value.read(given)) return -EINVAL;
  if (given.tv_usec < 0 || given.tv_usec >= 1'000'000) return -EDOM;
  const LongDuration wanted = to_long_duration(given);
  timeout = wanted == 0s ? kNoTimeout : std::clamp<LongDuration>(wanted, 0s, kNoTimeout);
  return 0;
}

[[gnu::noinline]] VirtualTime timed_deadline(LongDuration timeout) {
  return std::max(now(), bounded_time(own_time() + timeout));
}

VirtualTime deadline_by(LongDuration timeout) {
  return timeout == kNoTimeout ? kNever : timed_deadline(timeout);
}

timeval shown(LongDuration timeout) {
  return timeout == kNoTimeout ? timeval{} : to_timeval(long_timespec(timeout));
}

std::string_view option_prefix(int level) {
  switch (level) {
    case SOL_SOCKET:
      return "socket option SOL_SOCKET";
    case SOL_IP:
      return "socket option IPPROTO_IP";
    case SOL_IPV6:
      return "socket option IPPROTO_IPV6";
    case IPPROTO_TCP:
      return "socket option IPPROTO_TCP";
    case IPPROTO_UDP:
      return "socket option IPPROTO_UDP";
    case SOL_PACKET:
      return "socket option SOL_PACKET";
    case SOL_NETLINK:
      return "socket option SOL_NETLINK";
    default:
      return {};
  }
}

}  // namespace

uint32_t buffer_bytes_for(int name, int asked) {
  const bool send = name == SO_SNDBUF || name == SO_SNDBUFFORCE;
  const uint32_t granted = name == SO_SNDBUFFORCE || name == SO_RCVBUFFORCE
                               ? std::clamp(asked, 0, INT32_MAX / 2)
                               : std::min<uint32_t>(asked, kSocketBufferBytesMax);
  return std::max(2 * granted, send ? kSendBytesMin : kReceiveBytesMin);
}

long Socket::refuse_option(int level, int name) {
  const std::string_view prefix = option_prefix(level);
  prefix.empty() ? note_unsupported("socket option level", level) : note_unsupported(prefix, name);
  return -ENOPROTOOPT;
}

long Socket::set_option(int level, int name, OptionValue value) {
  if (level == SOL_SOCKET && name == SO_RCVTIMEO) return read_timeout(value, receive_timeout_);
  if (level == SOL_SOCKET && name == SO_SNDTIMEO) return read_timeout(value, send_timeout_);
  if (level == SOL_SOCKET && name == SO_DETACH_FILTER) return -ENOENT;  // none can be attached
  return refuse_option(level, name);
}

long Socket::get_option(int level, int name, OptionReply& reply) {
  switch (level == SOL_SOCKET ? name : 0) {
    case SO_RCVTIMEO:
      return reply.put(shown(receive_timeout_));
    case SO_SNDTIMEO:
      return reply.put(shown(send_timeout_));
    case SO_TYPE:
      return reply.put<int>(type);
    case SO_DOMAIN:
      return reply.put<int>(domain);
    case SO_PROTOCOL:
      return reply.put<int>(protocol);
    case SO_ERROR:
      return reply.put<int>(take_error());
    case SO_SNDLOWAT:
      return reply.put<int>(1);
    case SO_ACCEPTCONN:
      return reply.put<int>(listening());
    default:
      return refuse_option(level, name);
  }
}

long Socket::read(Buffers& buffers) {
  if (buffers.left() == 0) return 0;
  Incoming message{buffers, call_flags(0)};
  return receive(message);
}

long Socket::write(Buffers& buffers) {
  Outgoing message{buffers, call_flags(0)};
  return send(message);
}

long Socket::write_before_more(Buffers& buffers) {
  Outgoing message{buffers, call_flags(MSG_MORE)};
  return send(message);
}

long Socket::ioctl(uint32_t request, uintptr_t argument) {
  return current.host->stack->ioctl(request, argument);
}

[[gnu::hot]] VirtualTime Socket::receive_deadline() const { return deadline_by(receive_timeout_); }
VirtualTime Socket::send_deadline() const { return deadline_by(send_timeout_); }

[[gnu::hot]] bool SocketRef::find(int fd) {
  file_ = file_at(fd);
  current.host->port->footprint.set(Footprint::kSocket, file_.get(), 768);
  return file_ && Socket::of(file_.get());
}

long SocketRef::pass_on() const { return file_ ? file_->take_socket_call() : -EBADF; }

// The port lies at the same place in both families' addresses.
[[gnu::cold, gnu::noinline]] void BindingSocketRef::note_port(File& file, bool may_unbind) {
  if (file.noted_port != 0 && !may_unbind) return;
  SocketAddress name;
  name.set(sockaddr_in6{});
  if (Socket* socket = Socket::of(&file)) {
    socket->local_name(name);
  } else {
    file.read_kernel_name(&name.storage, name.bytes);
  }
  mark_port(file, __builtin_bswap16(name.as<sockaddr_in>().sin_port));
}

bool may_see_packets() { return this_process().credentials.capabilities[0].effective >> CAP_NET_RAW & 1; }

}  // namespace slowlight::runtime
