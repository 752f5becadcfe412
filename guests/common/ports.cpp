#include "common/ports.hpp"

#include <poll.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

namespace guest {
namespace {

// Hosts beyond these share a count of flows, which only makes each skip some ports.
constexpr uint32_t kCountsMax = 1024;

int open_socket() { return must(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"); }

// Returns those for which the socket had no room. One that the NIC refuses is lost.
std::span<mmsghdr> send_all(int fd, std::span<mmsghdr> messages, int flags) {
  while (!messages.empty()) {
    const int count = sendmmsg(fd, messages.data(), messages.size(), flags);
    if (count < 0 && errno == EAGAIN) break;
    if (count < 0 && errno != ENOBUFS && errno != EINTR) die("cannot send: %s", strerror(errno));
    messages = messages.subspan(std::max(count, 1));
  }
  return messages;
}

void append(std::vector<char>& to, const void* bytes, size_t count) {
  to.insert(to.end(), static_cast<const char*>(bytes), static_cast<const char*>(bytes) + count);
}

size_t receive_waiting(int fd, std::span<mmsghdr> messages) {
  const int count = recvmmsg(fd, messages.data(), messages.size(), MSG_DONTWAIT, nullptr);
  if (count < 0 && errno != EAGAIN && errno != EINTR) die("cannot receive: %s", strerror(errno));
  return std::max(count, 0);
}

}  // namespace

// Ports choose no path on loopback, or where packets are sprayed.
Ports::Ports(const Settings& settings, const sockaddr_in& own, WhenFull when_full)
    : when_full_(when_full),
      has_one_(settings.spraying == Extent::kAll || ntohl(own.sin_addr.s_addr) >> 24 == IN_LOOPBACKNET),
      nic_address_(settings.nic_address),
      sockets_{open_socket()} {
  if (bind(sockets_[kListening], reinterpret_cast<const sockaddr*>(&own), sizeof own) != 0)
    die("cannot bind UDP port %u: %s", ntohs(own.sin_port), strerror(errno));
}

void Ports::tell_drops() const {
  const int on = 1;
  must(setsockopt(sockets_[kListening], SOL_SOCKET, SO_RXQ_OVFL, &on, sizeof on), "setsockopt");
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
  open_epoll();
  sockets_.push_back(open_socket());
  const sockaddr_in own{.sin_family = AF_INET, .sin_addr = {nic_address_}};
  if (nic_address_ != 0)
    must(bind(sockets_.back(), reinterpret_cast<const sockaddr*>(&own), sizeof own), "bind");
  watch(sockets_.size() - 1, EPOLL_CTL_ADD, EPOLLIN);
}

void Ports::open_epoll() {
  if (epoll_ >= 0) return;
  epoll_ = must(epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  watch(kListening, EPOLL_CTL_ADD, EPOLLIN);
}

void Ports::watch(Number port, int operation, uint32_t events) const {
  epoll_event event{events, {.u32 = port}};
  must(epoll_ctl(epoll_, operation, sockets_[port], &event), "epoll_ctl");
}

void Ports::send_from(Number port, std::span<mmsghdr> messages) {
  if (!kept_.contains(port)) {
    messages = send_all(sockets_[port], messages, MSG_DONTWAIT);
    if (!messages.empty() && when_full_ == WhenFull::kWait) {
      has_waited_ = true;
      messages = send_all(sockets_[port], messages, 0);
    }
    if (messages.empty()) return;
    open_epoll();
    watch(port, EPOLL_CTL_MOD, EPOLLIN | EPOLLOUT);
  }
  for (const mmsghdr& message : messages) {
    const msghdr& header = message.msg_hdr;
    Kept& copy = kept_[port].emplace_back(Kept{*static_cast<sockaddr_in*>(header.msg_name)});
    for (const iovec& part : std::span(header.msg_iov, header.msg_iovlen))
      append(copy.bytes, part.iov_base, part.iov_len);
    append(copy.control, header.msg_control, header.msg_controllen);
  }
}

void Ports::send_kept(Number port) {
  std::deque<Kept>& kept = kept_.at(port);
  while (!kept.empty()) {
    std::array<iovec, kBatchMax> parts;
    std::array<mmsghdr, kBatchMax> batch;
    const size_t count = std::min(kept.size(), kBatchMax);
    for (size_t i = 0; i < count; ++i) {
      parts[i] = {kept[i].bytes.data(), kept[i].bytes.size()};
      batch[i].msg_hdr = {&kept[i].to, sizeof(sockaddr_in),    &parts[i],
                          1,           kept[i].control.data(), kept[i].control.size()};
    }
    const size_t left = send_all(sockets_[port], std::span(batch).first(count), MSG_DONTWAIT).size();
    kept.erase(kept.begin(), kept.begin() + static_cast<ptrdiff_t>(count - left));
    if (left != 0) return;
  }
  kept_.erase(port);
  watch(port, EPOLL_CTL_MOD, EPOLLIN);
}

void Ports::send(std::span<mmsghdr> messages, std::span<const Number> ports) {
  if (epoll_ < 0) return send_from(kListening, messages);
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
    send_from(ports[first], std::span(batch).first(count));
  }
}

size_t Ports::receive(std::span<mmsghdr> messages, std::span<Number> ports, Nanos timeout) {
  const timespec limit = timespec_of(std::max<Nanos>(timeout, 0));
  if (epoll_ < 0) {
    pollfd readable[] = {{sockets_[kListening], POLLIN, 0}, {alarm_, POLLIN, 0}};
    if (!more_waiting_ && timeout > 0 &&
        (ppoll(readable, 1 + (alarm_ >= 0), &limit, nullptr) <= 0 || readable[0].revents == 0))
      return 0;
    const size_t count = receive_waiting(readable[0].fd, messages);
    more_waiting_ = count == messages.size();
    return count;
  }
  if (epoll_event event{EPOLLIN, {.u32 = kListening}}; alarm_ >= 0)
    must(epoll_ctl(epoll_, EPOLL_CTL_ADD, std::exchange(alarm_, -1), &event), "epoll_ctl");
  if (unread_.empty()) {
    const int ready = epoll_pwait2(epoll_, events_.data(), kBatchMax, &limit, nullptr);
    if (ready < 0 && errno != EINTR) must(ready, "epoll_pwait2");
    unread_ = std::span(events_).first(std::max(ready, 0));
  }
  size_t filled = 0;
  for (; filled < messages.size() && !unread_.empty(); unread_ = unread_.subspan(1)) {
    const Number port = unread_.front().data.u32;
    if (unread_.front().events & EPOLLOUT) send_kept(port);
    const size_t count = receive_waiting(sockets_[port], messages.subspan(filled));
    std::ranges::fill(ports.subspan(filled, count), port);
    filled += count;
  }
  return filled;
}

}  // namespace guest
