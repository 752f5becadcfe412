// Spaces one flow's packets at a rate.
//
// A packet that is due may have to wait for other flows' turns. Later ones make that good, or flows whose
// rates fit the link would lock each other into lower ones. They make good no more than one round of turns,
// so no burst follows a pause, or a spell in which the flow could not send.
#pragma once

#include <stdbool.h>

#include "slowlight_nic.h"

// What the flows of a NIC share.
struct pacers {
  int64_t bytes_sent;
  int64_t sending;  // how many have a packet that is due, or will be
};

struct pacer {
  int64_t sent_at;      // of the last packet
  int64_t lag;          // how much of its lateness is to be made good
  int64_t due_at;       // of the next, or NIC_NEVER
  int64_t nic_bytes;    // that all the NIC's flows had sent, with the last
  uint32_t wire_bytes;  // of the last
  bool is_sending;
};

// Returns `due_at`. A rate of 0 is no limit.
static inline int64_t pacer_plan(struct pacer* p, struct pacers* all, int64_t now, double rate,
                                 bool may_send) {
  if (may_send != p->is_sending) {
    all->sending += may_send - p->is_sending;
    p->is_sending = may_send;
  }
  const double gap = rate > 0 ? 8.0 * NIC_SECOND * p->wire_bytes / (rate > 1 ? rate : 1) : 0;
  const int64_t paced = p->sent_at - p->lag + (int64_t)gap;
  const int64_t earliest = p->due_at < now && rate > 0 ? p->due_at : now;
  return p->due_at = !may_send ? NIC_NEVER : paced > earliest ? paced : earliest;
}

static inline void pacer_count(struct pacer* p, struct pacers* all, const struct nic_device* d,
                               uint32_t wire_bytes) {
  int64_t most = p->lag;
  if (most != 0 || all->bytes_sent != p->nic_bytes) {
    const double byte_time = 8.0 * NIC_SECOND / (double)d->rate;
    const int64_t others =
        p->wire_bytes != 0 ? (int64_t)(byte_time * (double)(all->bytes_sent - p->nic_bytes)) : 0;
    const int64_t round = (int64_t)(byte_time * (double)(all->sending * d->mtu));
    const int64_t longest = others > round ? others : round;
    most = p->lag + others < longest ? p->lag + others : longest;
  }
  const int64_t late = d->now - p->due_at;
  p->lag = late < most ? late : most;
  p->sent_at = d->now;
  p->due_at = d->now - p->lag;
  p->wire_bytes = wire_bytes;
  p->nic_bytes = all->bytes_sent += wire_bytes;
}
