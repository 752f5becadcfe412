// A host's network card, which has all its NICs. The host owns it, and every stack on the host sends and
// receives through it.
//
// The NICs share their buffers and their lists in the port, and each sends by an Egress of its own. That of
// the first is always there, and the others are made when they are first used. The card obeys pause frames,
// and passes all other arrivals on. Arrivals and the first NIC's starts happen for every packet, so the
// scheduler merges them in directly, with no Timer.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "base/prefetch.hpp"
#include "freestanding/ring.hpp"
#include "nic/activity.hpp"
#include "nic/draws.hpp"
#include "nic/egress.hpp"
#include "nic/goodput.hpp"

namespace slowlight::nic {

// What the NIC needs from whatever runs it.
struct HostHooks {
  void (*flush_port)();              // a list in the port is full: return once the worker has emptied it
  void (*fail)(const char* reason);  // fails the run; must not return
};

// The RDMA NICs of a host that has them. Packets pass through them, and wait there again. So it is
// they who say when a packet has left, or has reached another NIC of the host.
class Relay {
 public:
  // These tell of the packet that starts now, by the NIC's index.
  virtual void stamp_packet(uint32_t index) = 0;
  virtual void note_sent_inside(uint32_t index, uint32_t ip_bytes) = 0;

 protected:
  ~Relay() = default;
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
  Draws* draws() const { return draws_; }  // null if all the host's costs and delays are fixed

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

  // `number` is as in Sender::egress.
  Egress& egress(uint32_t number) { return number == 0 ? first_ : further_egress(number); }
  Egress& egress_of(const Sender& sender) { return egress(sender.egress); }

  void set_relay(Relay& relay);

  // From the relay, by the NIC's index. The second is about the oldest packet that has been sent inside.
  void count_left(uint32_t index, uint32_t ip_bytes) { relayed_[index].left.add(ip_bytes); }
  void pass_inside(uint32_t index, VirtualTime last_bit);

  // The egresses inside the host lead here.
  void set_inside(Outlet& outlet) { inside_ = &outlet; }
  Outlet& inside() { return *inside_; }

  // For Sender::on_departure. 0 if the packet is on its way out now, and otherwise a ticket for on_stamp.
  uint64_t await_stamp(Sender& sender, uint32_t egress, uint32_t priority);
  void take_stamp(uint32_t index, uint32_t priority, VirtualTime first_bit);  // from the relay

  // For a sender that is going away. Its packets still leave.
  void forget(Sender& sender);

  bool holds_unsent() const;

  // While it is mute, packets vanish instead of leaving. Only then may all that wait be discarded at once.
  void mute(bool is_mute);
  bool is_mute() const { return is_mute_; }
  void discard_waiting();

  // For each arrival in turn: when the stack may see it, which is in that order too. Empty if it is dropped.
  std::optional<VirtualTime> admit(const Arrival& arrival);

  // `time`, or the end of the host's pause in which it lies.
  VirtualTime awake_from(VirtualTime time) const;

  // The next arrival or start of a packet; kNever if there is none. Any send may change it.
  VirtualTime next_event() const { return std::min(next_arrival_, first_.next_start()); }

  // Runs that one event, with the clock at its time, and gives a packet to `stack.receive()`. At a tie the
  // arrival goes first, so a pause frame stops the packet that would start at that instant.
  [[gnu::always_inline]] void run_event(auto& stack) {
    if (next_arrival_ > first_.next_start()) return first_.start_next();
    const Arrival& arrival = *arrival_++;
    next_arrival_ = arrival_ != arrivals_end_ ? arrival_->time : kNever;
    if (arrival.bytes == 0) [[unlikely]]
      return egress(arrival.nic).pause(arrival.tos);
    (arrival.nic == 0 ? first_received_ : further_received_[arrival.nic - 1]).add(arrival.bytes);
    activity.add(Activity::kReceived, arrival.nic, arrival.bytes);
    stack.receive(arrival);
  }

  // The worker has sent so many of the first NIC's next packets already. They are counted down there.
  void skip_departures(uint32_t& count) { departed_ahead_ = count != 0 ? &count : nullptr; }

  // Enters a packet from the link that no one took in the run's log of drops.
  void report_drop(const Arrival& arrival, DropReason reason);

  // To be told of every byte from the link that a socket gets.
  GoodputMeter& goodput() { return goodput_; }

  // By the NIC's index. The first counts what still waits in the relay too.
  PacketTotals handed_over(uint32_t index) const;
  PacketTotals sent(uint32_t index) const;
  const PacketTotals& received(uint32_t index) const {
    return index == 0 ? first_received_ : further_received_[index - 1];
  }
  void reset_totals();  // of sent() and received()

  Activity activity;                                         // its reader clears it
  const Overflows& overflows() const { return overflows_; }  // if that has any
  void note_caught_up() { overflows_.has_ended = true; }     // a ring that had overflowed is half empty

 private:
  friend class Egress;

  struct AwaitedStamp {
    Sender* sender;  // may be null
    uint64_t ticket;
    uint32_t index, priority;
  };

  struct Relayed {
    PacketTotals left;
    Ring<Outbound> inside;   // that wait for their turns
    uint32_t discarded = 0;  // before those, of which the relay has yet to tell
  };

  Egress& further_egress(uint32_t number);
  void divert(const Outbound& packet, uint32_t number, VirtualTime last_bit);
  void follow_rates();
  bool prepare_listing(TransmitPool::Buffer buffer, uint32_t bytes);

  void depart(const Outbound& packet, uint32_t index, VirtualTime last_bit) {
    if (cable_.departure_count == contract::NicPort::kDeparturesMax || departed_ahead_) [[unlikely]] {
      if (!prepare_listing(packet.buffer, packet.bytes)) return;
    }
    activity.add(Activity::kSent, index, packet.bytes);
    pool_.depart(cable_, {last_bit, packet.buffer, packet.bytes, static_cast<uint16_t>(index)});
  }

  GoodputMeter goodput_;
  VirtualTime next_arrival_ = kNever;
  const Arrival* arrival_ = nullptr;  // the next of this activation's
  const Arrival* arrivals_end_ = nullptr;
  contract::NicPort& cable_;
  uint32_t* departed_ahead_ = nullptr;  // null once that is 0
  const HostContext context_;
  TransmitPool pool_;
  PacketTotals first_received_;
  const bool is_slowed_;  // by a fault, at some time
  Egress first_;

  PacketTotals further_received_[kHostNicsMax - 1];
  Vector<Egress*> further_;  // by number, and null until used
  Outlet* inside_ = nullptr;
  Relay* relay_ = nullptr;
  Relayed* relayed_ = nullptr;  // with it, by the NIC's index
  Ring<AwaitedStamp> awaited_stamps_;
  uint64_t last_ticket_ = 0;
  Overflows overflows_;
  HostHooks hooks_;
  Draws* const draws_;
  bool is_mute_ = false;
  uint32_t in_ring_ = 0;  // the arrivals that wait for the end of a pause, which is then:
  VirtualTime ring_ends_;
  PacketTotals sent_before_[kHostNicsMax];  // the last reset
};

}  // namespace slowlight::nic
