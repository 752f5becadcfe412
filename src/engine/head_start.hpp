// Lets the up ports of whole ToRs run ahead of the rest of their switches, at the end of a window.
//
// The hosts are then a link ahead of their ToR, so what they will bring it is known for two links more. What
// comes from above meanwhile is not. But that goes down, and bears on the up ports only through the shared
// buffer, and only if a packet is refused there. So if the buffer has room for the worst flood from above,
// the up ports can send for two links more, and an exchange under the cut by planes gains three for two.
//
// Each ToR decides alone, and nothing needs undoing: later runs find the up ports' work done. It relies on
// the aggregation switches' promise to pause nobody before the cap. See journal/the-step-on-16-machines.md.
#pragma once

#include <functional>

#include "engine/grouping.hpp"
#include "engine/thread_pool.hpp"
#include "fabric/piles.hpp"
#include "fabric/switch_element.hpp"

namespace slowlight {

struct Partition;

class HeadStart {
 public:
  // The arguments outlive it.
  HeadStart(Partition& partition, ThreadPool& pool);

  // Whether any ToR could have one in a window with this cap. A detour may turn up again at a ToR.
  bool is_possible(VirtualTime cap) const;

  // At rest, while the aggregation switches are split. `progress` is a group's, as in Engine::progress().
  void give(VirtualTime cap, const std::function<VirtualTime(GroupId)>& progress);

  // The element will begin nothing more before this on a link to a switch.
  VirtualTime sent_until(ElementId id) const { return id < tors_.size() ? tors_[id].sent_until : kTimeZero; }

 private:
  struct Tor {
    bool may_have_one = false;  // it and all its hosts are here
    Layout::NicRange below;
    uint32_t down_links = 0;
    Rate rate_max;  // of its inputs
    VirtualTime sent_until;
  };

  // A group of ToRs handles nothing before `from`, and has all that its hosts bring it before `until`.
  struct Stretch {
    GroupId group = 0;
    VirtualTime from, until;
  };

  // Of one ToR, in a stretch.
  struct Outlook {
    Influx influx;
    bool is_clear = true;  // its up ports may run
  };
  struct alignas(64) Room {
    std::vector<Outlook> outlooks;  // by slot
    std::vector<uint32_t> slots;    // of those that run
    Piles<Packet> rising;           // by slot
  };

  bool rises(const Packet& packet) const;
  size_t look_ahead(const Stretch& stretch, Room& room);
  void run(const Stretch& stretch, unsigned thread_number);

  Partition& partition_;
  ThreadPool& pool_;
  IdTable<ElementId, Tor> tors_;  // by element
  std::vector<Room> rooms_;       // by thread
};

}  // namespace slowlight
