// CONGA (Alizadeh and others, SIGCOMM 2014). docs/own-switch.md walks through it.
//
// Each port estimates its load. A packet's tag collects the highest load on its way, the rack at its end
// remembers that, and packets in the other direction carry it back. Each flowlet takes the uplink whose path
// is the least loaded. As in the paper, a path is known only by its first link.
//
// The defaults suit faster links than the paper's, which has a flowlet gap of 500 us, a load that decays
// within 160 us, and 10 ms of memory.
#include <stdlib.h>

#include "ecmp.h"

enum { PORTS_MAX = 128, FLOWLETS = 1 << 13, LEVELS = 8 };
enum { OWN_PATH, FEEDBACK };  // the tag's words. Each is 0, or a port plus one, times LEVELS, plus a load.

struct port {
  double bytes;  // that it has sent, each interval's worth less than the next
  int64_t aged_at;
};

struct metric {
  uint32_t load, at_us;
};

struct rack {
  struct metric to[PORTS_MAX];  // by our uplink
  uint8_t from[PORTS_MAX];      // by its uplink: the load plus one, until that has been fed back
  uint32_t last_fed_back;
};

static struct {
  int64_t last;
  uint32_t port;
} flowlets[FLOWLETS];

static int64_t gap, interval, memory;
static double decay;

static void start(const struct switch_device* s) {
  gap = (int64_t)switch_time_parameter("flowlet_gap", 100e6, 0, 1e12);
  interval = (int64_t)switch_time_parameter("interval", 50e6, 1e3, 1e12);
  memory = (int64_t)switch_time_parameter("memory", 500e6, 1e6, 1e12);  // of a path's load
  decay = switch_parameter("decay", 0.2, 0.001, 1);
  if (s->tier == SWITCH_TOR && s->port_count > PORTS_MAX) switch_fail("a rack has too many ports");
}

// Adds bytes, and returns the share of the link that is in use, in levels.
static uint32_t load_of(const struct switch_device* s, uint32_t port, uint32_t bytes) {
  struct port* own = switch_port_state(s, port);
  for (; own->aged_at + interval <= s->now && own->bytes >= 1; own->aged_at += interval)
    own->bytes *= 1 - decay;
  if (own->bytes < 1) own->aged_at = s->now - s->now % interval;
  own->bytes += bytes;
  const double level = LEVELS * own->bytes * decay * 8e12 / ((double)s->ports[port].rate * (double)interval);
  return level < LEVELS ? (uint32_t)level : LEVELS - 1;
}

static uint32_t route(const struct switch_device* s, const struct switch_packet* p, const uint32_t* ports,
                      uint32_t count) {
  if (p->source_rack != s->rack || is_roce_reply(p)) return ecmp(s, p, ports, count);
  __auto_type flowlet = &flowlets[hash_of(key_of(p)) % FLOWLETS];
  if (flowlet->last == 0 || s->now - flowlet->last > gap || !is_among(flowlet->port, ports, count)) {
    const struct rack* far = switch_rack_state(s, p->destination_rack);
    const uint32_t before = flowlet->last != 0 ? flowlet->port : SWITCH_NONE;  // which wins a tie
    for (uint32_t i = 0, least = 2 * LEVELS, equals = 0; i < count; ++i) {
      const struct metric known = far->to[ports[i]];
      uint32_t load = load_of(s, ports[i], 0);
      if (known.load > load && s->now - known.at_us * (int64_t)1000000 < memory) load = known.load;
      const uint32_t rank = 2 * load + (ports[i] != before);
      if (rank < least) least = rank, equals = 0;
      if (rank == least && rand() % ++equals == 0) flowlet->port = ports[i];
    }
  }
  flowlet->last = s->now;
  return flowlet->port;
}

static enum switch_verdict admit(const struct switch_device* s, const struct switch_packet* p,
                                 uint32_t port) {
  if (p->destination_rack != s->rack || p->tag[OWN_PATH] == 0) return SWITCH_PASS;
  struct rack* far = switch_rack_state(s, p->source_rack);
  far->from[p->tag[OWN_PATH] / LEVELS - 1] = p->tag[OWN_PATH] % LEVELS + 1;
  if (p->tag[FEEDBACK] != 0)
    far->to[p->tag[FEEDBACK] / LEVELS - 1] =
        (struct metric){p->tag[FEEDBACK] % LEVELS, (uint32_t)(s->now / 1000000)};
  return SWITCH_PASS;
}

// The paths that have news take turns.
static uint64_t next_feedback(struct rack* far) {
  for (uint32_t step = 1; step <= PORTS_MAX; ++step) {
    const uint32_t port = (far->last_fed_back + step) % PORTS_MAX, news = far->from[port];
    if (news == 0) continue;
    far->from[far->last_fed_back = port] = 0;
    return (port + 1) * LEVELS + news - 1;
  }
  return 0;
}

static enum switch_verdict depart(const struct switch_device* s, const struct switch_packet* p,
                                  uint32_t port) {
  if (s->ports[port].leads_to == SWITCH_HOST) return SWITCH_PASS;
  const uint32_t load = load_of(s, port, p->wire_bytes);
  const uint64_t path = p->tag[OWN_PATH];
  if (s->ports[p->input].leads_to == SWITCH_HOST) {
    switch_set_tag(OWN_PATH, (port + 1) * LEVELS + load);
    switch_set_tag(FEEDBACK, next_feedback(switch_rack_state(s, p->destination_rack)));
  } else if (path != 0 && load > path % LEVELS) {
    switch_set_tag(OWN_PATH, path - path % LEVELS + load);
  }
  return SWITCH_PASS;
}

const struct switch_hooks hooks = {.port_state_bytes = sizeof(struct port),
                                   .rack_state_bytes = sizeof(struct rack),
                                   .tags = 1,
                                   .reads_head = 1,
                                   .start = start,
                                   .route = route,
                                   .admit = admit,
                                   .depart = depart};
