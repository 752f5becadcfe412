// Swift (Kumar et al., SIGCOMM 2020) on one path: the window grows while the round trip is below a target,
// and shrinks by how far it is above. Smaller windows have higher targets, which makes shares converge.
//
// The round trip of the flow's path is the paper's term for each hop. A NIC here has no queue towards its
// host, so there is no second window for that.
#include <math.h>

#include "slowlight_law.h"

struct settings {
  double target_delay, beta, max_decrease, min_window;
  double increase;  // negative for the default
  double scaling_range, scaling_slope, scaling_offset;
};

struct state {
  int64_t round_trip, decreased_at;
};

static double packets_in(const struct nic_device* d, int64_t time) {
  return (double)time * (double)d->rate / (8.0 * NIC_SECOND * d->mtu);
}

static void start(const struct nic_device* d, void* settings) {
  struct settings* p = settings;
  const double round_trip = (double)d->round_trip;
  const double packets = packets_in(d, d->round_trip);
  p->target_delay = nic_time_parameter("target_delay", round_trip / 2, 1000, NIC_SECOND);
  p->increase = nic_parameter("additive_increase", -1, 0, 1e6);
  p->beta = nic_parameter("beta", 0.8, 0, 1);
  p->max_decrease = nic_parameter("max_decrease", 0.5, 0, 1);
  p->min_window = nic_parameter("min_window", 0.001, 1e-6, 1e6);
  p->scaling_range = nic_time_parameter("scaling_range", 5 * round_trip, 0, NIC_SECOND);
  const double least = nic_parameter("scaling_min_window", 0.1, 1e-6, 10);
  const double most = nic_parameter("scaling_max_window", law_max(100, packets), 2 * least, 1e9);
  p->scaling_slope = p->scaling_range / (1 / sqrt(least) - 1 / sqrt(most));
  p->scaling_offset = p->scaling_slope / sqrt(most);
}

// Below one packet, a window is a rate.
static void set_window(const struct law_event* e, double window) {
  const struct settings* p = e->settings;
  const struct state* s = e->state;
  struct law_flow* f = e->flow;
  f->window =
      law_clamp(window, p->min_window, 1 + ((double)law_pipe_time(e) + p->target_delay) / f->packet_time);
  f->rate = f->window < 1 ? 8.0 * NIC_SECOND * f->window * f->packet_bytes / (double)s->round_trip : 0;
}

static void decrease(const struct law_event* e, double share) {
  const struct settings* p = e->settings;
  struct state* s = e->state;
  if (e->device->now - s->decreased_at < s->round_trip) return;
  s->decreased_at = e->device->now;
  set_window(e, e->flow->window * (1 - law_min(share, p->max_decrease)));
}

static void on_open(const struct law_event* e) {
  ((struct state*)e->state)->round_trip = e->flow->round_trip_min;
  set_window(e, 1 + (double)e->flow->round_trip_min / e->flow->packet_time);
}

// The default grows with the path, so it is held to doubling a window in a round trip.
static double increase_for_a_packet(const struct law_event* e) {
  const double given = ((const struct settings*)e->settings)->increase, window = law_max(e->flow->window, 1);
  if (given >= 0) return given / window;
  return law_clamp(packets_in(e->device, e->connection->longest_round_trip) / 100, 1, window) / window;
}

static void on_ack(const struct law_event* e) {
  const struct settings* p = e->settings;
  const double window = e->flow->window, delay = (double)e->round_trip;
  const double target = (double)e->flow->round_trip_min + p->target_delay +
                        law_clamp(p->scaling_slope / sqrt(window) - p->scaling_offset, 0, p->scaling_range);
  ((struct state*)e->state)->round_trip = e->round_trip;
  if (delay < target) {
    set_window(e, window + increase_for_a_packet(e) * e->size);
  } else {
    decrease(e, p->beta * (delay - target) / delay);
  }
}

static void on_loss(const struct law_event* e) { decrease(e, 1); }

static const struct law law = {.settings_bytes = sizeof(struct settings),
                               .state_bytes = sizeof(struct state),
                               .start = start,
                               .open = on_open,
                               .ack = on_ack,
                               .loss = on_loss};
