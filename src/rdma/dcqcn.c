// RoCEv2 as it is deployed: go-back-N on one path, with DCQCN.
//
// The law is the one that NICs run, in which a CNP only sets a flag for two periodic checks: one moves alpha,
// and one cuts the rate. None of its timers is an event. They are caught up with when the rate is needed.
#include "go_back_n.h"

struct parameters {
  int64_t cnp_interval, alpha_interval, decrease_interval, increase_interval;
  double gain, additive_increase, hyper_increase, min_rate;
  uint32_t ack_every, fast_recovery_steps, cnp_priority, clamp_target;
};

struct flow {
  struct go_back_n reliable;
  int64_t paced_until;
  double rate;  // 0 until the first CNP
  double target, alpha;
  int64_t first_cnp_at;
  int64_t alpha_at, decrease_at, increase_at;  // the next of each
  int64_t quiet_until;                         // as a receiver, it sends no CNP before
  uint32_t increases;                          // since the last cut
  bool has_cnp;                                // since alpha last moved
};

static void setup(struct nic_device* d) {
  d->device_bytes = sizeof(struct parameters);
  d->connection_bytes = sizeof(struct flow);
}

static void start(struct nic_device* d) {
  struct parameters* p = (struct parameters*)d->state;
  const double line = (double)d->rate, any_rate = 1e15;
  p->ack_every = nic_parameter("ack_every", 4, 1, 1024);
  p->cnp_interval = nic_parameter("cnp_interval", 4 * NIC_MICROSECOND, 0, NIC_SECOND);
  p->cnp_priority = nic_parameter("cnp_priority", 6, 0, 7);
  p->gain = nic_parameter("gain", 1.0 / 256, 0, 1);
  p->alpha_interval = nic_parameter("alpha_interval", NIC_MICROSECOND, 1000, NIC_SECOND);
  p->decrease_interval = nic_parameter("decrease_interval", 4 * NIC_MICROSECOND, 1000, NIC_SECOND);
  p->increase_interval = nic_parameter("increase_interval", 300 * NIC_MICROSECOND, 1000, NIC_SECOND);
  p->fast_recovery_steps = nic_parameter("fast_recovery_steps", 1, 0, 1000);
  p->additive_increase = nic_parameter("additive_increase", line / 5000, 0, any_rate);
  p->hyper_increase = nic_parameter("hyper_increase", line / 500, 0, any_rate);
  p->min_rate = nic_parameter("min_rate", line / 1000, 1000, any_rate);
  p->clamp_target = nic_parameter("clamp_target", 0, 0, 1);
}

static double power(double base, int64_t exponent) {
  double result = 1;
  for (; exponent != 0; exponent /= 2, base *= base) {
    if (exponent % 2 != 0) result *= base;
  }
  return result;
}

static void move_alpha(const struct parameters* p, struct flow* f, int64_t now) {
  if (now < f->alpha_at) return;
  const int64_t more = (now - f->alpha_at) / p->alpha_interval;
  f->alpha = (f->alpha * (1 - p->gain) + (f->has_cnp ? p->gain : 0)) * power(1 - p->gain, more);
  f->alpha_at += (1 + more) * p->alpha_interval;
  f->has_cnp = false;
}

static void decrease(const struct parameters* p, struct flow* f) {
  move_alpha(p, f, f->decrease_at);
  if (p->clamp_target || f->increases != 0) f->target = f->rate;
  f->rate *= 1 - f->alpha / 2;
  if (f->rate < p->min_rate) f->rate = p->min_rate;
  f->increases = 0;
  f->increase_at = f->decrease_at + p->increase_interval;
  f->decrease_at = NIC_NEVER;
}

static void increase(const struct parameters* p, struct flow* f, double line) {
  if (f->increases >= p->fast_recovery_steps)
    f->target += f->increases == p->fast_recovery_steps ? p->additive_increase : p->hyper_increase;
  if (f->target > line) f->target = line;
  const double before = f->rate;
  f->rate = (f->rate + f->target) / 2;
  const bool has_settled = f->increases++ > p->fast_recovery_steps && f->rate == before;
  f->increase_at = has_settled ? NIC_NEVER : f->increase_at + p->increase_interval;
}

static void catch_up(const struct parameters* p, struct flow* f, int64_t now, double line) {
  while (f->decrease_at <= now || f->increase_at <= now) {
    if (f->decrease_at <= f->increase_at) {
      decrease(p, f);
    } else {
      increase(p, f, line);
    }
  }
}

static void receive_cnp(const struct parameters* p, struct flow* f, int64_t now, double line) {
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

static void plan(struct nic_device* d, struct nic_connection* c) {
  (void)d;
  const struct flow* f = (const struct flow*)c->state;
  c->send_at = gbn_has_more(&f->reliable, c) ? f->paced_until : NIC_NEVER;
}

static void transmit(struct nic_device* d, struct nic_connection* c) {
  const struct parameters* p = (const struct parameters*)d->state;
  struct flow* f = (struct flow*)c->state;
  struct nic_packet packet = {.flags = NIC_ECN_CAPABLE};
  const uint32_t wire_bytes = gbn_send(&f->reliable, d, c, &packet, p->ack_every);
  if (f->rate != 0) {
    catch_up(p, f, d->now, (double)c->rate);
    f->paced_until = d->now + (int64_t)(8.0 * NIC_SECOND * wire_bytes / f->rate);
  }
  plan(d, c);
}

static void receive(struct nic_device* d, struct nic_connection* c) {
  const struct parameters* p = (const struct parameters*)d->state;
  struct flow* f = (struct flow*)c->state;
  if (d->in.flags & NIC_MARKED && d->now >= f->quiet_until) {
    f->quiet_until = d->now + p->cnp_interval;
    nic_reply(c->id, &(struct nic_packet){.kind = NIC_CNP, .priority = p->cnp_priority});
  }
  if (d->in.kind == NIC_DATA) {
    const uint16_t reply = gbn_receive_data(&f->reliable, d, c);
    if (reply != NIC_DATA) nic_reply(c->id, &(struct nic_packet){.kind = reply, .priority = c->priority});
  } else if (d->in.kind == NIC_CNP) {
    receive_cnp(p, f, d->now, (double)c->rate);
  } else {
    gbn_receive_reply(&f->reliable, d, c);
    plan(d, c);
  }
}

static void timer(struct nic_device* d, struct nic_connection* c) {
  gbn_time_out(&((struct flow*)c->state)->reliable, c);
  plan(d, c);
}

const struct nic_transport dcqcn_transport = {
    .setup = setup, .start = start, .posted = plan, .transmit = transmit, .receive = receive, .timer = timer};
