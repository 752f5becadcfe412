// Keeps a flow's `round_trip_min`. Whenever its routes have changed, that starts again from the connection's
// `round_trip`, and only what has gone by the present routes lowers it.
//
// Too low a value takes cable for a queue, and the flow starves. Too high a one takes a queue for cable, and
// the flow starves the others. So where the NIC cannot know which way the switches chose, nothing is guessed:
// the packets are timed, and each acknowledgement gives its round trip less all the waits in it.
#pragma once

#include "law_state.h"

// Before anything uses `round_trip_min`, since routes may have changed.
static inline void law_follow_path(const struct nic_device* d, struct nic_connection* c) {
  struct law_connection* own = law_of(c);
  if (law_knows_path(c)) return;
  own->flow.round_trip_min = own->quickest = own->round_trip = c->round_trip;
  own->longest_round_trip = c->longest_round_trip;
  own->ways_differ = c->ways_differ;
  own->routes_since = d->now;
  if (law.delivery != LAW_SELECTIVE) return;
  struct law_any_order* any = law_delivery(c);
  const uint32_t blocks = sr_blocks_for(d, c->longest_round_trip);
  if (any->sender.blocks_max < blocks) any->sender.blocks_max = blocks;
  if (any->round_trip_peak < c->longest_round_trip) any->round_trip_peak = c->longest_round_trip;
}

// A flow that moves again before it has heard of its last move has no one path.
static inline void law_take_path(const struct nic_device* d, struct nic_connection* c, uint16_t path) {
  if (c->path == path || c->path == NIC_PATHS) return;
  c->path = d->now < law_of(c)->moving_until ? NIC_PATHS : path;
  law_of(c)->moving_until = d->now + c->round_trip;
}

static inline void law_measure(const struct nic_device* d, struct nic_connection* c, int64_t age,
                               int64_t round_trip) {
  struct law_connection* own = law_of(c);
  if (d->now - age < own->routes_since) return;
  if (round_trip < own->quickest) own->quickest = round_trip;
  if (round_trip < own->flow.round_trip_min && !c->ways_differ) own->flow.round_trip_min = round_trip;
}

// For the acknowledgement that has come.
static inline void law_note_ack(const struct nic_device* d, struct nic_connection* c, int64_t round_trip) {
  const int64_t unqueued = round_trip - d->in.waited;
  if (c->ways_differ && d->in.flags & NIC_TIMED && unqueued > 0) law_of(c)->flow.round_trip_min = unqueued;
  if (d->in.words[SR_FACTS] & SR_FULL) law_measure(d, c, round_trip, round_trip);
}

// For a law: the round trip that a window must fill, by whichever way the switches send it.
static inline int64_t law_pipe_time(const struct law_event* e) {
  return e->connection->ways_differ ? e->connection->round_trip : e->flow->round_trip_min;
}
