#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <cstring>

#include "netstack/test_host.hpp"

namespace slowlight::netstack::testing_net {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;

constexpr uint16_t kPort = 9000;
constexpr Duration kFullPacket = Duration(1538 * 80);

// A host with one UDP socket, connected to the same port of the other host of the two.
struct UdpHost : TestHost {
  explicit UdpHost(const HostConfig& config) : TestHost(config) {
    EXPECT_EQ(socket.bind({0, kPort}), 0);
    EXPECT_EQ(socket.connect({nic_address(NicId{1 - config.id}), kPort}), 0);
  }

  // False if it is pushed back. The payload is `bytes` copies of `mark`.
  bool send(uint8_t mark, uint32_t bytes = 1472, uint32_t priority = 0) {
    return send_from(socket, mark, bytes, priority);
  }
  static bool send_from(DatagramEndpoint& from, uint8_t mark, uint32_t bytes = 1472, uint32_t priority = 0) {
    Dispatch dispatch = from.dispatch();
    dispatch.envelope.tos = priority << 5;
    if (!from.can_send(dispatch)) return false;
    const Draft draft = from.draft_udp(dispatch, bytes);
    std::memset(draft.body() + sizeof(UdpHeader), mark, bytes);
    from.send(draft, dispatch);
    return true;
  }

  std::unique_ptr<DatagramEndpoint> open_another() {
    auto made = std::make_unique<DatagramEndpoint>(stack().datagrams(), events, DatagramEndpoint::Kind::kUdp,
                                                   kProtocolUdp);
    EXPECT_EQ(made->bind({0, ++last_port}), 0);
    EXPECT_EQ(made->connect(socket.remote), 0);
    return made;
  }

  std::vector<int> marks_sent() {
    run_until(now() + 1ms);
    std::vector<int> marks;
    for (const Sent& sent : take_sent()) marks.push_back(sent.bytes.back());
    return marks;
  }

  std::vector<PacketBytes> read_all() {
    std::vector<PacketBytes> payloads;
    for (; !socket.queue().empty(); socket.pop()) {
      const Datagram& datagram = socket.queue().front();
      payloads.emplace_back(datagram.packet + 28, datagram.packet + datagram.bytes);
    }
    return payloads;
  }

