// Knows a whole function in generated code, which has no unwind tables. Usable without libc.
//
// That bytes decode well proves nothing, for regular tables do. So this knows only what Java's compiler makes
// of its mathematical functions: from `push %rbp; mov %rsp, %rbp` to `leave; ret` all is instructions, no
// other way leads out, and each jump meets one of them.
#pragma once

#include <bitset>

#include "contract/suspects.hpp"

namespace slowlight::contract::abi {

inline constexpr size_t kFramedBytesMax = 8192;
inline constexpr std::string_view kOpenFrame = "\x55\x48\x8b\xec", kCloseFrame = "\xc9\xc3";

using Places = std::bitset<kFramedBytesMax>;

// Whether such a function begins the code. Adds to `reached` the instructions that those in it lead to.
inline bool follow_function(CodeBytes code, Places& reached) {
  Places starts, targets;
  for (size_t at = 0, furthest = 0, length = 0; at < kFramedBytesMax; at += length) {
    const CodeBytes rest = code.from(at);
    length = instruction_length(rest);
    if (length == 0 || length > rest.bytes.size() || at + length >= kFramedBytesMax) return false;
    starts[at] = true;
    if (rest.bytes.starts_with(kCloseFrame) && furthest <= at) return (targets & ~starts).none();
    if (const size_t target = target_of(code, at, true); target != kNowhere) {
      if (target >= kFramedBytesMax || rest[0] == 0xe8 || rest[0] == 0x8d) return false;
      targets[target] = true;
      if (reached[at]) reached[target] = true;
      furthest = std::max(furthest, target);
    } else if (leaves(rest)) {
      return false;
    }
    if (reached[at] && !leaves(rest)) reached[at + length] = true;
  }
  return false;
}

// Whether a path from the entry of such a function leads to an opcode at that place.
inline bool begins_function_with(CodeBytes code, size_t opcode_at) {
  Places reached = 1;
  for (size_t known = 0; known != reached.count();) {
    known = reached.count();
    if (!follow_function(code, reached)) return false;
  }
  for (size_t at = opcode_at - std::min<size_t>(opcode_at, kInstructionBytesMax); at <= opcode_at; ++at) {
    if (reached[at] && at + decode_prefixes(code.from(at)).bytes == opcode_at) return true;
  }
  return false;
}

inline bool is_in_framed_function(CodeBytes code, size_t opcode_at) {
  for (size_t begin = opcode_at - std::min(opcode_at, kFramedBytesMax - 1); begin < opcode_at; ++begin) {
    const CodeBytes rest = code.from(begin);
    if (rest.bytes.starts_with(kOpenFrame) && begins_function_with(rest, opcode_at - begin)) return true;
  }
  return false;
}

}  // namespace slowlight::contract::abi
