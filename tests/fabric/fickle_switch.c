// A switch whose every choice depends on all that it has been shown, so that any difference there shows. It
// logs its choices, and asserts what slowlight_switch.h promises.
#include <assert.h>
#include <stdlib.h>

#include "slowlight_switch.h"

#ifndef ANY_PORT
#define ANY_PORT 0
#endif

enum { QUEUES = 4, TICK = UINT32_MAX };

struct port {
  uint32_t draws, bytes[QUEUES];
  int64_t held_until[QUEUES], last_arrived[QUEUES][SWITCH_PRIORITIES];
};

static uint64_t seen;
static int acts, trims;
static int everywhere;  // all switches have this code
static int shares_all;  // every queued byte is in the shared buffer

static void start(const struct switch_device* s) {
  acts = (int)switch_whole_parameter("acts", 1, 0, 1);
  trims = (int)switch_whole_parameter("trims", 0, 0, 1);
  everywhere = (int)switch_whole_parameter("everywhere", 0, 0, 1);
  shares_all = (int)switch_whole_parameter("shares_all", 0, 0, 1);
  seen = s->seed;
  if (acts) switch_set_timer(TICK, s->number % 2 * 1000);
}

static void note(const void* bytes, size_t count) {
  for (size_t i = 0; i < count; ++i) seen = (seen ^ ((const uint8_t*)bytes)[i]) * 0x100000001b3;
}

static uint32_t below(uint32_t count) {
  note("x", 1);
  return (uint32_t)(seen >> 32) % count;
}

static struct port* look(const struct switch_device* s, const struct switch_packet* p, uint32_t port) {
  assert(p->arrived <= s->now && p->input < s->port_count && s->free_bytes <= s->buffer_bytes);
  assert(p->tag[1] == 3 * p->tag[0] && p->head[0] == 0x45 && p->head[8] == p->ttl);
  int64_t queued = 0;
  for (uint32_t i = 0; i < s->port_count * SWITCH_PRIORITIES; ++i)
    queued += s->ports[i / SWITCH_PRIORITIES].queue_bytes[i % SWITCH_PRIORITIES];
  assert(!shares_all || queued == s->buffer_bytes - s->free_bytes);
  struct port* own = switch_port_state(s, port);
  own->draws += (uint32_t)random();
  note(&own->draws, sizeof own->draws);
  note(s, sizeof *s + s->port_count * sizeof s->ports[0]);
  note(p, sizeof *p);
  return own;
}

static void tell(const char* deed, const struct switch_device* s, const struct switch_packet* p,
                 uint32_t port) {
  const uint64_t source = p->source + (p->flags & SWITCH_MESSAGE ? s->hosts : 0);
  switch_log(deed, (double)(source << 40 | (uint64_t)p->sequence << 8 | port));
}

static void chat(const struct switch_device* s) {
  struct switch_message m = {.priority = below(8), .from = below(s->hosts), .payload_bytes = below(65)};
  m.tag[0] = m.payload[0] = (uint8_t)m.payload_bytes;
  m.tag[1] = 3 * m.tag[0];
  const uint32_t port = below(s->port_count), rack = below(s->racks), how = below(3), *ports = NULL;
  if (how == 0 && everywhere && s->ports[port].leads_to != SWITCH_HOST) switch_send_to_neighbour(port, &m);
  if (how == 1) switch_send_to_host(below(s->hosts), SWITCH_NONE, &m);
  const uint32_t count = how == 2 ? switch_ports_toward(rack, &ports) : 0;
  if (count != 0) switch_send_to_rack(rack, ports[below(count)], &m);
}

static uint32_t route(const struct switch_device* s, const struct switch_packet* p, const uint32_t* ports,
                      uint32_t count) {
  look(s, p, ports[0]);
  uint32_t port = below(s->port_count);
  if (!ANY_PORT || below(4) != 0 || s->ports[port].leads_to == SWITCH_HOST) port = ports[below(count)];
  tell("route", s, p, port);
  return port;
}

