#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "sync/window/exchange.hpp"

namespace slowlight {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using transport::RecordKind;

// Frames stay with their sender until the test delivers them.
class HandCarrier : public transport::Carrier {
 public:
  void connect(std::span<const PartitionId>) override {}
  bool has_found(PartitionId) override { return has_found_all; }
  void seek(PartitionId peer) override { sought.insert(peer); }
  void send(PartitionId to, transport::Frame frame) override { sent[to].push_back(std::move(frame.bytes)); }
  size_t unsent_bytes(PartitionId) const override { return unsent; }
  bool has_sent_prompt_frames() const override { return true; }
  void poll() override {}
  void wait_until(const std::function<bool()>& done, transport::Wait) override {
    if (!done() && while_waiting) while_waiting();
    if (!done()) throw Error("it would wait");
  }
  void sleep_until(transport::WallClock::time_point) override {}

  std::map<PartitionId, std::vector<Bytes>> sent;
  size_t unsent = 0;
  bool has_found_all = true;
  std::set<PartitionId> sought;
  std::function<void()> while_waiting;
};

struct Machine {
  Machine(window::Shape shape, PartitionId id, uint32_t count) : mesh(carrier, id, count) {
    exchange.use(window::make_schedule(shape, id, count));
    mesh.on_record(RecordKind::kBody, [this](PartitionId from, transport::CompactReader& in) {
      read.push_back(fmt::format("{} from {}", in.bytes().substr(0, 10), from));
    });
  }

  HandCarrier carrier;
  transport::Mesh mesh;
  window::Exchange exchange{mesh};
  std::vector<std::string> read;
};

// By default a square, in which 0 reaches 3 through 1.
class RelayTest : public testing::Test {
 protected:
  RelayTest() { start({window::Shape::Kind::kGrid, 2}, 4); }

  void start(window::Shape shape, uint32_t count) {
    machines.clear();
    for (PartitionId id = 0; id < count; ++id) machines.emplace_back(shape, id, count);
  }

  void write(PartitionId from, PartitionId to, ByteView text) {
    machines[from].mesh.write(to, RecordKind::kBody, [&](Bytes& out) { transport::put_bytes(out, text); });
  }

  size_t deliver(PartitionId from, PartitionId to) {
    const std::vector<Bytes> frames = std::exchange(machines[from].carrier.sent[to], {});
    for (const ByteView frame : frames)
      machines[to].carrier.on_frame(from, frame.substr(transport::Frame::kRoomBytes));
    return frames.size();
  }

  // Posts a round, and delivers all frames but the direct ones from 0 to `slow`. Returns how many.
  size_t run_round(PartitionId slow = 0) {
    for (Machine& machine : machines) machine.exchange.post({});
    return deliver_all(slow);
  }

  size_t deliver_all(PartitionId slow = 0) {
    size_t frames = 0;
    for (size_t before = SIZE_MAX; std::exchange(before, frames) != frames;) {
      for (PartitionId from = 0; from < machines.size(); ++from) {
        for (PartitionId to = 0; to < machines.size(); ++to)
          frames += from == 0 && to == slow ? 0 : deliver(from, to);
      }
    }
    return frames;
  }

  std::deque<Machine> machines;
};

TEST_F(RelayTest, a_little_data_between_all_pairs_takes_no_frame_beyond_the_schedules) {
  for (const uint32_t count : {8, 11, 28, 37}) {
    for (const window::Shape& shape : window::candidate_shapes(count, 2)) {
      SCOPED_TRACE(fmt::format("{} on {}", shape.name(), count));
      start(shape, count);
      const size_t bare = run_round();
      for (PartitionId from = 0; from < count; ++from) {
        machines[from].exchange.finish();
        for (PartitionId to = 0; to < count; ++to) {
          if (to == from) continue;
          for (const char* text : {"packets", "a census"}) {
            write(from, to, text);
            machines[from].exchange.sent_data(to);
          }
        }
      }
      EXPECT_EQ(run_round(), bare);
      for (const Machine& machine : machines) EXPECT_EQ(machine.read.size(), 2 * (count - 1));
    }
  }
}

TEST_F(RelayTest, much_data_goes_directly) {
  write(0, 3, Bytes(50'000, 'x'));
  machines[0].exchange.sent_data(3);
  machines[0].exchange.post({});
  deliver(0, 3);
  EXPECT_THAT(machines[3].read, ElementsAre("xxxxxxxxxx from 0"));
}

TEST_F(RelayTest, no_round_waits_for_a_new_peer_which_is_sought_only_after_much_data) {
  machines[0].carrier.has_found_all = false;
  for (size_t round = 1; round <= 10; ++round) {
    write(0, 3, Bytes(25'000, 'x'));
    machines[0].exchange.sent_data(3);
    run_round(/*slow=*/3);
    for (Machine& machine : machines) machine.exchange.finish();
    EXPECT_EQ(machines[3].read.size(), round);
    EXPECT_EQ(machines[0].carrier.sought.contains(3), round > 5);
  }
  EXPECT_EQ(deliver(0, 3), 0);
  machines[0].carrier.has_found_all = true;
  write(0, 3, Bytes(25'000, 'x'));
  machines[0].exchange.sent_data(3);
  machines[0].exchange.post({});
  EXPECT_EQ(deliver(0, 3), 1);
}

TEST_F(RelayTest, data_behind_a_frame_that_is_unsent_goes_directly) {
  machines[0].carrier.unsent = 1;
  write(0, 3, "behind");
  machines[0].exchange.sent_data(3);
  machines[0].exchange.post({});
  deliver(0, 3);
  EXPECT_THAT(machines[3].read, ElementsAre("behind from 0"));
}

TEST_F(RelayTest, a_relayed_frame_and_its_round_wait_for_an_earlier_direct_one) {
  write(0, 3, "first");
  machines[0].mesh.flush(3);
  write(0, 3, "second");
  machines[0].exchange.sent_data(3);
  run_round(/*slow=*/3);
  EXPECT_THAT(machines[3].read, IsEmpty());
  machines[3].carrier.while_waiting = [&] { deliver(0, 3); };
  machines[3].exchange.finish();
  EXPECT_THAT(machines[3].read, ElementsAre("first from 0", "second from 0"));
}

TEST_F(RelayTest, a_flush_does_not_depend_on_the_relay_and_nothing_is_read_twice) {
  write(0, 3, "wanted");
  machines[0].exchange.sent_data(3);
  for (Machine& machine : machines) machine.exchange.post({});
  machines[0].mesh.flush(3);
  deliver(0, 3);
  EXPECT_THAT(machines[3].read, ElementsAre("wanted from 0"));
  deliver_all();
  EXPECT_THAT(machines[3].read, ElementsAre("wanted from 0"));
  machines[3].exchange.finish();
}

}  // namespace
}  // namespace slowlight
