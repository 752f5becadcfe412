// RoCEv2 as it is deployed: go-back-N on one path, with DCQCN.
//
// The law is the one that NICs run, in which a CNP only sets a flag for two periodic checks: one moves alpha,
// and one cuts the rate. Its timers are caught up with when the rate is needed, and when an increase may end
// a slow flow's wait. No hook here is called for each packet: a copy that needs one adds `.send`.
#include "slowlight_law.h"

struct settings {
  int64_t alpha_interval, decrease_interval, increase_interval;
  double gain, additive_increase, hyper_increase, min_rate;
  uint32_t fast_recovery_steps, clamp_target;
};

struct state {
  double rate;  // 0 until the first CNP
  double target, alpha;
  int64_t first_cnp_at;
  int64_t alpha_at, decrease_at, increase_at;  // the next of each
  uint32_t increases;                          // since the last cut
  bool has_cnp;                                // since alpha last moved
};

static void start(const struct nic_device* d, void* settings) {
  struct settings* p = settings;
  const double line = (double)d->rate, any_rate = 1e15;
  p->gain = nic_parameter("gain", 1.0 / 256, 0, 1);
  p->alpha_interval = nic_time_parameter("alpha_interval", NIC_MICROSECOND, 1000, NIC_SECOND);
  p->decrease_interval = nic_time_parameter("decrease_interval", 4 * NIC_MICROSECOND, 1000, NIC_SECOND);
  p->increase_interval = nic_time_parameter("increase_interval", 300 * NIC_MICROSECOND, 1000, NIC_SECOND);
  p->fast_recovery_steps = nic_whole_parameter("fast_recovery_steps", 1, 0, 1000);
  p->additive_increase = nic_rate_parameter("additive_increase", line / 5000, 0, any_rate);
  p->hyper_increase = nic_rate_parameter("hyper_increase", line / 500, 0, any_rate);
  p->min_rate = nic_rate_parameter("min_rate", line / 1000, 1000, any_rate);
  p->clamp_target = nic_whole_parameter("clamp_target", 0, 0, 1);
}

static double power(double base, int64_t exponent) {
  double result = 1;
  for (; exponent != 0; exponent /= 2, base *= base) {
    if (exponent % 2 != 0) result *= base;
  }
  return result;
}

static void move_alpha(const struct settings* p, struct state* f, int64_t now) {
  if (now < f->alpha_at) return;
  const int64_t more = (now - f->alpha_at) / p->alpha_interval;
  f->alpha = (f->alpha * (1 - p->gain) + (f->has_cnp ? p->gain : 0)) * power(1 - p->gain, more);
  f->alpha_at += (1 + more) * p->alpha_interval;
  f->has_cnp = false;
}

static void decrease(const struct settings* p, struct state* f) {
  move_alpha(p, f, f->decrease_at);
  if (p->clamp_target || f->increases != 0) f->target = f->rate;
  f->rate *= 1 - f->alpha / 2;
  if (f->rate < p->min_rate) f->rate = p->min_rate;
  f->increases = 0;
  f->increase_at = f->decrease_at + p->increase_interval;
  f->decrease_at = NIC_NEVER;
}

static void increase(const struct settings* p, struct state* f, double line) {
  if (f->increases >= p->fast_recovery_steps)
    f->target += f->increases == p->fast_recovery_steps ? p->additive_increase : p->hyper_increase;
  if (f->target > line) f->target = line;
  const double before = f->rate;
  f->rate = (f->rate + f->target) / 2;
  const bool has_settled = f->increases++ > p->fast_recovery_steps && f->rate == before;
  f->increase_at = has_settled ? NIC_NEVER : f->increase_at + p->increase_interval;
}

static void catch_up(const struct settings* p, struct state* f, int64_t now, double line) {
  while (f->decrease_at <= now || f->increase_at <= now) {
    if (f->decrease_at <= f->increase_at) {
      decrease(p, f);
    } else {
      increase(p, f, line);
    }
  }
}

static void on_cnp(const struct law_event* e) {
  const struct settings* p = e->settings;
  struct state* f = e->state;
  const int64_t now = e->device->now;
  const double line = (double)e->connection->rate;
  if (f->rate == 0) {
    f->rate = f->target = line;
    f->alpha = 1;
    f->first_cnp_at = now;
    f->alpha_at = now + p->alpha_interval;
    f->increase_at = NIC_NEVER;
  } else {
    catch_up(p, f, now, line);
    move_alpha(p, f, now);
    f->has_cnp = true;
  }
  f->decrease_at = now + p->decrease_interval - (now - f->first_cnp_at) % p->decrease_interval;
}

static void set_rate(const struct law_event* e) {
  struct state* f = e->state;
  if (f->rate == 0) return;
  catch_up(e->settings, f, e->device->now, (double)e->connection->rate);
  e->flow->rate = f->rate;
  e->flow->review_at = f->increase_at;
}

// It is called again only after another hook, or once one of these two timers has run out.
static void refresh(const struct law_event* e) {
  const struct state* f = e->state;
  set_rate(e);
  const int64_t next = f->decrease_at < f->increase_at ? f->decrease_at : f->increase_at;
  e->flow->send_idle_until = f->rate == 0 ? NIC_NEVER : next;
}

static const struct law law = {.delivery = LAW_ROCE,
                               .settings_bytes = sizeof(struct settings),
                               .state_bytes = sizeof(struct state),
                               .ack_every = 4,
                               .start = start,
                               .cnp = on_cnp,
                               .review = set_rate,
                               .refresh = refresh};
