// A switch's output port: a transmitter, and a FIFO queue for each priority.
//
// A packet leaves the buffer when its serialization starts, so the end of a transmission is an event only if
// something waits for it. One that leaves in the batch in which it came touches the first cache line alone.
#pragma once

#include <array>
#include <bit>
#include <vector>

#include "experiment/switch_settings.hpp"
#include "fabric/link_ends.hpp"

namespace slowlight {

struct alignas(64) SwitchPort {
  SwitchPort(const Layout& layout, LinkId link) : transmitter(layout, link) {}

  // Of a queued packet, or kNever, which is all ones. It has no branch, which would often be mispredicted.
  VirtualTime next_start() const {
    return time_from_ps(to_ps(busy_until) | (to_ps(kNever) & -int64_t{occupied == 0}));
  }

  // A picosecond in which both happen starts the next packet first, and then handles arrivals.
  VirtualTime busy_until;
  uint64_t queued_bytes = 0;
  [[no_unique_address]] Transmitter transmitter;
  uint32_t occupied = 0;  // a bit for each priority that has a packet

  std::array<uint32_t, kPriorities> bytes_at{};  // by priority
  std::array<uint32_t, kPriorities> tails{};     // in the element's QueueStore, where occupied
};
static_assert(sizeof(SwitchPort) == 128);

// PortSettings in the form that is quickest to use.
struct PortRules {
  const PortSettings* settings = nullptr;
  uint64_t buffer_bytes = 0;             // all ones beside a shared buffer
  uint64_t unmarked_bytes = UINT64_MAX;  // no queue of up to this gets a mark
  uint32_t byte_ps = 0;                  // 0 if a byte does not take a whole number of picoseconds
  uint32_t byte_ps_min = 0;              // rounded down, and below 2^31
  uint32_t calm_bytes = 0;               // no queue of up to this marks, trims or drops
  bool per_priority = false;
  bool marks_at_dequeue = false;
  bool faces_host = false;

  Duration serialization(uint32_t bytes) const {
    return byte_ps != 0 ? Duration{uint64_t{byte_ps} * wire_bytes(bytes)}
                        : settings->rate.serialization(bytes);
  }
  uint64_t queue_bytes(const SwitchPort& port, uint32_t priority) const {
    return per_priority ? port.bytes_at[priority] : port.queued_bytes;
  }
  // A bit for each priority whose bytes count for the packet's queue.
  uint32_t sharing_with(const Packet& packet) const {
    return per_priority ? 1U << packet.priority() : UINT8_MAX;
  }
};

inline bool is_time(VirtualTime time) { return time >= kTimeZero && time < kNever; }
inline uint32_t highest_priority(uint32_t mask) { return std::bit_width(mask) - 1; }

// The queued packets of all of an element's ports, as circular lists. The slot freed last is used next, which
// keeps short queues within a few cache lines.
class QueueStore {
 public:
  [[gnu::always_inline]] void push(SwitchPort& port, const Packet& packet) {
    if (free_ == kNone) [[unlikely]] {
      grow();
    }
    const uint32_t priority = packet.priority();
    const uint32_t index = free_;
    Slot& slot = slots_[index];
    free_ = slot.next;
    ++used_;
    slot.packet = packet;
    slot.next = index;
    slot.previous = port.tails[priority];
    // Without a branch: into an empty queue, the slot is linked in behind itself.
    const uint32_t has_tail = -(port.occupied >> priority & 1);
    std::swap(slot.next, slots_[(port.tails[priority] & has_tail) | (index & ~has_tail)].next);
    port.tails[priority] = index;
    port.occupied |= 1U << priority;
    port.bytes_at[priority] += packet.bytes;
    port.queued_bytes += packet.bytes;
  }

  // The packet lasts until the next push.
  Packet& pop(SwitchPort& port, uint32_t priority) {
    Slot& tail = slots_[port.tails[priority]];
    const uint32_t index = tail.next;
    Slot& head = slots_[index];
    port.occupied ^= uint32_t{&head == &tail} << priority;
    tail.next = head.next;
    head.next = free_;
    free_ = index;
    --used_;
    port.bytes_at[priority] -= head.packet.bytes;
    port.queued_bytes -= head.packet.bytes;
    return head.packet;
  }

  // Takes a packet out of its queue, wherever it stands. It lasts until the next push.
  Packet& remove(SwitchPort& port, uint32_t place) {
    // In a circle, a packet is the first when the one before it counts as the last.
    const uint32_t priority = at(place).priority();
    uint32_t& tail = port.tails[priority];
    const uint32_t last = tail;
    if (!is_first(port, place)) tail = before(place);
    slots_[slots_[place].next].previous = tail;
    Packet& packet = pop(port, priority);
    if (place != last) tail = last;
    return packet;
  }

  uint32_t size() const { return used_; }

  // A queue can be walked backwards, from its place in SwitchPort::tails to its first.
  const Packet& at(uint32_t place) const { return slots_[place].packet; }
  Packet& at(uint32_t place) { return slots_[place].packet; }
  uint32_t before(uint32_t place) const { return slots_[place].previous; }
  uint32_t first(const SwitchPort& port, uint32_t priority) const {
    return slots_[port.tails[priority]].next;
  }
  bool is_first(const SwitchPort& port, uint32_t place) const {
    return slots_[port.tails[slots_[place].packet.priority()]].next == place;
  }

  // From the highest priority, and in each from the oldest. Stops at, and returns, the first false.
  bool visit_while(const SwitchPort& port, auto&& visitor, uint32_t priorities = UINT32_MAX) {
    for (uint32_t left = port.occupied & priorities; left != 0; left ^= std::bit_floor(left)) {
      const uint32_t tail = port.tails[highest_priority(left)];
      uint32_t index = tail;
      do {
        index = slots_[index].next;
        if (!visitor(slots_[index].packet)) return false;
      } while (index != tail);
    }
    return true;
  }

  void visit(const SwitchPort& port, auto&& visitor, uint32_t priorities = UINT32_MAX) {
    const auto each = [&](Packet& packet) {
      visitor(packet);
      return true;
    };
    visit_while(port, each, priorities);
  }

  // Once a burst has passed, moves what is left of it together. `ports` are all that use the store.
  void tidy(std::span<SwitchPort> ports) {
    if (slots_.size() <= 2 * used_ + kSpareSlotsMax) return;
    QueueStore tidied;
    for (SwitchPort& port : ports) {
      const SwitchPort before = port;
      port.queued_bytes = port.occupied = 0;
      port.bytes_at = {};
      visit(before, [&](const Packet& packet) { tidied.push(port, packet); });
    }
    *this = std::move(tidied);
  }

  void prefetch() const {
    prefetch_bytes(slots_.data(), std::min(slots_.size(), kPrefetchSlotsMax) * sizeof(Slot));
  }

 private:
  static constexpr size_t kSpareSlotsMax = 64;
  static constexpr size_t kPrefetchSlotsMax = 512;  // a few full queues, which are walked a miss at a time
  static constexpr uint32_t kNone = UINT32_MAX;

  struct Slot {
    Packet packet;
    uint32_t next = kNone;
    uint32_t previous = kNone;  // means nothing in a queue's first
  };

  [[gnu::noinline]] void grow() {
    free_ = slots_.size();
    slots_.emplace_back();
  }

  std::vector<Slot> slots_;
  uint32_t free_ = kNone;
  uint32_t used_ = 0;
};

}  // namespace slowlight
