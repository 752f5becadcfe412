// A socket of the kernel's. Its calls go there with the guest's own pointers, since a module may give any
// argument a meaning of its own.
#include <linux/sockios.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include "runtime/fd/descriptors.hpp"
#include "runtime/player_marks.hpp"
#include "runtime/sched/host.hpp"
#include "runtime/sched/program_priority.hpp"
#include "runtime/socket/linux/linux_stack.hpp"
#include "runtime/socket/socket.hpp"

namespace slowlight::runtime {
namespace {

// These give one of the kernel's own descriptors.
bool is_peeling_off(int level, int name) {
  constexpr int kPeelOff = 102, kPeelOffWithFlags = 122;
  return level == IPPROTO_SCTP && (name == kPeelOff || name == kPeelOffWithFlags);
}

bool is_write(long number) {
  return number == __NR_writev || number == __NR_sendto || number == __NR_sendmsg || number == __NR_sendmmsg;
}

bool takes_data(long number, const CallWords& words) {
  if (number != __NR_recvfrom && number != __NR_recvmsg && number != __NR_recvmmsg)
    return number == __NR_readv;
  return (words[number == __NR_recvmsg ? 2 : 3] & (MSG_PEEK | MSG_ERRQUEUE)) == 0;
}

int tos_option(int level) { return level == SOL_IP ? IP_TOS : IPV6_TCLASS; }

class LinuxSocket final : public File {
 public:
  LinuxSocket(int fd, uint8_t program_tos, bool orders_writes, bool is_stream)
      : File(FileKind::kLinuxSocket, O_RDWR),
        descriptor_(arena().create<KernelDescriptor>(fd, this)),
        program_tos_(program_tos),
        orders_writes_(orders_writes),
        is_stream_(is_stream) {
    library().call(LIBRARY_WATCH, words_of(fd, descriptor_, &watched_));
  }

  ~LinuxSocket() override {
    if (descriptor_) library().close_in_background(*descriptor_);
  }

  long read(Buffers& buffers) override { return transfer(__NR_readv, buffers); }

  // Of no bytes, write() reaches the socket and writev() does not.
  long write(Buffers& buffers) override {
    const Registers& registers = this_thread().registers;
    if (registers.rax == __NR_write && registers.arguments[2] == 0)
      return forward(__NR_write, words_of(0, registers.arguments[1], 0));
    return transfer(__NR_writev, buffers);
  }

  long write_before_more(Buffers& buffers) override {
    const msghdr message{
        .msg_iov = reinterpret_cast<iovec*>(const_cast<GuestVector*>(buffers.vectors().data())),
        .msg_iovlen = buffers.vectors().size()};
    return forward(__NR_sendmsg, words_of(0, &message, MSG_MORE),
                   {region_of(std::span(&message, 1)), region_of(buffers.vectors())});
  }

  uint32_t poll() override {
    if (!descriptor_) return 0;
    return library().enter([&](library_kernel& kernel) { return kernel.poll(watched_.file); });
  }

  long ioctl(uint32_t request, uintptr_t argument) override {
    if (request != SIOCGSKNS) return forward(__NR_ioctl, words_of(0, request, argument));
    note_unsupported("ioctl SIOCGSKNS");
    return -EINVAL;
  }

  long backing(uint64_t, bool, Backing&) override {
    note_unsupported("mmap of a socket");
    return -ENODEV;
  }

  int kernel_descriptor() const override { return descriptor_ ? descriptor_->fd : -1; }

  void read_kernel_name(void* address, uint32_t bytes) override {
    if (descriptor_) library().call_for_free(__NR_getsockname, words_of(descriptor_->fd, address, &bytes));
  }

  void linger() override {
    KernelDescriptor* closing = std::exchange(descriptor_, nullptr);
    library().call(__NR_close, words_of(closing->fd));
    arena().destroy(closing);
  }

  void stat(struct stat& status) override {
    File::stat(status);
    status.st_ino = watched_.inode;  // by which `ss` finds a socket's process
  }

  long take_socket_call() override {
    const Registers& registers = this_thread().registers;
    CallWords words;
    for (size_t i = 0; i < words.size(); ++i) words[i] = registers.arguments[i];
    switch (registers.rax) {
      case __NR_accept:
        return accept(words, 0);
      case __NR_accept4:
        return accept(words, static_cast<int>(words[3]));
      case __NR_setsockopt:
        return set_option(words);
      case __NR_getsockopt:
        if (!is_peeling_off(static_cast<int>(words[1]), static_cast<int>(words[2]))) break;
        note_unsupported("sctp_peeloff");
        return -EOPNOTSUPP;
      case __NR_recvmmsg:
        expire_if_short(GuestPtr<timespec>(words[4]));
    }
    return forward(static_cast<long>(registers.rax), words);
  }

  // With the program's priority, for as long as that holds. At IPv6's level it is the traffic class.
  long write_tos(int level, int tos) {
    if (tos >= 0 && tos <= kEcnMask) tos |= program_tos_;
    return forward(__NR_setsockopt, words_of(0, level, tos_option(level), &tos, sizeof tos),
                   {region_of(std::span(&tos, 1))});
  }

