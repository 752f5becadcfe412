// The buffers in which a host builds its packets. A departed packet's bytes stay here until the worker has
// copied them to the receiver and releases the buffer, from any thread at any time. Which buffer a packet
// gets therefore depends on wall time, so no guest may be able to tell. Usable without libc.
//
// Each buffer has a state byte. These lie together, so that one cache line tells of 64 buffers, and the
// lowest free buffer is taken, so that the memory in use stays as small as the traffic in flight.
//
// TCP writes a segment once, here, and may need it again after it has left. So it *keeps* the buffer, by a
// second byte that the worker never writes. It also keeps here what it has received and cannot
// deliver yet. A checkpoint must save the buffers that are held or kept.
//
// The pool's limit is on what the host itself holds, which follows from the experiment alone. For packets
// in flight see supervisor/spilled_bodies.hpp.
//
// A *split* packet has its first bytes in a small buffer, and the rest in one of a few places that many
// packets share (shared_tails.hpp). The buffer's name and its state both say which. Or the rest is
// a *slice* of the buffer that is repeated in the host's streams, and the name says where it begins.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "base/prefetch.hpp"
#include "contract/port.hpp"

namespace slowlight::contract {

// Where buffers and their states lie in the block. Both sides compute it from the MTU.
class PoolLayout {
 public:
  using Buffer = uint32_t;  // twice its index, plus 1 if it is large; and see split()

  enum State : uint8_t { kFree, kHeld, kDeparted, kStateMask };  // the bits above hold tail_mark()

  // Acknowledgements and small requests would waste a page each in a large buffer.
  static constexpr uint32_t kSmallBytes = 192;
  static constexpr uint32_t kBuffersMax = 1 << 19;  // of each size
  static constexpr uint32_t kTails = 16;
  static constexpr uint32_t kSliceTail = kTails;  // what counts as the tail of every slice
  static constexpr uint32_t kSliceHeadsEnd = 1 << 12;
  static constexpr uint32_t kRepeatedBytesMax = 128 << 10;  // and then an MTU more

  constexpr explicit PoolLayout(uint32_t mtu)
      : large_bytes_((mtu + 63) / 64 * 64),
        large_count_(kLarge.bytes / large_bytes_ / 8 * 8),
        near_large_count_(kNearLarge.bytes / large_bytes_ - kTails) {
    if (large_count_ > kBuffersMax) large_count_ = kBuffersMax;
  }

  constexpr uint32_t count(bool large) const { return large ? large_count_ : kBuffersMax; }

  // Only so many of the lowest buffers of each size stay with a packet once the worker has seen it depart.
  constexpr uint32_t in_flight_max() const { return large_count_ / 32 * 4; }
  constexpr bool may_stay_in_flight(Buffer buffer) const { return plain(buffer) / 2 < in_flight_max(); }

  // What one packet takes of kClaimsMax. The margin is for a list of departures, and for TCP's spares.
  static constexpr uint32_t kClaimsMax = 1 << 30;
  constexpr uint32_t claim(bool large) const {
    return kClaimsMax / (count(large) - in_flight_max() - 2 * NicPort::kDeparturesMax) + 1;
  }

  constexpr uint32_t capacity(Buffer buffer) const {
    return buffer & 1 || tail_mark(buffer) != 0 ? large_bytes_ : kSmallBytes;
  }
  constexpr bool contains(Buffer buffer) const {
    return plain(buffer) / 2 < count(buffer & 1) && (is_slice(buffer) || tail_mark(buffer) <= kTails);
  }

  static constexpr Buffer split(Buffer small, uint32_t tail) { return small | (tail + 1) << kMarkShift; }
  static constexpr Buffer slice(Buffer small, uint32_t begin) {
    return kSlice | begin * kSliceHeadsEnd | small;
  }
  static constexpr bool is_slice(Buffer buffer) { return buffer / kSlice == 1; }
  static constexpr Buffer plain(Buffer buffer) {
    return buffer & (is_slice(buffer) ? kSliceHeadsEnd - 1 : (1 << kMarkShift) - 1);
  }
  // 1 + its tail, or 0.
  static constexpr uint32_t tail_mark(Buffer buffer) {
    return is_slice(buffer) ? 1 + kSliceTail : buffer >> kMarkShift;
  }

  static constexpr uint8_t state_byte(Buffer buffer, State state) { return state + 4 * tail_mark(buffer); }

  // Whatever the name says, an MTU from here lies in the near pool.
  static constexpr uint64_t slice_offset(Buffer slice) {
    return kRepeated.offset + slice % kSlice / kSliceHeadsEnd;
  }

  // The tails lie before the near large buffers. Each follows a cache line that ends in its name.
  constexpr uint64_t tail_offset(uint32_t tail) const {
    return kNearLarge.offset + uint64_t{tail} * large_bytes_ + 64;
  }
  // With the repeated buffer, which is just before them.
  constexpr Region tails() const {
    return {kRepeated.offset, kRepeated.bytes + uint64_t{kTails} * large_bytes_};
  }

