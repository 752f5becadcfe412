// RoCE's reliability, for transports to build on: packets are accepted in order only, a gap gets one NACK,
// and the sender then repeats all from there on. The caller paces, and sets `send_at`.
#pragma once

#include <stdbool.h>

#include "slowlight_nic.h"

struct go_back_n {
  int64_t next;      // to send
  int64_t acked;     // as last seen
  int64_t asked;     // 1 + the last packet that asked for an acknowledgement
  int64_t repeated;  // 1 + the packet to which it last went back
  int64_t missed;    // 1 + the peer's packet whose absence it last reported
  bool has_timed_out;
};

// Of sixteen bits.
static inline int64_t gbn_draw(const struct nic_device* d, const struct nic_connection* c) {
  const uint64_t golden = 0x9e3779b97f4a7c15, key = (d->seed + (uint64_t)d->now + c->id) * golden;
  return (int64_t)((key ^ key >> 32) * golden >> 48);
}

// InfiniBand lets a NIC take one to four timeouts to notice one. Were all NICs exact, senders that have lost
// their packets together would repeat them together, and lose them again. So after a connection's first
// timeout, each wait is drawn from one to two.
static inline int64_t gbn_deadline(const struct go_back_n* g, const struct nic_device* d,
                                   const struct nic_connection* c) {
  if (!g->has_timed_out || c->timeout == NIC_NEVER) return d->now + c->timeout;
  return d->now + c->timeout + gbn_draw(d, c) * (c->timeout >> 16);
}

static inline bool gbn_has_more(const struct go_back_n* g, const struct nic_connection* c) {
  return g->next < c->posted;
}

// For `transmit`, if there is more. The caller has filled in the path, the words and its own flags.
// The timeout runs only while an acknowledgement is due, or it would pass between a slow sender's packets.
static inline uint32_t gbn_send(struct go_back_n* g, const struct nic_device* d, struct nic_connection* c,
                                struct nic_packet* packet, uint32_t ack_every) {
  packet->number = g->next;
  if ((g->next + 1) % ack_every == 0) packet->flags |= NIC_WANTS_ACK;
  const uint32_t wire_bytes = nic_send(packet);
  g->next = packet->number;
  if (packet->flags & NIC_WANTS_ACK || g->next == c->posted) g->asked = g->next;
  if (c->timer_at == NIC_NEVER && c->acked < g->asked) c->timer_at = gbn_deadline(g, d, c);
  return wire_bytes;
}

// For data that arrives. Returns the kind of reply that is due, or NIC_DATA for none.
static inline uint16_t gbn_receive_data(struct go_back_n* g, const struct nic_device* d,
                                        const struct nic_connection* c) {
  if (d->in.flags & NIC_RETURNED) return NIC_DATA;
  if (d->in.number > c->delivered || d->in.flags & NIC_TRIMMED) {
    if (g->missed == c->delivered + 1) return NIC_DATA;
    g->missed = c->delivered + 1;
    return NIC_NACK;
  }
  const uint32_t result = nic_accept();
  if (result != NIC_REFUSED)
    return result == NIC_DUPLICATE || d->in.flags & NIC_WANTS_ACK ? NIC_ACK : NIC_DATA;
  g->missed = c->delivered + 1;
  return NIC_DATA;
}

static inline void gbn_go_back(struct go_back_n* g, struct nic_connection* c) {
  g->next = g->asked = c->acked;
  g->repeated = c->acked + 1;
  c->timer_at = NIC_NEVER;
}

// For an ACK, a NACK, a response or NIC_RESEND.
static inline void gbn_receive_reply(struct go_back_n* g, const struct nic_device* d,
                                     struct nic_connection* c) {
  if (g->next < c->acked) g->next = c->acked;
  if (g->acked < c->acked) c->timer_at = c->acked < g->asked ? gbn_deadline(g, d, c) : NIC_NEVER;
  g->acked = c->acked;
  const bool lost_response = d->in.number > c->acked && g->repeated != c->acked + 1;
  if (lost_response || d->in.kind == NIC_RESEND || (d->in.kind == NIC_NACK && d->in.number >= c->acked))
    gbn_go_back(g, c);
}

// For `timer`.
static inline void gbn_time_out(struct go_back_n* g, struct nic_connection* c) {
  nic_timed_out(c->id);
  g->has_timed_out = true;
  gbn_go_back(g, c);
}
