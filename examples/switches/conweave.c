// ConWeave (Song and others, SIGCOMM 2023), for the racks' switches. See docs/own-switch.md.
//
// The sending rack times one packet of a flow in each round trip. If the answer is late, it sends a *tail* on
// the old path, and all later packets on a new one. The receiving rack holds those in a queue of their own
// until the tail has left, and then allows the next change. So the NIC sees no packet out of order.
//
// Unlike in the paper, a path is known only by its first link, and a tail is given up after a fixed silence.
#include <stdlib.h>

#include "ecmp.h"

enum { PORTS_MAX = 128, QUEUES = 64, FLOWS = 1 << 13, PROBES = 64 };

// A tag's first word has a round's start in nanoseconds, an uplink and a kind. A message has a key in its
// second.
enum kind { UNTRACKED, PLAIN, TIMED, TAIL, REROUTED, ANSWER, CLEAR, CONGESTED };
static uint64_t word_of(int64_t round, uint32_t port, enum kind kind) {
  return (uint64_t)round << 10 | port << 3 | kind;
}
static int64_t round_in(const struct switch_packet* p) { return (int64_t)(p->tag[0] >> 10); }
static uint32_t port_in(const struct switch_packet* p) { return p->tag[0] >> 3 & (PORTS_MAX - 1); }
static enum kind kind_in(const struct switch_packet* p) { return p->tag[0] & 7; }

struct flow {
  uint64_t key;
  int64_t last, round;

  // Where it is sent.
  int64_t deadline;  // of the answer
  uint16_t port;
  uint8_t is_rerouted, is_settled;

  // Where it is received.
  uint8_t has_tail, awaits_clear;
  uint8_t queue, held_queue;     // the second is 0 if there is none
  uint32_t queued, held_queued;  // packets
  uint32_t rack;
};

struct port {
  struct flow* users[QUEUES];
};

struct rack {
  int64_t shunned_until[PORTS_MAX];
  int64_t round_trip;
};

static struct flow flows[FLOWS];
static int64_t lateness, idleness, shunning, patience;

static void start(const struct switch_device* s) {
  lateness = (int64_t)switch_time_parameter("lateness", 4e6, 0, 1e12);  // beyond an empty round trip
  idleness =
      (int64_t)switch_time_parameter("idleness", 300e6, 1e6, 1e12);      // after which a flow starts afresh
  shunning = (int64_t)switch_time_parameter("shunning", 16e6, 0, 1e12);  // of a path that has marked a packet
  patience = (int64_t)switch_time_parameter("patience", 200e6, 1e6, 1e12);  // for a tail
  if (s->tier != SWITCH_TOR || s->port_count > PORTS_MAX)
    switch_fail("it is for switch.tor, with up to 128 ports");
}

// Null if it is not there and `adds` is 0.
static struct flow* find(const struct switch_device* s, uint64_t key, int adds) {
  struct flow* vacant = NULL;
  for (uint32_t i = hash_of(key), left = PROBES; left > 0; ++i, --left) {
    struct flow* flow = &flows[i % FLOWS];
    if (flow->key == key) return flow;
    if (!vacant &&
        (flow->key == 0 || (s->now - flow->last > 2 * idleness && flow->queued + flow->held_queue == 0)))
      vacant = flow;
    if (flow->key == 0) break;
  }
  if (!adds) return NULL;
  if (!vacant) switch_fail("a rack has too many flows at once. Raise FLOWS, or lower `idleness`");
  *vacant = (struct flow){.key = key, .last = -SWITCH_NEVER};
  return vacant;
}

// ---- The sending rack.

// Of two drawn ports, the first that is not shunned.
static uint32_t better_port(const struct switch_device* s, const struct rack* far, const uint32_t* ports,
                            uint32_t count, uint32_t fallback) {
  for (int draw = 0; draw < 2; ++draw) {
    const uint32_t port = ports[rand() % count];
    if (far->shunned_until[port] <= s->now) return port;
  }
  return fallback;
}

static uint32_t route(const struct switch_device* s, const struct switch_packet* p, const uint32_t* ports,
                      uint32_t count) {
  const int is_data = s->ports[p->input].leads_to == SWITCH_HOST && !is_roce_reply(p);
  if (!is_data) return ecmp(s, p, ports, count);
  struct flow* flow = find(s, key_of(p), 1);
  struct rack* far = switch_rack_state(s, p->destination_rack);
  if (far->round_trip == 0) {
    const struct switch_port* first = &s->ports[ports[0]];  // as if all links were like it
    far->round_trip = (1 + switch_distance(ports[0], p->destination_rack)) *
                      (2 * first->latency + (int64_t)(s->mtu * 8e12 / (double)first->rate));
  }
  const int is_new = s->now - flow->last > idleness || !is_among(flow->port, ports, count);
  if (is_new) flow->port = better_port(s, far, ports, count, ports[rand() % count]);
  flow->last = s->now;
  const uint32_t port = flow->port;
  enum kind kind = flow->is_rerouted ? REROUTED : PLAIN;
  if (is_new || flow->is_settled) {
    kind = TIMED;
    flow->round = s->now / 1000;
    flow->deadline = s->now + far->round_trip + lateness;
    flow->is_rerouted = flow->is_settled = 0;
  } else if (s->now > flow->deadline && !flow->is_rerouted) {
    kind = TAIL;
    flow->is_rerouted = 1;
    flow->port = better_port(s, far, ports, count, port);
    if (flow->port != port) switch_log("rerouted", flow->port);
  }
  switch_set_tag(0, word_of(flow->round, port, kind));
  return port;
}

