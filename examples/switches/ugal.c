// UGAL on a dragonfly (Kim and others, ISCA 2008). See docs/own-switch.md.
//
// A packet's first switch compares the direct way to the destination's group with the way through a drawn
// group, which takes two global links. It takes the second if the direct one's queue is over twice as long.
// Each switch tells the others of its group how long its global links' queues are, as in the paper's UGAL-G.
//
// The paper has no faults. Here a way that routes no longer take is not chosen, and a packet that meets one
// goes on by the shortest paths that remain.
#include <stdlib.h>

#include "ecmp.h"

enum { GLOBAL_LINKS_MAX = SWITCH_PAYLOAD_BYTES / 4, UNIT_BYTES = 256 };
// The tag's words: the group that is still to be visited, plus one, and whether only shortest paths are left.
enum { THROUGH, ONLY_SHORTEST };

struct report {
  uint16_t group, queue_units;
};

// Of a group, and kept in the state of its first rack.
struct way {
  uint32_t port;                 // ours to that group, or to a neighbour that has one
  uint32_t landing;              // the rack at which it enters that group
  uint32_t is_known, far_bytes;  // the second at that neighbour
};

static uint32_t size, groups, detours, is_reporting;
static int64_t interval;
static double bias;

static struct way* way_to(const struct switch_device* s, uint32_t group) {
  return switch_rack_state(s, group * size);
}

static int is_local(const struct switch_device* s, uint32_t port) {
  return s->ports[port].leads_to != SWITCH_HOST && s->ports[port].neighbour_rack / size == s->rack / size;
}

static int is_global(const struct switch_device* s, uint32_t port) {
  return s->ports[port].leads_to != SWITCH_HOST && !is_local(s, port);
}

static uint32_t queued_at(const struct switch_device* s, uint32_t port) {
  return switch_queue_bytes(port, 0);
}

static void start(const struct switch_device* s) {
  size = (uint32_t)switch_whole_parameter("switches_per_group", 4, 1, 8192);
  detours = (uint32_t)switch_whole_parameter("detours", 1, 0, 1);
  interval = (int64_t)switch_time_parameter("interval", 2e6, 1e4, 1e12);
  bias = switch_size_parameter("bias", 20e3, 0, 1e9);  // toward the direct way
  groups = s->racks / size;
  uint32_t locals = 0, globals = 0;
  for (uint32_t port = 0; port < s->port_count; ++port) {
    globals += is_global(s, port);
    locals += is_local(s, port);
  }
  if (s->racks % size != 0 || locals != size - 1 || globals > GLOBAL_LINKS_MAX ||
      size * globals != groups - 1)
    return switch_fail("it needs the dragonfly's switches_per_group, and one link between any two groups");
  for (uint32_t port = 0; port < s->port_count; ++port) {
    const uint32_t neighbour = s->ports[port].neighbour_rack;
    if (is_global(s, port)) *way_to(s, neighbour / size) = (struct way){port, neighbour, 1};
    for (uint32_t rack = 0; is_local(s, port) && rack < s->racks; ++rack) {
      struct way* way = way_to(s, rack / size);
      if (!way->is_known && rack / size != s->rack / size && switch_distance(port, rack) == 1)
        *way = (struct way){port, rack, 1};
    }
  }
}

static double bytes_toward(const struct switch_device* s, uint32_t group) {
  return queued_at(s, way_to(s, group)->port) + way_to(s, group)->far_bytes;
}

static int is_open(const struct switch_device* s, uint32_t group) {
  const uint32_t* ports;
  const uint32_t count = switch_ports_toward(way_to(s, group)->landing, &ports);
  return is_among(way_to(s, group)->port, ports, count);
}

static uint32_t route(const struct switch_device* s, const struct switch_packet* p, const uint32_t* ports,
                      uint32_t count) {
  const uint32_t here = s->rack / size, there = p->destination_rack / size;
  if (s->ports[p->input].leads_to == SWITCH_HOST && here != there && detours && groups > 2) {
    uint32_t through = here;
    while (through == here || through == there) through = rand() % groups;
    const int is_better = !is_open(s, there) || bytes_toward(s, there) > 2 * bytes_toward(s, through) + bias;
    if (is_better && is_open(s, through)) switch_set_tag(THROUGH, through + 1);
  }
  if (p->tag[THROUGH] == here + 1) switch_set_tag(THROUGH, 0);
  const uint32_t next = p->tag[THROUGH] != 0 ? (uint32_t)p->tag[THROUGH] - 1 : there;
  if (next != here && !p->tag[ONLY_SHORTEST] && is_open(s, next)) return way_to(s, next)->port;
  switch_set_tag(ONLY_SHORTEST, 1);
  return ecmp(s, p, ports, count);
}

static enum switch_verdict admit(const struct switch_device* s, const struct switch_packet* p,
                                 uint32_t port) {
  if (detours && !is_reporting && is_global(s, port) && queued_at(s, port) != 0) {
    is_reporting = 1;
    switch_set_timer(0, s->now + interval);
  }
  return SWITCH_PASS;
}

// The reports end with one that finds all queues empty.
static void timer(const struct switch_device* s, uint32_t number) {
  struct switch_message message = {.priority = 7};
  is_reporting = 0;
  for (uint32_t port = 0; port < s->port_count; ++port) {
    if (!is_global(s, port)) continue;
    const uint32_t units = queued_at(s, port) / UNIT_BYTES;
    *(struct report*)&message.payload[message.payload_bytes] =
        (struct report){s->ports[port].neighbour_rack / size, units < UINT16_MAX ? units : UINT16_MAX};
    message.payload_bytes += sizeof(struct report);
    is_reporting |= units != 0;
  }
  for (uint32_t port = 0; port < s->port_count; ++port) {
    if (is_local(s, port)) switch_send_to_rack(s->ports[port].neighbour_rack, SWITCH_NONE, &message);
  }
  if (is_reporting) switch_set_timer(0, s->now + interval);
}

static void receive(const struct switch_device* s, const struct switch_packet* p) {
  const struct report* reports = (const struct report*)&p->head[p->payload_at];
  for (uint32_t i = 0; i < p->payload_bytes / sizeof *reports; ++i)
    way_to(s, reports[i].group)->far_bytes = reports[i].queue_units * UNIT_BYTES;
}

const struct switch_hooks hooks = {.rack_state_bytes = sizeof(struct way),
                                   .tags = 1,
                                   .sends = 1,
                                   .any_port = 1,
                                   .start = start,
                                   .route = route,
                                   .admit = admit,
                                   .receive = receive,
                                   .timer = timer};
