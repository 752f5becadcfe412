// Reliability for packets that may overtake each other: they are accepted in any order, and only those that
// were trimmed or lost are repeated. It needs the extended format, with one word in each data packet.
//
// No packet has a timer. Now and then the sender notes which packets are in flight. Those are lost if they
// still are when one has come through that left well after them. If nothing follows them, a probe does.
// A packet that was sent only once is also lost once a higher one has been acknowledged for a while.
#pragma once

#include <stdbool.h>

#include "slowlight_nic.h"

enum { SR_TRIMMED = NIC_OWN, SR_PROBE, SR_ANSWER };

// The words of an acknowledgement or an answer.
enum {
  SR_STAMP,      // of the latest packet, with the time for which the receiver has waited added
  SR_FACTS,      // these flags of that packet
  SR_LOW,        // the lowest and
  SR_HIGH,       // the highest packet that came since the last acknowledgement
  SR_LOW_BITS,   // which have come of the 64 from the lowest on,
  SR_HIGH_BITS,  // and of the 64 up to the highest
  SR_WORDS
};
enum { SR_MARKED = 1, SR_FULL = 2, SR_REORDERED = 4 };  // the last stays once a packet has been overtaken
// The facts end with the paths of the three packets before it. Two bits tell how many of those had not been
// acknowledged.
enum { SR_EARLIER_SHIFT = 3, SR_PATHS_SHIFT = 22 };

// A data packet's word holds when it left, modulo 2^50, and its path.
static inline uint64_t sr_stamp(int64_t now, uint32_t path) { return (uint64_t)now * NIC_PATHS + path; }
static inline uint16_t sr_path(uint64_t stamp) { return stamp % NIC_PATHS; }
static inline int64_t sr_age(uint64_t stamp, int64_t now) {
  return (int64_t)((sr_stamp(now, sr_path(stamp)) - stamp) / NIC_PATHS);
}
static inline uint64_t sr_facts(const struct nic_device* d, const struct nic_connection* c) {
  return (d->in.flags & NIC_MARKED ? SR_MARKED : 0) | (d->payload_bytes == c->payload_bytes ? SR_FULL : 0);
}

// ---- The sender.

struct sr_block {
  uint64_t flying, noted, lost;  // a bit for each of 64 packets; the noted are flying too
};

enum { SR_BLOCKS_MIN = 2 };

// A ring of `blocks` blocks follows it, and ends the connection's state. It grows with what is under way.
struct sr_sender {
  int64_t next;   // the first that was never sent
  int64_t acked;  // as last seen
  int64_t noted_at;
  int64_t repeated;             // 1 + the highest that was sent again
  int64_t passed, passed_at;    // the packets before this one had been overtaken by then; or 0
  int32_t flying, noted, lost;  // counts of those bits
  uint32_t blocks, blocks_max;  // powers of two
};

// Enough to go on sending while a repeated packet is lost again, and to fill a window with the shortest.
// On a long path it is only for four round trips of full packets.
static inline uint32_t sr_blocks_for(const struct nic_device* d, int64_t round_trip) {
  const double bytes = (double)round_trip * (double)d->rate / (8.0 * NIC_SECOND), shortest_bytes = 110;
  const double full = 12 * bytes / d->mtu, shortest = 2 * bytes / shortest_bytes;
  const double packets = full > shortest ? full : shortest;
  uint32_t blocks = 4;
  while (blocks * 64 < packets && blocks * 64 < NIC_WINDOW) blocks *= 2;
  const uint32_t full_bytes = d->mtu < 4200 ? d->mtu : 4200;
  while (blocks * 64 < 4 * bytes / full_bytes && blocks * 64 < NIC_WINDOW_MAX) blocks *= 2;
  return blocks;
}

static inline struct sr_block* sr_block(struct sr_sender* s, int64_t index) {
  return (struct sr_block*)(s + 1) + (index & (s->blocks - 1));
}

// Before each packet. The room that it asks for is there for the next, which is the first that can need it.
static inline void sr_grow(struct sr_sender* s, struct nic_connection* c) {
  const int64_t first = s->acked / 64;
  const int64_t doubled = (2 * s->blocks - SR_BLOCKS_MIN) * (int64_t)sizeof(struct sr_block);
  if (c->extra_bytes < doubled) {
    if (s->next / 64 + 1 >= first + s->blocks && s->blocks < s->blocks_max) c->extra_bytes = doubled;
    return;
  }
  for (int64_t index = first; index < first + s->blocks; ++index) {
    if (!(index & s->blocks)) continue;
    sr_block(s, index)[s->blocks] = *sr_block(s, index);
    *sr_block(s, index) = (struct sr_block){0};
  }
  s->blocks *= 2;
}

static inline bool sr_has_more(const struct sr_sender* s, const struct nic_connection* c) {
  return s->lost != 0 || (s->next < c->posted && s->next / 64 < s->acked / 64 + s->blocks_max);
}

