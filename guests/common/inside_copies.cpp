#include "common/inside_copies.hpp"

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace guest {
namespace {

constexpr uint64_t kCopyBytesMax = 65'000;
constexpr uint32_t kUnderWayMax = 3;

// Enough for all that sixteen NICs have under way.
constexpr int kCopyBufferBytes = 4'000'000;

}  // namespace

InsideCopies::InsideCopies(FlowPlayer& player)
    : player_(player),
      socket_(must(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket")),
      senders_(player.list().own_addresses().size()),
      datagram_(sizeof(Flow::id) + kCopyBytesMax) {
  for (const int option : {SO_SNDBUF, SO_RCVBUF})
    must(setsockopt(socket_, SOL_SOCKET, option, &kCopyBufferBytes, sizeof kCopyBufferBytes), "setsockopt");
  socklen_t size = sizeof own_;
  must(bind(socket_, reinterpret_cast<sockaddr*>(&own_), size), "bind");
  must(getsockname(socket_, reinterpret_cast<sockaddr*>(&own_), &size), "getsockname");
}

void InsideCopies::start(const Flow& flow) {
  Copy& copy = copies_[flow.id] = {&flow, flow.bytes, flow.bytes};
  senders_[flow.src_nic].turns.push_back(&copy);
  send(senders_[flow.src_nic]);
}

void InsideCopies::send(Sender& sender) {
  for (; sender.under_way < kUnderWayMax && !sender.turns.empty(); ++sender.under_way) {
    Copy& copy = *sender.turns.front();
    sender.turns.pop_front();
    const uint64_t bytes = std::min(copy.unsent, kCopyBytesMax);
    if ((copy.unsent -= bytes) != 0) sender.turns.push_back(&copy);

    memcpy(datagram_.data(), &copy.flow->id, sizeof(Flow::id));
    sockaddr_in to = own_;
    to.sin_addr = {copy.flow->dst_address};
    iovec all{datagram_.data(), sizeof(Flow::id) + bytes};
    const in_pktinfo from{.ipi_spec_dst = {copy.flow->src_address}};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof from)> control{};
    const msghdr message{&to, sizeof to, &all, 1, control.data(), control.size(), 0};
    *CMSG_FIRSTHDR(&message) = {
        .cmsg_len = CMSG_LEN(sizeof from), .cmsg_level = IPPROTO_IP, .cmsg_type = IP_PKTINFO};
    memcpy(&control[CMSG_LEN(0)], &from, sizeof from);
    if (sendmsg(socket_, &message, 0) < 0) die("cannot send flow %u: %s", copy.flow->id, strerror(errno));
  }
}

void InsideCopies::receive(Nanos now) {
  const ssize_t size = recv(socket_, datagram_.data(), datagram_.size(), MSG_DONTWAIT);
  uint32_t id = 0;
  memcpy(&id, datagram_.data(), sizeof id);
  const auto found = copies_.find(id);
  if (size < static_cast<ssize_t>(sizeof id) || found == copies_.end()) return;
  Copy& copy = found->second;
  Sender& sender = senders_[copy.flow->src_nic];
  if ((copy.unread -= size - sizeof id) == 0) {
    player_.finish(*copy.flow, now);
    copies_.erase(found);
  }
  --sender.under_way;
  send(sender);
}

}  // namespace guest
