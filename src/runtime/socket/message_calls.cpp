// The calls that send and receive on sockets.
#include "base/prefetch.hpp"
#include "runtime/fd/timeout.hpp"
#include "runtime/sched/polling.hpp"
#include "runtime/socket/socket.hpp"

namespace slowlight::runtime {
namespace {

constexpr uint32_t kPrefetchedMessages = 16;

[[gnu::hot, gnu::flatten]] long sys_sendto(int fd, GuestPtr<void> data, size_t bytes, int flags,
                                           GuestPtr<const void> guest_to, int to_bytes) {
  BindingSocketRef socket;
  if (!socket.find(fd)) return socket.pass_on();
  const GuestVector vector{data, std::min(bytes, kTransferBytesMax)};
  Buffers buffers({&vector, 1});
  Outgoing message{buffers, socket->call_flags(flags)};
  SocketAddress to;
  if (guest_to) {
    if (const long error = to.read_from(guest_to, to_bytes)) return error;
    message.to = &to;
  }
  return socket->send(message);
}

[[gnu::hot, gnu::flatten]] long sys_recvfrom(int fd, GuestPtr<void> data, size_t bytes, int flags,
                                             GuestPtr<void> guest_from,
                                             GuestPtr<socklen_t> guest_from_bytes) {
  SocketRef socket;
  if (!socket.find(fd)) return socket.pass_on();
  const GuestVector vector{data, std::min(bytes, kTransferBytesMax)};
  Buffers buffers({&vector, 1});
  SocketAddress from;
  Incoming message{buffers, socket->call_flags(flags), guest_from ? &from : nullptr};
  const long result = socket->receive(message);
  if (socket->found_nothing(result, message.flags)) return note_repeatable(result, 4);
  if (result < 0 || !guest_from) return result;
  const long error = from.write_to(guest_from, guest_from_bytes);
  return error != 0 ? error : result;
}

[[gnu::hot]] long read_header(msghdr& header, Vectors& vectors, GuestPtr<const msghdr> guest_header) {
  if (!read_guest(header, guest_header)) return -EFAULT;
  if (!header.msg_name) header.msg_namelen = 0;
  if (static_cast<int>(header.msg_namelen) < 0) return -EINVAL;
  if (header.msg_iovlen > UIO_MAXIOV) return -EMSGSIZE;
  return vectors.read_from(GuestPtr(header.msg_iov).as<GuestVector>(), header.msg_iovlen);
}

[[gnu::hot]] long send_message(Socket& socket, GuestPtr<const msghdr> guest_header, int flags, bool& whole,
                               bool follows_at_once = false) {
  constexpr size_t kControlBytesMax = 128 << 10;
  msghdr header;
  Vectors vectors;
  if (const long error = read_header(header, vectors, guest_header)) return error;
  Buffers buffers = vectors.buffers();
  Outgoing message{.data = buffers, .flags = flags, .follows_at_once = follows_at_once};
  SocketAddress to;
  if (header.msg_namelen != 0) {
    if (const long error =
            to.read_from(GuestPtr(header.msg_name), std::min<size_t>(header.msg_namelen, sizeof to.storage)))
      return error;
    message.to = &to;
  }
  if (header.msg_controllen != 0) {
    if (header.msg_controllen > kControlBytesMax) return -ENOBUFS;
    const auto control = guest_readable(GuestPtr(header.msg_control), header.msg_controllen);
    if (!control) return -EFAULT;
    message.control = {control.data, header.msg_controllen};
  }
  const long result = socket.send(message);
  whole = buffers.left() == 0;
  return result;
}

// If `header_bytes` are those of an mmsghdr, its length is set too.
[[gnu::hot]] long receive_message(Socket& socket, GuestPtr<msghdr> guest_header, size_t header_bytes,
                                  int flags) {
  msghdr header;
  Vectors vectors;
  if (const long error = read_header(header, vectors, guest_header)) return error;
  Buffers buffers = vectors.buffers();
  SocketAddress from;
  Incoming message{buffers,
                   flags,
                   header.msg_name ? &from : nullptr,
                   {GuestPtr(header.msg_control), header.msg_controllen}};
  const long result = socket.receive(message);
  if (result < 0) return result;
  Footprint& footprint = current.host->port->footprint;
  footprint.set(Footprint::kHeaders, guest_header.address(), 3 * sizeof(mmsghdr));
  footprint.set(Footprint::kVectors, header.msg_iov, 12 * sizeof(iovec));
  const auto [answer, passed] = guest_writable(guest_header.as<mmsghdr>(), header_bytes);
  if (!passed) return -EFAULT;
  if (header.msg_name) {
    if (const long error = from.write_to(GuestPtr(header.msg_name), header.msg_namelen)) return error;
    answer->msg_hdr.msg_namelen = from.bytes;
  }
  answer->msg_hdr.msg_controllen = message.control.used();
  answer->msg_hdr.msg_flags =
      message.result_flags | (message.control.truncated ? MSG_CTRUNC : 0) | (flags & MSG_CMSG_CLOEXEC);
  if (header_bytes == sizeof(mmsghdr)) answer->msg_len = result;
  return result;
}

[[gnu::hot, gnu::flatten]] long sys_sendmsg(int fd, GuestPtr<const msghdr> guest_header, int flags) {
  BindingSocketRef socket;
  bool whole = false;
  if (!socket.find(fd)) return socket.pass_on();
  return send_message(*socket, guest_header, socket->call_flags(flags), whole);
}

[[gnu::hot, gnu::flatten]] long sys_recvmsg(int fd, GuestPtr<msghdr> guest_header, int flags) {
  SocketRef socket;
  if (!socket.find(fd)) return socket.pass_on();
  flags = socket->call_flags(flags);
  const long result = receive_message(*socket, guest_header, sizeof(msghdr), flags);
  return socket->found_nothing(result, flags) ? note_repeatable(result, 3, guest_header) : result;
}

// By bytes. The check has just written the first, and a wider load would wait for every store before that.
bool holds_already(const uint32_t* checked, uint32_t value) {
  const auto* bytes = reinterpret_cast<const volatile uint8_t*>(checked);
  return (bytes[0] | bytes[1] << 8 | bytes[2] << 16 | uint32_t{bytes[3]} << 24) == value;
}

[[gnu::hot, gnu::flatten]] long sys_sendmmsg(int fd, GuestPtr<mmsghdr> guest_headers, uint32_t count,
                                             int flags) {
  BindingSocketRef socket;
  if (!socket.find(fd)) return socket.pass_on();
  count = std::min<uint32_t>(count, UIO_MAXIOV);
  flags = socket->call_flags(flags);
  for (uint32_t i = 0; i < std::min(count, kPrefetchedMessages); ++i)
    prefetch_line_to_write(reinterpret_cast<void*>((guest_headers + i).address()));
  long sent = 0;
  for (bool whole = true, is_unchanged = false; sent < count && whole; ++sent) {
    const GuestPtr<mmsghdr> header = guest_headers + sent;
    const long result = send_message(*socket, header.as<msghdr>(), flags, whole, is_unchanged);
    if (result < 0) return sent != 0 ? sent : result;
    const auto length = guest_writable(header.as<uint32_t>(offsetof(mmsghdr, msg_len)));
    if (!length) return sent != 0 ? sent : -EFAULT;
    is_unchanged = holds_already(length.data, result);  // it could lie within a payload
    *length.data = result;
  }
  return sent;
}

[[gnu::cold, gnu::noinline]] void note_slow_batch(Socket& socket, GuestPtr<mmsghdr> guest_headers, long count,
                                                  int flags, VirtualTime first_taken) {
  if (flags & MSG_PEEK) return;
  uint64_t bytes = 0;
  for (long i = 0; i < count; ++i) bytes += length_of_message(guest_headers + i);
  socket.note_slow_read(first_taken, bytes);
}

// As in Linux, the timeout is looked at only after each message.
[[gnu::hot, gnu::flatten]] long sys_recvmmsg(int fd, GuestPtr<mmsghdr> guest_headers, uint32_t count,
                                             int flags, GuestPtr<timespec> guest_timeout) {
  VirtualTime deadline;
  if (const long error = read_deadline(guest_timeout, deadline)) return error;
  SocketRef socket;
  if (!socket.find(fd)) return socket.pass_on();
  flags = socket->call_flags(flags);
  long received = 0;
  VirtualTime first_taken = kNever;
  while (received < count) {
    const auto header = (guest_headers + received).as<msghdr>();
    const long result = receive_message(*socket, header, sizeof(mmsghdr), flags & ~MSG_WAITFORONE);
    if (result < 0 && received == 0)
      return socket->found_nothing(result, flags) ? note_repeatable(result, 5, header, guest_timeout)
                                                  : result;
    if (result < 0) {
      if (result != -EAGAIN && result != -EINTR && result != kRestartable && result != kNeverRestart)
        socket->defer_error(-result);
      break;
    }
    ++received;
    first_taken = std::min(first_taken, now());
    if (flags & MSG_WAITFORONE) flags |= MSG_DONTWAIT;
    if (deadline - now() <= kMessageTime) {
      deadline = now();
      break;
    }
  }
  if (first_taken < now()) note_slow_batch(*socket, guest_headers, received, flags, first_taken);
  if (guest_timeout && received != 0 && !write_time_left(guest_timeout, deadline)) return -EFAULT;
  return received;
}

}  // namespace

SYSCALL(sendto, sys_sendto);
SYSCALL(recvfrom, sys_recvfrom);
SYSCALL(sendmsg, sys_sendmsg);
SYSCALL(recvmsg, sys_recvmsg);
SYSCALL(sendmmsg, sys_sendmmsg);
SYSCALL(recvmmsg, sys_recvmmsg);

}  // namespace slowlight::runtime
