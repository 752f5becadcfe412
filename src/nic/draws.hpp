// Draws what a host's costs and delays have above their least. Each kind has a stream of its own, and is
// drawn only for a packet, so that neither horizons nor skipped loops move a stream.
#pragma once

#include "contract/port.hpp"

namespace slowlight::nic {

class Draws {
 public:
  explicit Draws(const contract::HostConfig& config)
      : spreads_(config.spreads),
        costs_(stream(config, 0)),
        sends_(stream(config, 1)),
        arrivals_(stream(config, 2)) {}

  Duration packets_cost(uint32_t packets) {
    Duration cost{};
    while (packets-- != 0) cost += spreads_.packet_cost.draw(costs_);
    return cost;
  }

  // These two are for each packet in turn, and let none overtake the one before it: `last` is when that
  // passed.
  Duration tx_delay(VirtualTime sent, VirtualTime& last) {
    return in_order(sent, spreads_.tx_delay.draw(sends_), last);
  }
  Duration rx_delay(VirtualTime arrived) {
    return in_order(arrived, spreads_.rx_delay.draw(arrivals_), last_seen_);
  }

  // Those so far were lost in a crash, and hold up no later one.
  void forget_arrivals() { last_seen_ = kTimeZero; }

 private:
  static Random stream(const contract::HostConfig& config, uint64_t number) {
    constexpr uint64_t kTimingStreams = 0x7469'6d69'6e67;  // "timing"
    return Random(mix(config.seed, config.id, kTimingStreams, number));
  }

  static Duration in_order(VirtualTime time, Duration drawn, VirtualTime& last) {
    last = std::max(last, time + drawn);
    return last - time;
  }

  const contract::Spreads& spreads_;
  Random costs_, sends_, arrivals_;
  VirtualTime last_seen_;
};

}  // namespace slowlight::nic
