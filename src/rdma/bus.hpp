// What a host's NICs share.
#pragma once

#include "contract/counts.hpp"
#include "contract/headers.hpp"
#include "rdma/backlog.hpp"
#include "rdma/cables.hpp"

namespace slowlight::rdma {

// A packet that is ready to leave.
struct Outgoing {
  Frames::Handle frame = 0;
  NicId destination = 0;
  uint16_t bytes = 0, source_port = 0, destination_port = 0;
  uint8_t protocol = contract::kProtocolUdp, tos = 0, ttl = contract::kDefaultTtl;
  uint8_t nic = 0;
  bool is_stamped = false;  // with the time that it leaves: a reply in its first word, a socket's in an event
  bool is_timed = false;    // see NIC_TIMED
  bool is_rdma = true;      // and not a socket's
  uint64_t brief = 0;       // if not 0, `frame` is Brief::messages_done

  void serialize(auto& archive) { archive(as_bytes(*this)); }
};

// Hears of what a host's NICs do towards the rest of the run, beside sending.
class Observer {
 public:
  // These two come in no set order.
  virtual void drop(const Arrival& arrival, DropReason reason) = 0;
  virtual void count_goodput(const Arrival& arrival, uint32_t bytes, bool is_datagram) = 0;

  virtual void log(VirtualTime time, uint8_t nic, std::string_view name, double value) = 0;

 protected:
  ~Observer() = default;
};

// A pause frame from a NIC to its own host, too many of whose sockets' packets wait there.
struct Pause {
  VirtualTime time;
  uint8_t nic = 0;
  uint8_t priorities = 0;

  void serialize(auto& archive) { archive(time, nic, priorities); }
};

// A packet inside a host passes from NIC to NIC at once. This tells until when none can.
class InnerCalm {
 public:
  void set_busy(uint32_t nic, bool is_busy) { busy_ = (busy_ & ~(1 << nic)) | uint32_t{is_busy} << nic; }

  // A connection inside the host has a timer.
  [[gnu::noinline]] void expect(VirtualTime time) {
    timers_.push_back(time);
    std::ranges::push_heap(timers_, std::greater());
  }

  // From now on any event may start such a packet.
  void give_up() { busy_ |= 1 << kHostNicsMax; }

  // The NICs have done all before `from`. It holds only up to their next command.
  VirtualTime until(VirtualTime from) {
    for (; !timers_.empty() && timers_[0] < from; timers_.pop_back())
      std::ranges::pop_heap(timers_, std::greater());
    return busy_ != 0 ? from : timers_.empty() ? kNever : timers_[0];
  }

  void serialize(auto& archive) { archive(busy_, timers_); }

 private:
  uint32_t busy_ = 0;
  std::vector<VirtualTime> timers_;  // a heap, earliest first
};

struct Bus {
  Common& common;
  Observer& observer;
  const bool takes_shortcuts;     // see host_nics.hpp
  Cause cause = Cause::kInOrder;  // of what a NIC is doing
  uint32_t sequence = 0;          // of the host's next packet
  Cables* cables = nullptr;       // of this run
  uint64_t digest = 0;            // of all arrivals: a sum, so that it does not depend on which NIC ran first
  InnerCalm inner;
  Backlog backlog{*this};
  Events events;
  Commands commands;
  Queue<Pause> pauses;
  ByteView known_zeros;  // an arrival's tail, for no longer than that lasts
  std::array<contract::TransportCounts, kHostNicsMax> counts{};  // by the NIC's index
  uint64_t exhausted_pairs = 0;                                  // which have failed for want of retries
};

}  // namespace slowlight::rdma
