// A host's cables during one run to a horizon. A thread reuses them.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/period.hpp"
#include "rdma/brief.hpp"

namespace slowlight::rdma {

// A pair for which a packet seems to be.
struct Addressee {
  uint32_t pair;
  uint8_t nic;
  enum Form : uint8_t { kFrame, kData, kAck } form;
};

// The headers of a long packet fit one cache line, but a reply may have many words.
inline void prefetch_head(Body body, uint32_t bytes) {
  prefetch_line(body.head);
  prefetch_line(body.head + (bytes <= kHeadBytes ? kCacheLineBytes : 0));
}

// A place among one NIC's arrivals. They end with one that never comes.
using NextArrival = const Arrival* const*;

class Cables {
 public:
  // Takes the arrivals that `is_for_nic` accepts, which must last. Those of each NIC are in order.
  void lay(std::span<const Arrival> arrivals, uint32_t nics, const auto& is_for_nic);

  // Gives the departures from `first` on their numbers again, in the order of their starts and then of their
  // NICs. They began in a period of at most kRenumberedMax.
  static constexpr Duration kRenumberedMax{1 << 26};
  void renumber(size_t first, VirtualTime from);

  std::array<NextArrival, kHostNicsMax> next{};
  std::vector<Addressee> addressees;  // few of them twice
  std::vector<Departure> departures;  // those of each NIC are in order

  // The payload of reliable packets that arrive in this period is only added up, and no Observer hears of it.
  Period summing{kNever, kNever};
  uint64_t summed_goodput = 0;

 private:
  static constexpr Arrival kNeverComes{.time = kNever};

  std::vector<const Arrival*> order_;
  std::vector<int32_t> keys_;
};

void Cables::lay(std::span<const Arrival> arrivals, uint32_t nics, const auto& is_for_nic) {
  const size_t room = arrivals.size() + 1;
  if (order_.size() < nics * room) order_.resize(2 * nics * room);
  std::array<const Arrival**, kHostNicsMax> ends;
  for (uint32_t nic = 0; nic < nics; ++nic) next[nic] = ends[nic] = &order_[nic * room];
  std::array<uint32_t, 2 * kHostNicsMax> senders;  // of each NIC's last long packet, and its last short one
  senders.fill(UINT32_MAX);
  addressees.clear();
  departures.clear();
  for (const Arrival& arrival : arrivals) {
    if (!is_for_nic(arrival)) continue;
    *ends[arrival.nic]++ = &arrival;
    uint32_t& sender = senders[2 * arrival.nic + (arrival.bytes <= kHeadBytes)];
    if (std::exchange(sender, arrival.source.number) == arrival.source.number) continue;
    if (arrival.brief == 0) {
      addressees.push_back(
          {likely_pair_of(arrival.body.head, arrival.bytes), arrival.nic, Addressee::kFrame});
    } else {
      addressees.push_back({brief::pair(arrival.brief), arrival.nic,
                            brief::is_ack(arrival.brief) ? Addressee::kAck : Addressee::kData});
    }
  }
  for (uint32_t nic = 0; nic < nics; ++nic) *ends[nic] = &kNeverComes;
}

}  // namespace slowlight::rdma
