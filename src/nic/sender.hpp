// All that a NIC knows of those who send through it, whichever stack they belong to.
#pragma once

#include "contract/transmit_pool.hpp"
#include "freestanding/list.hpp"

namespace slowlight::nic {

using namespace contract;

inline constexpr uint32_t kNicPriorities = 8;

// A card that DPDK drives has one traffic class. So all its frames wait here, and a pause of any priority
// holds them.
inline constexpr uint8_t kDriversPriority = 0;

// The packets of one sender that wait at one of the NIC's priorities. Only Egress looks inside.
struct Backlog {
  static constexpr uint32_t kNoSlot = ~0U;

  uint32_t first = kNoSlot;
  uint32_t last = kNoSlot;
  uint32_t bytes = 0;         // queued, or on the way to the queue
  uint32_t served_bytes = 0;  // in its present turn
  Backlog* next = nullptr;    // in the circle of those that have packets
};

// Those of a sender at an Egress other than the first NIC's.
struct FurtherBacklogs {
  FurtherBacklogs* next = nullptr;
  uint32_t egress = 0;
  Backlog by_priority[kNicPriorities];
};

class Sender : public ListNode<Sender> {
 public:
  // The room that it waited for has come, by `room_below` or by Egress::await_room.
  virtual void on_room() = 0;

  // The stamped packet that it is sending leaves in fragments, and on_departure() will be given this one.
  virtual void on_first_fragment(TransmitPool::Buffer) {}

  // A packet that was sent with Outbound::stamped is starting to leave.
  virtual void on_departure(TransmitPool::Buffer) {}

  // The packet for which Nic::await_stamp gave this ticket has begun to leave the RDMA NIC.
  virtual void on_stamp(uint64_t /*ticket*/, VirtualTime /*first_bit*/) {}

  bool awaits_room() const { return linked(); }
  void stop_awaiting_room() { unlink(); }

  uint32_t unsent_bytes = 0;    // of its packets that the NIC has accepted and not yet started
  uint32_t room_below = 0;      // on_room() is called, once, when unsent_bytes falls below this
  Backlog* backlogs = nullptr;  // one for each priority; without them it uses the NIC's common ones
  mutable FurtherBacklogs* further_backlogs = nullptr;

  // Where it sends for now: a NIC's index, or kInside more for what that NIC sends to the others of its host.
  static constexpr uint32_t kInside = kHostNicsMax;
  uint32_t egress = 0;

 protected:
  ~Sender() = default;
};

}  // namespace slowlight::nic
