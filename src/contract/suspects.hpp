// Finds what may be a Trapped instruction or an Estimate among bytes whose structure nobody knows: a stripped
// program, or code that a guest has made. Usable without libc, so it has a decoder of its own, which knows
// only lengths.
//
// A suspicion changes no byte, but a false alarm makes a page slow, and the bytes of some of these
// instructions abound in tables and in the distances of jumps. So what surrounds them must look like code.
// Decoding falls into step within a few instructions, wherever it starts.
#pragma once

#include <algorithm>

#include "contract/estimates.hpp"
#include "contract/trapped.hpp"

namespace slowlight::contract::abi {

// What follows an opcode. x: no program has it; m: ModRM; b, w, d: 1, 2 or 4 bytes; e: 3; z: 2 or 4; v: 2, 4
// or 8; o: an address; B, Z: ModRM and b or z; g, G: those for TEST only; 2: a second map; V: VEX or EVEX.
inline constexpr std::string_view kFirstOpcodeMap =
    "mmmmbzxxmmmmbzx2"
    "mmmmbzxxmmmmbzxx"
    "mmmmbzxxmmmmbzxx"
    "mmmmbzxxmmmmbzxx"
    "xxxxxxxxxxxxxxxx"
    "................"
    "xxVmxxxxzZbBxxxx"
    "bbbbbbbbbbbbbbbb"
    "BZxBmmmmmmmmmmmm"
    "..........x....."
    "oooo....bz......"
    "bbbbbbbbvvvvvvvv"
    "BBw.VVBZe.xx.bxx"
    "mmmmxxx.mmmmmmmm"
    "bbbbxxxxddxbxxxx"
    "xxxx..gG..xx..mm";

// After 0F. 8 and A lead to the third and fourth maps.
inline constexpr std::string_view kSecondOpcodeMap =
    "mmmmx.xxxxx.xm.B"
    "mmmmmmmmmmmmmmmm"
    "xxxxxxxxmmmmmmmm"
    "x.x.xxxx8xAxxxxx"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm"
    "BBBBmmm.mmmmmmmm"
    "dddddddddddddddd"
    "mmmmmmmmmmmmmmmm"
    "...mBmmm..xmBmmm"
    "mmmmmmmmmmBmmmmm"
    "mmBmBBBm........"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm"
    "mmmmmmmmmmmmmmmm";

// 0 for what is no instruction of an ordinary program, such as zeros.
constexpr size_t instruction_length(CodeBytes code) {
  const Prefixes prefixes = decode_prefixes(code);
  size_t at = prefixes.bytes;
  const uint8_t opcode = code[at++];
  if (opcode == 0 && code[at] == 0) return 0;
  if (const Trapped patched = opcode == kHalt ? decode_trapped(code) : Trapped{}; patched.length != 0)
    return patched.length;
  char form = kFirstOpcodeMap[opcode];
  if (form == 'x' || opcode == kHalt) {
    if (code.bytes.starts_with(kPatchedPause)) return kPatchedPause.size();
    if (const Estimate patched = decode_estimate(code, &Escape::patched)) return patched.length;
  }
  if (form == '2') {
    form = kSecondOpcodeMap[code[at++]];
    at += form == '8' || form == 'A';
  } else if (form == 'V') {
    const int map = opcode == 0xc5 ? 1 : code[at] & 7;
    at += opcode == 0xc5 ? 2 : opcode == 0xc4 ? 3 : 4;
    form = map == 1 ? kSecondOpcodeMap[code[at - 1]] : map == 3 ? 'A' : '8';
  }
  const size_t immediate = prefixes.operand_bytes() == 2 ? 2 : 4;
  const size_t after_operand = at + operand_length(code.from(at));
  const bool is_test = (code[at] & 0x30) == 0;
  switch (form) {
    case '.':
      return at;
    case 'b':
      return at + 1;
    case 'w':
      return at + 2;
    case 'e':
      return at + 3;
    case 'd':
      return at + 4;
    case 'z':
      return at + immediate;
    case 'v':
      return at + prefixes.operand_bytes();
    case 'o':
      return at + (prefixes.short_address ? 4 : 8);
    case 'm':
    case '8':
      return after_operand;
    case 'B':
    case 'A':
      return after_operand + 1;
    case 'Z':
      return after_operand + immediate;
    case 'g':
      return after_operand + is_test;
    case 'G':
      return after_operand + (is_test ? immediate : 0);
    default:
      return 0;
  }
}

// As above, but also 0 for instructions that data spell far more often than compilers use them.
constexpr size_t usual_length(CodeBytes code) {
  using namespace std::string_view_literals;
  constexpr std::string_view kUnusualOpcodes =
      "\x00\x02\x04\x10\x12\x14\x15\x18\x1a\x1c\x1d\x28\x2a\x2c\x8c\x8e\x91\x92\x93\x94\x95\x96\x97"
      "\x9b\x9e\x9f\xa0\xa1\xa2\xa3\xa6\xa7\xac\xad\xae\xaf\xc8\xd7\xe0\xe1\xf5\xfd"sv;
  const auto opcode = static_cast<char>(code[decode_prefixes(code).bytes]);
  return kUnusualOpcodes.find(opcode) == std::string_view::npos ? instruction_length(code) : 0;
}

// Whether control does not go on to the next instruction, so that data may follow.
constexpr bool leaves(CodeBytes code) {
  const CodeBytes opcode = code.from(decode_prefixes(code).bytes);
  return opcode[0] == 0xc3 || opcode[0] == 0xe9 || opcode[0] == 0xeb || opcode[0] == 0xcc ||
         (opcode[0] == 0xff && (opcode[1] & 0x38) == 0x20) || (opcode[0] == 0x0f && opcode[1] == 0x0b);
}

inline constexpr size_t kNowhere = std::string_view::npos;
inline constexpr size_t kRunUpBytes = 128, kConvincingBytes = 24;

// Of a direct jump or call at `at`, or of an instruction that takes an address; or kNowhere.
constexpr size_t target_of(CodeBytes code, size_t at, bool may_be_short) {
  const uint8_t opcode = code[at];
  if (may_be_short && (opcode == 0xeb || opcode >> 4 == 7)) return at + 2 + static_cast<int8_t>(code[at + 1]);
  const bool has_two =
      (opcode == 0x0f && code[at + 1] >> 4 == 8) || (opcode == 0x8d && (code[at + 1] & 0xc7) == 5);
  if (!has_two && (opcode & 0xfe) != 0xe8) return kNowhere;
  at += 1 + has_two;
  const uint32_t distance = code[at] | code[at + 1] << 8 | code[at + 2] << 16 | uint32_t{code[at + 3]} << 24;
  return at + 4 + static_cast<int32_t>(distance);
}

// What control does about an opcode's place, if it enters shortly before and takes no branch.
enum class Course : uint8_t { kUnknown, kArrives, kPassesOver };

constexpr Course course_from(CodeBytes code, size_t at, size_t opcode_at) {
  if (at > opcode_at || opcode_at - at > kRunUpBytes) return Course::kUnknown;
  while (at <= opcode_at) {
    if (at + decode_prefixes(code.from(at)).bytes == opcode_at) return Course::kArrives;
    const size_t length = instruction_length(code.from(at));
    if (length == 0 || (leaves(code.from(at)) && at + length <= opcode_at)) return Course::kUnknown;
    at += length;
  }
  return Course::kPassesOver;
}

// Where decoding from some way before a place ends up.
struct RunUp {
  bool arrives = false;          // at an instruction whose opcode begins there
  bool is_long = false;          // so much has looked like code that it must be in step
  bool is_from_padding = false;  // all has, since zeros or the first byte
  bool is_jumped_to = false;     // a jump on the way leads there
  bool may_follow_data = false;  // control has left shortly before
};

constexpr RunUp run_up(CodeBytes code, size_t opcode_at) {
  RunUp found;
  size_t at = opcode_at - std::min(opcode_at, kRunUpBytes);
  for (size_t flawless_from = at;;) {
    found.arrives = at + decode_prefixes(code.from(at)).bytes == opcode_at;
    if (found.arrives || at > opcode_at) {
      found.is_long = flawless_from + kConvincingBytes <= opcode_at;
      found.is_from_padding = flawless_from == 0 || (flawless_from >= 2 && code[flawless_from - 1] == 0 &&
                                                     code[flawless_from - 2] == 0);
      return found;
    }
    const size_t length = usual_length(code.from(at));
    if (length != 0 && at + length <= opcode_at && leaves(code.from(at))) {
      found.may_follow_data |= at + kConvincingBytes > opcode_at;
      found.is_jumped_to |= course_from(code, target_of(code, at, true), opcode_at) == Course::kArrives;
    }
    at += std::max<size_t>(length, 1);
    if (length == 0) flawless_from = at;
  }
}

// By anything within a page's length that looks like a far jump, a call or the taking of an address.
constexpr bool is_reached_from_afar(CodeBytes code, size_t opcode_at) {
  constexpr size_t kReach = 4096;
  for (size_t at = opcode_at - std::min(opcode_at, kReach);
       at < std::min(opcode_at + kReach, code.bytes.size()); ++at) {
    const size_t target = target_of(code, at, false);
    if (opcode_at - target < kConvincingBytes && course_from(code, target, opcode_at) == Course::kArrives)
      return true;
  }
  return false;
}

// Whether so many instructions have a length by that measure, as far as control gets and the bytes go.
constexpr bool goes_on(CodeBytes code, int instructions, size_t (*measure)(CodeBytes)) {
  for (int i = 0; i < instructions && code.bytes.size() >= kInstructionBytesMax; ++i) {
    const size_t length = measure(code);
    if (length == 0) return false;
    if (leaves(code)) break;
    code = code.from(length);
  }
  return true;
}

struct Suspect {
  size_t at = kNowhere;  // of its first byte after any prefixes
  uint8_t length = 0;
  std::string_view name;
  bool has_rare_bytes = false;

