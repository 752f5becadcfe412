#include "transport/datagram_socket.hpp"

#include <sys/socket.h>

#include <array>

#include "base/error.hpp"

namespace slowlight::transport {
namespace {

constexpr size_t kBatchMax = 16;
constexpr size_t kDatagramBytesMax = 64 << 10;
constexpr int kBufferBytes = 4 << 20;  // as far as the machine allows

}  // namespace

DatagramSocket::DatagramSocket(Fd socket)
    : socket_(std::move(socket)), input_(new char[kBatchMax * kDatagramBytesMax]) {
  for (const int option : {SO_RCVBUF, SO_SNDBUF})
    setsockopt(fd(), SOL_SOCKET, option, &kBufferBytes, sizeof kBufferBytes);
}

std::shared_ptr<DatagramSocket> DatagramSocket::open(const Address& address) {
  Fd fd(socket(address.protocol().family(), SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const int no = 0;
  if (address.address().is_v6()) setsockopt(fd.get(), IPPROTO_IPV6, IPV6_V6ONLY, &no, sizeof no);
  if (bind(fd.get(), address.data(), address.size()) != 0) return nullptr;
  return std::shared_ptr<DatagramSocket>(new DatagramSocket(std::move(fd)));
}

DatagramSocket::Address DatagramSocket::address() const {
  Address address;
  auto size = static_cast<socklen_t>(address.capacity());
  or_throw(getsockname(fd(), address.data(), &size), "read an address");
  return address;
}

// The kernel counts its own overhead too, which is about as much again.
size_t DatagramSocket::room_bytes() const {
  int bytes = 0;
  socklen_t size = sizeof bytes;
  getsockopt(fd(), SOL_SOCKET, SO_RCVBUF, &bytes, &size);
  return bytes / 2;
}

void DatagramSocket::send(const Address& to, std::span<const Bytes> datagrams) {
  std::array<iovec, kBatchMax> parts;
  std::array<mmsghdr, kBatchMax> messages;
  for (size_t count = 0; !datagrams.empty(); datagrams = datagrams.subspan(count)) {
    count = std::min(datagrams.size(), kBatchMax);
    for (size_t i = 0; i < count; ++i) {
      parts[i] = {const_cast<char*>(datagrams[i].data()), datagrams[i].size()};
      messages[i] = {{.msg_name = const_cast<sockaddr*>(to.data()),
                      .msg_namelen = static_cast<socklen_t>(to.size()),
                      .msg_iov = &parts[i],
                      .msg_iovlen = 1}};
    }
    sendmmsg(fd(), messages.data(), count, 0);
  }
}

void DatagramSocket::receive(const std::function<void(std::span<char>, const Address&)>& take) {
  const std::lock_guard lock(receiving_);
  std::array<iovec, kBatchMax> parts;
  std::array<Address, kBatchMax> senders;
  std::array<mmsghdr, kBatchMax> messages;
  for (int count = kBatchMax; count == kBatchMax;) {
    for (size_t i = 0; i < kBatchMax; ++i) {
      parts[i] = {&input_[i * kDatagramBytesMax], kDatagramBytesMax};
      messages[i] = {{.msg_name = senders[i].data(),
                      .msg_namelen = static_cast<socklen_t>(senders[i].capacity()),
                      .msg_iov = &parts[i],
                      .msg_iovlen = 1}};
    }
    count = recvmmsg(fd(), messages.data(), kBatchMax, 0, nullptr);
    for (int i = 0; i < count; ++i)
      take({static_cast<char*>(parts[i].iov_base), messages[i].msg_len}, senders[i]);
  }
}

}  // namespace slowlight::transport
