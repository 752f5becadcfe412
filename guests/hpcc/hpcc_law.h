// HPCC's law (Li et al., SIGCOMM 2019), for this guest and for the RDMA NIC's transport, which is in C.
//
// From two readings of a path's ports, a sender works out how full the busiest link is, and scales its window
// to hold that a little below capacity. Times are in nanoseconds, and windows in full packets.
#pragma once

#include <stdbool.h>
#include <stdint.h>

enum {
  // Times are cut to a nanosecond, so a rate over less than this would be off by over half a percent.
  HPCC_READINGS_APART_NS = 200,
  // After this many additive steps, the window grows by multiplication. A flow whose window is below a packet
  // hears only once in many round trips, and counts those instead.
  HPCC_ADDITIVE_STEPS = 5,
};

struct hpcc {
  int64_t round_trip;
  double window;
  double window_max;        // fills this host's link
  double increase;          // at each step; it is what makes flows converge to fair shares
  double reference_window;  // moves once a round trip, so that one queue is not reacted to twice
  double utilization;       // of the busiest link, queue included, averaged over a round trip
  int64_t multiplied_at;
  int64_t steps;  // since then
};

// Time and bytes wrap.
struct hpcc_hop {
  uint32_t time_ns, bytes_sent, queue_bytes, rate_mbps;
};

// The additive step, in bits a second. Shares are equal only if all flows have the same step and round trip.
// It is 80 bytes in that round trip, or in the paper's if that is shorter, and more if every NIC is faster
// than the paper's.
static inline double hpcc_step(double slowest_rate, double round_trip) {
  const double step_bytes = 80, paper_ns = 13000, paper_rate = 100e9;
  return 8e9 * step_bytes * (slowest_rate > paper_rate ? slowest_rate / paper_rate : 1) /
         (round_trip < paper_ns ? round_trip : paper_ns);
}

static inline void hpcc_start(struct hpcc* h, int64_t now, int64_t round_trip, double packet_time,
                              double step_share) {
  h->round_trip = round_trip;
  h->window = h->window_max = h->reference_window = (double)round_trip / packet_time;
  h->increase = h->window_max * step_share;
  h->utilization = 1;
  h->multiplied_at = now;
  h->steps = 0;
}

// For a flow that enters or leaves a detour. Its rate and its step stay as they are.
static inline void hpcc_set_round_trip(struct hpcc* h, int64_t round_trip) {
  if (round_trip == h->round_trip) return;
  const double scale = (double)round_trip / (double)h->round_trip;
  h->round_trip = round_trip;
  h->window *= scale;
  h->window_max *= scale;
  h->reference_window *= scale;
  h->increase *= scale;
}

// False if the `earlier` hops cannot be of the same ports.
static inline bool hpcc_measure(struct hpcc* h, const struct hpcc_hop* hops, const struct hpcc_hop* earlier,
                                uint32_t count) {
  double busiest = 0, interval = 0;
  for (uint32_t i = 0; i < count; ++i) {
    const struct hpcc_hop hop = hops[i], before = earlier[i];
    const int64_t elapsed = (int32_t)(hop.time_ns - before.time_ns);
    if (elapsed <= 0) continue;
    const double rate = (double)(hop.bytes_sent - before.bytes_sent) / (double)elapsed;
    const double capacity = hop.rate_mbps / 8000.0;
    // No port sends so fast. Two paths in 65,536 have one name.
    if (rate > 2 * capacity && rate > 2 * (before.rate_mbps / 8000.0)) return false;
    const double standing_queue = hop.queue_bytes < before.queue_bytes ? hop.queue_bytes : before.queue_bytes;
    // The queue is to be gone when the flow next reacts, and with a window below a packet that is later.
    const int64_t drain_time = h->window < 1 && elapsed > h->round_trip ? elapsed : h->round_trip;
    const double load = (rate + standing_queue / (double)drain_time) / capacity;
    if (load <= busiest) continue;
    busiest = load;
    interval = (double)elapsed;
  }
  const double weight = interval / (double)h->round_trip;
  h->utilization += (weight < 1 ? weight : 1) * (busiest - h->utilization);
  return true;
}

// `ends_round` if the reading is of a packet that left after the last round ended.
static inline void hpcc_react(struct hpcc* h, int64_t now, double target, bool ends_round) {
  const int64_t steps = h->window < 1 ? (now - h->multiplied_at) / h->round_trip : h->steps;
  const bool multiply = h->utilization >= target || steps >= HPCC_ADDITIVE_STEPS;
  const double window = h->reference_window * (multiply ? target / h->utilization : 1) + h->increase;
  const double least = 0.001 * h->window_max;  // a flow hears of a link that has come free only by sending
  h->window = window < least ? least : window > h->window_max ? h->window_max : window;
  if (!ends_round) return;
  h->reference_window = h->window;
  h->steps = multiply ? 0 : h->steps + 1;
  if (multiply) h->multiplied_at = now;
}
