// Finds how long no switch above the ToRs can refuse a packet or pause a sender, whatever the hosts do.
//
// Under the cut by planes the cores stay whole, and only the aggregation switches are asked.
// Until then its ports do not affect each other, so it may run split (layout.hpp). The bound takes the
// packets that a census has found, adds all that each input can still carry, and lets nothing leave.
// journal/promises-of-switches.md has the proof. No I/O: partitions that give it the same census agree.
#pragma once

#include "base/error.hpp"
#include "experiment/switch_settings.hpp"
#include "fabric/census.hpp"
#include "fabric/shared_buffer.hpp"

namespace slowlight {

// A split switch has met what only a joined one can handle.
class BrokenSwitchPromise : public ModelError {
 public:
  BrokenSwitchPromise(std::string_view who, std::string_view what, VirtualTime before)
      : ModelError(
            "broken switch promise: {} {} before {} ps, while causal sync ran its ports apart.\n"
            "This is a bug in Slowlight. `sync: strict` does not rely on the promise.",
            who, what, to_ps(before)) {}
};

// A bit for each priority that is lossless on every link into a switch. A census counts all others as lossy.
uint8_t lossless_everywhere(const SwitchSettings& settings, const Topology& topology);

// What a link sends in so long, with framing, and rounded down.
constexpr uint64_t wire_bytes_in(Duration time, Rate rate) {
  constexpr uint64_t kBitPicoseconds = 8'000'000'000'000;
  return static_cast<uint64_t>(__uint128_t{rate.bits_per_second} * to_ps(time) / kBitPicoseconds);
}

class Promiser {
 public:
  // `layout` is the split form, and outlives it.
  Promiser(const SwitchSettings& settings, const Layout& layout);

  // `census` is that of all partitions, and nothing is left to do before `floor`.
  void consider(const Census& census, VirtualTime floor);

  // No packet is refused between the last cap and this time, which is at most `latest`. The floor if nothing
  // can be promised.
  VirtualTime promise(VirtualTime latest) const;

  // Throws BrokenSwitchPromise unless every switch can promise this time.
  void verify(VirtualTime until) const;

 private:
  // Inputs that are alike.
  struct Feed {
    Stage sender{};
    Rate rate;
    Duration latency{};     // from the last bit's leaving until the packet is handled
    Duration from_hosts{};  // the least from a host's time until the sender can begin that host's packet

    auto operator<=>(const Feed&) const = default;
  };

  // Switches that are alike in all but their stocks.
  struct Kind {
    BufferRule buffer;
    bool has_pfc = false;
    std::vector<std::pair<Feed, uint32_t>> feeds;  // with their counts
    std::vector<NodeId> nodes;
  };

  // The most bytes that can still come to one switch before some time.
  struct Inflow {
    uint64_t on_all = 0, on_one = 0;
    uint64_t lossy = 0;  // beyond those that the census has followed
  };

  uint64_t carry(const Feed& feed, VirtualTime from, VirtualTime until) const;
  Inflow inflow(const Kind& kind, VirtualTime until) const;
  bool admits_all(const Kind& kind, NodeId node, const Inflow& inflow) const;

  const Topology& topology_;
  uint8_t lossless_;
  bool hears_only_hosts_;    // no ToR makes packets
  std::vector<Kind> kinds_;  // of the switches that promise, and share a buffer

  VirtualTime floor_;
  decltype(Census::reached) reached_;
  std::vector<Stock> stocks_;  // by switch, from the first ToR
  uint64_t unrouted_lossy_bytes_ = 0;
};

}  // namespace slowlight