  uint16_t last_port = kPort;
  Events events;
  DatagramEndpoint socket{stack().datagrams(), events, DatagramEndpoint::Kind::kUdp, kProtocolUdp};
};

std::vector<PacketBytes> packets_of(uint8_t mark, uint32_t bytes) {
  UdpHost sender(config_for(0));
  sender.send(mark, bytes);
  sender.run_until(kTimeZero + 1ms);
  std::vector<PacketBytes> packets;
  for (Sent& sent : sender.take_sent()) packets.push_back(sent.bytes);
  return packets;
}

TEST(Nic, sends_back_to_back_at_the_link_rate) {
  UdpHost host(config_for(0));
  for (int i = 0; i < 150; ++i) ASSERT_TRUE(host.send(i));
  host.run_until(kTimeZero + 1ms);
  const std::vector<Sent> sent = host.take_sent();
  ASSERT_EQ(sent.size(), 150);
  for (int i = 0; i < 150; ++i) EXPECT_EQ(sent[i].last_bit, kTimeZero + (i + 1) * kFullPacket);
  EXPECT_EQ(host.buffers_in_use(), 0);
}

TEST(Nic, chooses_the_priority_when_serialization_starts) {
  UdpHost host(config_for(0));
  for (int i = 0; i < 3; ++i) host.send(i);
  host.run_until(kTimeZero + kFullPacket + Duration(1));
  host.send(30, 100, 3);
  host.send(70, 100, 7);
  host.send(31, 100, 3);
  EXPECT_THAT(host.marks_sent(), ElementsAre(0, 1, 70, 30, 31, 2));
}

TEST(Nic, pushes_back_on_one_priority_until_half_of_its_queue_is_free) {
  HostConfig config = config_for(0);
  config.net.nic_queue_bytes = 15'000;
  UdpHost host(config);
  int accepted = 0;
  while (host.send(0)) ++accepted;
  EXPECT_EQ(accepted, 1 + 10);
  host.run_until(kTimeZero + 5 * kFullPacket);
  EXPECT_EQ(host.events.take(), 0);
  host.run_until(host.now() + Duration(1));
  EXPECT_EQ(host.events.take(), POLLOUT);
  while (host.send(0)) continue;
  EXPECT_TRUE(host.send(0, 100, 1));
}

TEST(Nic, pushes_back_on_a_socket_whose_buffer_is_full) {
  UdpHost host(config_for(0));
  host.socket.send_bytes_max = 6000;
  int accepted = 0;
  while (host.send(0)) ++accepted;
  EXPECT_EQ(accepted, 1 + 4);
  host.run_until(kTimeZero + 2 * kFullPacket + Duration(1));
  EXPECT_EQ(host.events.take(), POLLOUT);
}

TEST(Nic, a_pause_holds_its_priorities_from_its_own_instant) {
  UdpHost host(config_for(0));
  host.will_receive(kTimeZero + kFullPacket, {}, 1 << 5);
  host.will_receive(kTimeZero + 10us, {}, 0);
  host.send(1, 1472, 5);
  host.send(2, 1472, 5);
  host.send(3, 1472, 0);
  host.run_until(kTimeZero + 1ms);
  const std::vector<Sent> sent = host.take_sent();
  ASSERT_EQ(sent.size(), 3);
  EXPECT_EQ(sent[1].bytes.back(), 3);
  EXPECT_EQ(sent[2].last_bit, kTimeZero + 10us + kFullPacket);
}

TEST(Nic, packets_of_a_closed_socket_still_leave) {
  UdpHost host(config_for(0));
  {
    DatagramEndpoint brief(host.stack().datagrams(), host.events, DatagramEndpoint::Kind::kUdp, kProtocolUdp);
    ASSERT_EQ(brief.connect({nic_address(1), kPort}), 0);
    for (int i = 0; i < 5; ++i) brief.send(brief.draft_udp(brief.dispatch(), 0), brief.dispatch());
  }
  EXPECT_EQ(host.marks_sent().size(), 5);
}

TEST(Nic, sockets_take_turns_of_a_full_packet_and_a_closed_one_keeps_its_order) {
  UdpHost host(config_for(0));
  auto other = host.open_another();
  for (int i = 0; i < 4; ++i) host.send(i);
  for (int i = 10; i < 15; ++i) UdpHost::send_from(*other, i, 703);  // half of a full packet's time
  other.reset();
  EXPECT_THAT(host.marks_sent(), ElementsAre(0, 1, 10, 11, 2, 12, 13, 3, 14));
}

TEST(Nic, a_socket_for_each_packet_is_pushed_back_too) {
  HostConfig config = config_for(0);
  config.net.nic_queue_bytes = 15'000;
  UdpHost host(config);
  int accepted = 0;
  while (accepted < 1000 && UdpHost::send_from(*host.open_another(), 0)) ++accepted;
  EXPECT_LT(accepted, 25);
  EXPECT_FALSE(host.send(0));
  host.run_until(kTimeZero + 2 * kFullPacket);
  EXPECT_EQ(host.events.take(), POLLOUT);
}

TEST(Nic, loses_and_reorders_nothing_of_sockets_that_come_and_go) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Random random(seed);
    HostConfig config = config_for(0);
    config.net.nic_queue_bytes = 1500 + random.below(20'000);
    config.net.tx_delay = random.below(2) * 300ns;
    UdpHost host(config);
    std::unique_ptr<DatagramEndpoint> sockets[5];
    std::map<std::pair<uint16_t, uint32_t>, std::vector<uint8_t>> given, sent;  // by port and priority
    for (int step = 0; step < 2000; ++step) {
      auto& socket = sockets[random.below(std::size(sockets))];
      if (!socket || random.below(20) == 0) socket = host.open_another();
      const uint32_t priority = random.below(2);
      if (UdpHost::send_from(*socket, step, 1 + random.below(1472), priority))
        given[{socket->local.port, priority}].push_back(step);
      if (random.below(10) == 0) host.run_until(host.now() + random.below(1000) * 1ns);
    }
    host.run_until(host.now() + 1ms);
    for (const Sent& packet : host.take_sent()) {
      const uint16_t port = header_at<UdpHeader>(packet.bytes.data() + sizeof(IpHeader)).source_port;
      sent[{port, tos_priority(packet.ip().tos)}].push_back(packet.bytes.back());
    }
    ASSERT_EQ(sent, given) << seed;
  }
}

