// A host's network card. The host owns it, and every stack on the host sends and receives through it.
//
// It serializes at the link's rate from 8 strict priorities, and chooses each packet when its serialization
// starts, so an urgent packet waits for at most the one on the wire. It obeys pause frames, and passes all
// other arrivals on. Both happen for every packet, so the scheduler merges them in directly, with no Timer.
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
#include <span>

#include "base/prefetch.hpp"
#include "contract/headers.hpp"
#include "freestanding/timers.hpp"
#include "freestanding/vector.hpp"
#include "nic/goodput.hpp"
#include "nic/sender.hpp"

namespace slowlight::nic {

// What the NIC needs from whatever runs it.
struct HostHooks {
  void (*flush_port)();              // a list in the port is full: return once the worker has emptied it
  void (*fail)(const char* reason);  // fails the run; must not return
};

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

class Nic {
 public:
  Nic(contract::NicPort& cable, const HostContext& context, HostHooks hooks);

  // Call when the worker has handed over a batch of arrivals, before anything else.
  void begin_activation();

  NicId id() const { return cable_.id; }
  const HostContext& context() const { return context_; }
  std::span<const Arrival> arrivals() const { return {cable_.arrivals, arrivals_end_}; }  // this activation's
  TransmitPool& pool() { return pool_; }

  void claim_buffer(bool large) {
    if (!pool_.claim(large)) [[unlikely]]
      hooks_.fail("its sockets and its NIC hold more packets than a host may; use smaller socket buffers");
  }

  TransmitPool::Buffer allocate(uint32_t bytes, bool to_split = false) {
    claim_buffer(to_split || bytes > PoolLayout::kSmallBytes);
    const TransmitPool::Buffer buffer = pool_.allocate(bytes);
    if (buffer == TransmitPool::kNone) [[unlikely]]
      hooks_.fail("a program overwrote its transmit buffers");
    // The next one is likely to be the next packet's. Its page is cold, and this hides the walk to it.
    prefetch_bytes_to_write(pool_.data(buffer + 4), PoolLayout::kSmallBytes);
    return buffer;
  }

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

  // For a sender that is going away. Its packets still leave.
  void forget(Sender& sender);

  bool holds_unsent() const { return occupied_ != 0 || !held_.empty(); }

  // The next arrival or start of a packet; kNever if there is none. Any send may change it.
  VirtualTime next_event() const { return std::min(next_arrival_, next_start_); }

  // Runs that one event, with the clock at its time, and gives a packet to `stack.receive()`. At a tie the
  // arrival goes first, so a pause frame stops the packet that would start at that instant.
  [[gnu::always_inline]] void run_event(auto& stack) {
    if (next_arrival_ > next_start_) return start_next();
    const Arrival& arrival = *arrival_++;
    next_arrival_ = arrival_ != arrivals_end_ ? arrival_->time : kNever;
    if (arrival.bytes == 0) [[unlikely]] {
      paused_ = arrival.tos;
      return schedule();
    }
    received_.add(arrival.bytes);
    stack.receive(arrival);
  }

  // Enters a packet from the link that no one took in the run's log of drops.
  void report_drop(const Arrival& arrival, DropReason reason);

  // To be told of every byte from the link that a socket gets.
  GoodputMeter& goodput() { return goodput_; }

  // What the link carries during tx_delay. A sender needs this much more outstanding to keep it busy.
  uint32_t pipeline_bytes() const { return pipeline_bytes_; }

  // Packets count when they start to leave.
  const PacketTotals& sent() const { return sent_; }
  const PacketTotals& received() const { return received_; }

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
  };

  Backlog& backlog_of(const Sender* sender, uint32_t priority) {
    return sender && sender->backlogs ? sender->backlogs[priority] : queues_[priority].common;
  }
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
  void release_held(VirtualTime now);
  void enqueue(const Outbound& packet);
  void add_slot();
  void start_next();
  void start(const Outbound& packet);
  void schedule();
  void wake_waiting(const Outbound& departed);

  GoodputMeter goodput_;
  VirtualTime next_arrival_ = kNever;
  const Arrival* arrival_ = nullptr;  // the next of this activation's
  const Arrival* arrivals_end_ = nullptr;
  PacketTotals received_;
  VirtualTime next_start_ = kNever;
  VirtualTime free_at_ = kTimeZero;  // when the packet on the wire ends
  PacketTotals sent_;
  uint8_t occupied_ = 0;  // these three have a bit for each priority
  uint8_t paused_ = 0;
  uint8_t awaited_ = 0;
  uint32_t queue_bytes_max_;
  uint64_t ps_per_byte_;  // zero if the rate makes that a fraction
  Duration tx_delay_;
  contract::NicPort& cable_;
  const HostContext context_;
  TransmitPool pool_;
  Vector<Slot> slots_;
  uint32_t free_slot_ = kNoSlot;
  TransmitQueue queues_[kNicPriorities];

  Waiting waiting_[kNicPriorities];
  const Sender* called_ = nullptr;  // the common sender whose place in the line has just come up
  uint32_t turn_bytes_;
  uint32_t short_bytes_max_;
  Vector<Held> held_;  // a heap, earliest first
  uint64_t holds_ = 0;
  Timer held_timer_ = Timer::calling<&Nic::release_held>(this);
  uint32_t pipeline_bytes_;
  HostHooks hooks_;
};

}  // namespace slowlight::nic
