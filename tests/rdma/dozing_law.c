// A law over RoCE whose `send` is mostly idle. All that it is shown goes into its rate, its path and its log,
// so the results differ if the NIC stands in for its hooks wrongly.
#include "slowlight_law.h"

// What it sees of the NIC's last flow that was too long to have ended since.
static int64_t look_at_another(const struct law_event* e) {
  static uint32_t id;
  static int64_t open_until;
  const struct nic_connection* c = e->connection;
  int64_t seen = 0;
  if (e->device->now < open_until) {
    struct nic_connection* other = nic_find(id);
    const struct law_flow* flow = &law_of(other)->flow;
    seen = other->acked + 31 * (flow->sent + 31 * (flow->in_flight + (int64_t)(flow->size_in_flight * 4096)));
  }
  if (c->posted - c->acked - e->flow->in_flight > 200) {
    id = c->id;
    open_until = e->device->now + 10 * NIC_MICROSECOND;
  }
  return seen;
}

static void stir(const struct law_event* e) {
  struct law_flow* flow = e->flow;
  const struct nic_connection* c = e->connection;
  uint64_t* seen = e->state;
  const int64_t now = e->device->now;
  const int64_t facts[] = {now,
                           flow->in_flight,
                           (int64_t)(flow->size_in_flight * 4096),
                           flow->sent,
                           c->acked,
                           c->delivered,
                           c->timer_at,
                           flow->round_trip_min,
                           look_at_another(e)};
  for (int i = 0; i < 9; ++i) *seen = (*seen ^ *seen >> 29 ^ (uint64_t)facts[i]) * 0x9e3779b97f4a7c15;
  const uint32_t draw = *seen >> 32;
  nic_log("draw", draw);
  flow->rate = draw % 4 == 0 ? 0 : (double)c->rate * (draw / 4 % 8 + 1) / 8;
  flow->window = draw / 32 % 8 == 0 ? 20 : INT32_MAX;
  if (draw / 256 % 64 == 0) ++flow->path;
  flow->send_idle_until = now + (draw >> 16) % 20 * NIC_MICROSECOND;
  flow->review_at = draw >> 30 == 0 ? now + (1 + (draw >> 22) % 30) * NIC_MICROSECOND : NIC_NEVER;
}

static const struct law law = {.delivery = LAW_ROCE,
                               .state_bytes = sizeof(uint64_t),
                               .ack_every = 3,
                               .send = stir,
                               .cnp = stir,
                               .loss = stir,
                               .silence = stir,
                               .review = stir};