TEST(Datagrams, unread_ones_outlive_the_staging_area) {
  UdpHost host(config_for(1));
  for (int i = 0; i < 100; ++i) host.will_receive(kTimeZero + i * 1us, packets_of(i, 10 + i)[0]);
  host.run_until(kTimeZero + 1ms);
  const std::vector<PacketBytes> read = host.read_all();
  ASSERT_EQ(read.size(), 100);
  for (int i = 0; i < 100; ++i) EXPECT_EQ(read[i], PacketBytes(10 + i, i));
}

TEST(Datagrams, a_drop_after_the_receive_delay_keeps_the_packet_s_identity) {
  HostConfig config = config_for(1);
  config.net.rx_delay = 7us;
  UdpHost host(config);
  host.socket.receive_bytes_max = 1;
  for (int i = 0; i < 200; ++i) host.will_receive(kTimeZero + i * 1ns, packets_of(0, 100)[0]);
  host.run_until(kTimeZero + 1ms);
  ASSERT_EQ(host.drops.size(), 199);
  EXPECT_THAT(host.drops, Each(Field(&HostDrop::reason, DropReason::kSocketFull)));
  EXPECT_EQ(host.drops.back().sequence, 199);
  EXPECT_EQ(host.drops.back().time, kTimeZero + 7us + 199ns);
}

TEST(Datagrams, errors_for_a_closed_port_are_rate_limited) {
  TestHost host(config_for(1));
  for (int i = 0; i < 500; ++i) host.will_receive(kTimeZero + i * 10us, packets_of(0, 100)[0]);
  host.run_until(kTimeZero + 1s);
  EXPECT_EQ(host.drops.size(), 500);
  EXPECT_EQ(host.take_sent().size(), 50 + 4);
}

TEST(Reassembly, takes_fragments_in_any_order) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Random random(seed);
    const uint32_t bytes = 1473 + random.below(65507 - 1472);
    UdpHost host(config_for(1));
    for (const PacketBytes& packet : packets_of(seed, bytes))
      host.will_receive(kTimeZero + Duration(random.below(1'000'000)), packet);
    host.run_until(kTimeZero + 1ms);
    ASSERT_THAT(host.read_all(), ElementsAre(PacketBytes(bytes, seed))) << seed;
    EXPECT_TRUE(host.drops.empty());
  }
}

TEST(Reassembly, logs_every_fragment_that_it_gives_up) {
  UdpHost host(config_for(1));
  const std::vector<PacketBytes> packets = packets_of(1, 4000);
  host.will_receive(kTimeZero, packets[0]);
  host.will_receive(kTimeZero + 1us, packets[2]);
  host.will_receive(kTimeZero + 31s, packets[1]);
  host.run_until(kTimeZero + 32s);
  EXPECT_TRUE(host.read_all().empty());
  ASSERT_EQ(host.drops.size(), 2);
  EXPECT_THAT(host.drops, Each(Field(&HostDrop::reason, DropReason::kReassembly)));
}

TEST(Reassembly, never_splices_two_packets_that_share_an_id) {
  UdpHost sender(config_for(0));
  UdpHost receiver(config_for(1));
  for (int i = 0; i <= 1 << 16; ++i) {
    sender.send(i == 0 ? 1 : 2, 1480);
    sender.run_until(sender.now() + 1us);
    const std::vector<Sent> fragments = sender.take_sent();
    if (i != 0) receiver.will_receive(fragments[0].last_bit, fragments[0].bytes);
    receiver.will_receive(fragments[1].last_bit, fragments[1].bytes);
    receiver.run_until(sender.now());
    if (i != 0) {
      ASSERT_TRUE(receiver.read_all() == std::vector(1, PacketBytes(1480, 2))) << i;
    }
  }
  EXPECT_EQ(receiver.drops.size(), 1);
}