// Whether the ring holds back a flow that has not filled a path of so many packets.
static inline bool sr_is_too_small(const struct sr_sender* s, const struct nic_connection* c,
                                   double packets) {
  return s->next < c->posted && s->flying >= (int64_t)s->blocks_max * 64 - 64 && s->blocks_max * 64 < packets;
}

// Which packet is to leave now, if there is more.
static inline int64_t sr_take(struct sr_sender* s) {
  int64_t number = s->next;
  if (s->lost == 0) {
    ++s->next;
  } else {
    int64_t index = s->acked / 64;
    while (sr_block(s, index)->lost == 0) ++index;
    uint64_t* lost = &sr_block(s, index)->lost;
    number = index * 64 + __builtin_ctzll(*lost);
    *lost &= *lost - 1;
    --s->lost;
    if (number >= s->repeated) s->repeated = number + 1;
  }
  sr_block(s, number / 64)->flying |= UINT64_C(1) << number % 64;
  ++s->flying;
  return number;
}

static inline void sr_clear(uint64_t* word, int32_t* count, uint64_t bits) {
  *count -= __builtin_popcountll(*word & bits);
  *word &= ~bits;
}

static inline void sr_forget(struct sr_sender* s, struct sr_block* block, uint64_t bits) {
  sr_clear(&block->flying, &s->flying, bits);
  sr_clear(&block->noted, &s->noted, bits);
  sr_clear(&block->lost, &s->lost, bits);
}

static inline void sr_lose_all(struct sr_sender* s, struct sr_block* block, uint64_t bits) {
  sr_forget(s, block, bits);
  block->lost |= bits;
  s->lost += __builtin_popcountll(bits);
}

static inline void sr_lose(struct sr_sender* s, int64_t number) {
  if (number < s->next) sr_lose_all(s, sr_block(s, number / 64), UINT64_C(1) << number % 64);
}

static inline bool sr_is_flying(struct sr_sender* s, int64_t number) {
  return number >= s->acked && number < s->next && sr_block(s, number / 64)->flying >> number % 64 & 1;
}

// Packet `acked` is left out: if the peer has that, it has refused it.
static inline void sr_have_come(struct sr_sender* s, int64_t first, uint64_t bits) {
  if (first + 63 <= s->acked) return;
  if (first <= s->acked) {
    bits >>= s->acked + 1 - first;
    first = s->acked + 1;
  }
  sr_forget(s, sr_block(s, first / 64), bits << first % 64);
  if (first % 64 != 0) sr_forget(s, sr_block(s, first / 64 + 1), bits >> (64 - first % 64));
}

// For any reply. Returns how many packets it is the first to acknowledge.
static inline int32_t sr_receive_reply(struct sr_sender* s, const struct nic_packet* in, int64_t acked) {
  const int32_t before = s->flying + s->lost;
  for (int64_t index = s->acked / 64; index < acked / 64; ++index)
    sr_forget(s, sr_block(s, index), UINT64_MAX);
  sr_forget(s, sr_block(s, acked / 64), (UINT64_C(1) << acked % 64) - 1);
  s->acked = acked;
  if (in->word_count == SR_WORDS) {
    sr_have_come(s, (int64_t)in->words[SR_LOW], in->words[SR_LOW_BITS]);
    sr_have_come(s, (int64_t)in->words[SR_HIGH] - 63, in->words[SR_HIGH_BITS]);
  }
  return before - s->flying - s->lost;
}

static inline void sr_note(struct sr_sender* s, int64_t last_sent_at) {
  for (int64_t index = s->acked / 64; index * 64 < s->next; ++index)
    sr_block(s, index)->noted = sr_block(s, index)->flying;
  s->noted = s->flying;
  s->noted_at = last_sent_at;
}

// All that left up to `time` should have been acknowledged by now.
static inline void sr_give_up(struct sr_sender* s, int64_t time) {
  for (int64_t index = s->acked / 64; s->noted != 0 && s->noted_at <= time; ++index)
    sr_lose_all(s, sr_block(s, index), sr_block(s, index)->noted);
}

// Likewise all that had been overtaken by `time`.
static inline void sr_give_up_passed(struct sr_sender* s, int64_t time) {
  if (s->passed_at > time) return;
  for (int64_t number = s->acked > s->repeated ? s->acked : s->repeated; number < s->passed; ++number) {
    if (sr_is_flying(s, number)) sr_lose(s, number);
  }
  s->passed = 0;
}

static inline void sr_pass(struct sr_sender* s, int64_t number, int64_t now) {
  if (s->passed > s->acked) return;
  s->passed = number;
  s->passed_at = now;
}

