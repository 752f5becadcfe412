// A host's CPU. Each comment starts with the setting's name under `host:`. Usable without libc.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace slowlight::contract {

struct CpuSettings {
  static constexpr uint32_t kCoresMax = 64;  // so that a set of them is one word

  // instruction_cost: above zero just if `cpu` is counted.
  Duration instruction_cost{};
  // cores
  uint32_t cores = 1;
  // free_until
  enum class FreeUntil : uint8_t { kClock, kNetwork, kStart } free_until = FreeUntil::kClock;

  bool is_counted() const { return instruction_cost != Duration{}; }

  // If not, a host's threads take turns.
  bool runs_side_by_side() const { return is_counted() || cores > 1; }

  void serialize(auto& archive) { archive(instruction_cost, cores, free_until); }
};

}  // namespace slowlight::contract