TEST(Reassembly, joins_fragments_across_the_wrap_of_their_sender_s_count) {
  for (const bool reversed : {false, true}) {
    UdpHost host(config_for(1));
    host.number_arrivals_from(UINT32_MAX - 1);
    std::vector<PacketBytes> fragments = packets_of(7, 5000);
    if (reversed) std::ranges::reverse(fragments);
    for (const PacketBytes& fragment : fragments) host.will_receive(kTimeZero, fragment);
    host.run_until(kTimeZero + 1ms);
    EXPECT_THAT(host.read_all(), ElementsAre(PacketBytes(5000, 7)));
  }
}

TEST(Datagrams, ip_ids_wrap) {
  UdpHost host(config_for(0));
  while (host.stack().ip().next_id() != UINT16_MAX - 1) continue;
  for (int i = 0; i < 3; ++i) host.send(i);
  host.run_until(kTimeZero + 1ms);
  std::vector<uint16_t> ids;
  for (const Sent& sent : host.take_sent()) ids.push_back(sent.ip().id);
  EXPECT_THAT(ids, ElementsAre(UINT16_MAX, 0, 1));
}

TEST(Datagrams, the_count_of_drops_wraps_and_the_log_misses_none) {
  UdpHost host(config_for(1));
  host.socket.receive_bytes_max = 1;
  host.socket.drops = UINT32_MAX;
  std::vector<uint32_t> counts;
  for (int round = 0; round < 3; ++round) {
    for (int i = 0; i < 2; ++i) host.will_receive(host.now(), packets_of(0, 100)[0]);
    host.run_until(host.now() + 1ms);
    counts.push_back(host.socket.queue().front().drops_before);
    host.socket.pop();
  }
  EXPECT_THAT(counts, ElementsAre(UINT32_MAX, 0, 1));
  EXPECT_EQ(host.drops.size(), 3);
}

TEST(Datagrams, the_numbers_of_timestamps_wrap) {
  UdpHost host(config_for(0));
  host.socket.stamps = {.software = true, .without_payload = true, .numbered = true};
  host.socket.next_stamp_number = UINT32_MAX;
  for (int i = 0; i < 3; ++i) host.send(i);
  host.run_until(kTimeZero + 1ms);
  std::vector<uint32_t> numbers;
  for (; !host.socket.reports().empty(); host.socket.pop_report())
    numbers.push_back(host.socket.reports().front().data);
  EXPECT_THAT(numbers, ElementsAre(UINT32_MAX, 0, 1));
}

TEST(Datagrams, fragmented_ones_that_overtake_each_other_keep_their_own_timestamps) {
  UdpHost host(config_for(0));
  host.socket.stamps = {.software = true, .without_payload = true, .numbered = true};
  for (const uint32_t priority : {0, 0, 3, 7}) host.send(0, 4000, priority);
  host.run_until(kTimeZero + 1ms);
  std::vector<uint32_t> numbers;
  for (; !host.socket.reports().empty(); host.socket.pop_report()) {
    EXPECT_EQ(host.socket.reports().front().time == kTimeZero, numbers.empty());
    numbers.push_back(host.socket.reports().front().data);
  }
  EXPECT_THAT(numbers, ElementsAre(0, 3, 2, 1));
}

// A raw socket can send any bytes, so every host must take any.
TEST(Stack, survives_damaged_packets) {
  Random random(1);
  UdpHost host(config_for(1));
  DatagramEndpoint raw(host.stack().datagrams(), host.events, DatagramEndpoint::Kind::kRaw, kProtocolIcmp);
  const std::vector<PacketBytes> originals[] = {packets_of(1, 40), packets_of(2, 3000)};
  for (int i = 0; i < 200'000; ++i) {
    const std::vector<PacketBytes>& some = originals[random.below(2)];
    PacketBytes packet = some[random.below(some.size())];
    packet.resize(random.below(2) ? packet.size() : 1 + random.below(68));
    for (uint64_t flips = random.below(4); flips > 0; --flips)
      packet[random.below(std::min<size_t>(packet.size(), 40))] =
          random.below(2) ? random.below(8) : random.next();
    host.will_receive(host.now(), packet);
    host.run_until(host.now() + 1us);
    while (!host.socket.queue().empty()) host.socket.pop();
    host.take_sent();
  }
  EXPECT_EQ(host.buffers_in_use(), 0);
  EXPECT_LT(host.arena_high_water_bytes(), 64 << 20);
}

}  // namespace
}  // namespace slowlight::netstack::testing_net
