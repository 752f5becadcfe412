// What one of a host's NICs sends.
//
// It serializes at the link's rate from 8 strict priorities, and chooses each packet when its serialization
// starts, so an urgent packet waits for at most the one on the wire.
//
// Within a priority senders take turns of a full packet's bytes, as under Linux's fair queueing. One with
// backlogs of its own, such as a datagram socket, has its own turn. All others share the common one, and are
// fair to each other by queueing little, as TCP's connections do.
//
// It never drops. A priority that holds `nic_queue` bytes pushes back instead: senders ask has_room() first
// and otherwise wait. One that has too little queued to use its next turn is let in all the same. Replies
// that a stack makes by itself are small, and do not ask.
#pragma once

#include <algorithm>

#include "contract/headers.hpp"
#include "freestanding/timers.hpp"
#include "freestanding/vector.hpp"
#include "nic/sender.hpp"

namespace slowlight::nic {

class Nic;

// The parts of a host that its NIC and every stack use.
struct HostContext {
  VirtualTime now() const { return clock; }

  Port& port;
  Arena& arena;
  Timers& timers;
  const VirtualTime& clock;
};

// Of one interface, in one direction. The NIC counts IP bytes.
struct PacketTotals {
  void add(uint32_t packet_bytes) {
    ++packets;
    bytes += packet_bytes;
  }

  uint64_t packets = 0;
  uint64_t bytes = 0;
};

struct Outbound {
  // By fields, which then stay in registers. A wide load of narrow stores waits for every store before them.
  Outbound copy() const { return {sender, buffer, bytes, priority, stamped}; }

  Sender* sender;  // may be null
  TransmitPool::Buffer buffer;
  uint16_t bytes;
  uint8_t priority;
  bool stamped = false;  // see Sender::on_departure
};

// Takes the packets of an Egress that leads to no cable. It alone gives their `buffer` a meaning.
class Outlet {
 public:
  virtual void carry(const Outbound& packet, VirtualTime last_bit) = 0;

  // Of any Egress: see send_and_announce().
  virtual void announce(const Outbound& packet, bool stays_inside) = 0;

 protected:
  ~Outlet() = default;
};

class Egress {
 public:
  // `number` is as in Sender::egress.
  Egress(Nic& nic, uint32_t number, Outlet* outlet = nullptr);

  void prefetch();

  bool has_room(const Sender& sender, uint32_t priority) {
    return queues_[priority].bytes < queue_bytes_max_ || is_short(sender, priority);
  }

  // Common senders that wait are served in order, so another must not take the room first.
  bool admits_in_order(const Sender& sender, uint32_t priority) {
    if (awaited_ >> priority & 1 && !waiting_[priority].common.empty() && &sender != called_) return false;
    return has_room(sender, priority);
  }

  // Waiting senders are woken only when half of the queue is free, so that each wake-up moves a batch.
  bool has_ample_room(const Sender& sender, uint32_t priority) {
    return queues_[priority].bytes <= queue_bytes_max_ / 2 || is_short(sender, priority);
  }
  void await_room(Sender& sender, uint32_t priority);

  // Well past what senders who ask for room can fill.
  bool is_flooded(uint32_t priority) const {
    return queues_[priority].bytes / 2 > queue_bytes_max_ + kIpBytesMax;
  }

  // The packet joins its queue after tx_delay, and not before `not_before`.
  void send(const Outbound& packet, VirtualTime not_before = kTimeZero);

  // For a packet whose time is yet to come. The NIC's Outlet hears of it when its tx_delay begins, which
  // is longer than the least by `drawn_delay`.
  void send_and_announce(const Outbound& packet, VirtualTime not_before, Duration drawn_delay);

  // For a sender that is going away. Its packets still leave.
  void forget(Sender& sender);

  // When a packet that is let go at this time joins its queue. Those of one sender must be asked for in
  // order.
  VirtualTime delayed(VirtualTime time, VirtualTime& last_ready);

  Duration least_delay() const {
    return tx_delay_max_ == Duration{} ? Duration{} : context_.port.config.net.tx_delay;
  }

  bool holds_unsent() const { return occupied_ != 0 || !held_.empty(); }

  // See Nic::mute().
  void mute(bool is_mute) { leads_to_cable_ = !is_mute; }
  void start_all();

  // From now on it starts no packet of these priorities.
  void pause(uint8_t priorities) {
    const bool holds_driver = priorities != 0 && context_.port.config.nic_owner == NicOwner::kDpdk;
    paused_ = priorities | holds_driver << kDriversPriority;
    schedule();
  }

  // For the packets that start from now on.
  void set_rate(Rate rate);

  // For the one on the wire, if the rate changes under it.
  void end_packet_at(VirtualTime end) {
    free_at_ = end;
    schedule();
  }

