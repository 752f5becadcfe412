#include "homa/homa_socket.hpp"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstring>

namespace guest {
namespace {

constexpr int kProtocolHoma = 146;
constexpr int kOptionRegion = 10;
constexpr size_t kRegionBytes = 512 << 20;  // only the pages that are used take memory

// These two are the module's own layouts.
struct CallState {
  uint64_t call;
  sockaddr_storage peer;
  uint64_t cookie;
  int32_t outgoing_bytes;  // negative until there is a reply
  uint32_t unused[3];
  int32_t incoming_bytes;
  uint32_t missing_bytes;
  uint32_t more[4];
};

static_assert(sizeof(CallState) == 184);

struct SocketState {
  CallState* calls;
  uint64_t room_bytes, unused;
  uint32_t port, call_count;
  char error[104];
};

void* map_region() {
  return mmap(nullptr, kRegionBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1,
              0);
}

}  // namespace

HomaSocket::HomaSocket(const sockaddr_in& address)
    : fd_(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, kProtocolHoma)),
      region_(static_cast<char*>(map_region())) {
  if (fd_ < 0) die("this kernel has no Homa sockets; load HomaModule");
  const iovec region{region_, kRegionBytes};
  if (region_ == MAP_FAILED || setsockopt(fd_, kProtocolHoma, kOptionRegion, &region, sizeof region) != 0 ||
      bind(fd_, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    die("cannot set up a Homa socket: %s", strerror(errno));
}

// Homa reads and writes its arguments through msg_control, whose length must be 0.
//
// The socket's limit is lifted when it is met. All peers share it, so one that is silent would hold up the
// others, and two hosts that are full of requests to each other could never reply.
void HomaSocket::send(sockaddr_in to, std::span<iovec> content, uint64_t call, uint64_t cookie) const {
  uint64_t arguments[] = {call, cookie, 0};
  const msghdr header{&to, sizeof to, content.data(), content.size(), arguments};
  if (sendmsg(fd_, &header, MSG_DONTWAIT) >= 0) return;
  if (errno != EAGAIN) die("cannot send a Homa message: %s", strerror(errno));
  const int limit = INT_MAX / 2;  // Linux doubles it
  if (setsockopt(fd_, SOL_SOCKET, SO_SNDBUFFORCE, &limit, sizeof limit) != 0)
    die("cannot make room in a full Homa socket: %s; raise net.homa.wmem_max", strerror(errno));
  if (sendmsg(fd_, &header, MSG_DONTWAIT) < 0)
    die("cannot send a Homa message from a socket that may hold 2 GiB: %s", strerror(errno));
}

std::optional<HomaSocket::Message> HomaSocket::receive() {
  sockaddr_in from{};
  receipt_.call = receipt_.cookie = 0;
  msghdr header{&from, sizeof from, nullptr, 0, &receipt_, sizeof receipt_};
  const ssize_t bytes = recvmsg(fd_, &header, MSG_DONTWAIT);
  if (bytes >= 0 || errno == ETIMEDOUT)
    return Message{receipt_.call, receipt_.cookie, from, bytes < 0 ? 0 : static_cast<size_t>(bytes),
                   bytes < 0};
  if (errno != EAGAIN) die("a Homa request failed: %s", strerror(errno));
  receipt_.page_count = 0;
  return std::nullopt;
}

void HomaSocket::read(void* to, size_t bytes) const {
  for (size_t done = 0; done < bytes; done += kPageBytes) {
    memcpy(static_cast<char*>(to) + done, region_ + receipt_.pages[done / kPageBytes],
           std::min(kPageBytes, bytes - done));
  }
}

void HomaSocket::count(const Message& request, uint32_t head_bytes) {
  note(request.call, request.from, request.bytes - head_bytes);
}

void HomaSocket::note(uint64_t call, const sockaddr_in& peer, uint32_t bytes) {
  counted_.push_back({last_counted_, call, peer.sin_addr.s_addr, bytes});
  last_counted_ = &counted_.back();
}

uint64_t HomaSocket::arrived_bytes(uint32_t head_bytes,
                                   const std::function<void(uint16_t, uint32_t)>& note_part) const {
  SocketState state{static_cast<CallState*>(map_region()), kRegionBytes};
  must(ioctl(fd_, _IOWR('h', 0x90, SocketState), &state), "HOMAIOCINFO");
  const auto name_of = [](const CallState& call) {
    return std::pair(call.call, reinterpret_cast<const sockaddr_in&>(call.peer).sin_addr.s_addr);
  };
  const std::span calls(state.calls, state.call_count);
  std::ranges::sort(calls, {}, name_of);
  uint64_t bytes = 0;
  for (const Counted* counted = last_counted_; counted != nullptr; counted = counted->earlier) {
    bytes += counted->bytes;
    const std::pair name(counted->call, counted->peer);
    auto same = std::ranges::lower_bound(calls, name, {}, name_of);
    for (; same != calls.end() && name_of(*same) == name; ++same) same->incoming_bytes = 0;
  }
  for (const CallState& call : calls) {
    if (call.call % 2 == 0 || call.outgoing_bytes >= 0 || call.incoming_bytes <= 0) continue;
    const uint32_t part = std::max(call.incoming_bytes - call.missing_bytes, head_bytes) - head_bytes;
    note_part(ntohs(reinterpret_cast<const sockaddr_in&>(call.peer).sin_port), part);
    bytes += part;
  }
  munmap(state.calls, kRegionBytes);
  return bytes;
}

bool HomaSocket::await(Nanos time, int other) const {
  pollfd wanted[] = {{fd_, POLLIN}, {other, POLLIN}};
  const timespec timeout{time / 1'000'000'000, time % 1'000'000'000};
  return ppoll(wanted, 2, &timeout, nullptr) != 0;
}

}  // namespace guest
