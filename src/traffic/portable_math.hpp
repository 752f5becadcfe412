// A logarithm and an exponential made of IEEE additions, multiplications and divisions alone.
//
// Every machine of a run draws the flow list for itself, and all must get the same one. The C library picks
// its code by processor, and its last bit varies with that and with its version. These are good to 1e-14.
#pragma once

#include <bit>
#include <cstdint>
#include <numbers>

namespace slowlight {

// x = m * 2^e with m within a factor of sqrt(2) of 1, and ln m = 2 atanh((m - 1) / (m + 1)).
struct LogParts {
  constexpr explicit LogParts(double x) {
    const auto bits = std::bit_cast<int64_t>(x);
    const int64_t whole = (bits - std::bit_cast<int64_t>(std::numbers::sqrt2 / 2)) >> 52;
    exponent = static_cast<double>(whole);
    mantissa = std::bit_cast<double>(bits - whole * (int64_t{1} << 52));
  }

  // Of doubles, or of vectors of them, to the same bits.
  template <class Number>
  static constexpr void join(const Number& exponent, const Number& mantissa, Number& log) {
    const Number s = (mantissa - 1) / (mantissa + 1);
    Number sum{};
#pragma GCC unroll 9
    for (int odd = 17; odd > 0; odd -= 2) sum = sum * (s * s) + 1.0 / odd;
    log = exponent * std::numbers::ln2 + 2 * s * sum;
  }

  double exponent = 0, mantissa = 0;
};

// `x` is positive and normal.
constexpr double portable_log(double x) {
  const LogParts parts(x);
  LogParts::join(parts.exponent, parts.mantissa, x);
  return x;
}

// `x` is within 700 of zero.
constexpr double portable_exp(double x) {
  const auto exponent = static_cast<int64_t>(x / std::numbers::ln2);
  const double rest = x - static_cast<double>(exponent) * std::numbers::ln2;
  double sum = 1;
  for (int term = 17; term > 0; --term) sum = 1 + sum * rest / term;
  return sum * std::bit_cast<double>((exponent + 1023) << 52);
}

}  // namespace slowlight
