// A phantom queue, as in HULL (Alizadeh and others, NSDI 2012). See docs/own-switch.md.
//
// Each port counts the queue that a slightly slower link would have, and marks by that. So senders slow down
// before a real queue forms.
#include "slowlight_switch.h"

struct phantom {
  double bytes;  // on the wire
  int64_t drained_at;
};

static double drain, threshold;

static void start(const struct switch_device* s) {
  drain = switch_parameter("drain", 0.95, 0.01, 1);  // a share of the link's rate
  threshold = switch_size_parameter("threshold", 30e3, 0, 1e9);
}

static enum switch_verdict depart(const struct switch_device* s, const struct switch_packet* p,
                                  uint32_t port) {
  struct phantom* queue = switch_port_state(s, port);
  const double drained = drain * (double)s->ports[port].rate * (double)(s->now - queue->drained_at) / 8e12;
  const double ahead = queue->bytes > drained ? queue->bytes - drained : 0;
  *queue = (struct phantom){ahead + p->wire_bytes, s->now};
  return ahead > threshold ? SWITCH_MARK : SWITCH_PASS;
}

const struct switch_hooks hooks = {
    .port_state_bytes = sizeof(struct phantom), .marks = 1, .start = start, .depart = depart};
