// Ultra Ethernet's NSCC. Each packet takes a path of its own, and a path that brought no mark is used again.
//
// The window answers to marks and to the delay in queues. Without a mark it grows, and faster the shorter the
// delay is. With a mark and a long delay it shrinks. With a mark alone, changing the path is enough. A flow
// that gets almost nothing through drops at once to what it did get through, which is the *quick adapt*.
#include "slowlight_law.h"

enum { RECYCLED_MAX = 8 };

struct settings {
  double target_delay, max_window, gamma, delay_gain, quick_adapt_share;
  double proportional_increase, fair_increase, fast_increase, steady_increase;
  uint32_t paths, recycles;
};

struct state {
  double window;
  double delay;   // averaged
  double growth;  // times the window, and not yet added to it
  int64_t adjusted_at, decreased_at, period_ends_at;
  double unadjusted, undelayed, achieved;  // sizes
  int32_t to_ignore;                       // packets
  bool wants_quick_adapt;
  uint32_t fresh_path, recycled_from, recycled_to;
  uint16_t recycled[RECYCLED_MAX];
};

// The increases are those for 100 Gb/s and 12 us, scaled to the bytes in a round trip.
static void start(const struct nic_device* d, void* settings) {
  struct settings* p = settings;
  const double round_trip = (double)d->round_trip, reference = 12.0 * NIC_MICROSECOND;
  const double scale = (double)d->rate / 100e9 * round_trip / reference;
  p->target_delay = nic_time_parameter("target_delay", 0.75 * round_trip, 1000, NIC_SECOND);
  p->max_window = nic_parameter("max_window", 1.5, 0.01, 100);
  p->gamma = nic_parameter("gamma", 0.8, 0, 1);
  p->delay_gain = nic_parameter("delay_gain", 0.0125, 0, 1);
  p->quick_adapt_share = nic_parameter("quick_adapt_share", 0.125, 0, 1);
  p->proportional_increase =
      nic_parameter("proportional_increase", 4 * scale * law_min(p->target_delay / reference, 2), 0, 1e6);
  p->fair_increase = nic_parameter("fair_increase", 5 * scale, 0, 1e6);
  p->fast_increase = nic_parameter("fast_increase", law_min(0.25 * scale, 2), 0, 1e6);
  p->steady_increase = nic_parameter("steady_increase", 0.15 * scale, 0, 1e6);
  p->paths = nic_whole_parameter("paths", 256, 1, NIC_PATHS);
  p->recycles = nic_whole_parameter("recycle", 1, 0, 1);
}

static double window_max(const struct law_event* e) {
  const struct settings* p = e->settings;
  return law_max(p->max_window * (double)law_pipe_time(e) / e->flow->packet_time, 1);
}

static void set_window(const struct law_event* e, double window) {
  struct state* s = e->state;
  s->window = law_clamp(window, 1, window_max(e));
  e->flow->window = (int32_t)s->window;  // a packet must fit whole
}

static void on_open(const struct law_event* e) { set_window(e, window_max(e)); }

static void choose_path(const struct law_event* e) {
  struct state* s = e->state;
  e->flow->path = s->recycled_from != s->recycled_to
                      ? s->recycled[s->recycled_from++ % RECYCLED_MAX]
                      : s->fresh_path++ % ((const struct settings*)e->settings)->paths;
}

static void recycle(struct state* s, uint32_t path) {
  if (s->recycled_to - s->recycled_from == RECYCLED_MAX) ++s->recycled_from;
  s->recycled[s->recycled_to++ % RECYCLED_MAX] = path;
}

