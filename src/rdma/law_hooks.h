// The transport that runs a law. It is the second half of slowlight_law.h, which alone includes it.
// While a law over RoCE has nothing to say, the NIC stands in for these hooks: see nic_steady.cpp.
#pragma once

#include "law_path.h"

#define LAW_HAS_HOOKS

#ifndef LAW_FLAT  // the program's own build has all that a packet's hooks call compiled into them
#define LAW_FLAT
#endif

static void law_setup(struct nic_device* d) {
  if (!law.open && !law.send && !law.ack && !law.cnp && !law.loss && !law.silence && !law.refresh)
    nic_fail("it has no `static const struct law law` that names a hook for flows");
  if (law.cnp && law.delivery != LAW_ROCE) nic_fail("a `cnp` hook needs `.delivery = LAW_ROCE`");
  d->device_bytes = sizeof(struct law_nic) + law.settings_bytes;
  d->connection_bytes =
      sizeof(struct law_connection) + (law.state_bytes + 7) / 8 * sizeof(uint64_t) +
      (law.delivery == LAW_SELECTIVE ? sizeof(struct law_any_order) + SR_BLOCKS_MIN * sizeof(struct sr_block)
                                     : sizeof(struct law_in_order));
  d->extended = d->data_words = law.delivery != LAW_ROCE;
  d->is_law = true;  // delete this from a copy that changes these functions, or the NIC goes on playing ours
  d->needs_ecn = law.needs_ecn;
  d->wants_ecn = law.delivery == LAW_ROCE && law.cnp;
  if (law.telemetry_hops == 0) return;
  if (law.delivery != LAW_GO_BACK_N) nic_fail("telemetry_hops needs LAW_GO_BACK_N");
  d->telemetry_hops = nic_whole_parameter("telemetry_hops", law.telemetry_hops, 1, NIC_HOPS_MAX);
}

static void law_start(struct nic_device* d) {
  struct law_nic* nic = law_nic(d);
  nic->ack_every = nic_whole_parameter("ack_every", law.ack_every != 0 ? law.ack_every : 1, 1, 1024);
  if (law.delivery == LAW_ROCE) {
    nic->cnp_interval = nic_time_parameter("cnp_interval", 4 * NIC_MICROSECOND, 0, NIC_SECOND);
    nic->reply_priority = nic_whole_parameter("cnp_priority", -1, 0, 7);
  } else if (law.delivery == LAW_SELECTIVE) {
    nic->reply_priority = nic_whole_parameter("ack_priority", -1, 0, 7);
    nic->ack_delay = nic_time_parameter("ack_delay", (double)d->round_trip / 4, 1000, NIC_SECOND);
    nic->reordering = nic_time_parameter("reordering", (double)d->round_trip, 1000, NIC_SECOND);
  }
  nic->state_bytes = (law.state_bytes + 7) / 8 * 8;
  nic->hears_acks = law.ack != NULL;
  if (law.start) law.start(d, law_settings(d));
}

static void law_open(struct nic_device* d, struct nic_connection* c) {
  const uint32_t roce_headers = 44, extended_headers = 72, framing = 38;
  const uint32_t headers = d->extended ? extended_headers + 16 * d->telemetry_hops : roce_headers;
  struct law_flow* flow = &law_of(c)->flow;
  flow->window = INT32_MAX;
  flow->review_at = NIC_NEVER;
  if (!law.send && !law.refresh) flow->send_idle_until = NIC_NEVER;
  law_follow_path(d, c);
  flow->packet_bytes = law_min(c->payload_bytes + headers, d->mtu) + framing;
  flow->packet_time = 8.0 * NIC_SECOND * flow->packet_bytes / (double)c->rate;
  if (law.delivery == LAW_SELECTIVE) ((struct law_any_order*)law_delivery(c))->sender.blocks = SR_BLOCKS_MIN;
  law_tell(law.open, d, c, &(struct law_event){0});
}

static inline struct nic_connection* law_counted(struct nic_connection* c) {
  if (law.delivery != LAW_ROCE || !law_of(c)->is_uncounted) return c;
  law_of(c)->is_uncounted = false;
  law_count(c);
  return c;
}

// A law may look at another flow, too.
#define nic_find(connection) law_counted(nic_find(connection))

// Before a hook that may call the law.
static inline void law_catch_up(struct nic_device* d, struct nic_connection* c) {
  law_follow_path(d, c);
  law_counted(c);
}

