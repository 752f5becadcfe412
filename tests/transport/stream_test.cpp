#include "transport/stream.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <thread>

#include "base/random.hpp"
#include "base/time.hpp"
#include "transport/tcp_filters.hpp"

namespace slowlight::transport {
namespace {

// A leg that the test carries by hand, as a network would. Bytes count as acknowledged when they are taken
// from the sender's socket, which happens only once they lie in the receiver's.
struct Path {
  Path() {
    for (const int side : {0, 1}) {
      std::array<int, 2> pair{};
      EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()), 0);
      ends.at(side) = Fd(pair[0]);
      wires.at(side) = Fd(pair[1]);
    }
  }

  void carry(int from, size_t bytes_max) const {
    Bytes bytes(bytes_max, '\0');
    const ssize_t count = recv(wires.at(from).get(), bytes.data(), bytes.size(), MSG_PEEK);
    const ssize_t sent = count <= 0 ? 0 : send(wires.at(1 - from).get(), bytes.data(), count, MSG_NOSIGNAL);
    if (sent > 0) recv(wires.at(from).get(), bytes.data(), sent, 0);
  }

  std::array<Fd, 2> ends, wires;
};

// The dialer is end 0. It changes legs at random instants; the other end follows late, and misses some.
TEST(Stream, delivers_every_byte_once_through_any_change_of_legs) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    uint64_t draws = 0;
    const auto below = [&](uint64_t bound) { return mix(seed, ++draws) % bound; };
    std::deque<Path> paths(1);
    std::array<Stream, 2> streams{Stream(std::move(paths[0].ends[0])), Stream(std::move(paths[0].ends[1]))};
    std::array<Bytes, 2> sent, received;
    const auto step = [&](int side) {
      streams.at(side).flush();
      if (below(2) == 0) paths.back().carry(side, 1 + below(below(2) == 0 ? 12 : 60'000));
      if (below(8) == 0) paths[below(paths.size())].carry(side, 1 + below(60'000));
      Bytes space(1 + below(30'000), '\0');
      if (below(2) == 0) received.at(side).append(space, 0, streams.at(side).receive(space));
    };
    for (int turn = 0; turn < 400; ++turn) {
      const int side = static_cast<int>(below(2));
      Bytes frame(1 + below(below(2) == 0 ? 40 : 9000), '\0');
      for (char& byte : frame) byte = static_cast<char>(below(256));
      sent.at(side) += frame;
      streams.at(side).queue(std::move(frame));
      if (below(20) == 0) streams[0].add_leg(std::move(paths.emplace_back().ends[0]));
      if (paths.back().ends[1] && below(6) == 0) streams[1].add_leg(std::move(paths.back().ends[1]));
      step(side);
    }
    if (paths.back().ends[1]) streams[1].add_leg(std::move(paths.back().ends[1]));
    for (int turn = 0; received[0].size() < sent[1].size() || received[1].size() < sent[0].size(); ++turn) {
      ASSERT_LT(turn, 100'000) << "seed " << seed;
      step(turn % 2);
    }
    ASSERT_TRUE(received[0] == sent[1] && received[1] == sent[0]) << "seed " << seed;
  }
}

TEST(Stream, gives_back_only_buffers_that_have_arrived) {
  Path path;
  Stream near(std::move(path.ends[0])), far(std::move(path.ends[1]));
  Bytes space(100'000, '\0');
  path.carry(1, 100);
  near.receive(space);
  std::vector<Bytes> spares;
  near.queue(Bytes(50'000, 'a'));
  near.flush(&spares);
  near.flush(&spares);
  EXPECT_TRUE(spares.empty());
  path.carry(0, space.size());
  near.flush(&spares);
  EXPECT_EQ(spares.size(), 1);
}

TEST(Stream, gives_what_an_earlier_leg_holds_before_it_ends) {
  Path first, second;
  Stream near(std::move(first.ends[0])), far(std::move(first.ends[1]));
  far.queue("last words");
  far.flush();
  first.carry(1, 100);
  near.add_leg(std::move(second.ends[0]));
  second.wires[0] = Fd();
  Bytes space(100, '\0');
  EXPECT_EQ(space.substr(0, near.receive(space)), "last words");
  EXPECT_THROW(near.receive(space), StreamEnded);
}

bool soon(const auto& holds) {
  for (int tries = 0; tries < 2000 && !holds(); ++tries) std::this_thread::sleep_for(10ms);
  return holds();
}

TEST(Stream, an_idle_one_still_shows_a_lost_probe_and_lost_bytes) {
  if (tcp_filters_are_forbidden()) GTEST_SKIP() << "this user may not filter a TCP socket";
  using Tcp = asio::ip::tcp;
  asio::io_context io;
  Tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
  Tcp::socket dialed(io);
  dialed.connect(acceptor.local_endpoint());
  dialed.set_option(Tcp::socket::keep_alive(true));
  const int seconds = 1;
  setsockopt(dialed.native_handle(), IPPROTO_TCP, TCP_KEEPIDLE, &seconds, sizeof seconds);
  Stream dialer{Fd(dialed.release())}, accepted{Fd(acceptor.accept().release())};
  Bytes space(100, '\0');
  for (Stream* stream : {&dialer, &accepted}) {
    ASSERT_TRUE(soon(
        [&] { return stream->receive(space) == 0 && !stream->health().in_flight && stream->is_idle(); }));
  }
  accepted.set_deaf(true);
  EXPECT_TRUE(soon([&] { return dialer.health().probing; }));
  EXPECT_FALSE(dialer.is_idle());

  dialer.set_deaf(true);
  accepted.queue("unheard");
  accepted.flush();
  EXPECT_TRUE(accepted.health().in_flight);
}

TEST(Stream, awaits_nothing_from_a_reader_that_has_no_room) {
  using Tcp = asio::ip::tcp;
  asio::io_context io;
  Tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
  Tcp::socket dialed(io);
  dialed.connect(acceptor.local_endpoint());
  Stream writer{Fd(dialed.release())};
  while (writer.flush()) writer.queue(Bytes(1 << 20, 'a'));
  EXPECT_TRUE(soon([&] { return !writer.health().awaiting; }));
}

TEST(Stream, a_deaf_leg_hears_once_something_that_it_has_sent_since_has_arrived) {
  if (tcp_filters_are_forbidden()) GTEST_SKIP() << "this user may not filter a TCP socket";
  using Tcp = asio::ip::tcp;
  asio::io_context io;
  Tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
  Tcp::socket dialed(io);
  dialed.connect(acceptor.local_endpoint());
  Stream dialer{Fd(dialed.release())}, accepted{Fd(acceptor.accept().release())};
  Bytes space(100, '\0');
  ASSERT_TRUE(soon([&] { return !dialer.health().in_flight && !accepted.health().in_flight; }));

  accepted.set_deaf(true);
  dialer.queue("unheard");
  dialer.flush();
  ASSERT_TRUE(soon([&] { return dialer.health().resending; }));
  EXPECT_EQ(accepted.receive(space), 0);

  accepted.queue("through");
  accepted.flush();
  EXPECT_TRUE(soon([&] { return accepted.health().acknowledged > 0; }));
}

TEST(Stream, any_user_can_make_a_leg_wholly_deaf) {
  using Tcp = asio::ip::tcp;
  asio::io_context io;
  Tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
  Tcp::socket dialed(io);
  dialed.connect(acceptor.local_endpoint());
  Stream dialer{Fd(dialed.release())}, accepted{Fd(acceptor.accept().release())};
  Bytes space(100, '\0');
  ASSERT_TRUE(soon([&] { return !dialer.health().in_flight && !accepted.health().in_flight; }));

  accepted.turn_wholly_deaf();
  dialer.queue("late");
  dialer.flush();
  ASSERT_TRUE(soon([&] { return dialer.health().resending; }));
  EXPECT_EQ(accepted.receive(space), 0);
  accepted.set_deaf(false);
  accepted.queue("answered");
  accepted.flush();
  EXPECT_TRUE(soon([&] { return !accepted.health().in_flight; }));
}

TEST(Stream, a_receiver_sees_that_its_acknowledgements_are_lost) {
  if (tcp_filters_are_forbidden()) GTEST_SKIP() << "this user may not filter a TCP socket";
  using Tcp = asio::ip::tcp;
  asio::io_context io;
  Tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
  Tcp::socket dialed(io);
  dialed.connect(acceptor.local_endpoint());
  const int far = acceptor.accept().release();
  Stream dialer{Fd(dialed.release())}, accepted{Fd(far)};
  sock_filter drop_all{.code = BPF_RET | BPF_K, .k = 0};
  const sock_fprog filter{1, &drop_all};
  ASSERT_EQ(setsockopt(far, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  accepted.queue("heard, and repeated");
  accepted.flush();
  EXPECT_EQ(dialer.health().repeated_for, 0ms);
  EXPECT_TRUE(soon([&] { return dialer.health().repeated_for >= 600ms; }));

  // Its link's watch may be the first to ask, after which it counts as idle.
  std::array<char, 64> space{};
  EXPECT_TRUE(soon([&] { return dialer.receive(space), dialer.health(), dialer.is_idle(); }));
  EXPECT_GE(dialer.health().repeated_for, 600ms);
}

}  // namespace
}  // namespace slowlight::transport
