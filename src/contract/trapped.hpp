// Instructions whose results would differ between machines, cores or runs. The runtime carries them out
// instead. Usable without libc.
#pragma once

#include <cstdint>
#include <string_view>

namespace slowlight::contract::abi {

inline constexpr uint8_t kHalt = 0xf4;
inline constexpr uint8_t kInstructionBytesMax = 15;

// What precedes an instruction's opcode.
struct Prefixes {
  uint8_t bytes = 0;
  uint8_t rex = 0;
  uint8_t segment = 0;  // the byte that names FS or GS
  bool short_operand = false;
  bool short_address = false;
  bool repeat = false;

  static constexpr uint8_t kFs = 0x64, kGs = 0x65;

  constexpr uint8_t operand_bytes() const { return (rex & 8) != 0 ? 8 : short_operand ? 2 : 4; }
};

// Code is read through this, so that it may end anywhere. Zeros follow it.
struct CodeBytes {
  std::string_view bytes;

  constexpr uint8_t operator[](size_t at) const { return at < bytes.size() ? bytes[at] : 0; }
  constexpr CodeBytes from(size_t at) const {
    return {{bytes.data() + at, at < bytes.size() ? bytes.size() - at : 0}};
  }
};

constexpr Prefixes decode_prefixes(CodeBytes code) {
  Prefixes found;
  for (; found.bytes < kInstructionBytesMax; ++found.bytes) {
    const uint8_t byte = code[found.bytes];
    const bool is_rex = byte >> 4 == 4;
    const bool is_idle_segment = (byte & 0xe7) == 0x26;
    if (!is_rex && !is_idle_segment && (byte & 0xfc) != 0x64 && byte != 0xf0 && (byte & 0xfe) != 0xf2) break;
    found.rex = is_rex ? byte : 0;
    if (byte == Prefixes::kFs || byte == Prefixes::kGs) found.segment = byte;
    found.short_operand |= byte == 0x66;
    found.short_address |= byte == 0x67;
    found.repeat |= byte == 0xf3;
  }
  return found;
}

constexpr bool is_atomic(CodeBytes code) {
  constexpr char kLock = '\xf0';
  const uint8_t prefixes = decode_prefixes(code).bytes;
  const bool exchanges_memory = (code[prefixes] & 0xfe) == 0x86 && code[prefixes + 1] < 0xc0;
  return exchanges_memory ||
         std::string_view(code.bytes.data(), prefixes).find(kLock) != std::string_view::npos;
}

// The length of an operand, from its ModRM byte on.
constexpr uint8_t operand_length(CodeBytes modrm) {
  const uint8_t mode = modrm[0] >> 6;
  if (mode == 3) return 1;
  const bool has_sib = (modrm[0] & 7) == 4;
  const bool has_no_base = mode == 0 && (modrm[has_sib] & 7) == 5;
  return 1 + has_sib + (mode == 1 ? 1 : mode == 2 || has_no_base ? 4 : 0);
}

struct Trapped {
  enum class Kind : uint8_t {
    kNone,
    kCpuid,  // the CPU can be told to fault on these three
    kRdtsc,
    kRdtscp,
    kRdrand,  // other code seldom spells these by chance
    kRdseed,
    kRdpid,
    kXgetbv,
    kRdpru,
    kRdpkru,
    kXsave,  // and often these
    kFxsave,
    kLsl,
    kSldt,
    kStr,
    kSgdt,
    kSidt,
    kSmsw,
    kRdpmc,
  };

  Kind kind = Kind::kNone;
  uint8_t length = 0;
  Prefixes prefixes;  // the 0F byte follows them, and after one more byte any ModRM

  constexpr bool has_rare_bytes() const { return kind >= Kind::kRdrand && kind <= Kind::kRdpkru; }

  constexpr std::string_view name() const {
    constexpr std::string_view kNames[] = {"",       "cpuid", "rdtsc",  "rdtscp", "rdrand", "rdseed", "rdpid",
                                           "xgetbv", "rdpru", "rdpkru", "xsave",  "fxsave", "lsl",    "sldt",
                                           "str",    "sgdt",  "sidt",   "smsw",   "rdpmc"};
    return kNames[static_cast<size_t>(kind)];
  }
};

// Of an instruction that is 0F, `opcode` and a ModRM byte.
constexpr Trapped::Kind kind_with_operand(const Prefixes& prefixes, uint8_t opcode, uint8_t modrm) {
  using Kind = Trapped::Kind;
  const bool in_register = modrm >= 0xc0;
  const uint8_t variant = modrm >> 3 & 7;
  switch (opcode) {
    case 0x00:
      return variant == 0 ? Kind::kSldt : variant == 1 ? Kind::kStr : Kind::kNone;
    case 0x01:
      if (variant == 4) return Kind::kSmsw;
      if (!in_register) return variant == 0 ? Kind::kSgdt : variant == 1 ? Kind::kSidt : Kind::kNone;
      return modrm == 0xf9   ? Kind::kRdtscp
             : modrm == 0xd0 ? Kind::kXgetbv
             : modrm == 0xfd ? Kind::kRdpru
             : modrm == 0xee ? Kind::kRdpkru
                             : Kind::kNone;
    case 0x03:
      return Kind::kLsl;
    case 0xae:
      if (in_register || prefixes.repeat || prefixes.short_operand) return Kind::kNone;
      return variant == 0                   ? Kind::kFxsave
             : variant == 4 || variant == 6 ? Kind::kXsave
                                            : Kind::kNone;  // or xsaveopt
    case 0xc7:
      return modrm < 0xf0      ? Kind::kNone
             : variant == 6    ? Kind::kRdrand
             : prefixes.repeat ? Kind::kRdpid
                               : Kind::kRdseed;
    default:
      return Kind::kNone;
  }
}

// Whether or not its 0F byte has been replaced.
constexpr Trapped decode_trapped(CodeBytes code) {
  using Kind = Trapped::Kind;
  const Prefixes prefixes = decode_prefixes(code);
  const CodeBytes rest = code.from(prefixes.bytes);
  if (rest[0] != 0x0f && rest[0] != kHalt) return {};
  Kind kind = rest[1] == 0xa2   ? Kind::kCpuid
              : rest[1] == 0x31 ? Kind::kRdtsc
              : rest[1] == 0x33 ? Kind::kRdpmc
                                : Kind::kNone;
  uint8_t length = prefixes.bytes + 2;
  if (kind == Kind::kNone) {
    kind = kind_with_operand(prefixes, rest[1], rest[2]);
    length += operand_length(rest.from(2));
  }
  return kind == Kind::kNone || length > code.bytes.size() ? Trapped{} : Trapped{kind, length, prefixes};
}

// As above, but only while it would still run on the real CPU.
constexpr Trapped decode_unpatched(CodeBytes code) {
  const Trapped found = decode_trapped(code);
  return code[found.prefixes.bytes] == 0x0f ? found : Trapped{};
}

}  // namespace slowlight::contract::abi
