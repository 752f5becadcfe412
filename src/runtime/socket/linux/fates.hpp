// Follows each arrival until the kernel has taken or dropped it. A drop goes into the run's log. Any other
// packet is goodput as a whole, unless TCP or SCTP has it and says which of its bytes are.
//
// The kernel joins packets, and then speaks of one for all. Those form a circle here.
#pragma once

#include <optional>

#include "freestanding/ring.hpp"
#include "nic/nic.hpp"
#include "runtime/socket/linux/library.hpp"
#include "runtime/socket/linux/streams.hpp"

namespace slowlight::runtime {

class Fates {
 public:
  explicit Fates(nic::Nic& nic) : streams(nic.goodput()), nic_(nic) {}

  // The kernel may see it from `ready` on.
  // Drops what the kernel still held.
  ~Fates();

  void add(const Arrival& arrival, const uint8_t* bytes, VirtualTime ready);

  // As those of library_host.
  void judge(uint32_t packet, library_fate fate, uint32_t other);
  uint32_t split(uint32_t packet);
  void take(const library_data& data);

  // After a run of the kernel, with library_kernel::judged.
  void settle(uint32_t judged);

  // kNever unless so many have been added.
  VirtualTime ready_time(uint32_t packet);

  size_t unjudged() const { return fresh_.size(); }

  KernelStreams streams;

 private:
  struct Packet {
    Arrival arrival;
    VirtualTime ready;
    nic::Payload payload;
    uint64_t number;
    uint64_t next;               // in its circle
    uint64_t whole_at = number;  // the number of the last fragment of its datagram to come
    std::optional<uint32_t> fragment_offset;
    std::optional<DropReason> drop;
    bool is_held = false;       // a fragment that waits
    bool is_kept = false;       // see LIBRARY_KEPT
    bool is_in_stream = false;  // see LIBRARY_IN_STREAM
    bool is_inside = false;     // another, which is spoken of in its place
  };

  uint64_t widened(uint32_t packet) const { return added_ - static_cast<uint32_t>(added_ - packet); }
  uint32_t place_in_held(uint64_t number) const;
  Packet* find(uint64_t number);
  void for_each_in_circle(Packet& first, const auto& visit);
  void review(const Packet& packet);
  void end(const Packet& packet);

  nic::Nic& nic_;
  uint64_t added_ = 0;
  Ring<Packet> fresh_;       // all from the first that has not been judged
  Ring<Packet> held_;        // earlier ones, in order
  Ring<uint64_t> released_;  // of those, the ones that may have stopped waiting
  Ring<Packet*> parts_;      // empty outside take()
};

}  // namespace slowlight::runtime
