#include "fabric/arrival_order.hpp"

#include <algorithm>
#include <utility>

#include "fabric/draws.hpp"

namespace slowlight {

bool Precedes::wins_tie(const Packet& a, const Packet& b) const {
  const auto rank = [&](const Packet& packet) {
    const LinkId link = network_.layout.input(packet.to).link;
    return std::pair(draws::tie(network_.experiment.seed, packet.time, link), link);
  };
  return rank(a) < rank(b);
}

// Those of a single link come in order.
PortArrivals ArrivalSorter::sort(std::span<Packet> packets, Precedes precedes) {
  if (rough_.size() < packets.size()) rough_.resize(2 * packets.size());
  int64_t last_ps = -1;
  for (Packet** next = rough_.data(); Packet & packet : packets) {
    if (to_ps(packet.time) <= std::exchange(last_ps, to_ps(packet.time))) {
      sort_by_port(packets, period_of(packets), 1, precedes, [](const Packet&) { return 0U; });
      return of(0);
    }
    *next++ = &packet;
  }
  return {rough_.data(), packets.size()};
}

PortArrivals ArrivalSorter::order_roughly(std::span<Packet> packets, Period during) {
  // A small element may have only one port.
  constexpr size_t kSpareBucketsMax = 32;
  constexpr size_t kMovesPerPacketMax = 8;
  moves_left_ = static_cast<int64_t>(kMovesPerPacketMax * packets.size());
  if (packets.empty()) return {};
  if (rough_.size() < packets.size()) rough_.resize(2 * packets.size());
  buckets_.assign(packets.size() + std::min(packets.size(), kSpareBucketsMax), 0);
  uint32_t* const buckets = buckets_.data();
  Packet** const rough = rough_.data();
  const uint64_t scale = (buckets_.size() << 32) / to_ps(during.to - during.from);
  const auto bucket_of = [&](const Packet& packet) -> uint32_t& {
    return buckets[to_ps(packet.time - during.from) * scale >> 32];
  };
  for (const Packet& packet : packets) ++bucket_of(packet);
  uint32_t total = 0;
#pragma GCC unroll 4
  for (uint32_t& bucket : buckets_) total += std::exchange(bucket, total);
  for (Packet& packet : packets) rough[bucket_of(packet)++] = &packet;
  return {rough, packets.size()};
}

void ArrivalSorter::move_forward(Packet** place, Precedes precedes) {
  for (; precedes(*place, place[-1]) && --moves_left_ >= 0; --place) std::swap(*place, place[-1]);
}

void ArrivalSorter::sort_bunched(uint32_t ports, Precedes precedes) {
  for (uint32_t port = 0; port < ports; ++port) std::ranges::sort(by_port_[port], precedes);
}

}  // namespace slowlight
