// When each of some packets will leave one port with strict priorities, if none is dropped.
//
// Whether a packet has to wait, and how many leave before the next one comes, are branches that no processor
// can predict. Here neither is asked: a packet starts when it has come and the one before it has ended. Only
// one that outranks some that still wait takes more, since it goes ahead of them and delays them.
#pragma once

#include <algorithm>
#include <span>

#include "fabric/arrival_order.hpp"

namespace slowlight {

struct Booking {
  VirtualTime start;
  VirtualTime end;
  const Packet* packet;
  uint32_t priority;
  uint32_t is_queued;  // since before these arrivals; a whole word, so that copies are aligned
};

class Timetable {
 public:
  // Of arrivals, and of queued packets. One packet may have to go ahead of all the others.
  static constexpr size_t kBatchMax = 48;

  // Calls `run` at least once, with a batch of the sorted arrivals and the time up to which no other comes.
  static void in_batches(PortArrivals arrivals, VirtualTime horizon, auto&& run) {
    do {
      const PortArrivals batch = arrivals.first(std::min(arrivals.size(), kBatchMax));
      arrivals = arrivals.subspan(batch.size());
      run(batch, arrivals.empty() ? horizon : batch.back()->time + Duration{1});
    } while (!arrivals.empty());
  }

  // `room` holds one more than will be added.
  Timetable(Booking* room, VirtualTime busy_until) : first_(room + 1), last_(room), end_(busy_until) {
    *room = {.start = time_from_ps(-1), .end = busy_until};
  }

  // First those that are queued, in the order in which they would leave.
  void add_queued(const Packet& packet, Duration length) {
    *++last_ = {end_, end_ + length, &packet, packet.priority(), 1};
    end_ += length;
  }

  // Then those that arrive, in order. The booking stays where it is until the next add().
  const Booking* add(const Packet& packet, Duration length) {
    const uint32_t priority = packet.priority();
    const VirtualTime now = packet.time;
    VirtualTime start = std::max(end_, now);
    end_ = start + length;
    Booking* place = ++last_;
    // Both differences are negative. As two tests, each would be guessed wrong much more often.
    while ((to_ps(now - place[-1].start) & (int64_t{place[-1].priority} - priority)) < 0) {
      const Booking& yielding = place[-1];
      start = yielding.start;
      *place-- = {start + length, yielding.end + length, yielding.packet, yielding.priority,
                  yielding.is_queued};
    }
    *place = {start, start + length, &packet, priority, 0};
    return place;
  }

  // Or all of them, if they and the queue have one priority, which makes the port a plain queue. Returns false
  // if they have not, and the timetable is then useless. For the bytes, see note_queue().
  bool add_alike(PortArrivals arrivals, uint32_t priority, uint64_t byte_ps, uint32_t& flags, uint32_t staying,
                 uint32_t bound, uint32_t& peak) {
    static_assert(offsetof(Packet, flags) == offsetof(Packet, tos) + 2);
    const uint32_t usual = priority << 5;
    uint32_t others = 0;  // the bits of any TOS, TTL and flags that differ from that
    for (VirtualTime start = last_->start; const Packet* packet : arrivals) {
      uint32_t bits = 0;
      std::memcpy(&bits, reinterpret_cast<const char*>(packet) + offsetof(Packet, tos), sizeof bits);
      others |= bits ^ usual;
      const uint32_t bytes = packet->bytes;
      const bool follows = start > packet->time;
      start = time_from_ps(std::max(to_ps(end_), to_ps(packet->time)));  // as numbers, or GCC branches
      end_ = start + Duration{byte_ps * wire_bytes(bytes)};
      *++last_ = {start, end_, packet, priority, 0};
      note_queue(last_, bytes, follows, staying, bound, peak);
    }
    flags |= others >> 16;
    return (others & 0xff) >> 5 == 0;
  }

  // Follows the peak of a packet's queue, of which some bytes are `staying` beyond the timetable. It holds at
  // most `bound`: all that came since it was last empty. Only beyond the peak is that worth a count.
  static void note_queue(const Booking* booking, uint32_t bytes, bool follows_its_like, uint32_t staying,
                         uint32_t& bound, uint32_t& peak) {
    bound = std::max(bound & -uint32_t{follows_its_like}, staying) + bytes;
    if (bound > peak) [[unlikely]] {
      bound = staying + bytes_up_to(booking);
      peak = std::max(peak, bound);
    }
  }

  // Whether the packet before this one has its priority, and has not begun by `now`.
  static bool follows_its_like(const Booking* booking, VirtualTime now) {
    return (int{booking[-1].priority == booking->priority} & int{booking[-1].start > now}) != 0;
  }

  // Of a packet that has just been added, and all of its priority that wait before it.
  static uint32_t bytes_up_to(const Booking* booking) {
    const VirtualTime now = booking->packet->time;
    uint32_t bytes = booking->packet->bytes;
    while (follows_its_like(booking, now)) bytes += (--booking)->packet->bytes;
    return bytes;
  }

  VirtualTime end() const { return end_; }
  std::span<const Booking> bookings() const { return {first_, last_ + 1}; }

  // Before the first lies one that ends when the port was free.
  std::span<const Booking> starting_before(VirtualTime horizon) const {
    const Booking* last = last_;
    while (last->start >= horizon) --last;
    return {first_, last + 1};
  }

 private:
  Booking* first_;
  Booking* last_;
  VirtualTime end_;
};

}  // namespace slowlight
