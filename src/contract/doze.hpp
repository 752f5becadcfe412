// How a host with Linux's stack is left asleep while packets come and go. Usable without libc.
//
// Its kernel hears of a packet only at the next interrupt, and to wake a cold process costs as much as
// several packets. So a host whose threads all sleep says how long nothing can reach its kernel, and what its
// NIC will send meanwhile. The worker sends those packets for it, and keeps its arrivals here. When the host
// does run it goes through all those events at their own times, as if its last horizon had been a late one.
#pragma once

#include "contract/transmit_pool.hpp"

namespace slowlight::contract {

struct alignas(Arrival::kAlignment) Doze {
  static constexpr uint32_t kPlannedMax = 61;

  // This, and then the held arrivals' bytes. It is the part of the pool that Linux's stack has no use for.
  static constexpr Region place(uint32_t mtu) {
    const uint64_t begin =
        PoolLayout::kRepeated.offset + PoolLayout::kRepeatedBytesMax + (mtu + 63) / 64 * 64;
    return {begin, PoolLayout(mtu).tails().end() - begin};
  }

  const uint8_t* held_bytes(const Arrival& arrival) const {
    return reinterpret_cast<const uint8_t*>(this) + size_t{Arrival::kAlignment} * arrival.offset;
  }

  bool is_allowed;  // written once, by the worker

  // Set by the host at the end of an activation.
  VirtualTime until;  // it must run for this time,
  Duration patience;  // and for so long after an arrival, and for any pause frame
  uint32_t planned_count;

  // Set by the worker for the next.
  uint32_t held_count;      // so many of the first arrivals have offsets from here
  uint32_t departed_count;  // of the planned, which the host counts down instead of listing them

  Departure planned[kPlannedMax];  // all that start before `until`
};

}  // namespace slowlight::contract