  explicit constexpr operator bool() const { return at != kNowhere; }
};

// Rare bytes are suspect unless they are surely something else, and common ones only if all speaks for it.
constexpr bool is_suspect(CodeBytes code, const Suspect& spelled, size_t entry) {
  const size_t at = spelled.at;
  const Course from_entry = course_from(code, entry, at);
  if (from_entry == Course::kArrives) return true;
  if (spelled.has_rare_bytes) {
    const RunUp before = run_up(code, at);
    if (before.is_jumped_to || is_reached_from_afar(code, at)) return true;
    if (from_entry == Course::kPassesOver) return false;
    if (before.is_long && before.arrives) return true;
    const bool may_be_distance = code[at + 3] == 0xff;  // of a jump backwards, as most false alarms are
    if (before.is_long && (!before.may_follow_data || may_be_distance)) return false;
    return goes_on(code.from(at), 4, instruction_length);
  }
  if (!goes_on(code.from(at + spelled.length), 8, usual_length)) return false;
  const RunUp before = run_up(code, at);
  return (before.arrives || before.is_jumped_to) && (before.is_long || before.is_from_padding);
}

// It leaves out rdtsc and rdtscp, on which every CPU can fault. And those that save registers, which differ
// only in a few bits that nothing uses: the unreached ones of Java and of glibc lie among their hottest code.
constexpr Suspect spelled_at(CodeBytes code, size_t at) {
  const uint8_t first = code[at];
  if (first != kSse.original && first != kX87.original && first != kShortVex.original &&
      first != kLongVex.original)
    return {};
  if (const Estimate found = decode_estimate(code.from(at), {}, first))
    return found.stores_pointers() ? Suspect{} : Suspect{at, found.length, found.name()};
  const Trapped found = decode_trapped(code.from(at));
  if (found.length == 0 || found.kind == Trapped::Kind::kRdtsc || found.kind == Trapped::Kind::kRdtscp ||
      found.kind == Trapped::Kind::kFxsave || found.kind == Trapped::Kind::kXsave)
    return {};
  return {at, found.length, found.name(), found.has_rare_bytes()};
}

// The first at or after `from`. Control is known to enter at `entry`.
constexpr Suspect find_suspect(CodeBytes code, size_t from, size_t entry = kNowhere) {
  for (size_t at = from; at < code.bytes.size(); ++at) {
    if (const Suspect found = spelled_at(code, at); found && is_suspect(code, found, entry)) return found;
  }
  return {};
}

}  // namespace slowlight::contract::abi
