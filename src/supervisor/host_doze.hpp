// The worker's side of a host that may be left asleep. See contract/doze.hpp.
#pragma once

#include <vector>

#include "contract/doze.hpp"
#include "supervisor/host_packets.hpp"

namespace slowlight::supervisor {

class HostDoze {
 public:
  HostDoze(const Block& block, uint32_t mtu, HostPackets& packets);

  // For a new host, which otherwise never offers to.
  void allow() { shared_.is_allowed = true; }

  // After an activation. False if the host has not gone through what was done for it.
  bool begin(VirtualTime horizon);

  // Whether it can sleep through these, up to the horizon.
  bool can_pass(std::span<const Delivery> arrivals, VirtualTime horizon) const;

  // Holds them, and sends what starts in the interval. False if one of those makes no sense.
  bool pass(std::span<const Delivery> arrivals, const Interval& interval, const Staging& staging,
            std::vector<Sent>& departures);

  // Before an activation.
  void end();

  VirtualTime wake() const;
  VirtualTime last_event() const { return last_event_; }
  VirtualTime held_since() const { return held_since_; }  // or kNever
  uint32_t held_count() const { return held_count_; }

  void prefetch() const;

  void serialize(auto& archive) {
    archive(until_, patience_, next_start_, last_event_, held_since_, planned_count_, departed_count_,
            held_count_, held_end_);
  }

 private:
  void find_next_start();

  contract::Doze& shared_;
  const uint32_t room_;
  HostPackets& packets_;
  VirtualTime until_;
  Duration patience_{};
  VirtualTime next_start_ = kNever;  // of the first planned packet that has not departed
  VirtualTime last_event_;
  VirtualTime held_since_ = kNever;
  uint32_t planned_count_ = 0, departed_count_ = 0, held_count_ = 0;
  uint32_t held_end_ = sizeof(contract::Doze);
};

}  // namespace slowlight::supervisor
