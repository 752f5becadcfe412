// The one file of the runtime that is compiled with floating point. It uses no inline function of another,
// since the linker might give this file's copy to all.
#include "runtime/cpu/estimates.hpp"

namespace slowlight::runtime {
namespace {

using Function = contract::Emulated::Kind;
using Quad = __float128;  // 113 bits, computed by libgcc in integers

constexpr Quad kLn2 = 0x1.62e42fefa39ef35793c7673007e6p-1Q;
constexpr Quad kHalfPiHigh = 0x1.921fb54442d1p0Q;  // 49 bits, so that its product with 64 more is exact
constexpr Quad kHalfPiLow = 0x1.08d313198a2e03707344a4093822p-49Q;
constexpr Quad kHalfPi = kHalfPiHigh + kHalfPiLow;
constexpr Quad kNegligible = 0x1p-90Q;  // beside a result of 64 bits

constexpr uint32_t kMasked = 0x1f80, kWithoutDenormals = 0x8040;  // MXCSR
constexpr uint16_t kExceptions = 0x3f, kRounding = 0xc00;         // of the x87's control word
constexpr uint16_t kPending = 0x8080, kOutOfRange = 0x400, kOtherConditions = 0x4300;  // of its status word

void set_mxcsr(uint32_t value) { asm volatile("ldmxcsr %0" : : "m"(value) : "memory"); }

Quad magnitude(Quad x) { return x < 0 ? -x : x; }

// The sum of term(0), term(1)..., which shrink.
Quad series(auto term) {
  Quad sum = 0;
  for (int index = 0;; ++index) {
    const Quad next = term(index);
    sum += next;
    if (magnitude(next) <= magnitude(sum) * kNegligible) return sum;
  }
}

// z + sign z³/3 + z⁵/5...: atanh, or with a sign of -1 atan. For |z| under a half.
Quad odd_series(Quad z, int sign) {
  return series([power = z, step = sign * z * z](int index) mutable {
    if (index > 0) power *= step;
    return power / (2 * index + 1);
  });
}

Quad exp2_minus_1(Quad x) {
  return series([term = Quad{1}, x = x * kLn2](int index) mutable { return term *= x / (index + 1); });
}

Quad log2_of(long double x) {
  long double fraction = 0, exponent = 0;
  asm("fxtract" : "=t"(fraction), "=u"(exponent) : "0"(x));
  const bool is_high = fraction > 1.41L;
  const Quad near_1 = Quad{fraction} / (1 + is_high);
  return Quad{exponent} + is_high + 2 * odd_series((near_1 - 1) / (near_1 + 1), 1) / kLn2;
}

Quad log2_of_1_plus(Quad x) { return 2 * odd_series(x / (2 + x), 1) / kLn2; }

Quad angle(Quad y, Quad x) {
  const bool is_steep = magnitude(y) > magnitude(x);
  const Quad slope = magnitude(is_steep ? x / y : y / x);
  Quad turn = slope < 0.42Q ? odd_series(slope, -1) : kHalfPi / 2 + odd_series((slope - 1) / (slope + 1), -1);
  if (is_steep) turn = kHalfPi - turn;
  if (x < 0) turn = 2 * kHalfPi - turn;
  return y < 0 ? -turn : turn;
}

// Of x plus so many right angles. For |x| under 2^63.
Quad sine(Quad x, int right_angles) {
  const auto turns = static_cast<int64_t>(x / kHalfPi + (x < 0 ? -0.5Q : 0.5Q));
  const Quad rest = x - turns * kHalfPiHigh - turns * kHalfPiLow;
  const int quadrant = static_cast<int>((turns + right_angles) & 3);
  const int odd = quadrant % 2 == 0;
  const Quad value = series([term = odd ? rest : 1, step = -rest * rest, odd](int index) mutable {
    if (index > 0) term *= step / ((2 * index + odd) * (2 * index + odd - 1));
    return term;
  });
  return quadrant < 2 ? value : -value;
}

long double at(const _libc_fpxreg& slot) {
  long double value = 0;
  __builtin_memcpy(&value, &slot, sizeof slot.significand + sizeof slot.exponent);
  return value;
}

bool is_ordinary(long double x) { return __builtin_isfinite(x) && x != 0; }

void run_on_real_cpu(Function function) {
  switch (function) {
    case Function::kF2xm1:
      asm volatile("f2xm1");
      break;
    case Function::kFyl2x:
      asm volatile("fyl2x");
      break;
    case Function::kFptan:
      asm volatile("fptan");
      break;
    case Function::kFpatan:
      asm volatile("fpatan");
      break;
    case Function::kFyl2xp1:
      asm volatile("fyl2xp1");
      break;
    case Function::kFsincos:
      asm volatile("fsincos");
      break;
    case Function::kFsin:
      asm volatile("fsin");
      break;
    default:
      asm volatile("fcos");
  }
}

// Outside their ranges f2xm1 and fyl2xp1 are undefined. They then give their operand.
void replace_results(Function function, long double x, long double y, _libc_fpstate& state) {
  const auto put = [&](int depth, Quad value) {
    asm volatile("" : "+x"(value));  // or the rounding could be moved across the change of mode
    set_mxcsr(kMasked | (state.cwd & kRounding) << 3);
    asm volatile("" : "+x"(value));
    auto rounded = static_cast<long double>(value);
    asm volatile("" : "+m"(rounded));
    set_mxcsr(kMasked);
    _libc_fpxreg& slot = state._st[depth];
    __builtin_memcpy(&slot, &rounded, sizeof slot.significand + sizeof slot.exponent);
  };
  switch (function) {
    case Function::kF2xm1:
      return put(0, x == -1 ? -0.5Q : magnitude(x) >= 1 ? x : exp2_minus_1(x));
    case Function::kFyl2x:
      return put(0, y * log2_of(x));
    case Function::kFyl2xp1:
      return put(0, magnitude(x) > 0.5Q ? x : y * log2_of_1_plus(x));
    case Function::kFpatan:
      return put(0, angle(y, x));
    case Function::kFptan:
      return put(1, sine(x, 0) / sine(x, 1));
    case Function::kFsincos:
      put(1, sine(x, 0));
      [[fallthrough]];
    case Function::kFcos:
      return put(0, sine(x, 1));
    default:
      return put(0, sine(x, 0));
  }
}

void take_root(float& value) { asm("sqrtss %0, %0" : "+x"(value)); }
void take_root(double& value) { asm("sqrtsd %0, %0" : "+x"(value)); }

template <class Number>
void estimate_lane(Function function, char* lane) {
  Number value;
  __builtin_memcpy(&value, lane, sizeof value);
  if (function == Function::kReciprocalRoot) take_root(value);
  value = 1 / value;
  __builtin_memcpy(lane, &value, sizeof value);
}

}  // namespace

// These instructions raise nothing and ignore the rounding mode. All but AVX-512's take a denormal for zero.
void estimate_lanes(const contract::Emulated& instruction, char* lanes, uint32_t mxcsr) {
  const contract::Emulated::Vectors& form = instruction.vectors;
  set_mxcsr(kMasked |
            (form.encoding == contract::Emulated::Vectors::Encoding::kEvex ? mxcsr & kWithoutDenormals
                                                                           : kWithoutDenormals));
  for (size_t lane = 0; lane < form.lanes; ++lane)
    (form.lane_bytes == sizeof(float)
         ? estimate_lane<float>
         : estimate_lane<double>)(instruction.kind, lanes + lane * form.lane_bytes);
}

// The real instruction moves the stack, raises the exceptions and answers for zeros, infinities and bad
// operands, on all of which the makers agree. Only its estimates are replaced.
void estimate_on_stack(Function function, contract::VectorState& state) {
  const _libc_fpxreg top = state.legacy._st[0], second = state.legacy._st[1];
  const uint16_t control = state.legacy.cwd;
  state.legacy.cwd |= kExceptions;
  state.legacy.swd &= ~(kPending | kOutOfRange);
  state.load();
  run_on_real_cpu(function);
  state.save();
  contract::VectorState::initial().load();

  _libc_fpstate& after = state.legacy;
  const bool takes_two =
      function == Function::kFyl2x || function == Function::kFyl2xp1 || function == Function::kFpatan;
  const bool is_circular = !takes_two && function != Function::kF2xm1;
  if (!is_circular) after.swd &= ~kOutOfRange;
  if (is_ordinary(at(top)) && (!takes_two || is_ordinary(at(second))) && !__builtin_isnan(at(after._st[0])) &&
      (after.swd & kOutOfRange) == 0) {
    replace_results(function, at(top), at(second), after);
    after.swd &= ~kOtherConditions;
  }
  after.cwd = control;
  if ((after.swd & ~control & kExceptions) != 0) after.swd |= kPending;
}

}  // namespace slowlight::runtime