// The bytes by which the packets from `first` up to `end` are short of being full.
static inline int64_t sr_shortfall(const struct nic_connection* c, int64_t first, int64_t end) {
  if (first >= end || (first >= c->acked && end <= c->full_until)) return 0;
  return (end - first) * c->payload_bytes - (nic_bytes_before(c->id, end) - nic_bytes_before(c->id, first));
}

// Likewise for those in flight, or else for the lost. It asks once for each run of them.
static inline int64_t sr_shortfall_of(struct sr_sender* s, const struct nic_connection* c, bool lost) {
  int64_t bytes = 0, first = 0;
  uint64_t is_in_run = 0;
  for (int64_t index = s->acked / 64; index * 64 < s->next; ++index) {
    const uint64_t bits = lost ? sr_block(s, index)->lost : sr_block(s, index)->flying;
    for (uint64_t edges = bits ^ (bits << 1 | is_in_run); edges != 0; edges &= edges - 1, is_in_run ^= 1) {
      const int64_t number = index * 64 + __builtin_ctzll(edges);
      if (is_in_run) bytes += sr_shortfall(c, first, number);
      first = number > c->acked ? number : c->acked;
    }
  }
  return is_in_run ? bytes + sr_shortfall(c, first, s->next) : bytes;
}

// ---- The receiver.

struct sr_receiver {
  uint64_t stamp, facts;
  int64_t low, high;
  int64_t latest_at;
  int64_t waited;    // of the latest packet, if it was timed
  int64_t asked;     // 1 + the highest packet that wanted an acknowledgement
  uint32_t waiting;  // packets that have had none
  uint16_t timed;    // NIC_TIMED or 0
};

static inline void sr_reply(struct sr_receiver* r, const struct nic_connection* c, uint16_t kind,
                            uint64_t stamp, uint8_t priority) {
  nic_reply(c->id,
            &(struct nic_packet){.kind = kind,
                                 .flags = r->timed,
                                 .path = sr_path(stamp),
                                 .priority = priority,
                                 .word_count = SR_WORDS,
                                 .waited = r->waited,
                                 .words = {stamp, r->facts, r->low, r->high, nic_accepted(c->id, r->low),
                                           nic_accepted(c->id, r->high - 63)}});
}

static inline void sr_acknowledge(struct sr_receiver* r, const struct nic_device* d,
                                  const struct nic_connection* c, uint8_t priority) {
  if (r->waiting != 0) sr_reply(r, c, NIC_ACK, r->stamp + sr_stamp(d->now - r->latest_at, 0), priority);
  r->waiting = 0;
}

// A probe's second word is the last packet that was sent.
static inline void sr_answer(struct sr_receiver* r, const struct nic_device* d,
                             const struct nic_connection* c, uint8_t priority) {
  sr_acknowledge(r, d, c, priority);
  r->low = c->delivered;
  r->high = (int64_t)d->in.words[1];
  sr_reply(r, c, SR_ANSWER, d->in.words[0], priority);
}

// The caller acknowledges what is left `waiting`, if nothing more comes.
static inline void sr_receive_data(struct sr_receiver* r, const struct nic_device* d,
                                   const struct nic_connection* c, uint32_t ack_every, uint8_t priority) {
  const int64_t number = d->in.number;
  if (d->in.flags & NIC_TRIMMED) {
    nic_reply(c->id, &(struct nic_packet){.kind = SR_TRIMMED,
                                          .path = sr_path(d->in.words[0]),
                                          .priority = priority,
                                          .word_count = 2,
                                          .words = {d->in.words[0], number}});
    return;
  }
  const bool was_incomplete = c->delivered < r->asked;
  const bool is_urgent = nic_accept() != NIC_ACCEPTED || d->in.flags & (NIC_WANTS_ACK | NIC_MARKED) ||
                         (was_incomplete && c->delivered > number + 1);
  if (d->in.flags & NIC_WANTS_ACK && number >= r->asked) r->asked = number + 1;
  if (r->waiting == 0 || number < r->low) r->low = number;
  if (r->waiting == 0 || number > r->high) r->high = number;
  const bool was_overtaken = r->latest_at != 0 && sr_age(d->in.words[0], d->now) > sr_age(r->stamp, d->now);
  const uint64_t paths = (r->facts >> SR_PATHS_SHIFT) * NIC_PATHS + sr_path(r->stamp);
  r->stamp = d->in.words[0];
  r->facts =
      paths << SR_PATHS_SHIFT | sr_facts(d, c) | (was_overtaken ? SR_REORDERED : r->facts & SR_REORDERED);
  r->latest_at = d->now;
  r->timed = d->in.flags & NIC_TIMED;
  r->waited = d->in.waited;
  r->facts |= (r->waiting < 3 ? r->waiting : 3) << SR_EARLIER_SHIFT;
  if (++r->waiting >= ack_every || is_urgent || r->high - r->low >= 64) sr_acknowledge(r, d, c, priority);
}