static void law_close(struct nic_device* d, struct nic_connection* c) {
  pacer_plan(&law_of(c)->pacer, &law_nic(d)->pacers, d->now, 0, false);
}

// By how much one packet may overtake another: a margin, and on several paths the queues that were seen
// lately. Were flows on one path to wait for those too, an incast's link would idle after its losses.
static inline int64_t law_reordering(struct nic_device* d, struct nic_connection* c) {
  const struct law_any_order* any = law_delivery(c);
  return law_nic(d)->reordering + law_nic(d)->ack_delay +
         (any->may_reorder ? 2 * (any->round_trip_peak - law_of(c)->quickest) : 0);
}

// It knows the fate of all that it has sent, and only its own pace keeps it from repeating the lost ones.
// Probes would tell it nothing, and those of an incast's flows would take all the link.
static inline bool law_only_waits(struct nic_connection* c) {
  const struct sr_sender* sender = &((struct law_any_order*)law_delivery(c))->sender;
  return sender->flying == 0 && sender->lost != 0 && law_of(c)->flow.window > 0;
}

static inline int64_t law_probe_at(struct nic_device* d, struct nic_connection* c) {
  const struct law_any_order* any = law_delivery(c);
  if (c->acked == any->sender.next || law_only_waits(c)) return NIC_NEVER;
  const int64_t wait = (any->round_trip_peak + law_reordering(d, c)) << (any->probes < 10 ? any->probes : 10);
  const int64_t bounded = wait < c->timeout ? wait : c->timeout;
  return any->active_at + bounded + any->spread * (bounded >> 16);
}

// Sets the times. The timer is only ever brought forward, which spares the NIC a change for each packet.
static void law_plan(struct nic_device* d, struct nic_connection* c) {
  struct law_connection* own = law_of(c);
  bool may_send = own->flow.size_in_flight < own->flow.window;
  if (law.delivery == LAW_SELECTIVE) {
    const struct law_any_order* any = law_delivery(c);
    const int64_t ack_at = any->receiver.latest_at + law_nic(d)->ack_delay;
    if (any->receiver.waiting != 0 && ack_at < c->timer_at) c->timer_at = ack_at;
    if (c->posted == 0) {  // it only receives
      c->send_at = own->pacer.due_at = NIC_NEVER;
      return;
    }
    if (may_send && sr_is_too_small(&any->sender, c, (double)c->round_trip / own->flow.packet_time))
      nic_fail(
          "a path holds more packets than a connection can keep count of; send larger ones, or lower "
          "topology.mtu to their size");
    may_send = may_send && sr_has_more(&any->sender, c);
    const int64_t probe_at = law_probe_at(d, c);
    if (probe_at < c->timer_at) c->timer_at = probe_at;
  } else {
    // A window may have shrunk to packets of which none will be acknowledged.
    const struct law_in_order* ordered = law_delivery(c);
    may_send = (may_send || (ordered->reliable.asked <= c->acked && own->flow.in_flight != 0)) &&
               gbn_has_more(&ordered->reliable, c);
  }
  const int64_t due_at = pacer_plan(&own->pacer, &law_nic(d)->pacers, d->now, own->flow.rate, may_send);
  c->send_at = may_send && own->flow.review_at < due_at ? own->flow.review_at : due_at;
}

LAW_FLAT static void law_transmit(struct nic_device* d, struct nic_connection* c) {
  struct law_connection* own = law_of(c);
  struct law_flow* flow = &own->flow;
  const uint32_t ack_every = law_nic(d)->ack_every;
  law_catch_up(d, c);
  if (flow->review_at <= d->now) {
    flow->review_at = NIC_NEVER;
    law_tell(law.review, d, c, &(struct law_event){0});
    law_plan(d, c);
    if (own->pacer.due_at > d->now) return;
  }
  if (d->now >= flow->send_idle_until) {
    law_tell(law.refresh, d, c, &(struct law_event){0});
    law_tell(law.send, d, c, &(struct law_event){0});
  }
  uint32_t wire_bytes = 0;
  struct nic_packet packet = {
      .flags = NIC_ECN_CAPABLE, .path = flow->path % NIC_PATHS, .word_count = law.delivery != LAW_ROCE};
  packet.words[0] = sr_stamp(d->now, packet.path);
  law_take_path(d, c, packet.path);
  if (c->ways_differ) packet.flags |= NIC_TIMED;
  if (flow->window < 3 * ack_every) packet.flags |= NIC_WANTS_ACK;
  if (law.delivery == LAW_SELECTIVE) {
    struct law_any_order* any = law_delivery(c);
    if (c->acked == any->sender.next) any->silent_since = any->stalled_since = d->now;
    if (law_only_waits(c)) any->silent_since = d->now;
    any->active_at = d->now;
    any->may_reorder |= packet.path != 0;
    packet.flags |= NIC_MAY_TRIM | (any->sender.lost != 0 ? NIC_WANTS_ACK : 0);
    if (any->sender.lost == 0) any->shortfall += sr_shortfall(c, any->sender.next, any->sender.next + 1);
    sr_grow(&any->sender, c);
    packet.number = sr_take(&any->sender);
    wire_bytes = nic_send(&packet);
  } else {
    struct law_in_order* ordered = law_delivery(c);
    wire_bytes = gbn_send(&ordered->reliable, d, c, &packet, ack_every);
  }
  law_count(c);
  pacer_count(&own->pacer, &law_nic(d)->pacers, d, wire_bytes);
  ++flow->sent;
  law_plan(d, c);
}

