// A socket of HomaModule, the Linux kernel's implementation of Homa. It carries requests and replies of up to
// a megabyte, and leaves those that arrive in a region of ours, a page of 64 KiB at a time.
#pragma once

#include <netinet/in.h>
#include <sys/uio.h>

#include <atomic>
#include <deque>
#include <functional>
#include <optional>
#include <span>

#include "common/settings.hpp"

namespace guest {

class HomaSocket {
 public:
  static constexpr size_t kMessageBytesMax = 1'000'000;

  struct Message {
    bool is_request() const { return call % 2 != 0; }

    uint64_t call;
    uint64_t cookie;  // of a reply: what its request was sent with
    sockaddr_in from;
    size_t bytes;
    bool has_timed_out;  // in place of a reply: its request may or may not have arrived
  };

  explicit HomaSocket(const sockaddr_in& address);

  // Neither waits for room, so the caller must bound its requests. Each takes room until it has its reply.
  void request(const sockaddr_in& to, std::span<iovec> content, uint64_t cookie) const {
    send(to, content, 0, cookie);
  }
  void reply(const Message& request, std::span<iovec> content) const {
    send(request.from, content, request.call, 0);
  }

  // Does not wait. The last message's bytes go back to the kernel.
  std::optional<Message> receive();

  // Copies the first bytes of the last message.
  void read(void* to, size_t bytes) const;

  // Call it for each request that is no repeat, before it is answered.
  void count(const Message& request, uint32_t head_bytes);

  // The peer has given up its request of that number, so what has come of it will never be delivered.
  void discount(const sockaddr_in& peer, uint64_t peers_call) { note(peers_call ^ 1, peer, 0); }

  // What has arrived of those, and of the requests still under way, after the first `head_bytes` of each.
  // `note_part` hears of each of the latter. A signal's handler may ask.
  uint64_t arrived_bytes(uint32_t head_bytes,
                         const std::function<void(uint16_t peers_port, uint32_t bytes)>& note_part) const;

  // False if no message came in that time, and the `other` descriptor did not become readable.
  bool await(Nanos time, int other) const;

 private:
  static constexpr size_t kPageBytes = 64 << 10;

  // The module's own layout.
  struct Receipt {
    uint64_t call;
    uint64_t cookie;
    uint32_t page_count;
    uint32_t unused;
    uint32_t pages[(kMessageBytesMax + kPageBytes - 1) / kPageBytes];  // offsets in the region
  };

  void send(sockaddr_in to, std::span<iovec> content, uint64_t call, uint64_t cookie) const;
  void note(uint64_t call, const sockaddr_in& peer, uint32_t bytes);

  int fd_;
  char* region_;
  Receipt receipt_{};

  // Late packets make the module begin a call again that has ended, and only its number then tells so. A
  // handler follows the chain, in which it sees no half of a link.
  struct Counted {
    const Counted* earlier;
    uint64_t call;
    in_addr_t peer;
    uint32_t bytes;
  };
  std::deque<Counted> counted_;
  std::atomic<const Counted*> last_counted_ = nullptr;
};

}  // namespace guest
