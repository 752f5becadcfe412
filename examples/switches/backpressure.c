// Backpressure for each flow, in the manner of BFC (Goyal and others, NSDI 2022). See docs/own-switch.md.
//
// A flow gets an empty queue at each port, if there is one. When that grows beyond the flow's share of a
// hop's round trip, the switch has its neighbour hold the queue that the flow came from. Other flows go on.
//
// Unlike in the paper, NICs take no part: a flow's packets gather in its first switch, until PFC or the
// transport stops the host.
#include <stdlib.h>

#include "ecmp.h"

enum { QUEUES = 32, FLOWS = 1024 };  // queue 0 is for messages, and is never held
enum { UPSTREAM_QUEUE, IS_EXCESS };  // the tag's words

struct port {
  // As an output.
  struct {
    uint32_t packets : 24, queue : 8;
  } flows[FLOWS];  // those with one hash count as one
  uint32_t packets[QUEUES];
  uint32_t filled, held;  // a bit for each queue

  // As an input.
  uint32_t excess[QUEUES];  // packets from each of the neighbour's queues
  uint32_t to_hold;
};

static int64_t repeat;

static void start(const struct switch_device* s) {
  repeat = (int64_t)switch_time_parameter("repeat", 100e6, 1e6, 1e12);  // in case that a message is lost
}

static struct port* state_of(const struct switch_device* s, uint32_t port) {
  return switch_port_state(s, port);
}

static void tell(const struct switch_device* s, uint32_t input) {
  switch_send_to_neighbour(input,
                           &(struct switch_message){.tag = {state_of(s, input)->to_hold}, .priority = 7});
}

static void count_excess(const struct switch_device* s, const struct switch_packet* p, int change) {
  struct port* input = state_of(s, p->input);
  const uint64_t queue = p->tag[UPSTREAM_QUEUE];
  input->excess[queue] += change;
  if (input->excess[queue] != (change > 0)) return;
  input->to_hold ^= 1U << queue;
  tell(s, p->input);
  switch_set_timer(p->input, s->now + repeat);
}

static enum switch_verdict admit(const struct switch_device* s, const struct switch_packet* p,
                                 uint32_t port) {
  struct port* own = state_of(s, port);
  __auto_type flow = &own->flows[hash_of(key_of(p)) % FLOWS];
  if (flow->packets++ == 0) {
    const uint32_t vacant = ~(own->filled | own->held | 1);
    flow->queue = vacant != 0 ? __builtin_ctz(vacant) : 1 + rand() % (QUEUES - 1);
  }
  const uint32_t queue = flow->queue;
  switch_enqueue_in(queue);
  ++own->packets[queue];
  own->filled |= 1U << queue;

  const double hop_bytes = (double)s->ports[port].rate * 2 * (double)s->ports[p->input].latency / 8e12;
  const int active = __builtin_popcount((own->filled & ~own->held) | 1U << queue);
  const int is_excess = p->tag[UPSTREAM_QUEUE] != 0 && switch_queue_bytes(port, queue) > hop_bytes / active;
  switch_set_tag(IS_EXCESS, is_excess);
  if (is_excess) count_excess(s, p, 1);
  return SWITCH_PASS;
}

static void lost(const struct switch_device* s, const struct switch_packet* p, uint32_t port) {
  struct port* own = state_of(s, port);
  --own->flows[hash_of(key_of(p)) % FLOWS].packets;
  if (--own->packets[p->queue] == 0) own->filled &= ~(1U << p->queue);
  if (p->tag[IS_EXCESS]) count_excess(s, p, -1);
}

static enum switch_verdict depart(const struct switch_device* s, const struct switch_packet* p,
                                  uint32_t port) {
  lost(s, p, port);
  switch_set_tag(UPSTREAM_QUEUE, p->queue);
  return SWITCH_PASS;
}

static void receive(const struct switch_device* s, const struct switch_packet* p) {
  struct port* own = state_of(s, p->input);
  const uint32_t held = (uint32_t)p->tag[0];
  for (uint32_t queue = 1; queue < QUEUES; ++queue) {
    if ((held ^ own->held) >> queue & 1) (held >> queue & 1 ? switch_hold : switch_release)(p->input, queue);
  }
  own->held = held;
}

static void timer(const struct switch_device* s, uint32_t input) {
  tell(s, input);
  if (state_of(s, input)->to_hold != 0) switch_set_timer(input, s->now + repeat);
}

const struct switch_hooks hooks = {.port_state_bytes = sizeof(struct port),
                                   .queues = QUEUES,
                                   .tags = 1,
                                   .sends = 1,
                                   .start = start,
                                   .admit = admit,
                                   .depart = depart,
                                   .lost = lost,
                                   .receive = receive,
                                   .timer = timer};
