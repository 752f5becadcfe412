#include "common/ports.hpp"

#include <poll.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

namespace guest {
namespace {

// Hosts beyond these share a count of flows, which only makes each skip some ports.
constexpr uint32_t kCountsMax = 1024;

int open_socket() { return must(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"); }

void send_all(int fd, std::span<mmsghdr> messages) {
  while (!messages.empty()) {
    const int count = sendmmsg(fd, messages.data(), messages.size(), 0);
    if (count < 0 && errno != ENOBUFS && errno != EINTR) die("cannot send: %s", strerror(errno));
    messages = messages.subspan(std::max(count, 1));
  }
}

size_t receive_waiting(int fd, std::span<mmsghdr> messages) {
  const int count = recvmmsg(fd, messages.data(), messages.size(), MSG_DONTWAIT, nullptr);
  if (count < 0 && errno != EAGAIN && errno != EINTR) die("cannot receive: %s", strerror(errno));
  return std::max(count, 0);
}

}  // namespace

// Ports choose no path on loopback, or where packets are sprayed.
Ports::Ports(const Settings& settings, const sockaddr_in& own)
    : has_one_(settings.spraying == Extent::kAll || ntohl(own.sin_addr.s_addr) >> 24 == IN_LOOPBACKNET),
      nic_address_(settings.nic_address),
      sockets_{open_socket()} {
  if (bind(sockets_[kListening], reinterpret_cast<const sockaddr*>(&own), sizeof own) != 0)
    die("cannot bind UDP port %u: %s", ntohs(own.sin_port), strerror(errno));
}

Ports::Number Ports::take_for_flow_to(uint32_t host) {
  if (has_one_) return kListening;
  next_.resize(kCountsMax);
  const Number port = next_[host % kCountsMax]++;
  if (port == sockets_.size()) open_another();
  return port;
}

// Its first send binds it, unless it needs a NIC of its own.
void Ports::open_another() {
  if (epoll_ < 0) {
    epoll_ = must(epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
    watch(kListening);
  }
  sockets_.push_back(open_socket());
  const sockaddr_in own{.sin_family = AF_INET, .sin_addr = {nic_address_}};
  if (nic_address_ != 0)
    must(bind(sockets_.back(), reinterpret_cast<const sockaddr*>(&own), sizeof own), "bind");
  watch(sockets_.size() - 1);
}

void Ports::watch(Number port) const {
  epoll_event event{EPOLLIN, {.u32 = port}};
  must(epoll_ctl(epoll_, EPOLL_CTL_ADD, sockets_[port], &event), "epoll_ctl");
}

void Ports::send(std::span<mmsghdr> messages, std::span<const Number> ports) const {
  if (epoll_ < 0) return send_all(sockets_[kListening], messages);
  std::array<bool, kBatchMax> is_sent{};
  for (size_t first = 0; first < messages.size(); ++first) {
    if (is_sent[first]) continue;
    std::array<mmsghdr, kBatchMax> batch;
    size_t count = 0;
    for (size_t i = first; i < messages.size(); ++i) {
      if (ports[i] != ports[first]) continue;
      batch[count++] = messages[i];
      is_sent[i] = true;
    }
    send_all(sockets_[ports[first]], std::span(batch).first(count));
  }
}

size_t Ports::receive(std::span<mmsghdr> messages, std::span<Number> ports, Nanos timeout) {
  const timespec limit = timespec_of(std::max<Nanos>(timeout, 0));
  if (epoll_ < 0) {
    pollfd readable{sockets_[kListening], POLLIN, 0};
    if (!more_waiting_ && timeout > 0 && ppoll(&readable, 1, &limit, nullptr) <= 0) return 0;
    const size_t count = receive_waiting(readable.fd, messages);
    more_waiting_ = count == messages.size();
    return count;
  }
  if (unread_.empty()) {
    const int ready = epoll_pwait2(epoll_, events_.data(), kBatchMax, &limit, nullptr);
    if (ready < 0 && errno != EINTR) must(ready, "epoll_pwait2");
    unread_ = std::span(events_).first(std::max(ready, 0));
  }
  size_t filled = 0;
  for (; filled < messages.size() && !unread_.empty(); unread_ = unread_.subspan(1)) {
    const Number port = unread_.front().data.u32;
    const size_t count = receive_waiting(sockets_[port], messages.subspan(filled));
    std::ranges::fill(ports.subspan(filled, count), port);
    filled += count;
  }
  return filled;
}

}  // namespace guest
