// A socket of any family. The calls in socket_calls.cpp and message_calls.cpp do all the copying of
// addresses, headers and options from and to the guest, and leave the meaning to these methods.
// Results are Linux's: a count, or a negated errno.
#pragma once

#include "runtime/fd/file.hpp"
#include "runtime/socket/message.hpp"
#include "runtime/time/clocks.hpp"

namespace slowlight::runtime {

inline constexpr uint32_t kBacklogMax = 65535;                // what Linux calls somaxconn
inline constexpr uint32_t kSocketBufferBytesMax = 256 << 20;  // what Linux calls rmem_max and wmem_max

// What SO_SNDBUF or SO_RCVBUF becomes when a program asks for this much: twice that, as in Linux. The FORCE
// options go beyond the limit.
uint32_t buffer_bytes_for(int name, int asked);

// Linux takes a timeout for none if it cannot count that many ticks, at 250 a second.
inline constexpr LongDuration kNoTimeout = std::chrono::seconds(INT64_MAX / 250 - 1);

// A real kernel needs about this long for a message, so recvmmsg finds a timeout with less left to have
// expired. Here no time passes inside the call, which would go on to wait for the next message, perhaps for
// ever.
inline constexpr Duration kMessageTime = 1us;

// What recvmmsg has stored there.
inline uint32_t length_of_message(GuestPtr<mmsghdr> header) {
  uint32_t bytes = 0;
  return read_guest(bytes, header.as<uint32_t>(offsetof(mmsghdr, msg_len))) ? bytes : 0;
}

class Socket : public File {
 public:
  // Null if `file` is no socket, or is one of Linux's.
  static Socket* of(File* file) {
    return file->kind == FileKind::kSocket || file->kind == FileKind::kUnixSocket ? static_cast<Socket*>(file)
                                                                                  : nullptr;
  }

  virtual long send(Outgoing& message) = 0;
  virtual long receive(Incoming& message) = 0;

  virtual long bind(const SocketAddress&) { return -EOPNOTSUPP; }
  virtual long connect(const SocketAddress&) { return -EOPNOTSUPP; }
  virtual long listen(int /*backlog*/) { return -EOPNOTSUPP; }
  virtual long shutdown(int /*how*/) { return -EOPNOTSUPP; }  // SHUT_RD, SHUT_WR or SHUT_RDWR

  // Blocks unless nonblocking(). On success the caller installs `accepted`, and asks it for the peer's name.
  virtual long accept(Socket*& /*accepted*/) { return -EOPNOTSUPP; }

  virtual long local_name(SocketAddress&) = 0;
  virtual long peer_name(SocketAddress&) { return -ENOTCONN; }
  virtual long accepted_name(SocketAddress& name) { return peer_name(name); }  // even if the peer has gone

  // An override handles its own options and passes the rest here. These know the timeouts, SO_TYPE,
  // SO_DOMAIN, SO_PROTOCOL, SO_ERROR and SO_ACCEPTCONN, and list any other as unsupported.
  virtual long set_option(int level, int name, OptionValue value);
  virtual long get_option(int level, int name, OptionReply& reply);

  // recvmmsg met this errno after some messages, and leaves it for the next call.
  virtual void defer_error(int) {}

  // A call began to take these bytes at that time, and its program sees them only now.
  virtual void note_slow_read(VirtualTime /*taken*/, uint64_t /*bytes*/) {}

  long read(Buffers& buffers) final;
  long write(Buffers& buffers) final;
  long write_before_more(Buffers& buffers) final;

  // Asks the host's stack. An override handles FIONREAD and the like, and passes the rest here.
  long ioctl(uint32_t request, uintptr_t argument) override;

  int call_flags(int given) const { return nonblocking() ? given | MSG_DONTWAIT : given; }

  // Whether receive(), with these flags, has neither waited nor changed anything.
  bool found_nothing(long result, int flags) const { return result == -EAGAIN && flags & MSG_DONTWAIT; }

  const uint8_t domain;
  const uint8_t type;  // without SOCK_NONBLOCK and SOCK_CLOEXEC
  const uint16_t protocol;

 protected:
  Socket(int domain, int type, int protocol)
      : File(domain == AF_UNIX ? FileKind::kUnixSocket : FileKind::kSocket, O_RDWR),
        domain(domain),
        type(type),
        protocol(protocol) {}

  // Lists the option as unsupported, and gives Linux's error.
  static long refuse_option(int level, int name);

  virtual int take_error() { return 0; }  // the pending errno, which this clears
  virtual bool listening() const { return false; }

  // For await(): when a call that starts now gives up, by SO_RCVTIMEO or SO_SNDTIMEO.
  VirtualTime receive_deadline() const;
  VirtualTime send_deadline() const;

  void inherit_timeouts(const Socket& listener) {
    receive_timeout_ = listener.receive_timeout_;
    send_timeout_ = listener.send_timeout_;
  }

 private:
  LongDuration receive_timeout_ = kNoTimeout;
  LongDuration send_timeout_ = kNoTimeout;
};

// The socket behind a descriptor, held for the length of a call.
class SocketRef {
 public:
  bool find(int fd);
  long pass_on() const;  // the call's result, if none was found
  Socket* operator->() const { return static_cast<Socket*>(file_.get()); }
  Socket& operator*() const { return *operator->(); }

 protected:
  FileRef file_;
};

// For a call that may give the socket a port. See mark_port().
class BindingSocketRef : public SocketRef {
 public:
  explicit BindingSocketRef(bool may_unbind = false) : may_unbind_(may_unbind) {}
  ~BindingSocketRef() {
    if (file_ && file_->port_owner != File::PortOwner::kUnnoted) [[unlikely]]
      note_port(*file_.get(), may_unbind_);
  }

 private:
  static void note_port(File& file, bool may_unbind);  // static, so that this stays in registers

  bool may_unbind_;
};

// Whether the calling process may open raw and packet sockets.
bool may_see_packets();

// Unix sockets are made elsewhere, since they belong with the file system. `type` has no flags.
// Each returns 0 and sets its results, or returns an error.
long make_unix_socket(int type, int protocol, Socket*& made);
long make_unix_socket_pair(int type, int protocol, Socket*& first, Socket*& second);

}  // namespace slowlight::runtime
