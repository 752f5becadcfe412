// Keeps a flow's `round_trip_min`, by one rule. Whenever its way may have changed, that starts again from the
// connection's `round_trip`, and only what has gone by the present way lowers it.
//
// Too low a value takes cable for a queue, and the flow starves. Too high a one takes a queue for cable, and
// the flow starves the others. So where the NIC cannot know which way the switches chose, a flow with
// selective repeat sounds it: a short packet takes that way at the priority of replies, and so passes a queue
// that never empties.
#pragma once

#include "law_state.h"

static inline void law_forget_way(struct nic_connection* c) {
  law_of(c)->flow.round_trip_min = c->round_trip;
  law_of(c)->sound_at = c->flowlet_gap == NIC_NEVER ? NIC_NEVER : 0;
}

// Before anything uses `round_trip_min`, since routes may have changed.
static inline void law_follow_path(const struct nic_device* d, struct nic_connection* c) {
  struct law_connection* own = law_of(c);
  if (own->round_trip == c->round_trip && own->longest_round_trip == c->longest_round_trip &&
      own->routed_at == c->routed_at)
    return;
  own->quickest = own->round_trip = c->round_trip;
  own->longest_round_trip = c->longest_round_trip;
  own->routed_at = c->routed_at;
  own->routes_since = own->way_since = d->now;
  law_forget_way(c);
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
  if (round_trip < own->quickest && d->now - age >= own->routes_since) own->quickest = round_trip;
  if (round_trip < own->flow.round_trip_min && d->now - age >= own->way_since)
    own->flow.round_trip_min = round_trip;
}

// Call it before a packet leaves.
static inline void law_note_departure(const struct nic_device* d, struct nic_connection* c) {
  if (d->now - law_of(c)->pacer.sent_at < c->flowlet_gap) return;
  law_forget_way(c);
  law_of(c)->way_since = d->now;
}

// A pause may also arise on the way, and acknowledgements have flowlets of their own.
static inline void law_note_ack(struct nic_device* d, struct nic_connection* c, const struct law_event* ack) {
  struct law_connection* own = law_of(c);
  if (d->now - own->acked_at >= c->flowlet_gap) {
    law_forget_way(c);
  } else if (law.delivery == LAW_SELECTIVE && d->now >= own->sound_at && c->acked < c->posted &&
             d->now - ack->round_trip >= own->way_since) {
    own->sound_at = d->now + c->round_trip;
    nic_reply(c->id, &(struct nic_packet){.kind = SR_SOUNDING,
                                          .flags = NIC_STAMPED,
                                          .path = ack->path,
                                          .priority = law_reply_priority(d, c),
                                          .word_count = 2,
                                          .words = {0, ack->path}});
  }
  own->acked_at = d->now;
}

// A sounding's words are when it left, and its path.
static inline void law_echo(struct nic_device* d, struct nic_connection* c) {
  nic_reply(c->id, &(struct nic_packet){.kind = SR_ECHO,
                                        .path = sr_path(d->in.words[1]),
                                        .priority = law_reply_priority(d, c),
                                        .word_count = 1,
                                        .words = {d->in.words[0]}});
}

// It may have waited for a packet at each port, so soundings go on until one brings nothing new.
static inline void law_take_echo(const struct nic_device* d, struct nic_connection* c) {
  struct law_connection* own = law_of(c);
  const int64_t sent_at = (int64_t)d->in.words[0], round_trip = d->now - sent_at + c->payload_time;
  if (sent_at >= own->way_since && round_trip >= own->flow.round_trip_min) own->sound_at = NIC_NEVER;
  law_measure(d, c, d->now - sent_at, round_trip);
}
