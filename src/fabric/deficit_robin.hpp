// Deficit round robin among a port's priorities, from high to low. A priority gets its quantum at each turn,
// and keeps what its next packet is too long for.
#pragma once

#include "fabric/switch_port.hpp"

namespace slowlight {

class DeficitRobin {
 public:
  // `eligible` has a bit for each priority that may send, and all of those have a quantum. `next_bytes` gives
  // the length of one's next packet.
  uint32_t choose(uint32_t eligible, const SwitchPort& port, const PortSettings& settings, auto next_bytes) {
    for (;;) {
      uint32_t& deficit = deficits_[turn_];
      if ((eligible >> turn_ & 1) == 0) {
        deficit = 0;
      } else if (const uint32_t bytes = next_bytes(turn_); bytes <= deficit) {
        deficit = bytes == port.bytes_at[turn_] ? 0 : deficit - bytes;
        return turn_;
      }
      const uint32_t lower = eligible & ((1U << turn_) - 1);
      turn_ = highest_priority(lower != 0 ? lower : eligible);
      deficits_[turn_] += settings.quantum_bytes[turn_];
    }
  }

  void serialize(auto& archive) { archive(turn_, deficits_); }
  bool is_sound() const { return turn_ < kPriorities; }

 private:
  uint32_t turn_ = 0;
  std::array<uint32_t, kPriorities> deficits_{};  // in bytes
};

}  // namespace slowlight