 private:
  long set_tos(int level, int tos) {
    if (level == SOL_IPV6 && tos == -1) tos = 0;
    if (names_priority(tos, std::exchange(asked_tos_[level == SOL_IPV6], tos))) program_tos_ = 0;
    return write_tos(level, tos);
  }

  long forward(long number, CallWords words, OwnMemory own = {}) {
    words[0] = descriptor_->fd;
    const long result =
        library().call_for_guest(number, words, own, nonblocking(), program_tos_,
                                 orders_writes_ && is_write(number) ? &written_until_ : nullptr);
    if (result >= 0 && takes_data(number, words) && (is_stream_ || port_owner == PortOwner::kPlayer))
      mark_reads(number, words, result);
    return result;
  }

  void mark_reads(long number, const CallWords& words, long result) const {
    const auto mark = [&](uint64_t bytes) {
      is_stream_ ? mark_stream_read(noted_port, bytes) : mark_datagram_read(*this, bytes);
    };
    if (number != __NR_recvmmsg) return mark(result);
    for (long i = 0; i < result; ++i) mark(length_of_message(GuestPtr<mmsghdr>(words[1]) + i));
  }

  long transfer(long number, const Buffers& buffers) {
    return forward(number, words_of(0, buffers.vectors().data(), buffers.vectors().size()),
                   {region_of(buffers.vectors())});
  }

  long accept(const CallWords& words, int new_flags) {
    const long new_fd = descriptors().set_aside();
    if (new_fd < 0) return new_fd;
    const long fd = forward(__NR_accept4, words_of(0, words[1], words[2], 0));
    if (fd < 0) {
      descriptors().give_back(new_fd);
      return fd;
    }
    auto* accepted = new LinuxSocket(static_cast<int>(fd), program_tos_, orders_writes_, is_stream_);
    accepted->asked_tos_ = asked_tos_;
    accepted->port_owner = port_owner;
    accepted->noted_port = noted_port;
    if (program_tos_ != 0) {  // SCTP's does not inherit it
      accepted->write_tos(SOL_IP, asked_tos_[0]);
      if (link::port().config.has_ipv6) accepted->write_tos(SOL_IPV6, asked_tos_[1]);
    }
    accepted->flags |= new_flags & SOCK_NONBLOCK;
    return descriptors().install_aside(accepted, new_flags & SOCK_CLOEXEC, new_fd);
  }

  long set_option(const CallWords& words) {
    const auto level = static_cast<int>(words[1]), name = static_cast<int>(words[2]);
    if (level == SOL_SOCKET && name == SO_ZEROCOPY) {  // the kernel cannot pin a guest's pages
      note_unsupported("socket option SOL_SOCKET", name);
      return -EOPNOTSUPP;
    }
    int tos = 0;
    const auto bytes = static_cast<int>(words[4]);
    const bool may_be_tos =
        level == SOL_IP ? bytes > 0
                        : level == SOL_IPV6 && bytes >= int{sizeof tos} && link::port().config.has_ipv6;
    const bool is_tos =
        may_be_tos && name == tos_option(level) &&
        copy_from_guest(&tos, GuestPtr<const void>(words[3]), bytes >= int{sizeof tos} ? sizeof tos : 1);
    return is_tos ? set_tos(level, tos) : forward(__NR_setsockopt, words);
  }

  static void expire_if_short(GuestPtr<timespec> guest_timeout) {
    const auto [timeout, passed] = guest_writable(guest_timeout);
    if (passed && is_valid(*timeout) && to_duration(*timeout) <= kMessageTime) *timeout = {};
  }

  KernelDescriptor* descriptor_;  // null once the last close has begun
  library_watched watched_{};
  uint8_t program_tos_;
  std::array<uint8_t, 2> asked_tos_{};  // for IPv4 and IPv6
  bool orders_writes_;
  bool is_stream_;  // of TCP or SCTP
  VirtualTime written_until_;
};

}  // namespace

long LinuxStack::make_socket(int domain, int type, int protocol, File*& made) {
  const bool is_inet = domain == AF_INET || domain == AF_INET6;
  if ((domain == AF_PACKET || (is_inet && type >= SOCK_RAW && type != SOCK_SEQPACKET)) && !may_see_packets())
    return -EPERM;
  const long fd = library.call(__NR_socket, words_of(domain, type, protocol));
  if (fd < 0) return fd;
  const uint8_t tos = is_inet || domain == AF_PACKET ? program_priority() << 5 : 0;
  auto* socket = new LinuxSocket(
      static_cast<int>(fd), tos, type == SOCK_STREAM && this_host().is_counted,
      is_inet && (type == SOCK_STREAM || (type == SOCK_SEQPACKET && protocol == IPPROTO_SCTP)));
  if (is_inet && tos != 0) socket->write_tos(SOL_IP, 0);
  if (domain == AF_INET6 && tos != 0 && link::port().config.has_ipv6) socket->write_tos(SOL_IPV6, 0);
  made = socket;
  return 0;
}

long LinuxStack::ioctl(uint32_t request, uintptr_t argument) {
  if (_IOC_TYPE(request) != SOCK_IOC_TYPE) return -ENOTTY;
  File* socket = nullptr;
  if (const long error = make_socket(AF_INET, SOCK_DGRAM, 0, socket)) return error;
  return FileRef(socket)->ioctl(request, argument);
}

}  // namespace slowlight::runtime
