// Finds a node by its name in one look at memory, which a log of hundreds of millions of rows needs.
#pragma once

#include <bit>
#include <cstring>
#include <span>
#include <string>
#include <vector>

#include "base/random.hpp"

namespace slowlight::verify {

class NodeIndex {
 public:
  static constexpr uint32_t kNone = UINT32_MAX;

  // They differ, and outlive it.
  explicit NodeIndex(std::span<const std::string> names)
      : names_(names), bits_(std::bit_width(names.size()) + 2), slots_(size_t{1} << bits_) {
    for (uint32_t node = 0; node < names.size(); ++node)
      slots_[place_of(names[node])] = {key_of(names[node]), static_cast<uint32_t>(names[node].size()), node};
  }

  uint32_t find(std::string_view name) const { return slots_[place_of(name)].node; }

 private:
  struct Slot {
    uint64_t key = 0;
    uint32_t size = 0, node = kNone;
  };

  // With its size, this is all of a name of four to eight letters.
  static uint64_t key_of(std::string_view name) {
    if (!fits_key(name)) return std::hash<std::string_view>{}(name);
    uint32_t head = 0, tail = 0;
    std::memcpy(&head, name.data(), sizeof head);
    std::memcpy(&tail, name.end() - sizeof tail, sizeof tail);
    return uint64_t{tail} << 32 | head;
  }
  static bool fits_key(std::string_view name) { return name.size() >= 4 && name.size() <= 8; }

  // Where it is, or belongs.
  size_t place_of(std::string_view name) const {
    const uint64_t key = key_of(name);
    for (size_t place = (key ^ key >> 29) * kGoldenRatio >> (64 - bits_);;
         place = (place + 1) & (slots_.size() - 1)) {
      const Slot& slot = slots_[place];
      if (slot.node == kNone) return place;
      if (slot.key == key && slot.size == name.size() && (fits_key(name) || names_[slot.node] == name))
        return place;
    }
  }

  std::span<const std::string> names_;
  int bits_;
  std::vector<Slot> slots_;
};

}  // namespace slowlight::verify
