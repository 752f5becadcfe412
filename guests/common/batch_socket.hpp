// Sends and receives UDP datagrams, each a Header and a body, in batches.
// A transport may put a prefix before every header, where switches can write to it.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <span>
#include <vector>

#include "common/header.hpp"
#include "common/ports.hpp"

namespace guest {

// The other end of a flow, and the port by which this end reaches it.
struct Peer {
  sockaddr_in address;
  Ports::Number port = Ports::kListening;
};

struct Datagram {
  Header header;
  sockaddr_in from{};
  std::span<const char> prefix, body;
};

// A datagram whose body has at most kKeptBytes may have a longer prefix than usual.
struct PrefixForm {
  uint32_t bytes = 0;
  uint32_t bytes_max = bytes;
  size_t (*length_of)(const char* prefix) = nullptr;  // if those differ: by its usual bytes
};

class BatchSocket {
 public:
  // Unless payloads are fresh, received data may overwrite each other beyond their first kKeptBytes. That
  // keeps a transport which ignores its payload within a few pages of memory.
  BatchSocket(const Settings& settings, const sockaddr_in& address, PrefixForm prefix,
              uint32_t body_bytes_max, Ports::WhenFull when_full);
  BatchSocket(const BatchSocket&) = delete;

  Ports& ports() { return ports_; }

  // `tos` is IP's type-of-service byte. `body` must last until flush().
  void send(const Peer& to, uint8_t tos, const Header& header, std::span<const char> body);

  // What the following sends begin with. Set it before the first.
  void set_prefix(const void* prefix, size_t bytes) { prefix_ = {static_cast<const char*>(prefix), bytes}; }
  size_t prefix_bytes() const { return prefix_.size(); }

  // Room for the body of the next send(), which lasts long enough.
  std::span<char> scratch(size_t bytes);

  void flush();

  // Waits for datagrams for at most `timeout`. They last until the next call.
  std::span<const Datagram> receive(Nanos timeout);

  // From now on drops() follows how many datagrams the listening socket has had no room for.
  void watch_drops();
  uint32_t drops() const { return drops_; }

  static constexpr size_t kKeptBytes = 256;

 private:
  static constexpr size_t kSendBatch = Ports::kBatchMax;
  static constexpr size_t kReceiveBatch = 32;  // trimmed headers may come a nanosecond apart

  struct Outgoing {
    Header header;
    sockaddr_in to;
    std::array<iovec, 3> parts;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control;
  };

  void mend_long_prefix(size_t slot);

  PrefixForm form_;
  size_t prefix_room_;  // for each datagram
  std::span<const char> prefix_;
  size_t queued_ = 0;
  size_t scratch_used_ = 0;
  std::array<Ports::Number, kSendBatch> send_ports_{};
  Ports ports_;
  std::array<mmsghdr, kSendBatch> send_messages_{};
  std::array<Outgoing, kSendBatch> outgoing_{};
  std::array<mmsghdr, kReceiveBatch> receive_messages_{};
  std::array<std::array<iovec, 4>, kReceiveBatch> receive_parts_{};
  std::array<Datagram, kReceiveBatch> received_{};
  std::vector<char> prefixes_;  // of the datagrams to send, and then of those received
  std::vector<char> scratch_;
  std::vector<char> bodies_;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(uint32_t))> drops_control_{};  // of a batch's first
  uint32_t drops_ = 0;
};

}  // namespace guest
