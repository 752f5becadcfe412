#include "results/packet_sizes.hpp"

#include <gtest/gtest.h>

#include "experiment/experiment.hpp"

namespace slowlight {
namespace {

TEST(PacketSizes, takes_the_packets_of_a_hosts_nics_in_order_of_time) {
  const Experiment experiment = parse_experiment(R"(
topology: {fat_tree: {racks_per_pod: 1, hosts_per_rack: 2}}
host: {nics: 2}
programs: [{run: [/bin/true]}]
)",
                                                 "/experiment.yaml");
  PacketSizes sizes{Topology(experiment.topology)};
  Segment epoch;
  add_measurement(epoch, LargestPacket{kTimeZero + 3us, 0, 900});  // by the first NIC
  add_measurement(epoch, LargestPacket{kTimeZero + 1us, 0, 100});  // and by the second
  add_measurement(epoch, LargestPacket{kTimeZero + 2us, 0, 1000});
  sizes.add_epoch(epoch);
  EXPECT_EQ(sizes.largest_before(0, kTimeZero + 2us), 100);
  EXPECT_EQ(sizes.largest_before(0, kTimeZero + 3us), 1000);
  EXPECT_EQ(sizes.largest_before(0, kTimeZero + 4us), 1000);
}

}  // namespace
}  // namespace slowlight
