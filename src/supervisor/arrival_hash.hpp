// The running hash of a host's arrivals, folded into the copy that stages them, so each byte is read once.
//
// The state is four AES lanes, and each 64 bytes of input are the key of one round. That is one instruction a
// cache line where the CPU has 512-bit AES and four elsewhere, with the same result. It detects accidents,
// not forgeries.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "supervisor/host_pool.hpp"

namespace slowlight::supervisor {

// A staged packet is padded with zeros to whole cache lines.
constexpr uint32_t staged_bytes(uint32_t packet_bytes) { return (packet_bytes + 63) / 64 * 64; }

// What an activation's packets are staged with.
struct StagingHints {
  uint64_t heads_only = 0;  // a bit for each packet that is hashed whole, but copied without its tail
  std::span<const Delivery> upcoming;  // the next host's, whose bodies are prefetched meanwhile
};

class ArrivalHash {
 public:
  enum class Width { k128, k512 };

  // The fastest that this CPU has.
  static Width widest();

  // Copies the packets end to end to `staging`, which is aligned to 64 bytes, with their headers rewritten.
  void copy_and_add(std::span<const Delivery> packets, char* staging, Width width = widest(),
                    StagingHints hints = {});

  uint64_t value() const;

  void serialize(auto& archive) { archive(lanes_); }

 private:
  alignas(64) std::array<uint64_t, 8> lanes_ = {1, 2, 3, 4, 5, 6, 7, 8};
};

}  // namespace slowlight::supervisor
