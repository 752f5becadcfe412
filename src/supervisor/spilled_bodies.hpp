// Where departed packets wait: in their senders' transmit pools, or spilled into the worker's own memory.
//
// How long a packet stays in a pool depends on horizons and partitions, so it must never be what fills one.
// Packets in flight may therefore hold only a pool's lowest buffers, and any others move here as they depart.
// That takes a long, fast path: hundreds of megabytes in flight from one host. Thread-safe.
#pragma once

#include <deque>
#include <mutex>

#include "contract/transmit_pool.hpp"
#include "supervisor/host_pool.hpp"
#include "supervisor/process/block.hpp"

namespace slowlight::supervisor {

// Whether a BlockView reaches the buffer. It has all small ones, and the eighth of the large that may stay in
// flight.
constexpr bool is_mapped(const contract::PoolLayout& pool, BodyHandle buffer) {
  constexpr contract::Region kLarge = contract::PoolLayout::kLarge;
  static_assert(kLarge.offset + kLarge.bytes / 8 <= contract::protocol::BlockPlace::kFarMapped.end());
  return (buffer & 1) == 0 || pool.may_stay_in_flight(buffer);
}

inline Body pooled_body(const BlockView& block, const contract::PoolLayout& pool, BodyHandle buffer) {
  static_assert(Body::kHeadBytes == contract::PoolLayout::kSmallBytes);
  if (contract::PoolLayout::is_slice(buffer))
    return {block.at(pool.data_offset(buffer)), block.at(contract::PoolLayout::slice_offset(buffer))};
  const uint32_t mark = contract::PoolLayout::tail_mark(buffer);
  return {block.at(pool.data_offset(buffer)), mark != 0 ? block.at(pool.tail_offset(mark - 1)) : nullptr};
}

inline void free_buffer(const BlockView& block, BodyHandle buffer) {
  __atomic_store_n(block.at(contract::PoolLayout::state_offset(buffer)), contract::PoolLayout::kFree,
                   __ATOMIC_RELEASE);
}

class SpilledBodies {
 public:
  static bool holds(BodyHandle handle) { return handle >= kFirst; }

  // Moves a departed packet here, and frees its buffer.
  BodyHandle take(const Block& block, const contract::PoolLayout& pool, const contract::Departure& departure);
  Body get(BodyHandle handle) const;
  void remove(BodyHandle handle);

  // For a packet of the host with this block, whether it is here or still there.
  Body find(const BlockView& block, const contract::PoolLayout& pool, BodyHandle handle) const {
    return holds(handle) ? get(handle) : pooled_body(block, pool, handle);
  }
  void release(const BlockView& block, BodyHandle handle) {
    holds(handle) ? remove(handle) : free_buffer(block, handle);
  }

 private:
  static constexpr BodyHandle kFirst = 1U << 31;  // above every buffer's name

  mutable std::mutex mutex_;
  std::deque<Bytes> bodies_;
  std::vector<BodyHandle> free_;
};

}  // namespace slowlight::supervisor
