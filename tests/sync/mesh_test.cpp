#include "transport/mesh.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <future>
#include <thread>

#include "base/random.hpp"
#include "sync/bodies/remote_bodies.hpp"
#include "sync/window/exchange.hpp"
#include "transport/socket_carrier.hpp"

namespace slowlight {
namespace {

// Partitions in one process, joined by socket pairs whenever one dials another.
class Machines {
 public:
  explicit Machines(uint32_t count) {
    for (PartitionId id = 0; id < count; ++id) {
      doors.emplace_back([this, id](PartitionId peer) { join(id, peer); });
      carriers.push_back(std::make_unique<transport::SocketCarrier>(doors.back(), id, count));
      meshes.push_back(std::make_unique<transport::Mesh>(*carriers.back(), id, count));
      exchanges.emplace_back(*meshes.back());
    }
  }

  // Calls `job(id)` for all at once.
  void each(const auto& job) {
    std::vector<std::jthread> threads;
    for (PartitionId id = 0; id < meshes.size(); ++id) threads.emplace_back(job, id);
  }

  void use(window::Shape shape) {
    each([&](PartitionId id) { exchanges[id].use(window::make_schedule(shape, id, meshes.size())); });
  }

  std::deque<transport::MeshDoor> doors;
  std::vector<std::unique_ptr<transport::SocketCarrier>> carriers;
  std::vector<std::unique_ptr<transport::Mesh>> meshes;
  std::deque<window::Exchange> exchanges;
  std::atomic<int> last_socket = -1;

 private:
  static void pass(transport::Channel& from, transport::Channel& to) {
    const std::span<char> space = to.input_space();
    to.received(from.take_output().copy(space.data(), space.size()));
    to.next_frame();
  }

