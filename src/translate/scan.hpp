// Decides how far a fragment goes, and which of its instructions are noted, or left to single steps.
#pragma once

#include <vector>

#include "translate/piece.hpp"

namespace slowlight::translate {

// From an offset that has no label. There is at least one.
std::vector<Instruction> scan(const Piece& piece, uint32_t offset);

}  // namespace slowlight::translate
