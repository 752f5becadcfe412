// Costs and delays that are drawn anew for each packet. Usable without libc.
#pragma once

#include <algorithm>
#include <array>

#include "base/random.hpp"
#include "base/time.hpp"

namespace slowlight::contract {

// The distribution of what a cost or a delay has above its least value: linear between some percentiles.
struct Spread {
  static constexpr std::array<int64_t, 11> kShares = {0,    1000, 2500, 5000, 7500,  9000,
                                                      9500, 9900, 9990, 9999, 10'000};

  std::array<Duration, kShares.size()> values{};  // never falling

  Duration most() const { return values.back(); }
  bool varies() const { return most() != Duration{}; }

  Duration draw(Random& random) const {
    if (!varies()) return {};
    const auto share = static_cast<int64_t>(random.below(kShares.back()));
    const size_t above = std::ranges::upper_bound(kShares, share) - kShares.begin();
    return values[above - 1] + Duration(random.below(to_ps(values[above] - values[above - 1]) + 1));
  }

  void serialize(auto& archive) { archive(values); }
};

// By their names under `host:`.
struct Spreads {
  Spread packet_cost, tx_delay, rx_delay;

  bool vary() const { return packet_cost.varies() || tx_delay.varies() || rx_delay.varies(); }

  void serialize(auto& archive) { archive(packet_cost, tx_delay, rx_delay); }
};

}  // namespace slowlight::contract
