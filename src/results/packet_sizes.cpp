#include "results/packet_sizes.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace slowlight {
namespace {

// Transports round their payload down and leave room for headers. Such packets count as full, so that their
// ideals stay those of other simulators.
constexpr uint32_t kSpareBytesMax = 128;

}  // namespace

void PacketSizes::add_epoch(const Segment& records) {
  // A host's NICs each list their own.
  auto packets = measurements_of<LargestPacket>(records);
  std::ranges::sort(packets, {}, &LargestPacket::start);
  for (const LargestPacket& packet : packets) {
    if (packet.host >= growth_.size()) throw Error("a segment measures an unknown host");
    std::vector<LargestPacket>& growth = growth_[packet.host];
    if (growth.empty() || packet.bytes > growth.back().bytes) growth.push_back(packet);
  }
}

uint32_t PacketSizes::largest_before(HostId host, VirtualTime time) const {
  const std::vector<LargestPacket>& growth = growth_[host];
  const auto later = std::ranges::lower_bound(growth, time, {}, &LargestPacket::start);
  return later == growth.begin() || later[-1].bytes + kSpareBytesMax >= mtu_ ? mtu_ : later[-1].bytes;
}

}  // namespace slowlight