  // The lowest buffers and their states lie in the near part of the block, and their far places stay unused.
  constexpr uint64_t data_offset(Buffer buffer) const {
    const uint64_t index = plain(buffer) / 2;
    if (buffer & 1) return (index < near_large_count_ ? tails().end() : kLarge.offset) + index * large_bytes_;
    return small_offset(index);
  }
  static constexpr uint64_t small_offset(uint64_t index) {
    return (index < kNearSmall.bytes / kSmallBytes ? kNearSmall : kSmall).offset + index * kSmallBytes;
  }
  // The near and the far memory of the large buffers whose indices are from `first` up to `end`.
  constexpr std::array<Region, 2> large_buffers(uint32_t first, uint32_t end) const {
    const uint32_t middle = std::clamp(near_large_count_, first, end);
    return {{{data_offset(2 * first + 1), uint64_t{middle - first} * large_bytes_},
             {data_offset(2 * middle + 1), uint64_t{end - middle} * large_bytes_}}};
  }
  // The two sizes alternate, so a Buffer is also the index of its state.
  static constexpr uint64_t state_offset(Buffer buffer) {
    return (plain(buffer) < kNearStates.bytes ? kNearStates : kStates).offset + plain(buffer);
  }
  static constexpr uint64_t kept_offset(Buffer buffer) {
    return (buffer < kNearKept.bytes ? kNearKept : kKept).offset + buffer;
  }

  static constexpr Region kNearStates{offsetof(Port, buffer_states), sizeof Port::buffer_states};
  static constexpr Region kNearKept{block::kNearPool.offset, kNearStates.bytes};
  static constexpr Region kNearSmall{kNearKept.end(), 47 << 10};
  static constexpr Region kRepeated{kNearSmall.end(), kRepeatedBytesMax + (64 << 10)};
  static constexpr Region kNearLarge{kRepeated.end(), block::kNearPool.end() - kRepeated.end()};
  static_assert(kNearLarge.bytes >= kTails * (64 << 10));
  static constexpr Region kStates{block::kFarPool.offset, 2 * kBuffersMax};
  static constexpr Region kKept{kStates.end(), kStates.bytes};  // 1 or 0
  static constexpr Region kSmall{kKept.end(), uint64_t{kBuffersMax} * kSmallBytes};
  static constexpr Region kLarge{kSmall.end(), block::kFarPool.end() - kSmall.end()};

 private:
  static constexpr int kMarkShift = 20;
  static constexpr Buffer kSlice = 1 << 30;

  uint32_t large_bytes_;
  uint32_t large_count_;
  uint32_t near_large_count_;
};

// The host's side. It lives in the host's own state.
class TransmitPool {
 public:
  using Buffer = PoolLayout::Buffer;
  static constexpr Buffer kNone = ~0U;

  explicit TransmitPool(Port& port) : port_(port), layout_(port.config.mtu) {}

  // Looks again at buffers that were in flight.
  void begin_activation() {
    next_word_[0] = next_word_[1] = 0;
    prefetch_small(std::min(std::exchange(small_taken_, 0), kPrefetchedMax));
  }

  // Looks again at those that the worker has freed by emptying the list of departures.
  void on_flushed() {
    for (uint32_t& word : next_word_) word = std::min(word, layout_.in_flight_max() / 4);
  }

  // Each use of a buffer is claimed first, until it departs, is discarded or is given up. A split packet
  // counts as large. False if most of the pool is claimed already, which must fail the run.
  bool claim(bool large) { return (claims_ += claim_[large]) <= PoolLayout::kClaimsMax; }
  void give_up_claim(Buffer buffer) { claims_ -= claim_[buffer & 1 || PoolLayout::tail_mark(buffer) != 0]; }

  // For a packet of at most the MTU. kNone only if the host has overwritten the pool's states.
  Buffer allocate(uint32_t bytes) {
    const bool large = bytes > PoolLayout::kSmallBytes;
    const Buffer buffer = find_free(large);
    if (buffer == kNone) return kNone;
    set(buffer, PoolLayout::kHeld);
    small_taken_ += !large;
    if (large) port_.pool_reach = std::max(port_.pool_reach, buffer / 2 + 1);
    return buffer;
  }

  // These turn a small buffer just allocated into the head of a split packet.
  Buffer split(Buffer small, uint32_t tail) { return make_head(PoolLayout::split(small, tail)); }
  Buffer slice(Buffer small, uint32_t begin) { return make_head(PoolLayout::slice(small, begin)); }

  // Whether the next small buffer is low enough for slice().
  bool can_slice() { return find_free(false) < PoolLayout::kSliceHeadsEnd; }

  uint8_t* repeated() { return port_.at(PoolLayout::kRepeated.offset); }

  uint8_t* tail(uint32_t tail) { return port_.at(layout_.tail_offset(tail)); }