static void receive(const struct switch_device* s, const struct switch_packet* p) {
  if (kind_in(p) == CONGESTED) {
    ((struct rack*)switch_rack_state(s, p->source_rack))->shunned_until[port_in(p)] = s->now + shunning;
    return;
  }
  struct flow* flow = find(s, p->tag[1], 0);
  if (!flow || flow->round != round_in(p)) return;
  flow->is_settled |= kind_in(p) == CLEAR || (!flow->is_rerouted && s->now <= flow->deadline);
}

// ---- The receiving rack.

static void tell(const struct flow* flow, enum kind kind, uint32_t port) {
  const struct switch_message message = {.tag = {word_of(flow->round, port, kind), flow->key},
                                         .priority = 7,
                                         .source_port = (uint16_t)flow->key};
  switch_send_to_rack(flow->rack, SWITCH_NONE, &message);
}

static struct flow** users_of(const struct switch_device* s, uint32_t port) {
  return ((struct port*)switch_port_state(s, port))->users;
}

// Once nothing of the flow is ahead of its held packets, those go on, and the sender may reroute again.
static void review(const struct switch_device* s, struct flow* flow, uint32_t port) {
  if (flow->queued == 0) {
    users_of(s, port)[flow->queue] = NULL;
    flow->queue = 0;
  }
  if (flow->held_queue != 0) {
    if (flow->queued != 0 || !flow->has_tail) return;
    flow->queue = flow->held_queue;
    flow->queued = flow->held_queued;
    flow->held_queue = flow->held_queued = 0;
    switch_release(port, flow->queue);
    switch_set_timer(port * QUEUES + flow->queue, SWITCH_NEVER);
  }
  if (flow->awaits_clear) tell(flow, CLEAR, 0);
  flow->awaits_clear = 0;
}

static void hold(const struct switch_device* s, struct flow* flow, uint32_t port) {
  struct flow** users = users_of(s, port);
  uint32_t queue = 1;
  while (queue < QUEUES && users[queue]) ++queue;
  if (queue == QUEUES) return switch_log("out of queues", port);
  users[flow->held_queue = queue] = flow;
  switch_hold(port, queue);
  switch_set_timer(port * QUEUES + queue, s->now + patience);
}

static enum switch_verdict admit(const struct switch_device* s, const struct switch_packet* p,
                                 uint32_t port) {
  const enum kind kind = kind_in(p);
  if (p->destination_rack != s->rack || kind == UNTRACKED) return SWITCH_PASS;
  struct flow* flow = find(s, key_of(p), 1);
  flow->last = s->now;
  flow->rack = p->source_rack;
  if (round_in(p) > flow->round) {
    flow->round = round_in(p);
    flow->has_tail = flow->held_queue != 0;  // an earlier round's is not waited for
  }
  if (p->flags & SWITCH_MARKED) tell(flow, CONGESTED, port_in(p));
  const int is_current = round_in(p) == flow->round;
  if (is_current && kind == TIMED) tell(flow, ANSWER, 0);
  if (is_current && kind == REROUTED && !flow->has_tail && flow->held_queue == 0) hold(s, flow, port);
  const int waits = flow->held_queue != 0 && is_current && (kind == REROUTED || flow->has_tail);
  switch_enqueue_in(waits ? flow->held_queue : flow->queue);
  ++*(waits ? &flow->held_queued : &flow->queued);
  if (flow->held_queue != 0 && !waits) switch_set_timer(port * QUEUES + flow->held_queue, s->now + patience);
  if (is_current && kind == TAIL) flow->has_tail = flow->awaits_clear = 1;
  review(s, flow, port);
  return SWITCH_PASS;
}

static void lost(const struct switch_device* s, const struct switch_packet* p, uint32_t port) {
  if (p->destination_rack != s->rack || kind_in(p) == UNTRACKED) return;
  struct flow* flow = find(s, key_of(p), 0);
  --*(p->queue != 0 && p->queue == flow->held_queue ? &flow->held_queued : &flow->queued);
  review(s, flow, port);
}

static enum switch_verdict depart(const struct switch_device* s, const struct switch_packet* p,
                                  uint32_t port) {
  lost(s, p, port);
  return SWITCH_PASS;
}

static void timer(const struct switch_device* s, uint32_t number) {
  const uint32_t port = number / QUEUES;
  struct flow* flow = users_of(s, port)[number % QUEUES];
  if (!flow->has_tail) switch_log("tail given up", port);
  flow->has_tail = flow->awaits_clear = 1;
  review(s, flow, port);
}

const struct switch_hooks hooks = {.port_state_bytes = sizeof(struct port),
                                   .rack_state_bytes = sizeof(struct rack),
                                   .queues = QUEUES,
                                   .tags = 1,
                                   .reads_head = 1,
                                   .sends = 1,
                                   .start = start,
                                   .route = route,
                                   .admit = admit,
                                   .depart = depart,
                                   .lost = lost,
                                   .receive = receive,
                                   .timer = timer};
