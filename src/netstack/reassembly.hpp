// Puts fragmented packets together again. Incomplete ones are given up by Linux's limits.
#pragma once

#include "netstack/ip.hpp"

namespace slowlight::netstack {

class Reassembly {
 public:
  // The fragments of one packet.
  class Partial : public ListNode<> {
   public:
    // Valid once it is complete.
    Inbound whole() const { return {bytes_.data(), static_cast<uint32_t>(bytes_.size()), origin_}; }

    Partial(Arena& arena, VirtualTime deadline, Inbound::Origin origin)
        : deadline_(deadline), origin_(origin), bytes_(arena), fragments_(arena) {}

   private:
    friend class Reassembly;

    struct Fragment {
      Arrival arrival;
      uint32_t begin;  // within the body
      uint32_t end;
      uint32_t run_begin;  // of those before it that came in order, and without a gap
    };

    VirtualTime deadline_;
    Inbound::Origin origin_;    // kLink or kLoopback
    uint32_t last_number_ = 0;  // see fragments_from_
    uint32_t id_ = 0;
    uint32_t received_bytes_ = 0;
    uint32_t body_bytes_ = 0;  // known from the last fragment
    Vector<uint8_t> bytes_;    // a header without options, and the body so far
    Vector<Fragment> fragments_;
  };

  explicit Reassembly(Ip& ip) : ip_(ip), fragments_from_(ip.arena()) {}
  ~Reassembly() { ip_.timers().cancel(timer_); }

  // Returns the packet if this fragment completes it. The caller delivers it and then calls finish().
  Partial* add(const Inbound& fragment, const Arrival& arrival);

  // Frees it. If it was dropped, so was each of its fragments.
  void finish(Partial& partial, Outcome outcome);

  void discard_all() {
    for (Family& family : families_)
      while (Partial* oldest = family.partials.front()) finish(*oldest, {DropReason::kDiscarded});
  }

  // For a host without programs, which must not keep a finished run going. Only arrivals then end the waits.
  void stop_timer() {
    has_timer_ = false;
    set_timer();
  }

 private:
  struct Family {
    List<Partial> partials;  // oldest first
    uint64_t held_bytes = 0;
  };

  Family& family_of(const IpHeader& header) { return families_[header.is_ipv6()]; }
  Partial& partial_for(const Inbound& fragment, const Arrival& arrival);
  void count_goodput(const Partial& partial);
  void give_up_stale(VirtualTime now);
  void set_timer();

  Ip& ip_;
  Family families_[2];
  bool has_timer_ = true;
  Timer timer_ = Timer::calling<&Reassembly::give_up_stale>(this);
  Vector<uint32_t> fragments_from_;  // how many have come from each host whose stack is Linux's
};

}  // namespace slowlight::netstack
