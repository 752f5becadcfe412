// Spares the copies of a payload that a program sends repeatedly, as load generators do. Usable without libc.
//
// With many hosts to a core, a packet in flight goes to memory and back, which takes longer than comparing it
// with bytes that are in the cache. So a packet whose *tail*, all but its first PoolLayout::kSmallBytes,
// equals one that the pool already holds takes only a small buffer and refers to that. Every byte is
// compared, so no guest can tell; and a payload that never repeats costs a look at its first 16 bytes.
//
// A place gets a new *name* whenever it gets other bytes, and under one name they only grow. So the worker
// can tell a tail that it has seen before without reading it.
#pragma once

#include <optional>

#include "contract/transmit_pool.hpp"

namespace slowlight::nic {

using namespace contract;

// Of the first kKeyBytes. Never 0.
inline constexpr uint32_t kKeyBytes = 16;
uint32_t key_of(const uint8_t* bytes);

bool are_equal(const uint8_t* first, const uint8_t* second, uint32_t bytes);

class SharedTails {
 public:
  // Shorter ones are copied as quickly as they are compared.
  static constexpr uint32_t kBytesMin = 512;

  // The place in the pool that now starts with these bytes, if they are worth one.
  std::optional<uint32_t> find(TransmitPool& pool, const uint8_t* tail, uint32_t bytes) {
    if ((tail != compared_.tail || bytes > compared_.bytes) && !compare(pool, tail, bytes)) [[unlikely]]
      return std::nullopt;
    return compared_.number;
  }

  // Until this is called, bytes that find() has last compared are taken to be still the same.
  void distrust() { compared_ = {}; }

 private:
  struct Compared {
    const uint8_t* tail = nullptr;
    uint32_t bytes = 0;
    uint32_t number = 0;
  };

  struct Place {
    uint32_t key = 0;        // of the bytes that it holds
    uint32_t candidate = 0;  // the last other key that came here: one that comes twice running gets the place
    uint16_t bytes = 0;
    uint16_t pause = 0;  // tails to let pass, after one that only began alike
  };

  // True if they are now `compared_`.
  bool compare(TransmitPool& pool, const uint8_t* tail, uint32_t bytes);

  Compared compared_;
  Place places_[PoolLayout::kTails];
  uint64_t last_name_ = 0;
};

}  // namespace slowlight::nic
