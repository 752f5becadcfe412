// A buffer policy in the manner of ABM (Addanki and others, SIGCOMM 2022). See docs/own-switch.md.
//
// A queue may hold alpha times the free buffer, as under dynamic thresholds, but divided by the number of
// congested queues of its priority, and scaled by the share of its port at which it drains. Unlike the
// paper's, it has one alpha for all priorities, and gives a flow's first packets no larger one. An empty
// queue may always take a packet, or one that was starved could never show its rate again.
#include "slowlight_switch.h"

struct queue {
  int64_t sent_bytes;  // in this interval
  double lost_share;   // of the port, which other queues took in the last interval while this one waited
  int has_waited;      // through all of this interval so far
  int is_congested;
};

struct port {
  int64_t interval_end, sent_bytes;
  struct queue queues[SWITCH_PRIORITIES];
};

static double alpha;
static int64_t interval;
static int congested[SWITCH_PRIORITIES];  // how many queues are

static void start(const struct switch_device* s) {
  alpha = switch_parameter("alpha", 0.5, 0.001, 1024);
  interval = (int64_t)switch_time_parameter("interval", 20e6, 1e3, 1e12);
}

// Returns what the queue may hold, and notes whether it is near that.
static double review(const struct switch_device* s, uint32_t port, uint32_t priority) {
  struct queue* queue = &((struct port*)switch_port_state(s, port))->queues[priority];
  const int others = congested[priority] - queue->is_congested;
  const double limit = alpha * (double)s->free_bytes * (1 - queue->lost_share) / (others + 1);
  queue->is_congested = s->ports[port].queue_bytes[priority] > 0.9 * limit;
  congested[priority] = others + queue->is_congested;
  return limit;
}

static enum switch_verdict admit(const struct switch_device* s, const struct switch_packet* p,
                                 uint32_t port) {
  const uint32_t queued = s->ports[port].queue_bytes[p->priority];
  if (queued == 0 || p->flags & (SWITCH_LOSSLESS | SWITCH_TRIMMED)) return SWITCH_PASS;
  return queued + p->bytes <= review(s, port, p->priority) ? SWITCH_PASS : SWITCH_FULL;
}

static enum switch_verdict depart(const struct switch_device* s, const struct switch_packet* p,
                                  uint32_t port) {
  struct port* own = switch_port_state(s, port);
  const uint32_t* queued = s->ports[port].queue_bytes;
  own->sent_bytes += p->wire_bytes;
  own->queues[p->priority].sent_bytes += p->wire_bytes;
  own->queues[p->priority].has_waited &= queued[p->priority] != 0;
  review(s, port, p->priority);
  if (s->now < own->interval_end) return SWITCH_PASS;

  for (int priority = 0; priority < SWITCH_PRIORITIES; ++priority) {
    struct queue* queue = &own->queues[priority];
    queue->lost_share = queue->has_waited ? 1 - (double)queue->sent_bytes / (double)own->sent_bytes : 0;
    queue->has_waited = queued[priority] != 0;
    queue->sent_bytes = 0;
  }
  own->sent_bytes = 0;
  own->interval_end = s->now + interval;
  return SWITCH_PASS;
}

const struct switch_hooks hooks = {.port_state_bytes = sizeof(struct port),
                                   .manages_buffer = 1,
                                   .start = start,
                                   .admit = admit,
                                   .depart = depart};
