#include "fabric/extensions.hpp"

#include <gtest/gtest.h>

#include <future>
#include <set>

namespace slowlight {
namespace {

// As in an incast, where one thread frees what the others have taken.
TEST(Extensions, slots_that_another_thread_frees_are_used_again_and_never_shared) {
  constexpr uint32_t kPackets = 5000;
  Extensions extensions;
  Extensions::Spares takers, freers;
  const auto head_of = [](uint32_t number) { return Bytes(number % 300, '.') + std::to_string(number); };
  std::set<uint32_t> slots;
  for (int round = 0; round < 20; ++round) {
    std::vector<Packet> packets(kPackets);
    std::async(std::launch::async, [&] {
      for (uint32_t number = 0; Packet & packet : packets) {
        packet.body = number;
        extensions.attach(packet, head_of(number + round), 0, takers);
        ++number;
      }
    }).get();
    for (uint32_t number = 0; Packet & packet : packets) {
      slots.insert(packet.body);
      ASSERT_EQ(extensions.of(packet).head(), head_of(number + round));
      extensions.detach(packet, freers);
      ASSERT_EQ(packet.body, number++);
    }
  }
  EXPECT_LT(slots.size(), 3 * kPackets);
}

}  // namespace
}  // namespace slowlight