  // The first NIC's is to be run at this time, which is kNever if it has nothing. Any other has a Timer.
  VirtualTime next_start() const { return next_start_; }
  void start_next();

  // Shows `visit` each packet that will start if none is added, and when its last bit leaves, for as long as
  // it returns true. Returns when the one starts that it has refused, or kNever. No sender may have backlogs.
  VirtualTime foresee(const auto& visit) const {
    VirtualTime start = next_start_;
    for (uint32_t priority = kNicPriorities; priority-- > 0;) {
      if (((occupied_ & ~paused_) >> priority & 1) == 0) continue;
      for (uint32_t slot = queues_[priority].common.first; slot != kNoSlot; slot = slots_[slot].next) {
        const VirtualTime end = start + serialization(slots_[slot].packet.bytes);
        if (!visit(slots_[slot].packet, start, end)) return start;
        start = end;
      }
    }
    return kNever;
  }

  // What the link carries in the longest tx_delay. A sender needs this much more outstanding to keep it busy.
  uint32_t pipeline_bytes() const { return pipeline_bytes_; }

  // Packets count when they start to leave.
  const PacketTotals& sent() const { return sent_; }

 private:
  // All priorities link their packets through one array, whose slots are reused latest first. A ring for each
  // would spread the few packets that usually wait over many cache lines and pages.
  static constexpr uint32_t kNoSlot = Backlog::kNoSlot;
  struct Slot {
    Outbound packet;
    uint32_t next;
  };

  struct TransmitQueue {
    Backlog* last_in_turn = nullptr;  // so its `next` is being served
    uint32_t bytes = 0;               // of all its backlogs
    Backlog common;
  };

  struct Waiting {
    List<Sender, Sender> common;
    List<Sender, Sender> separate;  // those with backlogs of their own
  };

  struct Held {
    VirtualTime until;
    uint64_t order;
    Outbound packet;
    bool counted;  // in its queue's bytes: a packet that waits for its own time pushes nobody else back
    bool is_announcement;  // the packet itself is held too, and for no less long
  };

  Backlog& backlog_of(const Sender* sender, uint32_t priority) {
    if (!sender || !sender->backlogs) return queues_[priority].common;
    return (number_ == 0 ? sender->backlogs : further_backlogs(*sender))[priority];
  }
  Duration serialization(uint32_t bytes) const {
    return ps_per_byte_ != 0 ? Duration(wire_bytes(bytes) * ps_per_byte_) : rate_.serialization(bytes);
  }
  Backlog* further_backlogs(const Sender& sender);
  void count(const Outbound& packet) {
    queues_[packet.priority].bytes += packet.bytes;
    backlog_of(packet.sender, packet.priority).bytes += packet.bytes;
  }
  bool is_short(const Sender& sender, uint32_t priority);
  bool is_littered(uint32_t common_bytes) const { return common_bytes / 2 > queue_bytes_max_ + turn_bytes_; }
  void join_circle(uint32_t priority, Backlog& backlog);
  void leave_circle(uint32_t priority, Backlog& before);
  void make_common(uint32_t priority, Backlog& backlog);

  static bool is_later(const Held& first, const Held& second);
  void hold(const Outbound& packet, VirtualTime not_before);
  void push_held(const Held& held);
  void release_held(VirtualTime now);
  void enqueue(const Outbound& packet);
  void add_slot();
  void start_on_time(VirtualTime) { start_next(); }
  void start(const Outbound& packet);
  void schedule();
  void set_start_timer();
  void wake_waiting(const Outbound& departed);

  VirtualTime next_start_ = kNever;
  VirtualTime free_at_ = kTimeZero;  // when the packet on the wire ends
  PacketTotals sent_;
  uint8_t occupied_ = 0;  // these three have a bit for each priority
  uint8_t paused_ = 0;
  uint8_t awaited_ = 0;
  const uint8_t number_;
  uint32_t queue_bytes_max_;
  uint64_t ps_per_byte_;  // zero if the rate makes that a fraction
  Duration tx_delay_max_;
  Nic& nic_;
  bool leads_to_cable_;
  const HostContext context_;
  Vector<Slot> slots_;
  uint32_t free_slot_ = kNoSlot;
  TransmitQueue queues_[kNicPriorities];

  Waiting waiting_[kNicPriorities];
  const Sender* called_ = nullptr;  // the common sender whose place in the line has just come up
  uint32_t turn_bytes_;
  uint32_t short_bytes_max_;
  Vector<Held> held_;  // a heap, earliest first
  uint64_t holds_ = 0;
  Timer held_timer_ = Timer::calling<&Egress::release_held>(this);
  uint32_t pipeline_bytes_;
  Rate rate_;
  Timer start_timer_ = Timer::calling<&Egress::start_on_time>(this, Timer::InPause::kGoesOn);
  VirtualTime last_ready_;  // the end of the last packet's drawn tx_delay
};

}  // namespace slowlight::nic
