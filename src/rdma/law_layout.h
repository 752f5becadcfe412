// What the hooks of law_hooks.h keep for a law. The NIC reads it too: see nic_steady.cpp.
#pragma once

#include "go_back_n.h"
#include "pacer.h"

struct law_nic {
  int64_t cnp_interval, ack_delay, reordering;
  struct pacers pacers;
  uint32_t ack_every;
  int32_t reply_priority;  // negative for the default
  uint32_t state_bytes;    // the law's own in each connection, as a multiple of 8
  uint32_t hears_acks;
  uint32_t congested_peer;  // the last that answered a probe and had no data to acknowledge,
  int64_t congested_at;     // and when
  uint64_t settings[];
};

// A connection's state is this, the law's own, and then a law_in_order or a law_any_order.
struct law_connection {
  struct law_flow flow;
  struct pacer pacer;
  int64_t round_trip, longest_round_trip, ways_differ;  // the connection's, as last seen
  int64_t is_uncounted;  // the NIC has sent packets, or taken acknowledgements, since `in_flight` was set
  int64_t quickest;      // round trip, by any way that it has taken
  int64_t routes_since;  // what left before says nothing of that, or of `round_trip_min`
  int64_t moving_until;  // a round trip after the law last chose another path
  uint64_t state[];
};

struct law_in_order {
  struct go_back_n reliable;
  int64_t quiet_until;       // as a receiver, it sends no CNP before
  int64_t told, told_bytes;  // the packets of which the `ack` hook knows, and their payload
};

static inline struct law_nic* law_nic(struct nic_device* d) { return (struct law_nic*)d->state; }
static inline struct law_connection* law_of(struct nic_connection* c) {
  return (struct law_connection*)c->state;
}

static inline bool law_knows_path(struct nic_connection* c) {
  const struct law_connection* own = law_of(c);
  return own->round_trip == c->round_trip && own->longest_round_trip == c->longest_round_trip &&
         own->ways_differ == c->ways_differ;
}
