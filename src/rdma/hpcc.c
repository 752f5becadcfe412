// HPCC over go-back-N: each acknowledgement echoes the switches' telemetry. As in the paper, all flows take
// the network's longest round trip for their own, and are paced at a window in that time. Only one on a
// longer detour takes that.
#include "hpcc_law.h"
#include "slowlight_law.h"

struct settings {
  double target, step_share;
  int64_t round_trip_ns;
  bool follows_detours;
};

struct state {
  struct hpcc hpcc;
  int64_t round_ended_at;
  uint32_t hop_count, route;
  struct hpcc_hop hops[NIC_HOPS_MAX];
};

static void start(const struct nic_device* d, void* settings) {
  struct settings* p = settings;
  p->target = nic_parameter("target", 0.95, 0.01, 1);
  const int64_t given = (int64_t)nic_time_parameter("round_trip", 0, 1000, NIC_SECOND);
  p->follows_detours = given == 0;
  p->round_trip_ns = (given != 0 ? given : d->round_trip) / 1000;
  const double step = hpcc_step(1e6 * d->slowest_mbps, (double)p->round_trip_ns);
  p->step_share = nic_rate_parameter("additive_increase", step, 0, 1e15) / (double)d->rate;
}

static void obey(const struct law_event* e) {
  struct hpcc* h = &((struct state*)e->state)->hpcc;
  if (((const struct settings*)e->settings)->follows_detours)
    hpcc_set_round_trip(h, e->connection->longest_round_trip / 1000);
  e->flow->window = h->window;
  e->flow->rate = (double)e->connection->rate * h->window / h->window_max;
}

static void on_open(const struct law_event* e) {
  const struct settings* p = e->settings;
  struct state* s = e->state;
  hpcc_start(&s->hpcc, e->device->now / 1000, p->round_trip_ns, e->flow->packet_time / 1000, p->step_share);
  obey(e);
}

static void on_ack(const struct law_event* e) {
  const struct settings* p = e->settings;
  struct state* s = e->state;
  const int64_t now = e->device->now;
  const uint32_t count = e->hop_count;
  if (count == 0) return;  // the peer is in this host
  if (s->hop_count == 0) s->round_ended_at = now;
  struct hpcc_hop hops[NIC_HOPS_MAX];
  __builtin_memcpy(hops, e->hops, sizeof hops);
  if (s->hop_count == count && s->route == e->route) {
    if (hops[count - 1].time_ns - s->hops[count - 1].time_ns < HPCC_READINGS_APART_NS) return;
    if (hpcc_measure(&s->hpcc, hops, s->hops, count)) {
      const bool ends_round = now - e->round_trip >= s->round_ended_at;
      if (ends_round) s->round_ended_at = now;
      hpcc_react(&s->hpcc, now / 1000, p->target, ends_round);
      obey(e);
    }
  }
  __builtin_memcpy(s->hops, hops, sizeof hops);
  s->hop_count = count;
  s->route = e->route;
}

static const struct law law = {.delivery = LAW_GO_BACK_N,
                               .settings_bytes = sizeof(struct settings),
                               .state_bytes = sizeof(struct state),
                               .telemetry_hops = 5,
                               .start = start,
                               .open = on_open,
                               .ack = on_ack};