  void join(PartitionId from, PartitionId to) {
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
    const transport::Token token("secret");
    transport::Channel dialer(transport::Channel::Role::kDialer, token, {}),
        listener(transport::Channel::Role::kListener, token, {});
    while (!dialer.established() || !listener.established()) {
      pass(dialer, listener);
      pass(listener, dialer);
    }
    last_socket = sockets[0];
    doors[from].admit({to, std::make_shared<transport::Stream>(Fd(sockets[0])), std::move(dialer)});
    doors[to].admit({from, std::make_shared<transport::Stream>(Fd(sockets[1])), std::move(listener)});
  }
};

TEST(Mesh, all_agree_on_a_shape_and_then_on_every_total) {
  constexpr uint32_t kCount = 11;
  Machines machines(kCount);
  machines.each([&](PartitionId id) {
    window::Exchange& exchange = machines.exchanges[id];
    exchange.tune(window::candidate_shapes(kCount, 2), std::array{PartitionId{(id + 5) % kCount}});
    for (int64_t round = 0; round < 2000; ++round) {
      if (round % 3 == 0) exchange.send_filler(PartitionId((id + 1 + round % 10) % kCount), 10);
      EXPECT_EQ(exchange.round({.next = time_from_ns(round + (id + round) % kCount)}).next,
                time_from_ns(round));
    }
  });
}

TEST(Mesh, all_change_shape_together_and_each_round_brings_its_data) {
  constexpr uint32_t kCount = 11, kRounds = 1000;
  Machines machines(kCount);
  const std::vector<window::Shape> shapes = window::candidate_shapes(kCount, 2);
  std::vector<std::vector<std::string>> names(kCount);
  machines.each([&](PartitionId id) {
    window::Exchange& exchange = machines.exchanges[id];
    std::vector<uint64_t> heard(kCount);
    machines.meshes[id]->on_record(
        transport::RecordKind::kLetter,
        [&](PartitionId from, transport::CompactReader& in) { EXPECT_EQ(in.number(), heard[from]++); });
    exchange.keep(shapes, shapes.front(), false);
    for (uint64_t round = 0; round < kRounds; ++round) {
      for (PartitionId peer = 0; peer < kCount; ++peer) {
        if (peer == id) continue;
        machines.meshes[id]->write(peer, transport::RecordKind::kLetter,
                                   [&](Bytes& out) { transport::put_number(out, round); });
        if ((round + peer) % 7 == 0) exchange.send_filler(peer, 20'000);
        exchange.sent_data(peer);
      }
      const bool is_flat = exchange.has_one_step();
      exchange.round();
      exchange.on_window(is_flat ? 1ms : 3ms);
      heard[id] = kRounds;
      EXPECT_GT(std::ranges::min(heard), round);
      names[id].push_back(exchange.shape_name());
    }
  });
  EXPECT_THAT(names, testing::Each(names[0]));
  EXPECT_EQ(names[0].front(), shapes.front().name());
  EXPECT_EQ(names[0].back(), "all-to-all");
}

// Equal shapes lose narrowly, so some are timed again. One that was out of step would wait for ever.
TEST(Mesh, all_take_part_in_the_same_rematches_on_a_slow_network) {
  using enum window::Shape::Kind;
  constexpr uint32_t kCount = 4;
  Machines machines(kCount);
  machines.meshes[1]->on_record(transport::RecordKind::kFiller, [](auto, transport::CompactReader& in) {
    in.bytes();
    std::this_thread::sleep_for(2ms);
  });
  std::vector<window::Shape> shapes(5, {kAllToAll});
  shapes[2] = {kStar};
  machines.each([&](PartitionId id) {
    window::Exchange& exchange = machines.exchanges[id];
    exchange.tune(shapes, std::array{PartitionId{(id + 1) % kCount}});
    EXPECT_EQ(exchange.round({.next = time_from_ns(7 + id)}).next, time_from_ns(7));
  });
  for (const auto& exchange : machines.exchanges)
    EXPECT_EQ(exchange.shape_name(), machines.exchanges[0].shape_name());
}

TEST(Mesh, peers_that_flood_each_other_do_not_deadlock) {
  constexpr size_t kBytes = 30'000'000;
  Machines machines(3);
  machines.use({window::Shape::Kind::kStar});
  machines.each([&](PartitionId id) {
    for (const PartitionId step : {1, 2})
      machines.exchanges[id].send_filler(PartitionId{(id + step) % 3}, kBytes);
    machines.exchanges[id].round();
    EXPECT_GT(machines.carriers[id]->bytes_received, 2 * kBytes);
    machines.exchanges[id].round();
  });
}

TEST(Mesh, a_peer_that_does_not_read_stops_its_sender_until_the_door_closes) {
  Machines machines(2);
  machines.use({});
  auto flood = std::async(std::launch::async, [&] { machines.exchanges[0].send_filler(1, 1'000'000'000); });
  const auto& sealed = machines.carriers[0]->bytes_sent;
  while (sealed < 1'000'000) std::this_thread::yield();
  EXPECT_EQ(flood.wait_for(200ms), std::future_status::timeout);
  EXPECT_LT(sealed, 10'000'000U);
  machines.doors[0].close();
  EXPECT_THROW(flood.get(), transport::Interrupted);
}

TEST(Mesh, a_round_overtakes_parked_bodies_which_keep_their_order) {
  constexpr uint64_t kRecords = 200;
  Machines machines(2);
  machines.use({});
  transport::Mesh &sender = *machines.meshes[0], &receiver = *machines.meshes[1];
  uint64_t received = 0;
  receiver.on_record(transport::RecordKind::kBody, [&](PartitionId, transport::CompactReader& in) {
    EXPECT_EQ(in.number(), received++);
    in.bytes();
  });
  sender.start_parking(kTimeZero + 6us);
  for (uint64_t number = 0; number < kRecords; ++number) {
    sender.write(1, transport::RecordKind::kBody, [&](Bytes& out) {
      transport::put_number(out, number);
      transport::put_bytes(out, Bytes(4000, 'x'));
      sender.set_due(1, kTimeZero + 12us);
    });
  }
  machines.each([&](PartitionId id) { machines.exchanges[id].round(); });
  EXPECT_EQ(received, 0U);
  EXPECT_THAT(sender.stop_parking(), testing::ElementsAre(1));
  sender.flush(1);
  while (received < kRecords) {
    sender.carrier().poll();
    receiver.carrier().poll();
  }
}

TEST(Mesh, a_partition_that_has_finished_a_round_owes_its_peers_nothing) {
  Machines machines(2);
  machines.use({});
  machines.meshes[1]->on_record(transport::RecordKind::kBody,
                                [](PartitionId, transport::CompactReader& in) { in.bytes(); });
  machines.exchanges[1].post({});
  for (int record = 0; record < 1000; ++record) {  // far more than the kernel takes
    machines.meshes[0]->write(1, transport::RecordKind::kBody,
                              [](Bytes& out) { transport::put_bytes(out, Bytes(4000, 'x')); });
  }
  auto peer = std::async(std::launch::async, [&] { machines.exchanges[1].finish(); });
  machines.exchanges[0].round();
  EXPECT_EQ(peer.wait_for(60s), std::future_status::ready);
  machines.doors[1].close();
}

TEST(Mesh, a_peer_that_vanishes_is_named) {
  Machines machines(2);
  machines.use({});
  machines.carriers[1].reset();
  EXPECT_THAT([&] { machines.exchanges[0].round(); },
              testing::Throws<transport::PeerLost>(testing::Field(&transport::PeerLost::peer, 1)));
}

TEST(Mesh, a_frame_without_the_key_is_refused) {
  Machines machines(2);
  machines.use({});
  const Bytes forged =
      Bytes(transport::bytes_of(uint32_t{2})).append(transport::bytes_of(~uint32_t{2})).append(18, '\1');
  ASSERT_EQ(write(machines.last_socket, forged.data(), forged.size()), std::ssize(forged));
  EXPECT_THAT([&] { machines.exchanges[0].round(); },
              testing::ThrowsMessage<transport::PeerLost>(testing::HasSubstr("forged")));
}

// Three partitions of one host each. Bodies go from h0 to h2, and partition 1 may drop them.
class RemoteBodiesTest : public testing::Test {
 protected:
  RemoteBodiesTest() {
    for (const auto& mesh : machines.meshes) bodies.emplace_back(*mesh, topology, placement, 2us, 1);
    machines.use({});
  }

  static Bytes body_of(uint32_t sequence) {
    Bytes body;
    for (Random random(sequence); body.size() < 1000;) body += transport::bytes_of(random.next());
    return body;
  }

  Packet send() {
    Packet packet{.bytes = 1000, .sequence = sent++, .source = 0, .destination = 2};
    packet.body = bodies[0].adopt(0, packet, {body_of(packet.sequence).data()});
    bodies[0].end_adoptions(0);
    return packet;
  }

  void end_window() {
    now += 2us;
    machines.each([&](PartitionId id) {
      machines.exchanges[id].round();
      bodies[id].begin_window(now);
    });
  }

  void expect_delivery(const Packet& packet) {
    auto fetched = std::async(std::launch::async,
                              [&] { return Bytes(bodies[2].fetch(0, packet).joined(packet.bytes)); });
    while (fetched.wait_for(0s) != std::future_status::ready) machines.carriers[0]->poll();
    EXPECT_EQ(fetched.get(), body_of(packet.sequence));
  }

  void drop_for_a_while() {
    for (int window = 0; window < 30; ++window, end_window()) bodies[1].dropped(0, send());
  }

  Topology topology{{.fat_tree = FatTree{.hosts_per_rack = 3, .host = {{100'000'000'000}, 2us}}}};
  placement::Placement placement{3, {0, 1, 2}, 2us};
  Machines machines{3};
  std::deque<bodies::RemoteBodies> bodies;
  uint32_t sent = 0;
  VirtualTime now;
};

TEST_F(RemoteBodiesTest, a_host_asks_for_a_body_that_has_not_left) { expect_delivery(send()); }

TEST_F(RemoteBodiesTest, a_body_is_due_on_arrival_even_behind_news_that_can_wait) {
  transport::Mesh& mesh = *machines.meshes[0];
  const Packet dropped = send();
  mesh.flush(2);
  bodies[0].dropped(0, dropped);
  ASSERT_GT(mesh.due(2), now + 4us);
  send();
  EXPECT_EQ(mesh.due(2), now + 4us);
}

TEST_F(RemoteBodiesTest, a_host_asks_for_a_body_that_is_parked) {
  machines.meshes[0]->start_parking(kTimeZero);
  const Packet first = send();
  for (int i = 0; i < 100; ++i) send();
  ASSERT_THAT(machines.meshes[0]->stop_parking(), testing::ElementsAre(2));
  expect_delivery(first);
}

TEST_F(RemoteBodiesTest, bodies_are_held_back_only_while_drops_go_on) {
  const auto& received = machines.carriers[2]->bytes_received;
  const auto bytes_for_a_hundred = [&] {
    const uint64_t before = received;
    for (int i = 0; i < 100; ++i) bodies[1].dropped(0, send());
    end_window();
    return received - before;
  };
  drop_for_a_while();
  EXPECT_LT(bytes_for_a_hundred(), 1000U);
  expect_delivery(send());
  for (int window = 0; window < 30; ++window) end_window();
  EXPECT_GT(bytes_for_a_hundred(), 100'000U);
}

TEST_F(RemoteBodiesTest, a_held_body_is_sent_between_two_tasks_of_its_holder) {
  drop_for_a_while();
  const Packet held = send();
  auto fetched = std::async(std::launch::async, [&] { bodies[2].fetch(0, held); });
  const auto is_fetched = [&] { return fetched.wait_for(1ms) == std::future_status::ready; };
  for (int task = 0; task < 30'000 && !is_fetched(); ++task) bodies[0].end_adoptions(0);
  EXPECT_TRUE(is_fetched());
  while (!is_fetched()) machines.carriers[0]->poll();
}

TEST_F(RemoteBodiesTest, a_checkpoint_finds_exactly_the_live_bodies) {
  const Packet pushed = send();
  drop_for_a_while();
  const Packet held = send();
  bodies[1].dropped(0, send());
  std::array<std::map<HostId, std::vector<std::pair<bodies::BodyKey, Bytes>>>, 3> saved;
  machines.each([&](PartitionId id) {
    for (const auto& [host, list] : bodies[id].gather(machines.exchanges[id])) {
      for (const auto& [key, body] : list) saved[id][host].emplace_back(key, body->assembled());
    }
  });
  using testing::_, testing::ElementsAre, testing::Pair;
  EXPECT_THAT(saved[0], ElementsAre(Pair(0, ElementsAre(Pair(_, body_of(held.sequence))))));
  EXPECT_TRUE(saved[1].empty());
  EXPECT_THAT(saved[2], ElementsAre(Pair(2, ElementsAre(Pair(_, body_of(pushed.sequence))))));
}

}  // namespace
}  // namespace slowlight
