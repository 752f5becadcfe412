// Divides a host's number by a count of hosts with one multiplication, since every hop needs that.
#pragma once

#include <bit>

#include "base/ids.hpp"

namespace slowlight {

class NicDivisor {
 public:
  // Every quotient is then 0.
  NicDivisor() = default;

  // The quotient is exact while the number times the count stays below two to the power of the shift.
  constexpr explicit NicDivisor(uint32_t count)
      : shift_(kHostBits + std::bit_width(count)),
        reciprocal_(((uint64_t{1} << shift_) + count - 1) / count) {}

  constexpr uint32_t divide(uint32_t number) const { return uint64_t{number} * reciprocal_ >> shift_; }

  // For those who keep it in a field of so many bits.
  static constexpr int kBits = kHostBits + 8;
  constexpr uint32_t packed() const { return reciprocal_ << kShiftBits | shift_; }
  static constexpr NicDivisor unpack(uint32_t bits) {
    NicDivisor divisor;
    divisor.shift_ = bits % (1 << kShiftBits);
    divisor.reciprocal_ = bits >> kShiftBits;
    return divisor;
  }

 private:
  static constexpr int kShiftBits = 6;

  uint32_t shift_ : kShiftBits = 0;
  uint32_t reciprocal_ : 32 - kShiftBits = 0;
};

}  // namespace slowlight
