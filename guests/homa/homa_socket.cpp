#include "homa/homa_socket.hpp"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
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
void HomaSocket::send(sockaddr_in to, std::span<iovec> content, uint64_t call, uint64_t cookie) const {
  uint64_t arguments[] = {call, cookie, 0};
  const msghdr header{&to, sizeof to, content.data(), content.size(), arguments};
  if (sendmsg(fd_, &header, 0) < 0) die("cannot send a Homa message: %s", strerror(errno));
}

std::optional<HomaSocket::Message> HomaSocket::receive() {
  sockaddr_in from{};
  receipt_.call = receipt_.cookie = 0;
  msghdr header{&from, sizeof from, nullptr, 0, &receipt_, sizeof receipt_};
  const ssize_t bytes = recvmsg(fd_, &header, MSG_DONTWAIT);
  if (bytes >= 0) {
    const Message message{receipt_.call, receipt_.cookie, from, static_cast<size_t>(bytes)};
    if (const int old = present_tally_; message.is_request()) {
      tallies_[1 - old] = {tallies_[old].requests + 1, tallies_[old].bytes + message.bytes, message.call,
                           from.sin_addr.s_addr};
      present_tally_ = 1 - old;
    }
    return message;
  }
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

uint64_t HomaSocket::arrived_bytes(uint32_t head_bytes) const {
  SocketState state{static_cast<CallState*>(map_region()), kRegionBytes};
  must(ioctl(fd_, _IOWR('h', 0x90, SocketState), &state), "HOMAIOCINFO");
  const Tally& received = tallies_[present_tally_];
  uint64_t bytes = received.bytes - received.requests * head_bytes;
  for (const CallState& call : std::span(state.calls, state.call_count)) {
    const bool is_received =
        call.call == received.last_call &&
        reinterpret_cast<const sockaddr_in&>(call.peer).sin_addr.s_addr == received.last_peer;
    if (call.call % 2 != 0 && !is_received && call.outgoing_bytes < 0 && call.incoming_bytes > 0)
      bytes += std::max(call.incoming_bytes - call.missing_bytes, head_bytes) - head_bytes;
  }
  munmap(state.calls, kRegionBytes);
  return bytes;
}

bool HomaSocket::await(Nanos time) const {
  pollfd readable{fd_, POLLIN};
  const timespec timeout{time / 1'000'000'000, time % 1'000'000'000};
  return ppoll(&readable, 1, &timeout, nullptr) != 0;
}

}  // namespace guest