// Adds what the acknowledgement that has come says of its packet.
static inline void law_read_ack(struct nic_device* d, struct nic_connection* c, struct law_event* event) {
  event->round_trip = sr_age(d->in.words[SR_STAMP], d->now);
  event->path = sr_path(d->in.words[SR_STAMP]);
  event->is_marked = d->in.words[SR_FACTS] & SR_MARKED;
  law_note_ack(d, c, event->round_trip);
}

// An event for the packets of which the `ack` hook has not been told.
static inline struct law_event law_take_untold(struct nic_connection* c) {
  struct law_any_order* any = law_delivery(c);
  const int64_t shortfall = law_count(c);
  const struct law_event ack = {.packets = any->untold,
                                .size = law_size(c, any->untold, any->shortfall - shortfall)};
  any->shortfall = shortfall;
  any->untold = 0;
  return ack;
}

// With nothing in flight, no ACK will come to tell of them.
static inline void law_tell_untold(struct nic_device* d, struct nic_connection* c) {
  const struct law_any_order* any = law_delivery(c);
  if (any->untold == 0 || any->sender.flying != 0) return;
  struct law_event ack = law_take_untold(c);
  ack.round_trip = any->round_trip_last != 0 ? any->round_trip_last : law_of(c)->flow.round_trip_min;
  ack.path = law_of(c)->flow.path % NIC_PATHS;
  law_tell(law.ack, d, c, &ack);
}

