#include "fabric/arrival_order.hpp"

#include <algorithm>
#include <utility>

#include "fabric/draws.hpp"

namespace slowlight {
namespace {

constexpr size_t kRankedMax = 64;

// Orders the pile by its times. False if two are equal, or a millisecond apart.
[[gnu::target("avx2,bmi2")]] inline bool order_by_rank(PortArrivals pile, Packet** ordered) {
  using Column = int32_t __attribute__((vector_size(32)));
  constexpr size_t kLanes = sizeof(Column) / sizeof(int32_t);
  constexpr int64_t kMiddlePs = 1 << 30;
  union {
    int32_t keys[kRankedMax];
    Column columns[kRankedMax / kLanes];
  } times;
  union {
    int32_t each[kRankedMax];
    Column columns[kRankedMax / kLanes];
  } ranks;
  const size_t count = pile.size();
  // The lanes beyond the pile are ranked too, and forgotten.
  std::fill_n(times.columns + (count - 1) / (2 * kLanes) * 2, 2, Column{});
  const int64_t origin_ps = to_ps(pile[0]->time) - kMiddlePs;
  uint64_t bits = 0;
  for (size_t i = 0; i < count; ++i) {
    const uint64_t key = to_ps(pile[i]->time) - origin_ps;
    bits |= key;
    times.keys[i] = static_cast<int32_t>(key);
  }
  if (bits >= 2 * kMiddlePs) return false;
  for (size_t column = 0; column * kLanes < count; column += 2) {
    const Column low = times.columns[column], high = times.columns[column + 1];
    Column before_low{}, before_high{};
    for (size_t i = 0; i < count; ++i) {
      before_low -= low > times.keys[i];
      before_high -= high > times.keys[i];
    }
    ranks.columns[column] = before_low;
    ranks.columns[column + 1] = before_high;
  }
  size_t sum = 0;
  for (size_t i = 0; i < count; ++i) {
    ordered[ranks.each[i]] = pile[i];
    sum += ranks.each[i];
  }
  return sum == count * (count - 1) / 2;  // equal times share the lower rank
}

// Finishes a rough order by insertion, unless the times bunch.
inline void mend_order(std::span<Packet*> pile, Precedes precedes) {
  constexpr int64_t kMovesPerPacketMax = 8;
  int64_t moves_left = kMovesPerPacketMax * std::ssize(pile), last_ps = -1;
  for (auto next = pile.begin(); next != pile.end(); ++next) {
    if (to_ps((*next)->time) <= last_ps) [[unlikely]] {
      for (auto place = next; place != pile.begin() && precedes(*place, place[-1]); --place, --moves_left)
        std::swap(*place, place[-1]);
      if (moves_left < 0) return void(std::ranges::sort(pile, precedes));
    }
    last_ps = to_ps((*next)->time);
  }
}

}  // namespace

bool Precedes::wins_tie(const Packet& a, const Packet& b) const {
  const auto rank = [&](const Packet& packet) {
    const LinkId link = network_.layout.input(packet.to).link;
    return std::pair(draws::tie(network_.experiment.seed, packet.time, link), link);
  };
  return rank(a) < rank(b);
}

PortArrivals ArrivalSorter::sort(std::span<Packet> packets, Precedes precedes) {
  begin(packets.size(), 1);
  const std::span<Packet*> pile(room_.data(), packets.size());
  std::ranges::transform(packets, pile.begin(), [](Packet& packet) { return &packet; });
  return pile.size() < 2 ? pile : sort_pile(pile, precedes);
}

// A pile that is full moves on to twice its room. So all that it ever had is under four times its packets.
void ArrivalSorter::begin(size_t packets, uint32_t ports) {
  for (const uint32_t port : busy_) piles_[port] = {};
  busy_.clear();
  if (piles_.size() < ports) piles_.resize(ports);
  first_room_ = std::min(packets, kRankedMax) | 1;  // odd, for the cache's sets
  room_used_ = 0;
  const size_t room = std::min<size_t>(ports, packets) * first_room_ + 4 * packets;
  if (room_.size() < room) room_.resize(room + room / 2);
  if (ordered_.size() < packets) ordered_.resize(2 * packets);
}

void ArrivalSorter::make_room(uint32_t port) {
  Pile& pile = piles_[port];
  Packet** const first = room_.data() + room_used_;
  if (pile.first == nullptr) {
    busy_.push_back(port);
    pile = {first, first, first + first_room_};
  } else {
    pile = {first, std::copy(pile.first, pile.next, first), first + 2 * (pile.next - pile.first)};
  }
  room_used_ += pile.end - pile.first;
}

[[gnu::target("avx2,bmi2")]] PortArrivals ArrivalSorter::sort_pile(std::span<Packet*> pile,
                                                                   Precedes precedes) {
  int64_t last_ps = -1;
  auto next = pile.begin();
  for (; next != pile.end() && to_ps((*next)->time) > last_ps; ++next) last_ps = to_ps((*next)->time);
  if (next == pile.end()) return pile;

  const std::span<Packet*> ordered(ordered_.data(), pile.size());
  if (pile.size() <= kRankedMax && order_by_rank(pile, ordered.data())) return ordered;

  int64_t first_ps = to_ps(pile.front()->time);
  for (; next != pile.end(); ++next) {
    first_ps = std::min(first_ps, to_ps((*next)->time));
    last_ps = std::max(last_ps, to_ps((*next)->time));
  }
  order_by_buckets(pile, first_ps, last_ps - first_ps);
  mend_order(ordered, precedes);
  return ordered;
}

void ArrivalSorter::order_by_buckets(PortArrivals pile, int64_t first_ps, int64_t span_ps) {
  buckets_.assign(2 * pile.size(), 0);
  uint32_t* const buckets = buckets_.data();
  Packet** const ordered = ordered_.data();
  const uint64_t scale = (buckets_.size() << 32) / (span_ps + 1);
  const auto bucket_of = [&](const Packet* packet) -> uint32_t& {
    return buckets[(to_ps(packet->time) - first_ps) * scale >> 32];
  };
  for (const Packet* packet : pile) ++bucket_of(packet);
  uint32_t total = 0;
#pragma GCC unroll 4
  for (uint32_t& bucket : buckets_) total += std::exchange(bucket, total);
  for (Packet* packet : pile) ordered[bucket_of(packet)++] = packet;
}

}  // namespace slowlight
