// A socket of HomaModule, the Linux kernel's implementation of Homa. It carries requests and replies of up to
// a megabyte, and leaves those that arrive in a region of ours, a page of 64 KiB at a time.
#pragma once

#include <netinet/in.h>
#include <sys/uio.h>

#include <atomic>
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
  };

  explicit HomaSocket(const sockaddr_in& address);

  void request(const sockaddr_in& to, std::span<iovec> content, uint64_t cookie) {
    send(to, content, 0, cookie);
  }
  void reply(const Message& request, std::span<iovec> content) {
    send(request.from, content, request.call, 0);
  }

  // Does not wait. The last message's bytes go back to the kernel.
  std::optional<Message> receive();

  // Copies the first bytes of the last message.
  void read(void* to, size_t bytes) const;

  // What has arrived of all requests, whole or not, after the first `head_bytes` of each. A signal's handler
  // may ask. Each request must be answered before the next is received.
  uint64_t arrived_bytes(uint32_t head_bytes) const;

  // False if no message came in that time.
  bool await(Nanos time) const;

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

  int fd_;
  char* region_;
  Receipt receipt_{};

  // Of the requests received. The next is made in the other place, so that a handler sees no half of one.
  struct Tally {
    uint64_t requests, bytes, last_call;
    in_addr_t last_peer;
  };
  Tally tallies_[2] = {};
  std::atomic<int> present_tally_ = 0;
};

}  // namespace guest
