#pragma once

#include "base/bytes.hpp"
#include "contract/effect.hpp"
#include "translate/instruction.hpp"
#include "translate/zydis.hpp"

namespace slowlight::translate {

// Of the instruction with which `text` starts.
// Of no kind if it is another register than a general one.
contract::Operand describe(const ZydisDecodedOperand& found);

contract::Effect effect_of(ByteView text);

// Of a gather or scatter, whose operand in memory is the last argument.
Indices lanes_of(const ZydisDecodedInstruction& found, const ZydisDecodedOperand* operands,
                 const ZydisDecodedOperand& operand);

}  // namespace slowlight::translate
