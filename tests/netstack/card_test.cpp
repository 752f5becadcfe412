#include "netstack/vf/card.hpp"

#include <gmock/gmock.h>

#include "netstack/test_host.hpp"

namespace slowlight::netstack::vf {
namespace {

using namespace testing_net;
using testing::ElementsAre, testing::HasSubstr;
using Tx = TransmitDescriptor;
using Rx = ReceiveDescriptor;

constexpr uint32_t kEntries = 64, kBufferBytes = 1024;
constexpr uint64_t kMailRing = 0, kMailBody = 0x1000, kSendRing = 0x2000, kReceiveRing = 0x3000,
                   kReceiveBuffers = 0x10000, kSendBuffers = 0x20000, kSendBufferBytes = 0x4000;

// A host, and the least driver that starts one queue each way.
struct Driven final : TestHost, Bus, NicDriver {
  static HostConfig owned(HostId id) {
    HostConfig config = config_for(id);
    config.nic_owner = NicOwner::kDpdk;
    return config;
  }

  explicit Driven(HostId id) : TestHost(owned(id)) {
    stack().set_driver(*this);
    card.store(kFromDriver.length, kEntries | MailRegisters::kEnabled);
    const struct {
      ListHead head{1, 1};
      uint32_t padding = 0;
      QueuePair pair{{.entries = kEntries, .address = kSendRing},
                     {.entries = kEntries,
                      .buffer_bytes = kBufferBytes,
                      .frame_bytes_max = 1518,
                      .address = kReceiveRing}};
    } queues;
    mail(Operation::kConfigureQueues, queues);
    mail(Operation::kEnableQueues, QueueChoice{1, 1, 1});
    for (uint32_t i = 0; i < kEntries; ++i) at<Rx>(kReceiveRing, i) = {kReceiveBuffers + i * kBufferBytes};
    card.store(kReceiveTails, kEntries - 1);
  }

  template <class T>
  T& at(uint64_t address, uint32_t index = 0) {
    return reinterpret_cast<T*>(&memory[address])[index];
  }

  void mail(Operation operation, const auto& body) {
    std::memcpy(&memory[kMailBody], &body, sizeof body);
    at<MailDescriptor>(kMailRing, mails) = {.flags = MailDescriptor::kHasBuffer,
                                            .opcode = MailDescriptor::kFromDriver,
                                            .bytes = sizeof body,
                                            .operation = static_cast<uint32_t>(operation),
                                            .address_low = kMailBody};
    card.store(kFromDriver.tail, mails = (mails + 1) % kEntries);
  }

  // The Ethernet header and the packet have a descriptor each.
  void send(const PacketBytes& packet, uint64_t command = 0, uint64_t segment_bytes = 0) {
    const auto add = [&](Tx descriptor) { at<Tx>(kSendRing, sends++ % kEntries) = descriptor; };
    const uint64_t place = kSendBuffers + sends % kEntries * kSendBufferBytes, head = sizeof(EthernetHeader);
    at<EthernetHeader>(place).type = EthernetHeader::kIp;
    std::ranges::copy(packet, &memory[place + head]);
    if (segment_bytes != 0) add({0, Tx::kContext | Tx::kSegment << 4 | segment_bytes << 50});
    add({place, command << 4 | head << 34});
    add({place + head, (command | Tx::kLast | Tx::kReportDone) << 4 | packet.size() << 34});
    card.store(kTransmitTails, sends % kEntries);
  }

  struct Received {
    PacketBytes packet;
    uint64_t status;
  };
  std::vector<Received> received() {
    std::vector<Received> all;
    PacketBytes frame;
    for (uint32_t i = 0; at<Rx>(kReceiveRing, i).status & Rx::kDone; ++i) {
      const uint64_t status = at<Rx>(kReceiveRing, i).status;
      std::copy_n(&memory[kReceiveBuffers + i * kBufferBytes], status >> Rx::kBytesShift,
                  std::back_inserter(frame));
      if (!(status & Rx::kLast)) continue;
      all.push_back({{frame.begin() + sizeof(EthernetHeader), frame.end()}, status});
      frame.clear();
    }
    return all;
  }

  void pass_to(Driven& other) {
    run_until(now() + 1ms);
    for (const Sent& sent : take_sent()) other.will_receive(sent.last_bit, sent.bytes);
    other.run_until(now() + 1us);
  }

