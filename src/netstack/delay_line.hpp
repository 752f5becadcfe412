// Holds copies of received packets for a fixed time and then passes them up, in order.
// It serves host.rx_delay and, with no delay, loopback: a packet for this host is handled as an event of its
// own, so no protocol is ever entered from inside itself.
#pragma once

#include "freestanding/ring.hpp"
#include "netstack/endpoint.hpp"
#include "nic/nic.hpp"

namespace slowlight::netstack {

class DelayLine {
 public:
  struct Item {
    Arrival arrival;   // its time is when it entered
    uint8_t* packet;   // from the arena, `arrival.bytes` long
    Duration drawn{};  // beyond the line's delay; it must not let the item overtake another
  };
  using Handler = void (*)(void* receiver, const Item& item);

  DelayLine(const nic::HostContext& context, Duration delay, Handler handler, void* receiver)
      : context_(context), delay_(delay), handler_(handler), receiver_(receiver) {}

  // An empty one with the same receiver, in the arena.
  DelayLine* make_twin() const {
    return context_.arena.create<DelayLine>(context_, delay_, handler_, receiver_);
  }

  // Takes over the item's packet.
  void push(const Item& item) {
    items_.push_back(context_.arena, item);
    if (items_.size() == 1) arm();
  }

  // Passes all on at once, and keeps no memory.
  void flush() {
    while (!items_.empty()) pass_on({});
    items_.release(context_.arena);
    context_.timers.cancel(timer_);
  }

 private:
  void arm() { context_.timers.arm(timer_, items_.front().arrival.time + delay_ + items_.front().drawn); }

  void pass_on(VirtualTime) {
    const Item item = items_.pop_front();
    if (!items_.empty()) arm();
    handler_(receiver_, item);
    context_.arena.free(item.packet, item.arrival.bytes);
  }

  const nic::HostContext context_;
  const Duration delay_;
  const Handler handler_;
  void* const receiver_;
  Ring<Item> items_;
  Timer timer_ = Timer::calling<&DelayLine::pass_on>(this);
};

}  // namespace slowlight::netstack
