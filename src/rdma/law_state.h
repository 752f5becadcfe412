// The rest of what the hooks of law_hooks.h keep for a law, and how they call it.
#pragma once

#include <stddef.h>

#include "law_layout.h"
#include "selective_repeat.h"

static const struct law law;

struct law_any_order {
  struct sr_receiver receiver;
  int64_t round_trip_peak;  // the longest of late
  int64_t round_trip_last;  // or 0
  int64_t active_at;        // when a packet or a probe last left, or a reply came that was no ACK
  int64_t silent_since;     // towards the queue pair's timeout: no reply has come,
  int64_t stalled_since;    // or none that shows data getting through
  int32_t probes;           // since data was last known to reach the peer,
  uint8_t stalls;           // and timeouts since then in which it has answered
  bool is_answered : 1;     // the last probe
  bool is_congested : 1;    // or any since data was last known to reach the peer
  uint16_t spread;          // by which the next wait is longer, in 65,536ths
  int64_t shortfall;        // of the packets that were sent, and of which the `ack` hook has not been told
  int32_t untold;           // packets that other replies have acknowledged since the last ACK
  bool may_reorder;         // it has changed its path, or the peer has seen packets overtake
  struct sr_sender sender;
};

// In go-back-N, an acknowledgement's words are SR_STAMP, SR_FACTS with these, and then the hops.
enum { LAW_COUNT_SHIFT = 8, LAW_ROUTE_SHIFT = 32, LAW_FIRST_HOP = 2 };

static inline void* law_settings(struct nic_device* d) {
  return law.settings_bytes != 0 ? law_nic(d)->settings : NULL;
}
static inline void* law_delivery(struct nic_connection* c) {
  return law_of(c)->state + (law.state_bytes + 7) / 8;
}

// Below their data's priority, replies would starve.
static inline uint8_t law_reply_priority(struct nic_device* d, const struct nic_connection* c) {
  if (law_nic(d)->reply_priority >= 0) return law_nic(d)->reply_priority;
  return c->priority > 6 ? c->priority : 6;
}

// After any reply. Where an incast's probes are dropped with its data, silence does not show that a peer is
// gone.
static inline void law_note_answer(struct nic_device* d, struct nic_connection* c) {
  struct law_any_order* any = law_delivery(c);
  any->is_congested = any->is_answered;
  if (!any->is_answered) return;
  law_nic(d)->congested_peer = c->peer_address;
  law_nic(d)->congested_at = d->now;
}

// By what the peer has last told this connection, or has just told another.
static inline bool law_is_congested(struct nic_device* d, struct nic_connection* c) {
  return ((struct law_any_order*)law_delivery(c))->is_congested ||
         (law_nic(d)->congested_peer == c->peer_address && d->now - law_nic(d)->congested_at < c->timeout);
}

static inline void law_tell(void (*hook)(const struct law_event*), struct nic_device* d,
                            struct nic_connection* c, struct law_event* event) {
  if (!hook) return;
  event->device = d;
  event->connection = c;
  event->flow = &law_of(c)->flow;
  event->settings = law_settings(d);
  event->state = law.state_bytes != 0 ? law_of(c)->state : NULL;
  if (law.send || law.refresh) event->flow->send_idle_until = 0;  // this hook may change what those would do
  hook(event);
  if (!(event->flow->window >= 0)) nic_fail("a flow's window is negative or not a number");
  if (!(event->flow->rate >= 0)) nic_fail("a flow's rate is negative or not a number");
}

static inline double law_size(struct nic_connection* c, int32_t packets, int64_t shortfall) {
  return shortfall == 0 ? packets : packets - (double)shortfall / law_of(c)->flow.packet_bytes;
}

// Brings `in_flight` and its size up to date. Returns the shortfall of all that is unacknowledged.
static inline int64_t law_count(struct nic_connection* c) {
  struct law_flow* flow = &law_of(c)->flow;
  int64_t flying = 0, lost = 0;
  if (law.delivery == LAW_SELECTIVE) {
    struct sr_sender* sender = &((struct law_any_order*)law_delivery(c))->sender;
    flow->in_flight = sender->flying;
    flying = sr_shortfall(c, c->acked, sender->next);
    if (flying != 0 && sender->lost != 0) lost = sr_shortfall_of(sender, c, true);
    if (flying != 0 && sender->flying != sender->next - c->acked) flying = sr_shortfall_of(sender, c, false);
  } else {
    const int64_t next = ((struct law_in_order*)law_delivery(c))->reliable.next;
    flow->in_flight = (int32_t)(next - c->acked);
    flying = sr_shortfall(c, c->acked, next);
  }
  flow->size_in_flight = law_size(c, flow->in_flight, flying);
  return flying + lost;
}

// So many have been given up since the last count.
static inline void law_count_lost(struct nic_device* d, struct nic_connection* c, int32_t packets,
                                  bool is_trimmed) {
  const double before = law_of(c)->flow.size_in_flight;
  law_count(c);
  struct law_event loss = {
      .packets = packets, .size = before - law_of(c)->flow.size_in_flight, .is_trimmed = is_trimmed};
  if (packets != 0) law_tell(law.loss, d, c, &loss);
}