static inline void law_receive_in_any_order(struct nic_device* d, struct nic_connection* c) {
  struct law_any_order* any = law_delivery(c);
  struct sr_sender* sender = &any->sender;
  struct law_flow* flow = &law_of(c)->flow;
  const struct nic_packet* in = &d->in;
  if (in->kind == NIC_DATA && !(in->flags & NIC_RETURNED)) {
    sr_receive_data(&any->receiver, d, c, law_nic(d)->ack_every, law_reply_priority(d, c));
    return;
  }
  // Every reply raises `acked`, the peer's own probe too.
  const int32_t acknowledged = sr_receive_reply(sender, in, c->acked);
  const bool is_trimmed = in->kind == NIC_DATA || in->kind == SR_TRIMMED;
  if (acknowledged != 0 || is_trimmed || in->kind == NIC_RESEND) any->stalled_since = d->now;
  any->untold += acknowledged;
  const bool is_ack = in->kind == NIC_ACK && in->word_count == SR_WORDS;
  if (!is_ack) law_count(c);
  if (in->kind == SR_PROBE) {
    sr_answer(&any->receiver, d, c, law_reply_priority(d, c));
    return;
  }
  if (in->kind != NIC_ACK) any->active_at = d->now;
  any->silent_since = d->now;
  // A probe finds room where no data does, so its answer alone ends no back-off. Flows that lose their
  // packets together then try again apart.
  any->is_answered = in->kind == SR_ANSWER && acknowledged == 0;
  law_note_answer(d, c);
  if (!any->is_answered) any->probes = any->stalls = 0;
  any->spread = any->is_answered ? gbn_draw(d, c) : 0;
  if (is_ack) {
    struct law_event ack = law_take_untold(c);
    law_read_ack(d, c, &ack);
    ack.earlier_count = in->words[SR_FACTS] >> SR_EARLIER_SHIFT & 3;
    for (uint64_t i = 0, paths = in->words[SR_FACTS] >> SR_PATHS_SHIFT; i < 3; ++i, paths /= NIC_PATHS)
      ack.earlier_paths[i] = sr_path(paths);
    any->round_trip_last = ack.round_trip;
    const int64_t quickest = law_of(c)->quickest;
    if (any->round_trip_peak < quickest) any->round_trip_peak = quickest;
    if (in->words[SR_FACTS] & SR_REORDERED) any->may_reorder = true;
    any->round_trip_peak -= (any->round_trip_peak - quickest) / (16 + 4 * sender->flying);
    if (ack.round_trip > any->round_trip_peak) any->round_trip_peak = ack.round_trip;
    law_tell(law.ack, d, c, &ack);
  }

  const int32_t lost_before = sender->lost;
  if (in->kind == SR_TRIMMED) {  // a header passes the queue, which in an incast no whole packet does
    const int64_t age = sr_age(in->words[SR_STAMP], d->now);
    law_measure(d, c, age, age + (int64_t)flow->packet_time);
  }
  if (is_trimmed) {
    const int64_t number = in->kind == NIC_DATA ? in->number : (int64_t)in->words[1];
    if (sr_is_flying(sender, number)) sr_lose(sender, number);
  } else if (in->word_count == SR_WORDS) {
    sr_give_up(sender, d->now - sr_age(in->words[SR_STAMP], d->now) - law_reordering(d, c));
    if (sender->noted == 0) sr_note(sender, law_of(c)->pacer.sent_at);
    sr_give_up_passed(sender, d->now - law_reordering(d, c));
    if (in->kind == NIC_ACK) sr_pass(sender, (int64_t)in->words[SR_HIGH], d->now);
  }
  const int32_t lost = sender->lost - lost_before;
  const bool missed_refusal = in->kind == SR_ANSWER && !sr_is_flying(sender, c->acked);
  if (in->kind == NIC_RESEND || missed_refusal) sr_lose(sender, c->acked);
  if (flow->in_flight != sender->flying) law_count_lost(d, c, lost, is_trimmed);
}

static inline void law_acknowledge_in_order(struct nic_device* d, struct nic_connection* c, uint16_t kind) {
  struct nic_packet reply = {.kind = kind, .priority = c->priority};
  if (law.delivery != LAW_ROCE) {
    reply.word_count = LAW_FIRST_HOP + 2 * d->hop_count;
    reply.flags = d->in.flags & NIC_TIMED;
    reply.waited = d->in.waited;
    reply.words[SR_STAMP] = d->in.words[0];
    reply.words[SR_FACTS] =
        sr_facts(d, c) | d->hop_count << LAW_COUNT_SHIFT | (uint64_t)d->route << LAW_ROUTE_SHIFT;
    __builtin_memcpy(&reply.words[LAW_FIRST_HOP], d->hops, sizeof d->hops);
  }
  nic_reply(c->id, &reply);
}

// After go-back-N may have gone back from `next`.
static inline void law_count_in_order(struct nic_device* d, struct nic_connection* c, int64_t next,
                                      bool is_loss) {
  struct law_in_order* ordered = law_delivery(c);
  law_count(c);
  if (!is_loss || ordered->reliable.next >= next) return;
  struct law_event loss = {.packets = (int32_t)(next - c->acked)};
  loss.size = law_size(c, loss.packets, sr_shortfall(c, c->acked, next));
  law_tell(law.loss, d, c, &loss);
}

