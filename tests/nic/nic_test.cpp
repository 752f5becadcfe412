// The NIC with none of the model's stack, as another stack would use it.
#include "nic/nic.hpp"

#include <gmock/gmock.h>
#include <sys/mman.h>

#include <memory>
#include <vector>

#include "base/check.hpp"

namespace slowlight::nic {
namespace {

using testing::ElementsAre;

constexpr uint16_t kBytes = 1500;

struct Source final : Sender {
  Source() { backlogs = own; }
  void on_room() override { ++wakes; }

  Backlog own[kNicPriorities];
  int wakes = 0;
};

struct Sink {
  void receive(const Arrival& arrival) { sequences.push_back(arrival.sequence); }

  std::vector<uint32_t> sequences;
};

Port& map_port() {
  void* memory = mmap(nullptr, block::kBytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  CHECK(memory != MAP_FAILED);
  Port& port = *static_cast<Port*>(memory);
  port.config = HostConfig{};
  port.config.link_rates[0] = {100'000'000'000};
  port.config.mtu = kBytes;
  port.config.net.nic_queue_bytes = 4 * kBytes;
  return port;
}

class BareNic : public testing::Test {
 protected:
  static void unmap(Port* port) { munmap(port, block::kBytes); }

  void send(Sender& sender, uint16_t bytes) { nic.egress(0).send({&sender, nic.allocate(bytes), bytes, 0}); }

  void run() {
    nic.begin_activation();
    while (nic.next_event() != kNever) {
      port->now = nic.next_event();
      nic.run_event(sink);
    }
  }

  const std::unique_ptr<Port, decltype(&unmap)> port{&map_port(), unmap};
  Arena arena{port->at(block::kArena.offset), block::kArena.bytes};
  Timers timers;
  Nic nic{port->nics[0], {*port, arena, timers, port->now}, {}};
  Sink sink;
};

TEST_F(BareNic, a_sender_that_filled_the_queue_shares_it_and_is_woken_once) {
  Source first;
  Source second;
  while (nic.egress(0).has_room(first, 0)) send(first, kBytes);
  nic.egress(0).await_room(first, 0);
  ASSERT_TRUE(nic.egress(0).has_room(second, 0));
  send(second, 100);
  run();

  std::vector<uint32_t> sizes;
  for (uint32_t i = 0; i < port->nics[0].departure_count; ++i)
    sizes.push_back(port->nics[0].departures[i].bytes);
  EXPECT_THAT(sizes, ElementsAre(kBytes, kBytes, 100, kBytes, kBytes, kBytes));
  EXPECT_EQ(first.wakes, 1);
  EXPECT_EQ(first.unsent_bytes, 0);
}

TEST_F(BareNic, keeps_pause_frames_to_itself_and_passes_packets_on) {
  Source source;
  send(source, kBytes);
  send(source, kBytes);
  port->nics[0].arrivals[0] = {.time = kTimeZero + 1ns, .tos = 1};
  port->nics[0].arrivals[1] = {.time = kTimeZero + 1us, .sequence = 7, .bytes = 64};
  port->nics[0].arrivals[2] = {.time = kTimeZero + 5us};
  port->nics[0].arrival_count = 3;
  run();

  EXPECT_THAT(sink.sequences, ElementsAre(7));
  EXPECT_EQ(nic.received(0).packets, 1);
  ASSERT_EQ(port->nics[0].departure_count, 2);
  EXPECT_EQ(port->nics[0].departures[1].time,
            kTimeZero + 5us + port->config.link_rates[0].serialization(kBytes));
}

}  // namespace
}  // namespace slowlight::nic
