// Where control may enter code, besides what the decoding of one function shows: a function's cold part lies
// elsewhere and jumps back into it, and tables of labels lead into both. Whatever looks like a way in is
// taken for one, which errs on the safe side.
#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.hpp"
#include "files/elf_file.hpp"

namespace slowlight::supervisor {

inline constexpr int64_t kJumpBytes = 5;

// Of the jump, call or operand whose 32-bit distance follows the byte at `at`, and ends the instruction.
int64_t far_target(ByteView code, size_t at);

// A flag for each byte of `code`, which lies at `offset` in the file.
std::vector<bool> jump_targets(const ElfFile& elf, ByteView code, uint64_t offset);

}  // namespace slowlight::supervisor
