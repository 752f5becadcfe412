#include <gmock/gmock.h>

#include "contract/telemetry.hpp"
#include "rdma/testbed.hpp"

namespace slowlight::rdma {
namespace {

using testing::ElementsAre;

constexpr Rate kRate = Testbed::kRate;
constexpr Duration kFullPacket = kRate.serialization(4096 + 44);

void write_at(ScriptedHost& host, Duration time, uint32_t bytes, uint32_t pair = Testbed::kPair) {
  PostSend write = request(Verb::kWrite);
  write.id = write.pair = pair;
  host.at(time, [=, &host] { host.post(write, at(0, bytes)); });
}

size_t departures_in(const ScriptedHost& host, Duration from, Duration to, size_t bytes) {
  return std::ranges::count_if(host.departures, [&](const ScriptedHost::Departure& departure) {
    return Period{kTimeZero + from, kTimeZero + to}.covers(departure.start) &&
           departure.packet.size() == bytes;
  });
}

std::vector<Alarm> alarms_of(const ScriptedHost& host) {
  std::vector<Alarm> alarms(host.notices.size());
  std::ranges::transform(host.notices, alarms.begin(), &Notice::alarm);
  return alarms;
}

TEST(Nic, a_long_write_takes_what_arithmetic_says_and_wakes_hosts_for_megabytes) {
  Testbed bed;
  bed.connect();
  write_at(bed[0], 2us, 8 << 20);
  const VirtualTime end = bed.run();
  const Duration on_wire = 2048 * kFullPacket + kRate.time_for(16) + kRate.serialization(48);
  ASSERT_THAT(statuses_of(bed[0]), ElementsAre(Status::kSuccess));
  EXPECT_EQ(bed[0].completions[0].time,
            kTimeZero + 2us + 4 * Testbed::kBusDelay + 2 * Testbed::kLatency + on_wire);
  EXPECT_LE(bed[0].turns, 11);
  EXPECT_EQ(bed[1].turns, 1);
  EXPECT_EQ(bed[1].departures.size(), 512);
  EXPECT_LE(end, bed[0].completions[0].time + Testbed::kLatency);
}

TEST(Nic, zeros_reach_a_sleeping_host_as_one_placement) {
  Testbed bed;
  bed.connect();
  bed[1].fill(1);
  write_at(bed[0], 2us, 8 << 20);
  bed[1].at(1ms, [] {});
  bed.run();
  EXPECT_EQ(bed[1].placements, 1);
  EXPECT_TRUE(bed[1].memory == bed[0].memory);
}

TEST(Nic, other_bytes_reach_it_as_one_placement_a_list) {
  Testbed bed;
  bed.connect();
  std::ranges::generate(bed[0].memory, [count = 0]() mutable { return ++count % 101; });
  write_at(bed[0], 2us, 8 << 20);
  bed[1].at(1ms, [] {});
  bed.run();
  EXPECT_LE(bed[1].placements, bed[1].turns);
  EXPECT_TRUE(bed[1].memory == bed[0].memory);
}

TEST(Nic, a_placement_wakes_a_host_that_watches_its_bytes) {
  for (const bool is_watched : {false, true}) {
    Testbed bed;
    bed.connect();
    bed[0].memory[20'000] = 1;
    bed[1].watch = is_watched ? Watch{20'000, 20'001} : Watch{0, 4096};
    write_at(bed[0], 2us, 100'000);
    bed.run();
    EXPECT_EQ(bed[1].turns, 1 + is_watched);
    EXPECT_EQ(bed[1].memory[20'000], is_watched);
  }
}

TEST(Nic, memory_that_the_peer_does_not_offer_fails_both_ends) {
  struct Case {
    uint64_t address;
    uint32_t key, domain;
    uint8_t access;
  };
  for (const Verb verb : {Verb::kWrite, Verb::kRead, Verb::kFetchAdd}) {
    for (const Case bad : {Case{64, 8, 0, 15},
                           {56, 7, 0, 15},
                           {128, 7, 0, 15},
                           {~7UL, 7, 0, 15},
                           {64, 7, 1, 15},
                           {64, 7, 0, 1}}) {
      Testbed bed;
      bed.connect();
      bed[1].at(0s, [&] { bed[1].command(Register{{}, 64, 64, 7, bad.domain, bad.access}); });
      bed[0].at(1us, [&] {
        PostSend post = request(verb, bad.address, 0);
        post.remote_key = bad.key;
        bed[0].post(request(Verb::kRead), at(0, 100'000));
        bed[0].post(post, at(0, 8));
        bed[0].post(request(Verb::kWrite), at(0, 8));
      });
      write_at(bed[0], 1ms, 8);
      bed.run();
      EXPECT_THAT(statuses_of(bed[0]),
                  ElementsAre(Status::kSuccess, Status::kRemoteAccess, Status::kFlushed, Status::kFlushed));
      EXPECT_THAT(alarms_of(bed[1]), ElementsAre(Alarm::kPairAccess));
      EXPECT_EQ(bed[1].placements, 0);
    }
  }
}

TEST(Nic, a_bad_local_key_fails_in_its_turn) {
  Testbed bed;
  bed.connect();
  write_at(bed[0], 1us, 100'000);
  bed[0].at(1us, [&] { bed[0].post(request(Verb::kWrite), {{0, 8, 99}}); });
  write_at(bed[0], 1us, 8);
  bed.run();
  EXPECT_THAT(statuses_of(bed[0]), ElementsAre(Status::kSuccess, Status::kLocalProtection, Status::kFlushed));
}

TEST(Nic, a_send_that_overfills_its_receive_fails_both_ends) {
  Testbed bed;
  bed.connect();
  for (int i = 0; i < 2; ++i)
    bed[1].at(0s, [&] { bed[1].post(PostReceive{.pair = Testbed::kPair}, at(0, 5000)); });
  bed[0].at(1us, [&] { bed[0].post(request(Verb::kSend), at(0, 5001)); });
  bed.run();
  EXPECT_THAT(statuses_of(bed[0]), ElementsAre(Status::kRemoteInvalidRequest));
  EXPECT_THAT(statuses_of(bed[1]), ElementsAre(Status::kLocalLength, Status::kFlushed));
}

TEST(Nic, retries_run_out_after_as_many_timeouts) {
  for (const uint32_t address : {nic_address(1), nic_address(77), 0x0a00'0001U}) {
    Testbed bed;
    bed.connect([&](PairSettings& settings) {
      settings.retries = 2, settings.peer_pair = 5, settings.peer_address = address;
    });
    write_at(bed[0], 1us, 8);
    bed.run();
    ASSERT_THAT(statuses_of(bed[0]), ElementsAre(Status::kRetriesExceeded));
    constexpr Duration kTimeout = 64 * 4096ns;
    EXPECT_THAT((bed[0].completions[0].time - kTimeZero - 3us) / kTimeout, testing::AnyOf(3, 4));
    EXPECT_EQ(bed[0].nics->retransmissions(), 2);
    EXPECT_EQ(bed[1].drops, std::vector(address == nic_address(1) ? 3 : 0, DropReason::kPortClosed));
    if (address != nic_address(1)) continue;  // no packet leaves
    const auto& tries = bed[0].departures;
    ASSERT_EQ(tries.size(), 3);
    EXPECT_EQ(tries[1].start - tries[0].start, kTimeout);
    EXPECT_EQ((tries[2].start - tries[1].start) / kTimeout, 1);
    EXPECT_EQ((bed[0].completions[0].time - Testbed::kBusDelay - tries[2].start) / kTimeout, 1);
  }
}

TEST(Nic, a_receiver_that_is_never_ready_is_given_up) {
  for (const nic_transport* transport : {&nscc_transport, static_cast<const nic_transport*>(nullptr)}) {
    Testbed bed({.transport = transport});
    bed.connect(
        [](PairSettings& settings) { settings.not_ready_retries = 3, settings.not_ready_timer = 13; });
    bed[0].at(1us, [&] { bed[0].post(request(Verb::kSend), at(0, 8)); });
    bed.run();
    ASSERT_THAT(statuses_of(bed[0]), ElementsAre(Status::kNotReadyRetriesExceeded));
    EXPECT_EQ(bed[0].departures.size(), 4);
    EXPECT_EQ((bed[0].completions[0].time - kTimeZero) / 1us, 3 + 3 * 960 + 4 * 6);
  }
}

TEST(Nic, packets_that_are_trimmed_or_returned_can_be_repeated_without_a_timer) {
  nic_transport transport = nscc_transport;
  transport.timer = nullptr;
  Testbed bed({.transport = &transport, .trim_permille = 300});
  bed.connect();
  write_at(bed[0], 1us, 1 << 20);
  bed[0].at(1us, [&] { bed[0].post(request(Verb::kRead), at(0, 1 << 20)); });
  bed.run();
  EXPECT_EQ(statuses_of(bed[0]), std::vector(2, Status::kSuccess));
  for (const int host : {0, 1}) EXPECT_NEAR(bed[host].nics->retransmissions(), 256 * 0.3 / 0.7, 40);
}

TEST(Nic, pairs_share_receives_and_the_limit_is_told_once) {
  Testbed bed({.hosts = 3});
  bed[0].at(0s, [&] {
    bed[0].command(SetShared{.shared = 9, .limit = 3});
    for (uint64_t id = 0; id < 4; ++id)
      bed[0].post(PostReceive{.id = id, .shared = 9}, at(id * 50'000, 50'000));
  });
  for (const uint32_t host : {1, 2}) {
    bed[0].at(0s, [&, host] {
      SetPair set{.pair = 100 + host, .settings = Testbed::settings_towards(NicId(host))};
      set.settings.shared = 9;
      bed[0].command(set);
    });
    std::ranges::fill(bed[host].memory, 'a' + host);
    bed[host].at(host * 10ns, [&, host] {
      SetPair set{.pair = Testbed::kPair, .settings = Testbed::settings_towards(0)};
      set.settings.peer_pair = 100 + host;
      bed[host].command(set);
      for (int i = 0; i < 2; ++i) bed[host].post(request(Verb::kSend), at(0, 50'000));
    });
  }
  bed.run();
  ASSERT_EQ(bed[0].completions.size(), 4);
  for (const Completion& done : bed[0].completions)
    EXPECT_TRUE(bed[0].memory.substr(done.id * 50'000, 50'000) == Bytes(50'000, 'a' + done.pair - 100));
  EXPECT_THAT(alarms_of(bed[0]), ElementsAre(Alarm::kSharedLimit));
}

TEST(Nic, datagrams_need_the_key_and_a_receive_and_bring_their_ip_header) {
  Testbed bed;
  bed.connect([](PairSettings& settings) { settings.is_datagram = true, settings.queue_key = 11; });
  bed[0].memory.replace(0, 5, "hello");
  bed[1].at(0s, [&] { bed[1].post(PostReceive{.pair = Testbed::kPair}, at(0, 45)); });
  bed[0].at(1us, [&] {
    PostSend post = request(Verb::kSend);
    post.peer_address = nic_address(1);
    for (const uint32_t key : {10U, 11U, 11U, kManagerQueueKey}) {
      post.remote_key = key;
      post.pair = post.peer_pair = key == kManagerQueueKey ? kManagerPair : Testbed::kPair;
      bed[0].post(post, at(0, 5));
    }
  });
  bed.run();
  EXPECT_EQ(statuses_of(bed[0]), std::vector(4, Status::kSuccess));
  EXPECT_THAT(bed[1].drops, ElementsAre(DropReason::kPortClosed, DropReason::kSocketFull));
  ASSERT_EQ(bed[1].completions.size(), 1);
  EXPECT_EQ(bed[1].completions[0].length, 45);
  EXPECT_EQ(bed[1].completions[0].source_pair, Testbed::kPair);
  const auto* ip = reinterpret_cast<const uint8_t*>(&bed[1].memory[20]);
  EXPECT_EQ(contract::header_at<contract::IpHeader>(ip).source, nic_address(0));
  EXPECT_EQ(contract::internet_checksum(ip, 20), 0);
  EXPECT_EQ(bed[1].memory.substr(40, 5), "hello");
  EXPECT_THAT(bed[1].manager_datagrams, ElementsAre("hello"));
}

TEST(Nic, a_fenced_write_carries_what_the_read_before_it_brought) {
  Testbed bed;
  bed.connect();
  bed[1].memory.replace(0, 4, "read");
  bed[0].at(1us, [&] {
    bed[0].post(request(Verb::kRead), at(0, 4));
    bed[0].post(request(Verb::kWrite, 4, PostSend::kFence), at(0, 4));
  });
  bed[1].at(1ms, [] {});
  bed.run();
  EXPECT_EQ(bed[1].memory.substr(0, 8), "readread");
}

TEST(Nic, pairs_within_a_host_use_its_own_rate_and_no_cable) {
  for (const uint8_t other : {0, 1}) {
    Testbed bed({.hosts = 1, .nics = 2});
    bed[0].fill(3);
    bed[0].at(0s, [&] {
      bed[0].command(
          SetPair{.pair = Testbed::kPair, .settings = Testbed::settings_towards(nic_of(0, other))});
      bed[0].command(SetPair{.pair = Testbed::kPair, .settings = Testbed::settings_towards(0)}, {}, other);
      bed[0].post(request(Verb::kWrite, 4 << 20), at(0, 4 << 20));
    });
    bed.run();
    ASSERT_THAT(statuses_of(bed[0]), ElementsAre(Status::kSuccess));
    const Duration of_acks = other == 0 ? 256 * kRate.serialization(48) : Duration{};
    EXPECT_NEAR(to_ns(bed[0].completions[0].time), to_ns(2us + (1024 * kFullPacket + of_acks) / 8), 2);
    EXPECT_TRUE(bed[0].departures.empty());
    EXPECT_TRUE(bed[0].memory.substr(0, 4 << 20) == bed[0].memory.substr(4 << 20));
  }
}

TEST(Nic, a_pause_holds_only_its_own_priority) {
  Testbed bed;
  bed.connect([](PairSettings& settings) { settings.tos = 3 << 5; });
  for (const int host : {0, 1}) {
    bed[host].at(0s, [&, host] {
      SetPair set{.pair = 7, .settings = Testbed::settings_towards(1 - host)};
      set.settings.peer_pair = 7;
      bed[host].command(set);
    });
  }
  bed.pause(0, 1us, 1 << 3);
  bed.pause(0, 100us, 0);
  write_at(bed[0], 1us, 100'000);
  write_at(bed[0], 1us, 100'000, 7);
  bed.run();
  ASSERT_EQ(statuses_of(bed[0]), std::vector(2, Status::kSuccess));
  EXPECT_EQ(bed[0].completions[0].id, 7);
  EXPECT_EQ(bed[0].completions[1].time - bed[0].completions[0].time, 100us - 2500ns);
}

TEST(Nic, sockets_get_the_cable_alone_and_half_of_it_beside_a_pair_without_piling_up) {
  Testbed bed({.horizon_seed = 1, .restores = true});
  bed.connect();
  bed[0].flooding = {kTimeZero, kTimeZero + 300us};
  write_at(bed[0], 100us, 8 << 20);
  bed.run();
  const Duration of_socket = kRate.serialization(4200);
  EXPECT_NEAR(departures_in(bed[0], 1us, 101us, 4200), 100us / of_socket, 1);
  EXPECT_NEAR(departures_in(bed[0], 150us, 250us, 4200), 100us / (of_socket + kFullPacket), 1);
  EXPECT_NEAR(departures_in(bed[0], 150us, 250us, 4140), 100us / (of_socket + kFullPacket), 1);
  EXPECT_EQ(departures_in(bed[0], 310us, 1s, 4200), 0);
}

TEST(Dcqcn, one_cnp_halves_the_rate_and_each_timer_wins_back_half_of_the_rest) {
  Testbed bed({.parameters = {{"increase_interval", to_ps(100us)}, {"gain", 0}},
               .marking = {kTimeZero, kTimeZero + 3us}});
  bed.connect();
  for (int i = 0; i < 2; ++i) write_at(bed[0], 1us, 8 << 20);
  bed.run();
  EXPECT_EQ(departures_in(bed[1], 0s, 1s, 60), 1);
  const double line = 80us / kFullPacket;
  EXPECT_NEAR(departures_in(bed[0], 20us, 100us, 4140), line / 2, 2);
  EXPECT_NEAR(departures_in(bed[0], 120us, 200us, 4140), line * 3 / 4, 2);
  EXPECT_NEAR(departures_in(bed[0], 220us, 300us, 4140), line * 7 / 8, 2);
}

TEST(Dcqcn, a_slow_sender_does_not_time_out_between_acknowledgements) {
  Testbed bed({.parameters = {{"gain", 0}}, .marking = {kTimeZero}});
  bed.connect([](PairSettings& settings) { settings.timeout = 5; });
  write_at(bed[0], 1us, 2 << 20);
  bed.run();
  EXPECT_NEAR(departures_in(bed[0], 2ms, 10ms, 4140), 8ms / kFullPacket / 1000.0, 1);
  EXPECT_EQ(bed[0].nics->retransmissions(), 0);
}

TEST(Wire, an_extended_packet_brings_its_words_and_the_hops_that_switches_have_added) {
  char packet[kHeadBytes] = {};
  const uint64_t words[] = {0x0102'0304'0506'0708, 9};
  const auto [header_bytes, bytes] =
      write_headers({.is_extended = true, .telemetry_hops = 5, .words = words},
                    {.operation = Operation::kWrite, .pair = 77, .payload_bytes = 5, .key = 3}, packet);
  auto& block = *reinterpret_cast<contract::TelemetryHeader*>(packet + 28);
  ASSERT_EQ(block.magic, contract::TelemetryHeader::kMagic);
  while (block.count < block.capacity) {
    reinterpret_cast<contract::TelemetryHop*>(&block + 1)[block.count] = {1, 2, 1000 * block.count, 4};
    ++block.count;
  }
  Header header;
  nic_device device{};
  ASSERT_EQ(read_headers({packet}, bytes, false, header, device), header_bytes);
  EXPECT_EQ(std::tuple(header.pair, header.payload_bytes, header.key), std::tuple(77, 5, 3));
  EXPECT_EQ(std::tuple(device.hop_count, device.hops[4].queue_bytes, device.hops[4].rate_mbps),
            std::tuple(5, 4000, 4));
  EXPECT_TRUE(std::ranges::equal(std::span(device.in.words, device.in.word_count), words));
}

TEST(Commands, damaged_lists_are_refused_or_harmless) {
  Random random(1);
  int refused = 0;
  for (int round = 0; round < 2000; ++round) {
    PostSend post = request(Verb::kSend, 0, PostSend::kIsCarried);
    static_cast<Record&>(post) = {kTimeZero, sizeof post + sizeof(Piece), Kind::kPostSend, 0};
    const Carried data{{{kTimeZero, sizeof data + 8, Kind::kCarried, 0}, 8}};
    Bytes list = Bytes(reinterpret_cast<const char*>(&post), sizeof post) + encode(Piece{0, 8, 1}) +
                 Bytes(reinterpret_cast<const char*>(&data), sizeof data) + "12345678";
    if (round != 0) list[random.below(list.size())] = static_cast<char>(random.next());
    Commands commands;
    const bool is_taken = commands.take(list, {kTimeZero, kTimeZero + 1us}, 1);
    ASSERT_TRUE(is_taken || round != 0);
    refused += !is_taken;
    if (commands.next() == kNever) continue;
    EXPECT_EQ(commands.first().content.missing(), 0);
  }
  EXPECT_GT(refused, 400);
}

}  // namespace
}  // namespace slowlight::rdma
