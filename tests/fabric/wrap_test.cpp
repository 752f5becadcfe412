// The switch's counters, each from just before its end. Bare descriptors take them there, with no bodies.
#include <gtest/gtest.h>

#include "engine/scenario.hpp"
#include "fabric/switch_element.hpp"
#include "fabric/wire_form.hpp"

namespace slowlight {
namespace {

constexpr uint16_t kSentBytes = 65'535;
constexpr uint64_t kWrap = uint64_t{1} << 32;

// The one switch of a rack of three, whose packets all go to h0.
class LoneSwitch {
 public:
  explicit LoneSwitch(const std::string& rest)
      : scenario_(
            "topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 3}, rate: 100Gbps, mtu: 65535}\n" + rest,
            1000s),
        layout_(scenario_.experiment, scenario_.topology),
        network_(scenario_.experiment, layout_),
        positions_(layout_.elements().size()),
        element_(make_switch_element(network_, kId)) {
    workspace_.outbox.set_groups(positions_, 1, stock_);
  }

  Packet& add(VirtualTime time, uint16_t source, uint32_t sequence, uint8_t priority = 0) {
    return arrivals_.emplace_back(Packet{.time = time,
                                         .to = Inlet::of(kId, source),
                                         .bytes = kSentBytes,
                                         .sequence = sequence,
                                         .source = NicId{source},
                                         .flow = source,
                                         .tos = static_cast<uint8_t>(priority << 5),
                                         .ttl = 64});
  }

  // Gives the packet room for one record, and returns that.
  const TelemetryHop& ask_for_telemetry(Packet& packet) {
    constexpr size_t kOffset = 28;
    network_.extensions.attach(packet, Bytes(kOffset, 0) + "INT1\1" + Bytes(3 + sizeof(TelemetryHop), 0),
                               kOffset, workspace_.spare_extensions);
    return *reinterpret_cast<const TelemetryHop*>(network_.extensions.of(packet).data() + kOffset +
                                                  sizeof(TelemetryHeader));
  }

  // Returns the drops.
  const std::vector<Drop>& run() {
    element_->run(arrivals_, scenario_.experiment.stop, workspace_);
    for (Bundle* bundle : workspace_.outbox.close()) workspace_.outbox.recycle(bundle);
    return workspace_.records.drops;
  }

  Duration packet_time() const { return scenario_.topology.link(0).rate.serialization(kSentBytes); }

 private:
  static constexpr ElementId kId = 3;

  Scenario scenario_;
  Layout layout_;
  Network network_;
  std::vector<Position> positions_;
  BundleStock stock_;
  Workspace workspace_;
  std::unique_ptr<SwitchElement> element_;
  std::vector<Packet> arrivals_;
};

TEST(Wrap, the_time_and_the_bytes_of_telemetry_go_on_from_zero) {
  LoneSwitch tor("switch: {telemetry: true}\n");
  const uint32_t last = kWrap / wire_bytes(kSentBytes);  // the last packet that begins before the count wraps
  const VirtualTime last_time = time_from_ns(kWrap - 1);
  for (uint32_t i = 0; i < last; ++i) tor.add(kTimeZero + i * tor.packet_time(), 1, i);
  const TelemetryHop& before = tor.ask_for_telemetry(tor.add(last_time, 1, last));
  const TelemetryHop& after = tor.ask_for_telemetry(tor.add(last_time + 10us, 1, last + 1));
  EXPECT_TRUE(tor.run().empty());
  EXPECT_EQ(before.time_ns, kWrap - 1);
  EXPECT_EQ(after.time_ns, 9'999);
  EXPECT_EQ(before.wire_bytes_sent, uint64_t{last} * wire_bytes(kSentBytes));
  EXPECT_EQ(after.wire_bytes_sent, uint64_t{last + 1} * wire_bytes(kSentBytes) - kWrap);
}

TEST(Wrap, eight_queues_of_the_greatest_size_hold_more_than_32_bits_can_count) {
  constexpr uint32_t kFit = (1U << 30) / kSentBytes;
  for (const bool telemetry : {false, true}) {
    LoneSwitch tor(fmt::format("switch: {{port_buffer: 1073741824B, telemetry: {}}}\n", telemetry));
    tor.add(kTimeZero, 2, 0);  // keeps the port busy while the rest come
    const TelemetryHop* first_out = nullptr;
    for (uint32_t i = 0; i < kPriorities * (kFit + 1); ++i) {
      Packet& packet = tor.add(kTimeZero + Duration{i + 1}, 1, i, i % kPriorities);
      if (i == kPriorities - 1) first_out = &tor.ask_for_telemetry(packet);
    }
    EXPECT_EQ(tor.run().size(), kPriorities);
    EXPECT_EQ(first_out->queue_bytes, telemetry ? (kFit - 1) * kSentBytes : 0);
  }
}

TEST(Wrap, the_greatest_shared_buffer_with_the_greatest_alpha_fills_to_its_threshold) {
  constexpr uint32_t kSent = 17'000;
  LoneSwitch tor("switch: {shared_buffer: {size: 1073741824B, alpha: 1024}}\n");
  for (uint32_t i = 0; i < kSent; ++i) tor.add(kTimeZero + Duration{i}, 1, i);
  EXPECT_NEAR(kSent - 1 - tor.run().size(), 0x1p30 * 1024 / 1025 / kSentBytes, 1);
}

TEST(Wrap, draws_stay_fair_as_a_senders_packet_numbers_wrap) {
  constexpr uint32_t kEach = 4000;
  LoneSwitch tor("switch: {port_buffer: 600kB}\nfaults: [{link: 'h1>tor0', loss: 0.1}]\n");
  for (uint32_t i = 0; i < kEach; ++i) {
    tor.add(kTimeZero + i * tor.packet_time(), 1, i - kEach / 2);
    tor.add(kTimeZero + i * tor.packet_time() + 1ns, 2, i);
  }
  std::array<std::array<double, 2>, 2>
      drops{};  // of h1: by whether its numbers have wrapped, and whether the link lost it
  for (const Drop& drop : tor.run()) {
    if (drop.source == 1) ++drops[drop.sequence < kEach][drop.reason == DropReason::kLinkLoss];
  }
  for (const auto& [overflows, losses] : drops) {
    EXPECT_NEAR(losses / (kEach / 2.0), 0.1, 0.02);
    EXPECT_NEAR(overflows / (kEach / 2.0 - losses), 0.9 / 1.9, 0.04);
  }
}

}  // namespace
}  // namespace slowlight