  bool is_tail_in_use(uint32_t tail) {
    for (Buffer head = 0; head < heads_end_; head += 2) {
      if (state_of(head) / 4 == tail + 1) return true;
    }
    return false;
  }

  // Aligned to 64 bytes. The old content is arbitrary: write every byte of the packet.
  uint8_t* data(Buffer buffer) { return port_.at(layout_.data_offset(buffer)); }
  uint8_t* small_data(Buffer unsplit) { return port_.at(PoolLayout::small_offset(unsplit / 2)); }

  // For a packet that will not leave after all.
  void discard(Buffer buffer) {
    give_up_claim(buffer);
    set(PoolLayout::plain(buffer), PoolLayout::kFree);
    look_again_at(PoolLayout::plain(buffer));
  }

  // Turns a large buffer just allocated into a kept one. hold() lets it depart, once; its bytes must not
  // change after that, but can be read until forget().
  void keep(Buffer buffer) {
    *port_.at(PoolLayout::kept_offset(buffer)) = 1;
    ++kept_count_;
    set(buffer, PoolLayout::kFree);
  }
  bool is_idle(Buffer kept) { return state_of(kept) == PoolLayout::kFree; }
  void hold(Buffer buffer) {
    claim(true);
    set(buffer, PoolLayout::kHeld);
  }
  void forget(Buffer buffer) {
    *port_.at(PoolLayout::kept_offset(buffer)) = 0;
    --kept_count_;
    look_again_at(buffer);
  }

  // Hands the buffer to the worker, for good. The NIC's list of departures must have room.
  void depart(NicPort& nic, const Departure& departure) {
    give_up_claim(departure.buffer);
    set(departure.buffer, PoolLayout::kDeparted);
    nic.departures[nic.departure_count++] = departure;
  }

 private:
  static constexpr uint32_t kPrefetchedMax = 8;

  // The lowest bit of each of eight states that is of this size, and free.
  static uint64_t free_among(uint64_t states, bool large) {
    return ~(states | states >> 1) & 0x0001'0001'0001'0001ULL << 8 * large;
  }

  // Those that will be taken first. Other cores have read them since they were last written.
  void prefetch_small(uint32_t count) {
    for (Buffer first = 0; count != 0 && first < PoolLayout::kNearStates.bytes; first += 8) {
      const auto* states = reinterpret_cast<const uint64_t*>(port_.at(PoolLayout::state_offset(first)));
      for (uint64_t free = free_among(__atomic_load_n(states, __ATOMIC_RELAXED), false);
           free != 0 && count != 0; free &= free - 1, --count)
        prefetch_bytes_to_write(small_data(first + __builtin_ctzll(free) / 8), PoolLayout::kSmallBytes);
    }
  }

  [[gnu::always_inline]] Buffer find_free(bool large) {
    for (uint32_t word = next_word_[large]; word < layout_.count(large) / 4; ++word) {
      const auto* shared = reinterpret_cast<const uint64_t*>(port_.at(PoolLayout::state_offset(word * 8)));
      const auto* kept = reinterpret_cast<const uint64_t*>(port_.at(PoolLayout::kept_offset(word * 8)));
      const uint64_t states =
          __atomic_load_n(shared, __ATOMIC_ACQUIRE) | (large && kept_count_ != 0 ? *kept : 0);
      const uint64_t free = free_among(states, large);
      if (free == 0) continue;
      next_word_[large] = word;
      // The remainder and the last bit let the compiler see what kind of name this is.
      return (word * 4 + __builtin_ctzll(free) / 16) % PoolLayout::kBuffersMax * 2 + large;
    }
    return kNone;
  }

  Buffer make_head(Buffer head) {
    heads_end_ = std::max(heads_end_, PoolLayout::plain(head) + 1);
    set(head, PoolLayout::kHeld);
    return head;
  }

  void look_again_at(Buffer buffer) {
    if (buffer / 8 < next_word_[buffer & 1]) next_word_[buffer & 1] = buffer / 8;
  }

  uint32_t state_of(Buffer buffer) {
    return __atomic_load_n(port_.at(PoolLayout::state_offset(buffer)), __ATOMIC_ACQUIRE);
  }

  void set(Buffer buffer, PoolLayout::State state) {
    __atomic_store_n(port_.at(PoolLayout::state_offset(buffer)), PoolLayout::state_byte(buffer, state),
                     __ATOMIC_RELAXED);
  }

  Port& port_;
  PoolLayout layout_;
  uint32_t next_word_[2] = {};  // by size: no state word before this had a free buffer
  const uint32_t claim_[2] = {layout_.claim(false), layout_.claim(true)};  // by size
  uint32_t claims_ = 0;
  uint32_t kept_count_ = 0;
  uint32_t small_taken_ = 0;  // in this activation
  Buffer heads_end_ = 0;      // above every buffer that was ever split
};

}  // namespace slowlight::contract
