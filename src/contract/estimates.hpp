// Instructions that only estimate a function, so that their last bits differ between makers of CPUs: rcpps,
// rsqrtps and their kind, and the x87's transcendental functions. The runtime computes them instead. It also
// carries out fnstenv and fnsave, whose pointers tell the maker, and when the real kernel last interrupted.
//
// The patcher replaces the byte after the prefixes with a privileged instruction, which raises SIGSEGV and
// tells what was there. Usable without libc.
#pragma once

#include "contract/trapped.hpp"

namespace slowlight::contract::abi {

struct Escape {
  uint8_t original;
  uint8_t patched;
};
inline constexpr Escape kSse{0x0f, kHalt}, kShortVex{0xc5, 0xfa}, kLongVex{0xc4, 0xfb}, kX87{0xd9, 0xec};
inline constexpr Escape kX87Save{0xdd, 0xee};
inline constexpr Escape kEscapes[] = {kSse, kShortVex, kLongVex, kX87, kX87Save};

// A thread's turn may end at this instruction, which is patched likewise.
inline constexpr std::string_view kPause = "\xf3\x90", kPatchedPause = "\xf3\xed";

constexpr uint8_t patched_escape(uint8_t original) {
  if (static_cast<char>(original) == kPause[1]) return kPatchedPause[1];
  for (const Escape& escape : kEscapes) {
    if (escape.original == original) return escape.patched;
  }
  return original;
}

struct Estimate {
  // By their last opcode byte.
  enum class Function : uint8_t {
    kNone = 0,
    kFnstenv,  // but not these two
    kFnsave,
    kReciprocalRoot = 0x52,
    kReciprocal = 0x53,
    kF2xm1 = 0xf0,
    kFyl2x = 0xf1,
    kFptan = 0xf2,
    kFpatan = 0xf3,
    kFyl2xp1 = 0xf9,
    kFsincos = 0xfb,
    kFsin = 0xfe,
    kFcos = 0xff,
  };

  Function function = Function::kNone;
  uint8_t length = 0;
  Prefixes prefixes;  // with the REX that a VEX stands for

  uint8_t modrm_at = 0;  // 0 if it has none

  // Of those that work on vectors.
  uint8_t floats = 0;  // 1, 4 or 8
  bool has_vex = false;
  uint8_t vex_register = 0;  // gives the other three floats, where one is computed

  explicit constexpr operator bool() const { return function != Function::kNone; }
  constexpr bool stores_pointers() const {
    return function == Function::kFnstenv || function == Function::kFnsave;
  }

  constexpr std::string_view name() const {
    if (floats == 0) return "fsin or its kind";
    return function == Function::kReciprocal ? "rcpps" : "rsqrtps";
  }
};

// `escape` is the original of the byte after the prefixes, whatever that is now.
constexpr Estimate decode_estimate(CodeBytes code, Prefixes prefixes, uint8_t escape) {
  const CodeBytes rest = code.from(prefixes.bytes);
  Estimate found{.prefixes = prefixes};
  size_t opcode_at = 1;
  const bool is_x87 = escape == kX87.original || escape == kX87Save.original;
  if (is_x87 && rest[1] < 0xc0 && (rest[1] >> 3 & 7) == 6 && !prefixes.short_operand) {
    found.function = escape == kX87.original ? Estimate::Function::kFnstenv : Estimate::Function::kFnsave;
    found.modrm_at = prefixes.bytes + 1;
    found.length = found.modrm_at + operand_length(rest.from(1));
    return found.length <= code.bytes.size() ? found : Estimate{};
  }
  if (escape == kX87Save.original) return {};
  if (is_x87) {
    constexpr uint16_t kTranscendental = 0b1100'1010'0000'1111;  // of F0 to FF
    if (rest[1] < 0xf0 || (kTranscendental >> (rest[1] & 15) & 1) == 0) return {};
    found.length = prefixes.bytes + 2;
  } else {
    if (prefixes.short_operand) return {};
    found.floats = prefixes.repeat ? 1 : 4;
    found.has_vex = escape != kSse.original;
    if (found.has_vex) {
      const bool is_long = escape == kLongVex.original;
      const uint8_t last = rest[1 + is_long];
      if ((is_long && (rest[1] & 31) != 1) || (last & 1) != 0) return {};
      opcode_at = 2 + is_long;
      found.prefixes.rex = ~rest[1] >> 5 & (is_long ? 7 : 4);
      found.vex_register = ~last >> 3 & 15;
      found.floats = (last & 2) != 0 ? 1 : (last & 4) != 0 ? 8 : 4;
    }
    if ((rest[opcode_at] & 0xfe) != 0x52) return {};
    found.modrm_at = prefixes.bytes + opcode_at + 1;
    found.length = found.modrm_at + operand_length(code.from(found.modrm_at));
  }
  found.function = static_cast<Estimate::Function>(rest[opcode_at]);
  return found.length <= code.bytes.size() ? found : Estimate{};
}

// `form` says whether to look for one as it was compiled, or as it was patched.
constexpr Estimate decode_estimate(CodeBytes code, uint8_t Escape::*form) {
  const Prefixes prefixes = decode_prefixes(code);
  for (const Escape& escape : kEscapes) {
    if (code[prefixes.bytes] == escape.*form) return decode_estimate(code, prefixes, escape.original);
  }
  return {};
}

}  // namespace slowlight::contract::abi
