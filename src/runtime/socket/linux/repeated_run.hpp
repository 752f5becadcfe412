// A copy of the buffer that a host's programs send over and over, as load generators do. Packets that are cut
// from it leave as slices (contract/transmit_pool.hpp), and need not go to memory and back.
//
// The kernel takes a buffer in pieces, so the copy grows with each piece that runs past its end. At last it
// is followed by its own start again, for the packets that span two writes. A buffer's address only says
// where to look: every byte is compared, so no guest can tell.
//
// The pool has a second copy, which must wait for the packets in flight. So only that depends on wall time,
// and not what is stored in the kernel's memory, whose leftovers a careless module may send.
#pragma once

#include <optional>
#include <span>

#include "contract/transmit_pool.hpp"

namespace slowlight::runtime {

class RepeatedRun {
 public:
  using Part = std::span<const uint8_t>;

  RepeatedRun(contract::TransmitPool& pool, uint32_t mtu)
      : pool_(pool), room_(contract::PoolLayout::kRepeatedBytesMax + mtu) {}

  // Where the copy has what a program has written, if it does.
  std::optional<uint32_t> find(Part written);

  // For what was not found: whether it should begin a new copy. Nothing may refer to the old one after that.
  bool should_adopt(Part written);
  void adopt(Part written);

  // Of bytes that lie in the copy itself.
  std::optional<uint32_t> place_of(Part part) const {
    const uintptr_t place = reinterpret_cast<uintptr_t>(part.data()) - reinterpret_cast<uintptr_t>(data_);
    return place < bytes_ ? std::optional<uint32_t>(place) : std::nullopt;
  }

  // Whether it has these at `place`, which is not beyond its end. It grows by those that run past that.
  bool has(uint32_t place, Part part);

  // Brings the pool's copy up to date. False if that cannot be done yet.
  bool publish();

  const uint8_t* data() const { return data_; }

 private:
  // Bounds what is wasted on payloads that never repeat: one copy in so many writes.
  static constexpr uint32_t kMissesMax = 1024;

  contract::TransmitPool& pool_;
  uint8_t* data_ = nullptr;
  const uint32_t room_;
  uint32_t bytes_ = 0;
  uint32_t published_bytes_ = 0;
  uint32_t pause_ = 0;            // calls of publish() to refuse
  uint32_t misses_ = kMissesMax;  // less the hits since
  uintptr_t origin_ = 0;          // of the original
  const uint8_t* missed_end_ = nullptr;
};

}  // namespace slowlight::runtime
