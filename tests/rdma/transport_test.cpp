#include <gmock/gmock.h>

#include "rdma/testbed.hpp"

namespace slowlight::rdma {
namespace {

void write_three_packets(Testbed& bed) {
  bed.connect();
  bed[0].at(1us, [&] { bed[0].post(request(Verb::kWrite), at(0, 10'000)); });
  bed.run(1ms);
}

std::string complaint_about(const Conditions& conditions) try {
  Testbed bed(conditions);
  write_three_packets(bed);
  return "";
} catch (const TransportError& error) {
  return error.what();
}

using ConnectionHook = void (*)(nic_device*, nic_connection*);

std::string complaint_about(ConnectionHook nic_transport::*hook, ConnectionHook replacement) {
  nic_transport transport = nscc_transport;
  transport.*hook = replacement;
  return complaint_about({.transport = &transport});
}

TEST(Transport, that_breaks_a_rule_is_told_which) {
  const auto check = [](ConnectionHook nic_transport::*hook, const char* words, ConnectionHook replacement) {
    EXPECT_THAT(complaint_about(hook, replacement), testing::HasSubstr(words));
  };
  static nic_packet packet;
  check(&nic_transport::transmit, "neither sent", [](auto*, auto*) {});
  check(&nic_transport::transmit, "sent packet 3 while",
        [](auto*, auto*) { nic_send(&(packet = {.number = 3})); });
  check(&nic_transport::transmit, "2 words", [](auto*, auto*) { nic_send(&(packet = {.word_count = 2})); });
  check(&nic_transport::transmit, "no whole data", [](auto*, auto*) { nic_accept(); });
  check(&nic_transport::receive, "outside `transmit`", [](auto*, auto*) { nic_send(&(packet = {})); });
  check(&nic_transport::receive, "kind 0", [](auto*, auto* c) { nic_reply(c->id, &(packet = {})); });
  check(&nic_transport::receive, "connection 9", [](auto*, auto*) { nic_find(9); });
  check(&nic_transport::receive, "under a name", [](auto*, auto*) { nic_log("=a,b", 1); });
}

TEST(Transport, parameters_must_be_known_and_in_range) {
  EXPECT_THAT(complaint_about({.parameters = {{"gian", 1}}}),
              testing::HasSubstr("no parameter gian. It has ack_every, "));
  EXPECT_THAT(complaint_about({.parameters = {{"gain", 2}}}),
              testing::HasSubstr("gain to be from 0 to 1, and it is 2"));
  EXPECT_EQ(complaint_about({.parameters = {{"gain", 1}}}), "");
}

// The receiver's NIC grants one packet every 10 us, and says when each grant left.
TEST(Transport, can_pull_packets_by_a_timer_of_the_whole_nic) {
  const nic_transport puller{
      .setup = [](nic_device* d) { d->extended = 1, d->device_bytes = d->connection_bytes = 8; },
      .device_timer =
          [](nic_device* d) {
            const nic_packet grant{.kind = NIC_OWN + 2, .flags = NIC_STAMPED, .word_count = 1};
            nic_reply(d->state[0], &grant);
            if (nic_find(d->state[0])->delivered < 3) d->timer_at = d->now + 10 * NIC_MICROSECOND;
          },
      .posted = [](nic_device* d, nic_connection* c) { c->send_at = d->now; },
      .transmit =
          [](nic_device*, nic_connection* c) {
            nic_packet packet{.number = int64_t(c->state[0]++)};
            nic_send(&packet);
            nic_log("sent", nic_bytes_before(c->id, packet.number));
            c->send_at = NIC_NEVER;
          },
      .receive =
          [](nic_device* d, nic_connection* c) {
            if (d->in.kind == NIC_DATA && nic_accept() == NIC_ACCEPTED && d->in.number == 0) {
              d->state[0] = c->id;
              d->timer_at = 10 * NIC_MICROSECOND;
            } else if (d->in.kind == NIC_OWN + 2) {
              nic_log("granted", double(d->in.words[0]) / NIC_MICROSECOND);
              if (c->acked < c->posted) c->send_at = d->now;
            }
          }};
  Testbed bed({.transport = &puller, .horizon_seed = 1, .restores = true});
  write_three_packets(bed);
  using testing::Pair;
  EXPECT_THAT(bed[0].series,
              testing::ElementsAre(Pair("sent", 4096), Pair("granted", 10), Pair("sent", 8192),
                                   Pair("granted", 20), Pair("sent", 10'000), Pair("granted", 30)));
  EXPECT_EQ(statuses_of(bed[0]), std::vector{Status::kSuccess});
}

}  // namespace
}  // namespace slowlight::rdma