  std::span<uint8_t> reach(uint64_t address, bool) override {
    if (address >= memory.size()) return {};
    return std::span(memory).subspan(address, 512 - address % 512);  // so that copies are cut
  }
  void interrupt(uint32_t vector) override { interrupts.push_back(vector); }
  void refuse(std::string_view what, long) override { refused.emplace_back(what); }
  Verdict receive(const Inbound& packet, uint32_t) override { return card.receive(packet); }

  std::vector<uint8_t> memory = std::vector<uint8_t>(kSendBuffers + kEntries * kSendBufferBytes);
  std::vector<uint32_t> registers = std::vector<uint32_t>(kRegisterBytes / 4), interrupts;
  std::vector<std::string> refused;
  uint32_t mails = 0, sends = 0;
  Card card{stack().ip(), 0, *this, registers.data()};
};

// From h0 to h1, with both checksums wrong.
PacketBytes unsummed(uint8_t protocol, uint32_t bytes) {
  PacketBytes packet(bytes);
  for (uint32_t i = 0; i < bytes; ++i) packet[i] = i % 251;
  header_at<IpHeader>(packet.data()) = {IpHeader::kPlain,
                                        0,
                                        static_cast<uint16_t>(bytes),
                                        7,
                                        0,
                                        64,
                                        protocol,
                                        1,
                                        nic_address(nic_of(HostId{0})),
                                        nic_address(nic_of(HostId{1}))};
  if (protocol == kProtocolUdp)
    header_at<UdpHeader>(&packet[20]) = {1, 2, static_cast<uint16_t>(bytes - 20), 1};
  if (protocol == kProtocolTcp)
    header_at<TcpHeader>(&packet[20]) = {1, 2, 1000, 0, 5 << 4, TcpHeader::kCwr | TcpHeader::kFin, 9, 1, 0};
  return packet;
}

bool has_right_ip_sum(const PacketBytes& packet) { return internet_checksum(packet.data(), 20) == 0; }
bool has_right_body_sum(const PacketBytes& packet) {
  const uint32_t bytes = packet.size() - 20;
  return internet_checksum(&packet[20], bytes, pseudo_header_sum(packet.data(), bytes)) == 0;
}

// The first of Microsoft's published cases: 66.9.149.187:2794 to 161.142.100.80:1766.
TEST(Rss, toeplitz_gives_the_published_hashes) {
  const Key key{0x6d, 0x5a, 0x56, 0xda, 0x25, 0x5b, 0x0e, 0xc2,
                0x41, 0x67, 0x25, 0x3d, 0x43, 0xa3, 0x8f, 0xb0};
  const uint32_t words[] = {0x420995bb, 0xa18e6450, 2794U << 16 | 1766};
  EXPECT_EQ(toeplitz(key, std::span(words, 2)), 0x323e8fc2);
  EXPECT_EQ(toeplitz(key, words), 0x51ccc178);
}

// As under the drivers of DPDK up to 20.11.
TEST(Card, hashes_before_its_driver_has_named_any_kind) {
  Driven sender(HostId{0}), receiver(HostId{1});
  sender.send(unsummed(kProtocolUdp, 100));
  sender.send(unsummed(kProtocolTcp, 100));
  sender.pass_to(receiver);
  receiver.mail(Operation::kSetHashedKinds, uint64_t{0});
  sender.run_until(receiver.now());
  sender.send(unsummed(kProtocolUdp, 100));
  sender.pass_to(receiver);
  std::vector<bool> are_hashed;
  for (const auto& [packet, status] : receiver.received()) are_hashed.push_back(status & Rx::kHashed);
  EXPECT_THAT(are_hashed, ElementsAre(true, true, false));
}

TEST(Card, fills_in_just_the_checksums_that_are_asked_for_and_flags_the_others) {
  for (const uint8_t protocol : {kProtocolUdp, kProtocolTcp}) {
    Driven sender(HostId{0}), receiver(HostId{1});
    const uint32_t body = protocol == kProtocolUdp ? Tx::kUdpChecksum : Tx::kTcpChecksum;
    const PacketBytes packet = unsummed(protocol, 1500);
    for (uint32_t i = 0; i < 4; ++i) sender.send(packet, (i & 1 ? Tx::kIpChecksum : 0U) | (i & 2 ? body : 0));
    sender.pass_to(receiver);
    const auto all = receiver.received();
    ASSERT_EQ(all.size(), 4);
    for (uint32_t i = 0; const auto& [got, status] : all) {
      EXPECT_EQ(has_right_ip_sum(got), (i & 1) != 0);
      EXPECT_EQ(has_right_body_sum(got), (i++ & 2) != 0);
      EXPECT_EQ(has_right_ip_sum(got), !(status & Rx::kBadIpChecksum));
      EXPECT_EQ(has_right_body_sum(got), !(status & Rx::kBadBodyChecksum));
      EXPECT_TRUE(std::equal(got.begin() + 40, got.end(), packet.begin() + 40, packet.end()));
    }
  }
}

TEST(Card, cuts_a_long_tcp_packet_into_segments) {
  Driven sender(HostId{0}), receiver(HostId{1});
  const PacketBytes whole = unsummed(kProtocolTcp, 40 + 3000);
  sender.send(whole, Tx::kIpChecksum | Tx::kTcpChecksum, 1400);
  sender.pass_to(receiver);
  PacketBytes stream;
  std::vector<int> flags;
  for (const auto& [got, status] : receiver.received()) {
    EXPECT_TRUE(has_right_ip_sum(got) && has_right_body_sum(got));
    EXPECT_EQ(header_at<TcpHeader>(&got[20]).sequence, 1000 + stream.size());
    flags.push_back(header_at<TcpHeader>(&got[20]).flags);
    stream.insert(stream.end(), got.begin() + 40, got.end());
  }
  EXPECT_THAT(flags, ElementsAre(TcpHeader::kCwr, 0, TcpHeader::kFin));
  EXPECT_EQ(stream, PacketBytes(whole.begin() + 40, whole.end()));
}

TEST(Card, a_pause_holds_packets_in_the_ring_and_then_they_leave_back_to_back) {
  Driven sender(HostId{0});
  sender.will_receive(sender.now(), {}, 1);
  sender.will_receive(sender.now() + 1ms, {}, 0);
  sender.run_until(sender.now() + 1us);
  for (int i = 0; i < 31; ++i) sender.send(unsummed(kProtocolUdp, 1212));
  sender.run_until(sender.now() + 500us);
  EXPECT_EQ(sender.at<Tx>(kSendRing, 1).type(), Tx::kDone);
  EXPECT_EQ(sender.at<Tx>(kSendRing, 61).type(), Tx::kData);
  sender.run_until(sender.now() + 1ms);
  const std::vector<Sent> sent = sender.take_sent();
  ASSERT_EQ(sent.size(), 31);
  EXPECT_EQ(sent.back().last_bit - sent.front().last_bit, 30 * 100ns);
  EXPECT_EQ(sender.at<Tx>(kSendRing, 61).type(), Tx::kDone);
}

TEST(Card, a_ring_keeps_its_order_and_a_pause_of_any_priority_holds_it) {
  Driven sender(HostId{0});
  sender.will_receive(sender.now(), {}, 1 << 7);
  sender.will_receive(sender.now() + 1ms, {}, 0);
  sender.run_until(sender.now() + 1us);
  std::vector<int> written, sent;
  for (int i = 0; i < 8; ++i) {
    PacketBytes packet = unsummed(kProtocolUdp, 1212);
    written.push_back(header_at<IpHeader>(packet.data()).tos = i % 4 == 3 ? 0xe0 : 0);
    sender.send(packet);
  }
  sender.run_until(sender.now() + 500us);
  EXPECT_TRUE(sender.take_sent().empty());
  sender.run_until(sender.now() + 1ms);
  for (const Sent& packet : sender.take_sent()) sent.push_back(packet.ip().tos);
  EXPECT_EQ(sent, written);
}

TEST(Card, what_follows_the_packet_in_a_frame_crosses_the_link_too) {
  Driven sender(HostId{0}), receiver(HostId{1});
  PacketBytes frame = unsummed(kProtocolUdp, 100);
  frame.resize(1500, 7);
  sender.send(frame, Tx::kIpChecksum | Tx::kUdpChecksum);
  sender.pass_to(receiver);
  auto [got, status] = receiver.received().at(0);
  ASSERT_EQ(got.size(), 1500);
  EXPECT_TRUE(std::equal(got.begin() + 28, got.end(), frame.begin() + 28));
  got.resize(100);
  EXPECT_TRUE(has_right_ip_sum(got) && has_right_body_sum(got) && !(status & Rx::kBadBodyChecksum));
}

TEST(Card, a_packet_that_finds_too_few_buffers_is_a_drop_of_the_run) {
  Driven sender(HostId{0}), receiver(HostId{1});
  receiver.card.store(kReceiveTails, 3);
  for (const uint32_t bytes : {1500, 1500, 100, 100}) sender.send(unsummed(kProtocolUdp, bytes));
  sender.pass_to(receiver);
  ASSERT_EQ(receiver.received().size(), 2);
  EXPECT_EQ(receiver.received()[1].packet.size(), 100);
  ASSERT_EQ(receiver.drops.size(), 2);
  EXPECT_EQ(receiver.drops[0].reason, DropReason::kSocketFull);
}

TEST(Card, interrupts_once_for_each_time_that_it_is_asked_and_forgets_no_packet) {
  Driven sender(HostId{0}), receiver(HostId{1});
  const uint16_t map[] = {1, 1, 2, 1, 0, 0, 0};  // the first queue to vector 2
  receiver.mail(Operation::kMapVectors, map);
  receiver.card.store(kFurtherVectorControls + 4, kVectorEnabled);
  EXPECT_THAT(receiver.interrupts, ElementsAre());
  for (int i = 0; i < 3; ++i) sender.send(unsummed(kProtocolUdp, 100));
  sender.pass_to(receiver);
  EXPECT_THAT(receiver.interrupts, ElementsAre(2));
  for (int i = 0; i < 2; ++i) receiver.card.store(kFurtherVectorControls + 4, kVectorEnabled);
  EXPECT_THAT(receiver.interrupts, ElementsAre(2, 2));
}

TEST(Card, names_the_frames_that_it_cannot_send_and_goes_on) {
  Driven sender(HostId{0});
  PacketBytes astray = unsummed(kProtocolUdp, 100);
  header_at<IpHeader>(astray.data()).destination = 0x0a000001;
  sender.send(astray);
  sender.send(unsummed(kProtocolUdp, 1501));
  sender.send(unsummed(kProtocolUdp, 100), Tx::kInsertTag);
  sender.send(unsummed(kProtocolIcmp, 100), Tx::kUdpChecksum);
  sender.send(unsummed(kProtocolUdp, 100));
  sender.run_until(sender.now() + 1ms);
  EXPECT_THAT(sender.refused,
              ElementsAre(HasSubstr("address"), HasSubstr("MTU"), HasSubstr("VLAN"), HasSubstr("checksum")));
  EXPECT_EQ(sender.take_sent().size(), 1);
}

TEST(Card, survives_a_driver_that_writes_nonsense) {
  Random random(1);
  size_t sent = 0;
  for (int round = 0; round < 300; ++round) {
    Driven host(HostId{0});
    host.card.store(kTransmitTails, kEntries);  // beyond the ring
    for (int step = 0; step < 20; ++step) {
      PacketBytes packet = unsummed(random.below(2) ? kProtocolTcp : kProtocolUdp, 40 + random.below(3000));
      packet[random.below(40)] = random.next();
      host.memory[kSendRing + random.below(kEntries * sizeof(Tx))] = random.next();
      host.send(packet, random.below(0x400) & ~Tx::kInsertTag, random.below(2) * random.below(2000));
      host.will_receive(host.now(), packet);
      host.run_until(host.now() + 10us);
    }
    std::array<uint16_t, 40> words;
    for (uint16_t& word : words) word = random.below(3) != 0 ? random.below(3) : random.next();
    host.mail(Operation{static_cast<uint32_t>(random.below(30))}, words);
    host.card.store(random.below(kRegisterBytes / 0x400) * 0x400, random.below(2 * kEntries));
    host.run_until(host.now() + 2ms);
    for (const Sent& packet : host.take_sent()) sent += packet.ip().fits(packet.bytes.size()) ? 1 : 1 << 30;
  }
  EXPECT_THAT(sent, testing::AllOf(testing::Gt(500), testing::Lt(1 << 30)));
}

}  // namespace
}  // namespace slowlight::netstack::vf