static inline void law_receive_in_order(struct nic_device* d, struct nic_connection* c) {
  struct law_in_order* ordered = law_delivery(c);
  const struct nic_packet* in = &d->in;
  if (law.delivery == LAW_ROCE && in->flags & NIC_MARKED && d->now >= ordered->quiet_until) {
    ordered->quiet_until = d->now + law_nic(d)->cnp_interval;
    nic_reply(c->id, &(struct nic_packet){.kind = NIC_CNP, .priority = law_reply_priority(d, c)});
  }
  if (in->kind == NIC_DATA) {
    const uint16_t kind = gbn_receive_data(&ordered->reliable, d, c);
    if (kind != NIC_DATA) law_acknowledge_in_order(d, c, kind);
    return;
  }
  if (in->kind == NIC_CNP) {
    law_tell(law.cnp, d, c, &(struct law_event){0});
    return;
  }
  const int64_t next = ordered->reliable.next;
  gbn_receive_reply(&ordered->reliable, d, c);
  law_count_in_order(d, c, next, in->kind != NIC_RESEND);
  if (law.delivery == LAW_ROCE && !law.ack) return;
  struct nic_hop hops[NIC_HOPS_MAX];
  struct law_event ack = {.packets = (int32_t)(c->acked - ordered->told), .hops = hops};
  if (law.delivery != LAW_ROCE && in->kind == NIC_ACK && in->word_count != 0) {
    law_read_ack(d, c, &ack);
    ack.hop_count = (uint8_t)(in->words[SR_FACTS] >> LAW_COUNT_SHIFT);
    ack.route = in->words[SR_FACTS] >> LAW_ROUTE_SHIFT;
    __builtin_memcpy(hops, &in->words[LAW_FIRST_HOP], sizeof hops);
  } else if (law.delivery != LAW_ROCE || ack.packets == 0) {
    return;
  }
  const int64_t bytes = nic_bytes_before(c->id, c->acked) - ordered->told_bytes;
  ack.size = law_size(c, ack.packets, (int64_t)ack.packets * c->payload_bytes - bytes);
  ordered->told = c->acked;
  ordered->told_bytes += bytes;
  law_tell(law.ack, d, c, &ack);
}

LAW_FLAT static void law_receive(struct nic_device* d, struct nic_connection* c) {
  law_catch_up(d, c);
  law.delivery == LAW_SELECTIVE ? law_receive_in_any_order(d, c) : law_receive_in_order(d, c);
  if (law.delivery == LAW_SELECTIVE) law_tell_untold(d, c);
  law_plan(d, c);
}

// It goes at the data's priority, so that it waits in the same queues.
static inline void law_probe(struct nic_device* d, struct nic_connection* c) {
  struct law_any_order* any = law_delivery(c);
  // A flow that only waits for its own pace has tried nothing.
  const bool has_tried = law_of(c)->pacer.sent_at >= any->stalled_since;
  if (any->is_answered) any->silent_since = d->now;  // the peer has not been asked since
  any->is_answered = false;
  any->spread = gbn_draw(d, c);  // or probes that were lost together would be so again
  // A peer that answers, but to which no data gets through, is congested. Each retry then lasts twice as
  // long.
  const bool is_congested = law_is_congested(d, c);
  const bool is_silent = (d->now - any->silent_since) >> (is_congested ? any->stalls : 0) >= c->timeout;
  if (is_silent || (has_tried && (d->now - any->stalled_since) >> any->stalls >= c->timeout)) {
    any->stalls += (is_congested || !is_silent) && any->stalls < 7;
    any->silent_since = any->stalled_since = d->now;
    nic_timed_out(c->id);
  }
  const int32_t lost_before = any->sender.lost;
  sr_give_up_passed(&any->sender, d->now - law_reordering(d, c));
  law_count_lost(d, c, any->sender.lost - lost_before, false);
  law_tell_untold(d, c);
  law_tell(law.silence, d, c, &(struct law_event){0});
  sr_note(&any->sender, law_of(c)->pacer.sent_at);
  any->active_at = d->now;
  ++any->probes;
  const uint16_t path = law_of(c)->flow.path % NIC_PATHS;
  nic_reply(c->id, &(struct nic_packet){.kind = SR_PROBE,
                                        .path = path,
                                        .priority = c->priority,
                                        .word_count = 2,
                                        .words = {sr_stamp(d->now, path), any->sender.next - 1}});
}

static void law_timer(struct nic_device* d, struct nic_connection* c) {
  law_catch_up(d, c);
  if (law.delivery == LAW_SELECTIVE) {
    struct sr_receiver* receiver = &((struct law_any_order*)law_delivery(c))->receiver;
    if (d->now >= receiver->latest_at + law_nic(d)->ack_delay)
      sr_acknowledge(receiver, d, c, law_reply_priority(d, c));
    if (d->now >= law_probe_at(d, c)) law_probe(d, c);
  } else {
    struct go_back_n* reliable = &((struct law_in_order*)law_delivery(c))->reliable;
    const int64_t next = reliable->next;
    gbn_time_out(reliable, c);
    law_tell(law.silence, d, c, &(struct law_event){0});
    law_count_in_order(d, c, next, true);
  }
  law_plan(d, c);
}

const struct nic_transport transport = {.setup = law_setup,
                                        .start = law_start,
                                        .open = law_open,
                                        .close = law_close,
                                        .posted = law_plan,
                                        .transmit = law_transmit,
                                        .receive = law_receive,
                                        .timer = law_timer};