static enum switch_verdict admit(const struct switch_device* s, const struct switch_packet* p,
                                 uint32_t port) {
  struct port* own = look(s, p, port);
  if (!acts) return SWITCH_PASS;
  const uint32_t queue = below(QUEUES), worst = p->flags & SWITCH_LOSSLESS ? SWITCH_MARK : SWITCH_FULL;
  assert(queue == 0 || switch_queue_bytes(port, queue) == own->bytes[queue]);
  uint32_t verdict = below(64);
  if (verdict > worst || (verdict == SWITCH_TRIM && !trims)) verdict = SWITCH_PASS;
  static const char* const kDeeds[] = {"pass", "mark", "trim", "drop", "pass"};
  tell(kDeeds[verdict], s, p, port);
  if (verdict != SWITCH_TRIM && verdict != SWITCH_DROP) own->bytes[queue] += p->bytes;
  switch_enqueue_in(queue);
  if (below(16) == 0) {
    switch_hold(port, queue);
    switch_set_timer(port * QUEUES + queue, own->held_until[queue] = s->now + 1 + below(3000000));
  }
  if (below(16) == 0 && !(p->flags & SWITCH_MESSAGE)) chat(s);
  return verdict;
}

static void lost(const struct switch_device* s, const struct switch_packet* p, uint32_t port) {
  if (!acts) return;
  ((struct port*)switch_port_state(s, port))->bytes[p->queue] -= p->bytes;
  tell("lost", s, p, port);
  if (below(8) == 0 && !(p->flags & SWITCH_MESSAGE)) chat(s);
}

static enum switch_verdict depart(const struct switch_device* s, const struct switch_packet* p,
                                  uint32_t port) {
  struct port* own = look(s, p, port);
  if (!acts) return SWITCH_PASS;
  assert(own->held_until[p->queue] == 0 && own->last_arrived[p->queue][p->priority] <= p->arrived);
  own->last_arrived[p->queue][p->priority] = p->arrived;
  own->bytes[p->queue] -= p->bytes;
  if (!(p->flags & SWITCH_MESSAGE)) {
    switch_set_tag(0, seen);
    switch_set_tag(1, 3 * seen);
    if (p->payload_bytes >= 48) switch_write_payload(44, &seen, 4);
  }
  if (below(32) == 0 && !(p->flags & SWITCH_MESSAGE)) chat(s);
  const int marks = below(64) == 0;
  tell(marks ? "depart marked" : "depart", s, p, port);
  return marks ? SWITCH_MARK : SWITCH_PASS;
}

static void receive(const struct switch_device* s, const struct switch_packet* p) {
  look(s, p, p->input);
  assert(p->flags & SWITCH_MESSAGE && p->destination == SWITCH_NONE && p->destination_rack == s->rack);
  assert(p->tag[0] == p->payload_bytes && (p->payload_bytes == 0 || p->head[p->payload_at] == p->tag[0]));
  tell("receive", s, p, p->input);
}

static void timer(const struct switch_device* s, uint32_t number) {
  if (number == TICK) {
    chat(s);
    if (s->now < 40000000) switch_set_timer(TICK, s->now + 1 + below(8000000));
    return;
  }
  struct port* own = switch_port_state(s, number / QUEUES);
  assert(own->held_until[number % QUEUES] == s->now);
  own->held_until[number % QUEUES] = 0;
  switch_release(number / QUEUES, number % QUEUES);
}

const struct switch_hooks hooks = {.port_state_bytes = sizeof(struct port),
                                   .queues = QUEUES,
                                   .marks = 1,
                                   .tags = 1,
                                   .reads_head = 1,
                                   .sends = 1,
                                   .any_port = ANY_PORT,
                                   .start = start,
                                   .route = route,
                                   .admit = admit,
                                   .depart = depart,
                                   .lost = lost,
                                   .receive = receive,
                                   .timer = timer};