// True if the event needs no other answer: bad news of packets that left before the last one is old.
static bool quick_adapt(const struct law_event* e, bool is_bad_news, bool is_severe) {
  const struct settings* p = e->settings;
  struct state* s = e->state;
  if (s->to_ignore > 0) s->to_ignore -= e->packets;
  if (s->to_ignore <= 0 || !is_bad_news) {
    if (e->device->now <= s->period_ends_at) return false;
    const double achieved = s->achieved;
    const bool adapts = s->period_ends_at != 0 && (s->wants_quick_adapt || is_severe) &&
                        achieved < p->quick_adapt_share * window_max(e);
    s->achieved = 0;
    s->period_ends_at = e->device->now + e->flow->round_trip_min + (int64_t)p->target_delay;
    if (!adapts) return false;
    set_window(e, achieved);
    s->to_ignore = e->flow->in_flight;
    s->wants_quick_adapt = false;
  }
  s->growth = s->unadjusted = 0;
  return true;
}

static void increase(const struct law_event* e, double delay) {
  const struct settings* p = e->settings;
  struct state* s = e->state;
  const bool is_undelayed = delay < law_min(NIC_MICROSECOND, p->target_delay / 4);
  s->undelayed = is_undelayed ? s->undelayed + e->size : 0;
  if (s->undelayed > s->window) {
    set_window(e, s->window + p->fast_increase * e->size);
  } else if (delay < p->target_delay) {
    s->growth += p->proportional_increase * e->size * (1 - delay / p->target_delay);
  } else {
    s->growth += p->fair_increase * e->size;
  }
}

static void decrease(const struct law_event* e) {
  const struct settings* p = e->settings;
  struct state* s = e->state;
  s->undelayed = 0;
  if (s->delay <= p->target_delay || e->device->now - s->decreased_at <= e->flow->round_trip_min) return;
  set_window(e, s->window * law_max(1 - p->gamma * (s->delay - p->target_delay) / s->delay, 0.5));
  s->decreased_at = e->device->now;
}

// Growth is added every eight packets, and at least once a round trip.
static void adjust(const struct law_event* e) {
  const struct settings* p = e->settings;
  struct state* s = e->state;
  const bool is_time = e->device->now - s->adjusted_at >= e->device->round_trip;
  if ((s->unadjusted += e->size) <= 8 && !is_time) return;
  set_window(e, s->window + s->growth / s->window + (is_time ? p->steady_increase : 0));
  s->growth = s->unadjusted = 0;
  if (is_time) s->adjusted_at = e->device->now;
}

static void on_ack(const struct law_event* e) {
  const struct settings* p = e->settings;
  struct state* s = e->state;
  const double base = (double)e->flow->round_trip_min, delay = law_max((double)e->round_trip - base, 0);
  // A long delay without a mark is of a queue that has gone.
  s->delay += p->delay_gain * ((!e->is_marked && delay > p->target_delay ? base / 4 : delay) - s->delay);
  s->achieved += e->size;
  for (uint32_t i = p->recycles ? e->earlier_count : 0; i != 0; --i) recycle(s, e->earlier_paths[i - 1]);
  if (p->recycles && !e->is_marked) recycle(s, e->path);
  if (quick_adapt(e, e->is_marked, delay > 4 * p->target_delay)) return;
  if (!e->is_marked) {
    increase(e, delay);
  } else if (delay >= p->target_delay) {
    decrease(e);
  }
  adjust(e);
}

// A queue that trims is taken to hold a round trip.
static void on_loss(const struct law_event* e) {
  struct state* s = e->state;
  if (e->is_trimmed) {
    s->delay +=
        ((const struct settings*)e->settings)->delay_gain * ((double)e->device->round_trip - s->delay);
    s->wants_quick_adapt = true;
    if (quick_adapt(e, true, true)) return;
  } else if (s->to_ignore > 0) {
    s->to_ignore -= e->packets;
  }
  set_window(e, s->window - e->size);
}

static void on_silence(const struct law_event* e) {
  struct state* s = e->state;
  s->recycled_from = s->recycled_to;
  choose_path(e);
}

static const struct law law = {.settings_bytes = sizeof(struct settings),
                               .state_bytes = sizeof(struct state),
                               .ack_every = 4,
                               .needs_ecn = true,
                               .start = start,
                               .open = on_open,
                               .send = choose_path,
                               .ack = on_ack,
                               .loss = on_loss,
                               .silence = on_silence};
