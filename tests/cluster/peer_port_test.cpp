// A worker's port, over real loopback connections.
#include <gtest/gtest.h>
#include <netinet/tcp.h>

#include <future>

#include "cluster/net/mesh_links.hpp"
#include "cluster/protocol/worker.hpp"
#include "cluster/simulated_disk.hpp"
#include "transport/listener.hpp"

namespace slowlight {
namespace {

class PeerPort : public testing::Test {
 protected:
  PeerPort() {
    disk_.make_folder("run-1");
    disk_.append("run-1/part", big_);
    disk_.append("id", "private");
  }

  void serve(const transport::ConnectionPtr& connection, const PeerRequest& request) {
    if (const auto* link = std::get_if<request::Link>(&request)) return links_->offer(*link, *connection);
    held_.push_back(serve_disk(disk_, request));
    if (requests_ < answers_from_) return;
    for (Bytes& answer : std::exchange(held_, {})) connection->send(std::move(answer));
  }

  auto on_client_thread(const auto& client) {
    auto result = std::async(std::launch::async, client);
    while (result.wait_for(0s) != std::future_status::ready) io_.run_for(1ms);
    return result.get();
  }

  // Whether the port's partition, 0 of incarnation 2, takes a link from partition 1 of this one.
  bool takes_link_of(Incarnation incarnation) {
    bool refused = false;
    const auto dialer = std::make_shared<MeshLinks>(
        io_, token_,
        MeshLinks::Settings{incarnation, 1, {address_, ""}, 60s, [&](const auto&) { refused = true; }});
    const size_t before = requests_;
    dialer->door().dial(0);
    while (requests_ == before) io_.run_one();
    dialer->close();
    return !refused && !links_->door().take_links().empty();
  }

  const Bytes big_ = Bytes(3 * transport::kPieceBytes + 7, 'x');
  const transport::Token token_{"secret"};
  const std::atomic<bool> never_ = false;
  SimulatedDisk disk_;
  size_t requests_ = 0;
  size_t answers_from_ = 0;  // so many requests on
  std::vector<Bytes> held_;
  asio::io_context io_;
  transport::Listener listener_{
      io_,
      {"127.0.0.1", 0},
      {[this](transport::Service) { return token_; },
       [this](const transport::ConnectionPtr& connection) {
         connection->handlers.on_message = [this, &asker = *connection](const Bytes& bytes) {
           ++requests_;
           serve(asker.shared_from_this(), decode<PeerRequest>(bytes));
         };
       }}};
  const std::string address_ = fmt::format("127.0.0.1:{}", listener_.port());
  std::shared_ptr<MeshLinks> links_ =
      std::make_shared<MeshLinks>(io_, token_, MeshLinks::Settings{{2, 5}, 0, {address_, ""}, 60s});
};

TEST_F(PeerPort, serves_the_files_of_runs_and_no_others) {
  on_client_thread([this] {
    RemoteDisk remote(address_, token_, 60s, never_);
    EXPECT_EQ(remote.read_whole("run-1/part"), big_);
    EXPECT_EQ(remote.read("run-1/part", big_.size() - 2, 100), "xx");
    EXPECT_EQ(remote.read_whole("run-1/other"), std::nullopt);
    EXPECT_EQ(remote.list(""), std::vector<std::string>{"run-1"});
    for (const char* name : {"id", "run-1/../id", "/id"}) EXPECT_THROW(remote.read_whole(name), Error);
  });
}

TEST_F(PeerPort, is_asked_for_many_ranges_before_it_has_answered_one) {
  std::vector<ReadableDisk::Range> ranges;
  for (uint64_t place = 0; place < 40; ++place) ranges.push_back({"run-1/long", place, (512 << 10) - place});
  ranges.push_back({"run-1/other", 0, 1});
  disk_.append("run-1/long", Bytes(512 << 10, 'y'));
  answers_from_ = 16;
  on_client_thread([&] {
    size_t next = 0;
    RemoteDisk(address_, token_, 60s, never_).read_each(ranges, [&](size_t place, const auto& bytes) {
      EXPECT_EQ(place, next++);
      EXPECT_TRUE(place < 40 ? bytes == Bytes(ranges[place].bytes, 'y') : !bytes);
    });
    EXPECT_EQ(next, ranges.size());
  });
}

TEST_F(PeerPort, a_series_that_was_given_up_leaves_no_answer_to_the_next_read) {
  const std::vector<ReadableDisk::Range> ranges(1000, {"run-1/part", big_.size() - 1, 512 << 10});
  on_client_thread([&] {
    RemoteDisk remote(address_, token_, 60s, never_);
    EXPECT_THROW(remote.read_each(ranges, [](size_t, const auto&) { throw Error("damaged"); }), Error);
    EXPECT_EQ(remote.read("run-1/part", 0, 2), "xx");
  });
  EXPECT_LT(requests_, 100);  // or the port would hold a whole checkpoint for each reader
}

TEST_F(PeerPort, hears_no_request_without_the_token) {
  on_client_thread([this] {
    EXPECT_THROW(RemoteDisk(address_, transport::Token("guess"), 60s, never_).list(""), Unreachable);
  });
  EXPECT_EQ(requests_, 0);
}

TEST_F(PeerPort, refuses_links_of_another_incarnation) {
  EXPECT_FALSE(takes_link_of({1, 5}));
  EXPECT_FALSE(takes_link_of({2, 6}));
  EXPECT_TRUE(takes_link_of({2, 5}));
}

// A cork holds them as the machine's own firewall does: they are not in flight, and no probe has gone
// unanswered.
TEST_F(PeerPort, gives_up_a_link_whose_bytes_never_leave) {
  bool is_given_up = false;
  const auto dialer = std::make_shared<MeshLinks>(
      io_, token_,
      MeshLinks::Settings{{2, 5}, 1, {address_, ""}, 60s, [&](const auto&) { is_given_up = true; }});
  std::vector<transport::PeerLink> dialed;
  for (dialer->door().dial(0); dialed.empty(); dialed = dialer->door().take_links()) io_.run_one();
  links_->door().take_links().at(0).stream->set_deaf(true);  // for when the kernel pulls the cork
  transport::Stream& stream = *dialed[0].stream;
  const int on = 1;
  stream.watch([on](int socket) { setsockopt(socket, IPPROTO_TCP, TCP_CORK, &on, sizeof on); });
  stream.queue("held");
  stream.flush();
  for (int second = 0; second < 59; ++second) dialer->tick(1s, second);
  EXPECT_FALSE(dialer->is_stalled()) << "its frames must be taking a detour";
  dialer->tick(1s, 58);
  EXPECT_TRUE(dialer->is_stalled());
  EXPECT_FALSE(is_given_up);
  for (int second = 0; second < 2; ++second) dialer->tick(1s, 0);
  EXPECT_TRUE(is_given_up);
}

}  // namespace
}  // namespace slowlight
