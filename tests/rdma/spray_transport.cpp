// Every packet is acknowledged, with a map of what has come. One that was trimmed is sent again at once, and
// all that are missing when progress stops for a few round trips.
#include "rdma/testbed.hpp"

namespace slowlight::rdma {
namespace {

constexpr int64_t kSprayWindow = 128;

struct Sprayer {
  int64_t next, acked;
  bool is_held[kSprayWindow], is_lost[kSprayWindow];  // by the number's low bits
};

Sprayer& sprayer_of(nic_connection* c) { return *reinterpret_cast<Sprayer*>(c + 1); }

int64_t next_to_spray(nic_connection* c) {
  const Sprayer& s = sprayer_of(c);
  int64_t number = c->acked;
  while (number < s.next && !s.is_lost[number % kSprayWindow]) ++number;
  return number;
}

void plan_spraying(nic_device* d, nic_connection* c) {
  Sprayer& s = sprayer_of(c);
  c->send_at = next_to_spray(c) < std::min(c->posted, c->acked + kSprayWindow) ? d->now : NIC_NEVER;
  if (std::exchange(s.acked, c->acked) != c->acked || c->timer_at == NIC_NEVER)
    c->timer_at = c->acked < s.next ? d->now + 4 * d->round_trip : NIC_NEVER;
}

void spray(nic_device* d, nic_connection* c) {
  Sprayer& s = sprayer_of(c);
  const int64_t number = next_to_spray(c);
  s.is_lost[number % kSprayWindow] = s.is_held[number % kSprayWindow] = false;
  nic_packet packet{.number = number, .flags = NIC_MAY_TRIM, .path = uint16_t(number % 64), .word_count = 1};
  packet.words[0] = mix(number);
  nic_send(&packet);
  s.next = std::max(s.next, packet.number);
  plan_spraying(d, c);
}

void receive_sprayed(nic_device* d, nic_connection* c) {
  Sprayer& s = sprayer_of(c);
  const nic_packet& in = d->in;
  if (in.flags & NIC_RETURNED) {
    if (in.number >= c->acked && in.words[0] == mix(in.number)) s.is_lost[in.number % kSprayWindow] = true;
    return plan_spraying(d, c);
  }
  if (in.kind == NIC_DATA) {
    if (in.word_count != 1 || in.words[0] != mix(in.number)) return;
    if (!(in.flags & NIC_TRIMMED)) nic_accept();
    const nic_packet reply{.kind = in.flags & NIC_TRIMMED ? NIC_OWN : NIC_ACK,
                           .word_count = 3,
                           .words = {nic_accepted(c->id, c->delivered),
                                     nic_accepted(c->id, c->delivered + 64), uint64_t(in.number)}};
    return nic_reply(c->id, &reply);
  }
  for (int64_t number = c->acked; number < std::min(s.next, in.number + kSprayWindow); ++number)
    s.is_held[number % kSprayWindow] |= in.words[(number - in.number) / 64] >> (number - in.number) % 64 & 1;
  const int64_t lost = in.kind == NIC_OWN ? int64_t(in.words[2]) : in.kind == NIC_RESEND ? in.number : -1;
  if (lost >= c->acked) s.is_lost[lost % kSprayWindow] = true;
  plan_spraying(d, c);
}

void spray_again(nic_device* d, nic_connection* c) {
  Sprayer& s = sprayer_of(c);
  for (int64_t number = c->acked; number < s.next; ++number)
    s.is_lost[number % kSprayWindow] = number == c->acked || !s.is_held[number % kSprayWindow];
  plan_spraying(d, c);
}

void set_up_spraying(nic_device* d) {
  d->connection_bytes = sizeof(Sprayer);
  d->extended = d->data_words = 1;
}

}  // namespace

const nic_transport kSprayTransport{.setup = set_up_spraying,
                                    .posted = plan_spraying,
                                    .transmit = spray,
                                    .receive = receive_sprayed,
                                    .timer = spray_again};

}  // namespace slowlight::rdma
