// Carries usrsctp's packets in UDP datagrams, in batches, and drives its timers. The library then needs no
// thread and no raw socket: this is how WebRTC uses it.
#pragma once

#include <netinet/in.h>

#include <array>
#include <unordered_map>
#include <vector>

#include "common/flow_list.hpp"
#include "common/ports.hpp"

namespace guest {

// There is one in a process, as there is one SCTP stack.
class Tunnel {
 public:
  Tunnel(const Settings& settings, const sockaddr_in& own, uint32_t datagram_bytes_max);
  Tunnel(const Tunnel&) = delete;

  // The library's name for a new flow's path to a host at this UDP address: an AF_CONN address.
  void* take_path_to(uint32_t host, const sockaddr_in& address) {
    return path_of(ports_.take_for_flow_to(host), address);
  }

  // The peer's, of such a path.
  static uint16_t udp_port_of(void* path) { return ntohs(static_cast<Path*>(path)->address.sin_port); }

  // Sends what is queued, waits for at most `timeout`, and gives the library what arrived and the time that
  // has passed. True if anything arrived.
  bool exchange(Nanos timeout);

  void wake_for(int descriptor) { ports_.wake_for(descriptor); }

  // By which link the packets for that flow's other end leave. All others are taken to use the first.
  void note_way(const Flow& flow, bool sends);

  // Whether a NIC's queue is short, and when it will be half as long as that.
  bool has_room(uint32_t nic) const { return links_.at(nic).free_at.whole <= now_ + links_[nic].backlog_max; }
  Nanos hungry_at(uint32_t nic) const { return links_.at(nic).free_at.whole - links_[nic].backlog_max / 2; }

  static constexpr uint32_t kNicsMax = 16;

  // Of packets with data that had been sent before.
  static uint64_t repeats();

  // The library counts time in these.
  static constexpr Nanos kTick = 1'000'000;

 private:
  static constexpr size_t kBatch = Ports::kBatchMax;

  struct Path {
    Tunnel* tunnel;
    Ports::Number port;
    sockaddr_in address;
  };

  struct Link {
    double ns_per_byte = 0;
    Nanos backlog_max = 0;
    FineTime free_at;
  };

  struct Batch {
    explicit Batch(size_t datagram_bytes);

    std::vector<char> bytes;
    std::array<sockaddr_in, kBatch> addresses{};
    std::array<Ports::Number, kBatch> ports{};
    std::array<iovec, kBatch> parts{};
    std::array<mmsghdr, kBatch> messages{};
  };

  static int on_output(void* path, void* packet, size_t bytes, uint8_t tos, uint8_t dont_fragment);
  void* path_of(Ports::Number port, const sockaddr_in& address);
  void flush();

  Ports ports_;
  size_t datagram_bytes_max_;
  Batch outgoing_;
  Batch incoming_;
  size_t queued_ = 0;
  Nanos now_ = clock_now();
  Nanos timers_run_at_ = now_;
  std::array<Link, kNicsMax + 1> links_;            // the last is the way inside the host, and takes no time
  std::unordered_map<uint32_t, uint32_t> link_to_;  // by address
  std::unordered_map<uint64_t, Path> paths_;
};

}  // namespace guest
