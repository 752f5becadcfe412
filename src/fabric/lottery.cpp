#include "fabric/lottery.hpp"

#include <algorithm>

#include "fabric/draws.hpp"
#include "fabric/switch_port.hpp"

namespace slowlight {
namespace {

// How many queued packets an arrival draws against, unless they are too small to make room for it. With one,
// a slow flow loses as many packets as a fast one. More than three gain nothing, and move the rest of the
// queue forward.
constexpr uint32_t kRivals = 3;

// Bounds the cost of a mark where thousands of ports send to one.
constexpr uint32_t kCompanionsMax = 64;

// The packets in some of a port's queues, from the last to have come. At equal times, lower priorities first.
class LastArrivals {
 public:
  LastArrivals(const QueueStore& store, const SwitchPort& port, uint32_t priorities)
      : store_(store), port_(port), places_(port.tails), left_(port.occupied & priorities) {}

  bool empty() const { return left_ == 0; }

  uint32_t take_place() {
    uint32_t latest = std::countr_zero(left_);
    for (uint32_t rest = left_ & (left_ - 1); rest != 0; rest &= rest - 1) {
      const uint32_t priority = std::countr_zero(rest);
      if (store_.at(places_[priority]).time > store_.at(places_[latest]).time) latest = priority;
    }
    const uint32_t place = places_[latest];
    if (store_.is_first(port_, place)) left_ ^= 1U << latest;
    places_[latest] = store_.before(place);
    return place;
  }

 private:
  const QueueStore& store_;
  const SwitchPort& port_;
  std::array<uint32_t, kPriorities> places_;
  uint32_t left_;
};

}  // namespace

std::span<const Lottery::Rival> Lottery::draw(const Packet& packet, uint64_t bytes, const QueueStore& store,
                                              const SwitchPort& port, uint32_t priorities, uint64_t salt,
                                              const Exemption& is_exempt) {
  const uint64_t own = draws::ticket(salt, packet.id(), packet.bytes);
  bool is_alone = true;
  uint64_t seen_bytes = 0;
  beaten_.clear();
  LastArrivals last(store, port, priorities);
  for (uint32_t seen = 0; !last.empty() && (seen < kRivals || seen_bytes < bytes);) {
    const uint32_t place = last.take_place();
    const Packet& rival = store.at(place);
    if (is_exempt && is_exempt(place)) continue;
    ++seen;
    is_alone &= rival.flow == packet.flow;
    seen_bytes += rival.bytes;
    const uint64_t ticket = draws::ticket(salt, rival.id(), rival.bytes);
    if (ticket < own) beaten_.push_back({ticket, place, rival.bytes});
  }
  // A flow does not compete with itself: it loses exactly what came too late.
  if (is_alone) return {};
  std::ranges::sort(beaten_, {}, &Rival::ticket);
  uint64_t freed = 0;
  for (size_t count = 0; count < beaten_.size();) {
    freed += beaten_[count++].bytes;
    if (freed >= bytes) return {beaten_.data(), count};
  }
  return {};
}

std::optional<Companion> draw_companion(const Packet& packet, VirtualTime since, const QueueStore& store,
                                        const SwitchPort& port, uint32_t priorities, uint64_t salt) {
  std::optional<Companion> drawn;
  uint64_t bytes = 0;
  LastArrivals last(store, port, priorities);
  for (uint32_t count = 2; !last.empty() && count <= kCompanionsMax; ++count) {
    const uint32_t place = last.take_place();
    if (store.at(place).time <= since) break;
    bytes += store.at(place).bytes;
    if (draws::is_companion(salt, packet.id(), count)) drawn = {place, bytes};
  }
  return drawn;
}

}  // namespace slowlight
